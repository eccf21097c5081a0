"""A seeded random load of the public API, with claims larger than one request, over links that break."""

import concurrent.futures
import contextlib
import random

import pytest

import tenure
from harness import BLOCK, wait_until

PATIENT = 120
SIZES = [1, 1, 3, 60, 1000, 4096, 5000]  # a request has at most 4,096 CASes
STEPS = 120


class Player:
    """One thread's claims. It knows the first bytes of the last block of each."""

    def __init__(self, worker, reserve, seed):
        self.worker, self.reserve, self.chance = worker, reserve, random.Random(seed)
        self.held, self.steps = [], 0

    def play(self):
        moves = [self.claim, self.claim, self.take, self.write, self.drop_and_release, self.release_some]
        moves += [self.store_and_let_go, self.hand_over]
        for _ in range(STEPS):
            self.chance.choice(moves if self.held else moves[:3])()
            if len(self.held) > 4:
                self.release_some()
            self.steps += 1
        while self.held:
            self.pick()

    def keep(self, claim, contents=bytes(8)):
        assert claim.read(claim.size - BLOCK, 8, PATIENT) == contents
        self.held.append((claim, contents))

    def pick(self):
        claim, contents = self.held.pop(self.chance.randrange(len(self.held)))
        assert claim.read(claim.size - BLOCK, 8, PATIENT) == contents
        return claim, contents

    def brief(self):
        return self.chance.choice([1e-5, 1e-4, 1e-3, PATIENT])

    def claim(self):
        size, contiguous = self.chance.choice(SIZES), self.chance.random() < 0.3
        try:
            claim = self.worker.claim(size, contiguous, self.brief())
        except (tenure.Unavailable, tenure.Refused):
            return
        self.keep(claim)

    def take(self):
        self.keep(self.reserve.take(self.chance.randint(1, 4), PATIENT))

    def write(self):
        claim, contents = self.pick()[0], self.chance.randbytes(8)
        claim.write(claim.size - BLOCK, contents, PATIENT)
        self.keep(claim, contents)

    def drop_and_release(self):
        dropped, released = self.worker.claim(4096, timeout=PATIENT), self.pick()[0]
        del dropped
        assert released.release(PATIENT)

    def release_some(self):
        claims = [self.pick()[0] for _ in range(self.chance.randint(1, len(self.held)))]
        with contextlib.suppress(tenure.Unavailable):
            assert self.worker.release_many(claims, self.brief()) == len(claims)

    def store_and_let_go(self):
        claim = self.pick()[0]
        with contextlib.suppress(tenure.Unavailable):
            self.worker.store(claim.blocks[-1] * BLOCK, b"late" * (BLOCK // 4), self.brief())
        if self.chance.random() < 0.5:
            assert claim.release(PATIENT)

    def hand_over(self):
        (claim, contents), tag = self.pick(), self.chance.randbytes(8).hex()
        claim.give(self.worker.head, tag, PATIENT, lifetime=4 * PATIENT)
        self.keep(self.worker.accept(tag, PATIENT), contents)


@pytest.mark.parametrize("seed", [1, 2])
def test_no_claim_is_spoilt_and_nothing_leaks(configure, transport, seed):
    cluster = configure(transport=transport, size="512GiB").start()
    worker = cluster.connect()
    chance = random.Random(seed)
    with worker.reserve(timeout=PATIENT) as reserve, concurrent.futures.ThreadPoolExecutor(4) as threads:
        players = [Player(worker, reserve, 10 * seed + index) for index in range(4)]
        games = [threads.submit(player.play) for player in players]
        steps, lives_in_vain = 0, 0
        # In a slow build one store outlasts the longest life, so lives grow while nobody gets on.
        while concurrent.futures.wait(games, chance.uniform(0.01, 0.1) * (1 + lives_in_vain // 3)).not_done:
            before, steps = steps, sum(player.steps for player in players)
            lives_in_vain = lives_in_vain + 1 if steps == before else 0
            cluster.devices[0].kill()
            cluster.devices[0].start()
            worker.claim(timeout=PATIENT)
    for game in games:
        game.result()
    wait_until(lambda: cluster.status()["owned"] == 0)
    cluster.audit()
