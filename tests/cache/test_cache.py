import os
import signal
import socket
import struct
import subprocess
import sys
import tracemalloc
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import tenure
from faults import paused
from harness import BLOCK, TENURE, is_running, wait_until
from tenure.cache import Cache
from values import KIB, MIB, REAL_SIZES, forks, spawn_user, value_of


def keeper_socket(cluster):
    return tenure._native.agent_socket(cluster.dir, 0, None).with_suffix(".cache.sock")


def test_set_get_replace_and_delete(cluster, open_cache):
    cache = open_cache(cluster)
    assert (cache.get("key"), "key" in cache, cache.delete("key")) == (None, False, False)
    for size in [0, 1, 100, BLOCK, BLOCK + 1, *REAL_SIZES, 5]:
        assert cache.set("key", value_of(size, size))
        assert cache.get("key") == value_of(size, size)
    assert ("key" in cache, cache.delete("key"), cache.get("key")) == (True, True, None)
    wait_until(lambda: cluster.status()["owned"] == 0)


def test_one_process_sets_and_seven_get_also_after_the_writer_is_killed(cluster, open_cache):
    writer = spawn_user(cluster)  # it starts the keeper, too
    readers = [spawn_user(cluster) for _ in range(7)]
    sizes = [10, *REAL_SIZES]
    assert writer.execute(f"result = all(cache.set(str(n), value_of(n, n)) for n in {sizes})")
    writer.kill()
    for reader in [*readers, spawn_user(cluster)]:
        assert reader.execute(f"result = all(cache.get(str(n)) == value_of(n, n) for n in {sizes})")
    assert open_cache(cluster).stats().hits == 8 * len(sizes)
    assert open_cache(cluster, head=1).get("10") is None


def test_users_that_start_at_once_agree_on_one_keeper(one_cluster):
    users = [one_cluster.spawn_worker() for _ in range(4)]
    for user in users:
        user.begin(f"result = tenure.cache.Cache({str(one_cluster.dir)!r}, 0, timeout=20).stats().keeper_pid")
    assert len({user.finish() for user in users}) == 1


def test_namespaces_and_keys_stay_apart(one_cluster, open_cache):
    caches = [open_cache(one_cluster, namespace=name) for name in ["a", "a/b", "", *map(str, range(40))]]
    keys = ["b/c", "c", "", 'q"\\\n', "ключ", "\ud800", b"\xff\0", "\xff\0", "k" * 1024]
    for n, cache in enumerate(caches):
        assert all(cache.set_many((key, ascii((n, key)).encode()) for key in keys))
    assert caches[0].clear()
    assert caches[0].get_many(keys) == [None] * len(keys)
    for n, cache in enumerate(caches[1:], 1):
        assert cache.get_many(keys) == [ascii((n, key)).encode() for key in keys]
    assert caches[1].exists("ключ".encode())


def test_arrays_go_in_and_out_without_copies(cluster, open_cache):
    cache = open_cache(cluster)
    keys, values = np.random.default_rng(1).random((2, 1000, 999))
    both, tail = np.zeros((2, 1000, 999)), np.zeros(3)
    tracemalloc.start()
    try:
        assert cache.set("kv", [keys, b"", values])
        assert cache.get_into("kv", [both, tail]) == both.nbytes
        assert tracemalloc.get_traced_memory()[1] < MIB
    finally:
        tracemalloc.stop()
    assert (both == [keys, values]).all()
    assert not tail.any()


def test_gets_may_share_a_buffer_for_what_they_do_not_want(one_cluster, open_cache):
    cache = open_cache(one_cluster)
    items = {str(n): value_of(n, 100) for n in range(10)}
    assert all(cache.set_many(items))
    scratch, pages = bytearray(28), [bytearray(72) for _ in items]
    assert cache.get_many_into(list(items), [[scratch, page] for page in pages]) == [100] * 10
    assert pages == [value[28:] for value in items.values()]


def test_batches_may_be_longer_than_one_request(one_cluster, open_cache):
    cache = open_cache(one_cluster)
    items = {bytes(1000) + b"%d" % n: value_of(n, n) for n in range(1000)}
    keys = [*items, "absent"]
    assert cache.set_many(items) == [True] * 1000
    assert cache.get_many(keys) == [*items.values(), None]
    assert cache.exists_many(keys) == [True] * 1000 + [False]
    buffers = [bytearray(500) for _ in keys]
    assert cache.get_many_into(keys, buffers, exact=True) == [None] * 500 + [500] + [None] * 500
    assert cache.delete_many(keys) == [True] * 1000 + [False]
    assert cache.set_many([]) == cache.get_many([]) == []


@pytest.mark.parametrize("size", REAL_SIZES)
def test_values_fill_nine_tenths_of_what_is_claimed_within_the_quota(configure, open_cache, size):
    cluster = configure(hosts=2, size="768MiB").start()
    cluster.tenure("quota", 0, "384MiB")
    cache = open_cache(cluster)
    count = 512 * MIB // size
    value = value_of(0, size)
    for n in range(count):
        assert cache.set(str(n), value)
        cache.get_into(str(n // 2), bytearray(size))  # so that eviction leaves holes
    wait_until(lambda: cache.stats().claimed_bytes == cluster.host(0)["blocks"] * BLOCK)
    held = sum(cache.exists_many(map(str, range(count)))) * size
    assert 0.9 * 384 * MIB <= held <= cluster.host(0)["blocks"] * BLOCK <= 384 * MIB


def test_the_least_recently_used_goes_first(one_cluster, open_cache):
    cache = open_cache(one_cluster, capacity=4 * MIB)  # room for six
    for key in "abcdef":
        assert cache.set(key, value_of(key, 643 * KIB))
    assert cache.get("a") and cache.get("c")
    for key in "ghi":
        assert cache.set(key, value_of(key, 643 * KIB))
    kept = [key for key in "abcdefghi" if cache.get(key) == value_of(key, 643 * KIB)]
    assert (kept, cache.stats().evictions) == (list("acfghi"), 3)


def test_a_value_too_large_is_not_stored_and_hides_the_one_it_would_replace(one_cluster, open_cache):
    cache = open_cache(one_cluster, capacity=BLOCK)
    assert cache.set_many({"other": b"stays", "key": b"old"}) == [True, True]
    assert not cache.set("key", bytes(BLOCK + 1))
    assert cache.get_many(["other", "key"]) == [b"stays", None]


def test_lowering_the_capacity_gives_the_coldest_blocks_back(one_cluster, open_cache):
    cache = open_cache(one_cluster)
    assert all(cache.set_many((key, bytes(BLOCK)) for key in "abcd"))
    cache.get("a")
    open_cache(one_cluster, capacity=2 * BLOCK)
    assert cache.exists_many(list("abcd")) == [True, False, False, True]
    assert cache.stats().evictions == 2
    wait_until(lambda: one_cluster.status()["owned"] == 2)


def test_the_largest_capacity_of_the_open_caches_stands(one_cluster, open_cache):
    cache = open_cache(one_cluster)
    share = cache.stats().capacity
    large = open_cache(one_cluster, capacity=4 * BLOCK)
    assert all(large.set_many((key, bytes(BLOCK)) for key in "abcd"))
    small = open_cache(one_cluster, capacity=BLOCK)
    assert cache.stats().capacity == 4 * BLOCK
    large.close()
    wait_until(lambda: cache.stats().capacity == BLOCK)
    small.close()
    wait_until(lambda: cache.stats().capacity == share)
    assert all(cache.exists_many(list("abcd")))


@pytest.mark.parametrize("still_open", [True, False])
def test_a_small_namespace_evicts_only_its_own_values(one_cluster, open_cache, still_open):
    cache = open_cache(one_cluster)
    assert all(cache.set_many((key, value_of(key, BLOCK)) for key in "abcdefgh"))
    if not still_open:
        cache.close()
    other = open_cache(one_cluster, namespace="other", capacity=4 * MIB)
    assert other.stats().evictions == 0
    assert all(other.set_many((key, value_of(key, 643 * KIB)) for key in "abcdefghij"))
    assert other.exists_many(list("abcdefghij")) == [False] * 4 + [True] * 6
    assert open_cache(one_cluster).get_many(list("abcdefgh")) == [value_of(key, BLOCK) for key in "abcdefgh"]


def test_a_touch_counts_as_a_use_and_exists_does_not(one_cluster, open_cache):
    cache = open_cache(one_cluster, capacity=3 * BLOCK)
    assert all(cache.set_many((key, bytes(BLOCK)) for key in "abc"))
    assert (cache.touch("a"), cache.exists("b"), cache.touch("absent")) == (True, True, False)
    assert cache.set("d", bytes(BLOCK))
    assert cache.touch_many(list("abcd")) == [True, False, True, True]


def test_bad_arguments_name_their_cause_and_lose_nothing(one_cluster, open_cache, tmp_path):
    cache = open_cache(one_cluster)
    assert cache.set("key", b"value")
    closed = open_cache(one_cluster)
    closed.close()
    for error, words, call in [
        (TypeError, "str or bytes, not int", lambda: cache.get(7)),
        (ValueError, "1024 bytes", lambda: cache.set("k" * 1025, b"")),
        (TypeError, "bytes-like", lambda: cache.set("key", "text")),
        (ValueError, "contiguous", lambda: cache.set_many([("key", b"new"), ("k", np.ones(8)[::2])])),
        (TypeError, "read-only", lambda: cache.get_into("absent", b"12345")),
        (ValueError, "5 bytes, but its buffer only 4", lambda: cache.get_into("key", bytearray(4))),
        (ValueError, "1 keys but 0 buffers", lambda: cache.get_many_into(["key"], [])),
        (TypeError, "list of keys", lambda: cache.delete_many("key")),
        (ValueError, "closed", lambda: closed.get("key")),
        (ValueError, "in bytes", lambda: open_cache(one_cluster, capacity=100)),
        (ValueError, "timeout", lambda: open_cache(one_cluster, timeout=0)),
        (tenure.Unavailable, "no agent at .*typo", lambda: Cache(socket=tmp_path / "typo")),
    ]:
        with pytest.raises(error, match=words):
            call()
    assert cache.get("key") == b"value"


def test_a_capacity_may_be_typed_as_for_the_commands(one_cluster, open_cache):
    assert open_cache(one_cluster, capacity="6 MiB", timeout="20s").stats().capacity == 6 * MIB
    with pytest.raises(ValueError, match='capacity: "6 pages" is not a size'):
        open_cache(one_cluster, capacity="6 pages")


def test_the_keeper_drops_a_client_that_talks_nonsense_and_serves_the_rest(one_cluster, open_cache):
    cache = open_cache(one_cluster)
    assert cache.set("key", b"value")
    with keeper_socket(one_cluster).with_suffix(".index").open("rb") as index:
        (index_id,) = struct.unpack("<16xQ", index.read(24))

    def request(verb, version=2, index=index_id, patience=0):
        return struct.pack("<IIQQqQ", version, verb, index, 0, patience, 0)

    for message in [
        b"\xff",
        request(9),
        request(2, version=3),
        request(2, index=7),
        request(2, patience=-1),
        request(1) + b"odd",
        request(3),
        request(3) + b"odd",
    ]:
        with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as client:
            client.connect(str(keeper_socket(one_cluster)))
            client.send(message)
            assert client.recv(1) == b""
    assert cache.get("key") == b"value" and cache.set("key", b"again")


@pytest.mark.parametrize("version", [1, 3])
def test_a_keeper_of_another_version_is_left_alone_until_it_is_replaced(
    one_cluster, open_cache, caplog, version
):
    with socket.socket(
        socket.AF_UNIX, socket.SOCK_STREAM if version == 1 else socket.SOCK_SEQPACKET
    ) as other:
        other.bind(str(keeper_socket(one_cluster)))
        other.listen()
        if version > 1:
            keeper_socket(one_cluster).with_suffix(".index").write_bytes(
                struct.pack("<8sQ", b"TNRCACHE", version)
            )
        cache = open_cache(one_cluster)
        assert (cache.set("key", b"value"), cache.get("key"), cache.stats()) == (False, None, None)
        assert cache.delete("key") is None
        assert f"version {version}, and this library" in caplog.text
        assert one_cluster.status()["owned"] == 0
    wait_until(lambda: cache.set("key", b"value"))
    assert cache.get("key") == b"value"


def test_threads_share_a_cache(one_cluster, open_cache):
    cache = open_cache(one_cluster)

    def job(n):
        return cache.set(str(n), value_of(n, 50_000)) and cache.get(str(n)) == value_of(n, 50_000)

    with ThreadPoolExecutor(8) as threads:
        assert all(threads.map(job, range(200)))


@forks
def test_a_forked_child_goes_on_using_its_parents_cache(one_cluster, open_cache):
    assert open_cache(one_cluster).set("7", value_of(7, 50_000))
    assert spawn_user(one_cluster).execute("""
if os.fork() == 0:
    os._exit(0 if cache.get("7") == value_of(7, 50_000) and cache.set("child", b"hello") else 1)
result = os.wait()[1] == 0 and cache.get("child") == b"hello"
""")


@forks
@pytest.mark.parametrize(
    "call", ["get('key') == b'old'", "get_many(['key'] * 2) == [b'old'] * 2", "set('key', b'new')"]
)
def test_a_child_that_a_signal_handler_forks_leaves_the_call_to_its_parent(daemons, open_cache, call):
    cache, user, device = open_cache(daemons), spawn_user(daemons, timeout=600), daemons.devices[0]
    assert cache.set("key", b"old")
    with paused(device):
        assert user.execute(f"""
def fork(*_):
    global ended
    if child := os.fork():
        ended = os.waitpid(child, 0)[1] >> 8
        os.kill({device.pid}, signal.SIGCONT)
    else:
        signal.signal(signal.SIGALRM, signal.SIG_DFL)
        signal.alarm(20)
        sys.exit()
signal.signal(signal.SIGALRM, fork)
try:
    signal.setitimer(signal.ITIMER_REAL, 0.3)
    result = cache.{call} and ended == 7
except SystemExit:
    os._exit(7)
""")
    assert cache.get("key") == (b"new" if "new" in call else b"old")


@pytest.fixture
def start_service(configure):
    """Starts a keeper as its unit does, and returns once that keeper serves `cache`."""
    services = []

    def start(cluster, cache=None, program=(TENURE, "cache")):
        services.append(subprocess.Popen([*program, "--dir", cluster.dir, "--head", "0"]))
        wait_until(keeper_socket(cluster).exists)
        if cache:
            wait_until(lambda: (stats := cache.stats()) and stats.keeper_pid == services[-1].pid)
        return services[-1]

    yield start
    for service in services:
        service.kill()
        service.wait()


def test_a_keeper_may_run_as_a_service_and_only_once(one_cluster, start_service):
    service = start_service(one_cluster, program=[sys.executable, "-m", "tenure.cache"])
    with Cache(one_cluster.dir, 0, timeout=20) as cache:
        assert cache.set("key", b"value")
        assert cache.stats().keeper_pid == service.pid
    second = subprocess.run(service.args, capture_output=True, text=True, check=False)
    assert (second.returncode, "already serves" in second.stderr) == (1, True)
    service.terminate()
    assert (service.wait(), one_cluster.status()["owned"]) == (0, 0)


def test_values_survive_restarts_and_the_service_gets_its_place_back(configure, open_cache, start_service):
    cluster = configure(hosts=1, devices=2, size="1200MiB", transport="tcp").start()
    cache = open_cache(cluster)  # which starts a keeper on demand
    sizes = {str(n): size for n, size in enumerate([0, 64, *REAL_SIZES, *[BLOCK + 1] * 300])}
    assert all(cache.set_many((key, value_of(key, size)) for key, size in sizes.items()))
    service = start_service(cluster, cache)
    for restart in range(2):
        assert cache.delete(str(5 + restart)) and sizes.pop(str(5 + restart))
        assert cache.set(f"round {restart}", value_of(f"round {restart}", 100))
        sizes[f"round {restart}"] = 100
        service.terminate()
        assert service.wait() == 0
        service = start_service(cluster, cache)
    assert all(cache.get(key) == value_of(key, size) for key, size in sizes.items())
    stats = cache.stats()
    assert (stats.values, stats.value_bytes, stats.evictions) == (len(sizes), sum(sizes.values()), 0)
    assert cache.clear()
    wait_until(lambda: cluster.status()["free"] == 600)


def test_a_hang_up_stops_only_a_service_and_costs_no_value(one_cluster, open_cache, start_service):
    cache = open_cache(one_cluster)
    assert cache.set("key", b"value")
    on_demand = cache.stats().keeper_pid
    os.kill(on_demand, signal.SIGHUP)
    assert cache.set("other", b"value") and cache.stats().keeper_pid == on_demand
    service = start_service(one_cluster, cache, ["env", "--default-signal=HUP", TENURE, "cache"])
    service.send_signal(signal.SIGHUP)
    assert service.wait() == 0
    service = start_service(one_cluster, cache, ["env", "--ignore-signal=HUP", TENURE, "cache"])
    service.send_signal(signal.SIGHUP)
    assert cache.set("other", b"value") and cache.stats().keeper_pid == service.pid
    assert cache.get("key") == b"value"


def test_a_keeper_whose_predecessors_blocks_are_gone_starts_empty(one_cluster, open_cache, start_service):
    service = start_service(one_cluster)
    with open_cache(one_cluster) as cache:
        assert cache.set("key", b"value")
    service.terminate()
    service.wait()
    one_cluster.tenure("fence", 0)
    cache = open_cache(one_cluster)
    wait_until(lambda: cache.set("other", b"value"))
    assert (cache.get("key"), cache.stats().values) == (None, 1)


def test_the_keeper_is_nobodys_child_and_ends_with_its_cluster(configure):
    cluster = configure().up()
    with Cache(cluster.dir, 0, timeout=20) as cache:
        assert cache.set("key", b"value")
        keeper = cache.stats().keeper_pid
    assert os.getsid(keeper) != os.getsid(0)
    with pytest.raises(ChildProcessError):
        os.waitpid(keeper, os.WNOHANG)
    cluster.tenure("down")
    wait_until(lambda: not is_running(keeper))


def test_down_succeeds_while_a_keeper_removes_its_own_files(configure):
    cluster = configure()
    cluster.runtime.mkdir(exist_ok=True)
    for number in range(5000):
        (cluster.runtime / f"host-0.cache.{number}").touch()
    files = [*cluster.runtime.glob("host-0.cache.*")]
    with subprocess.Popen([TENURE, "down", "--dir", cluster.dir]) as down:
        while files[0].exists() and files[-1].exists() and down.poll() is None:
            pass
        for file in reversed(files):
            file.unlink(missing_ok=True)
    assert (down.returncode, cluster.runtime.exists()) == (0, False)


def test_a_release_request_gets_the_coldest_blocks_and_they_are_not_taken_back(one_cluster, open_cache):
    cache = open_cache(one_cluster)
    assert all(cache.set_many((key, bytes(BLOCK)) for key in "abcde"))
    cache.get("a")
    one_cluster.tenure("extent", "release", "--head", 0, "--size", "6MiB")
    wait_until(lambda: one_cluster.status()["owned"] == 2)
    assert cache.exists_many(list("abcde")) == [True, False, False, False, True]
    assert cache.stats().evictions == 3
    assert cache.set("f", bytes(BLOCK))
    assert one_cluster.status()["owned"] == 2


def test_a_request_for_a_range_costs_only_the_values_in_it(configure, open_cache):
    cluster = configure(hosts=1, size="8MiB").start()
    cache = open_cache(cluster)
    assert all(cache.set_many((key, value_of(key, BLOCK)) for key in "abcd"))
    cluster.tenure("extent", "release", "--head", 0, "--range", "1-1")
    wait_until(lambda: cluster.status()["owned"] == 3)
    assert sum(cache.get(key) == value_of(key, BLOCK) for key in "abcd") == 3
    assert cache.stats().evictions == 1
    assert cluster.connect().claim().blocks == [1]


def test_a_warm_cache_gives_way_to_a_claim_in_a_full_pool(configure, open_cache):
    cluster = configure(size="128MiB").start()
    caches = [open_cache(cluster, head) for head in range(2)]
    for cache in caches:
        assert all(cache.set_many((str(n), value_of(n, BLOCK)) for n in range(32)))
    assert cluster.status()["free"] == 0
    assert len(cluster.connect(0).claim(20, wait=True, timeout=30).blocks) == 20
    for cache in caches:
        assert cache.get("31") == value_of(31, BLOCK)
        assert cache.set("new", bytes(BLOCK))


def test_a_warm_cache_gives_way_within_its_hosts_quota(one_cluster, open_cache):
    one_cluster.tenure("quota", 0, "32MiB")
    cache = open_cache(one_cluster)
    assert all(cache.set_many((str(n), value_of(n, BLOCK)) for n in range(20)))
    assert len(one_cluster.connect(0).claim(10, wait=True, timeout=30).blocks) == 10
    assert cache.get("19") == value_of(19, BLOCK)


def test_a_host_with_a_warm_cache_can_be_drained(one_cluster, open_cache):
    cache = open_cache(one_cluster)
    assert all(cache.set_many((str(n), bytes(BLOCK)) for n in range(100)))
    assert one_cluster.json("host", "drain", 0, "--wait", "30s")["drained"]
    assert (cache.get("99"), cache.set("new", b"value")) == (None, False)


def test_draining_a_device_costs_only_the_values_on_it(configure, open_cache):
    cluster = configure(hosts=1, devices=2, size="32MiB").start()
    cache = open_cache(cluster)
    keys = [str(n) for n in range(16)]
    wait_until(lambda: all(cache.set(key, value_of(key, BLOCK)) for key in keys if key not in cache))
    cluster.tenure("device", "drain", 1, "--wait", "30s")
    assert sum(cache.get(key) == value_of(key, BLOCK) for key in keys) == 8
    assert cache.set("new", b"value")
