"""The plug-ins on a real cluster, called as their stacks call them. The stacks themselves are not here."""

import base64
import ctypes
import importlib
import json
import os
import select
import signal
import sys
import threading
import time
import tracemalloc
from contextlib import closing
from dataclasses import dataclass, make_dataclass
from types import SimpleNamespace

import numpy as np
import pytest

from faults import paused
from harness import pause, wait_until
from sharing import start_members
from tenure import Unavailable
from tenure.cache import Cache
from tenure.plugins.lmcache import Connector
from tenure.plugins.prompts import PromptCache
from values import KIB, MIB, forks, spawn_user, value_of


@pytest.fixture
def connector(one_cluster):
    made = Connector(namespace="rev-1", directory=str(one_cluster.dir), head=0, timeout=20)  # adapter_params
    yield made
    made.close()


def completions(connector, count):
    done = {}
    while len(done) < count:
        assert select.select([connector.event_fd()], [], [], 60)[0]
        done |= {future_id: tuple(rest) for future_id, *rest in connector.drain_completions()}
    assert not select.select([connector.event_fd()], [], [], 0)[0]
    return done


def complete(connector, future_id):
    ok, error, results = completions(connector, 1)[future_id]
    assert ok == (error == "")
    return ok, results


def view(data):
    """LMCache's buffers are views of ctypes arrays."""
    return memoryview((ctypes.c_ubyte * len(data)).from_buffer_copy(data))


def test_lmcache_sets_finds_gets_and_deletes(connector):
    keys = [f"model@00000000@{n:064x}" for n in range(3)]
    values = [value_of(key, 643 * KIB) for key in keys]
    assert complete(connector, connector.submit_batch_set(keys, [*map(view, values)])) == (True, None)
    assert complete(connector, connector.submit_batch_exists([keys[0], "no"])) == (True, [True, False])
    targets = [view(bytes(643 * KIB)) for _ in keys]
    assert complete(connector, connector.submit_batch_get(keys, targets)) == (True, [True] * 3)
    assert [*map(bytes, targets)] == values
    assert complete(connector, connector.submit_batch_delete([keys[1], "evicted"])) == (True, [True, True])
    targets[2] = view(bytes(644 * KIB))
    assert complete(connector, connector.submit_batch_get(keys, targets)) == (False, [True, False, False])
    assert bytes(targets[2]) == bytes(644 * KIB)


def test_lmcache_is_refused_if_its_keys_ignore_adapters(one_cluster, monkeypatch, tmp_path):
    options = {"namespace": "rev-1", "directory": one_cluster.dir, "head": 0, "timeout": 20}
    (engine := tmp_path / "lmcache/integration/vllm").mkdir(parents=True)
    (engine / "utils.py").write_text("")
    monkeypatch.setitem(sys.modules, "lmcache", SimpleNamespace(__path__=[tmp_path / "lmcache"]))
    with pytest.raises(ValueError, match="no_adapters"):
        Connector(**options)
    Connector(no_adapters="true", **options).close()
    (engine / "utils.py").write_text('TAG = "lmcache.tag.lora"')
    Connector(**options).close()


def test_lmcache_keeps_keys_apart_that_differ_only_in_their_tags(connector):
    for model in ("model", "m" * 2000):
        keys = [f"{model}@00000000@0@9f2c{tags}" for tags in ("@@x1-YQ", "@@x1-Yg", "")]
        assert complete(connector, connector.submit_batch_set(keys[:1], [view(b"page")]))[0]
        assert complete(connector, connector.submit_batch_exists(keys)) == (True, [True, False, False])


@pytest.fixture
def start_engine(monkeypatch):
    """Starts vLLM with LMCache's connector or the one that tags. Either then makes a request's key."""

    class LMCacheMPConnector:
        def __init__(self, vllm_config, role, kv_cache_config=None):
            self.request_trackers = {}

        def reset_cache(self):
            return True

        def _get_or_create_request_tracker(self, request):
            return self.request_trackers.setdefault(request.request_id, SimpleNamespace(**vars(request)))

        def key(self, request_id="new", **request_configs):
            """As its key_codec.py does: the model, rank, group, hash of the tokens, salt and tags."""
            request = SimpleNamespace(request_id=request_id, request_configs=request_configs)
            configs = self._get_or_create_request_tracker(request).request_configs
            tags = {name.removeprefix("lmcache.tag."): value for name, value in configs.items()}
            token = base64.urlsafe_b64encode(json.dumps(tags).encode()).decode().rstrip("=")
            return "llama@00000000@0@9f2c" + (f"@@x1-{token}" if tags else "")

    module = SimpleNamespace(LMCacheMPConnector=LMCacheMPConnector)
    monkeypatch.setitem(sys.modules, "lmcache", SimpleNamespace())
    monkeypatch.setitem(sys.modules, "lmcache.integration.vllm.lmcache_mp_connector", module)
    monkeypatch.delitem(sys.modules, "tenure.plugins.lmcache_vllm", raising=False)

    def start(rope_scaling=None, tags=True):
        kind = importlib.import_module("tenure.plugins.lmcache_vllm").TaggingConnector if tags else None
        model = SimpleNamespace(hf_config=SimpleNamespace(rope_scaling=rope_scaling))
        return (kind or LMCacheMPConnector)(SimpleNamespace(model_config=model), "scheduler")

    return start


def is_found(connector, key):
    return complete(connector, connector.submit_batch_exists([key])) == (True, [True])


def test_lmcache_shares_no_chunk_between_engines_with_other_rope_scaling(start_engine, connector):
    assert complete(connector, connector.submit_batch_set([start_engine().key()], [view(b"page")]))[0]
    assert is_found(connector, start_engine().key())
    assert not is_found(connector, start_engine({"factor": 4}).key())


def test_lmcache_shares_no_chunk_across_an_update_of_the_weights(start_engine, connector):
    engine = start_engine()
    assert complete(connector, connector.submit_batch_set([key := engine.key("old")], [view(b"page")]))[0]
    assert engine.reset_cache()
    assert not is_found(connector, engine.key()) and engine.key("old") == key


def test_lmcache_refuses_keys_that_name_no_settings_unless_it_is_told(
    one_cluster, start_engine, connector, caplog
):
    options = {"namespace": "rev-1", "directory": one_cluster.dir, "head": 0, "timeout": 20}
    for tags in [{}, {"lmcache.tag.kv_dtype": "bf16"}]:
        key = start_engine(tags=False).key(**tags)
        assert not complete(connector, connector.submit_batch_set([key], [view(b"page")]))[0]
        with closing(Connector(untagged_keys=True, **options)) as told:
            assert complete(told, told.submit_batch_set([key], [view(b"page")]))[0] and is_found(told, key)
        assert not is_found(connector, key)
        assert not complete(connector, connector.submit_batch_get([key], [view(bytes(4))]))[0]
        assert complete(connector, connector.submit_batch_delete([key])) == (True, [True])
    assert caplog.text.count("TaggingConnector") == 1


def test_lmcache_keeps_what_it_has_looked_up(one_cluster):
    connector = Connector(namespace="rev-1", directory=one_cluster.dir, head=0, timeout=20, capacity=2 * MIB)
    for key in "abcd":
        assert complete(connector, connector.submit_batch_set([key], [view(bytes(643 * KIB))]))[0]
        assert complete(connector, connector.submit_batch_exists(["a"])) == (True, [True])
    assert complete(connector, connector.submit_batch_exists(list("abcd")))[1] == [True, False, True, True]
    connector.close()


def test_lmcache_gets_one_completion_for_every_batch(one_cluster, connector):
    ids = [connector.submit_batch_set([str(n)], [view(b"value")]) for n in range(100)]
    assert completions(connector, 100) == dict.fromkeys(ids, (True, "", None))
    assert complete(connector, connector.submit_batch_get(["0"], [memoryview(b"read-only")])) == (False, None)
    one_cluster.tenure("ban", 0)
    assert complete(connector, connector.submit_batch_get(["0"], [view(b"value")])) == (False, [False])
    assert complete(connector, connector.submit_batch_set(["0"], [view(b"value")])) == (False, None)


def test_lmcache_hears_of_a_delete_that_failed(connector, monkeypatch):
    monkeypatch.setattr("tenure.cache.Cache.delete_many", lambda cache, keys: [None])
    assert complete(connector, connector.submit_batch_delete(["key"])) == (False, [False])


class Tensor:
    """The few methods of torch.Tensor that the backend uses."""

    device = SimpleNamespace(type="cpu")

    def __init__(self, array):
        self.array = array
        self.data_ptr = lambda: array.ctypes.data
        self.numel = lambda: array.size
        self.element_size = lambda: array.itemsize
        self.is_contiguous = lambda: array.flags.c_contiguous
        self.contiguous = lambda: Tensor(np.ascontiguousarray(array))


class HostPool:
    """K and V of eight pages, for each of three layers."""

    layout, page_size = "layer_first", 4

    def __init__(self, dtype=np.float16):
        self.dtype = dtype
        self.kv = np.zeros((2, 3, 8 * self.page_size, 50), dtype)

    def get_page_buffer_meta(self, indices):
        starts = indices[:: self.page_size]
        parts = [self.kv[kv, layer, at : at + 4] for at in starts for layer in range(3) for kv in range(2)]
        return [part.ctypes.data for part in parts], [part.nbytes for part in parts]


@pytest.fixture
def make_storage(one_cluster, monkeypatch):
    class HiCacheStorage:
        def register_mem_pool_host(self, mem_pool_host):
            self.mem_pool_host = mem_pool_host

    @dataclass
    class PoolTransferResult:
        kv_hit_pages: int
        extra_pool_hit_pages: dict

    base = SimpleNamespace(HiCacheStorage=HiCacheStorage, PoolTransferResult=PoolTransferResult)
    monkeypatch.setitem(sys.modules, "sglang.srt.mem_cache.hicache_storage", base)
    monkeypatch.setitem(sys.modules, "sglang.srt.mem_cache", SimpleNamespace(hicache_storage=base))
    monkeypatch.delitem(sys.modules, "tenure.plugins.sglang", raising=False)
    backend = importlib.import_module("tenure.plugins.sglang").Storage
    made = []

    def make(pool=None, interface_v1=0, namespace="rev-1", extra=None, **changes):
        extra = {"directory": str(one_cluster.dir), "head": 0, "timeout": 20, **(extra or {})}
        config = {"tp_rank": 0, "tp_size": 2, "pp_rank": 0, "is_mla_model": False, "model_name": "a/b"}
        extra |= {"namespace": namespace} if namespace else {}
        extra |= {} if interface_v1 is None else {"interface_v1": interface_v1}
        made.append(backend(SimpleNamespace(**config | changes, extra_config=extra), {}))
        made[-1].register_mem_pool_host(pool or HostPool())
        return made[-1]

    yield make
    for storage in made:
        storage.close()


def test_sglang_moves_pages_straight_between_host_pools(make_storage):
    source, target = HostPool(), HostPool()
    source.kv[:] = np.random.default_rng(1).random(source.kv.shape)
    assert make_storage(source, interface_v1=1).batch_set_v1(["a", "b"], range(4, 12)) == [True, True]
    storage = make_storage(target, interface_v1=1)
    assert [storage.batch_exists(list(keys)) for keys in ["ab", "axb", "xa", ""]] == [2, 1, 0, 0]
    assert storage.batch_get_v1(["a", "b", "x"], range(20, 32)) == [True, True, False]
    assert (target.kv[:, :, 20:28] == source.kv[:, :, 4:12]).all()
    assert not target.kv[:, :, :20].any()


def test_sglang_moves_tensors(make_storage):
    storage = make_storage()
    page = np.arange(600, dtype=np.float16).reshape(20, 30).T
    assert storage.batch_set(["a", "b"], [Tensor(page), Tensor(page + 1)])
    targets = [Tensor(np.zeros(600, np.float16)) for _ in range(2)]
    assert storage.batch_get(["b", "x"], targets) == [targets[0], None]
    assert (targets[0].array == page.flatten() + 1).all()
    assert storage.get("a", Tensor(np.zeros(599, np.float16))) is None
    with pytest.raises(ValueError, match="contiguous"):
        storage.get("a", Tensor(page))
    storage.clear()
    assert not storage.exists("a")


def test_sglang_clears_again_after_a_failure_and_at_last_raises(make_storage, monkeypatch):
    storage, clear, failures = make_storage(), Cache.clear, [False, False]
    assert storage.set("a", Tensor(np.ones(8)))
    monkeypatch.setattr(Cache, "clear", lambda cache: failures.pop() if failures else clear(cache))
    with monkeypatch.context() as hasty, pytest.raises(Unavailable, match="not cleared"):
        hasty.setattr(sys.modules[type(storage).__module__], "_CLEAR_WITHIN", 0, raising=False)
        storage.clear()
    storage.clear()
    assert not storage.exists("a")


def test_sglang_shares_pages_only_where_their_bytes_agree(make_storage):
    page = Tensor(np.ones(8))
    assert make_storage().set("a", page)
    for changes in [{"tp_rank": 1}, {"pp_rank": 1}, {"model_name": "a-b"}, {"interface_v1": 1}]:
        assert not make_storage(**changes).exists("a")
    assert not make_storage(namespace="rev-2").exists("a")
    assert not make_storage(HostPool(np.uint16)).exists("a")
    assert make_storage(is_mla_model=True).set("latent", page)
    assert make_storage(is_mla_model=True, tp_rank=1).exists("latent")


@pytest.mark.parametrize(
    "difference",
    [
        {"layer_num": 6},
        {"head_num": 2, "head_dim": 25},
        {"start_layer": 3},
        {"device_pool": SimpleNamespace(dtype="float8_e5m2")},
    ],
)
def test_sglang_keeps_apart_models_of_one_name_whose_pools_differ(make_storage, difference):
    def storage(**changes):
        pool = HostPool(np.uint8)
        vars(pool).update(layer_num=3, head_num=1, head_dim=50, start_layer=0)
        vars(pool).update({"device_pool": SimpleNamespace(dtype="float8_e4m3fn")} | changes)
        return make_storage(pool)

    assert storage().set("a", Tensor(np.ones(8)))
    assert storage().exists("a")
    assert not storage(**difference).exists("a")


def group_of(device_type, **pools):
    """As a HostPoolGroup, it has neither a type nor a device pool of its own."""
    device_pool = SimpleNamespace(dtype=device_type)
    entries = [SimpleNamespace(name=name, host_pool=p, device_pool=device_pool) for name, p in pools.items()]
    return SimpleNamespace(entries=entries, anchor_entry=entries[0], layout="layer_first", page_size=4)


def test_sglang_keeps_apart_the_fp8_types_of_a_group_of_pools(make_storage):
    def storage(kind):
        return make_storage(group_of(kind, kv=HostPool(np.uint8)))

    assert storage("float8_e4m3fn").set("a", Tensor(np.ones(8)))
    assert storage("float8_e4m3fn").exists("a")
    assert not storage("float8_e5m2").exists("a")


def test_sglang_refuses_a_pool_whose_type_it_cannot_tell_until_it_is_told(make_storage):
    for pool in [HostPool(np.uint8), group_of(None, kv=HostPool(np.uint8)), SimpleNamespace(page_size=4)]:
        with pytest.raises(ValueError, match="cannot tell.*kv_cache_dtype"):
            make_storage(pool, kv_cache_dtype="auto")
    with pytest.raises(ValueError, match='cannot tell.*"swa"'):
        make_storage().register_mem_host_pool_v2(HostPool(np.uint8), "swa")
    assert make_storage(HostPool(np.uint8), extra={"kv_cache_dtype": "fp8_e4m3"}).set("a", Tensor(np.ones(8)))
    assert not make_storage(HostPool(np.uint8), extra={"kv_cache_dtype": "fp8_e5m2"}).exists("a")


def transfer(name, keys, first_page=0, policy="all_pages"):
    indices = range(4 * first_page, 4 * (first_page + len(keys)))
    return SimpleNamespace(name=name, keys=list(keys), host_indices=indices, hit_policy=policy)


@pytest.fixture
def make_hybrid(make_storage):
    def make(**options):
        storage = make_storage(interface_v1=1, **options)
        pools = {name: HostPool() for name in ["swa", "mamba", "indexer"]}
        for name, pool in pools.items():
            storage.register_mem_host_pool_v2(pool, name)
        return storage, pools

    return make


def test_sglang_moves_the_pages_of_a_hybrid_models_other_pools(make_hybrid):
    (writer, source), (reader, target) = make_hybrid(), make_hybrid()
    for seed, pool in enumerate(source.values()):
        pool.kv[:] = np.random.default_rng(seed).random(pool.kv.shape)
    stored = writer.batch_set_v2([transfer("swa", "ab"), transfer("mamba", "b", 3)])
    assert stored == {"swa": [True, True], "mamba": [True]}
    loaded = reader.batch_get_v2([transfer("swa", "ab", 2), transfer("mamba", "ab"), transfer("other", "a")])
    assert loaded == {"swa": [True, True], "mamba": [False, True], "other": [False]}
    assert (target["swa"].kv[:, :, 8:16] == source["swa"].kv[:, :, :8]).all()
    assert (target["mamba"].kv[:, :, 4:8] == source["mamba"].kv[:, :, 12:16]).all()
    assert not reader.exists("a")


def test_sglang_finds_only_prefixes_at_which_every_pool_can_resume(make_hybrid):
    storage, _ = make_hybrid()
    assert all(storage.batch_set_v1(list("abcdefg"), range(28)))
    storage.batch_set_v2([transfer("indexer", "abcdeg"), transfer("swa", "abdefg"), transfer("mamba", "bdg")])
    indexer = transfer("indexer", "")
    swa, mamba = (
        transfer("swa", "??", policy="trailing_pages"),
        transfer("mamba", "?", policy="trailing_pages"),
    )
    for pools, lengths in [
        ([], [1, 2, 3, 4, 5, 6, 7]),
        ([indexer], [1, 2, 3, 4, 5]),
        ([swa], [1, 2, 5, 6, 7]),
        ([mamba, indexer], [2, 4]),
        ([mamba, swa, indexer], [2]),
        ([transfer("other", "")], []),
    ]:
        found = storage.batch_exists_v2(list("abcdefgh"), pools)
        assert (found.kv_hit_pages, found.restorable_prefix_pages) == (max(lengths, default=0), lengths)


def test_sglang_shares_latent_pages_between_ranks_but_not_mamba_states(make_hybrid):
    (first, _), (second, _) = (make_hybrid(is_mla_model=True, tp_rank=rank) for rank in range(2))
    transfers = [transfer("indexer", "a"), transfer("mamba", "a")]
    first.batch_set_v2(transfers)
    assert second.batch_get_v2(transfers) == {"indexer": [True], "mamba": [False]}


def test_sglang_records_the_pages_of_a_main_pool_that_holds_no_bytes(make_storage):
    storage = make_storage(SimpleNamespace(dtype="uint8", page_size=4, size_per_token=0), interface_v1=1)
    assert storage.batch_set_v1(["a"], range(4)) == [True]
    assert storage.batch_get_v1(["a", "b"], range(8)) == [True, False]


@pytest.fixture
def make_tier(one_cluster, monkeypatch):
    class SecondaryTierManager:
        def __init__(self, offloading_spec, primary_kv_view, tier_type, backpressure_detector=None):
            self.tier_type = tier_type

    @dataclass
    class JobResult:
        job_id: int
        success: bool
        successful_keys: list | None = None

    def layout_of(root_dir, offloading_spec):
        return SimpleNamespace(get_run_config=lambda: {"dtype": offloading_spec.dtype}, rank=0)

    for name, members in {
        "base": {
            "LookupResult": SimpleNamespace(HIT="hit", MISS="miss", RETRY="retry"),
            "RequestOffloadingContext": object,
        },
        "file_mapper": {"FileMapper": SimpleNamespace(from_offloading_spec=layout_of)},
        "tiering.base": {"SecondaryTierManager": SecondaryTierManager, "JobResult": JobResult},
    }.items():
        monkeypatch.setitem(sys.modules, f"vllm.v1.kv_offload.{name}", SimpleNamespace(**members))
    made = []

    def make(chunks, dtype="bfloat16", told=None, **config):
        config = {"namespace": "rev-1", "directory": one_cluster.dir, "head": 0, "timeout": 20} | config
        spec = SimpleNamespace(
            dtype=dtype, config=SimpleNamespace(**{"kv_cache_layout": "LBNHC"} | (told or {}))
        )
        arguments = {"offloading_spec": spec, "primary_kv_view": memoryview(chunks)}
        tier = importlib.import_module("tenure.plugins.vllm").TenureTier
        made.append(tier(**arguments, tier_type="TenureTier", backpressure_detector=None, **config))
        return made[-1]

    yield make
    for tier in made:
        tier.shutdown()


def run_job(tier, load, chunks, request=None):
    job = SimpleNamespace(job_id=7, keys=[*chunks], chunk_ids=np.array([*chunks.values()]), is_promotion=load)
    job.req_context = request
    (tier.submit_load if load else tier.submit_store)(job)
    assert tier.has_pending_work()
    tier.drain_jobs()
    (result,) = tier.get_finished_jobs()
    assert (result.job_id, tier.has_pending_work(), tier.get_finished_jobs()) == (7, False, [])
    return result


def test_vllm_moves_chunks_between_two_servers_primary_tiers(make_tier):
    source = np.random.default_rng(1).integers(-128, 127, (4, 643 * KIB), np.int8)
    target = np.zeros_like(source)
    writer, reader = make_tier(source), make_tier(target)
    assert run_job(writer, False, {b"a": 3, b"b": 1}).transfer_bytes == 2 * 643 * KIB
    again = run_job(writer, False, {b"a": 3, b"c": 0})
    assert (again.success, again.transfer_bytes) == (True, 643 * KIB)
    assert [reader.lookup(key, None) for key in [b"a", b"c", b"d"]] == ["hit", "hit", "miss"]
    assert run_job(reader, True, {b"a": 0, b"b": 2}).success
    assert (target[[0, 2]] == source[[3, 1]]).all() and not target[[1, 3]].any()
    partial = run_job(reader, True, {b"d": 1, b"c": 3})
    assert (partial.success, partial.successful_keys) == (False, [b"c"])


def test_vllm_shares_chunks_only_where_their_bytes_agree(make_tier):
    chunks = np.ones((2, 100), np.int8)
    assert run_job(make_tier(chunks), False, {b"a": 0}).success
    assert make_tier(chunks).lookup(b"a") == "hit"
    others = [
        make_tier(chunks, "fp8"),
        make_tier(chunks, namespace="rev-2"),
        make_tier(chunks.reshape(1, 200)),
    ]
    assert [tier.lookup(b"a") for tier in others] == ["miss"] * 3


def test_vllm_gets_a_result_for_every_job(one_cluster, make_tier):
    tier = make_tier(np.ones((2, 100), np.int8))
    assert not run_job(tier, False, {"k" * 2000: 0}).success
    one_cluster.tenure("ban", 0)
    assert not run_job(tier, False, {b"a": 0}).success


def test_vllm_stops_saying_hit_for_a_chunk_that_it_could_not_load(one_cluster, make_tier, open_cache):
    tier, cache = make_tier(np.ones((2, 100), np.int8)), open_cache(one_cluster)
    assert run_job(tier, False, {b"a": 0}).success
    keeper = cache.stats().keeper_pid
    pause(keeper)  # so that the index goes on listing the chunk
    try:
        one_cluster.tenure("fence", 0)
        assert tier.lookup(b"a") == "hit"
        assert not run_job(tier, True, {b"a": 1}).success
        assert tier.lookup(b"a") == "miss"
    finally:
        os.kill(keeper, signal.SIGCONT)
    wait_until(lambda: run_job(tier, False, {b"a": 0}).success and run_job(tier, True, {b"a": 1}).success)
    assert tier.lookup(b"a") == "hit"


PAGE = 256 * KIB  # so that a capacity of 2 MiB holds eight
PROMPT, HEAD_KEPT = list("abcdef"), [True] * 4 + [False] * 2


def test_lmcache_loses_the_tail_of_a_prompt_first(one_cluster):
    connector = Connector(namespace="rev-1", directory=one_cluster.dir, head=0, timeout=20, capacity=2 * MIB)
    complete(connector, connector.submit_batch_exists(PROMPT))
    for call, keys in [("set", "abc"), ("set", "def"), ("get", "abcd"), ("get", "ef"), ("set", "wxyz")]:
        pages = [view(bytes(PAGE)) for _ in keys]
        assert complete(connector, getattr(connector, f"submit_batch_{call}")(list(keys), pages))[0]
    assert complete(connector, connector.submit_batch_exists(PROMPT))[1] == HEAD_KEPT
    connector.close()


def test_sglang_loses_the_tail_of_a_prompt_first(make_storage):
    pool = HostPool()
    pool.kv = np.zeros((2, 3, 8 * pool.page_size, 5400), np.float16)  # a page is a little under PAGE
    storage = make_storage(pool, interface_v1=1, extra={"capacity": 2 * MIB})
    assert all(storage.batch_set_v1(list("abc"), range(12)))
    assert all(storage.batch_set_v1(list("def"), range(12), SimpleNamespace(prefix_keys=list("abc"))))
    assert all(storage.batch_set_v1(list("wxyz"), range(16)))
    assert [*map(storage.exists, PROMPT)] == HEAD_KEPT


def test_sglang_loses_the_tail_of_a_prompt_first_in_all_of_its_pools(make_storage):
    kv, indexer = HostPool(), HostPool()
    kv.kv = indexer.kv = np.zeros((2, 3, 8 * kv.page_size, 2700), np.float16)  # a page is half of PAGE
    storage = make_storage(kv, interface_v1=1, extra={"capacity": 2 * MIB})
    storage.register_mem_host_pool_v2(indexer, "indexer")
    for keys in PROMPT, list("wxyz"):
        assert all(storage.batch_set_v2([transfer("indexer", keys)])["indexer"])
        assert all(storage.batch_set_v1(keys, range(4 * len(keys))))
    assert storage.batch_exists_v2(PROMPT, [transfer("indexer", "")]).kv_hit_pages == sum(HEAD_KEPT)


def test_vllm_loses_the_tail_of_a_prompt_first(make_tier):
    tier, keys = make_tier(np.ones((1, PAGE), np.int8), capacity=2 * MIB), [*map(str.encode, PROMPT)]
    tier.touch(keys)
    for part in (keys[:3], keys[3:]):
        assert run_job(tier, False, dict.fromkeys(part, 0)).success
    assert [*map(tier.lookup, keys)] == ["hit"] * 6
    tier.get_finished_jobs()
    assert run_job(tier, False, dict.fromkeys([b"w", b"x", b"y", b"z"], 0)).success
    assert [tier.lookup(key) == "hit" for key in keys] == HEAD_KEPT


@pytest.mark.parametrize("turns", [1, 2])
def test_vllm_loses_the_tail_first_though_its_scheduler_never_touches(make_tier, turns):
    """In a chat's second turn, vLLM has the head itself, and names it only in the request's context."""
    tier, keys = make_tier(np.ones((1, PAGE), np.int8), capacity=2 * MIB), [*map(str.encode, PROMPT)]
    first = SimpleNamespace(req_id="first")
    second = SimpleNamespace(req_id="second", _offload_key_positions={key: key[0] for key in keys[::-1]})
    assert tier.lookup(keys[0], first) == "miss"
    assert run_job(tier, False, dict.fromkeys(keys[:3], 0), first).success
    assert run_job(tier, False, dict.fromkeys(keys[3:], 0), [first, second][turns - 1]).success
    assert run_job(tier, False, dict.fromkeys([b"w", b"x", b"y", b"z"], 0)).success
    assert [tier.lookup(key) == "hit" for key in keys] == HEAD_KEPT


def test_vllm_loses_the_tail_first_of_a_job_whose_keys_are_a_set(make_tier):
    chunks = np.repeat(np.arange(32, dtype=np.int8), PAGE // 4).reshape(32, -1)
    tier, keys = make_tier(chunks, capacity=2 * MIB), [b"%d" % number for number in range(32)]
    request = SimpleNamespace(req_id="first", _offload_key_positions={key: int(key) + 1 for key in keys})
    job = SimpleNamespace(job_id=1, keys={*keys}, req_context=request)
    job.chunk_ids = [*map(int, job.keys)]
    tier.submit_store(job)
    assert wait_until(tier.get_finished_jobs)[0].success
    assert run_job(tier, False, {b"other %d" % number: 0 for number in range(16)}).success
    assert [tier.lookup(key) for key in keys] == ["hit"] * 16 + ["miss"] * 16
    assert run_job(tier, True, {b"7": 31}).success and (chunks[31] == 7).all()


@pytest.mark.parametrize("last_call", ["set", "exists", "get"])
def test_lmcache_loses_the_tail_first_on_all_ranks_together(one_cluster, last_call):
    def rows(chunks):
        """LMCache lists its keys rank by rank, and stores each rank in a batch of its own."""
        return [[f"a/b@0400040{rank}@0@{chunk * 16}" for chunk in chunks] for rank in range(4)]

    def call(name, keys):
        pages = [] if name == "exists" else [[view(bytes(PAGE // 4)) for _ in keys]]
        succeeded, outcomes = complete(connector, getattr(connector, f"submit_batch_{name}")(keys, *pages))
        assert succeeded
        return outcomes

    options = {"directory": one_cluster.dir, "head": 0, "timeout": 20, "capacity": 2 * MIB}
    with closing(Connector(namespace="rev-1", **options)) as connector:
        keys = [key for row in rows(PROMPT) for key in row]
        call("exists", keys)
        for row in rows("abc") + rows("def"):
            call("set", row)
        if last_call != "set":
            call(last_call, keys)
        for row in rows("wxyz"):
            call("set", row)
        assert call("exists", keys) == HEAD_KEPT * 4


def store_on_ranks(make_storage, kind, last_call):
    """Two prompts, of which the first no longer fits. Returns how much of it each of four ranks has."""

    def rank(number):
        pool = HostPool()
        pool.kv = np.zeros((2, 3, 8 * pool.page_size, 1340), np.float16)  # a page is a quarter of PAGE
        if kind == "decode context":
            pool.dcp_rank, pool.dcp_size = number, 4
        config = {
            "tensor": {"tp_rank": number, "tp_size": 4},
            "context": {"tp_size": 1, "attn_cp_rank": number, "attn_cp_size": 4},
            "decode context": {"tp_rank": number, "tp_size": 4, "is_mla_model": True},
            "pipeline": {"tp_size": 1, "pp_rank": number, "pp_size": 4},
        }[kind]
        return make_storage(pool, interface_v1=1, extra={"capacity": 2 * MIB}, **config)

    ranks = [*map(rank, range(4))]
    stored = [all(storage.batch_set_v1(PROMPT, range(24))) for storage in ranks]
    for storage in ranks if last_call != "set" else []:
        storage.batch_exists(PROMPT) if last_call == "exists" else storage.batch_get_v1(PROMPT, range(24))
    stored += [all(storage.batch_set_v1(list("wxyz"), range(16))) for storage in ranks]
    assert all(stored)
    return [storage.batch_exists(PROMPT) for storage in ranks]


@pytest.mark.parametrize(
    ("kind", "last_call"),
    [
        ("tensor", "set"),
        ("tensor", "exists"),
        ("tensor", "get"),
        ("context", "set"),
        ("decode context", "set"),
    ],
)
def test_sglang_loses_the_tail_first_on_all_ranks_together(make_storage, kind, last_call):
    assert store_on_ranks(make_storage, kind, last_call) == [4] * 4


@pytest.mark.xfail(reason="a stage does not know the others' keys", raises=pytest.fail.Exception, strict=True)
def test_sglang_loses_the_tail_first_on_all_stages_together(make_storage):
    if min(pages := store_on_ranks(make_storage, "pipeline", "set")) < 4:
        pytest.fail(f"the stages have {pages} of the prompt's pages")


@pytest.fixture
def groups(monkeypatch):
    """Each batch's group, and the one before it, numbered as they appear."""
    seen, numbers, set_pages = [], {b"": 0}, Cache._set_pages

    def note(cache, keys, pages, before, group, after):
        seen.append(tuple(numbers.setdefault(name, len(numbers)) for name in (group, after)))
        return set_pages(cache, keys, pages, before, group, after)

    monkeypatch.setattr(Cache, "_set_pages", note)
    return seen


TWO_BATCHES_OF_TWO_RANKS = [(1, 0), (1, 0), (2, 1), (2, 1)]


def test_lmcache_groups_a_prompts_batches_and_ranks(connector, groups):
    def keys(chunks, ranks):
        return [f"a/b@0200020{rank}@0@{chunk * 16}" for chunk in chunks for rank in ranks]

    complete(connector, connector.submit_batch_exists(keys(PROMPT, "01")))
    for chunks in ("abc", "def"):
        for rank in "01":
            assert complete(connector, connector.submit_batch_set(keys(chunks, rank), [view(b"page")] * 3))[0]
    assert groups == TWO_BATCHES_OF_TWO_RANKS


def test_sglang_groups_a_prompts_batches_and_ranks(make_storage, groups):
    ranks = [make_storage(interface_v1=1, tp_rank=rank) for rank in range(2)]
    for before, keys in [("", "abc"), ("abc", "def")]:
        for storage in ranks:
            assert all(storage.batch_set_v1([*keys], range(12), SimpleNamespace(prefix_keys=[*before])))
    assert groups == TWO_BATCHES_OF_TWO_RANKS


def test_sglang_groups_a_prompts_kv_with_its_other_pools(make_hybrid, groups):
    storage, _ = make_hybrid()
    storage.batch_set_v2([transfer("indexer", PROMPT)])
    for before, keys in [("", "abc"), ("abc", "def")]:
        storage.batch_set_v1([*keys], range(12), SimpleNamespace(prefix_keys=[*before]))
    storage.batch_set_v2([transfer("mamba", "f")])
    storage.batch_set_v1(["z"], range(4))
    assert groups == [(1, 0), (2, 1), (1, 2), (1, 0), (3, 0)]


def about_stage(rank):
    return SimpleNamespace(extra_info={"pp_rank": rank})


def test_sglang_answers_a_lookup_for_the_pipeline_stage_that_it_names(make_storage):
    pools = [HostPool(), HostPool()]
    pools[1].start_layer = 7
    first, second = (make_storage(pools[rank], interface_v1=1, pp_rank=rank, pp_size=2) for rank in range(2))
    assert all(first.batch_set_v1(["a", "b"], range(8)))
    assert first.batch_exists(["a", "b"], about_stage(1)) == 0
    assert all(second.batch_set_v1(["a"], range(4)))
    assert [first.batch_exists(["a", "b"], about_stage(rank)) for rank in range(2)] == [2, 1]
    assert first.batch_exists_v2(["a", "b"], [], about_stage(1)).kv_hit_pages == 1


def test_sglang_answers_for_a_stage_that_has_restarted_with_other_pools(make_storage):
    for layers, key in [(2, "a"), (3, "b")]:
        pool = HostPool()
        pool.end_layer = layers
        first, second = (make_storage(pool, interface_v1=1, pp_rank=rank, pp_size=2) for rank in range(2))
        assert all(second.batch_set_v1([key], range(4)))
        assert first.batch_exists([key], about_stage(1)) == 1


def test_sglang_is_not_told_of_the_stage_of_a_server_with_other_mamba_states(make_storage):
    def stage(rank, state_type):
        storage, states = make_storage(interface_v1=1, pp_rank=rank, pp_size=2), HostPool()
        states.temporal_dtype = state_type
        storage.register_mem_host_pool_v2(states, "mamba")
        return storage

    for key, second in [("a", stage(1, "float32")), ("b", stage(1, "bfloat16"))]:
        assert second.batch_set_v2([transfer("mamba", key)]) == {"mamba": [True]}
        assert all(second.batch_set_v1([key], range(4)))
    first, last = stage(0, "float32"), [transfer("mamba", "?", policy="trailing_pages")]
    assert [first.batch_exists_v2([key], last, about_stage(1)).kv_hit_pages for key in "ab"] == [1, 0]


def test_sglang_is_told_of_the_stage_of_its_own_context_parallel_rank(make_storage):
    def stage(number, rank):
        pool = HostPool()
        pool.dcp_rank, pool.dcp_size = rank, 2
        return make_storage(pool, is_mla_model=True, interface_v1=1, pp_rank=number, pp_size=2)

    for rank, key in enumerate("ab"):
        assert all(stage(1, rank).batch_set_v1([key], range(4)))
    told = [[stage(0, rank).batch_exists([key], about_stage(1)) for key in "ab"] for rank in range(2)]
    assert told == [[1, 0], [0, 1]]


def test_sglang_still_prefetches_where_a_stage_has_another_hosts_private_cache(make_storage, monkeypatch):
    arguments = SimpleNamespace(get_server_args=lambda: SimpleNamespace(nnodes=2))
    monkeypatch.setitem(sys.modules, "sglang.srt.runtime_context", arguments)
    first = make_storage(interface_v1=1, pp_size=2)
    assert all(first.batch_set_v1(["a"], range(4)))
    assert first.batch_exists(["a", "b"], about_stage(1)) == 1


def test_vllm_groups_a_prompts_batches(make_tier, groups):
    tier, keys = make_tier(np.ones((1, 64), np.int8)), [*map(str.encode, PROMPT)]
    tier.touch(keys)
    for part in (keys[:3], keys[3:]):
        assert run_job(tier, False, dict.fromkeys(part, 0)).success
    assert groups == [(1, 0), (2, 1)]


def test_a_namespace_has_one_capacity_and_one_clear_for_all_ranks_and_layouts(
    one_cluster, make_storage, make_tier
):
    ranks = [make_storage(tp_rank=rank, extra={"capacity": 2 * MIB}) for rank in range(2)]
    tier = make_tier(np.ones((1, PAGE), np.int8), capacity=2 * MIB)
    for key in "abcdefgh":
        assert all(rank.set(key, Tensor(np.ones(PAGE, np.int8))) for rank in ranks)
        assert run_job(tier, False, {key.encode(): 0}).success
    with Cache(one_cluster.dir, 0, namespace="rev-1", timeout=20) as cache:
        assert cache.stats().value_bytes == 2 * MIB
        assert cache.clear()
    assert (ranks[0].exists("h"), ranks[1].exists("h"), tier.lookup(b"h")) == (False, False, "miss")


def test_sglang_refuses_a_draft_pool_that_only_one_rank_would_store(make_storage):
    draft = HostPool()
    draft.head_num = 4
    with pytest.raises(ValueError, match=r'"draft" differs between ranks'):
        make_storage(is_mla_model=True).register_mem_host_pool_v2(draft, "draft")
    for config in [{"is_mla_model": True, "tp_size": 1}, {"is_mla_model": False}]:
        storage = make_storage(**config)
        storage.register_mem_host_pool_v2(draft, "draft")
        assert storage.batch_set_v2([transfer("draft", "a")]) == {"draft": [True]}


def test_sglang_is_told_to_move_pages_directly_unless_its_config_says_not_to(make_storage):
    for given, told in [(None, 1), (0, 0)]:
        assert make_storage(interface_v1=given)._config.extra_config["interface_v1"] == told


def test_none_starts_without_a_namespace_for_the_weights(one_cluster, make_storage, make_tier):
    with pytest.raises(ValueError, match=r"namespace.*tier's config.*weights"):
        make_tier(np.ones((2, 100), np.int8), namespace=None)
    with pytest.raises(ValueError, match=r"namespace.*extra config.*weights"):
        make_storage(namespace=None)
    with pytest.raises(ValueError, match=r"namespace.*adapter_params.*weights"):
        Connector(directory=str(one_cluster.dir), head=0)


def test_vllm_shares_no_chunk_between_byte_orders(make_tier, monkeypatch):
    chunks = np.ones((2, 100), np.int8)
    assert run_job(make_tier(chunks), False, {b"a": 0}).success
    for told in [
        {"kv_cache_layout": "LBHNC"},
        {"replicated_layout": True},
        {"parallel": SimpleNamespace(is_parallelism_agnostic=True)},
        {"cache": SimpleNamespace(blocks_per_chunk=2)},
    ]:
        assert make_tier(chunks, told=told).lookup(b"a") == "miss"
    with monkeypatch.context() as changed:
        changed.setenv("VLLM_USE_V2_MODEL_RUNNER", "1")
        assert make_tier(chunks).lookup(b"a") == "miss"
    assert make_tier(chunks).lookup(b"a") == "hit"
    monkeypatch.setitem(sys.modules, "vllm", SimpleNamespace(__version__="99"))
    assert make_tier(chunks).lookup(b"a") == "miss"


def test_vllm_shares_no_chunk_between_servers_that_compute_other_kv(make_tier):
    def connector(vllm_config):
        return make_tier(np.ones((2, 100), np.int8))

    def server(rope="default", load_format="auto", **changes):
        text = SimpleNamespace(rope_parameters={"rope_type": rope})
        model = {"hf_text_config": text, "max_model_len": 4096, "hf_overrides": lambda config: config}
        loading = SimpleNamespace(load_format=load_format)
        return connector(
            SimpleNamespace(model_config=SimpleNamespace(**model | changes), load_config=loading)
        )

    assert all(run_job(server(rope), False, {b"a": 0}).success for rope in ["default", "longrope"])
    assert server(max_model_len=8192).lookup(b"a") == "hit"
    for changes in [
        {"rope": "yarn"},
        {"rope": "longrope", "max_model_len": 8192},
        {"hf_overrides": {"rms_norm_eps": 0.1}},
        {"quantization": "fp8"},
        {"load_format": "dummy"},
    ]:
        assert server(**changes).lookup(b"a") == "miss"


@pytest.mark.parametrize("sign", ["reset", "version"])
def test_vllm_shares_no_chunk_across_an_update_of_its_weights(make_tier, sign):
    chunks = np.array([[1] * 9, [2] * 9, [0] * 9], np.int8)

    class EngineCore:
        def __init__(self):
            self.version = "default"
            self.tier = make_tier(chunks)

        def get_weight_version(self):
            return self.version

        def reset_cache(self):
            self.tier.drain_jobs()

        def update_weights(self):
            if sign == "reset":
                self.reset_cache()
            else:
                self.version = "1"

    updated, other_run, unchanged = (EngineCore() for _ in range(3))
    updated.tier.submit_store(SimpleNamespace(job_id=1, keys=[b"old"], chunk_ids=[0]))  # still under way
    updated.update_weights()
    other_run.update_weights()
    assert wait_until(updated.tier.get_finished_jobs)[0].success
    assert updated.tier.lookup(b"old") == "miss"
    assert run_job(updated.tier, False, {b"old": 1, b"new": 1}).success
    assert [each.tier.lookup(b"new") for each in (updated, other_run, unchanged)] == ["hit", "miss", "miss"]
    for engine, first_byte in [(unchanged, 1), (updated, 2)]:
        assert run_job(engine.tier, True, {b"old": 2}).success
        assert chunks[2, 0] == first_byte


@pytest.mark.parametrize("source", ["runtime_context.get_server_args", "server_args.get_global_server_args"])
def test_sglang_shares_no_page_between_servers_that_compute_other_kv(make_storage, monkeypatch, source):
    defaults = {"torchao_config": "", "quantize_and_serve": False, "load_format": "auto"}

    def server(**arguments):
        module, name = source.split(".")
        stand_in = SimpleNamespace(**{name: lambda: SimpleNamespace(**defaults | arguments)})
        monkeypatch.setitem(sys.modules, f"sglang.srt.{module}", stand_in)
        return make_storage()

    assert server(port=1).set("a", Tensor(np.ones(8))) and server(port=2).exists("a")
    assert not server(json_model_override_args='{"rope_scaling": {"factor": 2}}').exists("a")
    assert server(load_format="safetensors").exists("a")
    for name, value in [
        ("quantization", "fp8"),
        ("torchao_config", "int4wo-128"),
        ("modelopt_quant", "fp8"),
        ("load_format", "dummy"),
        ("load_format", "flash_rl"),
    ]:
        assert not server(**{name: value}).exists("a")


def vllm_server(make_tier, monkeypatch, changes):
    """With the settings that `changes` names by their paths, or as variables."""

    def connector(vllm_config, kv_cache_config):
        return make_tier(np.ones((2, 100), np.int8))

    settings = {
        "model_config.tokenizer": "/models/llama",
        "model_config.hf_config._name_or_path": "/models/llama",
        "model_config.hf_overrides": lambda config: config,
        "cache_config.mamba_ssm_cache_dtype": "auto",
        "parallel_config.cp_kv_cache_interleave_size": 1,
        "speculative_config.draft_model_config.model": "eagle",
        "quant_config.lock": threading.Lock(),
        "quant_config.ignored": {"a", "b"},
        "compilation_config.compilation_time": time.monotonic(),
        "kv_transfer_config.engine_id": os.urandom(8).hex(),
        "kv_cache_config.kv_cache_groups": [SimpleNamespace(shapes=((3, 8192),))],
    }
    config = SimpleNamespace()
    with monkeypatch.context() as environment:
        for path, value in (settings | changes).items():
            if path.isupper():
                environment.setenv(path, value)
                continue
            *owners, name = path.split(".")
            owner = config
            for each in owners:
                owner = vars(owner).setdefault(each, SimpleNamespace())
            setattr(owner, name, value)
        config.speculative_config.target_model_config = config.model_config
        config.quant_config.owner = config
        return connector(config, vars(config).pop("kv_cache_config"))


def test_vllm_shares_chunks_only_across_settings_that_are_known_to_be_harmless(make_tier, monkeypatch):
    def hits(changes):
        return vllm_server(make_tier, monkeypatch, changes).lookup(b"a") == "hit"

    assert run_job(vllm_server(make_tier, monkeypatch, {}), False, {b"a": 0}).success
    assert hits(
        {
            "instance_id": "1799",
            "model_config.tokenizer": "/mnt/llama",
            "model_config.hf_config._name_or_path": "/mnt/llama",
            "cache_config.num_gpu_blocks": 31807,
            "parallel_config.data_parallel_rank": 3,
            "parallel_config._data_parallel_master_port_list": [40113],
            "speculative_config.draft_model_config.max_model_len": 8192,
            "kv_cache_config.num_blocks": 31807,
            "VLLM_HOST_IP": "192.0.2.7",
            "VLLM_PORT_8000_TCP_PROTO": "tcp",
            "VLLM_OBJECT_STORAGE_SHM_BUFFER_NAME": "buffer-9f2c",
        }
    )
    others = {
        "cache_config.mamba_ssm_cache_dtype": "float16",
        "cache_config.calculate_kv_scales": True,
        "model_config.quantization_config": {"linear": "fp8"},
        "model_config.hf_config.seed": 1,
        "parallel_config.cp_kv_cache_interleave_size": 16,
        "speculative_config.draft_model_config.model": "another",
        "quant_config.ignored": {"a"},
        "quant_config.scales": np.ones(3),
        "kv_cache_config.kv_cache_groups": [SimpleNamespace(shapes=((8192, 3),))],
        "config_of_next_year.setting": 0,
        "VLLM_SSM_CONV_STATE_LAYOUT": "DS",
        "VLLM_OF_NEXT_YEAR": "1",
    }
    assert [name for name, value in others.items() if hits({name: value})] == []


def test_sglang_shares_pages_only_across_settings_that_are_known_to_be_harmless(make_storage, monkeypatch):
    def server(**changes):
        resolved = {"attention_backend": "fa3", "speculative_draft_model_path": "eagle"}
        with monkeypatch.context() as started:
            for name, value in changes.items():
                started.setenv(name, value) if name.isupper() else resolved.update({name: value})
            typed = SimpleNamespace(resolved_dict=lambda: resolved)
            context = SimpleNamespace(get_server_args=lambda: typed)
            started.setitem(sys.modules, "sglang.srt.runtime_context", context)
            return make_storage()

    assert server().set("a", Tensor(np.ones(8)))
    harmless = {"random_seed": 7, "nccl_port": 40113, "model_path": "/mnt/llama", "mem_fraction_static": 0.83}
    assert server(**harmless, SGLANG_RUN_ID="run-2", SGLANG_HOST_IP="192.0.2.7").exists("a")
    others = {
        "attention_backend": "aiter",
        "speculative_draft_model_path": "another",
        "weight_version": "2",
        "argument_of_next_year": 0,
        "SGLANG_INT4_WEIGHT": "1",
        "SGL_OF_LAST_YEAR": "1",
    }
    assert [name for name, value in others.items() if server(**{name: value}).exists("a")] == []


def test_none_starts_in_a_server_whose_settings_it_cannot_find(make_storage, make_tier, monkeypatch):
    for module in ["vllm.config", "sglang.srt.managers.scheduler"]:
        monkeypatch.setitem(sys.modules, module, SimpleNamespace())
    for make in [make_storage, lambda: make_tier(np.ones((2, 100), np.int8))]:
        with pytest.raises(ValueError, match="cannot find this"):
            make()


def test_sglang_shares_no_page_across_an_update_of_its_weights(make_storage, monkeypatch):
    class Controller:
        storage_stop_event = None

        def __init__(self, run, rank=0):
            monkeypatch.setenv("SGLANG_RUN_ID", run)
            self.attach(rank)
            self.reset()

        def attach(self, rank=0):
            self.storage = make_storage(is_mla_model=True, tp_rank=rank)

        def reset(self):
            pass

    def flush_cache(*controllers):
        for controller in controllers:
            controller.reset()

    page, unchanged, other_run = Tensor(np.ones(8)), Controller("first"), Controller("second")
    updated, its_other_rank = Controller("third"), Controller("third", rank=1)
    assert unchanged.storage.set("old", page) and updated.storage.exists("old")
    flush_cache(updated, its_other_rank, other_run)
    assert not updated.storage.exists("old") and updated.storage.set("new", page)
    assert [each.storage.exists("new") for each in (its_other_rank, other_run, unchanged)] == [
        True,
        False,
        False,
    ]
    updated.attach()
    assert [*map(updated.storage.exists, ["old", "new"])] == [False, True]


def test_pages_that_versions_0_5_0_to_0_6_0_stored_miss(one_cluster, make_storage, make_tier, monkeypatch):
    """Servers with other settings stored under these same keys."""

    def connector(vllm_config):
        return make_tier(np.ones((2, 100), np.int8))

    def tier(**overrides):
        text = SimpleNamespace(
            rope_parameters={"rope_theta": 1e6}, dtype="bfloat16", quantization_config={"bits": 4}
        )
        model = {"dtype": "bfloat16", "quantization": "awq", "max_model_len": 4096, "hf_overrides": overrides}
        return connector(
            SimpleNamespace(model_config=SimpleNamespace(hf_config=text, hf_text_config=text, **model))
        )

    arguments = SimpleNamespace(json_model_override_args="{}", dtype="auto", revision=None)
    context = SimpleNamespace(get_server_args=lambda: arguments)
    monkeypatch.setitem(sys.modules, "sglang.srt.runtime_context", context)
    prefixes = [
        "289ac5860862a164a328caf8651453ac1f35241ee9bcf684f98b8d3da70243a1"
        + "d8a277200643ae9abc490d3e36132038f22b7c8a07650ffb093e052693c64d88",
        "63d6d5c8eafa727111c81a5505a511049de868fbb1e5a3893d7a36b700bd4802",
    ]
    with Cache(one_cluster.dir, 0, namespace="rev-1", timeout=20) as cache:
        assert all(cache.set_many((prefix + "a", bytes(100)) for prefix in prefixes))
    assert not make_storage().exists("a") and tier().lookup(b"a") == "miss"
    assert make_storage().set("a", Tensor(np.ones(8))) and run_job(tier(), False, {b"a": 0}).success
    assert make_storage().exists("a") and tier().lookup(b"a") == "hit"
    assert tier(rope_parameters={"factor": 2}).lookup(b"a") == "miss"


def test_vllm_refuses_a_byte_order_that_it_cannot_tell_until_it_is_told(make_tier):
    make = lambda **config: make_tier(np.ones((2, 100), np.int8), told={"kv_cache_layout": None}, **config)  # noqa: E731
    with pytest.raises(ValueError, match="kv_cache_layout"):
        make()
    assert run_job(make(kv_cache_layout="NHD"), False, {b"a": 0}).success
    assert [make(kv_cache_layout=order).lookup(b"a") for order in ["NHD", "HND"]] == ["hit", "miss"]


def test_vllm_fills_every_chunk_of_a_load_that_repeats_a_key(make_tier):
    chunks = np.zeros((4, 100), np.int8)
    chunks[3] = 7
    tier = make_tier(chunks)
    assert run_job(tier, False, {b"a": 3}).success
    tier.submit_load(
        SimpleNamespace(job_id=1, keys=[b"a", b"a", b"x"], chunk_ids=[0, 1, 2], is_promotion=True)
    )
    tier.drain_jobs()
    assert tier.get_finished_jobs()[0].successful_keys == [b"a", b"a"]
    assert (chunks[:2] == 7).all()


def test_vllm_calls_no_key_loaded_if_one_of_its_chunks_was_not(make_tier, monkeypatch):
    tier = make_tier(np.zeros((3, 100), np.int8))
    monkeypatch.setattr(Cache, "_get_pages", lambda *_: [True, False, True])  # evicted meanwhile
    tier.submit_load(
        SimpleNamespace(job_id=1, keys=[b"a", b"a", b"b"], chunk_ids=[0, 1, 2], is_promotion=True)
    )
    tier.drain_jobs()
    assert tier.get_finished_jobs()[0].successful_keys == [b"b"]


@forks
def test_a_connector_that_was_made_before_a_fork_works_in_the_child(one_cluster, open_cache):
    cache = open_cache(one_cluster, namespace="rev-1")
    assert spawn_user(one_cluster).execute(f"""
import select
from tenure.plugins.lmcache import Connector
connector = Connector(namespace="rev-1", directory={str(one_cluster.dir)!r}, head=0, timeout=20)
if os.fork() == 0:
    connector.submit_batch_set(["key"], [memoryview(b"value")])
    select.select([connector.event_fd()], [], [], 25)
    done = connector.drain_completions()
    connector.close()
    os._exit(done != [(1, True, "", None)])
result = os.wait()[1] == 0
""")
    assert cache.get("key") == b"value"


@forks
def test_a_forked_childs_connector_leaves_the_parent_its_completions(one_cluster, open_cache):
    open_cache(one_cluster)
    assert spawn_user(one_cluster).execute(f"""
import select
from tenure.plugins.lmcache import Connector
connector = Connector(namespace="rev-1", directory={str(one_cluster.dir)!r}, head=0, timeout=20)
bell = connector.event_fd()
connector.submit_batch_exists(["key"])
select.select([bell], [], [], 25)
connector._cache._lock.acquire()  # as one of its threads may have
if os.fork() == 0:
    inherited = connector.drain_completions()
    connector.submit_batch_exists(["key"])
    select.select([bell], [], [], 25)
    os._exit(inherited != [] or connector.drain_completions() != [(2, True, "", [False])])
result = [os.wait()[1], select.select([bell], [], [], 0)[0] == [bell], len(connector.drain_completions())]
""") == [0, True, 1]


def test_pages_that_version_0_2_0_stored_miss(one_cluster, make_storage, make_tier):
    """Its keys, which are these for the fixtures, told neither byte orders nor adapters apart."""
    for namespace, key in {
        "5874f2180dfbb4b0c1112f1503c6d21c18f92dbed87b9397fdb4aa6fa00ddf98": (
            "838e2fb8f433723c12403ad330ac6e157c073e4ee1d0b041e2d075886edc5f54a"
        ),
        "3a81c4c04e9b8515df7efc950fc100ab14ab3e4d460d6726af89da30a05718bd": "a",
    }.items():
        with Cache(one_cluster.dir, 0, namespace=namespace, timeout=20) as cache:
            assert cache.set(key, bytes(100))
    assert (make_storage().exists("a"), make_tier(np.ones((2, 100), np.int8)).lookup(b"a")) == (False, "miss")


def test_pages_that_version_0_3_0_stored_miss(one_cluster, make_storage, make_tier):
    """Its keys, which are these for the fixtures, were no better, and lie in the same namespace."""
    pool = "838e2fb8f433723c12403ad330ac6e157c073e4ee1d0b041e2d075886edc5f54"
    prefixes = [
        "5874f2180dfbb4b0c1112f1503c6d21c18f92dbed87b9397fdb4aa6fa00ddf98"
        + pool,  # SGLang's, through tensors
        "8f16c621a3f01035f2b33269e23c0882e7590b3eeba1ae1e708586fcb15f59a6" + pool,  # and directly
        "3a81c4c04e9b8515df7efc950fc100ab14ab3e4d460d6726af89da30a05718bd",  # vLLM's
    ]
    with Cache(one_cluster.dir, 0, namespace="rev-1", timeout=20) as cache:
        assert all(cache.set_many((prefix + "a", bytes(100)) for prefix in prefixes))
    found = [make_storage(interface_v1=direct).exists("a") for direct in (0, 1)]
    assert [*found, make_tier(np.ones((2, 100), np.int8)).lookup(b"a")] == [False, False, "miss"]


@pytest.mark.parametrize("module", ["hicache_storage", "utils"])
def test_sglang_refuses_keys_that_ignore_adapters_unless_there_are_none(make_storage, monkeypatch, module):
    utils = SimpleNamespace()
    monkeypatch.setitem(sys.modules, "sglang.srt.mem_cache.utils", utils)
    sys.modules[f"sglang.srt.mem_cache.{module}"].get_hash_str = hash
    for extra in [{}, {"no_adapters_or_salts": "false"}]:
        with pytest.raises(ValueError, match="LoRA adapters.*no_adapters_or_salts"):
            make_storage(extra=extra)
    assert make_storage(extra={"no_adapters_or_salts": True}).set("a", Tensor(np.ones(8)))
    utils.get_storage_hash_str = hash
    assert not make_storage().exists("a")


def test_sglang_keeps_context_parallel_ranks_and_its_own_versions_apart(make_storage, monkeypatch):
    def storage(rank):
        pool = HostPool()
        pool.dcp_rank, pool.dcp_size = rank, 2
        return make_storage(pool, is_mla_model=True)

    assert storage(0).set("a", Tensor(np.ones(8)))
    assert [storage(rank).exists("a") for rank in range(2)] == [True, False]
    monkeypatch.setitem(sys.modules, "sglang", SimpleNamespace(__version__="99"))
    assert not storage(0).exists("a")


def test_sglang_loses_the_tail_first_of_a_prompt_whose_batches_name_no_prefix(make_storage):
    pool = HostPool(np.uint16)
    pool.kv = np.zeros((2, 3, pool.page_size, 170), np.uint16)  # 257 pages fit
    storage = make_storage(pool, interface_v1=1, extra={"capacity": 2 * MIB})
    prompt, other = [f"page {n}" for n in range(250)], [f"other {n}" for n in range(50)]
    for batch in prompt[:128], prompt[128:], other:
        assert all(storage.batch_set_v1(batch, [0, 1, 2, 3] * len(batch), SimpleNamespace(prefix_keys=[])))
    assert storage.batch_exists(prompt) == 257 - len(other)


def test_sglang_keeps_the_latest_of_unrelated_prompts_of_one_full_batch(make_storage):
    pool = HostPool(np.uint16)
    pool.kv = np.zeros((2, 3, pool.page_size, 170), np.uint16)
    storage = make_storage(pool, interface_v1=1, extra={"capacity": 8 * MIB})  # eight prompts fit
    prompts = [[f"{prompt}-{page}" for page in range(128)] for prompt in range(30)]
    for keys in prompts:
        storage.batch_set_v1(keys, [0, 1, 2, 3] * 128, SimpleNamespace(prefix_keys=[]))
    assert [storage.batch_exists(keys) for keys in prompts[-4:]] == [128] * 4


def test_sglang_loses_the_tail_first_of_a_long_prompt_that_starts_at_the_root(make_storage):
    pool = HostPool(np.uint16)
    pool.kv = np.zeros((2, 3, pool.page_size, 170), np.uint16)  # 1,028 pages fit
    storage = make_storage(pool, interface_v1=1, extra={"capacity": 8 * MIB})
    prompt, other = [f"page {n}" for n in range(1000)], [f"other {n}" for n in range(100)]
    for keys, prefix in (prompt, []), (other, []):
        for batch in (keys[at : at + 128] for at in range(0, len(keys), 128)):
            extra = SimpleNamespace(prefix_keys=prefix)
            assert all(storage.batch_set_v1(batch, [0, 1, 2, 3] * len(batch), extra))
    assert storage.batch_exists(prompt) == 1028 - len(other)


def test_no_submit_needs_a_new_thread(connector, make_tier, monkeypatch):
    def refuse(thread):
        raise RuntimeError("can't start new thread")

    tier = make_tier(np.ones((2, 100), np.int8))
    with monkeypatch.context() as at_the_limit:
        at_the_limit.setattr(threading.Thread, "start", refuse)
        assert (
            len(completions(connector, len([connector.submit_batch_exists(["a"]) for _ in range(20)]))) == 20
        )
        assert run_job(tier, False, {b"a": 0}).success and run_job(tier, True, {b"a": 1}).success


def test_lookups_that_share_a_prefix_do_not_each_keep_a_copy_of_it(one_cluster):
    with PromptCache(directory=one_cluster.dir, head=0, timeout=20) as cache:
        tracemalloc.start()
        try:
            for request in range(100):
                cache.find([f"{page:01000}" for page in range(100)] + [f"question {request}"])
            assert tracemalloc.get_traced_memory()[0] < MIB  # not 10 MB
        finally:
            tracemalloc.stop()


@pytest.fixture(params=["lmcache", "sglang", "vllm"])
def make_plug_in(request, one_cluster, make_storage, make_tier):
    def connector(**options):
        made = Connector(**{"namespace": "rev-1", "directory": one_cluster.dir, "head": 0} | options)
        request.addfinalizer(made.close)
        return made

    return {
        "lmcache": connector,
        "sglang": lambda **options: make_storage(extra=options),
        "vllm": lambda **options: make_tier(np.ones((2, 100), np.int8), **options),
    }[request.param]


def test_options_may_be_typed_as_for_the_commands(make_plug_in):
    for options, capacity in [
        ({"capacity": "4MiB", "timeout": "20", "head": "0", "socket": None}, 4 * MIB),
        ({"capacity": " 6 mb ", "timeout": "1m30s"}, 6 * MIB),
        ({"capacity": str(8 * MIB), "timeout": 20}, 8 * MIB),
        ({"capacity": 10.0 * MIB, "timeout": 20}, 10 * MIB),
    ]:
        assert make_plug_in(**options)._cache.stats().capacity == capacity
    make_plug_in(capacity=None, timeout=None)


def test_a_bad_option_is_refused_by_name(make_plug_in):
    for name, values in {
        "capacity": ["lots", "1,5GiB", "", "64", 0.5, -1, True, [1]],
        "timeout": ["soon", "0s", "-1", "nan", 0, True, {}],
        "head": ["first", 0.5, -1, False],
        "directory": [7],
        "socket": [True],
    }.items():
        for value in values:
            with pytest.raises((TypeError, ValueError), match=f"^{name}"):
                make_plug_in(**{name: value})
    for typed, meant in {
        "Capacity": "capacity",
        "capacity_gb": "capacity",
        "max-capacity-in-bytes": "capacity",
        "timout": "timeout",
        "dir": "directory",
        "name_space": "namespace",
    }.items():
        with pytest.raises(ValueError, match=f'"{typed}".*did you mean "{meant}"'):
            make_plug_in(**{typed: 1})


@pytest.mark.parametrize("make_plug_in", ["lmcache", "vllm"], indirect=True)
def test_the_options_of_plug_ins_with_threads(make_plug_in):
    def threads_for(num_workers):
        before = set(threading.enumerate())
        make_plug_in(num_workers=num_workers)
        return len(set(threading.enumerate()) - before)

    assert threads_for("3") == threads_for(3) == 3 * threads_for(1)
    for count in ["many", 0, 1.5, True, 10**6]:
        with pytest.raises(ValueError, match="num_workers must be a whole number from 1 to 1024"):
            make_plug_in(num_workers=count)
    with pytest.raises(ValueError, match=r'"colour".*num_workers.*capacity'):
        make_plug_in(colour="red")


def test_sglang_reads_its_flags_as_typed_and_warns_only_of_names_that_nobody_knows(make_storage, caplog):
    for given, told in [("0", 0), ("False", 0), ("true", 1)]:
        assert make_storage(interface_v1=given)._config.extra_config["interface_v1"] == told
    for name in ["interface_v1", "no_adapters_or_salts", "kv_cache_dtype"]:
        with pytest.raises((TypeError, ValueError), match=f"^{name} must be"):
            make_storage(interface_v1=None, extra={name: 8})
    sys.modules["sglang.srt.mem_cache.hicache_storage"].get_hash_str = hash
    make_storage(extra={"no_adapters_or_salts": "true", "backend_name": "tenure", "prefetch_timeout_base": 1})
    assert not caplog.text
    make_storage(extra={"no_adapters_or_salts": 1, "max_size": 1})
    assert '"max_size" in the extra config is no option' in caplog.text


def test_sglang_refuses_a_pool_whose_pages_it_could_not_move(make_storage, monkeypatch):
    pool = SimpleNamespace(dtype="float16", page_size=4)
    without_v1 = make_storage(pool, interface_v1=1)
    assert without_v1.set("a", Tensor(np.ones(8)))
    monkeypatch.setattr(type(without_v1).__base__, "batch_set_v1", None, raising=False)
    with pytest.raises(ValueError, match=r"get_page_buffer_meta.*interface_v1"):
        make_storage(pool, interface_v1=1)
    assert make_storage(pool, interface_v1=0).set("a", Tensor(np.ones(8)))


@pytest.mark.parametrize("job_class", ["TransferJob", "JobMetadata"])
def test_vllm_reads_jobs_from_before_the_rename_and_refuses_those_it_could_not(make_tier, job_class):
    base, chunks = (
        sys.modules["vllm.v1.kv_offload.tiering.base"],
        np.array([[7] * 9, [0] * 9, [0] * 9], np.int8),
    )
    setattr(base, job_class, make_dataclass(job_class, ["job_id", "keys", "slot_ids"]))
    with pytest.raises(ValueError, match=r"slot_ids.*upgrade Tenure"):
        make_tier(chunks)
    setattr(base, job_class, job := make_dataclass(job_class, ["job_id", "keys", "block_ids"]))
    tier = make_tier(chunks)
    tier.submit_store(job(1, [b"a"], [0]))
    tier.drain_jobs()
    assert tier.get_finished_jobs()[0].success
    tier.submit_load(job(2, [b"a", b"absent"], [1, 2]))
    tier.drain_jobs()
    assert (tier.get_finished_jobs()[0].successful_keys, [*chunks[:, 0]]) == ([b"a"], [7, 7, 0])


def test_lmcache_takes_keys_of_any_length(connector, one_cluster, open_cache):
    keys = ["k" * 1024, "k" * 1025, "é" * 513, "k" * 100_000 + "a", "k" * 100_000 + "b"]
    values, targets = [value_of(key, 100) for key in keys], [view(bytes(100)) for _ in keys]
    assert complete(connector, connector.submit_batch_set(keys, [*map(view, values)])) == (True, None)
    assert complete(connector, connector.submit_batch_get(keys, targets)) == (True, [True] * 5)
    assert [*map(bytes, targets)] == values
    assert complete(connector, connector.submit_batch_delete(keys[-1:])) == (True, [True])
    assert complete(connector, connector.submit_batch_exists(keys)) == (True, [True] * 4 + [False])
    assert open_cache(one_cluster, namespace="rev-1").get(keys[0]) == values[0]


def hits_and_misses(plug_in):
    stats = plug_in._cache.stats()
    return stats.hits, stats.misses


def test_lmcache_counts_each_chunk_of_a_lookup_once(connector):
    keys, pages = list("abcdefg"), [view(b"page") for _ in range(2)]
    complete(connector, connector.submit_batch_set(keys[:2], pages))
    complete(connector, connector.submit_batch_exists(keys))
    complete(connector, connector.submit_batch_get(keys[:2], pages))
    complete(connector, connector.submit_batch_set(keys[-2:], pages))
    assert hits_and_misses(connector) == (2, 5)


def test_sglang_counts_each_page_that_a_lookup_cannot_use_as_a_miss(make_hybrid):
    storage, _ = make_hybrid()
    assert all(storage.batch_set_v1(list("abd"), range(12)))
    assert storage.batch_exists(list("abcde")) == 2
    assert all(storage.batch_get_v1(list("ab"), range(8)))
    assert hits_and_misses(storage) == (2, 3)
    assert storage.batch_exists_v2(list("abc"), [transfer("mamba", "")]).kv_hit_pages == 0
    assert hits_and_misses(storage) == (2, 6)


def test_vllm_counts_each_chunk_of_a_prompt_once_though_it_asks_only_for_the_first(make_tier):
    tier, prompt = make_tier(np.ones((3, 100), np.int8)), {b"a": 0, b"b": 1, b"c": 2}
    assert [tier.lookup(b"a") for _ in range(5)] == ["miss"] * 5
    assert hits_and_misses(tier) == (0, 1)
    assert run_job(tier, False, prompt).success
    assert [*map(tier.lookup, prompt)] == ["hit"] * 3
    assert run_job(tier, True, prompt).success and run_job(tier, False, prompt).success
    assert hits_and_misses(tier) == (3, 3)


class TestBetweenHosts:
    @pytest.fixture
    def one_cluster(self, configure, open_cache):
        cluster = start_members(configure, hosts=2, devices=2, transport="tcp")
        for head in range(2):
            open_cache(cluster, head)  # so that the plug-ins have every device
        return cluster

    def test_lmcache(self, one_cluster):
        options = {"namespace": "rev-1", "directory": one_cluster.dir, "timeout": 20, "shared": "true"}
        with closing(Connector(head=0, **options)) as writer, closing(Connector(head=1, **options)) as reader:
            assert complete(writer, writer.submit_batch_set(["a"], [view(b"page")])) == (True, None)
            assert complete(reader, reader.submit_batch_exists(["a", "b"])) == (True, [True, False])
            assert complete(reader, reader.submit_batch_get(["a"], [view(bytes(5))])) == (False, [False])
            target = view(bytes(4))
            assert complete(reader, reader.submit_batch_get(["a"], [target])) == (True, [True])
        assert bytes(target) == b"page"

    def test_lmcache_has_no_new_tenant_wait_on_a_former_member(self, one_cluster, monkeypatch):
        def is_stored(tenant):
            key = f"model@00000000@0@{'0' * 64}@{tenant}"
            return complete(connector, connector.submit_batch_set([key], [view(b"page")]))[0]

        def open_cache(cache, *arguments, **options):
            openers.append(threading.current_thread().name)
            if is_refused:
                raise Unavailable("head 0 is no member of the pool-wide cache")
            really_open(cache, *arguments, **options)

        options = {"namespace": "rev-1", "directory": one_cluster.dir, "timeout": 20, "shared": True}
        openers, is_refused, really_open = [], True, Cache.__init__
        with closing(Connector(head=0, namespace_per_salt=True, **options)) as connector:
            assert is_stored("known")
            monkeypatch.setattr(Cache, "__init__", open_cache)
            assert not any(map(is_stored, "abcde")) and is_stored("known")
            assert sum("open" not in name for name in openers) == 1  # by a thread that serves batches
            is_refused = False
            wait_until(lambda: is_stored("a"))
            assert is_stored("b")

    def test_sglang_finds_a_stages_pools_beside_a_server_that_has_fewer(self, make_storage):
        def stage(rank, head, has_draft):
            extra = {"shared": True, "head": head}
            storage = make_storage(interface_v1=1, pp_rank=rank, pp_size=2, extra=extra)
            if has_draft:
                storage.register_mem_host_pool_v2(HostPool(), "draft")
            return storage

        assert all(stage(1, 0, False).batch_set_v1(["other"], range(4)))
        second, drafts = stage(1, 1, True), [transfer("draft", "a")]
        assert second.batch_set_v2(drafts) == {"draft": [True]} and all(second.batch_set_v1(["a"], range(4)))
        assert stage(0, 0, True).batch_exists_v2(["a"], drafts, about_stage(1)).kv_hit_pages == 1

    def test_sglang(self, make_storage):
        source, target = HostPool(), HostPool()
        source.kv[:] = np.random.default_rng(1).random(source.kv.shape)
        assert all(make_storage(source, 1, extra={"shared": True}).batch_set_v1(["a", "b"], range(4, 12)))
        assert make_storage(target, 1, extra={"head": 1}).batch_exists(["a"]) == 0
        storage = make_storage(target, 1, extra={"shared": True, "head": 1})
        assert storage.batch_exists(["a", "b", "x"]) == 2
        assert all(storage.batch_get_v1(["a", "b"], range(20, 28)))
        assert (target.kv[:, :, 20:28] == source.kv[:, :, 4:12]).all()

    def test_vllm_whose_scheduler_waits_for_no_other_host(self, one_cluster, make_tier):
        source = np.random.default_rng(1).integers(-128, 127, (2, 643 * KIB), np.int8)
        target = np.zeros_like(source)
        writer, reader = make_tier(source, shared=True), make_tier(target, shared=True, head=1)
        assert run_job(writer, False, {b"a": 0, b"b": 1}).success

        def step():
            results = [reader.lookup(key, None) for key in [b"a", b"b", b"c"]]
            reader.get_finished_jobs()
            return results

        with paused(*one_cluster.devices):
            reader.touch([b"a", b"b"])
            assert step() == step() == ["retry"] * 3 and reader.has_pending_work()
        wait_until(lambda: step() == ["hit", "hit", "miss"])
        wait_until(lambda: not (reader.get_finished_jobs() or reader.has_pending_work()))
        assert run_job(reader, True, {b"a": 0, b"b": 1}).success and (target == source).all()
        assert run_job(reader, False, {b"a": 0, b"c": 1}).transfer_bytes == 643 * KIB
        assert reader.lookup(b"c", None) == "hit"

    def test_vllm_keeps_the_latest_of_prompts_that_it_looked_up_in_one_step(self, make_tier):
        tier = make_tier(np.ones((1, PAGE), np.int8), shared=True, capacity=2 * MIB)
        other = make_tier(np.ones((1, PAGE), np.int8), shared=True)
        requests = {b"%d" % number: SimpleNamespace(req_id=str(number)) for number in range(12)}
        assert settled_lookups(tier, requests) == ["miss"] * 12
        for key, request in requests.items():
            assert run_job(tier, False, {key: 0}, request).success
        assert settled_lookups(other, requests) == ["miss"] * 4 + ["hit"] * 8

    def test_vllm_gives_a_new_request_no_old_answer(self, make_tier):
        tier, other = (make_tier(np.ones((1, 100), np.int8), shared=True) for _ in range(2))
        assert settled_lookups(tier, {b"a": SimpleNamespace(req_id="first")}) == ["miss"]
        assert run_job(other, False, {b"a": 0}).success
        time.sleep(1)  # for which an answer is fresh
        assert settled_lookups(tier, {b"a": SimpleNamespace(req_id="second")}) == ["hit"]


def settled_lookups(tier, requests):
    def step():
        tier.get_finished_jobs()
        results = [tier.lookup(key, request) for key, request in requests.items()]
        return "retry" not in results and results

    return wait_until(step)
