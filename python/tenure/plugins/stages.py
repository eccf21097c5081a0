"""A pipeline stage's keys name its own layers, so it leaves a note of them for the stage that looks up."""

from __future__ import annotations

import json

from tenure.cache import Cache


class Stages:
    """A note has the prefix of each of a stage's pools."""

    def __init__(self, cache: Cache) -> None:
        self._cache = cache
        self._known: dict[str, dict[str, str]] = {}

    def announce(self, stage: str, prefixes: dict[str, str]) -> None:
        """For after each transfer, so that the note is evicted after the pages."""
        if not self._cache.touch(stage):
            self._cache.set(stage, json.dumps(prefixes).encode())

    def look_up(self, stage: str) -> dict[str, str] | None:
        if stage not in self._known and self._cache.exists(stage) and (note := self._cache.get(stage)):
            self._known[stage] = json.loads(note)
        return self._known.get(stage)
