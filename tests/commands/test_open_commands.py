"""Open bugs of the operator's commands. Each test asks for the right behaviour, and so fails."""

import re
import shutil

import pytest

import tenure
from faults import paused
from harness import wait_until, watch
from tenure.cache import Cache

pytestmark = pytest.mark.release_only


def known(reason):
    return pytest.mark.xfail(reason=reason, raises=pytest.fail.Exception)


def open_shared(rack, head):
    name = f"h{head}"
    rack.run(f"{name}-keeper", "cache", "--head", head, at=name)
    wait_until(lambda: "serving head" in rack.daemons[f"{name}-keeper"].said())
    return Cache(rack.top / name, head, shared=True, timeout=20)


def is_healthy(rack):
    return rack.tenure("health", check=False).returncode == 0


@known("a log with no writer counts as whole")
@pytest.mark.parametrize("command", [("events", "--since", "10m"), ("audit",)], ids=["events", "audit"])
def test_an_old_copy_of_a_log_does_not_pass_for_that_of_a_silent_device(start_rack, command):
    rack = start_rack(hosts=1)
    wait_until(lambda: rack.tenure("log", "--head", 0).stdout)
    with paused(rack.daemons["d0"]):
        shutil.copytree(rack.top / "d0/device-0", rack.admin / "device-0")
    rack.tenure("fence", "h0")
    with paused(rack.daemons["d0"]):
        if rack.tenure(*command, check=False).returncode == 0:
            pytest.fail("it vouches for a log that lacks the fence")


@known("a server at the same address is taken to go on with the log")
def test_events_does_not_hide_a_fence_that_a_replacements_log_lacks(start_rack):
    rack = start_rack(hosts=1)
    log, copy = rack.top / "d0/device-0", rack.top / "copy"
    wait_until(lambda: rack.tenure("log", "--head", 0).stdout)
    with paused(rack.daemons["d0"]):
        shutil.copytree(log, copy)
    rack.tenure("fence", "h0")
    rack.power_off("d0")
    shutil.rmtree(log, ignore_errors=True)
    copy.rename(log)
    rack.start("d0")
    rack.wait_live(0)
    done = rack.tenure("events", "--since", "10m", check=False)
    if done.returncode == 0 and "cause: operator" not in done.stdout:
        pytest.fail("it omits the fence, and exits with 0")


@known("`health` says nothing of a host that no file has seeded")
def test_health_names_an_added_member_that_no_device_knows_of(start_rack):
    rack = start_rack(hosts=1, managers=1)
    rack.tenure("host", "share", "h0", "--timeout", "60s")
    assert "it is a member" in rack.tenure("host", "add", "h1").stdout
    rack.renew("m0")
    rack.start("h1")
    rack.wait_live(0, 1)
    try:
        open_shared(rack, 1).close()
    except tenure.Unavailable:
        if watch(lambda: is_healthy(rack), 10):
            pytest.fail("the host is no member, and `health` is clean")


@known("a host counts the removed devices that its file lacks")
def test_a_host_that_missed_a_removed_device_can_delete_or_is_named(start_rack):
    rack = start_rack(hosts=1, managers=1)
    rack.tenure("host", "share", "h0", "--timeout", "60s")
    with open_shared(rack, 0) as cache:
        wait_until(lambda: cache.delete("key") is False)
        rack.tenure("device", "add", "--size=128MiB", "--address", "127.0.0.2:9")
        rack.tenure("device", "remove", 1, "--force")
        rack.renew("m0", "d0")
        wait_until(lambda: cache.set("key", b"value"))
        if not watch(lambda: cache.delete("key") is not None, 5) and is_healthy(rack):
            pytest.fail("every delete fails, and `health` is clean")


@known("a file's `false` outranks another's `true`, whichever came first")
def test_an_old_file_ends_no_membership(configure):
    cluster = configure(hosts=1)
    cluster.set_config("host", 0, share_cache=True)
    cluster.start()
    assert cluster.host(0)["share_cache"]
    file = cluster.dir / "cluster.toml"
    file.write_text(file.read_text().replace("share_cache = true", "share_cache = false"))
    cluster.devices[0].restart()
    cluster.wait_attached()
    if not cluster.host(0)["share_cache"]:
        pytest.fail("the host is no member any more")


@known("a device's memory does not say whose it is")
def test_a_device_does_not_bring_another_pools_policy_in_its_memory(start_rack):
    rack = start_rack(hosts=2)
    rack.tenure("ban", "h1", "--timeout", "60s")
    address = re.search('address = "(.*)"', (rack.admin / "cluster.toml").read_text())[1]
    for daemon in rack.daemons.values():
        daemon.kill()
    for folder in rack.admin, rack.top / "m0/manager-0", rack.top / "d0/device-0":
        shutil.rmtree(folder)
    rack.tenure("init", "--size=2GiB", "--device", address, "--manager", "m0", "--host", "h0", "h1")
    for name in "d0", "m0":
        rack.install(name)
        rack.start(name)
    if watch(lambda: rack.state_of(1) == "banned", 10):
        pytest.fail("the new pool has the old one's ban")
