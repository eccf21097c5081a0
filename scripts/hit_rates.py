"""Simulates a host cache's hits, by how requests are routed. docs/reference/cache.md has the method.

The trace is `conversation_trace.jsonl`, which the Mooncake authors published with their FAST'25 paper:
kvcache-ai/Mooncake, FAST25-release/traces/, Apache-2.0.
"""

import argparse
import json
import random
import zlib
from collections import OrderedDict
from collections.abc import Callable
from pathlib import Path

Request = list[int]  # an id for each 512 tokens of the prompt

HOSTS = 64
POOL_BLOCKS = 4 << 20  # 8 TiB
BLOCKS_PER_ID = 80  # at a 70B model's 320 KiB a token


def hit_rate(requests: list[Request], hosts: int, route: Callable[[Request], int]) -> float:
    room = POOL_BLOCKS // hosts // BLOCKS_PER_ID
    caches: list[OrderedDict[int, None]] = [OrderedDict() for _ in range(hosts)]
    hits = 0
    for request in requests:
        cache = caches[route(request) % hosts]
        for key in request:
            hits += key in cache
            cache[key] = None
            cache.move_to_end(key)
            if len(cache) > room:
                cache.popitem(last=False)
    return hits / sum(map(len, requests))


def by_prefix(request: Request) -> int:
    """Two ids, because every request has the same first one."""
    return zlib.crc32(str(request[:2]).encode())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace", type=Path, help="a line of JSON for each request, with its `hash_ids`")
    lines = parser.parse_args().trace.read_text().splitlines()
    requests = [json.loads(line)["hash_ids"] for line in lines]
    draw = random.Random(1)
    print(f"{len(requests):,} requests, {sum(map(len, requests)):,} lookups")
    print(f"routed by prefix: {hit_rate(requests, HOSTS, by_prefix):.1%}")
    print(f"routed at random: {hit_rate(requests, HOSTS, lambda _: draw.randrange(HOSTS)):.1%}")
    print(f"one shared cache: {hit_rate(requests, 1, by_prefix):.1%}")


if __name__ == "__main__":
    main()
