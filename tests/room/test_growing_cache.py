"""A program that keeps its own cache in the pool, as the page on reserves shows."""

import collections

import pytest


@pytest.mark.release_only
def test_a_lone_cache_that_takes_and_evicts_gets_most_of_the_pool(configure, monkeypatch):
    monkeypatch.setenv("TENURE_OVERCOMMIT", "0")
    worker, held = configure(hosts=2, size="1GiB").up().connect(0), collections.deque()
    with worker.reserve() as reserve:
        for request in range(1000):
            pages = [reserve.take(evict=lambda: held.popleft() if held else None) for _ in range(32)]
            errors = worker.write_many((page, 0, b"request %d" % request) for page in pages)
            held.extend(page for page, error in zip(pages, errors, strict=True) if error is None)
        assert held[-1].read(0, 11) == b"request 999"
        assert 440 < len(held) <= worker.pool_blocks
