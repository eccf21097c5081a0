"""A HiCache storage backend for SGLang, to be loaded as its `dynamic` backend."""

from __future__ import annotations

import contextlib
import ctypes
import importlib
import itertools
import threading
import time
from collections.abc import Callable
from typing import Any, NamedTuple

from sglang.srt.mem_cache import hicache_storage  # type: ignore[import]

from tenure import Unavailable
from tenure._types import Buffer
from tenure.cache import _options
from tenure.plugins import (
    cache_options,
    check_names,
    describe,
    digest,
    log,
    weights_namespace,
)
from tenure.plugins.prompts import REMEMBERED, PromptCache
from tenure.plugins.sglang_settings import Server
from tenure.plugins.stages import Stages

Tensor = Any  # torch.Tensor, of which only a few methods are needed

_KV = "kv"  # SGLang's name for the main pool
_FULL_BATCH = getattr(hicache_storage, "STORAGE_BATCH_SIZE", 128)  # pages
_LONGEST_GUESS = 4 * _FULL_BATCH  # pages
_CLEAR_WITHIN = 10.0  # seconds, which outlast a device's restart
_PREFIX = 2 * len(digest())  # of each key: the layout and the pool's format
# Which of these exist depends on SGLang's version, and on the kind of attention.
_CONFIG_FIELDS = ("pp_size", "attn_cp_size")
_POOL_FIELDS = (
    *("layout", "page_size", "size_per_token", "layer_num", "start_layer", "end_layer", "storage_format_tag"),
    *("head_num", "head_group_num", "head_dim", "v_head_dim", "kv_lora_rank", "qk_rope_head_dim"),
    *("temporal_dtype", "temporal_state_shape", "conv_state_shapes"),
    *("dcp_size", "dsa_kv_cache_store_fp8"),
)
_OWN_OPTIONS = ("interface_v1", "kv_cache_dtype", "no_adapters_or_salts")
# How the names begin that SGLang itself reads in the extra config.
_SGLANGS_OPTIONS = ("backend_name", "module_path", "class_name", "tp_lcm_size", "prefetch_", "hicache_")


class _Rank(NamedTuple):
    tensor: int
    context: int


class Storage(hicache_storage.HiCacheStorage):  # type: ignore[misc]
    """`extra_config` must hold `namespace`, and may hold `kv_cache_dtype`, `no_adapters_or_salts` and the
    options of `Cache`.
    """

    def __init__(self, storage_config: Any, kwargs: dict[str, Any] | None = None) -> None:
        extra = storage_config.extra_config or {}
        names = [name for name in extra if not str(name).startswith(_SGLANGS_OPTIONS)]
        check_names(names, _OWN_OPTIONS, "the extra config", shared=True)
        given = {name: value for name, value in extra.items() if value is not None}
        direct = _options.flag("interface_v1", given.get("interface_v1", True))
        unsalted = _options.flag("no_adapters_or_salts", given.get("no_adapters_or_salts", False))
        stated_type = _options.text("kv_cache_dtype", given.get("kv_cache_dtype"))
        self._config = storage_config
        self._stated_types = [stated_type, getattr(storage_config, "kv_cache_dtype", None)]
        namespace = weights_namespace(extra.get("namespace"), "the extra config")
        tokens_alone = _hashes_tokens_alone()
        if tokens_alone and not unsalted:
            raise ValueError(
                "this SGLang's storage keys ignore LoRA adapters and cache salts, so requests would get each "
                "other's pages: upgrade SGLang, or if no request has either, add "
                '"no_adapters_or_salts": true to the extra config'
            )
        # SGLang reads this once its backend exists. It spares each page a copy through a tensor.
        extra["interface_v1"] = int(direct)
        # SGLang's key says nothing of the model, so whatever else decides a page's bytes must be added to it.
        model, sizes = (namespace, storage_config.model_name), describe(storage_config, *_CONFIG_FIELDS)
        self._server = Server()
        self._layout = digest(*model, sizes, direct, tokens_alone)
        self._rank = _Rank(*(getattr(storage_config, each, 0) or 0 for each in ("tp_rank", "attn_cp_rank")))
        self._stage = getattr(storage_config, "pp_rank", None)
        self._cache = PromptCache(
            lambda key: key[_PREFIX:], self._keys_of, namespace=namespace, **cache_options(extra)
        )
        self._stages = Stages(self._cache)
        is_shared = _options.flag("shared", given.get("shared", False))
        self._sees_all_stages = is_shared or self._server.arguments.get("nnodes", 1) == 1
        # An SGLang that lacks that interface passes tensors, whatever the option says.
        self._direct = direct and hasattr(hicache_storage.HiCacheStorage, "batch_set_v1")
        self._unfinished = threading.local()  # by pool: the last call's kind, prefix and prompt
        self._latest = threading.local()  # with which pages the thread's latest stores ended
        self._pools: dict[str, Any] = {}
        self._formats: dict[str, dict[_Rank, str]] = {}  # by pool; a part of each of its keys
        self._starts_for: tuple[str, dict[_Rank, dict[str, str]]] = "", {}  # one name of the server's
        self._kinds: dict[str, str] = {}  # by pool; its name in the stages' notes
        self._pipeline = ""  # what all stages' formats have in common

    def register_mem_pool_host(self, mem_pool_host: Any) -> None:
        """Takes one host pool, or a `HostPoolGroup`, which says nothing of its members' types itself."""
        super().register_mem_pool_host(mem_pool_host)
        if anchor := getattr(mem_pool_host, "anchor_entry", None):
            self._register(_KV, anchor.host_pool, anchor.device_pool)
            for entry in mem_pool_host.entries:
                self._register(entry.name, entry.host_pool, entry.device_pool)
        else:
            self._register(_KV, mem_pool_host)

    def register_mem_host_pool_v2(self, host_pool: Any, host_pool_name: str) -> None:
        self._register(host_pool_name, host_pool)

    def batch_exists_v2(self, keys: list[str], pool_transfers: Any = None, extra_info: Any = None) -> Any:
        """Finds each prefix of `keys` that has its KV pages, and what every other pool needs to resume."""
        kv_pages = self._leading_pages(keys, extra_info)
        lengths = set(range(1, kv_pages + 1))
        longest = {_KV: kv_pages}
        for transfer in pool_transfers or []:
            window = max(1, len(transfer.keys or [])) if transfer.hit_policy == "trailing_pages" else kv_pages
            whole, run = set(), 0
            for length, found in enumerate(self._find(transfer.name, keys[:kv_pages], extra_info), 1):
                run = run + 1 if found else 0
                if run >= min(window, length):
                    whole.add(length)
            longest[transfer.name] = max(whole, default=0)
            lengths &= whole  # a state that lies at a longer prefix is of no use to a shorter one
        usable = max(lengths, default=0)
        self._cache.count_misses(len(keys) - usable)
        result = hicache_storage.PoolTransferResult(usable, longest)
        result.restorable_prefix_pages = sorted(lengths)  # ranks choose a length that all of them have
        return result

    def batch_get_v2(self, transfers: list[Any], extra_info: Any = None) -> dict[str, list[bool]]:
        return {
            t.name: self._move(self._cache.load, t.name, t.keys or [], t.host_indices, extra_info)
            for t in transfers
        }

    def batch_set_v2(self, transfers: list[Any], extra_info: Any = None) -> dict[str, list[bool]]:
        return {
            t.name: self._move(self._store_other, t.name, t.keys or [], t.host_indices, extra_info)
            for t in transfers
        }

    def batch_get_v1(self, keys: list[str], host_indices: Tensor, extra_info: Any = None) -> list[bool]:
        return self._move(self._cache.load, _KV, keys, host_indices, extra_info)

    def batch_set_v1(self, keys: list[str], host_indices: Tensor, extra_info: Any = None) -> list[bool]:
        return self._move(self._store_kv, _KV, keys, host_indices, extra_info)

    def get(self, key: str, target_location: Tensor = None, target_sizes: Any = None) -> Tensor | None:
        return self.batch_get([key], [target_location])[0]

    def batch_get(
        self, keys: list[str], target_locations: Any = None, target_sizes: Any = None
    ) -> list[Tensor | None]:
        found = self._cache.load(self._keys(_KV, keys), [*map(_memory_of, target_locations)])
        return [target if hit else None for hit, target in zip(found, target_locations, strict=True)]

    def set(
        self, key: str, value: Tensor = None, target_location: Any = None, target_sizes: Any = None
    ) -> bool:
        return self.batch_set([key], [value])

    def batch_set(
        self, keys: list[str], values: Any = None, target_locations: Any = None, target_sizes: Any = None
    ) -> bool:
        pages = [value.contiguous() for value in values]  # kept until the stores are over
        stored = self._cache.store(self._keys(_KV, keys), [*map(_memory_of, pages)])
        self._announce_stage()
        return all(stored)

    def exists(self, key: str) -> bool:
        return self.batch_exists([key]) == 1

    def batch_exists(self, keys: list[str], extra_info: Any = None) -> int:
        """How many exist, from the first on."""
        usable = self._leading_pages(keys, extra_info)
        self._cache.count_misses(len(keys) - usable)
        return usable

    def clear(self) -> None:
        """SGLang takes anything but an exception for a success."""
        end = time.monotonic() + _CLEAR_WITHIN
        while not self._cache.clear():
            if time.monotonic() >= end:
                raise Unavailable(
                    "the cache was not cleared, so its pages may still be loaded: see `tenure health`, and "
                    "then clear it again"
                )
            time.sleep(0.05)

    def close(self) -> None:
        self._cache.close()

    def _register(self, name: str, pool: Any, device_pool: Any = None) -> None:
        if self._pools.get(name) is pool:
            return
        # The host pool's own type is uint8 for every kind of fp8.
        holders = (pool, device_pool, getattr(pool, "device_pool", None))
        types = {
            str(kind) for kind in (*(getattr(each, "dtype", None) for each in holders), *self._stated_types)
        }
        types -= {"None", "auto"}
        has_bytes = getattr(pool, "size_per_token", None) != 0
        if has_bytes and all("uint8" in kind for kind in types):
            raise ValueError(
                f'cannot tell which type the host pool "{name}" holds, so a server with another might read '
                'its pages: add "kv_cache_dtype" to the extra config, with the type that this server uses'
            )
        if has_bytes and name == _KV and self._direct and not hasattr(pool, "get_page_buffer_meta"):
            raise ValueError(
                "this SGLang's host pool has no get_page_buffer_meta, so no page could be moved directly: "
                'add "interface_v1": 0 to the extra config'
            )
        # Latent attention is the same on every rank. Heads and Mamba states are divided among them.
        divided = name == "mamba" or (name != _KV and hasattr(pool, "head_num"))
        if divided and name != "mamba" and self._config.is_mla_model and self._config.tp_size > 1:
            raise ValueError(
                f'the host pool "{name}" differs between ranks, but for an MLA model SGLang stores only rank '
                "0's, so no prompt would ever hit: use a draft model with MLA too, or none"
            )
        tensor_ranks, context_ranks = (
            getattr(self._config, each, 1) or 1 for each in ("tp_size", "attn_cp_size")
        )
        dcp_rank, dcp_size = (getattr(pool, each, 0) or 0 for each in ("dcp_rank", "dcp_size"))
        ranks = {self._rank, *map(_Rank._make, itertools.product(range(tensor_ranks), range(context_ranks)))}
        self._formats[name] = {
            rank: digest(
                name,
                None if name == _KV else self._formats.get(_KV, {}).get(rank),
                type(pool).__name__,
                sorted(types),
                describe(pool, *_POOL_FIELDS),
                # Neighbouring ranks take turns at the tokens.
                (dcp_rank + rank.tensor - self._rank.tensor) % dcp_size if dcp_size else dcp_rank,
                (rank.tensor, tensor_ranks) if divided else None,
            )
            for rank in sorted(ranks)
        }
        self._starts_for = "", {}
        self._pools[name] = pool
        self._kinds[name] = name + str(getattr(pool, "temporal_dtype", ""))
        if name == _KV:
            shape = describe(pool, "layout", "page_size", "dcp_rank", "dcp_size")
            self._pipeline = digest(sorted(types), shape)

    def _layout_of(self, stage: object, rank: _Rank | None = None) -> str:
        tensor, context = rank or self._rank
        heads = None if self._config.is_mla_model else (tensor, self._config.tp_size)
        return digest(self._layout, self._server.name(), str(stage), heads, context)

    def _starts(self) -> dict[_Rank, dict[str, str]]:
        """How the keys begin, for each rank of this stage and each pool."""
        known_for, starts = self._starts_for
        if (server := self._server.name()) != known_for:
            starts = {}
            for name, formats in self._formats.items():
                for rank, kind in formats.items():
                    starts.setdefault(rank, {})[name] = self._layout_of(self._stage, rank) + kind
            self._starts_for = server, starts
        return starts

    @property
    def _prefixes(self) -> dict[str, str]:
        return self._starts().get(self._rank, {})

    def _keys_of(self, pages: list[str], like: str) -> list[list[str]]:
        starts = [*dict.fromkeys(start for pools in self._starts().values() for start in pools.values())]
        if like[:_PREFIX] not in starts:
            starts = self._stages.beside(like[:_PREFIX])
        return [[start + page for start in starts] for page in pages]

    def _announce_stage(self) -> None:
        if self._stage:
            note = {self._kinds[name]: prefix for name, prefix in self._prefixes.items()}
            self._stages.announce(self._layout_of(self._stage) + self._pipeline, note)

    def _prefixes_for(self, extra_info: Any) -> dict[str, str]:
        """A pipeline's first stage also asks about the others."""
        stage = (getattr(extra_info, "extra_info", None) or {}).get("pp_rank")
        if stage in (None, self._stage):
            return self._prefixes
        # Another host's private cache is out of sight, and likeliest to have what this one has.
        if not (note := self._stages.look_up(self._layout_of(stage) + self._pipeline, self._kinds.values())):
            return {} if self._sees_all_stages else self._prefixes
        return {name: note[kind] for name, kind in self._kinds.items() if kind in note}

    def _keys(self, name: str, keys: list[str]) -> list[str]:
        start = self._prefixes[name]
        return [start + key for key in keys]

    def _in_prompt(
        self, how: Callable[..., list[bool]], name: str, keys: list[str], extra_info: Any, *pages: object
    ) -> list[bool]:
        """Calls `how` with the pages before `keys`. SGLang names none if the prompt starts at the root, even
        for its later batches. Those of a transfer all come with the same empty list. Without that sign, as in
        a lookup, a call after a full batch of its kind is only guessed to continue it, and not for long.
        """
        prefixes = self._prefixes if pages else self._prefixes_for(extra_info)
        if (start := prefixes.get(name)) is None:
            return [False] * len(keys)
        own = [start + key for key in keys]
        prefix = getattr(extra_info, "prefix_keys", None)
        last_how, last_prefix, so_far = vars(self._unfinished).pop(start, (None, None, []))
        longest = REMEMBERED if prefix is not None and prefix is last_prefix else _LONGEST_GUESS
        continues = how == last_how and len(so_far) < longest
        before = [start + key for key in prefix] if prefix else so_far if continues else []
        done = how(own, *pages, before)
        if not prefix and len(keys) == _FULL_BATCH and all(done):
            vars(self._unfinished)[start] = how, prefix, before + own
        return done

    def _store_other(self, keys: list[str], pages: list[Buffer], before: list[str]) -> list[bool]:
        self._latest.other_pools_end = keys[-1][_PREFIX:] if keys else ""
        return self._cache.store(keys, pages, before)

    def _store_kv(self, keys: list[str], pages: list[Buffer], before: list[str]) -> list[bool]:
        """Where SGLang stores a prompt's other pools first, its KV joins them on their device."""
        end = vars(self._latest).pop("other_pools_end", "")
        is_new = end != getattr(self._latest, "kv_end", None)
        self._latest.kv_end = keys[-1][_PREFIX:] if keys else ""
        return self._cache.store(keys, pages, before, beside=end if is_new else "")

    def _find(self, name: str, keys: list[str], extra_info: Any = None) -> list[bool]:
        return self._in_prompt(self._cache.find, name, keys, extra_info)

    def _leading_pages(self, keys: list[str], extra_info: Any) -> int:
        return [*self._find(_KV, keys, extra_info), False].index(False)

    def _move(
        self, how: Callable[..., list[bool]], name: str, keys: list[str], indices: Tensor, extra_info: Any
    ) -> list[bool]:
        try:
            pages = _pages(self._pools[name], indices, len(keys))
            moved = self._in_prompt(how, name, keys, extra_info, pages)
            self._announce_stage()
            return moved
        except Exception:  # it would end SGLang's storage thread, which is never started again
            log.exception('cannot move pages of the host pool "%s"', name)
            return [False] * len(keys)


def _pages(pool: Any, indices: Tensor, count: int) -> list[list[Buffer]]:
    """Each page's parts, where they lie in the host pool: K and V, perhaps for each layer."""
    if (
        count == 0 or getattr(pool, "size_per_token", None) == 0
    ):  # such a pool only numbers other pools' pages
        return [[] for _ in range(count)]
    if len(indices) != count * pool.page_size:
        raise ValueError(f"{len(indices)} places in the host pool do not make {count} pages")
    parts = list(map(_memory_at, *pool.get_page_buffer_meta(indices)))
    each, odd = divmod(len(parts), count)
    if odd or not each:
        raise ValueError(f"{len(parts)} parts of the host pool do not make {count} pages")
    return [parts[start : start + each] for start in range(0, len(parts), each)]


def _hashes_tokens_alone() -> bool:
    """Each version that does has `get_hash_str` in one of two modules, and no `get_storage_hash_str`."""
    modules = [hicache_storage]
    with contextlib.suppress(ModuleNotFoundError):
        modules.append(importlib.import_module("sglang.srt.mem_cache.utils"))
    names = {name for module in modules for name in vars(module)}
    return "get_hash_str" in names and "get_storage_hash_str" not in names


def _memory_at(address: int, size: int) -> Buffer:
    return (ctypes.c_ubyte * size).from_address(address)


def _memory_of(tensor: Tensor) -> Buffer:
    """By address, because tensors lack the buffer protocol, and NumPy lacks bfloat16 and fp8."""
    if tensor.device.type != "cpu" or not tensor.is_contiguous():
        raise ValueError("a page must be a contiguous tensor in host memory")
    return _memory_at(tensor.data_ptr(), tensor.numel() * tensor.element_size())
