"""A drain loses no value that has room elsewhere, whatever goes on beside it."""

import contextlib
import subprocess
import time

import pytest

import tenure
from faults import dead, paused, when_granted
from harness import BLOCK, TENURE, native_env, wait_until, watch
from keepers import keeper_paused, log_of, restart_keeper
from sharing import WAITS_FOR_HOLDERS, HeldGet, spawn_member, start_members, start_sharing, trap_manifest
from values import KIB, MIB, spawn_user, value_of
from wiretap import Wiretap

SIZE = 64 * KIB
LONG_SILENCE = 40  # seconds, which is more than a drain gives to a failure


def fill(cache, name, count, size=SIZE):
    values = {f"{name}-{number}": value_of(f"{name}-{number}", size) for number in range(count)}
    assert all(cache.set_many(values))
    return values


def missing(cache, values):
    return [key for key, got in zip(values, cache.get_many(values), strict=True) if got != values[key]]


@pytest.fixture
def member(open_cache):
    return lambda cluster, head, **options: open_cache(
        cluster, head, shared=True, timeout=WAITS_FOR_HOLDERS, **options
    )


@pytest.mark.parametrize("its_own_are", ["older", "newer"])
def test_a_full_heir_evicts_nothing_while_another_has_room(configure, member, its_own_are):
    cluster = start_members(configure)
    leaver, full, roomy = member(cluster, 0), member(cluster, 1, capacity=BLOCK), member(cluster, 2)
    fills = [(full, "own", 256), (leaver, "left", 1024)]
    values = fill(roomy, "first", 1)
    for cache, name, count in fills if its_own_are == "older" else fills[::-1]:
        values |= fill(cache, name, count, 8 * KIB)
    cluster.tenure("host", "drain", 0)
    assert not missing(roomy, values)


def test_an_heir_keeps_the_cold_copies_that_it_has_vouched_for(configure, member):
    cluster = start_members(configure, hosts=2)
    leaver, heir = member(cluster, 0), member(cluster, 1, capacity=4 * MIB)
    fill(heir, "key", 10)
    older = fill(heir, "older", 54)
    values = fill(leaver, "key", 20)
    with keeper_paused(leaver):  # so that their ages differ by more than any letter takes
        cluster.tenure("host", "drain", 0, "--wait", "3s", check=False)
        assert not missing(leaver, values)
    cluster.tenure("host", "drain", 0)
    assert not missing(heir, values) and len(missing(heir, older)) == 10


def test_a_set_that_is_under_way_as_its_host_is_drained_is_passed_on(configure, member):
    cluster = configure(hosts=2, transport="tcp")
    with contextlib.closing(Wiretap(cluster)) as tap:
        start_sharing(cluster)
        leaver, heir, writer = member(cluster, 0), member(cluster, 1), spawn_member(cluster, 0)
        values = fill(leaver, "old", 4) | fill(heir, "own", 1)
        store = tap.trap("worker", "store", head=0, least=20 * KIB)
        writer.begin(f"result = cache.set('new', value_of('new', {20 * KIB}))")
        store.wait()
        cluster.tenure("host", "drain", 0, "--wait", "2s", check=False)
        store.let_go()
        assert writer.finish()
        cluster.tenure("host", "drain", 0)
        assert not missing(heir, values | {"new": value_of("new", 20 * KIB)})


@pytest.mark.parametrize("drained", ["host", "device"])
def test_a_paused_writer_costs_no_value_in_a_drain(configure, member, drained):
    cluster = start_members(configure, hosts=2, devices=2)
    cluster.tenure("device", "drain", 1)
    cache, other, writer = member(cluster, 0), member(cluster, 1), spawn_user(cluster)
    values = fill(cache, "key", 8)  # the writer's value begins in their block
    writer.execute(f"cache = tenure.cache.Cache({str(cluster.dir)!r}, 0, timeout=20, shared=True)")
    with keeper_paused(cache):
        writer.begin(f"result = cache.set('new', value_of('new', {SIZE}))")
        watch(lambda: False, 1)
        writer.pause()
    cluster.tenure("device", "undrain", 1)
    cluster.tenure(drained, "drain", 0)
    writer.resume()
    values["new"] = value_of("new", SIZE) if writer.finish() else None
    assert not missing(other, values)


@contextlib.contextmanager
def drained_unawares(cluster, head):
    """The devices refuse the host's claims, and no manager tells its keeper why."""
    worker = cluster.connect(head)

    def is_refused():
        with contextlib.suppress(tenure.Refused):
            worker.claim(1, timeout=30).release()
            return False
        return True

    argv = [TENURE, "host", "drain", str(head), "--dir", cluster.dir]
    with paused(*cluster.managers), subprocess.Popen(argv, env=native_env()) as drain:
        try:
            wait_until(is_refused)
            yield
        finally:
            drain.kill()


def test_an_heir_that_has_yet_to_hear_of_its_own_drain_evicts_nothing(configure, member):
    cluster = configure(hosts=3, transport="tcp")
    with contextlib.closing(Wiretap(cluster)) as tap:
        start_sharing(cluster)
        leaver, second, third = (member(cluster, head) for head in range(3))
        values = fill(third, "first", 4, BLOCK)  # so that the first parcel goes to the second
        values |= fill(second, "own", 8) | fill(leaver, "left", 512, 20 * KIB)
        manifest = trap_manifest(tap)
        cluster.tenure("host", "drain", 0, "--wait", "0s", check=False)
        manifest.wait()
        with drained_unawares(cluster, 1):
            manifest.let_go()
            assert not watch(lambda: second.stats().evictions, 1)
        for head in (1, 0):
            cluster.tenure("host", "drain", head)
        assert not missing(third, values)


def test_a_host_whose_only_device_is_drained_too_passes_its_values_on(configure, member):
    cluster = start_members(configure, hosts=2, devices=2)
    cluster.tenure("device", "drain", 1)
    leaver, heir = member(cluster, 0), member(cluster, 1)
    values = fill(leaver, "key", 100)
    cluster.tenure("device", "undrain", 1)
    with keeper_paused(leaver):
        for what in ("device", "host"):
            cluster.tenure(what, "drain", 0, "--wait", "1s", check=False)
    for what in ("device", "host"):
        cluster.tenure(what, "drain", 0)
    assert not missing(heir, values)


def start_with_three_members(configure, member):
    """Two devices of 16 blocks, all free."""
    cluster = start_members(configure, devices=2, size="64MiB")
    leaver, heir, silent = (member(cluster, head) for head in range(3))
    assert silent.set("key", b"value")  # so it has begun to listen
    silent.delete("key")
    wait_until(lambda: cluster.host(2)["blocks"] == 0)
    return cluster, leaver, heir, silent


def begin_to_drain_host_0(cluster):
    """Returns once host 1 has been offered its values."""

    def letters_from_the_heir():
        return sum((line["op"], line.get("to_head")) == ("letter", 0) for line in cluster.log("--head", 1))

    cluster.tenure("host", "drain", 0, "--wait", "0s", check=False)
    wait_until(lambda: letters_from_the_heir() >= 2)


def fill_both_devices(cluster, leaver, private, mover):
    """Host 0 gets device 0, and host 1 the other. Returns the values, and a claim of the last block."""
    cluster.tenure("device", "drain", 1)
    values = fill(leaver, "left", 1, BLOCK)
    fill(private, "private", 15, BLOCK)
    cluster.tenure("device", "undrain", 1)
    claim = when_granted(cluster.connect(1).claim, 1)
    return values | fill(mover, "own", 15, BLOCK), claim


@pytest.mark.release_only
def test_a_devices_drain_waits_for_the_room_that_a_hosts_drain_will_leave(configure, member, open_cache):
    cluster, leaver, heir, silent = start_with_three_members(configure, member)
    values, claim = fill_both_devices(cluster, leaver, open_cache(cluster), heir)
    with keeper_paused(silent):
        begin_to_drain_host_0(cluster)
        cluster.tenure("device", "drain", 1, "--wait", "0s", check=False)
        claim.release()
        assert not watch(lambda: heir.stats().evictions, 4)
    cluster.tenure("host", "drain", 0)
    cluster.tenure("device", "drain", 1)
    assert not missing(heir, values)


@pytest.mark.release_only
def test_it_waits_for_that_room_though_the_offers_pause(configure, member, open_cache):
    cluster, leaver, heir, silent = start_with_three_members(configure, member)
    _, claim = fill_both_devices(cluster, leaver, open_cache(cluster), heir)
    # Or its 15 blocks, the claim and the block that it is to be given would exceed the one device that stays.
    assert heir.delete("own-0")
    with claim, keeper_paused(silent):
        begin_to_drain_host_0(cluster)
        with keeper_paused(leaver):
            cluster.tenure("device", "drain", 1, "--wait", "0s", check=False)
            if watch(lambda: heir.stats().evictions, 60):
                pytest.fail("it has evicted")


@pytest.mark.release_only
def test_a_private_cache_waits_for_that_room_too(configure, member, open_cache):
    cluster = start_members(configure, devices=2, size="64MiB")
    leaver, private, silent = member(cluster, 0), open_cache(cluster, 1), member(cluster, 2)
    assert silent.set("key", b"value")  # so it has begun to listen
    silent.delete("key")
    wait_until(lambda: cluster.host(2)["blocks"] == 0)
    _, claim = fill_both_devices(cluster, leaver, open_cache(cluster), private)
    with claim, keeper_paused(silent):
        cluster.tenure("host", "drain", 0, "--wait", "0s", check=False)
        cluster.tenure("device", "drain", 1, "--wait", "0s", check=False)
        if watch(lambda: private.stats().evictions, 60):
            pytest.fail("it has evicted")


@pytest.mark.release_only
def test_inherited_values_make_room_for_hotter_ones_on_a_drained_device(configure, member):
    cluster, leaver, heir, silent = start_with_three_members(configure, member)
    cluster.tenure("device", "drain", 1)
    worker = cluster.connect(2)
    room, rest = (when_granted(worker.claim, blocks) for blocks in (4, 12))
    cluster.tenure("device", "undrain", 1)
    filler = when_granted(worker.claim, 8)
    fill(leaver, "cold", 4, BLOCK)
    hot = fill(heir, "hot", 4, BLOCK)
    with keeper_paused(silent):
        begin_to_drain_host_0(cluster)
        cluster.tenure("device", "drain", 1, "--wait", "0s", check=False)
        wait_until(lambda: "blocks off a device" in (cluster.runtime / "host-1.cache.log").read_text())
        assert not missing(heir, hot)
        room.release()
        wait_until(lambda: cluster.status()["devices"][0]["free"] == 0)  # for either, as they come
    filler.release()
    cluster.tenure("device", "drain", 1)
    assert not missing(heir, hot)
    rest.release()


@pytest.mark.parametrize("private_blocks", [0, 2])
def test_a_host_that_has_filled_the_pool_passes_all_its_values_on(
    configure, member, open_cache, private_blocks
):
    cluster = start_members(configure, hosts=2, size="64MiB")
    leaver, heir = member(cluster, 0), member(cluster, 1)
    fill(open_cache(cluster), "private", private_blocks, BLOCK)
    values = fill(leaver, "key", 32 - private_blocks, BLOCK)
    counts = cluster.json("host", "drain", 0)["cache"]
    assert not missing(heir, values)
    assert (counts["passed_on"], counts["dropped_without_room"]) == (len(values), 0)


def test_a_set_that_fails_in_a_drain_leaves_the_value_that_it_repeats(configure, member):
    cluster = start_members(configure, hosts=2)
    leaver, heir = member(cluster, 0), member(cluster, 1)
    values = fill(leaver, "small", 2) | fill(leaver, "large", 1, 9 * MIB)
    fill(heir, "own", 1)
    with keeper_paused(heir):
        cluster.tenure("host", "drain", 0, "--wait", "0s", check=False)
        wait_until(lambda: not leaver.set("probe", b"value"))
        assert not any(leaver.set_many(values | {"small-1": bytes(SIZE)}))
    cluster.tenure("host", "drain", 0)
    assert not missing(heir, values | {"small-1": None})


def test_a_get_that_is_under_way_outlasts_its_holders_drain(configure, member, tmp_path):
    cluster = start_members(configure, hosts=2)
    values, heir = fill(member(cluster, 0), "key", 1, 32 * MIB), member(cluster, 1)
    get = HeldGet(spawn_member(cluster, 1, WAITS_FOR_HOLDERS), tmp_path / "buffer", "key-0", 32 * MIB)
    cluster.tenure("host", "drain", 0)
    assert heir.stats().values == 1
    assert get.finish() == 32 * MIB and get.arrived() == values["key-0"]


def test_a_drain_can_be_called_off_while_a_device_is_down(configure, member, open_cache):
    cluster = start_members(configure, hosts=2, devices=2)
    private, heir = open_cache(cluster), member(cluster, 1)
    cluster.tenure("device", "drain", 1)
    fill(member(cluster, 0), "shared", 1)
    fill(heir, "own", 1)
    values = fill(private, "key", 4, BLOCK)
    with keeper_paused(heir):
        cluster.tenure("host", "drain", 0, "--wait", "0s", check=False)
        wait_until(lambda: not private.set("probe", b""))
        with dead(cluster.devices[1]):
            cluster.tenure("quota", 0, "none", "--timeout", "3s", check=False)
            wait_until(lambda: private.set("probe", b""))
            assert not missing(private, values)


def test_an_heir_evicts_nothing_for_a_value_that_another_host_has_cleared(configure, member):
    cluster = start_members(configure, hosts=2)
    cluster.tenure("quota", 1, "2MiB")
    heir = member(cluster, 1, namespace="kept")
    values = fill(heir, "own", 1, BLOCK)
    time.sleep(3)  # so that their ages differ by more than any letter takes
    fill(member(cluster, 0), "cleared", 1, BLOCK)
    assert member(cluster, 1).clear()
    counts = cluster.json("host", "drain", 0)["cache"] or {}  # none, if the keeper has freed its block by now
    assert not any(counts.values()) and not missing(heir, values)


@pytest.mark.parametrize("restarts", [False, True])
def test_an_inherited_value_that_is_cleared_is_not_passed_on_again(configure, member, restarts):
    cluster = start_members(configure, hosts=2)
    first, second = member(cluster, 0), member(cluster, 1)
    fill(first, "cleared", 3)
    cluster.tenure("host", "drain", 0)
    cluster.tenure("quota", 0, "none")
    assert first.clear()
    values = fill(second, "live", 2)
    if restarts:
        restart_keeper(cluster, second)
    assert cluster.json("host", "drain", 1)["cache"]["passed_on"] == 2 and not missing(first, values)


def test_a_full_pools_drain_costs_a_third_host_nothing(configure, member, open_cache):
    cluster = start_members(configure, size="64MiB")
    leaver, bystander, heir = member(cluster, 0), open_cache(cluster, 1), member(cluster, 2)
    left, values = fill(leaver, "left", 6, BLOCK), fill(bystander, "own", 26, BLOCK)
    cluster.tenure("host", "drain", 0)
    assert not missing(bystander, values) and not missing(heir, left)


def test_a_full_pools_drain_goes_on_beside_a_drained_device_that_is_off(configure, member):
    cluster = start_members(configure, hosts=2, devices=2, size="32MiB")
    cluster.tenure("device", "drain", 1)
    leaver, heir = member(cluster, 0), member(cluster, 1)
    values = fill(leaver, "key", 8, BLOCK)
    with dead(cluster.devices[1]):
        cluster.tenure("host", "drain", 0, "--wait", "0s", check=False)
        wait_until(lambda: "other hosts took" in log_of(cluster))
        assert not missing(heir, values)


@pytest.mark.release_only
@pytest.mark.parametrize("silent", ["the heir", "the values' device", "the room's device"])
def test_a_hosts_drain_outlasts_a_long_silence(configure, member, open_cache, silent):
    cluster = start_members(configure, hosts=2, devices=2, size="32MiB")
    cluster.tenure("device", "drain", 1)
    leaver, heir = member(cluster, 0), member(cluster, 1)
    values = fill(heir, "own", 1, BLOCK) | fill(leaver, "key", 7, BLOCK)
    cluster.tenure("device", "undrain", 1)
    private = open_cache(cluster)
    with contextlib.ExitStack() as outage, contextlib.ExitStack() as pause:
        pause.enter_context(keeper_paused(heir))
        cluster.tenure("host", "drain", 0, "--wait", "0s", check=False)
        wait_until(lambda: not private.set("probe", b""))
        if silent != "the heir":
            outage.enter_context(dead(cluster.devices[silent == "the room's device"]))
            pause.close()
        assert not watch(lambda: leaver.stats().evictions, LONG_SILENCE)
    cluster.wait_attached()
    assert cluster.json("host", "drain", 0)["cache"]["passed_on"] == 7 and not missing(heir, values)


@pytest.mark.release_only
def test_a_devices_drain_outlasts_a_long_silence(configure, open_cache):
    cluster = start_members(configure, hosts=1, devices=2)
    cluster.tenure("device", "drain", 1)
    values = fill(cache := open_cache(cluster), "key", 4)
    cluster.tenure("device", "undrain", 1)
    with contextlib.ExitStack() as stack:
        with keeper_paused(cache):
            cluster.tenure("device", "drain", 0, "--wait", "1s", check=False)
            stack.enter_context(dead(cluster.devices[1]))
        wait_until(lambda: "being drained" in log_of(cluster))
        assert not watch(lambda: cache.stats().evictions, LONG_SILENCE)
    cluster.wait_attached()
    cluster.tenure("device", "drain", 0)
    assert not missing(cache, values)


def test_a_hosts_drain_ends_once_a_dead_device_is_removed(configure, member):
    cluster = start_members(configure, hosts=2, devices=2)
    leaver, heir = member(cluster, 0), member(cluster, 1)
    cluster.tenure("device", "drain", 0)
    fill(leaver, "lost", 3)
    cluster.tenure("device", "undrain", 0)
    cluster.devices[1].kill()
    cluster.tenure("host", "drain", 0, "--wait", "0s", check=False)
    cluster.tenure("device", "remove", 1, "--force")
    assert cluster.json("host", "drain", 0)["drained"] and heir.stats().values == 0


@pytest.mark.parametrize("then", ["the heir restarts", "the heir is drained", "it is called off"])
def test_a_full_pools_drain_keeps_its_values_on_a_device_throughout(configure, member, open_cache, then):
    cluster = configure(hosts=3, size="24MiB", transport="tcp")
    with contextlib.closing(Wiretap(cluster)) as tap:
        start_sharing(cluster)
        leaver, heir = member(cluster, 0), member(cluster, 1)
        values = fill(leaver, "key", 4, BLOCK)
        # The next heir, whose blocks make host 1 the first choice.
        own = fill(member(cluster, 2), "own", 3, BLOCK) if then == "the heir is drained" else {}
        with cluster.connect(2).claim(8 - len(own), wait=True, timeout=30):
            manifest = trap_manifest(tap)
            cluster.tenure("host", "drain", 0, "--wait", "0s", check=False)
            manifest.wait()
            assert cluster.status()["free"] == 0 and leaver.stats().evictions == 0
        if then == "it is called off":
            cluster.tenure("quota", 0, "none")
            wait_until(lambda: open_cache(cluster).set("probe", b"value"))
        elif then == "the heir restarts":
            restart_keeper(cluster, heir)
        else:
            cluster.tenure("host", "drain", 1, "--wait", "0s", check=False)
        manifest.let_go()
        for head in {"it is called off": [], "the heir restarts": [0], "the heir is drained": [1, 0]}[then]:
            cluster.tenure("host", "drain", head)
        assert not missing(leaver, values) and leaver.stats().evictions == 0


@pytest.mark.long
def test_the_hot_values_stay_though_another_host_takes_the_blocks_that_a_drain_frees(
    configure, member, open_cache
):
    """It needs a manager and a rival that are not held up for seconds."""
    cluster = configure(hosts=3, size="128MiB", transport="tcp")
    with contextlib.closing(Wiretap(cluster)) as tap:
        start_sharing(cluster)
        leaver, heir, rival = member(cluster, 0), member(cluster, 1), open_cache(cluster, 2)
        fill(leaver, "cold", 52, BLOCK)
        time.sleep(3)  # so that their ages differ by more than any letter takes
        hot = fill(leaver, "hot", 12, BLOCK)
        with tap.condition("slow", "worker", head=1, purpose=0):
            cluster.tenure("host", "drain", 0, "--wait", "0s", check=False)
            while "other hosts took" not in log_of(cluster):
                rival.set(str(time.monotonic_ns()), bytes(BLOCK))
        assert len(missing(heir, hot)) <= 3  # the heir may be asked for some of its first blocks


@pytest.mark.long
def test_an_heir_on_a_slow_link_gets_every_value(configure, member):
    cluster = configure(hosts=2, size="128MiB", transport="tcp")
    with contextlib.closing(Wiretap(cluster)) as tap:
        start_sharing(cluster)
        leaver, heir = member(cluster, 0), member(cluster, 1)
        kept = fill(leaver, "key", 64, BLOCK)
        tap.delay = 0.06
        with tap.condition("slow", "worker", head=1, purpose=0):
            said = cluster.json("host", "drain", 0, "--wait", "120s")
        assert said["cache"]["passed_on"] == len(kept) and not missing(heir, kept)


def test_a_full_pools_drain_drops_nothing_while_its_gives_are_held_up(configure, member):
    cluster = configure(hosts=2, size="64MiB", transport="tcp")
    with contextlib.closing(Wiretap(cluster)) as tap:
        start_sharing(cluster)
        leaver, heir = member(cluster, 0), member(cluster, 1)
        kept = fill(leaver, "key", 32, BLOCK)
        manifest = trap_manifest(tap)
        cluster.tenure("host", "drain", 0, "--wait", "0s", check=False)
        manifest.wait()
        with tap.condition("no requests", "worker", head=0, purpose=0):
            manifest.let_go()
            time.sleep(5)
        cluster.tenure("host", "drain", 0, "--wait", "120s")
        wait_until(lambda: not missing(heir, kept))
