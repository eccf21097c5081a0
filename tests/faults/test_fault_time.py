"""Steps of the wall clock, and device memory that goes back in time."""

import json
import struct
import subprocess
import time

import pytest

import harness
import tenure
from faults import dead, paused

SHIM = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* now) {
  long step = 0;
  int result = syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_REALTIME) {
    int file = open(STEP, O_RDONLY | O_CLOEXEC);
    if (read(file, &step, sizeof step) == sizeof step) now->tv_sec += step;
    close(file);
  }
  return result;
}
"""


@pytest.fixture
def step_clock(tmp_path, monkeypatch):
    """Moves the wall clock of every daemon and command that the test starts, and of nothing else."""
    step, shim = tmp_path / "step", tmp_path / "shim.so"
    step.write_bytes(bytes(8))
    compile_shim = ["cc", "-shared", "-fPIC", f'-DSTEP="{step}"', "-xc", "-", "-o", shim]
    plain = harness.native_env()
    subprocess.run(compile_shim, input=SHIM, text=True, check=True, env=plain)
    sanitizer = plain.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
    monkeypatch.setattr(
        harness, "native_env", lambda: plain | {"LD_PRELOAD": str(shim), "ASAN_OPTIONS": sanitizer}
    )

    def move(seconds):
        with step.open("r+b") as file:
            file.write(struct.pack("q", seconds))

    return move


def recent_fences(cluster):
    done = cluster.tenure("events", "--since", "10m", "--json")
    assert "stalled" not in done.stderr
    return [event["head"] for event in map(json.loads, done.stdout.splitlines()) if event["op"] == "fence"]


@pytest.mark.parametrize("then", ["running", "stopped", "restarted", "wiped"])
@pytest.mark.parametrize("seconds", [3600, -3600])
def test_a_step_of_the_wall_clock_hides_no_record(step_clock, configure, seconds, then):
    cluster = configure().start()
    device = cluster.devices[0]
    cluster.tenure("fence", 0)
    if then != "running":
        device.stop()
    step_clock(seconds)
    if then == "stopped":
        assert recent_fences(cluster) == [0]
        return
    if then == "wiped":
        device.wipe_memory()
    if then != "running":
        device.start()
    cluster.wait_attached()
    cluster.tenure("fence", 1)
    assert recent_fences(cluster) == [0, 1]
    time.sleep(1.1)
    assert cluster.tenure("events", "--since", "1s").stdout == ""
    assert cluster.json("audit")["devices"][0]["caught_up"]


@pytest.mark.parametrize("disk", ["kept", "wiped"])
@pytest.mark.parametrize("seconds", [3600, -3600])
def test_a_step_across_a_restart_moves_no_deadline(step_clock, configure, seconds, disk):
    cluster = configure().start()
    device = cluster.devices[0]
    tenure.Fabric(cluster.dir).add(0, "weights", 2, lifetime=600)
    with dead(device):
        step_clock(seconds)
        if disk == "wiped":
            device.wipe_disk()
    cluster.wait_attached()
    (offer,) = tenure.Fabric(cluster.dir).list().extents
    assert 500 < offer.time_left < 600
    assert len(cluster.connect(0).accept("weights").blocks) == 2


@pytest.mark.parametrize("when", ["dead", "paused"])
def test_memory_overwritten_in_place_with_an_older_copy_is_a_new_device(configure, when):
    cluster = configure(size="64MiB").start()
    device = cluster.devices[0]
    with paused(device), device.memory.open("rb") as memory:
        older = memory.read(32 << 20)  # all the metadata
    claim = cluster.connect(0).claim(32)
    cluster.audit()
    with (dead if when == "dead" else paused)(device), device.memory.open("r+b") as memory:
        memory.write(older)
    if when == "paused":
        assert device.process.wait(timeout=30) == 1
        device.start()
    with pytest.raises(tenure.Fenced) as fenced:
        claim.read(0, 1)
    assert fenced.value.cause == "device-lost"
    cluster.wait_attached()
    cluster.audit()
