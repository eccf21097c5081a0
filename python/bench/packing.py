"""Churns the keeper's own allocator, with no cluster, under several floors for a piece's length.

Each cell: the mean and the worst share of claimed space that values fill, and the mean pieces in a value.
"""

import itertools
import random
import statistics
from collections.abc import Callable
from typing import Any

from timing import KIB, MIB, row

from tenure import BLOCK_SIZE
from tenure.cache import index as index_module
from tenure.cache.index import Index
from tenure.cache.space import Block, Space

BLOCKS = 512
REAL = [643 * KIB, int(3.12 * MIB), 32 * MIB + 28]
MIXES: dict[str, Callable[[random.Random], int]] = {
    "643 KiB": lambda rng: REAL[0],
    "3.12 MiB": lambda rng: REAL[1],
    "32 MiB + 28 B": lambda rng: REAL[2],
    "the three, equal bytes": lambda rng: rng.choices(REAL, [1 / size for size in REAL])[0],
    "1 KiB to 32 MiB, log-uniform": lambda rng: int(2 ** rng.uniform(10, 25)),
}
FLOORS: dict[str, Callable[[int], int]] = {
    "no floor": lambda size: 1,
    "as shipped": index_module.shortest_piece,
    "fewest pieces": lambda size: BLOCK_SIZE,
}


def churn(draw: Callable[[random.Random], int]) -> str:
    """Replaces the contents 50 times over, with a read of a random value after each set."""
    rng = random.Random(1)
    space = Space()
    no_claim: Any = None
    for number in range(BLOCKS):
        space.add(Block(number, word=1, era=1), no_claim)
    index = Index(space, grow=lambda: False)
    shares = []
    written = 0
    for key in itertools.count():
        value = index.reserve(("", str(key)), draw(rng))
        assert value and index.commit(value)
        index.values.move_to_end(rng.choice(list(index.values)))
        written += value.size
        if index.evictions:
            shares.append(index.bytes / (BLOCKS * BLOCK_SIZE))
        if written > 50 * BLOCKS * BLOCK_SIZE:
            break
    pieces = statistics.mean(len(value.pieces) for value in index.values.values())
    return f"{statistics.mean(shares):.1%}, {min(shares):.1%}, {pieces:.1f}"


def main() -> None:
    row("values", *FLOORS)
    for label, draw in MIXES.items():
        cells = []
        for floor in FLOORS.values():
            index_module.shortest_piece = floor  # type: ignore[assignment]
            cells.append(churn(draw))
        row(label, *cells)


if __name__ == "__main__":
    main()
