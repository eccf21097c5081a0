"""Measures how room is made in a full pool.

    PYTHONPATH=build/python PATH=build/bin:$PATH python3 journal/room/measure.py 1 4 16

The arguments are numbers of devices. Eight hosts hold 1 TiB in claims of 64 blocks, and give back what their
listeners are asked for. They are idle, or else each asks for more every millisecond. A ninth host then joins.
Each line gives what it got, and how many blocks the others gave back for each one that it needed.
"""

import collections
import contextlib
import multiprocessing
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial

import tenure

HOLDERS, BLOCKS, SIZE = 8, 1 << 19, 64
SHARE = BLOCKS // (HOLDERS + 1)
Outcome = tuple[list[tenure.Claim], str]

ready = multiprocessing.Barrier(HOLDERS + 1)
given = multiprocessing.RawArray("q", HOLDERS)
stop = multiprocessing.RawValue("b")


def hold(folder: str, head: int, busy: bool) -> None:
    with tenure.connect(folder, head) as worker:
        requests = worker.release_requests()
        held: collections.OrderedDict[int, tenure.Claim] = collections.OrderedDict()

        def grow(wait: bool) -> None:
            claim = worker.claim(SIZE, wait=wait)
            held[claim.id] = claim

        for _ in range(BLOCKS // HOLDERS // SIZE):
            grow(wait=True)
        ready.wait()
        while not stop.value:
            if request := requests.get(0.001 if busy else 0.05):
                for key in request.claims or list(held)[: -(-request.amount // SIZE)]:
                    given[head] += SIZE if held.pop(key, None) else 0
            if busy:
                with contextlib.suppress(tenure.Refused):
                    grow(wait=False)


def join(worker: tenure.Worker, wait: bool) -> Outcome:
    held: list[tenure.Claim] = []
    end = time.monotonic() + 2
    while (left := end - time.monotonic()) > 0:
        got = worker.claim_many([SIZE] * 16, wait=wait, timeout=left)
        held += [claim for claim in got if isinstance(claim, tenure.Claim)]
        time.sleep(0.001)
    return held, f"{len(held) * SIZE / SHARE:.0%} of its share after 2 s"


def one_claim(worker: tenure.Worker, blocks: int) -> Outcome:
    began = time.monotonic()
    try:
        return [worker.claim(blocks, wait=True, timeout=3)], f"granted in {time.monotonic() - began:.2f} s"
    except tenure.Refused:
        return [], "refused after 3 s"


CASES: dict[str, Callable[[tenure.Worker], Outcome]] = {
    "joiner waits": partial(join, wait=True),
    "joiner retries": partial(join, wait=False),
    "16 GiB": partial(one_claim, blocks=8192),
    "hopeless": partial(one_claim, blocks=65536),
}


def measure(devices: str, busy: bool, case: str) -> str:
    with tempfile.TemporaryDirectory() as folder:
        pool = [f"--hosts={HOLDERS + 1}", "--size=1TiB", f"--devices={devices}", "--transport=tcp"]
        subprocess.run(["tenure", "up", "--detach", "--dir", folder, *pool], check=True, capture_output=True)
        holders = [multiprocessing.Process(target=hold, args=(folder, head, busy)) for head in range(HOLDERS)]
        stop.value = 0
        try:
            for holder in holders:
                holder.start()
            ready.wait(60)
            time.sleep(2.5)
            with tenure.connect(folder, HOLDERS) as worker:
                before = sum(given)
                held, outcome = CASES[case](worker)
                time.sleep(0.5)
                gave, needed = sum(given) - before, sum(len(claim.blocks) for claim in held)
            return f"{outcome}; {gave} given, " + (f"{gave / needed:.2f} for each" if needed else "in vain")
        finally:
            stop.value = 1
            for holder in holders:
                holder.join()
            subprocess.run(["tenure", "down", "--dir", folder], check=True, capture_output=True)


for count in sys.argv[1:]:
    for name in CASES:
        for kind in ("idle", "busy"):
            print(f"{count} devices, {kind}, {name}: {measure(count, kind == 'busy', name)}", flush=True)
