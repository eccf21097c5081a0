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
    """`set_prefix` and `get_prefix_into` for stacks, which want each page's outcome, and may not say which
    pages came before. Those are then taken from a recent lookup.

    It keeps all ranks' pages on one device. `tokens_of` gives the part of a key that they have in common.
    """

    def __init__(self, tokens_of: Callable[[Key], Key] = lambda key: key, **options: Any) -> None:
        super().__init__(**options)
        self._tokens_of = tokens_of
        self._lock = threading.Lock()
        self._previous: OrderedDict[Key, Key] = OrderedDict()  # in its prompt
        call_in_forked_children(self._forget_parent)

    def find(self, keys: Sequence[Key], before: Sequence[Key] = ()) -> list[bool]:
        found = self.touch_many(keys[::-1])[::-1]
        if head := self._head(keys, before):
            self.touch_many(head[::-1])
        with self._lock:
            for key, previous in itertools.pairwise(reversed(keys)):
                self._previous[key] = previous
                self._previous.move_to_end(key)
            while len(self._previous) > REMEMBERED:
                self._previous.popitem(last=False)
        return found

    def load(self, keys: Sequence[Key], pages: Sequence[Buffer], before: Sequence[Key] = ()) -> list[bool]:
        return self._get_pages(keys, pages, self._head(keys, before))

    def store(
        self,
        keys: Sequence[Key],
        pages: Sequence[Buffer],
        before: Sequence[Key] = (),
        beside: Key = b"",
    ) -> list[bool]:
        """The pages join the batch that ended with the tokens `beside`, or else the one before them."""
        head = self._head(keys, before)
        group = self._tokens_of(keys[-1]) if keys else b""
        own = self._tokens_of(keys[0]) if keys else b""  # other ranks' pages may come just before it
        after = beside or next((tokens for tokens in map(self._tokens_of, head[::-1]) if tokens != own), b"")
        return self._set_pages(keys, pages, head, group, after)

    def _forget_parent(self) -> None:
        self._lock = threading.Lock()

    def _head(self, keys: Sequence[Key], before: Sequence[Key]) -> Sequence[Key]:
        if before or not keys:
            return before
        key = keys[0]
        head: dict[Key, None] = {}
        with self._lock:
            while (previous := self._previous.get(key)) is not None and previous not in head:
                head[key := previous] = None
        return [*reversed(head)]
