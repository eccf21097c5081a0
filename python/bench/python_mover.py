"""`python_mover.py [shared-]claims|cache|holder|asker DIR MEMORY_FD`: value_mover.cc in Python."""

import mmap
import sys
import time

import tenure
from tenure.cache import Cache


class ClaimMover:
    def __init__(self, directory: str) -> None:
        self.worker = tenure.connect(directory, 0)
        self.claims: list[tenure.Claim] = []

    def prepare(self, size: int, count: int) -> int:
        self.worker.release_many(self.claims)
        self.claims = [self.worker.claim(-(-size // tenure.BLOCK_SIZE)) for _ in range(count)]
        return 0

    def write(self, index: int, value: memoryview) -> None:
        self.claims[index].write(0, value)

    def read(self, index: int, value: memoryview) -> None:
        self.claims[index].read_into(0, value)


class CacheMover:
    def __init__(self, directory: str, way: str) -> None:
        self.shared = way in ("holder", "asker")
        self.cache = Cache(directory, int(way == "asker"), namespace="python", timeout=10, shared=self.shared)
        self.size = 0

    def prepare(self, size: int, _count: int) -> int:
        if size != self.size and not self.shared:
            self.cache.clear()
        self.size = size
        stats = self.cache.stats()
        assert stats
        return stats.keeper_pid

    def write(self, index: int, value: memoryview) -> None:
        assert self.cache.set(str(index), value)

    def read(self, index: int, value: memoryview) -> None:
        assert self.cache.get_into(str(index), value)

    def load(self, memory: memoryview, first: int, end: int, each: int) -> float:
        began = time.perf_counter()
        for places in (range(start, start + each) for start in range(first, end, each)):
            rooms = [memory[place * self.size :][: self.size] for place in places]
            assert all(self.cache.get_many_into(map(str, places), rooms))
        return time.perf_counter() - began


def main() -> None:
    way, directory, file = sys.argv[1:]
    mover: ClaimMover | CacheMover = ClaimMover(directory) if "claims" in way else CacheMover(directory, way)
    memory = memoryview(mmap.mmap(int(file), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE))
    if way.startswith("shared-"):
        user: tenure.Worker | Cache = mover.worker if isinstance(mover, ClaimMover) else mover.cache
        user.share_memory(int(file), memory)
    obey(mover, memory)


def obey(mover: ClaimMover | CacheMover, memory: memoryview) -> None:
    size = count = 0
    for step, *numbers in map(str.split, sys.stdin):
        if step == "prepare":
            size, count = map(int, numbers)
            print(mover.prepare(size, count), flush=True)
            continue
        if step == "load" and isinstance(mover, CacheMover):
            print(mover.load(memory[len(memory) // 2 :], *map(int, numbers)), flush=True)
            continue
        move, half = (mover.write, memory) if step == "write" else (mover.read, memory[len(memory) // 2 :])
        values = [half[index * size :][:size] for index in range(count)]
        began = time.perf_counter()
        for index, value in enumerate(values):
            move(index, value)
        print(time.perf_counter() - began, flush=True)


if __name__ == "__main__":
    main()
