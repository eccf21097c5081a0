"""Chats share a cache with a batch job that stores ten times as much. It replays them with no rule, with a
floor for the chats, and with a limit on the job, and compares their hits with those of an LRU of their own.

    python examples/two_tenants.py CLUSTER [--trace FILE]

A trace has a line of JSON for each request, whose `hash_ids` name its prompt's pages. Without one, the
chats are made up.
"""

import argparse
import collections
import itertools
import json
import random
import subprocess
import time
from collections.abc import Iterator

from tenure.cache import Cache

BLOCK = 2 << 20
FLOOD = 10

Prompt = list[str]


def made_up_chats(pages: int) -> Iterator[Prompt]:
    """Each turn adds two pages to one of the chats under way, which have about so many pages together."""
    chance, names = random.Random(1), itertools.count()
    chats: list[Prompt] = [["system"] for _ in range(pages // 8)]
    while True:
        chat = chance.choice(chats)
        if len(chat) > 12:
            del chat[1:]
        chat += [str(next(names)), str(next(names))]
        yield list(chat)


def leading(found: list[bool]) -> int:
    return found.index(False) if False in found else len(found)


def hits_of_an_lru(prompts: list[Prompt], pages: int) -> list[int]:
    held: collections.OrderedDict[str, None] = collections.OrderedDict()
    hits = []
    for prompt in prompts:
        hits.append(leading([key in held for key in prompt]))
        for key in prompt:
            held[key] = None
            held.move_to_end(key)
        while len(held) > pages:
            held.popitem(last=False)
    return hits


def replay(
    prompts: list[Prompt], chats: list[Cache], jobs: list[Cache], options: argparse.Namespace
) -> list[int]:
    chance, names, hits, filler = random.Random(2), itertools.count(), [], bytes(options.page)
    due = time.monotonic()
    for prompt in prompts:
        cache = chance.choice(chats)
        pages = {key: key.encode().ljust(options.page) for key in prompt}
        got = cache.get_many(prompt)
        assert all(page in (None, pages[key]) for key, page in zip(prompt, got, strict=True))
        hits.append(leading([page is not None for page in got]))
        missing = {key: pages[key] for key, page in zip(prompt, got, strict=True) if page is None}
        cache.set_many(missing)
        for _ in range(FLOOD):
            chance.choice(jobs).set_many({str(next(names)): filler for _ in missing})
        due += len(missing) * (1 + FLOOD) / options.pace
        time.sleep(max(due - time.monotonic(), 0))
    return hits


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cluster")
    parser.add_argument("--trace")
    parser.add_argument("--requests", type=int, default=400)
    parser.add_argument("--page", type=int, default=128 << 10, help="in bytes")
    parser.add_argument("--pace", type=float, default=1000, help="the most pages that are stored in a second")
    options = parser.parse_args()

    def tenure(*arguments: object) -> str:
        command = ["tenure", *map(str, arguments), "--dir", options.cluster, "--json"]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    status = json.loads(tenure("status"))
    pool, heads = status["total"] * BLOCK, [host["head"] for host in status["hosts"]]
    share = status["total"] // 3 * BLOCK
    if options.trace:
        with open(options.trace) as lines:
            source: Iterator[Prompt] = iter([list(map(str, json.loads(line)["hash_ids"])) for line in lines])
    else:
        source = made_up_chats(share // options.page)
    prompts = list(itertools.islice(source, options.requests))
    warm = len(prompts) // 4
    best = sum(hits_of_an_lru(prompts, share // options.page)[warm:])

    for rule, floor, limit in [
        ("no rule", "none", "none"),
        ("a floor", share, "none"),
        ("a limit", "none", pool - share),
    ]:
        tenure("namespace", "set", "chats", "--floor", floor)
        tenure("namespace", "set", "job", "--limit", limit)
        chats, jobs = (
            [Cache(options.cluster, head, namespace=name, shared=True) for head in heads]
            for name in ("chats", "job")
        )
        hits = sum(replay(prompts, chats, jobs, options)[warm:])
        print(
            f"{rule}: the chats have {100 * hits / best:.0f}% of the hits of an LRU of a third of the pool",
            flush=True,
        )
        assert chats[0].clear() and jobs[0].clear()
        for cache in chats + jobs:
            cache.close()


if __name__ == "__main__":
    main()
