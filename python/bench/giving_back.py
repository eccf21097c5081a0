"""Times another host's claims on a full cache, whose values were last used in random order."""

import argparse
import random
import time
from pathlib import Path

from timing import KIB, MIB, cluster_of, row

import tenure
from tenure.cache import Cache

BLOCK = 2 * MIB


def time_claim(directory: str, pool: int, size: int, blocks: int) -> None:
    value, keys = random.randbytes(size), [str(number) for number in range(pool * BLOCK // size)]
    step = max(1, 32 * MIB // size)
    with Cache(directory, 0, timeout=60) as cache, tenure.connect(directory, 1) as worker:
        for first in range(0, len(keys), step):
            assert all(cache.set_many(dict.fromkeys(keys[first : first + step], value)))
        random.shuffle(keys)
        cache.touch_many(keys)
        time.sleep(4)  # until the managers have forgotten the filling
        before, began = cache.stats(), time.monotonic()
        with worker.claim(blocks, wait=True, timeout=600):
            took = time.monotonic() - began
            time.sleep(1)
            after = cache.stats()
    assert before and after
    row(
        f"{size // KIB:,} KiB",
        f"{blocks:,} blocks",
        f"{took:.1f} s",
        f"gave {(before.claimed_bytes - after.claimed_bytes) // BLOCK:,}",
        f"lost the values of {(before.value_bytes - after.value_bytes) // BLOCK:,}",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pool", type=int, default=5120, help="in blocks")
    parser.add_argument("--kib", type=int, nargs="+", default=[16, 5000], help="the values' sizes")
    parser.add_argument("--claims", type=int, nargs="+", default=[24, 512, 4096], help="in blocks")
    options = parser.parse_args()
    for kib in options.kib:
        for blocks in options.claims:
            with cluster_of("--hosts=2", f"--size={options.pool * BLOCK}", "--transport=tcp") as directory:
                config = Path(directory, "cluster.toml")
                others, header, last = config.read_text().rpartition("[[host]]\n")
                config.write_text(f"{others}{header}weight = 15\n{last}")
                time_claim(directory, options.pool, kib * KIB, blocks)


if __name__ == "__main__":
    main()
