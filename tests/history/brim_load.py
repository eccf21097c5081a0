"""A workload that keeps a pool at the brim, with releases still coming. It only calls and records."""

import asyncio
import time

import cells
from tape import now
from worker_load import MIXERS, Load, User, granted

import tenure
import tenure.aio

# Each period ends with a lull, in which one worker alone claims and releases. All go by the clock.
PERIOD = 2.0
LULL = 0.5
LONGEST = 10.0  # outlasts any fault, so that a claim which hangs shows
MOST_HELD = 12


class BrimLoad(Load):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.scale = 1
        self.tape.note("brim")

    def jobs(self):
        mixers = [BrimUser(self, number).mix for number in range(MIXERS)]
        return [
            *mixers,
            BrimUser(self, "ballast").weigh_down,
            VolleyUser(self, "volley").play,
        ], self.reserve_jobs()

    def in_lull(self):
        return now() % PERIOD > PERIOD - LULL

    def is_easing(self):
        """In one period of four the pool gets up to a few percent of room."""
        return int(now() / PERIOD) % 4 == 0

    def is_soloist(self):
        heads = self.options.heads or range(self.worker.pool_hosts)
        slot, place = divmod(int(now() / PERIOD), len(heads))
        ours = heads[place] == self.worker.head and (slot - self.worker.slot) % self.options.workers == 0
        return ours and self.in_lull() and not self.phases.resting.is_set()


class BrimUser(User):
    def take(self):
        if not self.load.in_lull():
            super().take()

    def batch(self):
        if not self.load.in_lull():
            super().batch()

    def end(self):
        if not self.load.in_lull():
            super().end()

    def give(self, claim):
        """An offer's blocks would come free at a moment that no tape records."""
        self.release(claim, self.timeout())

    def weigh_down(self):
        """Takes up most of the room that a fault or the other threads leave, and now and then makes some."""
        while not self.phases.resting.wait(self.random.uniform(0, 0.4)):
            if self.held and self.is_lost(self.random.choice(self.held)):
                for claim in list(filter(self.is_lost, self.held)):
                    self.retire(claim)
            if not self.load.is_easing():
                self.top_up()
            elif self.held and not self.load.in_lull() and self.random.random() < 0.08:
                self.retire(self.random.choice(self.held))
        return self.held

    def top_up(self):
        count, least = self.worker.pool_blocks // 64, self.random.choice([8, 32, 32, 64])
        while count >= least and not self.load.in_lull() and not self.phases.resting.is_set():
            if claim := self.claim(count, False, 0.5):
                self.held.append(claim)
            else:
                count //= 4

    def is_lost(self, claim):
        access = self.random.choice([self.read, self.write])
        return isinstance(access(claim, *self.some_cells(claim), 0.05), tenure.Fenced)


class VolleyUser(BrimUser):
    """Sends claims and releases together, through `tenure.aio`, so that they wait in the library at once."""

    def __init__(self, load, number):
        super().__init__(load, number)
        self.aio = tenure.aio.Worker(load.worker)
        self.loop = asyncio.new_event_loop()

    def play(self):
        while not self.phases.resting.wait(self.random.expovariate(1 / (4 * self.load.options.pace))):
            if self.load.is_soloist():
                self.solo()
            elif not self.load.in_lull():
                releases = max(self.random.randint(0, 3), len(self.held) - MOST_HELD)
                self.volley([self.some_ask() for _ in range(self.random.randint(1, 4))], releases)
        time.sleep(LULL)  # the other threads stop, so these blocks are left for the census
        self.volley([], 1)
        return [claim.blocking for claim in self.held]

    def solo(self):
        """Claims until not one block is left, gives a few back, and asks for just those again."""
        while self.load.is_soloist():
            if self.volley([self.some_ask()], 0) or self.volley([(1, False)], 0):
                continue
            before = sum(len(claim.blocks) for claim in self.held)
            self.volley([], self.random.randint(1, 3))
            if self.random.random() < 0.5:
                self.volley([(1, False)] * (before - sum(len(claim.blocks) for claim in self.held)), 0)
            time.sleep(self.load.options.pace)

    def some_ask(self):
        return self.random.choice([1, 1, 1, 2, 3, 4]), self.random.random() < 0.2

    def volley(self, asks, releases):
        """Returns the new claims. Each of their blocks is read, and then marked for its next holder."""
        self.random.shuffle(self.held)
        ending, self.held = self.held[:releases], self.held[releases:]
        calls = [*map(self.release_soon, ending), *(self.claim_soon(*ask) for ask in asks)]
        self.random.shuffle(calls)

        async def together():
            return await asyncio.gather(*calls)

        won = list(filter(None, self.loop.run_until_complete(together())))
        self.held += won
        for claim in won:
            for index in range(len(claim.blocks)):
                cell = index * cells.PER_BLOCK + cells.HEAD
                if self.read(claim.blocking, cell, 1, 0.2) or self.write(claim.blocking, cell, 1, 0.2):
                    break
        return won

    def patience(self):
        return self.timeout() if self.random.random() < 0.5 and not self.load.in_lull() else LONGEST

    async def claim_soon(self, count, contiguous):
        fields = {"count": count, "contiguous": contiguous, "timeout": (timeout := self.patience())}
        call = self.aio.claim(count, contiguous, timeout)
        return (await self.load.tape.call_async("claim", call, granted, **fields))[0]

    async def release_soon(self, claim):
        timeout = self.patience()
        await self.load.tape.call_async("release", claim.release(timeout), claim=claim.id, timeout=timeout)
