"""A native connector for LMCache, to be loaded by its `native_plugin` L2 adapter."""

from __future__ import annotations

import base64
import contextlib
import functools
import hashlib
import itertools
import json
import os
import re
import sys
import threading
import weakref
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path
from typing import Any

from tenure import Error
from tenure._native import MAX_CACHE_KEY_BYTES
from tenure._threads import Threads, call_in_forked_children
from tenure.cache import Key, _options
from tenure.plugins import (
    cache_options,
    check_names,
    log,
    thread_count,
    weights_namespace,
)
from tenure.plugins.prompts import PromptCache

# The future's id; whether the whole batch succeeded; why not; and each key's outcome, except for a set.
Completion = tuple[int, bool, str, list[bool] | None]
_Outcome = tuple[bool, str, list[bool] | None]

ENGINE_TAG = "tenure"  # which `lmcache_vllm` adds
_OWN_OPTIONS = ("num_workers", "no_adapters", "namespace_per_salt", "untagged_keys")
_UNTAGGED = (
    "an engine's keys do not name its settings, so it could get the KV of another RoPE scaling or adapter: "
    "start vLLM with the connector TaggingConnector from tenure.plugins.lmcache_vllm, or if all engines of "
    'this namespace compute the same KV, add "untagged_keys": true to adapter_params'
)
_RANK_AND_GROUP = re.compile(r"@[0-9a-f]{8}@(?:[0-9a-f]{1,7}@)?")
_MOST_OPEN = 256  # of the salts' namespaces. One that is closed keeps its values

_os: Any = os  # Debian 12's mypy knows nothing of eventfd


class _Ranks:
    """Each model's ranks and groups of layers, as far as keys have shown them. LMCache stores them apart."""

    def __init__(self) -> None:
        self._by_model: dict[str, dict[str, None]] = {}

    def note(self, keys: list[str]) -> None:
        for key in keys:
            if isinstance(key, str) and (found := _RANK_AND_GROUP.search(key)):
                self._by_model.setdefault(key[: found.start()], {})[found[0]] = None

    def keys_of(self, chunks: list[Key], _: Key) -> list[list[Key]]:
        def keys(tokens: Key) -> list[Key]:
            model, _, rest = tokens.partition("@") if isinstance(tokens, str) else ("", "", "")
            return [_short(model + rank + rest) for rank in [*self._by_model.get(model, ())]] or [tokens]

        return [*map(keys, chunks)]


class _Salts:
    """Each salt's cache. Opening one waits for a pool in trouble, so after a failure no batch waits for that:
    those of new salts miss, and have a thread try again until it succeeds.
    """

    def __init__(self, open_cache: Callable[[str], PromptCache]) -> None:
        self._open_cache = open_cache
        self._open: weakref.WeakValueDictionary[str, PromptCache] = weakref.WeakValueDictionary()
        self._keep = functools.lru_cache(_MOST_OPEN)(lambda cache: None)
        self._opener = Threads(1, "tenure-lmcache-open")
        self._is_failing = False
        self._attempt: Future[Any] | None = None
        call_in_forked_children(self._forget_parent)

    def cache_of(self, salt: str) -> PromptCache | None:
        if cache := self._open.get(salt):
            self._keep(cache)
            return cache
        if not self._is_failing:
            return self._try_to_open(salt)
        if self._attempt is None or self._attempt.done():
            self._attempt = self._opener.submit(self._try_to_open, salt)
        return None

    def close(self) -> None:
        self._opener.shutdown()
        self._attempt = None
        self._keep.cache_clear()

    def _try_to_open(self, salt: str) -> PromptCache | None:
        try:
            opened = self._open_cache(salt)
        except Error as error:
            if not self._is_failing:
                log.warning("cannot open the namespace of a cache salt: %s", error)
            self._is_failing = True
            return None
        self._is_failing = False
        self._keep(cache := self._open.setdefault(salt, opened))
        return cache

    def _forget_parent(self) -> None:
        self._attempt = None


class Connector:
    """`options` are those of `Cache`. A batch's buffers are in use until its completion is ready.

    With `namespace_per_salt`, a key that has a cache salt goes to the namespace NAMESPACE/SALT.
    """

    def __init__(
        self,
        num_workers: int | str | None = None,
        namespace: str | None = None,
        no_adapters: bool | str | None = None,
        namespace_per_salt: bool | str | None = None,
        untagged_keys: bool | str | None = None,
        **options: Any,
    ) -> None:
        check_names(options, _OWN_OPTIONS, "adapter_params")
        weights, threads = weights_namespace(namespace, "adapter_params"), thread_count(num_workers)
        if not _is_on("no_adapters", no_adapters) and _keys_ignore_adapters():
            raise ValueError(
                "this LMCache's keys ignore LoRA adapters, so their requests would get each other's KV: "
                'upgrade LMCache to 0.5.8 or later, or if no request has one, add "no_adapters": true to '
                "adapter_params"
            )
        by_salt = _is_on("namespace_per_salt", namespace_per_salt)
        # Only in LMCache's server do the keys come from engines. Any other program answers for its own.
        self._needs_tag = not _is_on("untagged_keys", untagged_keys) and "lmcache" in sys.modules
        self._complain = functools.cache(log.error)  # once
        self._ranks = _Ranks()
        open_cache = functools.partial(PromptCache, _tokens_of, self._ranks.keys_of, **cache_options(options))
        self._cache = open_cache(namespace=weights)
        self._salts = (
            _Salts(lambda salt: open_cache(namespace=_short(f"{weights}/{salt}"))) if by_salt else None
        )
        self._threads = Threads(threads, "tenure-lmcache")
        self._ids = itertools.count(1)
        self._lock = threading.Lock()  # guards the next two
        self._ready: list[Completion] = []
        self._bell = _new_bell()
        call_in_forked_children(self._forget_parent)

    def event_fd(self) -> int:
        """Readable while drain_completions() has something to return."""
        return self._bell

    def submit_batch_get(self, keys: list[str], memoryviews: list[memoryview]) -> int:
        wanted, views = list(keys), list(memoryviews)

        def get() -> _Outcome:
            loaded = self._in_namespaces(PromptCache.load, self._tagged(wanted), views)
            # Some versions of LMCache ignore the list, and take success to mean that every buffer was filled.
            return *_verdict(loaded.count(False), "found"), loaded

        return self._submit(get)

    def submit_batch_set(self, keys: list[str], memoryviews: list[memoryview]) -> int:
        given, views = list(keys), list(memoryviews)

        def store() -> _Outcome:
            stored = self._in_namespaces(PromptCache.store, self._tagged(given), views)
            return *_verdict(stored.count(False), "stored"), None

        return self._submit(store)

    def submit_batch_exists(self, keys: list[str]) -> int:
        wanted = list(keys)

        def exists(cache: PromptCache, some: list[Key]) -> list[bool]:
            # LMCache loads what it has looked up, so those values should be the last to be evicted.
            found = cache.find(some)
            cache.count_misses(found.count(False))
            return found

        return self._submit(lambda: (True, "", self._in_namespaces(exists, self._tagged(wanted))))

    def submit_batch_delete(self, keys: list[str]) -> int:
        unwanted = list(keys)

        def delete() -> _Outcome:
            found = self._in_namespaces(PromptCache.delete_many, unwanted, failed=None)
            # LMCache lowers its count of usage only for True, so that is said of an evicted key too.
            return *_verdict(found.count(None), "deleted"), [each is not None for each in found]

        return self._submit(delete)

    def drain_completions(self) -> list[Completion]:
        with self._lock:
            ready, self._ready = self._ready, []
            with contextlib.suppress(OSError):  # not rung, or closed
                _os.eventfd_read(self._bell)
        return ready

    def close(self) -> None:
        """Waits for the batches that have begun, and drops the rest."""
        self._threads.shutdown()
        if self._salts:
            self._salts.close()
        self._cache.close()
        with self._lock:
            self._ready = []
            if self._bell >= 0:
                os.close(self._bell)
            self._bell = -1

    def _tagged(self, keys: list[str]) -> list[str]:
        if self._needs_tag and not all(_has_engine_tag(key.rpartition("@")[2]) for key in keys):
            self._complain(_UNTAGGED)
            raise ValueError(_UNTAGGED)
        return keys

    def _in_namespaces(
        self,
        call: Callable[..., list[Any]],
        keys: list[str],
        *views: list[memoryview],
        failed: bool | None = False,
    ) -> list[Any]:
        """Calls it for each salt's keys and their buffers, and returns the outcomes in the keys' order."""
        self._ranks.note(keys)
        if not self._salts or any(len(each) != len(keys) for each in views):  # the call refuses the latter
            return call(self._cache, [*map(_short, keys)], *views)
        places: dict[str, list[int]] = {}
        for at, key in enumerate(keys):
            places.setdefault(_salt_of(key), []).append(at)
        outcomes: dict[int, Any] = {}
        for salt, some in places.items():
            if cache := self._salts.cache_of(salt) if salt else self._cache:
                own = [_short(keys[at]) for at in some], *([each[at] for at in some] for each in views)
                outcomes.update(zip(some, call(cache, *own), strict=True))
        return [outcomes.get(at, failed) for at in range(len(keys))]

    def _forget_parent(self) -> None:
        self._lock, self._ready = threading.Lock(), []
        if self._bell >= 0:  # the program may have its number
            own = _new_bell()
            os.dup2(own, self._bell, inheritable=False)
            os.close(own)

    def _submit(self, batch: Callable[[], _Outcome]) -> int:
        future_id = next(self._ids)
        self._threads.submit(self._run, future_id, batch)
        return future_id

    def _run(self, future_id: int, batch: Callable[[], _Outcome]) -> None:
        try:
            outcome = batch()
        except Exception as error:  # a bad key or buffer; LMCache would wait for ever without a completion
            outcome = (False, str(error), None)
        with self._lock:
            self._ready.append((future_id, *outcome))
            _os.eventfd_write(self._bell, 1)


def _is_on(name: str, flag: object) -> bool:
    return flag is not None and _options.flag(name, flag)


@functools.lru_cache(1024)
def _has_engine_tag(tags: str) -> bool:
    """They are a key's last field, as JSON in base 64."""
    try:
        return tags.startswith("x1-") and ENGINE_TAG in json.loads(base64.urlsafe_b64decode(tags[3:] + "=="))
    except (ValueError, TypeError):
        return False


def _keys_ignore_adapters() -> bool:
    """LMCache's part in the engine tags them. It is read and not imported, since it may need vLLM."""
    folders = getattr(sys.modules.get("lmcache"), "__path__", [])
    sources = [file.read_bytes() for folder in folders for file in Path(folder).glob("integration/vllm/*.py")]
    return bool(sources) and not any(b"lmcache.tag.lora" in source for source in sources)


def _short(key: Key) -> Key:
    """LMCache's keys hold tags of any length. No text begins with this byte, so no other key is the same."""
    whole = key.encode(errors="surrogatepass") if isinstance(key, str) else b""
    return key if len(whole) <= MAX_CACHE_KEY_BYTES else b"\xff" + hashlib.sha256(whole).digest()


def _tokens_of(key: Key) -> Key:
    """A key is the model, the rank, perhaps a group of layers, and then the hash of the tokens."""
    return _RANK_AND_GROUP.sub("@", key, 1) if isinstance(key, str) else key


def _salt_of(key: str) -> str:
    """It follows the hash of the tokens, and tags may follow it."""
    return [*str(_tokens_of(key)).split("@"), "", ""][2]


def _new_bell() -> int:
    return int(_os.eventfd(0, _os.EFD_NONBLOCK | _os.EFD_CLOEXEC))


def _verdict(failures: int, done: str) -> tuple[bool, str]:
    return failures == 0, f"{failures} of the batch's values were not {done}" if failures else ""
