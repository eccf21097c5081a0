"""What the long scenarios add to the workload. Like the rest, it only makes calls and records them."""

import asyncio
import collections
import copy
import functools
import time

import cells
from tape import now
from worker_load import Load, User

import tenure
import tenure.aio

# `healthy-hosts-served` expects an answer to any call with 3 s, so one that may rightly fail gets less.
LONGEST = 2.0


class WideLoad(Load):
    def user(self, number):
        return (TightUser if self.options.tight else User)(self, number)

    def jobs(self):
        busy, waiting = super().jobs()
        mixer, receiver = AsyncUser(self, "async"), AsyncUser(self, "async receiver")
        return [*busy, mixer.mix], [*waiting, lambda: receiver.receive("gift", 1.0, 1.0)]


class TightUser(User):
    """Writes more than the devices' memory budgets hold."""

    def write(self, claim, first, count, timeout):
        if self.random.random() < 0.1 and first + count > 1:  # a give's first cell names it
            first, count = first - first % cells.PER_BLOCK, cells.PER_BLOCK
        return super().write(claim, first, count, min(timeout, LONGEST))

    def write_many(self, items, timeout):
        super().write_many(items, min(timeout, LONGEST))


class AsyncUser(User):
    """Makes the same calls through `tenure.aio`, and cancels many."""

    def __init__(self, load, number):
        # A cancelled release goes on in the background, so a later call may rightly overtake it.
        load = copy.copy(load)
        load.ending = collections.deque(maxlen=0)
        load.reserve = None
        super().__init__(load, number)
        self.worker = AsyncWorker(Canceller(load.tape, self.random), load.worker)

    def timeout(self):
        return min(super().timeout(), LONGEST)

    def read(self, claim, first, count, timeout):
        return super().read(claim, first, count, min(timeout, LONGEST))

    def mix(self):
        held = super().mix()
        # What a cancelled call has won is given back only while its loop runs.
        end = time.monotonic() + LONGEST + 0.5
        while time.monotonic() < end and not self.phases.closing.is_set():
            self.worker.canceller.loop.run_until_complete(asyncio.sleep(0.05))
        return [claim.claim.blocking for claim in held]


class Canceller:
    """Runs one call at a time. One that it has cancelled raises `Unavailable`, as one that timed out does."""

    def __init__(self, tape, chance):
        self.tape = tape
        self.chance = chance
        self.loop = asyncio.new_event_loop()
        self.kept = []  # dropping a claim would release it, and hide a release that was lost

    def run(self, op, call, cancels=True):
        delay = 10 ** self.chance.uniform(-5, -2) if cancels and self.chance.random() < 0.3 else None
        return self.loop.run_until_complete(self.race(op, call, delay))

    async def race(self, op, call, delay):
        task = asyncio.ensure_future(call)
        await asyncio.sleep(0)  # the call begins
        if delay is not None:
            # The loop's timers are no finer than a millisecond, which most calls do not take.
            await asyncio.wait([task], timeout=delay) if delay > 0.001 else time.sleep(delay)
        if delay is None or task.done():
            return await task
        since = now()
        task.cancel()
        try:
            return await task
        except asyncio.CancelledError:
            self.tape.note("cancelled", what=op, since=since)
            raise tenure.Unavailable("cancelled") from None


class AsyncWorker:
    def __init__(self, canceller, blocking):
        self.canceller = canceller
        self.worker = tenure.aio.Worker(blocking)
        self.pool_blocks = blocking.pool_blocks

    def claim(self, count, contiguous, timeout, wait):
        call = self.worker.claim(count, contiguous, timeout, wait=wait)
        return AsyncClaim(self.canceller, self.canceller.run("claim", call))

    def claim_many(self, counts, contiguous, timeout):
        results = self.canceller.run("claim", self.worker.claim_many(counts, contiguous, timeout))
        return [
            each if isinstance(each, tenure.Error) else AsyncClaim(self.canceller, each) for each in results
        ]

    def release_many(self, claims, timeout):
        claims = [each.claim for each in claims]
        self.canceller.kept += claims
        return self.canceller.run("release", self.worker.release_many(claims, timeout))

    def write_many(self, items, timeout):
        items = [(each.claim, *rest) for each, *rest in items]
        return self.canceller.run("write", self.worker.write_many(items, timeout))

    def read_many(self, items, timeout):
        items = [(each.claim, *rest) for each, *rest in items]
        return self.canceller.run("read_into", self.worker.read_many(items, timeout))

    def accept(self, tag, timeout, blocks):
        call = self.worker.accept(tag, timeout, blocks=blocks)
        return AsyncClaim(self.canceller, self.canceller.run("accept", call))

    def store(self, address, data, timeout):
        return self.canceller.run("store", self.worker.store(address, data, timeout))

    def load(self, address, size, timeout):
        return self.canceller.run("load", self.worker.load(address, size, timeout))


class AsyncClaim:
    def __init__(self, canceller, claim):
        self.canceller = canceller
        self.claim = claim
        self.id = claim.id
        self.blocks = claim.blocks
        self.held_blocks = claim.held_blocks

    def read_into(self, offset, buffer, timeout):
        return self.canceller.run("read_into", self.claim.read_into(offset, buffer, timeout))

    def write(self, offset, data, timeout):
        return self.canceller.run("write", self.claim.write(offset, data, timeout))

    def release(self, timeout):
        self.canceller.kept.append(self.claim)
        return self.canceller.run("release", self.claim.release(timeout))

    def release_blocks(self, blocks, timeout):
        return self.canceller.run("release_blocks", self.claim.release_blocks(blocks, timeout), cancels=False)

    def give(self, head, tag, timeout):
        self.canceller.kept.append(self.claim)
        try:
            return self.canceller.run("give", self.claim.give(head, tag, timeout))
        except tenure.Error as error:
            if "stays with the giver" in str(error):  # its holder goes on, and may drop it
                self.canceller.kept.pop()
            raise


def offered(extent):
    return {"blocks": [block for run in extent.ranges for block in run]}


def add_more(tape, fabric, chance, heads, total, name):
    """Offers listed blocks, which may well be held; and makes offers that nobody accepts, to fill quotas."""
    first = chance.randrange(total - 6)
    ranges = [range(first, first + chance.randint(1, 2)), range(first + 4, first + 5)][: chance.randint(1, 2)]
    listed = [block for run in ranges for block in run]
    asks = [(chance.choice(["extent", "idle"]), {"ranges": ranges}, {"listed": listed, "count": len(listed)})]
    if chance.random() < 0.4:
        count = chance.randint(1, 4)
        asks.append(("idle", {"blocks": count}, {"count": count}))
    for number, (tag, what, fields) in enumerate(asks):
        head, how = chance.choice(heads), {"id": f"{name}.{number}", "lifetime": 1.5, "timeout": 1.0}
        fields |= {"to": head, "tag": tag, "contiguous": False} | how
        if tape.call("add", functools.partial(fabric.add, head, tag, **what, **how), offered, **fields)[0]:
            # Nobody accepts this tag, so a second offer would disturb no other judgement.
            other = fields["count"] + (tag == "idle")
            again = functools.partial(fabric.add, head, "idle", other, **(how | {"lifetime": 0.1}))
            tape.call("add_other", again, offered, id=how["id"], timeout=1.0)


def outcast(tape, options, phases):
    """Tries to get a block, on a machine whose key has been revoked."""

    def knock():
        with tenure.connect(options.dir, options.head, name=tape.name, timeout=0.3) as worker:
            return worker.claim(timeout=0.3).blocks

    while not phases.closing.wait(0.05):
        tape.call("knock", knock)


def filler(tape, options, phases):
    """Claims the whole pool, and writes whole blocks. A device's first failure is tried for 5 s."""

    def fill(claim, patience):
        end = time.monotonic() + patience
        while True:
            _, failure = tape.call("fill", lambda: claim.write(0, data, 10.0), block=claim.blocks[0])
            if not failure or time.monotonic() > end:
                return not failure
            time.sleep(0.2)

    data = b"\x5a" * cells.BLOCK
    with tenure.connect(options.dir, options.head, name=tape.name) as worker:
        claims = sorted((worker.claim() for _ in range(worker.pool_blocks)), key=lambda claim: claim.blocks)
        filled = True
        for claim in claims:
            filled = fill(claim, 5.0 if filled or claim.blocks[0] in options.edges else 0)
        for claim in claims:
            tape.call("recall", lambda c=claim: c.read(0, cells.BLOCK) == data, block=claim.blocks[0])
    tape.note("rest")
    phases.closing.wait()
