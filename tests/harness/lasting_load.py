"""A load that must lose nothing while daemons restart. It uses only calls that the previous release has."""

import collections
import itertools
import random
import threading
import time

import tenure
import tenure.cache

PATIENT = 120
PAUSE = 0.02
HELD = 6
VALUE_SIZES = [1, 4000, 70_000, 700_000]


def bytes_of(name, size):
    """Its period is prime, so that bytes from a wrong offset are wrong bytes."""
    return (random.Random(name).randbytes(1021) * (size // 1021 + 1))[:size]


def value_of(key):
    return bytes_of(key, random.Random(key).choices(VALUE_SIZES, [20, 20, 5, 1])[0])


def gives(claim, head, tag):
    """A give is refused while the receiver's quota needs a move, as when one device has been upgraded."""
    try:
        claim.give(head, tag, lifetime=PATIENT, timeout=PATIENT)
    except tenure.Refused as refusal:
        if refusal.reason != "quota":
            raise
        return False
    return True


class LastingLoad:
    """Claims, takes, hand-overs to the next host and cached values. An error ends it."""

    def __init__(self, worker, directory, hosts):
        self.worker, self.hosts = worker, hosts
        self.cache = tenure.cache.Cache(directory, worker.head, timeout=PATIENT)
        self.reserve = worker.reserve()
        self.granted = collections.Counter()  # how often each block was
        self.held = {self.claim: collections.deque(), self.take: collections.deque()}
        self.keys = []
        self.turns = dict.fromkeys(("claim", "take", "trade", "use_cache"), 0)
        self.failure = None
        self.last_turns = dict.fromkeys(self.turns)
        self.threads = [threading.Thread(target=self.repeat, args=[step], daemon=True) for step in self.turns]
        for thread in self.threads:
            thread.start()

    def repeat(self, step):
        try:
            for turn in itertools.count():
                if self.last_turns[step] is not None and turn >= self.last_turns[step]:
                    return
                getattr(self, step)(turn)
                self.turns[step] = turn + 1
                time.sleep(PAUSE)
        except Exception as error:
            self.failure = AssertionError(f"{step} on head {self.worker.head}: {error!r}")

    def claim(self, turn):
        claim = self.worker.claim(1 + turn % 3, timeout=PATIENT)
        self.granted.update(claim.blocks)
        self.keep(self.held[self.claim], claim, f"claim {self.worker.head} {turn}")

    def take(self, turn):
        self.keep(self.held[self.take], self.reserve.take(timeout=PATIENT), f"take {self.worker.head} {turn}")

    def keep(self, held, claim, name):
        assert claim.read(0, claim.size, timeout=PATIENT) == bytes(claim.size), f"{name} is not blank"
        claim.write(0, bytes_of(name, claim.size), timeout=PATIENT)
        held.append((claim, name))
        if len(held) > HELD:
            self.check_and_release(*held.popleft())

    def check_and_release(self, claim, name):
        assert claim.read(0, claim.size, timeout=PATIENT) == bytes_of(name, claim.size), f"{name} changed"
        assert claim.release(timeout=PATIENT), f"{name} was lost"

    def trade(self, turn):
        head = self.worker.head
        gift = self.worker.claim(timeout=PATIENT)
        gift.write(0, bytes_of(f"gift {head} {turn}", gift.size), timeout=PATIENT)
        while not gives(gift, (head + 1) % self.hosts, f"gift {turn}"):
            time.sleep(PAUSE)
        received = self.worker.accept(f"gift {turn}", PATIENT)
        self.check_and_release(received, f"gift {(head - 1) % self.hosts} {turn}")

    def use_cache(self, turn):
        key = f"{self.worker.head} {turn}"
        if self.cache.set(key, value_of(key)):
            self.keys.append(key)
        for earlier in random.sample(self.keys, min(len(self.keys), 1)):
            assert self.cache.get(earlier) in (None, value_of(earlier)), f"the value {earlier} changed"

    def progress(self):
        if self.failure:
            raise self.failure
        return dict(self.turns)

    def end_after(self, trades):
        """Every host must trade as often as the others."""
        self.last_turns = dict.fromkeys(self.turns, 0) | {"trade": trades}

    def finish(self):
        for thread in self.threads:
            thread.join()
        self.progress()
        for claim, name in itertools.chain(*self.held.values()):
            self.check_and_release(claim, name)
        self.reserve.close()
        return self.keys, dict(self.granted)
