"""The shared cache's hits under uneven load, as a part of those of one LRU of the pool's whole size.

Only the leading pages of a prompt count, and each is compared with what was stored. A turn is the time in
which that LRU takes in as many pages as it holds. That is minutes in a real fleet, so delays weigh more here.
"""

import argparse
import contextlib
import hashlib
import time

from timing import KIB, MIB, cluster_of, row
from uneven_loads import DAYS, parts_of_ideal, requests_of

from tenure.cache import Cache


def page_of(key: str, size: int) -> bytes:
    return hashlib.sha256(key.encode()).digest() * (size // 32)


def prefill(cache: Cache, keys: list[str], size: int) -> int:
    """Loads the cached prefix, and stores the rest. Pages are used last to first, as by the plug-ins."""
    found = keys[: [*cache.exists_many(keys), False].index(False)]
    buffers = [bytearray(size) for _ in found]
    hits = [*cache.get_many_into(found[::-1], buffers[::-1])[::-1], None].index(None)
    assert all(buffer == page_of(key, size) for key, buffer in zip(found[:hits], buffers, strict=False))
    missing = [(key, page_of(key, size)) for key in reversed(keys[hits:])]
    cache.set_many(missing, group=keys[-1], after=keys[hits - 1] if hits > 1 else "")
    cache.touch_many(found[:hits][::-1])
    return hits


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("load", help="chats, documents, or the path of a trace")
    parser.add_argument("day", choices=DAYS)
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--devices", type=int, default=3)
    parser.add_argument("--pool", type=int, default=768, help="in MiB")
    parser.add_argument("--page", type=int, default=64, help="in KiB")
    parser.add_argument("--turn", type=float, default=10, help="in seconds")
    parser.add_argument("--turns", type=float, default=2, help="in each phase")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--watch", action="store_true", help="print the MiB that each host uses and holds")
    options = parser.parse_args()
    size, day = options.page * KIB, DAYS[options.day]
    pages = options.pool * MIB // size
    requests = requests_of(options.load, day, options.hosts, pages, options.turns, options.seed)
    shape = [f"--hosts={options.hosts}", f"--devices={options.devices}", f"--size={options.pool}MiB"]
    with cluster_of(*shape, "--transport=tcp", "--share-cache") as directory, contextlib.ExitStack() as stack:
        caches = [stack.enter_context(Cache(directory, head, shared=True)) for head in range(options.hosts)]
        began, hits, late = time.monotonic(), [], 0.0
        watched_at = 0.0
        for request in requests:
            wait = began + request.at * options.turn - time.monotonic()
            late = max(late, -wait)
            time.sleep(max(wait, 0))
            hits.append(prefill(caches[request.host], request.keys, size))
            if options.watch and request.at > watched_at + 0.1:
                watched_at = request.at
                stats = filter(None, (cache.stats() for cache in caches))
                row(
                    f"{request.at:.1f}",
                    *(f"{its.value_bytes // MIB}/{its.claimed_bytes // MIB}" for its in stats),
                )
    parts = parts_of_ideal(requests, hits)
    cells = (f"{phase} {part:.1%}" for phase, part in zip(day, parts, strict=True))
    row(options.load.rpartition("/")[2], *cells, f"at most {late:.1f} s late")


if __name__ == "__main__":
    main()
