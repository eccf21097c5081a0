"""The keeper's bookkeeping, without a cluster."""

import itertools
import random

import pytest

from harness import BLOCK
from tenure.cache import index as index_module
from tenure.cache.index import Index
from tenure.cache.space import Block, Space


def make_index(blocks):
    space = Space()
    numbers = itertools.count()

    def grow():
        if space.block_count == blocks:
            return False
        space.add(Block(next(numbers), word=1, era=1), claim=None)
        return True

    return Index(space, grow)


def put(index, key, size):
    value = index.reserve(("", key), size)
    assert index.commit(value)
    return value


def keys(index):
    return [key for _, key in index.values]


def assert_disjoint(runs):
    for (block, start, length), (next_block, next_start, _) in itertools.pairwise(sorted(runs)):
        assert block != next_block or start + length <= next_start


@pytest.mark.parametrize("seed", range(5))
def test_no_byte_is_given_out_twice_or_lost_whatever_happens(seed):
    rng = random.Random(seed)
    index = make_index(16)
    space = index.space
    pinned, reserved, abandoned = [], [], []
    for _ in range(3000):
        name = ("", rng.randrange(200))
        step = rng.random()
        if step < 0.4 and len(reserved) < 4:
            size = rng.choice([0, 1, rng.randrange(5000), rng.randrange(BLOCK), rng.randrange(3 * BLOCK)])
            if value := index.reserve(name, size):
                assert sum(piece.length for piece in value.pieces) == size
                reserved.append(value)
        elif step < 0.75 and reserved:
            index.commit(reserved.pop(rng.randrange(len(reserved))))
        elif step < 0.85 and name in index.values:
            index.pin(index.values[name])
            pinned.append(index.values[name])
        elif step < 0.9 and pinned:
            index.unpin(pinned.pop(rng.randrange(len(pinned))))
        elif step < 0.98:
            index.delete(name)
        elif step < 0.99 and reserved:
            abandoned.append(reserved.pop())
            index.abandon(abandoned[-1])
        else:
            index.drop(index.coldest_blocks()[:1])

        held = {*index.values.values(), *pinned, *reserved}
        blocks = list(space.blocks.get(1, ()))
        free = [(block.number, start, end - start) for block in blocks for start, end in block.end_of.items()]
        taken = [(p.block.number, p.start, p.length) for value in [*held, *abandoned] for p in value.pieces]
        assert_disjoint(free + taken)
        assert space.free_bytes == sum(length for *_, length in free)
        assert index.bytes == sum(value.size for value in index.values.values())
        assert not any(p.block.gone for value in index.values.values() for p in value.pieces)
        for block in blocks:
            assert block.draining or block.used + sum(e - s for s, e in block.end_of.items()) == BLOCK
        in_use = sum(p.length for value in held for p in value.pieces if not p.block.gone)
        assert in_use == sum(block.used for block in blocks)


def test_mixed_sizes_under_churn_still_pack_and_stay_in_few_pieces():
    rng = random.Random(1)
    index = make_index(512)
    for key in range(5000):
        put(index, key, rng.choice([643 << 10] * 20 + [3271557] * 5 + [(32 << 20) + 28]))
        index.values.move_to_end(rng.choice(list(index.values)))
        assert index.bytes >= 0.9 * index.space.block_count * BLOCK or key < 50
    assert sum(len(value.pieces) for value in index.values.values()) < index.bytes / (128 << 10)


def test_a_pinned_value_keeps_its_bytes_after_it_is_evicted():
    index = make_index(1)
    old = put(index, "old", BLOCK)
    index.pin(old)
    assert index.reserve(("", "new"), BLOCK) is None
    index.unpin(old)
    put(index, "new", BLOCK)


def test_a_value_that_cannot_fit_evicts_nothing():
    index = make_index(2)
    put(index, "small", 100)
    assert index.reserve(("", "huge"), 2 * BLOCK + 1) is None
    assert keys(index) == ["small"]


def test_the_coldest_blocks_are_those_longest_unused():
    index = make_index(3)
    values = [put(index, key, BLOCK) for key in "abc"]
    index.pin(values[0])
    index.drop(index.coldest_blocks()[:2])
    assert keys(index) == ["a"]


def test_the_number_of_values_is_bounded(monkeypatch):
    monkeypatch.setattr(index_module, "MAX_VALUES", 2)
    index = make_index(1)
    for key in "abc":
        put(index, key, 0)
    assert keys(index) == ["b", "c"]
