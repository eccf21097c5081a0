"""A worker's workload. It judges nothing: it only makes calls and records them."""

import collections
import contextlib
import functools
import itertools
import os
import random
import signal
import time

import cells
from byte_load import Scribbler, Striper

import tenure

PATIENT = 3.0
MIXERS = 3
RESERVE = 24  # blocks


class Load:
    """What the threads of one worker share."""

    def __init__(self, tape, worker, options, phases):
        self.tape = tape
        self.worker = worker
        self.options = options
        self.phases = phases
        self.scale = max(1, worker.pool_blocks // (32 * worker.pool_hosts * options.workers))
        self.scale = 1 if options.roomy or options.reserves else self.scale
        self.ending = collections.deque(maxlen=16)  # claims that any thread may release, or use too late
        self.reserve = None
        self.inserts = itertools.count()

    def user(self, number):
        return User(self, number)

    def jobs(self):
        """Those that end when the load does, and those that go on so that no offer is left standing."""
        users = map(self.user, range(MIXERS + 8))
        busy = [next(users).mix for _ in range(MIXERS)] + [next(users).keep]
        busy.append(Scribbler(self.user("bytes")).live)
        busy.append(Striper(self.user("stripes")).live)
        busy += [self.user("hurried").hurry] * self.options.hurries
        gift, extent, hasty, rushed, late, kept, listener = users
        return busy, [
            lambda: gift.receive("gift", 1.0, 0),
            lambda: extent.receive("extent", 1.0, 0),
            lambda: hasty.receive("hasty", None, 0.02),
            lambda: rushed.receive("rushed", None, 0.02),
            lambda: late.receive("late", 0.05, 3.0),
            lambda: kept.receive("kept", 1.0, 0, holds=2.5),
            listener.listen,
            *self.reserve_jobs(),
        ]

    def reserve_jobs(self):
        return [self.user("reserve").tend_reserve] if self.options.reserves else []


def granted(claim):
    return {"claim": claim.id, "blocks": claim.blocks}


def accepted(claim):
    """One that is fenced as soon as it is accepted no longer says which blocks it had."""
    blocks = claim.held_blocks
    return {"claim": claim.id, "blocks": blocks, "layout": claim.blocks} if blocks else {"error": "Fenced"}


def try_take(reserve, count, evict=None):
    if claim := reserve.try_take(count, evict=evict):
        return claim
    raise LookupError("too few are in hand")


def heard(request):
    names = ("blocks", "claims", "tag", "amount", "to_defragment", "shortage")
    return {name: getattr(request, name) for name in names}


class User:
    """One thread."""

    def __init__(self, load, number):
        self.load = load
        self.worker = load.worker
        self.phases = load.phases
        self.call = load.tape.call
        self.random = random.Random(f"{load.options.seed} {load.tape.name} {number}")
        self.held = []
        self.abandoned = collections.deque()

    def timeout(self):
        if self.random.random() < 0.1:
            return 10 ** self.random.uniform(-5, -2)
        return self.random.choice([0.2, 0.2, 0.5, PATIENT])

    # Threads.

    def mix(self):
        steps = {self.take: 20, self.use: 30, self.end: 14, self.use_ended: 12, self.batch: 2}
        steps[self.use_many] = 4
        # A raw load may rightly show a cached value of its host, whose bytes the checker does not know.
        steps[self.trespass] = 0 if self.load.options.has_cache else 16
        while not self.phases.resting.is_set():
            for step in self.random.choices(list(steps), list(steps.values()), k=4):
                step()
            self.inspect_buffers()
            time.sleep(self.random.expovariate(1 / (4 * self.load.options.pace)))
        for claim in list(self.load.ending):
            self.release(claim, PATIENT)
        return self.held

    def keep(self):
        """Holds a few claims for as long as it can, so that some live through every fault."""
        while not self.phases.resting.wait(0.1):
            if len(self.held) < 3 and (claim := self.claim(1, False, 0.5)):
                self.held.append(claim)
            for claim in list(self.held):
                access = self.random.choice([self.read, self.read, self.write])
                failure = access(claim, *self.some_cells(claim), 0.2)
                self.load.tape.note("late", claim=claim.id, value=claim.late)
                if isinstance(failure, tenure.Fenced):
                    self.retire(claim)
            if self.held and self.random.random() < 0.03:
                self.fork(self.held[0])
            if self.held and self.random.random() < 0.01:
                self.retire(self.held[0])
        return self.held

    def hurry(self):
        """Gives with the timeout that is enough half of the time, so that some end in their last step."""
        timeout = 0.002
        while not self.phases.resting.wait(0.1):
            if claim := self.held.pop() if self.held else self.claim(1, False, 0.5):
                self.give(claim, timeout)
                timeout = min(timeout * (1.2 if self.held else 1 / 1.2), 0.02)
        return self.held

    def receive(self, tag, timeout, pause, holds=0):
        while not self.phases.closing.wait(self.random.uniform(0, 2 * pause)):
            most = self.random.choice([None, None, None, 1, 2])
            wait = timeout or (0.5 if self.phases.resting.is_set() else 10 ** self.random.uniform(-5, -1.5))
            claim, failure = self.accept(tag, most, wait)
            if failure:
                time.sleep(0.002)
                continue
            if holds:  # long enough to be asked for by its tag
                self.phases.resting.wait(holds)
            # The first cell says which hand-over this is.
            if not self.read(claim, cells.HEAD, 1, PATIENT):
                for index in self.some_indexes(claim, 3):
                    self.read(claim, index * cells.PER_BLOCK, 3, 0.5)
                self.write(claim, *self.some_cells(claim), 0.5)
            self.release(claim, self.timeout())

    def listen(self):
        requests = self.worker.release_requests()
        while not self.phases.closing.is_set():
            if request := requests.get(0.2):
                self.load.tape.note("heard", **heard(request))

    def tend_reserve(self):
        """Keeps one open for the other threads to take from, and now and then closes or drops it."""
        while not self.phases.closing.wait(0.2):
            reserve, changes = self.load.reserve, not self.phases.resting.is_set()
            if reserve is None or (changes and self.random.random() < 0.02):
                if reserve is not None and self.random.random() < 0.5:
                    self.call("close_reserve", functools.partial(reserve.close, 0.5), timeout=0.5)
                opening = functools.partial(self.worker.reserve, RESERVE, 0.2)
                self.load.reserve = self.call("reserve", opening, lambda _: {}, timeout=0.2)[0]
            else:
                self.call("in_hand", lambda reserve=reserve: reserve.block_count, ceiling=RESERVE)

    # Steps.

    def take(self):
        if len(self.held) >= 4:
            return
        count = self.random.choice([1, 1, 1, 2, 2, 3, 4, 8, 20]) * self.random.randint(1, self.load.scale)
        wait = self.random.random() < 0.04
        asked = count, self.random.random() < 0.3, min(self.timeout(), 0.2 if wait else PATIENT), wait
        if self.load.reserve is not None and self.random.random() < 0.3:
            with self.evictor(lambda: self.held.pop(0) if self.held else None) as (evict, number):
                claim = self.claim(*asked, insert=number, evict=evict)
        else:
            claim = self.claim(*asked)
        if claim:
            self.held.append(claim)
            self.read(claim, *self.some_cells(claim), self.timeout())
            self.write(claim, *self.some_cells(claim), self.timeout())

    def batch(self):
        """Claims several at once, and releases them at once, together with some that have ended."""
        counts = self.random.choices([1, 1, 2, 3, 20], k=self.random.randint(2, 6))
        claims = self.claim_many(counts, self.random.random() < 0.2, self.timeout())
        for claim in claims:
            self.read(claim, *self.some_cells(claim), 0.2)
            self.write(claim, *self.some_cells(claim), 0.2)
        if claims := claims + list(self.load.ending)[-1:] * (self.random.random() < 0.3):
            self.release_many(claims, self.timeout())
            self.load.ending.append(claims[0])

    def use(self):
        if self.held:
            claim = self.random.choice(self.held)
            access = self.random.choice([self.read, self.write])
            if isinstance(access(claim, *self.some_cells(claim), self.timeout()), tenure.Fenced):
                self.retire(claim)

    def use_many(self):
        """In one batch, with a claim that has ended among them."""
        claims = self.held + list(self.load.ending)[-1:]
        items = [
            (claim, *self.some_cells(claim)) for claim in claims for _ in range(self.random.randint(0, 2))
        ]
        self.random.choice([self.read_many, self.write_many])(items, self.timeout())

    def end(self):
        if not self.held:
            return
        index = self.random.randrange(len(self.held))
        way = self.random.choices(["release", "race", "part", "give", "drop"], [10, 3, 2, 3, 1])[0]
        if way == "part":
            self.release_blocks(self.held[index])
        elif way == "drop":
            self.load.tape.note("drop", claim=self.held[index].id)
            del self.held[index]
        elif way == "give":
            self.give(self.held.pop(index))
        else:
            self.retire(self.held[index], self.timeout(), shared_first=way == "race")

    def retire(self, claim, timeout=0.5, shared_first=False):
        self.held.remove(claim)
        if shared_first:
            self.load.ending.append(claim)
            time.sleep(0.002)
        self.release(claim, timeout)
        self.load.ending.append(claim)

    def use_ended(self):
        if ending := list(self.load.ending):
            claim = self.random.choice([ending[-1], self.random.choice(ending)])
            if self.random.random() < 0.4:
                self.release(claim, self.timeout())
            else:
                self.random.choice([self.read, self.write])(claim, *self.some_cells(claim), self.timeout())

    def trespass(self):
        block = self.random.randrange(self.worker.pool_blocks)
        timeout = self.timeout()
        if self.random.random() < 0.5:
            stamp = self.random.getrandbits(48)
            address = block * cells.BLOCK + cells.offset(cells.SCRATCH)
            data = cells.fill(stamp, cells.SCRATCH, 1)
            fields = {"block": block, "stamp": stamp, "timeout": timeout}
            self.call("store", lambda: self.worker.store(address, data, timeout), **fields)
        else:
            self.call(
                "load",
                lambda: self.worker.load(block * cells.BLOCK, cells.size(cells.HEAD), timeout),
                lambda data: {"words": cells.words(data, cells.HEAD, 1)},
                block=block,
                timeout=timeout,
            )

    def inspect_buffers(self):
        while self.abandoned and self.abandoned[0][0] < time.monotonic():
            _, buffer = self.abandoned.popleft()
            self.load.tape.note("buffer", intact=buffer.count(0xA5) == len(buffer))

    def some_indexes(self, claim, most):
        count = len(claim.blocks)
        return self.random.sample(range(count), min(most, count))

    def some_cells(self, claim):
        """Mostly small, often across two blocks, and now and then megabytes."""
        shapes = [(cells.HEAD, 1), (cells.HEAD, 3), (cells.TAIL, 1), (cells.TAIL, 3), (cells.HEAD, 7)]
        first, count = self.random.choices(shapes, [30, 30, 10, 30, 0.5])[0]
        total = len(claim.blocks) * cells.PER_BLOCK
        first += self.random.choice([0, self.random.randrange(0, total, cells.PER_BLOCK)])
        return first, min(count, total - first)

    # Calls. Accesses return their exception, or None.

    @contextlib.contextmanager
    def evictor(self, choose):
        """An `evict` for one call, and the number that ties its victims to that call."""
        number, victims = next(self.load.inserts), []

        def evict():
            claim = choose()
            self.load.tape.note("evict", insert=number, claim=claim and claim.id, late=claim and claim.late)
            if victims and self.random.random() < 0.1:  # it is dead already, and no lock is held
                self.read(victims[-1], cells.HEAD, 1, 0.01)
            victims.extend(filter(None, [claim]))
            return claim

        yield evict, number
        if victims and self.random.random() < 0.2:
            self.read(victims[-1], cells.HEAD, 1, 0.2)
            self.release(victims[-1], 0.2)

    def claim(self, count, contiguous, timeout, wait=False, insert=None, **how):
        fields = {"count": count, "contiguous": contiguous, "timeout": timeout}
        fields |= {} if insert is None else {"insert": insert}
        reserve = self.load.reserve
        if reserve is None or contiguous or wait or self.random.random() < 0.2:
            claim = functools.partial(self.worker.claim, count, contiguous, timeout, wait=wait, **how)
            return self.call("claim", claim, granted, wait=wait, **fields)[0]
        if self.random.random() < 0.8:
            return self.call("take", lambda: reserve.take(count, timeout, **how), granted, **fields)[0]
        return self.call(
            "take", lambda: try_take(reserve, count, **how), granted, **(fields | {"timeout": 0})
        )[0]

    def claim_many(self, counts, contiguous, timeout):
        """Returns those that were granted."""
        each = [{"count": count, "contiguous": contiguous, "timeout": timeout} for count in counts]
        claim = functools.partial(self.worker.claim_many, counts, contiguous, timeout)
        return list(filter(None, self.load.tape.call_each("claim", claim, granted, each)))

    def release_many(self, claims, timeout):
        def outcome(count):
            """Only a count of all or of none says what became of each claim."""
            return {"released": count, "value": {0: False, len(claims): True}.get(count)}

        def release():
            return [self.worker.release_many(claims, timeout)] * len(claims)

        each = [{"claim": claim.id, "timeout": timeout} for claim in claims]
        self.load.tape.call_each("release", release, outcome, each)

    def accept(self, tag, most, timeout):
        fields = {"tag": tag, "most": most, "timeout": timeout}
        return self.call("accept", lambda: self.worker.accept(tag, timeout, blocks=most), accepted, **fields)

    def read(self, claim, first, count, timeout):
        buffer = bytearray(b"\xee") * cells.size(first, count)
        _, failure = self.call(
            "read",
            lambda: claim.read_into(cells.offset(first), buffer, timeout),
            lambda _: {"words": cells.words(buffer, first, count)},
            claim=claim.id,
            first=first,
            count=count,
            timeout=timeout,
        )
        self.watch(buffer, failure)
        return failure

    def watch(self, buffer, failure):
        if isinstance(failure, tenure.Unavailable):
            buffer[:] = b"\xa5" * len(buffer)
            self.abandoned.append((time.monotonic() + 2, buffer))

    def read_many(self, items, timeout):
        """Each item is a claim, its first cell and a count of cells."""
        buffers = [bytearray(b"\xee") * cells.size(first, count) for _, first, count in items]
        each = [{"claim": claim.id, "first": first, "count": count} for claim, first, count in items]

        def read():
            asked = [(claim, cells.offset(first), buffers[at]) for at, (claim, first, _) in enumerate(items)]
            failures = self.worker.read_many(asked, timeout)
            for buffer, failure in zip(buffers, failures, strict=True):
                self.watch(buffer, failure)
            return [failure or at for at, failure in enumerate(failures)]

        def words(at):
            return {"words": cells.words(buffers[at], *items[at][1:])}

        self.load.tape.call_each("read", read, words, [fields | {"timeout": timeout} for fields in each])

    def write_many(self, items, timeout):
        each, asked = [], []
        for claim, first, count in items:
            stamp = self.random.getrandbits(48)
            each.append(
                {"claim": claim.id, "first": first, "count": count, "stamp": stamp, "timeout": timeout}
            )
            asked.append((claim, cells.offset(first), cells.fill(stamp, first, count)))
        self.load.tape.call_each("write", lambda: self.worker.write_many(asked, timeout), lambda _: {}, each)
        for *_, data in asked:
            data[:] = b"\xdd" * len(data)

    def write(self, claim, first, count, timeout):
        stamp = self.random.getrandbits(48)
        data = cells.fill(stamp, first, count)
        fields = {"claim": claim.id, "first": first, "count": count, "stamp": stamp, "timeout": timeout}
        _, failure = self.call("write", lambda: claim.write(cells.offset(first), data, timeout), **fields)
        data[:] = b"\xdd" * len(data)  # shows in the pool if the library still uses the buffer
        return failure

    def release(self, claim, timeout):
        self.call("release", lambda: claim.release(timeout), claim=claim.id, timeout=timeout)

    def release_blocks(self, claim):
        blocks = [claim.blocks[index] for index in self.some_indexes(claim, 2)]
        timeout = self.timeout()
        fields = {"claim": claim.id, "blocks": blocks, "timeout": timeout}
        self.call("release_blocks", lambda: claim.release_blocks(blocks, timeout), **fields)

    def receiver(self):
        return self.random.choice(self.load.options.heads or range(self.worker.pool_hosts))

    def give(self, claim, timeout=None):
        if self.write(claim, cells.HEAD, 1, 0.5):
            self.release(claim, 0.5)
        else:
            head = self.receiver()
            tag, timeout = self.random.choice(["gift", "gift", "hasty"]), timeout or self.timeout()
            fields = {"claim": claim.id, "to": head, "tag": tag, "timeout": timeout}
            _, failure = self.call("give", lambda: claim.give(head, tag, timeout), **fields)
            if "stays with the giver" in str(failure):
                self.read(claim, cells.HEAD, 1, 0.5)
                self.held.append(claim)
                return
            if isinstance(failure, tenure.Unavailable) and self.random.random() < 0.7:
                self.phases.resting.wait(0.15)  # for the outcome, which the release then shows
            if failure:
                self.release(claim, 0.5)
        self.load.ending.append(claim)

    def fork(self, claim):
        """The child's status is 0 if the claim was inert there, and 1 if not."""

        def child():
            signal.alarm(2)  # its parent may be killed first
            try:
                claim.write(0, b"\xdd" * 8, 0.2)
            except tenure.Unavailable:
                os._exit(int(claim.release(0.2)))
            finally:
                os._exit(1)

        def parent():
            pid, due = os.fork() or child(), time.monotonic() + 2
            while not (ended := os.waitpid(pid, os.WNOHANG))[0]:
                if time.monotonic() > due:  # it may wait for a sanitizer's lock, before it runs anything
                    os.kill(pid, signal.SIGKILL)
                time.sleep(0.005)
            return os.waitstatus_to_exitcode(ended[1])

        self.call("fork", parent, claim=claim.id)

    def show(self, claim):
        """Reads each block, which shows whether the claim still stands."""
        for index in range(len(claim.blocks)):
            if not isinstance(self.read(claim, index * cells.PER_BLOCK, 1, 10.0), tenure.NotOwner):
                break

    def take_all(self, most):
        """Asks for every size from `most` down: first for one run, and then for any blocks."""
        if self.worker.pool_blocks < 65536:  # a batch's claim that cannot fit costs the others nothing
            self.held += self.claim_many([self.worker.pool_blocks + 1, 1], False, 10.0)
        sizes = range(min(self.worker.pool_blocks, most), 0, -1)
        runs = (self.claim(count, True, 10.0) for count in sizes)
        self.held += [claim] if (claim := next(filter(None, runs), None)) else []
        for count in sizes:
            while claim := self.claim(count, False, 10.0):
                self.held.append(claim)
        for claim in self.held:
            for index in range(len(claim.blocks)):
                self.read(claim, index * cells.PER_BLOCK, 3, 10.0)
        return self.held
