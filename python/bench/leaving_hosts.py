"""What it costs when hosts leave the pool-wide cache, with `tenure cache leave` or `tenure host drain`.

storm: a full pool serves prompts at random hosts. Some hosts leave together, lose their keepers, and return.
       Prints how many of the pages in use stay usable, counting only a prompt's leading run, and the hit rate
       beside that of a run in which nobody leaves.
time:  how long one host takes to leave, by the number and size of its values.
far:   how long some hosts with many small values take to leave together, across a round trip, beside gets.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from timing import GIB, KIB, MIB, TENURE, cluster_of, row

from tenure.cache import Cache

PAGES_IN_PROMPT = 16
NEW_PROMPTS = 0.1  # of the requests. Each replaces one that is in use


def command(folder: str, *words: object) -> str:
    return subprocess.check_output([TENURE, *map(str, words), "--dir", folder, "--json"], text=True)


def leave(folder: str, way: str, head: int) -> dict[str, int]:
    words = ["cache", "leave", "--within=5m", "--head"] if way == "leave" else ["host", "drain", "--wait=5m"]
    counts: dict[str, int] = json.loads(command(folder, *words, head))["cache"]
    return counts


@contextlib.contextmanager
def members(
    hosts: int, devices: int, size: int, round_trip_ms: float = 0
) -> Iterator[tuple[str, list[Cache]]]:
    shape = [f"--hosts={hosts}", f"--devices={devices}", f"--size={size}", "--transport=tcp"]
    timeout = 10 if round_trip_ms else 1
    with (
        cluster_of(*shape, "--share-cache", round_trip_ms=round_trip_ms) as folder,
        contextlib.ExitStack() as stack,
    ):
        command(folder, "silence", "--suspend", "1h")  # so many hosts crowd one machine
        yield (
            folder,
            [stack.enter_context(Cache(folder, head, shared=True, timeout=timeout)) for head in range(hosts)],
        )


class Load:
    """Each request reads a prompt at one host, and sets whatever follows its leading run there."""

    def __init__(self, caches: list[Cache], prompts: int, page: int) -> None:
        self.caches, self.page, self.draw = caches, page, random.Random(1)
        self.serving, self.in_use, self.made = [*range(len(caches))], [*range(prompts)], prompts
        self.buffers = [bytearray(page) for _ in range(PAGES_IN_PROMPT)]
        self.asked = self.hit = 0

    def keys(self, prompt: int) -> list[str]:
        return [f"{prompt:010}-{page:05}" for page in range(PAGES_IN_PROMPT)]

    def value(self, key: str) -> bytes:
        return key.encode() * (self.page // len(key))

    def serve(self, prompt: int) -> None:
        cache, keys = self.caches[self.draw.choice(self.serving)], self.keys(prompt)
        run = [*cache.get_many_into(keys, self.buffers), None].index(None)
        assert all(buffer == self.value(key) for key, buffer in zip(keys[:run], self.buffers, strict=False))
        cache.set_many((key, self.value(key)) for key in keys[run:])
        self.asked, self.hit = self.asked + len(keys), self.hit + run

    def request(self) -> None:
        place = self.draw.randrange(len(self.in_use))
        if self.draw.random() < NEW_PROMPTS:
            self.in_use[place], self.made = self.made, self.made + 1
        self.serve(self.in_use[place])

    def run(self, seconds: float) -> None:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            self.request()

    def usable(self) -> float:
        found = (self.caches[-1].where_many(self.keys(prompt)) for prompt in self.in_use)
        return sum([*heads, None].index(None) for heads in found) / len(self.in_use) / PAGES_IN_PROMPT


def storm(options: argparse.Namespace, going: int) -> None:
    size = options.hosts * options.blocks * 2 * MIB
    with members(options.hosts, options.devices, size) as (folder, caches), ThreadPoolExecutor(64) as pool:
        if options.quotas:
            command(folder, "quota", "--default", size // options.hosts)
        fitting = size // options.page // PAGES_IN_PROMPT
        load = Load(caches, int(fitting * options.in_use), options.page)
        for prompt in [*range(-fitting, 0), *load.in_use]:
            load.serve(prompt)
        load.run(options.seconds)
        before, load.asked, load.hit = load.usable(), 0, 0
        load.serving, began = load.serving[going:], time.monotonic()
        leaving = [pool.submit(leave, folder, options.way, head) for head in range(going)]
        while not all(each.done() for each in leaving):
            load.request()
        took, dropped = time.monotonic() - began, 0
        for head, each in enumerate(leaving):
            dropped += each.result()["dropped_without_room"] + each.result()["dropped_out_of_reach"]
            stats = caches[head].stats()
            assert stats
            caches[head].close()
            os.kill(stats.keeper_pid, signal.SIGKILL)
        after = load.usable()
        load.run(options.seconds)
        for head in range(going):
            command(
                folder,
                *(["cache", "stay", "--head", head] if options.way == "leave" else ["quota", head, "none"]),
            )
            caches[head] = Cache(folder, head, shared=True)
        load.serving = [*range(options.hosts)]
        load.run(2 * options.seconds)
        rates = (before, after, load.usable(), load.hit / load.asked)
        row(
            going, f"{took:.1f} s", dropped, *(f"{rate:.2%}" for rate in rates), load.asked // PAGES_IN_PROMPT
        )
        for cache in caches[:going]:
            cache.close()


def time_one(options: argparse.Namespace, count: int, size: int) -> None:
    with members(5, options.devices, (count * size // GIB + 1) * 2 * GIB) as (folder, caches):
        keys, value = [str(number) for number in range(count)], os.urandom(size)
        for first in range(0, count, 256):
            assert all(caches[0].set_many((key, value) for key in keys[first : first + 256]))
        assert all(cache.set(f"own-{head}", b"value") for head, cache in enumerate(caches[1:]))
        began = time.monotonic()
        counts = leave(folder, options.way, 0)
        took = time.monotonic() - began
        assert counts["passed_on"] == sum(caches[1].exists_many(keys)) == count
        row(f"{count:,}", f"{size:,}", f"{took:.2f} s")


def far(options: argparse.Namespace) -> None:
    going, count, value = options.going, options.values, os.urandom(options.value_bytes)
    each_has = count * len(value) // MIB + 8
    size = 4 * options.hosts * each_has * MIB
    with members(options.hosts, options.devices, size, options.round_trip_ms) as (folder, caches):

        def fill(head: int) -> None:
            for first in range(0, count, 10_000):
                keys = range(first, min(first + 10_000, count))
                assert all(caches[head].set_many((f"{head}-{key}", value) for key in keys))

        for head in range(going, options.hosts) if options.quotas else []:
            assert all(caches[head].set(f"old-{head}-{key}", bytes(2 * MIB)) for key in range(each_has // 2))
            command(folder, "quota", head, each_has // 2 * 2 * MIB)
        with ThreadPoolExecutor(going) as pool:
            [*pool.map(fill, range(going))]
            time.sleep(3)
            began, asked, hit = time.monotonic(), 0, 0
            leaving = [pool.submit(leave, folder, options.way, head) for head in range(going)]
            while not all(each.done() for each in leaving):
                keys = [f"{random.randrange(going)}-{random.randrange(count)}" for _ in range(16)]
                asked, hit = asked + len(keys), hit + caches[-1].get_many(keys).count(value)
        passed = sum(each.result()["passed_on"] for each in leaving)
        row("Hosts that leave", "Values", "Took", "Passed on", "Gets meanwhile", "Missed")
        row(going, going * count, f"{time.monotonic() - began:.1f} s", passed, asked, asked - hit)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=["storm", "time", "far"])
    parser.add_argument("--way", choices=["leave", "drain"], default="leave")
    parser.add_argument("--devices", type=int, default=2)
    parser.add_argument("--hosts", type=int, default=64)
    parser.add_argument("--going", type=int, default=20)
    parser.add_argument("--blocks", type=int, default=32, help="for each host")
    parser.add_argument("--page", type=int, default=160 * KIB, help="bytes, a multiple of 16")
    parser.add_argument(
        "--in-use", type=float, default=0.4, help="the part of the pool that prompts in use fill"
    )
    parser.add_argument("--seconds", type=float, default=5, help="for which the hosts are away")
    parser.add_argument("--quotas", action="store_true", help="each host may hold only its even share")
    parser.add_argument("--round-trip-ms", type=float, default=10, help="this and the next two are for `far`")
    parser.add_argument("--values", type=int, default=130_000, help="of each host that leaves")
    parser.add_argument("--value-bytes", type=int, default=64)
    options = parser.parse_args()
    if options.what == "far":
        far(options)
    elif options.what == "storm":
        row("Hosts that leave", "Took", "Dropped", "Usable before", "After", "At the end", "Hits", "Requests")
        for going in (0, options.going):
            storm(options, going)
    else:
        row("Values", "Bytes of each", "Took")
        for count, size in [
            (100, 1000),
            (100_000, 1000),
            (100_000, 40_000),
            (100_000, 32 * KIB),
            (1000, 4 * MIB),
        ]:
            time_one(options, count, size)


if __name__ == "__main__":
    main()
