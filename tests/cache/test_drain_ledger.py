"""Overlapping drains beside sets and gets. Each confirmed value that is gone needs a documented cause."""

import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import pytest

from harness import BLOCK
from sharing import WAITS_FOR_HOLDERS, start_members
from values import KIB, value_of

HOSTS = 4
SMALL = range(128 * KIB, 640 * KIB + 1, 128 * KIB)  # so that no gap is too short to use
WHOLE_BLOCKS = [BLOCK]
CLEARLY_OLDER = 0.5  # seconds, which is more than a letter takes
LEAVERS_BYTES = 32 * BLOCK  # at most, as the drains begin
LATE_SETS = 20  # of each leaver, any of which may come before its drain


@dataclass
class Confirmed:
    head: int
    size: int
    began: float
    ended: float


class Ledger:
    def __init__(self, caches, sizes):
        self.caches, self.sizes, self.values, self.numbers = caches, sizes, {}, itertools.count()

    def set(self, head, rng):
        key, size, began = (
            f"key-{next(self.numbers)}",
            rng.choice(self.sizes),
            time.monotonic(),
        )
        stored = self.caches[head].set(key, value_of(key, size))
        if stored:
            self.values[key] = Confirmed(head, size, began, time.monotonic())
        return stored

    def bytes_of(self, head):
        return sum(value.size for value in self.values.values() if value.head == head)

    def hits(self, head, key):
        got = self.caches[head].get(key)
        assert got is None or got == value_of(key, self.values[key].size)
        return got is not None


def drain_under_load(cluster, ledger, rng, leavers, readers):
    """Returns what each host's drain said, and the keys that missed meanwhile."""
    ended = threading.Event()

    def drain(delay, *what):
        time.sleep(delay)
        return cluster.json(*what, "--wait", "100s").get("cache") or {}

    def write(head, rng):
        for _ in range(LATE_SETS):
            ledger.set(head, rng)
            ended.wait(rng.random() / 10)

    def read(head, rng):
        keys = iter(lambda: None if ended.wait(0.002) else rng.choice([*ledger.values]), None)
        return [key for key in keys if not ledger.hits(head, key)]

    with ThreadPoolExecutor(3 * HOSTS) as pool:
        writes = [pool.submit(write, head, random.Random(rng.random())) for head in leavers]
        reads = [pool.submit(read, head, random.Random(rng.random())) for head in readers]
        try:
            device = pool.submit(drain, rng.random() / 2, "device", "drain", rng.randrange(2))
            hosts = {head: pool.submit(drain, rng.random() / 2, "host", "drain", head) for head in leavers}
            evicted = device.result()  # by anybody, while it ran
            assert not (readers and any(evicted.values()))
            said = {head: future.result() for head, future in hosts.items()}
        finally:
            ended.set()
        for future in writes:
            future.result()
        return said, [key for future in reads for key in future.result()]


@pytest.mark.parametrize(
    ("seed", "leaving"),
    [
        *((seed, 2) for seed in range(4)),
        (1, 1),
        (3, 1),
        *(pytest.param(*case, marks=pytest.mark.long) for case in itertools.product(range(4, 60), (1, 2))),
    ],
)
@pytest.mark.parametrize("sizes", [SMALL, WHOLE_BLOCKS], ids=["small", "whole blocks"])
def test_every_value_that_is_gone_after_drains_has_a_cause(configure, open_cache, seed, leaving, sizes):
    rng, largest = random.Random(seed), max(sizes)
    cluster = start_members(configure, hosts=HOSTS, devices=2, size="1GiB")
    leavers = rng.sample(range(HOSTS), leaving)
    stayers = [head for head in range(HOSTS) if head not in leavers]
    capacities = {head: rng.randint(2, 12) * BLOCK for head in stayers}
    one_has_room = seed % 2 == 0
    fills = dict.fromkeys(leavers, LEAVERS_BYTES) | capacities
    if one_has_room:
        fills[stayers[0]] = 128 * BLOCK
        capacities[stayers[0]] = fills[stayers[0]] + leaving * (LEAVERS_BYTES + LATE_SETS * BLOCK)
    caches = [
        open_cache(cluster, head, shared=True, timeout=WAITS_FOR_HOLDERS, capacity=capacities.get(head))
        for head in range(HOSTS)
    ]
    ledger = Ledger(caches, sizes)
    for _ in range(3):
        for head in [*range(HOSTS), *rng.choices(range(HOSTS), [rng.random() for _ in caches], k=60)]:
            if ledger.bytes_of(head) + largest <= fills[head]:
                assert ledger.set(head, rng)
        time.sleep(CLEARLY_OLDER)

    # A get is a use, so it would blur the ages.
    said, missed = drain_under_load(cluster, ledger, rng, leavers, range(HOSTS) if one_has_room else [])

    holders = dict(zip(ledger.values, caches[stayers[0]].where_many(ledger.values), strict=True))
    gone = {key: value for key, value in ledger.values.items() if not ledger.hits(stayers[0], key)}
    stats = [cache.stats() for cache in caches]
    assert not missed and len(gone) <= sum(each.evictions for each in stats)
    assert not gone or all(capacities[head] - stats[head].value_bytes < largest for head in stayers)

    def older_bytes(head, than):
        kept = (value for key, value in ledger.values.items() if key not in gone and holders[key] == head)
        return sum(value.size for value in kept if value.ended + CLEARLY_OLDER < than.began)

    for key, value in gone.items():
        # An older one may have fitted a gap.
        heads = stayers if value.head in leavers else [value.head]
        assert any(older_bytes(head, value) < 2 * max(SMALL) for head in heads), key
    for head, counts in said.items():
        assert stats[head].evictions <= counts["dropped_without_room"] <= len(gone)
        assert counts["dropped_out_of_reach"] == 0
        own = sum(value.head == head for value in ledger.values.values())
        assert counts["passed_on"] + counts["dropped_without_room"] >= own
    # A second drain may push out what the first has passed on, once that has ended.
    dropped = sum(counts["dropped_without_room"] for counts in said.values())
    lost = sum(value.head in leavers for value in gone.values())
    assert dropped == lost if leaving == 1 else dropped <= lost
    cluster.audit()
