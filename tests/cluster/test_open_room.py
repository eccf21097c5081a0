"""Open bugs in how a full pool is shared. Each test asks for the right behaviour, and so fails."""

import collections
import contextlib
import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import tenure
from harness import BLOCK, wait_until

pytestmark = pytest.mark.release_only

HUNGRY = """
import time
held = []
while True:
    try:
        held.append(worker.claim(1))
    except tenure.Error:
        time.sleep(0.002)
"""


class Evicting(collections.deque):
    """A worker's claims, oldest first."""

    def __init__(self, worker, claims=()):
        super().__init__(claims)
        self.worker = worker

    def oldest(self):
        return self.popleft() if self else None

    def put(self, blocks):
        with contextlib.suppress(tenure.Refused, tenure.Unavailable):
            self.append(self.worker.claim(blocks, evict=self.oldest))

    def blocks(self):
        return sum(len(claim.blocks) for claim in self)


def fill_with_a_rival(cluster):
    cluster.spawn_worker(1).begin(HUNGRY)
    wait_until(lambda: cluster.status()["free"] == 0)


@pytest.mark.xfail(reason="small inserts take the blocks of a large one's victims", raises=AssertionError)
def test_a_large_insert_is_granted_beside_small_ones(configure):
    cluster = configure(size="2GiB").start()
    worker = cluster.connect(0)
    cache = Evicting(worker, [worker.claim(1, wait=True) for _ in range(512)])
    fill_with_a_rival(cluster)
    victims = 0

    def spill():
        nonlocal victims
        time.sleep(0.003)  # as if it wrote the victim to a disk
        victims += 1
        return cache.oldest()

    with ThreadPoolExecutor() as threads:
        large = threads.submit(worker.claim, 100, evict=spill, timeout=5)
        while not large.done():
            cache.put(1)
            time.sleep(0.001)
    assert large.exception() is None, f"after {victims} victims, with {len(cache)} left"


@pytest.mark.xfail(reason="nobody makes room on the devices that the host knows", raises=AssertionError)
def test_a_host_whose_file_lacks_a_device_gets_its_share(start_rack, configure):
    rack = start_rack(hosts=4, devices=2)
    port = configure().config["device"][0]["address"].split(":")[1]
    rack.tenure("device", "add", "--size=1GiB", f"--address=127.0.0.3:{port}")
    rack.start("d2")
    for name in ("d0", "d1", "m0", "h0", "h1", "h2"):
        rack.install(name)
    wait_until(
        lambda: [len(list(filter(None, h["incarnations"]))) for h in rack.status()["hosts"]][:3] == [3] * 3
    )

    def most_held(caches, seconds):
        """By the last of the caches, while all insert."""
        most, end = 0, time.monotonic() + seconds
        while time.monotonic() < end:
            for cache in caches:
                cache.put(2)
            most = max(most, 2 * len(caches[-1]))
            time.sleep(0.002)
        return most

    with contextlib.ExitStack() as stack:
        caches = [Evicting(stack.enter_context(rack.connect(f"h{head}"))) for head in range(4)]
        most_held(caches[:3], 3)
        most_held(caches, 10)
        share = 1536 // 4
        assert most_held(caches, 2) >= 0.9 * share - 8


@pytest.mark.xfail(reason="the rival gets what is left over of each victim", raises=AssertionError)
def test_with_no_manager_an_evicting_cache_keeps_its_size_beside_a_hungry_rival(configure):
    cluster = configure(size="1GiB").start()
    cluster.managers[0].stop()
    worker = cluster.connect(0)
    cache = Evicting(worker, [worker.claim(8) for _ in range(16)])
    fill_with_a_rival(cluster)
    sizes, end = random.Random(1), time.monotonic() + 15
    while cache.blocks() >= 64 and time.monotonic() < end:
        cache.put(sizes.randint(1, 8))
        time.sleep(0.02)
    assert cache.blocks() >= 64, "it began with 128 blocks, which is half of its share"


@pytest.mark.xfail(
    reason="a claim that is hopeless at first waits only for free blocks", raises=AssertionError
)
def test_a_waiting_insert_evicts_once_that_would_make_room(configure):
    cluster = configure(size="2GiB").start()
    worker, theirs = cluster.connect(0), cluster.connect(1).claim(624)
    cache = Evicting(worker, [worker.claim(1, wait=True) for _ in range(400)])
    with ThreadPoolExecutor() as threads:
        large = threads.submit(worker.claim, 500, wait=True, evict=cache.oldest, timeout=5)
        time.sleep(1)
        theirs.release_blocks(theirs.blocks[:300])
    assert large.exception() is None, f"with 300 blocks free and {len(cache)} left to evict"


QUOTA = 512


@pytest.fixture
def under_quota(configure):
    """A host's only worker, on three devices that each have room for its whole quota."""
    cluster = configure(hosts=1, size="6GiB", devices=3).start()
    cluster.tenure("quota", 0, "1GiB", "--timeout", "60s")
    return cluster.connect(0)


def sizes_within_quota(held):
    """Mixed sizes for 10 s. Before each, it releases from `held` until that size fits the quota."""
    chance, end = random.Random(1), time.monotonic() + 10
    while time.monotonic() < end:
        blocks = chance.choice([1, 1, 5, 20, 100, 300, 500])
        while sum(claim.size for claim in held) // BLOCK + blocks > QUOTA:
            held.pop(chance.randrange(len(held))).release()
        yield blocks


@pytest.mark.xfail(reason="a reserve's blocks count against its own worker's take", raises=AssertionError)
def test_no_take_within_the_quota_is_refused(under_quota):
    reserve, held = under_quota.reserve(), []
    for blocks in sizes_within_quota(held):
        try:
            held.append(reserve.take(blocks))
        except tenure.Refused as refusal:
            raise AssertionError("a take that fits the quota was refused") from refusal


@pytest.mark.xfail(reason="managers move only as much of a quota as one claim needs", raises=AssertionError)
def test_few_claims_within_the_quota_wait_for_it_to_move(under_quota):
    held, waited = [], []
    for blocks in itertools.islice(sizes_within_quota(held), 5000):
        began = time.monotonic()
        held.append(under_quota.claim(blocks))
        waited.append(time.monotonic() - began > 0.04)
    assert sum(waited) < len(waited) / 100
