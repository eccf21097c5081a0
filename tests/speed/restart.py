"""restart.py GIB WRITE_BYTES [RUNS]: how soon a device that holds so much serves again, after each signal.

It uses the build that TENURE_BUILD names. Times are from the signal until a claim and a read are answered.
"""

import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "harness"))
from harness import BLOCK, Cluster

THREADS = 4


def main(gibibytes, piece, runs=3):
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(THREADS) as threads:
        cluster = Cluster(Path(folder) / "cluster", size="64GiB").start()
        try:
            measure(cluster, threads, gibibytes * 512 // THREADS, piece, runs)
        finally:
            cluster.devices[0].kill()
            cluster.close()


def measure(cluster, threads, blocks, piece, runs):
    device, other, data = cluster.devices[0], cluster.connect(1), os.urandom(BLOCK)
    claims = [cluster.connect(0).claim(blocks) for _ in range(THREADS if blocks else 0)]
    probe = other.claim()
    probe.write(0, b"probe")

    def fill(claim):
        for at in range(0, claim.size, piece):
            claim.write(at, memoryview(data)[at % BLOCK :][:piece], timeout=60)

    # This also maps all of the memory into the new server, as use would.
    def check(claim):
        assert all(claim.read(at, BLOCK, timeout=60) == data for at in range(0, claim.size, BLOCK))

    list(threads.map(fill, claims))
    times = []
    for end in [device.kill, device.stop] * runs:
        began = time.monotonic()
        end()
        device.start()
        with other.claim(timeout=60) as fresh:
            assert probe.read(0, 5, timeout=60) == b"probe"
            served = time.monotonic()
            fresh.write(0, data, timeout=60)
        times.append(
            f"{end.__name__} {1e3 * (served - began):.0f} ms, store {1e3 * (time.monotonic() - served):.0f}"
        )
        list(threads.map(check, claims))
    print("; ".join(times), file=sys.stderr)


main(*map(int, sys.argv[1:]))
