"""A pipeline stage's keys name its own layers, so it leaves a note of them for the stage that looks up."""

from __future__ import annotations

import json
import time

from tenure.cache import Cache


class Stages:
    """A note has the prefix of each of a stage's pools."""

    def __init__(self, cache: Cache) -> None:
        self._cache = cache
        self._known: dict[str, dict[str, str]] = {}
        self._read_again_at: dict[str, float] = {}
        self._announced: dict[str, str] = {}

    def announce(self, stage: str, prefixes: dict[str, str]) -> None:
        """For after each transfer, so that the note is evicted after the pages."""
        if prefixes == self._announced and self._cache.touch(stage):
            return
        # Another server's note may have other pools.
        if self._cache.set(stage, json.dumps(self._read(stage) | prefixes).encode()):
            self._announced = dict(prefixes)

    def look_up(self, stage: str) -> dict[str, str] | None:
        if stage not in self._known or time.monotonic() >= self._read_again_at[stage]:
            self._read_again_at[stage] = time.monotonic() + 1
            if note := self._read(stage):
                self._known[stage] = note
        return self._known.get(stage)

    def _read(self, stage: str) -> dict[str, str]:
        note = self._cache.get(stage) if self._cache.exists(stage) else None
        return dict(json.loads(note or b"{}"))
