"""What the plug-ins share: a cache of prompts' pages."""

from __future__ import annotations

import itertools
import threading
from collections import OrderedDict
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from tenure._threads import call_in_forked_children
from tenure._types import Buffer
from tenure.cache import Cache, Key

REMEMBERED = 1 << 16  # pages, of the latest lookups


class _Prompt(NamedTuple):
    """The keys that a call concerns, from first page to last."""

    head: list[Key]  # of the pages that the call does not name
    whole: list[Key]
    last_of_head: Key  # its tokens


class PromptCache(Cache):
    """`set_prefix` and `get_prefix_into` for stacks, which want each page's outcome, and may not say which
    pages came before. Those are then taken from a recent lookup.

    A page may have a key for each rank and pool, and is of no use without all. So they are used together,
    and kept on one device. `tokens_of` gives what they have in common, and `keys_of` the keys of each of some
    pages, like the one that it is given.
    """

    def __init__(
        self,
        tokens_of: Callable[[Key], Key] = lambda key: key,
        keys_of: Callable[[list[Any], Any], Sequence[Sequence[Key]]] = lambda pages, _: [*zip(pages)],
        **options: Any,
    ) -> None:
        super().__init__(**options)
        self._tokens_of, self._keys_of = tokens_of, keys_of
        self._lock = threading.Lock()
        self._previous: OrderedDict[Key, Key] = OrderedDict()  # by tokens, those before them in their prompt
        call_in_forked_children(self._forget_parent)

    def find(self, keys: Sequence[Key], before: Sequence[Key] = ()) -> list[bool]:
        pages = dict.fromkeys(map(self._tokens_of, keys))
        with self._lock:
            for tokens, previous in itertools.pairwise(reversed(pages)):
                self._previous[tokens] = previous
                self._previous.move_to_end(tokens)
            while len(self._previous) > REMEMBERED:
                self._previous.popitem(last=False)
        last_first = self._prompt(keys, before).whole[::-1]
        found = dict(zip(last_first, self.touch_many(last_first), strict=True))
        return [found[key] for key in keys]

    def load(self, keys: Sequence[Key], pages: Sequence[Buffer], before: Sequence[Key] = ()) -> list[bool]:
        whole = self._prompt(keys, before).whole
        loaded = self._get_pages(keys, pages, ())
        if whole != keys:
            self.touch_many(reversed(whole))
        return loaded

    def store(
        self,
        keys: Sequence[Key],
        pages: Sequence[Buffer],
        before: Sequence[Key] = (),
        beside: Key = b"",
    ) -> list[bool]:
        """The pages join the batch that ended with the tokens `beside`, or else the one before them."""
        prompt = self._prompt(keys, before)
        group = self._tokens_of(keys[-1]) if keys else b""
        stored = self._set_pages(keys, pages, prompt.head, group, beside or prompt.last_of_head)
        if prompt.whole != [*prompt.head, *keys]:
            self.touch_many(reversed(prompt.whole))
        return stored

    def _forget_parent(self) -> None:
        self._lock = threading.Lock()

    def _prompt(self, keys: Sequence[Key], before: Sequence[Key]) -> _Prompt:
        named: dict[Key, list[Key]] = {}
        for key in keys:
            named.setdefault(self._tokens_of(key), []).append(key)
        pages = (
            [*dict.fromkeys([*map(self._tokens_of, before), *named])] if before else self._with_heads(named)
        )
        head: list[Key] = []
        whole: list[Key] = []
        last_of_head: Key = b""
        for tokens, parts in zip(
            pages, self._keys_of(pages, [*keys, *before][0]) if pages else [], strict=True
        ):
            if tokens in named:
                whole += dict.fromkeys([*parts, *named[tokens]])
            else:
                head += parts
                whole += parts
                last_of_head = tokens
        return _Prompt(head, whole, last_of_head)

    def _with_heads(self, pages: dict[Key, Any]) -> list[Key]:
        """Each after all that came before it in a lookup."""
        ordered: dict[Key, None] = {}
        with self._lock:
            for last in pages:
                tail: dict[Key, None] = {}
                tokens: Key | None = last
                while tokens is not None and tokens not in ordered and tokens not in tail:
                    tail[tokens] = None
                    tokens = self._previous.get(tokens)
                ordered |= dict.fromkeys(reversed(tail))
        return [*ordered]
