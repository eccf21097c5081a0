"""A device on a machine that lets it down, and one that is restarted with much written."""

import os
import platform
import signal
import sys
from pathlib import Path

import pytest

from fixtures import run_with_own_mounts
from harness import BLOCK, is_running, wait_until

# Runs a program in which one system call fails, if its third argument matches under a mask.
FAILING = """
import ctypes, os, struct, sys
call, mask, third, error = map(int, sys.argv[1:5])
steps = [(0x20, 0, 0, 0), (0x15, 0, 4, call), (0x20, 0, 0, 32), (0x54, 0, 0, mask), (0x15, 0, 1, third)]
steps += [(6, 0, 0, 0x50000 | error), (6, 0, 0, 0x7FFF0000)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
prctl = ctypes.CDLL(None).prctl
assert prctl(38, 1, 0, 0, 0) == prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(code)), 0, 0) == 0
os.execv(sys.argv[5], sys.argv[5:])
"""


def start_failing(device, *, call, error, third=None):
    if platform.machine() != "x86_64":
        pytest.skip("the system calls' numbers are those of x86-64")
    device.argv = [sys.executable, "-c", FAILING, call, 255 if third else 0, third or 0, error, *device.argv]
    device.start()


def test_health_names_a_device_that_cannot_sync_its_log(configure):
    cluster = configure().start()
    cluster.devices[0].stop()
    start_failing(cluster.devices[0], call=75, error=5)  # fdatasync gives EIO
    wait_until(lambda: "cannot sync its log" in cluster.tenure("health", check=False).stdout)
    cluster.connect().claim().release()


def test_a_kernel_that_is_too_old_is_named_and_the_memory_is_left_alone(configure):
    cluster = configure().start()
    device, claim = cluster.devices[0], cluster.connect().claim()
    claim.write(0, b"kept")
    argv = device.argv
    device.stop()
    start_failing(device, call=28, third=23, error=22)  # madvise(MADV_POPULATE_WRITE) gives EINVAL
    assert device.process.wait(timeout=30) == 1
    assert "Linux 5.14" in device.said()
    device.argv = argv
    device.start()
    assert claim.read(0, 4, timeout=30) == b"kept"


def test_the_default_budget_leaves_the_machine_some_memory(configure):
    (device,) = configure(size="1TiB").start().status()["devices"]
    assert 0 < device["backing_budget"] <= 0.75 * os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGESIZE")


@pytest.mark.release_only
@pytest.mark.parametrize("end", ["kill", "stop"])
def test_a_successor_does_not_wait_for_the_memory_to_be_unmapped(configure, end):
    cluster = configure(size="1GiB").start()
    device, claim, data = cluster.devices[0], cluster.connect().claim(100), os.urandom(BLOCK)
    for block in range(100):
        claim.write(block * BLOCK, data)
    (unmapper,) = map(int, Path(f"/proc/{device.pid}/task/{device.pid}/children").read_text().split())
    os.kill(unmapper, signal.SIGSTOP)  # so it keeps every mapping for as long as this test likes
    try:
        getattr(device, end)()
        assert Path(f"/proc/{unmapper}/maps").read_text().count(str(device.memory)) > 0
        device.start()
        cluster.connect(1).claim(timeout=30).write(0, data)
        assert claim.read(99 * BLOCK, BLOCK, timeout=30) == data
    finally:
        os.kill(unmapper, signal.SIGCONT)
    wait_until(lambda: not is_running(unmapper))


# Its /dev is an empty folder of its own, but for what a daemon needs.
AT_A_DEVICE_FILE = """
import socket, sys
from pathlib import Path
from harness import Cluster, run
own = Path(sys.argv[1], "dev")
(own / "shm").mkdir(parents=True)
for name in ("null", "urandom", "random"):
    (own / name).touch()
for name in ("null", "urandom", "random", "shm"):
    run("mount", "--rbind", f"/dev/{name}", own / name)
run("mount", "--rbind", own, "/dev")
socket.socket(socket.AF_UNIX).bind("/dev/dax0.0")
cluster = Cluster(Path(sys.argv[1], "pool"))
try:
    cluster.set_config("device", 0, memory=sys.argv[2])
    said = run(*cluster.devices[0].argv, check=False, timeout=20)
    assert said.returncode != 0 and f"{sys.argv[2]} cannot be a device's memory" in said.stderr, said
    assert not Path(sys.argv[2]).is_file()
finally:
    Path("/dev/dax0.0").unlink()
    cluster.close()
"""


@pytest.mark.release_only
@pytest.mark.parametrize("memory", ["/dev/dax0.0", "/dev/dax1.0"], ids=["no plain file", "absent"])
def test_a_device_file_is_refused_as_memory_by_its_name(tmp_path, memory):
    run_with_own_mounts(AT_A_DEVICE_FILE, tmp_path, memory)
