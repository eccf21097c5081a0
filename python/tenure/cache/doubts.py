"""Keys whose set or delete the keeper never confirmed, so that it may still have a value that is stale."""

from __future__ import annotations

import threading
from collections.abc import Callable

from tenure.cache.protocol import MAX_BATCH

MAX_KEYS = 1 << 16  # in one namespace; with more, all of it is in doubt


class Doubts:
    def __init__(self) -> None:
        self.keys: dict[str, set[str] | None] = {}  # by namespace; None for all of it
        self._additions = 0
        self.renew_lock()

    def renew_lock(self) -> None:
        self._lock = threading.Lock()

    def add(self, namespace: str, keys: list[str] | None) -> None:
        with self._lock:
            self._additions += 1
            known = self.keys.setdefault(namespace, set())
            if known is not None:
                known.update(keys or ())
                if keys is None or len(known) > MAX_KEYS:
                    self.keys[namespace] = None

    def settle(self, ask: Callable[..., object]) -> None:
        """Has the keeper delete them. They stay in doubt until it has answered for all."""
        with self._lock:
            additions = self._additions
            doubted = {namespace: None if keys is None else [*keys] for namespace, keys in self.keys.items()}
        for namespace, keys in doubted.items():
            if keys is None:
                ask("clear", namespace)
            else:
                for start in range(0, len(keys), MAX_BATCH):
                    ask("delete", namespace, keys[start : start + MAX_BATCH])
        with self._lock:
            if self._additions == additions:  # or a key may have been set, and doubted again, meanwhile
                self.keys = {}
