"""The cache keeps its values and goes on serving: through outages, drains, damage and odd surroundings."""

import os
import signal
import stat
import struct
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness import BLOCK, TENURE, pause, wait_until
from keepers import ENTRY, NEXT, OFFERS, PIECE, SIZE, index_of, overwrite, stop_keeper, truncate
from values import MIB, spawn_user, value_of


def fullest_device(cluster):
    return min(cluster.status()["devices"], key=lambda device: device["free"])["index"]


def test_values_outlast_a_long_silence_of_their_device(configure, open_cache):
    cluster = configure(hosts=1, devices=2, size="64MiB", transport="tcp").start()
    patient, cache = open_cache(cluster), open_cache(cluster, timeout=1)
    keys = list("abcdefgh")
    assert all(patient.set_many((key, value_of(key, BLOCK)) for key in keys))
    silent = cluster.devices[fullest_device(cluster)]
    silent.pause()
    try:
        for _ in range(12):
            cache.set("other", b"value")
            time.sleep(1)
    finally:
        silent.resume()
    wait_until(lambda: all(patient.get(key) == value_of(key, BLOCK) for key in keys))


@pytest.mark.parametrize("during", ["give", "accept"])
def test_values_outlast_a_restart_of_the_keeper_in_an_outage(configure, open_cache, during):
    cluster = configure(hosts=1, devices=2, size="64MiB", transport="tcp").start()
    cache = open_cache(cluster)
    assert cache.set("key", b"value")
    device = cluster.devices[fullest_device(cluster)]
    if during == "accept":
        stop_keeper(cache)()
    device.pause()
    if during == "give":
        stop_keeper(cache)
    keeper = subprocess.Popen([TENURE, "cache", "--dir", cluster.dir, "--head", "0"])
    try:
        time.sleep(4.5)
        device.resume()
        cache = open_cache(cluster)
        wait_until(lambda: cache.get("key") == b"value")
    finally:
        keeper.kill()
        keeper.wait()


def test_gets_that_share_a_slow_link_hit_as_long_as_it_moves(tapped, open_cache):
    cluster, tap = tapped()
    value = value_of("key", BLOCK)
    assert open_cache(cluster).set("key", value)
    timeout = 5
    cache = open_cache(cluster, timeout=timeout)
    tap.delay = 0.25  # so their 256 pieces take over two timeouts, even on five connections
    start = threading.Barrier(33)

    def get():
        start.wait()
        began = time.monotonic()
        return cache.get("key") == value, time.monotonic() - began

    with ThreadPoolExecutor(32) as threads, tap.condition("slow", "worker"):
        gets = [threads.submit(get) for _ in range(32)]
        start.wait()
        wait(gets, 2.2 * timeout)
    hits, times = zip(*(each.result() for each in gets), strict=True)
    assert all(hits) and max(times) > timeout


def test_a_keeper_releases_what_an_earlier_one_left_under_its_tag(one_cluster, open_cache):
    cache = open_cache(one_cluster)
    assert cache.set("key", b"value")
    with index_of(one_cluster).open("rb") as index:
        (number,) = struct.unpack("<16xQ", index.read(24))
    one_cluster.connect(0).claim(3).give(0, f"tenure-cache-{number:016x}")
    stop_keeper(cache)()
    assert open_cache(one_cluster).get("key") == b"value"
    wait_until(lambda: one_cluster.status()["free"] == 2047)


def test_after_its_device_is_drained_it_grows_on_another(configure, open_cache):
    cluster = configure(hosts=1, devices=2, size="64MiB", transport="tcp").start()
    cache = open_cache(cluster)
    assert cache.set("key", b"value")
    cluster.tenure("device", "drain", fullest_device(cluster), "--wait", "30s")
    wait_until(lambda: cache.set("large", bytes(8 * BLOCK)), timeout=20)


def test_it_grows_until_the_pool_refuses(configure, open_cache):
    cluster = configure(hosts=4, size="64MiB", transport="tcp").start()
    cache = open_cache(cluster)
    keys = [str(number) for number in range(28)]
    assert all(cache.set_many((key, bytes(BLOCK)) for key in keys))
    assert all(cache.exists_many(keys))


@pytest.mark.parametrize("limit", ["memory", "quota"])
def test_a_value_that_can_never_fit_costs_no_other(configure, open_cache, limit):
    cluster = configure(hosts=1, transport="tcp")
    if limit == "memory":
        cluster.set_config("device", 0, memory_budget="32MiB")
    cache = open_cache(cluster.start())
    if limit == "quota":
        cluster.tenure("quota", 0, "32MiB")
    keys = list("abcdefgh")
    assert all(cache.set_many((key, value_of(key, MIB)) for key in keys))
    assert cache.set_many({"huge": bytes(48 * MIB), "small": b"value"}) == [False, True]
    assert cache.set("next", bytes(4 * MIB))
    assert all(cache.get(key) == value_of(key, MIB) for key in keys)


DAMAGES = {
    "loop": lambda cluster: overwrite(cluster, ENTRY + NEXT, struct.pack("<I", 1)),
    "size": lambda cluster: overwrite(cluster, ENTRY + SIZE, struct.pack("<Q", 1 << 60)),
    "piece": lambda cluster: overwrite(cluster, ENTRY + PIECE, struct.pack("<Q", 4 << 43 | 1 << 40)),
    "header": lambda cluster: overwrite(cluster, OFFERS, b"\xff" * 400),
    "emptied": lambda cluster: truncate(cluster, 0),
    "cut": lambda cluster: truncate(cluster, 8192),
}


@pytest.mark.parametrize("keeper", ["serving", "stopped"])
@pytest.mark.parametrize("damage", DAMAGES)
def test_a_damaged_index_costs_only_its_values(one_cluster, open_cache, damage, keeper):
    cache = open_cache(one_cluster)
    assert cache.set("key", b"value")
    pid = cache.stats().keeper_pid
    if keeper == "stopped":
        stop_keeper(cache)()
    else:
        user = spawn_user(one_cluster)
    DAMAGES[damage](one_cluster)
    if keeper == "stopped":
        user = spawn_user(one_cluster)
    assert user.execute("result = cache.get('key')") in (None, b"value")
    user.execute("cache.delete('key')")
    works = "result = cache.set('key', b'new') and cache.get('key') == b'new' and (stats := cache.stats())"
    serving = wait_until(lambda: user.execute(f"{works} and stats.values == 1 and stats.keeper_pid"))
    assert (serving == pid) == (keeper == "serving")
    wait_until(open_cache(one_cluster).stats)


def test_a_bus_error_elsewhere_still_ends_the_program(one_cluster, open_cache, tmp_path):
    open_cache(one_cluster)
    program = f"""
import mmap, resource, tenure.cache
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
cache = tenure.cache.Cache({str(one_cluster.dir)!r}, 0)
with open({str(tmp_path / "file")!r}, "w+b") as file:
    file.truncate(4096)
    mapped = mmap.mmap(file.fileno(), 4096)
    file.truncate(0)
    print("touching", flush=True)
    print(mapped[0])
"""
    done = subprocess.run([sys.executable, "-c", program], capture_output=True, timeout=60, check=False)
    assert (done.stdout, done.returncode != 0) == (b"touching\n", True)


def test_the_caches_thread_leaves_signals_to_the_program(one_cluster, open_cache):
    open_cache(one_cluster)
    assert spawn_user(one_cluster).execute("""
signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGUSR1})
os.kill(os.getpid(), signal.SIGUSR1)
time.sleep(0.3)
result = signal.sigwait({signal.SIGUSR1}) == signal.SIGUSR1
""")


def test_a_strict_umask_leaves_the_keepers_files_open_to_the_next_keeper(one_cluster, open_cache):
    before = os.umask(0o077)
    try:
        open_cache(one_cluster)
    finally:
        os.umask(before)
    modes = {path.suffix: stat.S_IMODE(path.stat().st_mode) for path in one_cluster.runtime.glob("*.cache.*")}
    shared = (one_cluster.runtime / "host-0.sock").stat().st_mode & 0o666
    assert modes == dict.fromkeys([".lock", ".service", ".log", ".index", ".ledger", ".sock"], shared)


def test_sockets_whose_names_differ_after_the_last_dot_have_a_cache_each(configure, open_cache):
    cluster = configure(transport="tcp")
    for head in range(2):
        cluster.set_config("host", head, socket=f"agent.{head}")
    cluster.start()
    caches = [open_cache(cluster, head) for head in range(2)]
    assert caches[0].set("key", b"zero") and caches[1].set("key", b"one")
    assert [cache.get("key") for cache in caches] == [b"zero", b"one"]


def test_a_socket_with_no_extension_does_not_share_the_cache_of_one_with(configure, open_cache):
    cluster = configure(transport="tcp")
    for head, socket in enumerate(["agent", "agent.sock"]):
        cluster.set_config("host", head, socket=socket)
    cluster.start()
    caches = [open_cache(cluster, head) for head in range(2)]
    assert caches[0].set("key", b"zero") and caches[1].set("key", b"one")
    assert [cache.get("key") for cache in caches] == [b"zero", b"one"]


def test_a_dotted_socket_keeps_the_files_that_version_0_2_0_gave_its_cache(configure, open_cache):
    cluster = configure(transport="tcp")
    cluster.set_config("host", 0, socket="agent.0")
    cluster.start()
    with open_cache(cluster) as cache:
        assert cache.set("key", b"value")
    assert (cluster.dir / "agent.cache.index").exists() and (cluster.dir / "agent.cache.sock").exists()
    (cluster.dir / "agent.cache-owner").unlink()  # that version made no such link
    assert open_cache(cluster).get("key") == b"value"


def test_a_flipped_bit_in_an_entrys_state_brings_back_no_earlier_value(one_cluster, open_cache):
    one_cluster.damages_index = True
    cache = open_cache(one_cluster)
    assert cache.set("key", b"earlier")
    keeper = cache.stats().keeper_pid
    pause(keeper)  # or it would soon unlink the entry
    try:
        assert cache.delete("key")
        assert cache.get("key") is None
        with index_of(one_cluster).open("r+b") as index:
            (state,) = os.pread(index.fileno(), 1, ENTRY)
            os.pwrite(index.fileno(), bytes([state ^ 1]), ENTRY)
        found = cache.get("key")
    finally:
        os.kill(keeper, signal.SIGCONT)
    assert found is None
