"""write_many and read_many."""

import asyncio
import itertools
import random

import numpy as np
import pytest

import tenure
from harness import BLOCK


def on_two_devices(configure, transport="tcp"):
    cluster = configure(devices=2, size="64MiB", transport=transport).start()
    worker = cluster.connect()
    claims = sorted((worker.claim(2, wait=True) for _ in range(12)), key=lambda claim: claim.blocks)
    assert claims[0].blocks[0] < 16 <= claims[-1].blocks[0]
    return cluster, worker, claims


def test_pages_of_any_size_cross_claims_and_devices(configure, transport):
    _, worker, claims = on_two_devices(configure, transport)
    chance = random.Random(1)
    sizes = itertools.cycle([0, 1, 4096, 70_000, BLOCK])
    pages = [(claim, chance.randrange(BLOCK), chance.randbytes(next(sizes))) for claim in claims]
    assert worker.write_many(iter(pages)) == [None] * 12
    assert all(claim.read(offset, len(page)) == page for claim, offset, page in pages)

    halves = [[bytearray(len(page) // 2), np.zeros(-(-len(page) // 2), np.uint8)] for _, _, page in pages]
    reads = [(claim, offset, parts) for (claim, offset, _), parts in zip(pages, halves, strict=True)]
    assert worker.read_many([*reads, (claims[0], 0, [])]) == [None] * 13
    assert [b"".join(parts) for parts in halves] == [page for _, _, page in pages]
    assert worker.write_many([]) == worker.read_many(()) == []


def test_each_item_has_its_own_outcome(configure):
    cluster, worker, claims = on_two_devices(configure)
    claims[1].release()
    cluster.devices[1].pause()
    items = [(claims[-1], 0, b"away"), (claims[1], 0, [b"re", b"leased"]), (claims[0], 0, b"here")]
    outcomes = worker.write_many(items, timeout=5)
    assert [type(each) for each in outcomes] == [tenure.Unavailable, tenure.NotOwner, type(None)]
    assert claims[0].read(0, 4) == b"here"

    cluster.devices[1].resume()
    cluster.tenure("fence", 0)
    outcomes = worker.read_many((claim, 0, bytearray(1)) for claim in (claims[0], claims[-1]))
    assert [type(each) for each in outcomes] == [tenure.Fenced] * 2
    assert claims[0].held_blocks == []


@pytest.mark.quiet
def test_a_list_that_is_refused_as_busy_has_sent_none_of_its_buffers(configure):
    worker = configure(size="8GiB").start().connect()
    page = b"x" * BLOCK
    for _ in range(10):
        claims = [worker.claim(1000) for _ in range(2)]
        outcomes = worker.write_many([(claim, 0, [page] * 1000) for claim in claims], timeout=0.03)
        for claim, outcome in zip(claims, outcomes, strict=True):
            assert getattr(outcome, "reason", "") != "busy" or claim.read(0, 1) == b"\0"
        worker.release_many(claims)


def test_one_bad_item_writes_nothing(one_cluster):
    worker = one_cluster.connect()
    claim, foreign = worker.claim(), one_cluster.connect(1).claim()
    for error, words, item in [
        (ValueError, "pass the end", (claim, BLOCK - 1, b"xy")),
        (ValueError, "pass the end", (claim, BLOCK - 1, [b"x", b"y"])),
        (ValueError, "negative", (claim, -1, b"x")),
        (ValueError, "another worker", (foreign, 0, b"x")),
        (TypeError, "must be a Claim, not NoneType", (None, 0, b"x")),
        (TypeError, "each item", (claim, b"x")),
        (TypeError, "each item", claim),
        (TypeError, "bytes-like", (claim, 0, "text")),
    ]:
        with pytest.raises(error, match=words):
            worker.write_many([(claim, 0, b"!"), item])
    with pytest.raises(ValueError, match="65,?536"):
        worker.write_many(itertools.repeat((claim, 0, b"!")))
    with pytest.raises(TypeError, match="read-only"):
        worker.read_many([(claim, 0, b"x")])
    assert claim.read(0, BLOCK) == bytes(BLOCK)


def test_asyncio_has_the_same_calls(configure, transport):
    _, blocking, held = on_two_devices(configure, transport)
    worker, claims = tenure.aio.Worker(blocking), [tenure.aio.Claim(claim) for claim in held]

    async def main():
        await claims[5].release()
        for size in 1, 1, 1, 100_000:
            pages = [random.Random(n).randbytes(size) for n in range(12)]
            found = [bytearray(size) for _ in pages]
            for call, buffers in (worker.write_many, pages), (worker.read_many, found):
                outcomes = await call(zip(claims, itertools.repeat(7), buffers))
                assert isinstance(outcomes.pop(5), tenure.NotOwner)
                assert outcomes == [None] * 11
            assert found == [*pages[:5], bytes(size), *pages[6:]]

    asyncio.run(main())
