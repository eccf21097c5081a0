"""Which bytes of the keeper's blocks are free.

A value need not be contiguous: it takes whatever free runs there are, in any blocks. So no size fits badly,
and evicting a value makes room for any other of its size.
"""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from tenure._native import BLOCK_SIZE, Claim


@dataclass(eq=False, slots=True)
class Block:
    """A claim of one block, so that each can be given back by itself."""

    number: int
    word: int
    era: int  # the device, and the host's incarnation on it
    used: int = 0
    draining: bool = False  # nothing more is put in it
    gone: bool = False
    end_of: dict[int, int] = field(default_factory=dict)  # its free runs, by start
    start_of: dict[int, int] = field(default_factory=dict)  # the same, by end


class Piece(NamedTuple):
    block: Block
    start: int
    length: int


class Space:
    def __init__(self) -> None:
        self.blocks: dict[int, dict[Block, Claim]] = {}  # by era, oldest first
        self.block_count = 0
        self.free_bytes = 0  # that can be taken
        self.silent: set[int] = set()  # eras of which nothing is taken for now
        self.empty: set[Block] = set()
        # Free runs, by the bit length of their size.
        self._bins: list[dict[tuple[Block, int], int]] = [{} for _ in range(BLOCK_SIZE.bit_length() + 1)]

    @property
    def usable_blocks(self) -> int:
        return self.block_count - sum(len(self.blocks.get(era, ())) for era in self.silent)

    def set_silent(self, era: int, silent: bool) -> None:
        if silent == (era in self.silent):
            return
        blocks = self.blocks.get(era, ())
        runs = [(block, start, end) for block in blocks for start, end in block.end_of.items()]
        for block, start, _ in runs:
            self._unlist(block, start)
        self.silent ^= {era}
        for run in runs:
            self._list(*run)

    def add(self, block: Block, claim: Claim) -> None:
        self.blocks.setdefault(block.era, {})[block] = claim
        self.block_count += 1
        self.empty.add(block)
        self._list(block, 0, BLOCK_SIZE)

    def remove(self, block: Block) -> None:
        """Drops the block's claim, which releases it in the background."""
        self.drain(block)
        block.gone = True
        self.empty.discard(block)
        self.block_count -= 1
        del self.blocks[block.era][block]
        if not self.blocks[block.era]:
            del self.blocks[block.era]

    def drain(self, block: Block) -> None:
        block.draining = True
        for start in list(block.end_of):
            self._unlist(block, start)

    def take(self, wanted: int, least: int) -> Piece | None:
        """`wanted` bytes of a run that just holds them, or else all of a longest run of `least` or more."""
        wanted = min(wanted, BLOCK_SIZE)
        own = wanted.bit_length()
        run = self._find(range(own, len(self._bins)), wanted) or self._find(range(own, 0, -1), least)
        if run is None:
            return None
        block, start = run
        end = self._unlist(block, start)
        length = min(wanted, end - start)
        if start + length < end:
            self._list(block, start + length, end)
        block.used += length
        self.empty.discard(block)
        return Piece(block, start, length)

    def give_back(self, piece: Piece) -> None:
        block, start, length = piece
        if block.gone:
            return
        block.used -= length
        if block.used == 0:
            self.empty.add(block)
        if block.draining:
            return
        end = start + length
        if end in block.end_of:
            end = self._unlist(block, end)
        if start in block.start_of:
            start = block.start_of[start]
            self._unlist(block, start)
        self._list(block, start, end)

    def _find(self, bins: Iterable[int], least: int) -> tuple[Block, int] | None:
        """Looks only at each bin's newest run."""
        for index in bins:
            if runs := self._bins[index]:
                run, length = runs.popitem()  # unlike reversed(), this never steps over deleted items twice
                runs[run] = length
                if length >= least:
                    return run
        return None

    def _list(self, block: Block, start: int, end: int) -> None:
        block.end_of[start] = end
        block.start_of[end] = start
        if block.era not in self.silent:
            self._bins[(end - start).bit_length()][block, start] = end - start
            self.free_bytes += end - start

    def _unlist(self, block: Block, start: int) -> int:
        end = block.end_of.pop(start)
        del block.start_of[end]
        if block.era not in self.silent:
            del self._bins[(end - start).bit_length()][block, start]
            self.free_bytes -= end - start
        return end
