"""Caches that keep a pool full, so that every insert evicts. It only calls and records."""

import collections
import contextlib
import functools
import time

import cells
from tape import now
from worker_load import Load, User, granted, heard, try_take

import tenure

# Each period begins with all caches small. Then they grow, those of one host later than the others.
PERIOD = 28.0
EASE = 4.0
THREADS = 2
PASSED_OVER = 16  # late claims, before an evictor gives up
# By head, and then by slot. A worker that "answers" takes from a reserve, and also listens.
HABITS = (("takes", "claims"), ("answers", "takes"), ("drops", "drops"))


class InsertLoad(Load):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.habit = HABITS[self.worker.head % len(HABITS)][self.worker.slot % 2]
        self.cache = collections.deque()  # oldest first; a thread takes out the claims that it uses
        self.shared = set()  # the ids of those in `ending`, which dropping would not end
        self.grows = None

    def jobs(self):
        inserters = [Inserter(self, number).live for number in range(THREADS)]
        return [*inserters, Inserter(self, "tender").tend], []

    def may_grow(self):
        heads = self.options.heads or range(self.worker.pool_hosts)
        number, phase = divmod(now() - self.options.origin, PERIOD)
        return phase > EASE * (1 + (heads[int(number) % len(heads)] == self.worker.head))


class Inserter(User):
    def tend(self):
        """Opens the reserve, answers requests, and notes when the demand changes."""
        load, tape = self.load, self.load.tape
        requests = self.worker.release_requests() if load.habit == "answers" else None
        looked = 0
        while not self.phases.resting.wait(0.02):
            if load.grows != load.may_grow():
                load.grows = not load.grows
                tape.note("demand", grows=load.grows, habit=load.habit)
            if load.reserve is None and load.habit in ("takes", "answers"):
                opening = functools.partial(self.worker.reserve, timeout=0.2)
                load.reserve = self.call("reserve", opening, lambda _: {}, timeout=0.2)[0]
            elif load.reserve is not None and now() > looked + 0.2:
                self.call("in_hand", lambda: load.reserve.block_count, ceiling=self.worker.pool_blocks)
                looked = now()
            amount = 0
            while requests is not None and (request := requests.get(0)):
                tape.note("heard", **heard(request))
                amount = request.amount if request.shortage else amount
            while amount > 0 and load.cache:
                amount -= self.let_go()
        tape.note("demand", grows=False, habit=load.habit)
        time.sleep(1)  # the other hosts stop, so these blocks are left for the census
        for _ in range(4):
            self.let_go()
        return load.cache

    def live(self):
        load = self.load
        small = self.worker.pool_blocks // (16 * self.worker.pool_hosts * load.options.workers)
        while not self.phases.resting.wait(self.random.expovariate(1 / load.options.pace)):
            while not load.grows and len(load.cache) > small:
                self.let_go()
            self.insert()
            self.random.choices([self.recall, self.disturb, self.race, self.inspect_buffers], [3, 1, 1, 5])[
                0
            ]()
        return []

    def patience(self):
        """Short, so that a silent device does not stop the inserts."""
        return min(self.timeout(), 0.2)

    def insert(self):
        count = self.random.choice([1, 1, 1, 2, 4])
        for claim in self.get(count, self.timeout()):
            if not self.read(claim, *self.some_cells(claim), 0.2):
                pages = [(claim, index * cells.PER_BLOCK, 1) for index in range(len(claim.blocks))]
                self.write_many(pages, self.patience())
            self.load.cache.append(claim)

    def get(self, count, timeout):
        reserve, habit = self.load.reserve, self.load.habit
        fields = {"count": count, "contiguous": False, "timeout": timeout}
        if habit == "drops":
            return self.replace(count, timeout)
        heeds = self.random.random() < 0.9
        with self.evictor(functools.partial(self.oldest, heeds)) as (evict, number):
            fields["insert"] = number
            if reserve is None and self.random.random() < 0.1:
                many = functools.partial(self.worker.claim_many, [count] * 3, False, timeout, evict=evict)
                return list(filter(None, self.load.tape.call_each("claim", many, granted, [fields] * 3)))
            if reserve is None:
                op, call = "claim", functools.partial(self.worker.claim, count, False, timeout, evict=evict)
            elif self.random.random() < 0.9:
                op, call = "take", functools.partial(reserve.take, count, timeout, evict=evict)
            else:
                op, call = "take", functools.partial(try_take, reserve, count, evict=evict)
                fields["timeout"] = 0
            return list(filter(None, self.call(op, call, granted, **fields)[:1]))

    def replace(self, count, timeout):
        """As a program that knows nothing of `evict`: when refused, it drops a claim and asks again."""

        def claim(count, **fields):
            call = functools.partial(self.worker.claim, count, False, timeout)
            return self.call("claim", call, granted, count=count, contiguous=False, timeout=timeout, **fields)

        won, failure = claim(count)
        if isinstance(failure, tenure.Refused) and (count := self.let_go()):
            won, _ = claim(count, follows_drop=True)
        return [won] if won else []

    def oldest(self, heeds_late=False):
        for _ in range(PASSED_OVER):
            try:
                claim = self.load.cache.popleft()
            except IndexError:
                break
            if not (heeds_late and claim.late):
                return claim
            self.load.cache.append(claim)
        return None

    def let_go(self):
        """Returns how many blocks."""
        if not (claim := self.oldest()):
            return 0
        if claim.id in self.load.shared:
            self.release(claim, 0.05)
        else:
            self.load.tape.note("drop", claim=claim.id)
        return len(claim.blocks)

    @contextlib.contextmanager
    def next_victims(self, most):
        claims = list(filter(None, (self.oldest(heeds_late=self.random.random() < 0.9) for _ in range(most))))
        yield claims
        self.load.cache.extendleft(reversed(claims))

    def recall(self):
        """Shows that the claims stood, with their contents, until just before their end."""
        with self.next_victims(4) as claims:
            self.read_many([(claim, cells.HEAD, 3) for claim in claims], self.patience())

    def disturb(self):
        """Leaves a write under way to the next victim, which must not reach the block's next claim."""
        with self.next_victims(1) as claims:
            for claim in claims:
                self.write(claim, cells.HEAD, 3, 10 ** self.random.uniform(-5, -3))
                self.load.shared.add(claim.id)
                self.load.ending.append(claim)

    def race(self):
        """Uses a claim that is about to be evicted, or has been."""
        if ending := list(self.load.ending):
            claim = ending[-1]
            self.random.choice([self.read, self.write])(claim, cells.HEAD, 1, self.patience())
