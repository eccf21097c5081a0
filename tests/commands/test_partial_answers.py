"""No command calls the unknown good, or the partial whole."""

import json
import os
import re
import shutil
import struct
import subprocess
import time
import tomllib

import pytest

import tenure
from faults import paused
from fixtures import run_with_own_mounts
from harness import BLOCK, TENURE, copy_live, native_env, run, wait_until
from monitoring import address, get
from racks import following, rotate_to_the_end
from wiretap import Link


@pytest.mark.parametrize("command", ["status", "health", "check", "audit", "who 0", "extent list", "quota"])
def test_output_that_cannot_be_written_is_a_failure(configure, command):
    cluster = configure().start()
    done = run("sh", "-c", f'"$0" {command} --dir "$1" > /dev/full', TENURE, cluster.dir, check=False)
    assert (done.returncode, "cannot write" in done.stderr) == (1, True)


def test_no_name_or_tag_drives_the_terminal(configure):
    cluster = configure().start()
    odd = "é\x9b\x7f\u202e"
    worker = cluster.connect(0, name=odd)
    claim = worker.claim(blocks=1)
    worker.claim(blocks=1).give(1, odd)
    assert cluster.host(0)["workers"][0]["name"] == odd
    said = [
        cluster.tenure(*words).stdout for words in (["status"], ["extent", "list"], ["who", claim.blocks[0]])
    ]
    cluster.tenure("fence", 0)
    for text in [*said, cluster.tenure("events").stdout]:
        assert set(text) & set(odd) == {"é"}


def test_the_list_of_quotas_says_which_device_it_lacks(configure):
    cluster = configure(devices=2).start()
    cluster.devices[1].kill()
    done = cluster.tenure("quota", check=False)
    assert (done.returncode, "Device 1 was not read" in done.stdout) == (1, True)


def test_a_device_that_is_added_is_audited_or_named(start_rack, configure):
    rack = start_rack()
    rack.back_up()
    with following(rack.admin) as report:
        free = configure().config["device"][0]["address"].replace("127.0.0.1", "127.0.0.2")
        rack.tenure("device", "add", "--size=1GiB", "--address", free)
        rack.start("d1")
        rack.install("m0")
        wait_until(lambda: rack.status()["devices"][1]["state"] == "serving")
    assert [device["records"] > 0 for device in report["devices"]] == [True, True]
    wait_until(lambda: rack.tenure("check", at="backup", check=False).returncode == 1)
    assert json.loads(rack.tenure("audit", "--json", at="backup", check=False).stdout)["incomplete"] == [1]
    assert rack.tenure("events", at="backup", check=False).returncode == 1


def await_the_audit(rack):
    metrics = tomllib.loads((rack.admin / "cluster.toml").read_text())["device"][0]["http"]
    # The manager's, the device's own, and the audit's or the agent's.
    wait_until(lambda: re.search(r'connections{purpose="service".*} [3-9]', get(metrics, "/metrics")[1]))


def test_an_audit_that_is_told_to_end_does_not_wait_out_a_dead_devices_minute(start_rack):
    rack = start_rack()
    rack.daemons["h0"].kill()
    with following(rack.admin) as report:
        await_the_audit(rack)
        time.sleep(0.5)  # for its first read
        rack.daemons["d0"].kill()
        told = time.monotonic()
    assert report["incomplete"] == [0] and time.monotonic() - told < 40


def test_an_audit_follows_across_a_rotation(start_rack):
    rack = start_rack()
    with following(rack.admin) as report:
        await_the_audit(rack)
        rotate_to_the_end(rack)
    assert report["held"]


def test_a_saved_log_is_not_passed_over_for_the_running_devices(configure, tmp_path):
    cluster = configure().start()
    copy_live(cluster.dir, tmp_path / "saved")
    (tmp_path / "saved" / "device-0").rename(tmp_path / "saved" / "evidence")
    file = tmp_path / "saved" / "cluster.toml"
    file.write_text(file.read_text().replace("[[device]]\n", '[[device]]\nlog = "evidence"\n'))
    assert "with another log" in run(TENURE, "audit", "--dir", file.parent, check=False).stdout
    shutil.rmtree(file.parent / "keys")
    assert "evidence, which ends at" in run(TENURE, "events", "--dir", file.parent, check=False).stderr


def test_a_copy_of_the_log_does_not_stand_in_for_a_device_that_refuses_the_key(configure, tmp_path):
    cluster = configure().start()
    copy_live(cluster.dir, tmp_path / "backup")
    shutil.copy(configure().dir / "keys" / "managers.key", tmp_path / "backup" / "keys")
    done = run(TENURE, "events", "--dir", tmp_path / "backup", check=False)
    assert (done.returncode, "does not give its log" in done.stderr) == (1, True)


@pytest.mark.parametrize("memory_too", [True, False])
def test_since_fails_if_the_log_began_again_in_that_time(configure, memory_too):
    cluster = configure().start()
    cluster.tenure("quota", 0, "1GiB")
    cluster.tenure("events", "--since", "1h")
    cluster.devices[0].kill()
    cluster.devices[0].wipe_disk()
    if memory_too:
        cluster.devices[0].wipe_memory()
    cluster.devices[0].start()
    cluster.wait_attached()
    assert cluster.tenure("events", "--since", "1h", check=False).returncode == 1
    cluster.tenure("events", "--since", "now")


def test_the_fence_of_a_removed_host_is_not_laid_to_its_heads_next_host(configure):
    cluster = configure().up()
    cluster.tenure("host", "remove", 1, "--force")
    cluster.tenure("host", "add", "brand-new")
    cluster.tenure("fence", "brand-new")
    fences = map(json.loads, cluster.tenure("events", "--json").stdout.splitlines())
    assert [fence.get("host") for fence in fences] == [None, "brand-new"]


def test_a_removed_devices_log_does_not_lay_an_old_fence_to_the_heads_next_host(configure):
    cluster = configure(devices=2).up()
    for command in ("fence 0", "fence 1", "device remove 1", "host remove 1 --force", "host add brand-new"):
        cluster.tenure(*command.split())
    fences = map(json.loads, cluster.tenure("events", "--device", 1, "--json").stdout.splitlines())
    assert {fence.get("host") for fence in fences} == {"host-0", None}


def logs_a_rejection(cluster):
    worker = cluster.connect(0)

    def found():
        with pytest.raises(tenure.NotOwner):
            worker.load(100 * BLOCK, 1)
        return "not-owner" in cluster.tenure("log", "--rejected", check=False).stdout

    wait_until(found)


def test_a_log_that_is_emptied_in_place_is_begun_again(configure):
    cluster = configure().start()
    os.truncate(cluster.devices[0].disk / "access.log", 0)
    logs_a_rejection(cluster)


def test_a_device_that_cannot_begin_a_new_log_says_so(configure):
    cluster = configure().start()
    obstacle = cluster.devices[0].disk / "access.log.new"
    obstacle.mkdir()
    (cluster.devices[0].disk / "access.log").unlink()
    wait_until(lambda: "cannot make a new one" in cluster.tenure("health", check=False).stdout)
    obstacle.rmdir()
    wait_until(lambda: cluster.tenure("health", check=False).returncode == 0)


ON_A_DISK_FOR_ONE_LOG = """
import sys
from harness import ROOT, Cluster, run
sys.path.append(str(ROOT / "tests/commands"))
from test_partial_answers import logs_a_rejection
cluster = Cluster(sys.argv[1])
cluster.devices[0].disk.mkdir()
run("mount", "-t", "tmpfs", "-o", "size=100m", "none", cluster.devices[0].disk)
try:
    (cluster.start().devices[0].disk / "access.log").unlink()
    logs_a_rejection(cluster)
finally:
    cluster.close()
"""


@pytest.mark.release_only
def test_a_removed_log_makes_room_for_the_next(tmp_path):
    run_with_own_mounts(ON_A_DISK_FOR_ONE_LOG, tmp_path / "pool")


HANGING_DISK = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite(int file, const void* bytes, size_t size, off_t at) {
  while (access(HUNG, F_OK) == 0) usleep(10000);
  return syscall(SYS_pwrite64, file, bytes, size, at);
}
"""


@pytest.mark.release_only
def test_a_device_whose_disk_hangs_is_named_and_no_host_is_blamed(configure, tmp_path):
    cluster, hung, disk = configure(), tmp_path / "hung", tmp_path / "disk.so"
    run("cc", "-shared", "-fPIC", f'-DHUNG="{hung}"', "-xc", "-", "-o", disk, input=HANGING_DISK)
    cluster.devices[0].argv[:0] = ["env", f"LD_PRELOAD={disk}"]
    cluster.start().tenure("silence", "1h")
    hung.touch()
    try:
        cluster.agents[1].pause()  # as every host looks once the log's buffer is full
        wait_until(lambda: get(address(cluster, "device"), "/readyz")[0] == 503, timeout=60)
        said = cluster.tenure("health", check=False).stdout
        assert ("disk hangs" in said, "host-1" in said, "tenure fence" in said) == (True, True, False)
        wait_until(lambda: "disk hangs" in cluster.devices[0].said())
    finally:
        hung.unlink()
    wait_until(lambda: get(address(cluster, "device"), "/readyz")[0] == 200)


@pytest.mark.release_only
def test_a_path_that_loses_only_large_replies_is_named(tapped, monkeypatch):
    cluster, _ = tapped()
    send, stuck = Link._send, set()

    def send_if_small(link, direction, peer, data):
        if (link.role, link.head, direction) == ("agent", 1, "replies") and len(data) > 1400:
            stuck.add(peer)  # TCP delivers nothing that follows a lost packet
        if peer not in stuck:
            send(link, direction, peer, data)

    monkeypatch.setattr(Link, "_send", send_if_small)
    wait_until(lambda: "MTU" in cluster.tenure("health", check=False).stdout, timeout=60)


def test_a_pool_that_awaits_its_policy_is_not_said_to_have_none(configure):
    cluster = configure()
    cluster.devices[0].start()
    wait_until(lambda: cluster.tenure("status", check=False).stdout)
    for words in (["quota"], ["quota", 0], ["silence"]):
        assert cluster.tenure(*words, check=False).returncode == 1


def test_a_removed_devices_log_is_read_or_named(configure):
    cluster = configure(devices=2).up()
    claims = [cluster.connect(0).claim(blocks=600) for _ in range(2)]
    cluster.tenure("device", "remove", 1, "--force")
    assert "blocks lost: 600" in cluster.tenure("events").stdout
    assert cluster.log("--block", max(claim.blocks[0] for claim in claims))
    assert len(cluster.json("audit")["devices"]) == 2
    shutil.rmtree(cluster.dir / "device-1")
    assert "device 1: not read" in cluster.tenure("audit").stderr


@pytest.mark.release_only
def test_a_time_is_not_whole_without_a_device_that_was_removed_in_it(start_rack):
    rack = start_rack(devices=2)
    rack.tenure("device", "remove", 1)
    removed = int(time.time()) + 1
    assert rack.tenure("events", "--since", "1h", check=False).returncode == 1
    rack.tenure("silence", "--suspend", "1m")  # which shares a word of the policy with the removal's time
    assert rack.tenure("log", "--rejected", "--since", "1h", check=False).returncode == 1
    rack.tenure("events", "--since", f"@{int(time.time()) + 60}")
    (rack.admin / "cluster.toml").touch()
    rack.tenure("events", "--since", f"@{removed}")


def test_a_follower_waits_for_a_devices_first_start(configure):
    cluster = configure()
    with following(cluster.dir) as report:
        time.sleep(3)  # longer than one try takes
        cluster.start()
    assert report["held"]


def test_no_workers_name_outlives_the_devices_memory(configure):
    cluster = configure().up()
    cluster.connect(0, name="llama").close()
    cluster.tenure("down")
    with pytest.raises(tenure.NotOwner):
        cluster.up().connect(0).load(100 * BLOCK, 1)
    assert "llama" not in cluster.tenure("log", "--rejected").stdout


def with_a_small_log(configure):
    """A cluster, and a call that writes to its log until the ring has moved on by so many bytes."""
    cluster = configure()
    cluster.set_config("device", 0, log_size="4MiB")
    claim = cluster.start().connect().claim(blocks=1)

    def traffic_end():
        with (cluster.devices[0].disk / "access.log").open("rb") as log:
            return max(
                struct.unpack_from("<Q", os.pread(log.fileno(), 48, tip), 40)[0] for tip in (4096, 8192)
            )

    def write(count):
        goal = traffic_end() + count
        wait_until(
            lambda: [claim.read(n * 7919 % BLOCK, 1) for n in range(5000)] and traffic_end() > goal,
            timeout=600,
        )

    return cluster, write


@pytest.mark.release_only
def test_since_fails_if_the_ring_overtakes_the_reader(configure):
    cluster, write = with_a_small_log(configure)
    write(600 << 10)
    argv = [TENURE, "log", "--since", "1h", "--dir", cluster.dir]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=native_env()) as slow:
        assert slow.stdout.readline()
        write(2 << 20)
        assert b"trimmed" in slow.communicate()[1]
    assert slow.returncode == 1


@pytest.mark.release_only
def test_a_slow_copy_of_a_live_log_is_trimmed_and_not_damaged(configure, tmp_path):
    cluster, write = with_a_small_log(configure)
    write(2 << 20)
    copy = tmp_path / "copy" / "device-0" / "access.log"
    copy.parent.mkdir(parents=True)
    shutil.copy(cluster.dir / "cluster.toml", tmp_path / "copy")
    with (cluster.devices[0].disk / "access.log").open("rb", buffering=0) as log:
        tips = log.read(3 * 4096)
        write(800 << 10)
        cluster.devices[0].pause()
        copy.write_bytes(tips + log.read())
    assert "held" in run(TENURE, "audit", "--dir", tmp_path / "copy").stdout


@pytest.mark.parametrize("is_dead", [False, True])
def test_a_replaced_machines_records_do_not_get_the_new_name(configure, is_dead):
    cluster = configure().start()
    block = cluster.spawn_worker(1).claim(blocks=1).blocks[0]
    if is_dead:
        cluster.agents[1].kill()
        wait_until(lambda: cluster.host(1)["state"] == "fenced")
    cluster.tenure("host", "replace", 1, "--name", "fresh", "--json")
    cluster.agents[1].kill()
    for command in (["events"], ["log"], ["who", block], ["who", block, "--json"]):
        assert "fresh" not in cluster.tenure(*command).stdout
    cluster.agents[1].wipe_memory()
    cluster.agents[1].start()
    cluster.wait_attached()
    block = cluster.spawn_worker(1).claim(blocks=1).blocks[0]
    assert cluster.json("who", block)["history"][-1]["host"] == "fresh"
    cluster.audit()

    # New memory is told of the revocation again.
    cluster.devices[0].kill()
    cluster.devices[0].wipe_memory()
    cluster.devices[0].start()
    cluster.wait_attached()
    assert "host fresh" in cluster.tenure("log", "--block", block).stdout


@pytest.mark.release_only
def test_a_time_is_not_whole_by_an_earlier_copy_of_a_removed_devices_log(start_rack):
    rack = start_rack(hosts=2, devices=2)
    rack.wait_live(0, 1)
    with paused(rack.daemons["d1"]):
        run("cp", "-a", "--sparse=always", rack.top / "d1/device-1", rack.admin / "device-1")
    since = int(time.time()) + 1
    wait_until(lambda: time.time() > since + 1)
    rack.tenure("fence", 1)
    rack.tenure("device", "remove", 1)
    for words in (["events"], ["log", "--device", 1], ["who", 600]):
        done = rack.tenure(*words, "--since", f"@{since}", check=False)
        assert (done.returncode, "Copy its log folder" in done.stderr) == (1, True), words
    rack.tenure("events", "--since", f"@{since}", "--device", 0)
    rack.daemons["d1"].stop()
    run("cp", "-a", "--sparse=always", rack.top / "d1/device-1", rack.admin)
    fences = rack.tenure("events", "--since", f"@{since}", "--head", 1, "--json").stdout.splitlines()
    assert {json.loads(line)["device"] for line in fences} == {0, 1}


def test_the_log_of_a_device_that_up_stopped_at_its_removal_is_whole(configure):
    cluster = configure(devices=2).up()
    cluster.tenure("device", "remove", 1)
    cluster.tenure("events", "--since", "1h")


def test_a_removal_with_no_time_fails_since_until_it_is_given_one(start_rack):
    rack = start_rack(devices=2)
    rack.tenure("device", "remove", 1)
    # The policy is left as 0.5.0 wrote it.
    file = rack.top / "m0/manager-0/policy.json"
    for name in "m0", "d0", "d1":
        rack.power_off(name)
    policy = json.loads(file.read_text())
    del policy["devices"][1]["suspended_until"]
    file.write_text(json.dumps(policy))
    for name in "d0", "m0":
        shutil.copy(rack.admin / "cluster.toml", rack.top / name)
        rack.start(name)
    rack.wait_live(0)

    def from_now_on():
        return rack.tenure("events", "--since", f"@{int(time.time()) + 2}", check=False)

    done = from_now_on()
    assert (done.returncode, "`tenure device remove 1 --force`" in done.stderr) == (1, True)
    assert "had left the pool by" in rack.tenure("device", "remove", 1, "--force").stdout
    assert from_now_on().returncode == 0
    assert "it was in the pool until" in rack.tenure("events", "--since", "1h", check=False).stderr
