"""Cuts each block into five cells. A write fills whole cells with words that name the write and the cell."""

import bisect
import itertools
from array import array

BLOCK = 2 << 20
STARTS = (0, 64, 128, 8320, BLOCK - 64)
PER_BLOCK = len(STARTS)
HEAD, SCRATCH, PAGE, BULK, TAIL = range(PER_BLOCK)  # raw stores go to SCRATCH alone


def offset(cell):
    return cell // PER_BLOCK * BLOCK + STARTS[cell % PER_BLOCK]


def at(address):
    """The cell that has that offset of a claim."""
    return address // BLOCK * PER_BLOCK + bisect.bisect(STARTS, address % BLOCK) - 1


def size(first, count=1):
    return offset(first + count) - offset(first)


def word(stamp, cell):
    return stamp << 16 | cell % (1 << 16)


def stamp_of(value):
    return value >> 16


def fill(stamp, first, count):
    cells = range(first, first + count)
    return bytearray().join(word(stamp, cell).to_bytes(8, "little") * (size(cell) // 8) for cell in cells)


def words(data, first, count):
    """For each cell, the different words in it."""
    edges = [offset(cell) - offset(first) for cell in range(first, first + count + 1)]
    return [distinct(data[start:end]) for start, end in itertools.pairwise(edges)]


def distinct(data):
    if data == data[:8] * (len(data) // 8):
        return [int.from_bytes(data[:8], "little")]
    return sorted(set(array("Q", data)))[:64]
