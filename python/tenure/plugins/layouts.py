"""The pages of one rank and layout, in a namespace that all ranks and layouts share."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Sequence
from typing import Any

from tenure._types import Buffer
from tenure.cache import Cache, Key
from tenure.plugins.prompts import PromptCache


class LayoutCache(PromptCache):
    """Each key begins with a digest of its layout.

    Version 0.2.0 made that digest the namespace instead. The index holds only hashes, so those pages cannot
    be renamed. They are read where they lie, in `earlier`, until they are evicted.
    """

    def __init__(self, earlier_namespace: str, **options: Any) -> None:
        super().__init__(**options)
        options.update(namespace=earlier_namespace, capacity=None)
        self.earlier = Cache(**options)
        self._digest_length = len(earlier_namespace)

    def touch(self, key: Key) -> bool:
        return super().touch(key) or self.earlier.touch(self._earlier_key(key))

    def touch_many(self, keys: Iterable[Key]) -> list[bool]:
        keys = list(keys)
        found = super().touch_many(keys)
        missing = [self._earlier_key(key) for key, hit in zip(keys, found, strict=True) if not hit]
        earlier = iter(self.earlier.touch_many(missing) if missing else ())
        return [hit or next(earlier) for hit in found]

    def load(
        self,
        keys: Sequence[Key],
        pages: Sequence[Buffer],
        before: Sequence[Key] = (),
        *,
        exact: bool = True,
        load_earlier: Callable[[Key, int], bool] | None = None,
    ) -> list[bool]:
        """`load_earlier` is for earlier pages of another form. It gets a page's key and place."""
        loaded = super().load(keys, pages, before, exact=exact)
        if all(loaded):
            return loaded
        for at in reversed(range(len(keys))):
            if loaded[at] or not self.earlier.exists(key := self._earlier_key(keys[at])):
                continue
            if load_earlier:
                loaded[at] = load_earlier(key, at)
            else:
                loaded[at] = self.earlier.get_many_into([key], [pages[at]], exact=exact) != [None]
        self._touch_head(keys, before)
        return loaded

    def clear(self) -> bool:
        return all([self.earlier.clear(), super().clear()])

    def close(self) -> None:
        self.earlier.close()
        super().close()

    def _earlier_key(self, key: Key) -> Key:
        return key[self._digest_length :]
