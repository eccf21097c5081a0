"""A device grants only blocks that its memory can back, unless it is overcommitted."""

import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import tenure
from evicting import Evicting
from faults import small_disk
from harness import BLOCK, run, wait_until, watch
from monitoring import address, get_json, wait_ready

pytestmark = pytest.mark.release_only


def with_budget(configure, blocks, backed, devices=1):
    """Both counts are for each device."""
    cluster = configure(devices=devices, size=devices * blocks * BLOCK)
    for device in range(devices):
        cluster.set_config("device", device, memory_budget=backed * BLOCK)
    return cluster


def device_of(cluster):
    return cluster.status()["devices"][0]


def claim_all(worker, most):
    claims = []
    with pytest.raises(tenure.Refused) as refusal:
        while len(claims) <= most:
            claims.append(worker.claim(1))
    assert refusal.value.reason == "full"
    return claims


class Writing(Evicting):
    """A claim may be refused, but no write may fail.

    As the manual advises, it passes over victims on a late device, which one is after 4 ms. A refusal
    that this may have caused is no answer, so it goes on until it has one.
    """

    def __init__(self, get, pause=0.002):
        super().__init__(None)
        self.get, self.pause = get, pause
        self.spares_late, self.spared = True, False

    def oldest(self):
        for place, claim in enumerate(self):
            if not (self.spares_late and claim.late):
                del self[place]
                return claim
            self.spared = True
        return None

    def store(self, size=BLOCK):
        while True:
            time.sleep(self.pause)
            self.spared = False
            try:
                self.append(self.get(1, evict=self.oldest))
                break
            except tenure.Refused:
                if not self.spared:
                    return False
        self[-1].write(0, bytes(size))
        return True


def test_a_device_grants_only_the_first_blocks_and_follows_its_budget(configure):
    cluster = with_budget(configure, 4096, 33).start()
    worker = cluster.connect(0)
    assert worker.pool_blocks == 33
    claim = worker.claim(33, contiguous=True)
    claim.write(0, bytes(claim.size))
    with pytest.raises(tenure.Refused):
        worker.claim(1)
    with pytest.raises(tenure.Refused):
        worker.claim(34, wait=True, timeout=3600)
    assert (cluster.status()["total"], cluster.status()["free"]) == (33, 0)
    file = cluster.dir / "cluster.toml"
    file.write_text(file.read_text().replace(str(33 * BLOCK), str(600 * BLOCK)))
    wait_until(lambda: worker.pool_blocks == 600)
    assert worker.claim(567, contiguous=True).size == 567 * BLOCK


@pytest.mark.parametrize("written", [0, 20])
def test_blocks_beyond_the_capacity_stay_and_count_for_what_they_have_written(configure, written):
    cluster = with_budget(configure, 4096, 32)
    cluster.overcommit()
    worker = cluster.start().connect(0)
    tenure.Fabric(cluster.dir).add(0, "old", ranges=[range(1000, 1200)])
    old = worker.accept("old")
    for block in range(written):
        old.write(block * BLOCK, b"x" * BLOCK)
    cluster.overcommit(False)
    wait_until(lambda: cluster.status()["free"] == 32 - written)
    wait_until(lambda: cluster.tenure("health", check=False).returncode == 0)
    claim = worker.claim(32 - written, wait=True)
    claim.write(0, bytes(claim.size))
    with pytest.raises(tenure.Refused):
        worker.claim(1)
    assert old.read(0, 1) == (b"x" if written else b"\0")


def test_an_overcommitted_device_fails_a_write_until_a_block_is_released(configure):
    cluster = with_budget(configure, 64, 4)
    cluster.overcommit()
    first, second = cluster.start().connect(0).claim_many([4, 1])
    first.write(0, bytes(first.size))
    with pytest.raises(tenure.Unavailable) as failure:
        second.write(0, bytes(BLOCK))
    assert failure.value.reason == "memory"
    first.release()
    second.write(0, bytes(BLOCK))


@pytest.mark.parametrize("restarted", [False, True])
def test_granted_blocks_can_be_written_under_a_lowered_budget(configure, restarted):
    cluster = configure(size="64MiB").overcommit(False).start()
    claim = cluster.connect(0).claim(32)
    if restarted:
        cluster.devices[0].kill()
    cluster.set_config("device", 0, memory_budget="8MiB")
    if restarted:
        cluster.devices[0].start()
        cluster.wait_attached()
    wait_until(lambda: device_of(cluster)["capacity"] == 4)
    claim.write(0, b"x" * claim.size)
    assert claim.read(claim.size - 1, 1) == b"x"
    claim.release()
    wait_until(lambda: device_of(cluster)["backing_budget"] == 4 * BLOCK)
    assert cluster.status()["total"] == 4


@pytest.mark.parametrize(("second", "least"), [("2 GiB", 120), ("16 MiB", 100)])
def test_devices_on_one_file_system_divide_its_room(configure, tmp_path, second, least):
    cluster = configure(devices=2).overcommit(False)
    file = cluster.dir / "cluster.toml"
    file.write_text(second.join(file.read_text().rsplit("2 GiB", 1)))
    assert cluster.config["device"][1]["size"] == second
    with small_disk(tmp_path / "memory", "400m") as disk:
        for index in (0, 1):
            cluster.set_config("device", index, threads=2, memory=str(disk / str(index)))
        claims = claim_all(cluster.start().connect(0), most=200)
        (disk / "of another program").write_bytes(bytes(4 * BLOCK))
        for claim in claims:
            claim.write(0, bytes(BLOCK))
        assert len(claims) > least
        assert [device.stop() for device in cluster.devices] == [0, 0]


@pytest.mark.parametrize("machine", ["127.0.0.1", "127.0.0.2"])
def test_a_device_leaves_a_neighbour_the_memory_that_it_has_granted(configure, tmp_path, machine):
    cluster = configure(devices=2).overcommit(False)
    file, listens = cluster.dir / "cluster.toml", cluster.config["device"][1]["address"]
    file.write_text(file.read_text().replace(listens, listens.replace("127.0.0.1", machine)))
    cluster.set_config("device", 1, memory_budget="2MiB")
    with small_disk(tmp_path / "memory", "600m") as disk:
        for index in (0, 1):
            cluster.set_config("device", index, threads=2, memory=str(disk / str(index)))
        worker = cluster.start().connect(0)
        claims = claim_all(worker, most=300)
        before = device_of(cluster)["capacity"]
        file.write_text(file.read_text().replace('"2MiB"', '"2GiB"'))
        cluster.devices[1].kill()
        cluster.devices[1].start()
        cluster.wait_attached()
        wait_until(lambda: device_of(cluster)["capacity"] < before * 2 // 3)
        claims += claim_all(cluster.connect(1), most=300)
        for claim in reversed(claims):
            claim.write(0, bytes(BLOCK))
        for claim in claims:
            claim.release()
        wait_until(lambda: cluster.status()["devices"][1]["capacity"] > before * 2 // 5)
        assert [device.stop() for device in cluster.devices] == [0, 0]


def over_a_halved_budget(configure, written, devices=1):
    """A cache that has all 128 blocks of each device, with those past the new capacity as its oldest."""
    cluster = with_budget(configure, 4096, 128, devices).start()
    worker = cluster.connect(0)
    cache = Writing(worker.claim, pause=0)
    cache.extend(sorted(claim_all(worker, most=128 * devices), key=lambda claim: -(claim.blocks[0] % 4096)))
    for claim in cache:
        claim.write(0, bytes(written))
    file = cluster.dir / "cluster.toml"
    file.write_text(file.read_text().replace(str(128 * BLOCK), str(64 * BLOCK)))
    wait_until(lambda: worker.pool_blocks == 64 * devices)
    return worker, cache


@pytest.mark.parametrize("written", [1, BLOCK])
@pytest.mark.parametrize("takes", [False, True])
def test_a_claim_evicts_on_through_victims_past_the_capacity(configure, written, takes):
    worker, cache = over_a_halved_budget(configure, written)
    if takes:
        cache.get = worker.reserve().take
    assert all(cache.store(written) for _ in range(200))
    assert len(cache) >= 48


def test_nothing_is_evicted_for_a_claim_that_no_capacity_could_hold(configure):
    worker, cache = over_a_halved_budget(configure, 1, devices=2)
    with pytest.raises(tenure.Refused):
        worker.claim(65, evict=cache.oldest)
    assert len(cache) >= 128


@pytest.fixture
def cgroup(tmp_path):
    """A folder that a cluster's device takes for its cgroup of version 2. No kernel enforces its limits."""
    unshare = ["unshare", "--user", "--map-root-user", "--mount"]
    if (
        run(*unshare, "true", check=False).returncode != 0
        or "0::" not in Path("/proc/self/cgroup").read_text()
    ):
        pytest.skip("it needs namespaces, and cgroups of version 2")

    def around(cluster, device=0, name="cgroup"):
        folder = tmp_path / name
        folder.mkdir(exist_ok=True)
        script = 'mount --bind "$0" /sys/fs/cgroup && exec "$@"'
        cluster.devices[device].argv[:0] = [shutil.which("unshare"), *unshare[1:], "sh", "-c", script, folder]
        return folder

    return around


def set_limit(file, blocks):
    file.with_name("next").write_text(str(blocks * BLOCK))
    file.with_name("next").rename(file)


@pytest.mark.parametrize("limit", ["memory.max", "memory.high"])
@pytest.mark.parametrize("budget", [{}, {"memory_budget": "2GiB"}])
def test_a_device_follows_its_cgroups_limit(configure, cgroup, limit, budget):
    cluster = configure().overcommit(False)
    cluster.set_config("device", 0, threads=2, **budget)
    file = cgroup(cluster) / limit
    set_limit(file, 256)
    worker = cluster.start().connect(0)
    for blocks in (256, 64, 256):
        set_limit(file, blocks)
        wait_until(lambda blocks=blocks: blocks // 2 < device_of(cluster)["capacity"] < blocks * 7 // 8)
        claims = claim_all(worker, most=blocks)
        assert len(claims) == device_of(cluster)["capacity"]
        worker.release_many(claims)


@pytest.mark.parametrize(("groups", "each"), [("aa", 128), ("ab", 256)])
def test_devices_divide_the_limit_of_a_cgroup_that_they_share(configure, cgroup, groups, each):
    cluster = with_budget(configure, 512, 512, devices=2)
    for device, name in enumerate(groups):
        cluster.set_config("device", device, threads=2)
        set_limit(cgroup(cluster, device, name) / "memory.max", 256)
    worker = cluster.start().connect(0)
    wait_until(lambda: all(each // 2 < device["capacity"] < each for device in cluster.status()["devices"]))
    assert each < len(claim_all(worker, most=2 * each)) < 2 * each


def pool_in_a_cgroup(configure, cgroup):
    cluster = with_budget(configure, 512, 512)
    cluster.set_config("device", 0, threads=2)
    set_limit(cgroup(cluster) / "memory.max", 256)
    return cluster


def test_devices_of_two_pools_divide_their_cgroup_and_keep_what_they_have_granted(configure, cgroup):
    first, second = (pool_in_a_cgroup(configure, cgroup) for _ in range(2))
    worker = first.start().connect(0)
    claim = worker.claim(160, timeout=30)
    assert device_of(second.start())["capacity"] < 256 - 160
    first.devices[0].kill()
    assert not watch(lambda: device_of(second)["capacity"] >= 256 - 160, 1)
    first.devices[0].start()
    claim.release(timeout=30)
    wait_until(lambda: all(80 < device_of(cluster)["capacity"] < 128 for cluster in (first, second)))


def test_a_stopped_pool_keeps_no_more_than_its_part_of_a_cgroup(configure, cgroup):
    first, second = (pool_in_a_cgroup(configure, cgroup) for _ in range(2))
    first.start().devices[0].kill()
    second.start()
    wait_until(lambda: 80 < device_of(second)["capacity"] < 128)


@pytest.mark.parametrize("moved", [[0], [1], [0, 1]], ids=["first", "second", "both"])
def test_devices_of_two_pools_divide_their_cgroup_wherever_their_memory_is(configure, cgroup, moved):
    first, second = pools = [pool_in_a_cgroup(configure, cgroup) for _ in range(2)]
    for index in moved:
        pools[index].set_config("device", 0, memory=str(first.runtime / "elsewhere" / str(index)))
    claim = first.start().connect(0).claim(160, timeout=30)
    assert device_of(second.start())["capacity"] < 256 - len(claim.blocks)
    claim.release(timeout=30)
    wait_until(lambda: all(80 < device_of(cluster)["capacity"] < 128 for cluster in pools))


def test_a_device_says_again_where_its_memory_is_once_that_note_is_removed(configure):
    cluster = configure()
    memory = cluster.runtime / "elsewhere" / "0"
    cluster.set_config("device", 0, memory=str(memory))
    (note,) = cluster.start().runtime.glob("device-0.place")
    note.unlink()
    wait_until(note.exists)
    assert str(memory) in note.read_text()


@pytest.mark.xfail(reason="neither can read what the other has promised", raises=pytest.fail.Exception)
def test_devices_that_cannot_see_each_other_divide_their_cgroup(configure, cgroup):
    first, second = (pool_in_a_cgroup(configure, cgroup) for _ in range(2))
    argv = second.devices[0].argv
    script = argv.index("-c") + 1
    argv[script] = f"mount -t tmpfs none /dev/shm && {argv[script]}"  # as in a container
    claim = first.start().connect(0).claim(160, timeout=30)
    if device_of(second.start())["capacity"] >= 256 - len(claim.blocks):
        pytest.fail("both count on the same memory")


def test_under_a_hard_limit_below_what_is_granted_a_write_fails_and_health_says_so(configure, cgroup):
    cluster = configure(size="256MiB").overcommit(False)
    file = cgroup(cluster) / "memory.max"
    claim = cluster.start().connect(0).claim(128)
    set_limit(file, 32)
    with pytest.raises(tenure.Unavailable) as failure:
        claim.write(0, b"x" * claim.size)
    assert failure.value.reason == "memory"
    assert claim.read(0, 1) == b"x"
    wait_until(lambda: "backing-short" in cluster.tenure("health", "--json", check=False).stdout)
    assert device_of(cluster)["backing_used"] < 32 * BLOCK
    set_limit(file, 512)
    claim.write(0, b"x" * claim.size)


@pytest.mark.parametrize(
    ("variable", "key", "budget", "grants_all"),
    [
        ("1", None, {}, True),
        ("0", None, {}, False),
        ("0", True, {}, True),
        ("1", False, {}, False),
        ("1", None, {"memory_budget": "1GiB"}, False),
    ],
)
def test_the_environment_overcommits_only_where_the_file_is_silent(
    configure, monkeypatch, variable, key, budget, grants_all
):
    monkeypatch.setenv("TENURE_OVERCOMMIT", variable)
    cluster = configure(size="8TiB")
    cluster.set_config("device", 0, **budget)
    if key is not None:
        cluster.overcommit(key)
    assert (cluster.start().status()["total"] == 1 << 22) == grants_all


@pytest.mark.parametrize(
    ("overcommit", "then"), [(False, "Only that much is"), (True, "It is overcommitted")]
)
def test_up_says_how_much_is_backed(configure, overcommit, then):
    cluster = with_budget(configure, 1 << 21, 32, devices=2).overcommit(overcommit)
    assert f"Memory backs 128 MiB of it. {then}" in cluster.tenure("up", "--detach").stdout


def test_the_map_shows_the_capacity_and_what_is_held_past_it(configure):
    cluster = with_budget(configure, 4096, 32, devices=2).overcommit().start()
    tenure.Fabric(cluster.dir).add(0, "old", ranges=[range(600, 610)])
    cluster.overcommit(False)
    manager = address(cluster, "manager", 0)
    wait_ready(manager)

    def settled():
        seen = get_json(manager, "/page.json").get("map")
        return seen if seen and seen["spans"] == [[0, 1024], [4096, 32]] else None

    shown = wait_until(settled)
    assert [sum(cell[part] for cell in shown["cells"]) for part in (0, 1)] == [74, 10]
    assert shown["largest_free"] == 32


def test_claims_that_run_ahead_of_their_writes_are_all_written(configure):
    worker = with_budget(configure, 4096, 64).start().connect(0)
    cache = Writing(worker.claim)
    for _ in range(6):
        pages = [worker.claim(1, evict=cache.oldest) for _ in range(40)]
        assert worker.write_many([(page, 0, bytes(BLOCK)) for page in pages]) == [None] * 40
        cache.extend(pages)


@pytest.mark.parametrize("managed", [True, False])
def test_takes_of_two_hosts_go_on_storing_on_two_devices(configure, managed):
    cluster = with_budget(configure, 4096, 128, devices=2).start()
    caches = [Writing(cluster.connect(host).reserve().take) for host in (0, 1)]
    if not managed:
        cluster.managers[0].stop()
    with ThreadPoolExecutor() as threads:
        assert all(threads.map(lambda cache: all(cache.store() for _ in range(1500)), caches))


def test_values_that_vary_in_size_are_all_stored(configure):
    cache, chance = Writing(with_budget(configure, 4096, 16).start().connect(0).claim), random.Random(1)
    assert all(cache.store(chance.choice([4096] * 30 + [BLOCK])) for _ in range(2000))


def test_a_quota_keeps_no_quick_cache_on_one_of_three_devices(configure):
    cluster = with_budget(configure, 4096, 128, devices=3).start()
    cluster.tenure("quota", 0, 120 * BLOCK, "--timeout", "60s")
    cluster.managers[0].stop()
    firm = cluster.connect(1).claim(128)
    firm.write(0, bytes(firm.size))
    cache = Writing(cluster.connect(0).claim, pause=0)
    assert all(cache.store() for _ in range(1000))


def test_a_slow_cache_that_comes_late_gets_its_share(configure):
    cluster = with_budget(configure, 4096, 400).start()
    first, late = (Writing(cluster.connect(host).claim) for host in (0, 1))
    assert all(first.store(4096) for _ in range(500))

    def has_its_share():
        for _ in range(10):
            first.store(4096)
        late.store(4096)
        return len(late) > 150

    wait_until(has_its_share, timeout=40)


def test_a_run_is_cleared_in_the_part_of_a_segment_that_ends_the_capacity(configure):
    cluster = with_budget(configure, 4096, 1000, devices=2).start()
    holder = cluster.connect(0, cache=True)
    requests = holder.release_requests()
    held = {claim.blocks[0]: claim for claim in claim_all(holder, most=2000)}
    with ThreadPoolExecutor() as threads:
        waiting = threads.submit(cluster.connect(1).claim, 600, contiguous=True, wait=True, timeout=30)
        while not waiting.done():
            if request := requests.get(0.1):
                for block in request.blocks or list(held)[: request.amount]:
                    if block in held:
                        held.pop(block).release()
        assert waiting.result().size == 600 * BLOCK
