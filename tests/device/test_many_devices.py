"""A pool of more than 16 devices."""

import itertools
from datetime import datetime

import pytest

import tenure
from harness import is_kept, kept_claim, run, wait_until
from releases import PREVIOUS, build, programs_of

BLOCKS = 512  # of each device


def configured(configure, devices, **options):
    cluster = configure(devices=devices, size=f"{devices}GiB", **options)
    for index in range(devices):
        cluster.set_config("device", index, log_size="4MiB")
    return cluster


def connect_to_all(cluster, head):
    worker = cluster.connect(head)
    wait_until(lambda: all(worker.incarnations))
    return worker


def test_a_late_device_is_drained_and_removed_and_stays_so(configure):
    cluster = configured(configure, 34).up()
    worker = connect_to_all(cluster, 0)
    cluster.tenure("device", "drain", 33)
    claims = [worker.claim(BLOCKS, wait=True, timeout=30) for _ in range(33)]
    assert {claim.blocks[0] // BLOCKS for claim in claims} == set(range(33))
    with pytest.raises(tenure.Refused):
        worker.claim(1)
    cluster.tenure("device", "remove", 33)
    assert [each["state"] for each in cluster.status()["devices"]] == ["serving"] * 33 + ["removed"]
    assert all(claim.release() for claim in claims)
    cluster.audit()


def test_a_full_pool_is_shared_with_a_newcomer(configure):
    cluster = configured(configure, 34).start()
    workers = [connect_to_all(cluster, head) for head in (0, 1)]
    caches = [[workers[0].claim(64, wait=True, timeout=30) for _ in range(34 * BLOCKS // 64)], []]

    def is_even():
        for worker, cache in zip(workers * 10, caches * 10, strict=True):
            try:
                cache.append(worker.claim(64, evict=lambda cache=cache: cache.pop(0) if cache else None))
            except tenure.Refused:
                continue
        return len(caches[1]) >= 0.9 * len(caches[0])

    wait_until(is_even)
    cluster.audit()


def seconds_between_beats(cluster, head, device):
    log = cluster.log("--head", head, "--device", device)
    times = [datetime.fromisoformat(each["time"]) for each in log if each["op"] == "store"][-2:]
    return (times[-1] - times[0]).total_seconds() if times else 0


def test_a_host_is_watched_on_a_device_where_its_agent_rested(configure):
    cluster = configured(configure, 8, hosts=4).start()
    worker = connect_to_all(cluster, 0)
    before = cluster.host(0)["incarnations"]

    def resting_on(device):
        return [head for head in range(4) if seconds_between_beats(cluster, head, device) > 1]

    def resting_on_each():
        """A hash chooses the homes. Each device is a home to two of the four hosts."""
        seen = list(itertools.takewhile(lambda heads: len(heads) == 2, map(resting_on, range(8))))
        return len(seen) == 8 and seen

    far, resting = next(each for each in enumerate(wait_until(resting_on_each)) if 0 in each[1])
    cluster.tenure("health")
    cluster.devices[far].restart()
    claims = [worker.claim(BLOCKS, wait=True, timeout=20) for _ in range(8)]
    wait_until(lambda: seconds_between_beats(cluster, 0, far) < 1)
    assert cluster.host(0)["incarnations"] == before
    assert cluster.host(0)["blocks"] == len(claims) * BLOCKS

    for head in resting:
        cluster.agents[head].kill()
    states = ["fenced" if head in resting else "live" for head in range(4)]
    wait_until(lambda: [cluster.host(head)["state"] for head in range(4)] == states)
    wait_until(lambda: cluster.status()["free"] == 8 * BLOCKS)
    cluster.audit()


@pytest.mark.release_only
@pytest.mark.timeout(1800)  # it may have to build that release
def test_a_pool_grows_past_16_devices_beside_programs_of_the_previous_release(configure):
    cluster = configured(configure, 16).up()
    with programs_of(build(PREVIOUS)):
        claims = [kept_claim(cluster.spawn_worker(1))]
    claims.append(kept_claim(cluster.connect(0)))
    run(build(PREVIOUS) / "bin" / "tenure", "device", "add", "--size=1GiB", "--dir", cluster.dir)
    assert cluster.status()["total"] == 17 * BLOCKS
    assert all(map(is_kept, claims))
