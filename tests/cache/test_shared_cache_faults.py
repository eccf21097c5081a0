"""Whatever befalls a holder, an asker or a device, a get hits rightly or misses, and sees no other bytes."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

import pytest

from faults import dead, paused
from harness import BLOCK, TENURE, native_env, pause, wait_until, watch
from keepers import index_of, keeper_paused, restart_keeper, stop_keeper
from releases import restart_as
from sharing import (
    WAITS_FOR_HOLDERS,
    HeldGet,
    first_host_no_member,
    spawn_member,
    start_members,
    start_sharing,
    start_with_an_old_device,
)
from snapshots import lost_past
from values import KIB, MIB, value_of
from wiretap import LETTERS, Wiretap

SIZE = 40 * MIB  # far more than a connection's buffers hold, on each of two devices


@pytest.fixture
def devices():
    return 2


@pytest.fixture
def members(configure, transport, devices):
    return start_members(configure, devices=devices, transport=transport)


@pytest.fixture
def holder(members, open_cache):
    return open_cache(members, 0, shared=True, capacity=SIZE)


@pytest.fixture
def asker(members, open_cache):
    return open_cache(members, 1, shared=True)


@pytest.fixture
def held(members, holder, asker, tmp_path):
    assert holder.set("key", value_of(1, SIZE))
    return HeldGet(spawn_member(members, 1, WAITS_FOR_HOLDERS), tmp_path / "buffer", "key", SIZE)


def shares_again(holder, asker):
    wait_until(lambda: holder.set("after", b"recovery") and asker.get("after") == b"recovery")


def kill_keeper(members, holder):
    os.kill(holder.stats().keeper_pid, signal.SIGKILL)


def fence_holder(members, holder):
    members.tenure("fence", 0)


def fence_asker(members, holder):
    members.tenure("fence", 1)


def restart_devices(members, holder):
    for device in members.devices:
        device.restart()


def evict(members, holder):
    """The set that follows every fault does it."""


@pytest.mark.parametrize("devices", [1, 2])
@pytest.mark.parametrize("fault", [kill_keeper, fence_holder, fence_asker, restart_devices, evict])
def test_no_other_bytes_arrive_after_a_fault_in_mid_transfer(members, holder, asker, held, fault):
    fault(members, holder)
    secret = b"secret.."
    wait_until(lambda: holder.set("next", secret * (SIZE // len(secret))))
    if len(members.devices) == 1:  # so the bytes come in order, and a get that went on would stop at the end
        held.allow(SIZE - 4 * KIB)
        wait_until(lambda: (arrived := held.arrived()) == bytes(len(arrived)) or secret in arrived)
        assert held.arrived().find(secret) == -1
    assert held.finish() is None
    assert held.arrived().count(0) == SIZE
    shares_again(holder, asker)
    members.audit()


def test_a_transfer_that_has_begun_needs_no_holder(holder, held):
    with keeper_paused(holder):
        assert held.finish() == SIZE
    assert held.arrived() == value_of(1, SIZE)


@pytest.mark.parametrize("fate", ["pause", "kill"])
def test_an_asker_that_stops_costs_its_holder_no_set(holder, held, fate):
    getattr(held.user, fate)()
    assert holder.set("next", value_of(2, SIZE))


def test_an_empty_value_does_not_outlive_a_ban(members, holder, asker):
    assert holder.set("key", b"")
    members.tenure("ban", 0)
    wait_until(lambda: asker.delete("key") is False)
    members.tenure("unban", 0)
    shares_again(holder, asker)
    assert (holder.get("key"), asker.get("key")) == (None, None)


def test_an_empty_value_does_not_outlive_a_fence_that_its_keeper_sleeps_through(members, holder, asker):
    assert holder.set("key", b"")
    with keeper_paused(holder):
        members.tenure("fence", 0)
        wait_until(lambda: asker.delete("key") is False)
        shares_again(asker, holder)
        assert (holder.get("key"), holder.exists("key")) == (None, False)
    shares_again(holder, asker)
    assert (holder.get("key"), asker.get("key")) == (None, None)


def test_an_empty_value_does_not_outlive_every_device_that_knew_its_keeper(members, holder, asker):
    assert holder.set("key", b"")
    with keeper_paused(holder):
        for device in members.devices:
            with dead(device):
                device.wipe_memory()
            members.wait_attached()
            spawn_member(members, 1).kill()
        wait_until(lambda: asker.delete("key") is False)
    shares_again(holder, asker)
    assert (holder.get("key"), asker.get("key")) == (None, None)


@pytest.mark.parametrize("value", [b"", b"value"], ids=["empty", "short"])
def test_no_call_finds_a_deleted_value_whose_keeper_had_only_one_device(members, asker, open_cache, value):
    private = open_cache(members)
    members.devices[1].pause()
    holder = open_cache(members, shared=True, timeout=2)
    wait_until(lambda: holder.set("key", value) and holder.get("key") == value)
    with keeper_paused(private), paused(members.agents[0]):
        members.devices[1].resume()
        with dead(members.devices[0]):
            members.devices[0].wipe_memory()
        wait_until(lambda: asker.delete("key") is False)
        wait_until(lambda: holder.where_many(["key"]) == [0])  # so it has a device, and has not heard
        assert not holder.exists("key") and not holder.touch("key")
        assert [holder.get_into("key", bytearray(room)) for room in (8, 2)] == [None, None]


def test_no_value_is_set_on_a_device_that_would_not_send_deletes_to_its_keeper(configure, open_cache):
    cluster = configure(hosts=2, devices=2, transport="tcp")
    with contextlib.closing(Wiretap(cluster, 1)) as tap:
        start_sharing(cluster).tenure("device", "drain", 0)
        asker = open_cache(cluster, 1, shared=True)
        assert open_cache(cluster).set("private", b"value")
        with tap.condition("no requests", "worker", 0, LETTERS):
            holder = open_cache(cluster, shared=True, timeout=6)
            assert not any(holder.set("key", b"value") for _ in range(3))
        shares_again(holder, asker)


@pytest.mark.parametrize(("device", "private"), [(0, 3), (1, 20)], ids=["with room", "full"])
def test_sets_go_to_the_device_that_lets_their_keeper_listen(configure, open_cache, device, private):
    cluster = start_with_an_old_device(configure, device)
    open_cache(cluster).set_many((str(number), bytes(BLOCK - 300 * KIB)) for number in range(private))
    holder = open_cache(cluster, shared=True)
    log = index_of(cluster).with_suffix(".log")
    wait_until(lambda: f"device {device} takes no shared values" in log.read_text())
    for number in range(24):  # more than the other device holds
        value = value_of(number, (100 * KIB, 3 * MIB)[number % 2])
        assert holder.set(str(number), value) and holder.get(str(number)) == value


def test_a_drain_moves_no_shared_value_to_where_deletes_would_miss_it(configure, open_cache):
    cluster = start_with_an_old_device(configure, 1)
    cluster.tenure("device", "drain", 1)
    holder, asker = (open_cache(cluster, head, shared=True) for head in range(2))
    private = open_cache(cluster)
    assert holder.set("key", b"value") and private.set("key", b"value")
    cluster.tenure("device", "undrain", 1)
    cluster.tenure("device", "drain", 0)
    with keeper_paused(private):
        with dead(cluster.devices[0]):
            cluster.devices[0].wipe_memory()
        restart_as(TENURE, [cluster.devices[1]])
        wait_until(lambda: asker.delete("key") is False)
    shares_again(holder, asker)
    assert (holder.get("key"), asker.get("key"), private.get("key")) == (None, None, b"value")


def test_a_drain_moves_shared_values_to_the_device_that_lets_their_keeper_listen(configure, open_cache):
    cluster = start_with_an_old_device(configure, 0, devices=3)
    holder = open_cache(cluster, shared=True, timeout=WAITS_FOR_HOLDERS)
    assert holder.set("key", b"value")
    cluster.tenure("device", "drain", 1)
    cluster.tenure("device", "undrain", 1)
    cluster.tenure("device", "drain", 2)
    assert holder.get("key") == b"value"


def test_a_drain_moves_shared_values_to_a_device_that_has_just_stopped_refusing(configure, open_cache):
    cluster = start_with_an_old_device(configure, 1)
    holder = open_cache(cluster, shared=True, timeout=WAITS_FOR_HOLDERS)
    log = index_of(cluster).with_suffix(".log")
    wait_until(lambda: "device 1 takes no shared values" in log.read_text())
    wait_until(lambda: holder.set("key", b"value"))
    with dead(cluster.devices[1]):
        cluster.devices[1].argv[0] = str(TENURE)
    cluster.wait_attached()
    cluster.tenure("device", "drain", 0)
    wait_until(lambda: holder.get("key") == b"value")


def test_a_keeper_takes_over_no_value_that_deletes_would_then_miss(configure, open_cache):
    cluster = configure(hosts=2, devices=2, transport="tcp")
    with contextlib.closing(Wiretap(cluster, 0)) as tap, contextlib.ExitStack() as stack:
        start_sharing(cluster).tenure("device", "drain", 1)
        holder, asker = (open_cache(cluster, head, shared=True) for head in range(2))
        assert holder.set("key", b"value") and holder.set("kept", b"value")
        stop_keeper(holder)()
        with tap.condition("no requests", "worker", 0, LETTERS):
            keeper = subprocess.Popen(
                [TENURE, "cache", "--dir", cluster.dir, "--head", "0"], env=native_env()
            )
            stack.callback(stack.enter_context(keeper).kill)
            watch(index_of(cluster).with_suffix(".sock").exists, 3)  # time in which to go wrong
            pause(keeper.pid)
            with dead(cluster.devices[1]):
                cluster.devices[1].wipe_memory()
            cluster.wait_attached()
            deleted = watch(lambda: asker.delete("key") is not None, 2)
        keeper.send_signal(signal.SIGCONT)
        wait_until(lambda: asker.get("kept") == b"value")
        assert not (deleted and open_cache(cluster, shared=True).get("key"))


def test_a_former_member_holds_up_a_delete_until_its_keeper_has_dropped_its_values(members, holder, asker):
    assert holder.set("key", b"value")
    with first_host_no_member(members):
        wait_until(lambda: holder.get("key") is None)
        assert asker.delete("key") is None
        wait_until(lambda: asker.delete("key") is False)
    shares_again(holder, asker)
    assert (holder.get("key"), asker.get("key")) == (None, None)


def test_a_paused_holder_misses_and_is_shunned_for_a_while(members, holder, asker, open_cache):
    assert holder.set("doomed", b"value")
    assert holder.set("key", b"value") and open_cache(members, 2, shared=True).set("other", b"value")
    hasty = open_cache(members, 1, shared=True, timeout=1)
    with keeper_paused(holder):
        wait_until(lambda: hasty.get_many(["key", "other"]) == [None, b"value"])
        wait_until(lambda: hasty.get("key") is None and hasty.where_many(["key"]) == [None])
        assert hasty.delete("doomed") is None
    wait_until(lambda: asker.get("key") == b"value")


def test_hints_outlive_a_restart_of_every_device(members, holder, asker):
    values = {f"key-{number}": value_of(number, 100 * KIB) for number in range(64)}
    assert all(holder.set_many(values))
    restart_devices(members, holder)
    wait_until(lambda: [asker.get(key) for key in values] == [*values.values()])


@pytest.mark.parametrize("devices", [1])
def test_an_idle_users_first_call_after_a_devices_restart_works(members, holder, asker, open_cache):
    assert holder.set("key", b"value") and asker.set("key", b"value")  # which leaves a reply unread
    restart_devices(members, holder)
    private = open_cache(members, 1)
    wait_until(lambda: holder.set("other", b"") and private.set("other", b""))
    assert asker.set("new", b"value")


@pytest.mark.parametrize("devices", [1])
def test_a_dial_that_an_earlier_call_left_does_not_fail_the_next(members, holder, asker, open_cache):
    hasty = open_cache(members, 1, shared=True, timeout=0.2)
    private = open_cache(members, 1)
    device = members.devices[0]
    device.restart()
    wait_until(lambda: holder.set("key", b"") and private.set("key", b""))
    device.pause()
    assert hasty.get("key") is None  # which dials, and gets no answer
    device.restart()
    wait_until(lambda: holder.set("other", b"") and private.set("other", b""))
    assert asker.set("new", b"value")


@pytest.mark.parametrize("lost", [0, 1])
def test_a_new_device_gets_the_hints_and_brings_back_nothing_cleared(members, holder, asker, lost):
    members.tenure("device", "drain", lost)  # so that the values lie on the other
    kept = [f"kept-{number}" for number in range(64)]
    assert holder.set("cleared", b"") and asker.clear()
    assert all(asker.set_many(dict.fromkeys(kept, b"")))
    with dead(members.devices[lost]):
        members.devices[lost].wipe_memory()
    members.wait_attached()
    assert holder.get("cleared") is None
    wait_until(lambda: holder.where_many(kept) == [1] * len(kept))
    assert (holder.get("cleared"), asker.get("cleared")) == (None, None)


@pytest.mark.parametrize("fault", [paused, dead])
def test_sharing_goes_on_without_a_device_but_a_clear_fails(members, holder, asker, open_cache, fault):
    hasty = [open_cache(members, head, shared=True, timeout=1) for head in range(2)]
    keys = [f"key-{number}" for number in range(64)]
    with fault(members.devices[0]):
        wait_until(lambda: all(hasty[0].set_many(dict.fromkeys(keys, b"value"))))
        wait_until(lambda: hasty[1].get_many(keys) == [b"value"] * len(keys))
        assert not hasty[1].clear()
    wait_until(asker.clear)
    assert holder.get_many(keys) == [None] * len(keys)


def test_hints_that_a_stalled_device_missed_are_published_afterwards(members, holder, asker, open_cache):
    hasty, keys = open_cache(members, 0, shared=True, timeout=1), [f"key-{number}" for number in range(64)]
    shares_again(holder, asker)
    with paused(members.devices[1]):
        wait_until(lambda: all(hasty.set_many(dict.fromkeys(keys, b""))))
    wait_until(lambda: asker.where_many(keys) == [0] * len(keys))


@pytest.mark.parametrize("lost", [None, 0, 1])
def test_a_delete_just_after_a_restart_erases_or_says_that_it_could_not(members, holder, asker, lost):
    keys = [f"key-{number}" for number in range(32)]
    assert all(holder.set_many(dict.fromkeys(keys, b"")))
    with keeper_paused(holder):
        with dead(*members.devices):
            if lost is not None:
                members.devices[lost].wipe_memory()
        members.wait_attached()
        wait_until(lambda: asker.set("own", b"") and asker.get_many(keys) == [None] * len(keys))
        assert not watch(lambda: any(asker.delete(key) is not None for key in keys), 1)
    wait_until(lambda: None not in asker.delete_many(keys))
    assert holder.get_many(keys) == [None] * len(keys)


def test_a_delete_beside_a_paused_device_calls_no_value_absent(members, holder, open_cache):
    keys, hasty = [f"key-{number}" for number in range(32)], open_cache(members, 1, shared=True, timeout=1)
    assert all(holder.set_many(dict.fromkeys(keys[::2], b"value")))
    assert all(open_cache(members, 2, shared=True).set_many(dict.fromkeys(keys[1::2], b"value")))
    with paused(members.devices[0]):
        assert False not in hasty.delete_many(keys)


def test_a_delete_between_two_keepers_says_that_it_could_not(members, holder, asker, open_cache):
    assert holder.set("key", b"value")
    stop_keeper(holder)()
    assert [asker.delete("key"), asker.delete("key")] == [None, None]
    successor = open_cache(members, 0)  # which has no shared namespace
    wait_until(lambda: asker.delete("key") is not None)
    assert successor.stats().values == 0


@pytest.mark.parametrize("fault", [kill_keeper, fence_holder])
def test_a_holder_that_has_lost_its_values_holds_up_no_delete(members, holder, asker, fault):
    assert holder.set("key", b"value")
    fault(members, holder)
    holder.close()
    wait_until(lambda: asker.delete("key") is False)


def test_a_restored_device_does_not_undo_a_clear(configure, open_cache):
    cluster = start_members(configure, hosts=2, devices=2, size="32MiB")
    holder = open_cache(cluster, shared=True)
    assert holder.set("key", b"")
    with lost_past(cluster):
        assert holder.clear()
    cluster.wait_attached()
    wait_until(lambda: holder.set("after", b"") and cluster.connect(1).claim_many([8, 8]))
    assert (holder.get("key"), open_cache(cluster, 1, shared=True).get("key")) == (None, None)


def test_a_restore_of_the_only_device_does_not_undo_a_clear(configure, open_cache):
    cluster = start_members(configure, hosts=2, size="32MiB")
    holder, clearer = (open_cache(cluster, head, shared=True) for head in range(2))
    assert holder.set("key", b"value")
    with contextlib.ExitStack() as stack, lost_past(cluster):
        assert clearer.clear()
        stack.enter_context(keeper_paused(holder))  # or its probes would show the restore
    cluster.wait_attached()
    wait_until(lambda: clearer.set("after", b"value") and holder.get("after") == b"value")
    assert (holder.get("key"), clearer.get("key")) == (None, None)


def test_an_idle_namespace_outlives_the_device_that_it_began_on(configure, open_cache):
    cluster = start_members(configure, hosts=2)
    holder = open_cache(cluster, shared=True)
    assert holder.set("key", b"value")
    cluster.tenure("device", "add", "--size", "1GiB", check=False)
    cluster.device_daemon(1).start()
    wait_until(lambda: cluster.tenure("log", "--device", 1, check=False).returncode == 0)
    cluster.tenure("device", "drain", 0)
    cluster.tenure("device", "remove", 0)
    wait_until(lambda: holder.get("key") == b"value")


def test_a_host_that_only_gets_is_an_heir_after_its_keeper_has_restarted(members, holder, asker, open_cache):
    assert holder.set("key", b"value") and asker.get("key") == b"value"
    private = open_cache(members, 1)
    restart_keeper(members, private)
    keeper = Path(f"/proc/{private.stats().keeper_pid}/task")
    wait_until(lambda: "lender\n" in [name.read_text() for name in keeper.glob("*/comm")])
    wait_until(lambda: holder.delete("other") is False)  # so it listens
    members.tenure("host", "drain", 0)
    assert asker.get("key") == b"value"


def test_a_host_that_lacks_the_newest_device_cannot_clear(configure, open_cache):
    cluster = start_members(configure, hosts=2)
    cache = open_cache(cluster, shared=True)
    with paused(cluster.agents[0]):
        cluster.tenure("device", "add", "--size", "1GiB", check=False)
        cluster.device_daemon(1).start()
        wait_until(lambda: not cache.clear())
    wait_until(cache.clear)


@pytest.mark.parametrize("fault", [dead, paused])
def test_a_get_whose_own_copy_fails_goes_on_to_another_hosts(members, asker, open_cache, fault):
    values = {f"key-{number}": value_of(number, BLOCK) for number in range(4)}
    first, hasty = open_cache(members, 0, shared=True), open_cache(members, 0, shared=True, timeout=1)
    assert all(first.set_many(values))
    free = [device["free"] for device in members.status()["devices"]]
    # The keeper would soon say that the device is silent, and its copies would be passed over.
    with keeper_paused(first), fault(members.devices[free.index(min(free))]):
        second = open_cache(members, 1, shared=True, timeout=1)
        wait_until(lambda: all(second.set_many(values)))
        wait_until(lambda: hasty.get_many(values) == list(values.values()))
        wait_until(lambda: all(hasty.exists_many(values)))
