"""A HiCache storage backend for SGLang, to be loaded as its `dynamic` backend."""

from __future__ import annotations

import ctypes
import json
from typing import Any

from sglang.srt.mem_cache.hicache_storage import HiCacheStorage  # type: ignore[import]

from tenure._types import Buffer
from tenure.cache import Cache
from tenure.plugins import weights_namespace

Tensor = Any  # torch.Tensor, of which only a few methods are needed

_CACHE_OPTIONS = ("directory", "head", "socket", "capacity", "timeout")
# Which of these exist depends on SGLang's version, and on the kind of attention.
_CONFIG_FIELDS = ("pp_rank", "pp_size", "attn_cp_rank", "attn_cp_size", "kv_cache_dtype")
_POOL_FIELDS = (
    *("layout", "dtype", "page_size", "size_per_token", "layer_num", "start_layer", "end_layer"),
    *("head_num", "head_group_num", "head_dim", "v_head_dim", "kv_lora_rank", "qk_rope_head_dim"),
)


class Storage(HiCacheStorage):  # type: ignore[misc]
    """`extra_config` must hold `namespace`, and may hold the other options of `Cache`."""

    def __init__(self, storage_config: Any, kwargs: dict[str, Any] | None = None) -> None:
        extra = storage_config.extra_config or {}
        # A key is a hash of tokens alone, so whatever else decides a page's bytes must go in the namespace.
        self._identity = [
            weights_namespace(extra.get("namespace"), "the extra config"),
            storage_config.model_name,
            None if storage_config.is_mla_model else (storage_config.tp_rank, storage_config.tp_size),
            _describe(storage_config, *_CONFIG_FIELDS),
            bool(extra.get("interface_v1")),
        ]
        self._options = {name: extra[name] for name in _CACHE_OPTIONS if name in extra}
        self._open()

    def register_mem_pool_host(self, mem_pool_host: Any) -> None:
        super().register_mem_pool_host(mem_pool_host)
        self._open(
            type(mem_pool_host).__name__,
            _describe(mem_pool_host, *_POOL_FIELDS),
            # The host pool's own type is uint8 for every kind of fp8.
            _describe(getattr(mem_pool_host, "device_pool", None), "dtype"),
        )

    def batch_get_v1(self, keys: list[str], host_indices: Tensor, extra_info: Any = None) -> list[bool]:
        sizes = self._cache.get_many_into(keys, self._pages(host_indices, len(keys)), exact=True)
        return [size is not None for size in sizes]

    def batch_set_v1(self, keys: list[str], host_indices: Tensor, extra_info: Any = None) -> list[bool]:
        return self._cache.set_many(zip(keys, self._pages(host_indices, len(keys)), strict=True))

    def get(self, key: str, target_location: Tensor = None, target_sizes: Any = None) -> Tensor | None:
        return self.batch_get([key], [target_location])[0]

    def batch_get(
        self, keys: list[str], target_locations: Any = None, target_sizes: Any = None
    ) -> list[Tensor | None]:
        sizes = self._cache.get_many_into(keys, map(_memory_of, target_locations), exact=True)
        return [
            None if size is None else target for size, target in zip(sizes, target_locations, strict=True)
        ]

    def set(
        self, key: str, value: Tensor = None, target_location: Any = None, target_sizes: Any = None
    ) -> bool:
        return self.batch_set([key], [value])

    def batch_set(
        self, keys: list[str], values: Any = None, target_locations: Any = None, target_sizes: Any = None
    ) -> bool:
        pages = [value.contiguous() for value in values]  # kept until the stores are over
        return all(self._cache.set_many(zip(keys, map(_memory_of, pages), strict=True)))

    def exists(self, key: str) -> bool:
        return self._cache.exists(key)

    def batch_exists(self, keys: list[str], extra_info: Any = None) -> int:
        """How many exist, from the first on."""
        return [*self._cache.exists_many(keys), False].index(False)

    def clear(self) -> None:
        self._cache.clear()

    def close(self) -> None:
        self._cache.close()

    def _open(self, *page_format: object) -> None:
        self._cache = Cache(namespace=json.dumps([*self._identity, *page_format]), **self._options)

    def _pages(self, host_indices: Tensor, count: int) -> list[list[Buffer]]:
        """Each page's parts, where they lie in the host pool: K and V, perhaps for each layer."""
        if count == 0:
            return []
        parts = list(map(_memory_at, *self.mem_pool_host.get_page_buffer_meta(host_indices)))
        each, odd = divmod(len(parts), count)
        if odd or not each:
            raise ValueError(f"{len(parts)} parts of the host pool do not make {count} pages")
        return [parts[start : start + each] for start in range(0, len(parts), each)]


def _describe(thing: object, *fields: str) -> list[str]:
    return [str(getattr(thing, name, None)) for name in fields]


def _memory_at(address: int, size: int) -> Buffer:
    return (ctypes.c_ubyte * size).from_address(address)


def _memory_of(tensor: Tensor) -> Buffer:
    """By address, because tensors lack the buffer protocol, and NumPy lacks bfloat16 and fp8."""
    if tensor.device.type != "cpu" or not tensor.is_contiguous():
        raise ValueError("a page must be a contiguous tensor in host memory")
    return _memory_at(tensor.data_ptr(), tensor.numel() * tensor.element_size())
