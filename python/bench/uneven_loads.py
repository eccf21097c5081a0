"""Prompts, the hosts that they go to in each phase of a fleet's day, and what one LRU makes of them."""

import collections
import heapq
import itertools
import json
import random
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

# Each phase gives the hosts' parts of the requests, for any number of hosts.
DAYS = {
    "even": ["even"] * 3,
    "idle": ["even", "first-half", "first", "last", "even"],
    "prefill": ["even", "mostly-first", "mostly-last", "falling", "rising"],
}


def weights(phase: str, hosts: int) -> list[float]:
    few = max(hosts // 4, 1)
    first = {
        "even": [1.0] * hosts,
        "first-half": [float(host < hosts // 2) for host in range(hosts)],
        "first": [float(host < few) for host in range(hosts)],
        "mostly-first": [0.88 / few if host < few else 0.12 / (hosts - few) for host in range(hosts)],
        "falling": [0.1 ** (host / (hosts - 1)) for host in range(hosts)],
    }
    mirrors = {"last": "first", "mostly-last": "mostly-first", "rising": "falling"}
    return first[phase] if phase in first else first[mirrors[phase]][::-1]


def chats(pages: int, draw: random.Random) -> Iterator[list[str]]:
    """Sessions that grow turn by turn from a few system prompts, with pauses of very different lengths."""
    waiting: list[tuple[float, int, list[str]]] = []
    for now in itertools.count():
        if waiting and waiting[0][0] <= now:
            _, _, keys = heapq.heappop(waiting)
        else:
            system = int(draw.paretovariate(0.7))
            keys = [f"system-{system}-{page}" for page in range(1 + system % 4)]
        keys = keys + [f"{now}-{page}" for page in range(1 + int(draw.expovariate(1 / 7)))]
        if draw.random() < 0.7 and len(keys) < 100:
            heapq.heappush(waiting, (now + pages / 30 * draw.lognormvariate(0, 1.1), now, keys))
        yield keys


def documents(pages: int, draw: random.Random) -> Iterator[list[str]]:
    """Questions about a library of six times the pool, in which a few documents are far busier."""
    count = pages * 6 // 16
    popularity = [*itertools.accumulate(rank**-0.8 for rank in range(1, count + 1))]
    for now in itertools.count():
        (document,) = draw.choices(range(count), cum_weights=popularity)
        yield [f"document-{document}-{page}" for page in range(4 + document * 7 % 25)] + [f"question-{now}"]


def trace(path: Path) -> Iterator[list[str]]:
    """A chat trace (see scripts/hit_rates.py), again and again with other keys."""
    requests = [json.loads(line)["hash_ids"] for line in path.read_text().splitlines()]
    for lap in itertools.count():
        yield from ([f"{lap}-{key}" for key in keys] for keys in requests)


@dataclass
class Request:
    phase: int  # -1 while the pool fills
    at: float  # in turns: the time in which one LRU takes in as many pages as it holds
    host: int
    keys: list[str]
    ideal: int  # the leading pages that hit in one LRU


def requests_of(
    load: str, day: Sequence[str], hosts: int, pages: int, turns: float, seed: int
) -> list[Request]:
    """`load` is chats, documents or the path of a trace. The pool holds `pages`. Each phase lasts `turns`."""
    draw = random.Random(seed)
    made = {"chats": chats, "documents": documents}
    prompts = made[load](pages, draw) if load in made else trace(Path(load))
    lru: collections.OrderedDict[str, None] = collections.OrderedDict()
    requests, stored, filling = [], 0, 1.5
    while (phase := int((stored / pages - filling) // turns)) < len(day):
        keys = next(prompts)[: pages // 8]
        hits = sum(1 for _ in itertools.takewhile(lru.__contains__, keys))
        (host,) = draw.choices(range(hosts), weights(day[max(phase, 0)], hosts))
        requests.append(Request(max(phase, -1), stored / pages, host, keys, hits))
        stored += len(keys) - hits
        for key in reversed(keys):
            lru[key] = None
            lru.move_to_end(key)
        while len(lru) > pages:
            lru.popitem(last=False)
    return requests


def parts_of_ideal(requests: Sequence[Request], hits: Sequence[int]) -> list[float]:
    """For each phase."""
    got, ideal = collections.Counter[int](), collections.Counter[int]()
    for request, count in zip(requests, hits, strict=True):
        got[request.phase] += count
        ideal[request.phase] += request.ideal
    return [got[phase] / ideal[phase] for phase in sorted(ideal) if phase >= 0]
