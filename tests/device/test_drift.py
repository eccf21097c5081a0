"""Machines whose files disagree: what disagrees is refused, and `tenure health` names it."""

import json
import shutil
import subprocess
import time

import pytest

import tenure
from clocks import with_clock_ahead
from harness import TENURE, Daemon, copy_live, run, wait_until
from machines import edit_config
from monitoring import has_problems
from wiretap import Link


def copy_of(cluster, folder):
    """The cluster's files as they are now, for a machine that will miss what follows."""
    shutil.copytree(cluster.dir / "keys", folder / "keys")
    text = (cluster.dir / "cluster.toml").read_text()
    (folder / "cluster.toml").write_text(f'runtime = "{folder / "run"}"\n' + text)
    return folder


def move_manager(cluster, folder):
    cluster.managers[0].stop()
    cluster.others.append(Daemon([TENURE, "manager", "--dir", folder], cluster.dir / "logs" / "moved.log"))
    cluster.others[-1].start()


def add_device(cluster):
    index = cluster.json("device", "add", "--size", "1GiB")["index"]
    cluster.device_daemon(index).start()
    cluster.wait_attached()


def test_another_pools_policy_is_set_aside_and_named(configure):
    other = configure().start()
    for words in (["fence", 0], ["ban", 1]):
        other.tenure(*words)
    cluster = configure().start()
    claims = [cluster.connect(head).claim(1) for head in (0, 1)]
    manager = cluster.managers[0]
    manager.stop()
    copy_live(other.managers[0].disk, manager.disk)
    manager.start()
    has_problems(cluster, ("not-ready", "Manager 0"))
    cluster.tenure("quota", 0, "1GiB")  # so the manager has settled the policy
    assert [claim.read(0, 1) for claim in claims] == [b"\0"] * 2
    (manager.disk / "policy.of-another-pool.json").unlink()
    has_problems(cluster)


def test_a_manager_that_once_started_with_the_wrong_key_keeps_its_policy(configure):
    cluster = configure(devices=2).start()
    cluster.tenure("ban", 1)
    for daemon in cluster.managers + cluster.devices:
        daemon.kill()
    manager, key = cluster.managers[0], cluster.dir / "keys" / "managers.key"
    right = key.read_text()
    key.write_text((configure().dir / "keys" / "managers.key").read_text())
    manager.start()
    wait_until(lambda: "another pool's policy" in manager.said())
    manager.kill()
    key.write_text(right)
    for device in cluster.devices:
        device.wipe_memory()
        device.start()
    manager.start()
    cluster.wait_attached(0)
    assert cluster.host(1)["state"] == "banned"
    has_problems(cluster)


def test_a_policy_is_stamped_once_and_keeps_its_name_under_new_keys(configure):
    cluster = configure().up()
    cluster.tenure("ban", 1)
    cluster.tenure("down")
    file = cluster.managers[0].disk / "policy.json"
    stored = json.loads(file.read_text())
    name = stored.pop("pool_name")
    del stored["founded"]
    file.write_text(json.dumps(stored))
    assert cluster.up().host(1)["state"] == "banned"
    assert json.loads(file.read_text())["pool_name"] == name

    cluster.tenure("keys", "rotate", timeout=300)
    cluster.tenure("down")
    assert cluster.up().host(1)["state"] == "banned"
    has_problems(cluster)


def test_an_earlier_folder_is_named_and_passes_no_half_of_the_pool(configure, tmp_path):
    cluster = configure(size="4MiB").start()
    earlier = copy_of(cluster, tmp_path / "earlier")
    fabrics = tenure.Fabric(cluster.dir), tenure.Fabric(earlier)
    add_device(cluster)
    claim = cluster.connect(0).claim(100, wait=True)
    assert fabrics[0].held_by(0) == len(claim.blocks)
    with pytest.raises(tenure.Unavailable):
        fabrics[1].held_by(0)
    for words in (["check"], ["health"], ["device", "add", "--size", "1GiB"], ["keys", "rotate"]):
        done = run(TENURE, *words, "--dir", earlier, check=False)
        assert (done.returncode, "cluster.toml" in done.stdout + done.stderr) == (1, True), words
    assert not (earlier / "keys" / "root.next.key").exists()

    move_manager(cluster, earlier)
    has_problems(
        cluster, ("device-unwatched", "Device 1"), ("config-differs", "Manager 0"), ("not-ready", "Manager 0")
    )
    shutil.copy(cluster.dir / "cluster.toml", earlier)
    has_problems(cluster)
    run(TENURE, "down", "--dir", earlier, check=False)


def test_a_manager_with_other_weights_is_named(configure, tmp_path):
    cluster = configure().start()
    move_manager(cluster, copy_of(cluster, tmp_path / "earlier"))
    cluster.set_config("host", 1, weight=3)
    has_problems(cluster, ("config-differs", "Manager 0"))


def test_new_memory_does_not_wait_for_a_manager_that_was_taken_out(configure):
    cluster = configure(managers=2).start()
    cluster.managers[1].kill()
    cluster.devices[0].kill()
    cluster.devices[0].wipe_memory()
    cluster.devices[0].start()
    before, _, after = (cluster.dir / "cluster.toml").read_text().rpartition("[[manager]]\n")
    edit_config(cluster, lambda _: before + after.partition("\n")[2])  # whole, for the device that starts
    cluster.wait_attached()


@pytest.mark.parametrize("state", ["live", "fenced"])
def test_a_backup_of_the_admin_folder_hands_out_no_head_that_has_a_host(configure, tmp_path, state):
    cluster = configure().start()
    backup = copy_of(cluster, tmp_path / "backup")
    cluster.tenure("host", "add", "newest")
    agent = cluster.agent_daemon(2)
    agent.start()
    cluster.wait_attached(2)
    if state == "fenced":
        agent.kill()
        cluster.tenure("fence", 2)
    done = run(TENURE, "host", "add", "next", "--dir", backup, check=False)
    assert (done.returncode, "head 2" in done.stderr) == (1, True)
    assert not (backup / "keys" / "head-2.key").exists()


def test_up_gives_advice_on_devices_that_works_and_explains_a_deleted_one(configure):
    cluster = configure(devices=2).up()
    cluster.tenure("down")
    advice = cluster.tenure("up", "--devices", 1, check=False).stderr
    assert ("tenure device add" in advice, "edit" in advice) == (True, False)

    file = cluster.dir / "cluster.toml"
    whole = file.read_text()
    file.write_text(whole[: whole.rindex("[[device]]")] + whole[whole.index("[[manager]]") :])
    assert "removed = true" in cluster.tenure("up", "--detach", check=False).stderr
    file.write_text(whole)
    cluster.up().tenure("device", "remove", 1)
    cluster.tenure("down")
    assert cluster.json("up", "--detach", "--devices", 1, "--size", "2GiB")["total"] == 1024


def test_drained_devices_count_only_for_what_they_still_hold(configure):
    cluster = configure(devices=2).start()
    claim = cluster.connect(0).claim(3)
    first = claim.blocks[0] // 1024
    for index, free in ((first, 1024), (1 - first, 0)):
        cluster.tenure("device", "drain", index, "--wait", 0, check=False)
        assert [cluster.status()[key] for key in ("total", "free", "owned")] == [free + 3, free, 3]
    has_problems(cluster, ("pool-drained", "The pool"))


def test_down_leaves_a_file_that_is_not_device_memory(configure, tmp_path):
    cluster = configure()
    foreign = tmp_path / "data"
    foreign.write_text("another program's\n" * 100)
    cluster.set_config("device", 0, memory=str(foreign))
    assert cluster.tenure("up", "--detach", check=False).returncode == 1
    cluster.tenure("down")
    assert foreign.exists()


LAGGING_CLOCK = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  int (*real)(clockid_t, struct timespec*) = dlsym(RTLD_NEXT, "clock_gettime");
  const int result = real(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec -= 3600;
  return result;
}"""


@pytest.mark.release_only  # a sanitizer must be the first library
@pytest.mark.parametrize("lagging", [0, 1])
def test_a_suspension_lasts_as_long_by_every_devices_clock(configure, tmp_path, lagging):
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "lag.so"],
        input=LAGGING_CLOCK,
        text=True,
        check=True,
    )
    cluster = configure(devices=2)
    cluster.devices[lagging].argv[:0] = ["env", f"LD_PRELOAD={tmp_path / 'lag.so'}"]
    cluster.start().tenure("silence", "--suspend", "10m")
    assert 500 < cluster.status()["suspended_s"] < 602
    cluster.tenure("silence", "1s")
    before = cluster.host(1)["incarnations"]
    cluster.agents[1].pause()
    time.sleep(2)
    assert (cluster.host(1)["incarnations"], cluster.host(1)["last_fence"]) == (before, None)
    cluster.tenure("silence", "--resume")
    wait_until(lambda: cluster.host(1)["state"] == "fenced")


def test_a_devices_clock_carries_on_in_a_container_with_another_monotonic_clock(configure):
    cluster = configure().start()
    cluster.tenure("silence", "--suspend", "10m")
    cluster.devices[0].argv[:0] = with_clock_ahead(100_000)
    cluster.devices[0].restart()
    cluster.wait_attached()
    left = cluster.status()["suspended_s"]
    cluster.devices[0].kill()  # `unshare` passes no other signal on
    assert left and 500 < left < 602


def test_a_path_that_loses_large_packets_is_named(tapped, monkeypatch):
    cluster, _ = tapped()
    forward, stuck = Link._forward, set()

    def forward_until_a_large_one(link, frame):
        if (link.role, link.head) == ("agent", 1) and len(frame) > 1400:
            stuck.add(link)  # TCP delivers nothing past a packet that never arrives
        if link not in stuck:
            forward(link, frame)

    monkeypatch.setattr(Link, "_forward", forward_until_a_large_one)
    has_problems(cluster, ("not-ready", "Host host-1"))
    wait_until(lambda: "MTU" in cluster.tenure("health", check=False).stdout)
    monkeypatch.undo()
    has_problems(cluster)
