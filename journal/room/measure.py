"""Measures how room is made in a full pool: python3 journal/room/measure.py BUILD DEVICES...

Eight hosts hold 1 TiB in claims of 64 blocks, and give back what their listeners are asked for. They are idle,
or else each asks for more every millisecond. A ninth host then joins. Each line gives what it got, and how
many blocks the others gave back for each one that it needed. Set CASES to run only some, as in CASES="16 GiB".
"""

import collections
import contextlib
import multiprocessing
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

BUILD = Path(sys.argv[1]).resolve()
sys.path.insert(0, str(BUILD / "python"))
import tenure  # noqa: E402

HOLDERS, BLOCKS, SIZE = 8, 1 << 19, 64
SHARE = BLOCKS // (HOLDERS + 1)


def hold(folder, head, busy, ready, given, stop):
    with tenure.connect(folder, head) as worker:
        requests = worker.release_requests()
        held = collections.OrderedDict()
        for _ in range(BLOCKS // HOLDERS // SIZE):
            claim = worker.claim(SIZE, wait=True)
            held[claim.id] = claim
        del claim
        ready.wait()
        while not stop.value:
            if request := requests.get(0.001 if busy else 0.05):
                count = -(-request.amount // SIZE)
                for key in request.claims or list(held)[:count]:
                    given[head] += SIZE if held.pop(key, None) else 0
            if busy:
                with contextlib.suppress(tenure.Refused):
                    claim = worker.claim(SIZE)
                    held[claim.id] = claim
                    del claim


def join(worker, wait):
    held, end = [], time.monotonic() + 2
    while (left := end - time.monotonic()) > 0:
        got = worker.claim_many([SIZE] * 16, wait=wait, timeout=left)
        held += [claim for claim in got if isinstance(claim, tenure.Claim)]
        time.sleep(0.001)
    return held, len(held) * SIZE, f"{len(held) * SIZE / SHARE:.0%} of its share after 2 s"


def one_claim(worker, blocks):
    began = time.monotonic()
    try:
        claim = worker.claim(blocks, wait=True, timeout=5)
    except tenure.Refused:
        return None, 0, "refused after 5 s"
    return claim, blocks, f"granted in {time.monotonic() - began:.2f} s"


CASES = {
    "joiner waits": lambda worker: join(worker, True),
    "joiner retries": lambda worker: join(worker, False),
    "16 GiB": lambda worker: one_claim(worker, 8192),
    "hopeless": lambda worker: one_claim(worker, 65536),
}


def measure(devices, busy, case):
    with tempfile.TemporaryDirectory() as folder:

        def run(*words):
            subprocess.run([BUILD / "bin/tenure", *words, "--dir", folder], check=True, capture_output=True)

        run(
            "up",
            "--detach",
            f"--hosts={HOLDERS + 1}",
            "--size=1TiB",
            f"--devices={devices}",
            "--transport=tcp",
        )
        ready, given = multiprocessing.Barrier(HOLDERS + 1), multiprocessing.RawArray("q", HOLDERS)
        stop = multiprocessing.RawValue("b")
        holders = [
            multiprocessing.Process(target=hold, args=(folder, head, busy, ready, given, stop))
            for head in range(HOLDERS)
        ]
        try:
            for holder in holders:
                holder.start()
            ready.wait(60)
            time.sleep(2.5)
            with tenure.connect(folder, HOLDERS) as worker:
                before = sum(given)
                kept, needed, outcome = CASES[case](worker)
                time.sleep(0.5)
                gave = sum(given) - before
                del kept
            ratio = f"{gave / needed:.2f} for each" if needed else "for nothing"
            print(
                f"{devices} devices, {'busy' if busy else 'idle'}, {case}: {outcome}; {gave} given, {ratio}"
            )
        finally:
            stop.value = 1
            for holder in holders:
                holder.join()
            run("down")


for count in sys.argv[2:]:
    for name in os.environ.get("CASES", ",".join(CASES)).split(","):
        for holders_busy in (False, True):
            measure(int(count), holders_busy, name)
            sys.stdout.flush()
