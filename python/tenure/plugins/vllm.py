"""A secondary tier for vLLM's `TieringOffloadingSpec`, which loads it by `module_path`."""

from __future__ import annotations

import dataclasses
import functools
import inspect
import itertools
import sys
import time
from collections import OrderedDict
from collections.abc import Callable, Collection, Iterable
from concurrent.futures import Future, wait
from typing import Any

from vllm.v1.kv_offload.base import LookupResult, RequestOffloadingContext  # type: ignore[import]
from vllm.v1.kv_offload.file_mapper import FileMapper  # type: ignore[import]
from vllm.v1.kv_offload.tiering.base import JobResult, SecondaryTierManager  # type: ignore[import]

from tenure._threads import Threads, call_in_forked_children
from tenure.cache import _options
from tenure.plugins import (
    cache_options,
    check_names,
    describe,
    digest,
    log,
    thread_count,
    weights_namespace,
)
from tenure.plugins.lookups import Lookups, SharedLookups
from tenure.plugins.prompts import REMEMBERED, PromptCache
from tenure.plugins.settings import is_called_by, of_callers
from tenure.plugins.vllm_settings import Engine

# vLLM repeats a load at every step for as long as the lookup hits, so after a failed one it misses this long.
_MISS_AFTER_FAILURE = 10.0
# What a job calls its places in the primary tier, since vLLM's pull request 52615 and before it.
_PLACES = ("chunk_ids", "block_ids")
# A reset reaches drain_jobs() through all of these. One is enough, should vLLM rename the others.
_RESETS = ("_reset_caches", "reset_prefix_cache", "reset_cache")
_CONFIGS = ("vllm_config", "kv_cache_config")  # which only some versions give to a tier
_MOST_REQUESTS = 4096  # that are remembered, should vLLM not say when they finish


_Move = Callable[[list[bytes], list[memoryview], list[bytes]], list[bool]]


@dataclasses.dataclass
class _Request:
    began: float = 0.0
    positions: dict[bytes, int] = dataclasses.field(default_factory=dict)  # of the keys seen, in its prompt

    def note(self, keys: Iterable[bytes]) -> None:
        for key in keys:
            self.positions.setdefault(key, len(self.positions))


class TenureTier(SecondaryTierManager):  # type: ignore[misc]
    """The tier's config must hold `namespace`. It may hold `kv_cache_layout`, `num_workers` and the options
    of `Cache`.

    vLLM calls it from its scheduler's thread alone, which no call but drain_jobs() may hold up.
    """

    def __init__(
        self,
        offloading_spec: Any,
        primary_kv_view: memoryview,
        tier_type: str,
        namespace: str | None = None,
        num_workers: int | str | None = None,
        kv_cache_layout: str | None = None,
        **options: Any,
    ) -> None:
        _check_jobs()
        inherited = inspect.signature(super().__init__).parameters
        vllms = {name: options.pop(name) for name in inherited if name in options}
        check_names(options, ["num_workers", "kv_cache_layout"], "the tier's config")
        threads, order = thread_count(num_workers), _options.text("kv_cache_layout", kv_cache_layout)
        super().__init__(offloading_spec, primary_kv_view, tier_type, **vllms)
        self._chunk_bytes = primary_kv_view.nbytes // len(primary_kv_view)
        self._memory = primary_kv_view.cast("B")
        weights = weights_namespace(namespace, "the tier's config")
        self._format = digest(weights, self._chunk_bytes, _layout(offloading_spec, order))
        self._engine = Engine(
            *(getattr(offloading_spec, name, None) or of_callers(name) for name in _CONFIGS)
        )
        self._cache = PromptCache(namespace=weights, **cache_options(options))
        shared = _options.flag("shared", cache_options(options).get("shared", False))
        self._lookups = (SharedLookups if shared else Lookups)(self._cache)
        self._failed: dict[bytes, float] = {}  # until when; its threads change it one key at a time
        self._missed: OrderedDict[bytes, bool] = (
            OrderedDict()
        )  # counted, and not stored since; changed likewise
        self._requests: OrderedDict[str, _Request] = OrderedDict()
        # Requests wait for loads, so these never queue behind stores.
        self._loaders = Threads(threads, "tenure-vllm-load")
        self._storers = Threads(threads, "tenure-vllm-store")
        self._jobs: set[Future[Any]] = set()
        call_in_forked_children(self._forget_parent)

    def lookup(self, key: bytes, req_context: Any = None) -> Any:
        request = self._note(req_context, [key])
        key = self._prefix() + key
        found = key not in self._failed and self._lookups.has(key, request.began)
        if found is None:
            return LookupResult.RETRY
        if not found:
            self._count_miss(key)
            return LookupResult.MISS
        return LookupResult.HIT

    def touch(self, keys: Collection[bytes], req_context: Any = None) -> None:
        self._note(req_context, keys)
        prefix = self._prefix()
        self._lookups.touch([prefix + key for key in keys])

    def submit_store(self, job_metadata: Any) -> None:
        self._submit(self._storers, self._store, job_metadata)

    def submit_load(self, job_metadata: Any) -> None:
        self._submit(self._loaders, self._load, job_metadata)

    def get_finished_jobs(self) -> list[Any]:
        """vLLM calls this at every step."""
        self._lookups.end_step()
        for key, until in self._failed.copy().items():
            if until < time.monotonic():
                self._failed.pop(key, None)
        finished = {job for job in self._jobs if job.done()}
        self._jobs -= finished
        return [job.result() for job in finished]

    def has_pending_work(self) -> bool:
        return bool(self._jobs) or self._lookups.are_pending()

    def on_new_request(self, req_context: Any) -> Any:
        return RequestOffloadingContext()

    def on_request_finished(self, req_context: Any) -> None:
        self._requests.pop(getattr(req_context, "req_id", ""), None)

    def drain_jobs(self) -> None:
        """This is all that a tier hears of a reset, which is how vLLM follows an update of its weights."""
        wait(self._jobs)
        if is_called_by(*_RESETS):
            self._engine.forget_weights()

    def shutdown(self) -> None:
        self._loaders.shutdown()
        self._storers.shutdown()
        self._lookups.close()
        self._jobs.clear()
        self._cache.close()
        self._memory.release()  # or vLLM could not unmap its memory

    def _prefix(self) -> bytes:
        return _joined(self._format, self._engine.name())

    def _forget_parent(self) -> None:
        self._jobs.clear()

    def _note(self, context: Any, keys: Iterable[bytes]) -> _Request:
        if (name := getattr(context, "req_id", None)) is None:
            return _Request()
        request = self._requests.get(name) or self._requests.setdefault(name, _Request(time.monotonic()))
        if len(self._requests) > _MOST_REQUESTS:
            self._requests.popitem(last=False)
        request.note(keys)
        return request

    def _submit(self, threads: Threads, move: _Move, job: Any) -> None:
        context = getattr(job, "req_context", None)
        seen = self._note(context, job.keys).positions
        # vLLM's own list also has the chunks that it found in a nearer tier, and so never looked up here.
        positions = dict(getattr(context, "_offload_key_positions", None) or seen)
        self._jobs.add(threads.submit(self._run, move, job, positions, self._prefix()))

    def _count_miss(self, key: bytes) -> None:
        """Once, though vLLM asks again at every step while the request waits."""
        if key not in self._missed:
            self._missed[key] = True
            self._cache.count_misses(1)
        if len(self._missed) > REMEMBERED:
            self._missed.popitem(last=False)

    def _store(self, given: list[bytes], views: list[memoryview], before: list[bytes]) -> list[bool]:
        """A key is a hash of its tokens, so a chunk that is there already need not be written again."""
        chunks = dict(zip(given, views, strict=True))
        there = self._cache.touch_many(chunks)
        keys = [key for key, found in zip(chunks, there, strict=True) if not found or key in self._failed]
        # vLLM looks no further than a prompt's first miss. The others show only here, once computed.
        self._cache.count_misses(sum(not self._missed.pop(key, False) for key in keys))
        stored = self._cache.store(keys, [chunks[key] for key in keys], before)
        for key in itertools.compress(keys, stored):
            self._failed.pop(key, None)
        self._lookups.note_stored([*itertools.compress(keys, stored)])
        if any(there):
            self._cache.find([*chunks], before)
        return stored

    def _load(self, keys: list[bytes], views: list[memoryview], before: list[bytes]) -> list[bool]:
        loaded = [False] * len(keys)
        try:
            loaded = self._cache.load(keys, views, before)
            return loaded
        finally:
            for key, done in zip(keys, loaded, strict=True):
                if not done:
                    self._failed[key] = time.monotonic() + _MISS_AFTER_FAILURE

    def _run(self, move: _Move, job: Any, positions: dict[bytes, int], prefix: bytes) -> Any:
        began, size = time.monotonic(), self._chunk_bytes
        try:
            places = getattr(job, _PLACES[0] if hasattr(job, _PLACES[0]) else _PLACES[1])
            # vLLM gives a store's keys as a set.
            chunks = sorted(zip(job.keys, places, strict=True), key=lambda each: positions.get(each[0], 0))
            keys, starts = [key for key, _ in chunks], (int(place) * size for _, place in chunks)
            views = [self._memory[at : at + size] for at in starts]
            first = positions.get(keys[0], 0) if keys else 0
            before = sorted((at, prefix + key) for key, at in positions.items() if at < first)
            moved = move([prefix + key for key in keys], views, [key for _, key in before])
        except Exception:  # vLLM would keep the job's chunks for ever if it got no result
            log.exception("cannot move the chunks of vLLM's job %d", job.job_id)
            return JobResult(job_id=job.job_id, success=False)
        result = JobResult(job_id=job.job_id, success=all(moved))
        result.transfer_time, result.transfer_bytes = time.monotonic() - began, sum(moved) * size
        if move == self._load and not result.success:
            # A key may be named twice, and be evicted between its two loads.
            failed = {key for key, loaded in zip(keys, moved, strict=True) if not loaded}
            result.successful_keys = [key for key in job.keys if key not in failed]
        return result


def _check_jobs() -> None:
    """vLLM renames these freely, and a tier that could not read its jobs would start and store nothing."""
    for name in ("TransferJob", "JobMetadata"):
        kind: Any = getattr(sys.modules["vllm.v1.kv_offload.tiering.base"], name, None)
        if not dataclasses.is_dataclass(kind):
            continue
        fields = {field.name for field in dataclasses.fields(kind)}
        if not fields >= {"job_id", "keys"} or fields.isdisjoint(_PLACES):
            raise ValueError(
                f"this vLLM's {name} has {', '.join(sorted(fields))}, and the tier needs job_id, keys and "
                f"{' or '.join(_PLACES)}: upgrade Tenure, or use an earlier vLLM"
            )


@functools.lru_cache(16)  # for each lookup
def _joined(layout: str, engine: str) -> bytes:
    return digest(layout, engine).encode()


def _layout(spec: Any, stated_order: str | None) -> list[object]:
    """All that decides the order of a chunk's bytes."""
    config = getattr(spec, "config", None)
    if config and not (stated_order or getattr(config, "kv_cache_layout", None)):
        raise ValueError(
            "this vLLM does not say how it orders KV in a block, so a server with another order might read "
            'its chunks: add "kv_cache_layout" to the config of the tier, and name in it the layout and the '
            "attention backend that this server uses"
        )
    # What vLLM's own file tier goes by: the model's name, KV type, groups and ranks.
    files = FileMapper.from_offloading_spec(root_dir="", offloading_spec=spec)
    return [
        files.get_run_config(),
        files.rank,
        stated_order,
        describe(config, "kv_cache_layout", "canonical_layout", "replicated_layout"),
        describe(getattr(config, "cache", None), "blocks_per_chunk"),
        # The model runners order bytes differently. The config shows which one runs only for some models.
        describe(getattr(config, "parallel", None), "is_parallelism_agnostic"),
    ]
