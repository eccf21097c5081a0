"""`Claim.write` and `read_into` with a list of buffers."""

import asyncio
import itertools
import random

import pytest

import tenure
from harness import BLOCK


def cut(data, chance):
    """Into views of uneven sizes, some of them empty."""
    view, ends = memoryview(data), [0]
    while ends[-1] < len(data):
        ends.append(ends[-1] + chance.getrandbits(chance.randrange(21)))
    return [view[start:end] for start, end in itertools.pairwise(ends)]


def test_parts_lie_end_to_end_wherever_they_are_cut(cluster):
    chance = random.Random(1)
    claim = cluster.connect().claim(3)
    expected = bytearray(claim.size)
    for _ in range(5):
        offset, data = chance.randrange(BLOCK), chance.randbytes(chance.randrange(2 * BLOCK))
        claim.write(offset, cut(data, chance))
        expected[offset : offset + len(data)] = data
        found = bytearray(b"?" * claim.size)
        assert claim.read_into(0, tuple(cut(found, chance))) == claim.size
        assert found == expected


def test_a_bad_list_is_refused_and_nothing_is_written(cluster):
    claim = cluster.connect().claim()
    with pytest.raises(TypeError):
        claim.write(0, [b"a", "b"])
    with pytest.raises(ValueError, match="pass the end"):
        claim.write(0, [b"a", bytes(BLOCK)])
    with pytest.raises(TypeError, match="read-only"):
        claim.read_into(0, [bytearray(1), b"b"])
    claim.write(0, [])
    assert (claim.read_into(0, []), claim.read(0, 1)) == (0, b"\0")


def test_asyncio_takes_lists_too(cluster):
    async def main():
        claim = await tenure.aio.Worker(cluster.connect()).claim()
        await claim.write(1, [b"ab", b"", b"cde"])
        parts = [bytearray(4), bytearray(3)]
        return await claim.read_into(0, parts), parts

    assert asyncio.run(main()) == (7, [b"\0abc", b"de\0"])
