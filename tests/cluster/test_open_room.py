"""Open bugs in how a full pool is shared. Each test asks for the right behaviour, and so fails."""

import collections
import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import tenure
from harness import wait_until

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
