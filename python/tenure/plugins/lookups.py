"""Lookups for a scheduler that asks about one key at a time, from a prompt's head on, and must never wait."""

from __future__ import annotations

import time
from collections import OrderedDict
from concurrent.futures import Future

from tenure._threads import Threads, call_in_forked_children
from tenure.plugins.prompts import REMEMBERED, PromptCache

# An answer is asked for again after the first of these. Requests that had begun by then use it until the
# second, so that all of a waiting request's keys have one in the same step.
_FRESH_FOR, _USABLE_FOR = 1.0, 10.0


class Lookups:
    """Answers from the host's index."""

    def __init__(self, cache: PromptCache) -> None:
        self._cache = cache
        self._step: list[bytes] = []  # the keys that the end of this step attends to

    def has(self, key: bytes, request_began: float) -> bool | None:
        """None: ask again in a later step."""
        if found := self._cache.touch(key):
            self._step.append(key)
        return found

    def touch(self, keys: list[bytes]) -> None:
        self._cache.find(keys)

    def note_stored(self, keys: list[bytes]) -> None:
        """Any thread may call this."""

    def end_step(self) -> None:
        if self._step:  # from the head on, which is the wrong order of use
            self._cache.touch_many(reversed(self._step))
            self._step.clear()

    def are_pending(self) -> bool:
        return False

    def close(self) -> None:
        pass


class SharedLookups(Lookups):
    """Asks other hosts about a step's keys together, on threads of its own."""

    def __init__(self, cache: PromptCache) -> None:
        super().__init__(cache)
        self._threads = Threads(2, "tenure-lookup")
        self._answers: OrderedDict[bytes, tuple[bool, float]] = OrderedDict()  # and when each came
        self._batches: dict[Future[list[bool]], list[bytes]] = {}
        self._asked: set[bytes] = set()  # in this step, or in those batches
        self._stored: list[list[bytes]] = []
        call_in_forked_children(self._forget_parent)

    def has(self, key: bytes, request_began: float) -> bool | None:
        found, since = self._answers.get(key, (False, -_USABLE_FOR))
        age = time.monotonic() - since
        if age >= _FRESH_FOR:
            self.touch([key])
        return found if age < _USABLE_FOR and request_began < since + _FRESH_FOR else None

    def touch(self, keys: list[bytes]) -> None:
        self._step += [key for key in keys if key not in self._asked]
        self._asked.update(keys)

    def note_stored(self, keys: list[bytes]) -> None:
        self._stored.append(keys)

    def end_step(self) -> None:
        for batch in [batch for batch in self._batches if batch.done()]:
            keys = self._batches.pop(batch)
            self._asked.difference_update(keys)
            self._remember(keys, batch.result())
        while self._stored:
            keys = self._stored.pop()
            self._remember(keys, [True] * len(keys))
        if self._step:
            keys, self._step = self._step[::-1], []
            self._batches[self._threads.submit(self._cache.touch_many, keys)] = keys

    def are_pending(self) -> bool:
        return bool(self._asked)

    def close(self) -> None:
        self._threads.shutdown()

    def _remember(self, keys: list[bytes], found: list[bool]) -> None:
        now = time.monotonic()
        for key, is_there in zip(keys, found, strict=True):
            self._answers[key] = is_there, now
            self._answers.move_to_end(key)
        while len(self._answers) > max(REMEMBERED, len(keys)):
            self._answers.popitem(last=False)

    def _forget_parent(self) -> None:
        self._batches, self._asked, self._step = {}, set(), []
