"""`plugin_mover.py LMCache|SGLang|vLLM [holder|asker] DIR MEMORY_FD`: python_mover.py for a plug-in.

Stand-ins take the place of the stacks' base classes.
"""

import ctypes
import importlib
import mmap
import select
import sys
import time
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

from tenure.cache import Cache
from tenure.plugins.lmcache import Connector

BATCH_BYTES = 32 << 20
# Takes whether to write, the keys, and their places: the memory is an array of values.
Move = Callable[[bool, list[str], range], bool]
modules: dict[str, Any] = sys.modules


class Base:
    def __init__(self, *_: object) -> None: ...
    def register_mem_pool_host(self, _: object) -> None: ...
    def batch_set_v1(self) -> None: ...


def lmcache(options: dict[str, Any], values: list[memoryview], _: memoryview) -> Move:
    connector = Connector(**options)

    def move(writes: bool, keys: list[str], places: range) -> bool:
        submit = connector.submit_batch_set if writes else connector.submit_batch_get
        submit(keys, [values[place] for place in places])
        select.select([connector.event_fd()], [], [])
        return connector.drain_completions()[0][1]

    return move


def sglang(options: dict[str, Any], values: list[memoryview], _: memoryview) -> Move:
    modules["sglang.srt.mem_cache"] = SimpleNamespace(hicache_storage=SimpleNamespace(HiCacheStorage=Base))
    config = SimpleNamespace(
        tp_rank=0, tp_size=1, is_mla_model=False, model_name="m", extra_config={**options}
    )
    storage = importlib.import_module("tenure.plugins.sglang").Storage(config)
    addresses = [ctypes.addressof(ctypes.c_char.from_buffer(value)) for value in values]

    def parts(places: range) -> tuple[list[int], list[int]]:
        return [addresses[place] for place in places], [len(values[0])] * len(places)

    storage.register_mem_pool_host(SimpleNamespace(dtype="float16", page_size=1, get_page_buffer_meta=parts))
    return lambda writes, *pages: all((storage.batch_set_v1 if writes else storage.batch_get_v1)(*pages))


def vllm(options: dict[str, Any], values: list[memoryview], memory: memoryview) -> Move:
    files = SimpleNamespace(from_offloading_spec=lambda **_: SimpleNamespace(get_run_config=dict, rank=0))
    for name in "base", "file_mapper", "tiering.base":
        modules[f"vllm.v1.kv_offload.{name}"] = SimpleNamespace(
            LookupResult=None,
            RequestOffloadingContext=None,
            FileMapper=files,
            JobResult=SimpleNamespace,
            SecondaryTierManager=Base,
        )
    chunks = memory.cast("B", (len(values), len(values[0])))
    tier = importlib.import_module("tenure.plugins.vllm").TenureTier(None, chunks, "tenure", **options)

    def move(writes: bool, keys: list[str], places: range) -> bool:
        job = SimpleNamespace(job_id=0, keys=[*map(str.encode, keys)], chunk_ids=places)
        (tier.submit_store if writes else tier.submit_load)(job)
        tier.drain_jobs()
        return bool(tier.get_finished_jobs()[0].success)

    return move


def main() -> None:
    way, *role, directory, file = sys.argv[1:]
    start = {"LMCache": lmcache, "SGLang": sglang, "vLLM": vllm}[way]
    options: dict[str, Any] = {"directory": directory, "head": 0, "namespace": way, "timeout": 10}
    if role:
        options |= {"head": int(role == ["asker"]), "shared": True}
    memory = memoryview(mmap.mmap(int(file), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE))
    halves = {"write": memory} | dict.fromkeys(("read", "load"), memory[len(memory) // 2 :])
    # A plug-in may skip a key that is there, so each pass has new keys, and evicts the last one's.
    cache = Cache(**options, capacity=len(memory) // 2 + BATCH_BYTES)
    moves: dict[tuple[str, int], Move] = {}
    size = count = passes = 0
    for step, *numbers in map(str.split, sys.stdin):
        if step == "prepare":
            size, count = map(int, numbers)
            passes += 1
            stats = cache.stats()
            assert stats
            print(stats.keeper_pid, flush=True)
            continue
        start_at, end, batch = map(int, numbers or (0, count, max(1, BATCH_BYTES // size)))
        if (step, size) not in moves:
            half = halves[step][: size * count]
            moves[step, size] = start(options, [half[n * size :][:size] for n in range(count)], half)
        began = time.perf_counter()
        for first in range(start_at, end, batch):
            places = range(first, min(end, first + batch))
            assert moves[step, size](step == "write", [f"{passes} {place}" for place in places], places)
        print(time.perf_counter() - began, flush=True)


if __name__ == "__main__":
    main()
