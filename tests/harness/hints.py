"""The placement hints in a device's memory file, and garbage to put there."""

import time


def pages(size):
    return -(-size // 4096) * 4096


def homes_offset(blocks):
    """Of Layout::homes in a device's memory file: see docs/formats/memory.md."""
    before = [136, 1024 * 40, blocks]
    before += [1024, *(1024 * size for size in (128, 40, 32 * 16, 32 * 128, 8192, 256 * 8))]
    return sum(map(pages, before))


GARBAGE = {
    "random": lambda chance: chance.getrandbits(64),
    "ones": lambda _: 2**64 - 1,
    "strangers": lambda chance: int(time.time() * 1000 + 4900) << 16 | chance.getrandbits(15),
    "evacuating": lambda _: int(time.time() * 1000 + 4900) << 16 | 1 << 15,
}
