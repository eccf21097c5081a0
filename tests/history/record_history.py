"""Records one machine's part of a history, on a running cluster. See tests/history/README.md."""

import argparse
import itertools
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from actors import PACE, Actor, save_log, start_watcher
from tape import Lines, Tape, now

# After --until. Workers need a few seconds to come to rest, and then 10 must be quiet.
CENSUS_AT = 16
END_AT = 30


class Recorder:
    def __init__(self, options):
        self.options = options
        # A recorder that starts again after a reboot must not reuse a name.
        self.name = f"{options.part}{getattr(options, 'head', '')}-{os.urandom(3).hex()}"
        self.out = options.out / self.name
        self.out.mkdir(parents=True)
        self.tape = Tape(self.out, self.name, "machine")
        self.tape.measure_stalls()
        self.watcher = start_watcher(self.out, f"{self.name}-watcher")  # it ends with this process
        self.serials = itertools.count()
        self.actors = []

    def spawn(self, role, head, **more):
        name = f"{self.name}-{role}-{next(self.serials)}"
        shared = {
            key: getattr(self.options, key) for key in ("dir", "seed", "heads", "tenure", "brim", "reserves")
        }
        shared["origin"] = self.options.inserts and self.options.until
        self.actors.append(Actor(self.out, name, role, head, **shared, **more))

    def sleep_until(self, offset):
        time.sleep(max(0, self.options.until + offset - now()))

    def finish(self, take_census=None):
        self.sleep_until(0)
        for actor in self.actors:
            actor.rest()
        if take_census:
            self.sleep_until(CENSUS_AT)
            take_census()
        self.sleep_until(END_AT + 3 * (self.options.part == "operator"))
        for actor in self.actors:
            actor.stop()
        for actor in self.actors:
            actor.wait()
        return any(actor.process.returncode for actor in self.actors)

    def host(self):
        options = self.options

        def spawn(role):
            self.spawn(
                role, options.head, pace=options.pace, workers=options.workers, has_cache=options.cache
            )

        for role in ["worker"] * options.workers + ["cache"] * (2 * options.cache):
            spawn(role)
        faults = Lines(self.out / "faults.jsonl")
        chance = random.Random(f"{options.seed} {options.head}")
        while (
            options.kill_every
            and now() + (wait := chance.uniform(0, 2 * options.kill_every)) < options.until - 2
        ):
            time.sleep(wait)
            actor, start = self.actors.pop(chance.randrange(len(self.actors))), now()
            if actor.process.poll() is None:  # one that ended by itself is a finding, not a fault
                actor.kill()
                faults.write(
                    kind="kill", target="worker", head=options.head, name=actor.name, start=start, end=now()
                )
            spawn(actor.role)
        return self.finish((lambda: spawn("census")) if options.census else None)

    def operator(self):
        self.spawn("operator", None)
        return self.finish()

    def log(self):
        def command(*words):
            argv = [self.options.tenure, *words, "--dir", self.options.dir]
            return subprocess.run(argv, capture_output=True, text=True, check=False)

        save_log(self.tape, command, self.options.device, audit=not self.options.no_audit)


def parse():
    def heads(text):
        return [int(head) for head in text.split(",")]

    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--dir", type=Path, required=True, help="this machine's cluster folder")
    common.add_argument("--out", type=Path, required=True, help="where the tapes go")
    common.add_argument("--tenure", default="tenure", help="the command (default: from PATH)")
    timed = argparse.ArgumentParser(add_help=False, parents=[common])
    timed.add_argument("--until", type=float, required=True, help="when the load ends, in Unix seconds")
    timed.add_argument("--seed", type=int, default=1)
    timed.add_argument("--heads", type=heads, metavar="H,H,...", help="the hosts that record (default: all)")
    timed.add_argument("--brim", action="store_true", help="keeps the pool all but full; give it to all")
    timed.add_argument("--inserts", action="store_true", help="caches keep the pool full; give it to all")
    timed.add_argument("--reserves", action="store_true", help="workers take most claims from a reserve")

    parser = argparse.ArgumentParser(description=__doc__)
    parts = parser.add_subparsers(dest="part", required=True)
    host = parts.add_parser("host", parents=[timed], help="runs workers on a host")
    host.add_argument("--head", type=int, required=True)
    host.add_argument("--workers", type=int, default=2)
    host.add_argument("--pace", type=float, default=PACE, help="a thread's rest for each step, in seconds")
    host.add_argument(
        "--kill-every", type=float, metavar="SECONDS", help="kills and replaces a worker that often"
    )
    host.add_argument("--cache", action="store_true", help="uses the cache, and makes no raw accesses")
    host.add_argument(
        "--census", action="store_true", help="claims all that is free at the end; on one host only"
    )
    parts.add_parser("operator", parents=[timed], help="watches the status, and offers extents")
    log = parts.add_parser(
        "log", parents=[common], help="saves a device's rejections and audit, on its machine"
    )
    log.add_argument("--device", type=int, required=True)
    log.add_argument(
        "--no-audit", action="store_true", help="for saving the rejections before a disk is wiped"
    )

    options = parser.parse_args()
    if options.part != "host" and not shutil.which(options.tenure):
        parser.error(f"{options.tenure} is not a command: put it on PATH, or give --tenure")
    if not (options.dir / "cluster.toml").exists():
        parser.error(f"{options.dir} has no cluster.toml")
    if options.part != "log" and options.until < now():
        parser.error("--until has passed: give a time such as $(($(date +%s) + 300))")
    return options


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # the workers end when this process does
    recorder = Recorder(parse())
    sys.exit(int(bool(getattr(recorder, recorder.options.part)())))
