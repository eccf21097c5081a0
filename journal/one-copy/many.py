"""`many.py DIR WORKERS`: what so many hosts' workers write and read in all, with each kind of buffer in turn."""

import multiprocessing
import sys
import time

import tenure

directory, workers = sys.argv[1], int(sys.argv[2])
VALUE, VALUES, SECONDS = 32 << 20, 4, 2


def move(head, way):
    with tenure.connect(directory, head) as worker:
        size = VALUE * VALUES
        memory = worker.buffer(size) if way == "shared" else memoryview(bytearray(b"x" * size))
        pairs = [(worker.claim(16), memory[at : at + VALUE]) for at in range(0, size, VALUE)]
        for seconds in 1, SECONDS:
            began, moved = time.monotonic(), 0
            while time.monotonic() < began + seconds:
                for claim, value in pairs:
                    claim.write(0, value)
                for claim, value in pairs:
                    claim.read_into(0, value)
                moved += 2 * size
        return moved / (time.monotonic() - began) / 1e9


with multiprocessing.Pool(workers) as pool:
    for way in ["ordinary", "shared"] * 3:
        print(way, f"{sum(pool.starmap(move, [(head, way) for head in range(workers)], 1)):.1f} GB/s")
