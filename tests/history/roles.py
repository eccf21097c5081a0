"""One recorded process: a worker, a user of the cache, the operator, or the census that ends a run.

SIGUSR1 ends its load, and SIGTERM ends it.
"""

import argparse
import itertools
import json
import math
import os
import random
import signal
import subprocess
import sys
import threading
import time
import traceback
import zlib
from concurrent.futures import Future

import brim_load
import bulk_load
import insert_load
import inspector
import share_load
import tenant_load
import wide_load
from tape import Tape
from worker_load import Load, User

import tenure
from tenure.cache import Cache


class Phases:
    def __init__(self):
        self.resting = threading.Event()
        self.closing = threading.Event()
        threading.Thread(target=self.follow, daemon=True).start()

    def follow(self):
        while signal.sigwait({signal.SIGUSR1, signal.SIGTERM}) != signal.SIGTERM:
            self.resting.set()
        self.resting.set()
        self.closing.set()


def start_all(jobs):
    def run(job, result):
        try:
            result.set_result(job())
        except BaseException:
            traceback.print_exc()
            os._exit(1)
        # glibc frees an ended thread's variables under a lock that ThreadSanitizer cannot see.
        threading.Event().wait()

    results = [Future() for _ in jobs]
    for pair in zip(jobs, results, strict=True):
        threading.Thread(target=run, args=pair, daemon=True).start()
    return results


def keep_trying(tape, phases, op, function, **fields):
    while not phases.closing.is_set():
        value, failure = tape.call(op, function, lambda made: {"slot": getattr(made, "slot", None)}, **fields)
        if not failure:
            return value
        time.sleep(0.05)
    tape.note_exit()
    sys.exit()


def join(tape, options, phases):
    def connect():
        return tenure.connect(options.dir, options.head, name=tape.name, timeout=1.0)

    kind = wide_load.WideLoad if options.wide else brim_load.BrimLoad if options.brim else Load
    kind = tenant_load.TenantLoad if options.tenant else kind
    kind = bulk_load.BulkLoad if options.bulk else kind
    kind = share_load.ShareLoad if options.habit else kind
    kind = insert_load.InsertLoad if options.origin else kind
    return kind(tape, keep_trying(tape, phases, "connect", connect, timeout=1.0), options, phases)


def leave(load, held, waiting=()):
    load.tape.note("rest")
    load.phases.closing.wait()
    user = User(load, "last")
    for claim in held:
        user.show(claim)
    for job in waiting:
        job.result()
    load.tape.call("close", lambda: load.worker.close(3.0), timeout=3.0)


def worker(tape, options, phases):
    load = join(tape, options, phases)
    busy, waiting = map(start_all, load.jobs())
    leave(load, [claim for job in busy for claim in job.result()], waiting)


def census(tape, options, phases):
    load = join(tape, options, phases)
    is_large = options.brim or options.habit or options.origin or options.bulk
    leave(load, User(load, 0).take_all(512 if is_large else 65536))


def cache(tape, options, phases):
    def digest(value):
        return value and f"{len(value)}:{zlib.crc32(value)}"

    def step(chance):
        key = f"key-{chance.randrange(24)}"
        op = chance.choices(["get", "set", "delete"], [12, 6, 1])[0]
        if op == "get":
            tape.call(op, lambda: store.get(key), lambda value: {"digest": digest(value)}, key=key)
        elif op == "delete":
            tape.call(op, lambda: store.delete(key), key=key)
        else:
            value = chance.randbytes(16) * int(2 ** chance.uniform(0, 17.3))
            tape.call(op, lambda: store.set(key, value), key=key, digest=digest(value))

    def use(number):
        chance = random.Random(f"{options.seed} {tape.name} {number}")
        while not phases.resting.wait(chance.expovariate(1 / (4 * options.pace))):
            step(chance)

    def keep_a_value():
        """In a namespace where nothing evicts it. It is set again only after 4 s of misses."""
        seen = -math.inf
        while not phases.resting.wait(0.2):
            if tape.call("look", lambda: steady.get(tape.name) == b"steady")[0]:
                seen = time.monotonic()
                tape.note("found")
            elif time.monotonic() > seen + 4:
                tape.call("set", lambda: steady.set(tape.name, b"steady"), key=tape.name, digest=None)

    def open_cache(timeout=0.3, **how):
        return Cache(options.dir, options.head, timeout=timeout, **how)

    store = keep_trying(tape, phases, "open", lambda: open_cache(capacity=6 << 20))
    stores, jobs = [store], [lambda: use(0), lambda: use(1)]
    if options.roomy:
        steady = keep_trying(
            tape, phases, "open", lambda: open_cache(3, namespace="steady", capacity=2 << 20)
        )
        stores, jobs = [*stores, steady], [*jobs, keep_a_value]
    for job in start_all(jobs):
        job.result()
    # An empty cache holds no blocks, so the census need not know the keeper's.
    for each in stores:
        while not tape.call("clear", each.clear)[0] and not phases.closing.wait(0.2):
            pass
    tape.note("rest")
    phases.closing.wait()
    for each in stores:
        each.close()


def status(options):
    argv = [options.tenure, "status", "--json", "--dir", options.dir]
    env = {key: value for key, value in os.environ.items() if key != "LD_PRELOAD"}
    done = subprocess.run(argv, capture_output=True, check=False, env=env)
    if not done.stdout:  # what it prints while no device serves must be true too
        done.check_returncode()
    answer = json.loads(done.stdout)
    # The checks ask what the devices that answered have on record, and these states only add a doubt to that.
    on_record = {"stalled": "live", "fencing": "fenced", "banning": "banned"}
    for host in answer["hosts"]:
        host["in_doubt"] = host["state"] in on_record
        host["state"] = on_record.get(host["state"], host["state"])
    answer["unreachable"] = answer["left_out"]  # the figures omit a waiting device as they do a silent one
    return answer


def operator(tape, options, phases):
    def offered(extent):
        return {"blocks": [block for run in extent.ranges for block in run]}

    def listed(listing):
        return {"open": [extent.id for extent in listing.extents if extent.id and not extent.accepted]}

    def add(head, tag, name):
        count, contiguous = chance.randint(1, 4), chance.random() < 0.3
        count = bulk_load.several_requests(chance) if options.bulk else count
        lifetime = 0.5 if tag == "late" else 3.0
        how = {"contiguous": contiguous, "id": name, "lifetime": lifetime, "timeout": 1.0}
        for _ in range(2 if tag == "late" else 1):
            fields = {"to": head, "tag": tag, "count": count} | how
            tape.call("add", lambda: fabric.add(head, tag, count, **how), offered, **fields)

    def ask(head):
        first = chance.randrange(pool["total"])
        wanted = range(first, min(pool["total"], first + pool["total"] // 4))
        fields = {"to": head, "first": first, "count": len(wanted), "lifetime": 3.0}
        tape.call("ask", lambda: fabric.release(head, range=wanted, lifetime=3.0), **fields)

    def ask_by(head, **how):
        fields = {"to": head, "lifetime": 3.0} | how
        op = "ask_by_tag" if "tag" in how else "ask_by_size"
        tape.call(op, lambda: fabric.release(head, lifetime=3.0, **how), **fields)

    def watch():
        while not phases.closing.wait(0.15):
            tape.call("status", lambda: status(options))
        tape.call("status", lambda: status(options))

    chance = random.Random(f"{options.seed} {tape.name}")
    fabric = tenure.Fabric(options.dir)
    pool = keep_trying(tape, phases, "open", lambda: status(options))
    heads = options.heads or [host["head"] for host in pool["hosts"]]
    watching = start_all([watch])
    without_offers = options.brim or options.tenant or options.habit or options.origin
    for number in itertools.count():
        if phases.resting.wait(None if without_offers else 1.5 if options.bulk else 0.08):
            break
        add(chance.choice(heads), chance.choice(["extent", "extent", "late"]), f"{tape.name}.{number}")
        tape.call("list", lambda: fabric.list(1.0), listed, timeout=1.0)
        if options.wide:
            wide_load.add_more(tape, fabric, chance, heads, pool["total"], f"{tape.name}.{number}")
        if number % 3 == 0:  # the second shows whether the first was lost
            add(rushing := chance.choice(heads), "rushed", f"{tape.name}.{number}.first")
            time.sleep(0.005)
            add(rushing, "rushed", f"{tape.name}.{number}.second")
        if number % 4 == 0:
            ask(chance.choice(heads[1:] if options.roomy else heads))  # the first has the cache
        if number % 8 == 1:
            add(keeping := chance.choice(heads), "kept", f"{tape.name}.{number}.kept")
        if number % 8 == 3:
            ask_by(keeping, tag="kept")
        if number % 16 == 6:
            held, _ = tape.call("held_by", lambda: fabric.held_by(heads[-1]), of=heads[-1])
            if held:
                ask_by(heads[-1], blocks=held)
    tape.note("rest")
    watching[0].result()


def inspect(tape, options, phases):
    asking = start_all(inspector.jobs(tape, options, phases))
    phases.resting.wait()
    tape.note("rest")
    for job in asking:
        job.result()


ROLES = {
    role.__name__: role for role in (worker, census, cache, operator, wide_load.outcast, wide_load.filler)
} | {"inspector": inspect}


def end_with_parent():
    os.read(0, 1)
    os._exit(1)


def main():
    threading.Thread(target=end_with_parent, daemon=True).start()
    loads = dict.fromkeys(
        ("wide", "tight", "brim", "tenant", "roomy", "habit", "reserves", "origin", "hurries", "bulk"), False
    )
    options = argparse.Namespace(**(loads | json.loads(sys.argv[1])))
    tape = Tape(options.out, options.name, options.role, options.head)
    tape.measure_stalls()
    tape.measure_starvation()
    ROLES[options.role](tape, options, Phases())
    tape.note_exit()


if __name__ == "__main__":
    main()
