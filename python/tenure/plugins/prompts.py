"""What the plug-ins share: a cache of prompts' pages."""

from __future__ import annotations

import itertools
import threading
from collections import OrderedDict
from collections.abc import Callable, Sequence
from typing import Any

from tenure._types import Buffer
from tenure.cache import Cache, Key
from tenure.plugins import call_in_forked_children

REMEMBERED = 1 << 16  # keys, of the latest lookups


class PromptCache(Cache):
    """Evicts a prompt from its tail, since no stack can use a page without all those before it.

    The keys of each call are in a prompt's order. It uses them from the last to the first, and then uses the
    pages before them: those of `before`, or else those that came before them in a recent lookup.

    It also keeps a prompt on one device. `tokens_of` gives the part of a key that all ranks have in common.
    """

    def __init__(self, tokens_of: Callable[[Key], Key] = lambda key: key, **options: Any) -> None:
        super().__init__(**options)
        self._tokens_of = tokens_of
        self._lock = threading.Lock()
        self._previous: OrderedDict[Key, Key] = OrderedDict()  # in its prompt
        call_in_forked_children(self._forget_parent)

    def find(self, keys: Sequence[Key], before: Sequence[Key] = ()) -> list[bool]:
        found = self.touch_many(keys[::-1])[::-1]
        self._touch_head(keys, before)
        with self._lock:
            for key, previous in itertools.pairwise(reversed(keys)):
                self._previous[key] = previous
                self._previous.move_to_end(key)
            while len(self._previous) > REMEMBERED:
                self._previous.popitem(last=False)
        return found

    def load(self, keys: Sequence[Key], pages: Sequence[Buffer], before: Sequence[Key] = ()) -> list[bool]:
        sizes = self.get_many_into(keys[::-1], pages[::-1], exact=True)
        self._touch_head(keys, before)
        return [size is not None for size in reversed(sizes)]

    def store(
        self,
        keys: Sequence[Key],
        pages: Sequence[Buffer],
        before: Sequence[Key] = (),
        beside: Key = b"",
    ) -> list[bool]:
        """The pages join the batch that ended with the tokens `beside`, or else the one before them."""
        head = self._touch_head(keys, before)  # or the room for the tail might come from the head
        group = self._tokens_of(keys[-1]) if keys else b""
        own = self._tokens_of(keys[0]) if keys else b""  # other ranks' pages may come just before it
        after = beside or next((tokens for tokens in map(self._tokens_of, head) if tokens != own), b"")
        stored = self.set_many(zip(reversed(keys), reversed(pages), strict=True), group=group, after=after)
        self._touch_head(keys, before)
        return stored[::-1]

    def _forget_parent(self) -> None:
        self._lock = threading.Lock()

    def _touch_head(self, keys: Sequence[Key], before: Sequence[Key]) -> Sequence[Key]:
        head = before[::-1] if before or not keys else self._remembered_before(keys[0])
        if head:
            self.touch_many(head)
        return head

    def _remembered_before(self, key: Key) -> list[Key]:
        """The nearest first."""
        head: dict[Key, None] = {}
        with self._lock:
            while (previous := self._previous.get(key)) is not None and previous not in head:
                head[key := previous] = None
        return [*head]
