"""The keeper's dealings with the pool: how many blocks it holds, and whether they can still be reached."""

from __future__ import annotations

import asyncio
import logging
import math
import time
from collections.abc import Coroutine
from typing import Any

from tenure import aio
from tenure._native import BLOCK_SIZE, Claim, ReleaseRequest, Worker
from tenure.cache.index import Index, Name, Value
from tenure.cache.space import Block, Space
from tenure.errors import Error, Fenced, NotOwner, Unavailable

ABANDON_DEVICE_AFTER = 10.0  # seconds of silence, while another device grants claims
STAY_SMALL_FOR = 60.0  # seconds after a release request

log = logging.getLogger("tenure.cache")


class Store:
    def __init__(self, worker: Worker) -> None:
        self.worker = worker
        self.space = Space()
        self.index = Index(self.space, self._grow)
        self._chosen_blocks: dict[object, int] = {}  # by user
        self._ceiling = (0, -math.inf)  # the blocks left by the last release request, and until when
        self._evictions_counted = 0
        self._claim_timeout = 0.0
        self._claims_fail = False  # so only the background tries, and no user waits for it
        self._wants_to_grow = False
        self._unanswered_since: dict[int, float] = {}  # by era
        self._tasks: dict[object, asyncio.Task[None]] = {}

    @property
    def capacity(self) -> int:
        """In blocks."""
        if self._chosen_blocks:
            return max(self._chosen_blocks.values())
        return max(1, self.worker.pool_blocks // self.worker.pool_hosts)

    def set_capacity(self, user: object, size: int) -> None:
        self._chosen_blocks[user] = size // BLOCK_SIZE
        self._shrink(self.space.block_count - self.capacity)

    def forget_capacity(self, user: object) -> None:
        """Nothing is evicted, because a user's values must outlast its restart."""
        self._chosen_blocks.pop(user, None)

    def silent_eras(self, seconds: float) -> list[int]:
        """Those whose device has left a probe unanswered for so long."""
        if not self._unanswered_since:
            return []
        horizon = time.monotonic() - seconds
        return [era for era, since in self._unanswered_since.items() if since < horizon]

    def reserve(self, name: Name, size: int, patience: float) -> Value | None:
        if size > self.capacity * BLOCK_SIZE:
            return None
        for era in self.silent_eras(patience):
            self.space.set_silent(era, True)
        self._claim_timeout = patience
        return self.index.reserve(name, size)

    def tend(self) -> None:
        """Called a few times a second."""
        self.worker.count("cache_evictions", self.index.evictions - self._evictions_counted)
        self._evictions_counted = self.index.evictions
        self.index.drop(self.space.empty)
        for era in self._unanswered_since.keys() - self.space.blocks.keys():
            self._end_silence(era)
        for era in self.space.blocks.keys() - self._tasks.keys():
            self._start(era, self._probe(era))
        if "claim" not in self._tasks and (self._wants_to_grow or self.silent_eras(ABANDON_DEVICE_AFTER)):
            self._start("claim", self._try_claim())

    async def answer_release_requests(self) -> None:
        async for request in aio.Worker(self.worker).release_requests():
            self._answer(request)

    def _answer(self, request: ReleaseRequest) -> None:
        log.info("giving back %d of %d blocks, as asked", request.amount, self.space.block_count)
        if claims := set(request.claims):
            held = (pair for era in self.space.blocks.values() for pair in era.items())
            self.index.evict_blocks(block for block, claim in held if claim.id in claims)
        else:
            self._shrink(request.amount)
        if not request.to_defragment:  # or the next sets would take back what was asked for
            self._ceiling = (self.space.block_count, time.monotonic() + STAY_SMALL_FOR)

    def _shrink(self, blocks: int) -> None:
        if blocks > 0:
            self.index.evict_blocks(self.index.coldest_blocks()[:blocks])

    def _most_blocks(self) -> int:
        ceiling, until = self._ceiling
        return min(self.capacity, ceiling) if time.monotonic() < until else self.capacity

    def _grow(self) -> bool:
        count = self.space.usable_blocks
        if count >= self._most_blocks():
            return False
        if self._claims_fail:
            self._wants_to_grow = True
            return False
        try:
            claim = self.worker.claim(timeout=self._claim_timeout)
            block = Block(*claim._permit(0))
            if block.era in self.space.silent:
                raise Unavailable("the device that grants claims has yet to answer a read")
        except Error as error:
            log.warning("cannot grow past %d blocks: %s", count, error)
            self._claims_fail = self._wants_to_grow = True
            return False
        self.space.add(block, claim)
        return True

    async def _try_claim(self) -> None:
        self._wants_to_grow = False
        try:
            async with await aio.Worker(self.worker).claim(timeout=1) as claim:
                _, _, working_era = claim.blocking._permit(0)
        except Error:
            return
        self._claims_fail = False
        for era in self.silent_eras(ABANDON_DEVICE_AFTER):
            if era != working_era:
                self._lose(era, "its device has stopped answering")

    async def _probe(self, era: int) -> None:
        """Nothing tells a worker of a fence but an access, and the keeper makes no others."""
        if era not in self.space.blocks:
            return
        claim: Claim = next(iter(self.space.blocks[era].values()))
        self._unanswered_since.setdefault(era, time.monotonic())
        try:
            await aio.Claim(claim).read(0, 1, timeout=1)
        except Unavailable:
            return
        except (Fenced, NotOwner) as error:
            self._lose(era, str(error))
        self._end_silence(era)

    def _end_silence(self, era: int) -> None:
        self._unanswered_since.pop(era, None)
        if era in self.space.silent:
            self.space.set_silent(era, False)
            self._shrink(self.space.usable_blocks - self._most_blocks())  # others have taken their place

    def _lose(self, era: int, why: str) -> None:
        blocks = self.space.blocks.get(era, {})
        log.warning("lost %d blocks: %s", len(blocks), why)
        self.index.drop(blocks)

    def _start(self, name: object, work: Coroutine[Any, Any, None]) -> None:
        self._tasks[name] = asyncio.create_task(work)
        self._tasks[name].add_done_callback(lambda _: self._tasks.pop(name))
