"""Fills a cache with 16 million values of 64 B, and measures its memory, its eviction and a restart."""

import os
import re
import signal
import time
from pathlib import Path

from timing import own_cluster, row

import tenure
from tenure.cache import Cache

COUNT = 16_000_000
BATCH = 4000


def pairs(start: int) -> list[tuple[bytes, bytes]]:
    """Keys as long as a SHA-256 in hexadecimal, each of which is its own value."""
    return [(key, key) for key in map(b"%064x".__mod__, range(start, start + BATCH))]


def fill(cache: Cache, label: str, numbers: range) -> None:
    times = []
    for start in numbers[::BATCH]:
        batch = pairs(start)
        began = time.monotonic()
        assert all(cache.set_many(batch))
        times.append(time.monotonic() - began)
    row(label, f"{len(numbers) / sum(times):,.0f} sets/s", f"slowest batch of {BATCH}: {max(times):.2f} s")


def keeper_pid(cache: Cache) -> int | None:
    stats = cache.stats()
    return stats.keeper_pid if stats else None


def main() -> None:
    with own_cluster(__doc__) as directory, Cache(directory, 0, capacity=COUNT * 64 + (2 << 20)) as cache:
        fill(cache, "filling", range(COUNT))
        fill(cache, "evicting", range(COUNT, COUNT + COUNT // 8))
        stats = cache.stats()
        assert stats and stats.values >= COUNT
        index = (
            tenure._native.agent_socket(directory, 0, None).with_suffix(".cache.index").stat().st_blocks * 512
        )
        (private,) = re.findall(r"RssAnon:\s+(\d+)", Path(f"/proc/{stats.keeper_pid}/status").read_text())
        each = (index + int(private) * 1024) / stats.values
        row(
            f"{stats.values:,} values",
            f"index {index >> 20} MiB",
            f"keeper {int(private) >> 10} MiB",
            f"{each:.1f} B each",
        )

        began = time.monotonic()
        os.kill(stats.keeper_pid, signal.SIGTERM)
        while keeper_pid(cache) in (None, stats.keeper_pid):
            time.sleep(0.01)
        row("restart of the keeper", f"{time.monotonic() - began:.1f} s")
        for start in range(COUNT // 8, COUNT + COUNT // 8, 25 * BATCH):
            keys, values = zip(*pairs(start), strict=True)
            assert cache.get_many(keys) == list(values)


if __name__ == "__main__":
    main()
