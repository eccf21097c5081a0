"""The keeper's values, in order of use.

What always holds:
 1. Bytes are reused only when no reader has them pinned, and every store to them was acknowledged.
 2. Where that is not known, they are never reused under the same claim. The block drains and is released,
    and from then on the device rejects every access that names the old claim's table word.
"""

from __future__ import annotations

from collections import OrderedDict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from tenure._native import BLOCK_SIZE
from tenure.cache.space import Block, Piece, Space

Name = tuple[str, str]  # namespace and key

MAX_VALUES = 1 << 20  # bounds the keeper's own memory, however small the values


def shortest_piece(size: int) -> int:
    """Without a floor, mixed sizes would grind the free space, and then every value, into crumbs."""
    return max(64, min(size // 8, 128 << 10))


@dataclass(eq=False, slots=True)
class Value:
    name: Name
    size: int
    pieces: list[Piece] = field(default_factory=list)
    holders: int = 1  # its writer and then the index, and each of its readers


class Index:
    def __init__(self, space: Space, grow: Callable[[], bool]) -> None:
        """`grow` tries to add a block to `space`."""
        self.space = space
        self.values: OrderedDict[Name, Value] = OrderedDict()  # least recently used first
        self.bytes = 0
        self.evictions = 0
        self._grow = grow

    def pin(self, value: Value) -> None:
        self.values.move_to_end(value.name)
        value.holders += 1

    def unpin(self, value: Value) -> None:
        value.holders -= 1
        if value.holders == 0:
            for piece in value.pieces:
                self.space.give_back(piece)

    def reserve(self, name: Name, size: int) -> Value | None:
        """Room for a value that nobody can find until commit(). Grows where it can, and else evicts."""
        value = Value(name, size)
        least = shortest_piece(size)
        missing = size
        while missing:
            if piece := self.space.take(missing, min(missing, least)):
                value.pieces.append(piece)
                missing -= piece.length
            elif not self._make_room(size, missing):
                self.unpin(value)
                return None
        return value

    def commit(self, value: Value) -> bool:
        self.delete(value.name)
        if any(piece.block.gone for piece in value.pieces):
            self.unpin(value)
            return False
        self.values[value.name] = value
        self.bytes += value.size
        if len(self.values) > MAX_VALUES:
            self._evict()
        return True

    def abandon(self, value: Value) -> None:
        """For a reservation whose stores may yet land."""
        for piece in value.pieces:
            self.space.drain(piece.block)
        self.unpin(value)

    def delete(self, name: Name) -> bool:
        value = self.values.pop(name, None)
        if value is None:
            return False
        self.bytes -= value.size
        self.unpin(value)
        return True

    def drop(self, blocks: Iterable[Block]) -> None:
        """Gives up these blocks, and each value that lies partly in one. Their readers and writers fail."""
        used = False
        for block in list(blocks):
            used |= block.used > 0
            self.space.remove(block)
        if used:
            lost = [name for name, value in self.values.items() if any(p.block.gone for p in value.pieces)]
            for name in lost:
                self.delete(name)

    def evict_blocks(self, blocks: Iterable[Block]) -> None:
        """As drop(), where the values go to make room and not through a fault."""
        before = len(self.values)
        self.drop(blocks)
        self.evictions += before - len(self.values)

    def coldest_blocks(self) -> list[Block]:
        """All blocks, ordered by the latest use of anything in them."""
        hottest = dict.fromkeys(p.block for value in reversed(self.values.values()) for p in value.pieces)
        unlisted = [block for era in self.space.blocks.values() for block in era if block not in hottest]
        return sorted(unlisted, key=lambda block: block.used) + list(reversed(hottest))

    def _make_room(self, size: int, missing: int) -> bool:
        if drained := [block for block in self.space.empty if block.draining]:
            self.drop(drained)
        if self._grow():
            return True
        # Evicting everything in vain would turn one value that cannot fit into an empty cache.
        too_large = size > self.space.usable_blocks * BLOCK_SIZE
        if too_large or not self.values or missing > self.bytes + self.space.free_bytes:
            return False
        self._evict()
        return True

    def _evict(self) -> None:
        self.delete(next(iter(self.values)))
        self.evictions += 1
