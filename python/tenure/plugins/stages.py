"""A pipeline stage's keys name its own layers, so it leaves a note of them for the stage that looks up."""

from __future__ import annotations

import time
from collections.abc import Iterable

from tenure.cache import Cache


class Stages:
    """A note has the prefix of one of a stage's pools. Other servers may have other pools, and a shared get
    may return any host's copy of a key, so no key holds several.
    """

    def __init__(self, cache: Cache) -> None:
        self._cache = cache
        self._known: dict[str, dict[str, str]] = {}
        self._read_again_at: dict[str, float] = {}
        self._announced: dict[str, str] = {}

    def announce(self, stage: str, prefixes: dict[str, str]) -> None:
        """For after each transfer, so that the notes are evicted after the pages."""
        notes = {stage + pool: prefix.encode() for pool, prefix in prefixes.items()}
        if prefixes == self._announced and all(self._cache.touch_many(notes)):
            return
        if all(self._cache.set(key, note) for key, note in notes.items()):
            self._announced = dict(prefixes)

    def look_up(self, stage: str, pools: Iterable[str]) -> dict[str, str] | None:
        if stage not in self._known or time.monotonic() >= self._read_again_at[stage]:
            self._read_again_at[stage] = time.monotonic() + 1
            if notes := {pool: note.decode() for pool in pools if (note := self._read(stage + pool))}:
                self._known[stage] = self._known.get(stage, {}) | notes
        return self._known.get(stage)

    def beside(self, prefix: str) -> list[str]:
        """The prefixes of all pools of the stage that has this one."""
        return next(
            ([*pools.values()] for pools in [*self._known.values()] if prefix in pools.values()), [prefix]
        )

    def _read(self, key: str) -> bytes | None:
        return self._cache.get(key) if self._cache.exists(key) else None
