"""Open bugs of the cache. Each test asks for the right behaviour, and so fails."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from types import SimpleNamespace

import numpy as np
import pytest
from test_cache_upkeep import ENTRY, stop_keeper
from test_plugins import HostPool, make_storage  # noqa: F401

import tenure
from harness import TENURE, is_running, wait_until
from remote import pause
from tenure.cache import Cache
from test_open_policy import watch
from test_upgrade import build
from wiretap import *  # noqa: F403

pytestmark = pytest.mark.release_only

MIB = 1 << 20


@pytest.mark.xfail(reason="only the store shows that memory is lacking", raises=AssertionError)
def test_a_value_beyond_the_devices_memory_evicts_nothing(configure, open_cache):
    cluster = configure(hosts=1)
    cluster.set_config("device", 0, memory_budget="64MiB")
    cache = open_cache(cluster.start(), capacity=80 * MIB)
    keys = [f"page-{number}" for number in range(40)]
    assert all(cache.set_many((key, b"x" * MIB) for key in keys))
    assert not cache.set("large", b"x" * (72 * MIB))
    assert sum(cache.exists_many(keys)) == len(keys)


@pytest.mark.xfail(reason="an entry's checksum does not cover its state", raises=AssertionError)
def test_a_flipped_bit_in_an_entrys_state_brings_back_no_earlier_value(one_cluster, open_cache):
    cache = open_cache(one_cluster)
    assert cache.set("key", b"earlier")
    keeper = cache.stats().keeper_pid
    pause(keeper)  # or it would soon unlink the entry
    try:
        assert cache.delete("key")
        assert cache.get("key") is None
        with (one_cluster.runtime / "host-0.cache.index").open("r+b") as index:
            (state,) = os.pread(index.fileno(), 1, ENTRY)
            os.pwrite(index.fileno(), bytes([state ^ 1]), ENTRY)
        found = cache.get("key")
    finally:
        os.kill(keeper, signal.SIGCONT)
    assert found is None


@pytest.mark.xfail(reason="a keeper waits only 30 s for the last one's blocks", raises=AssertionError)
def test_a_long_stall_in_the_next_keepers_accept_costs_no_value(tapped, open_cache):
    cluster, tap = tapped()
    cache = open_cache(cluster)
    assert cache.set("key", b"value")
    stop_keeper(cache)()
    trap = tap.trap("worker", "load", skip=2)  # its first probe has been answered
    keeper = subprocess.Popen([TENURE, "cache", "--dir", cluster.dir, "--head", "0"])
    try:
        trap.wait()
        cluster.devices[0].pause()
        trap.let_go()
        time.sleep(32)
        cluster.devices[0].resume()
        assert open_cache(cluster).get("key") == b"value"
    finally:
        keeper.kill()
        keeper.wait()


@contextlib.contextmanager
def program(source, *arguments, release=None):
    """Runs Python, with the package of `release` if there is one."""
    env = os.environ | ({"PYTHONPATH": str(build(release) / "python")} if release else {})
    argv = [
        sys.executable,
        "-uc",
        f"import signal, sys\nfrom tenure.cache import Cache\n{source}",
        *arguments,
    ]
    with subprocess.Popen(argv, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as user:
        try:
            yield user
        finally:
            user.kill()


def go_on(user):
    print(file=user.stdin, flush=True)


@pytest.mark.xfail(reason="a call after a full batch is taken to continue it", raises=AssertionError)
def test_sglang_keeps_the_latest_of_unrelated_prompts_of_one_full_batch(make_storage):  # noqa: F811
    pool = HostPool(np.uint16)
    pool.kv = np.zeros((2, 3, pool.page_size, 170), np.uint16)
    storage = make_storage(pool, interface_v1=1, extra={"capacity": 8 * MIB})  # eight prompts fit
    prompts = [[f"{prompt}-{page}" for page in range(128)] for prompt in range(30)]
    for keys in prompts:
        storage.batch_set_v1(keys, [0, 1, 2, 3] * 128, SimpleNamespace(prefix_keys=[]))
    assert [storage.batch_exists(keys) for keys in prompts[-4:]] == [128] * 4


@pytest.mark.xfail(reason="signal handlers run under the greeting's lock", raises=AssertionError)
def test_a_signal_handler_can_close_a_cache_while_another_opens(one_cluster, open_cache):
    keeper = open_cache(one_cluster).stats().keeper_pid
    source = """
first = Cache(sys.argv[1], 0, namespace="a", capacity=8 << 20)
signal.signal(signal.SIGTERM, lambda *_: (first.close(), sys.exit()))
input("ready\\n")
second = Cache(sys.argv[1], 0, namespace="b", capacity=8 << 20)
input()"""
    with program(source, one_cluster.dir) as user:
        user.stdout.readline()
        pause(keeper)
        go_on(user)
        time.sleep(0.3)
        user.terminate()
        time.sleep(0.3)
        os.kill(keeper, signal.SIGCONT)
        assert watch(lambda: user.poll() is not None, 5)


@pytest.mark.timeout(1800)  # it may have to build that release
@pytest.mark.xfail(reason="a hello of 0.3.0 names no namespace", raises=AssertionError)
def test_a_program_of_the_last_release_shrinks_a_namespace_to_its_capacity(one_cluster, open_cache):
    watcher, first = open_cache(one_cluster), open_cache(one_cluster, capacity=32 * MIB)
    first.set_many((str(number), bytes(MIB)) for number in range(32))
    first.close()
    source = "cache = Cache(sys.argv[1], 0, capacity=8 << 20)\ninput('ready\\n')"
    with program(source, one_cluster.dir, release="ce9eb04") as user:
        user.stdout.readline()
        assert watch(lambda: watcher.stats().value_bytes <= 8 * MIB, 5)


@pytest.mark.timeout(1800)
@pytest.mark.xfail(reason="0.3.0 keeps the cache's files beside the link", raises=AssertionError)
def test_programs_of_two_releases_that_use_one_linked_socket_share_a_cache(one_cluster, open_cache):
    link = one_cluster.runtime / "link.sock"  # a short path
    link.symlink_to(tenure._native.agent_socket(str(one_cluster.dir), 0, None))
    open_cache(one_cluster)
    source = """
cache = Cache(socket=sys.argv[1])
cache.set("key", b"old")
input(f"{cache.stats().keeper_pid}\\n")
print(cache.get("key"))"""
    with program(source, link, release="ce9eb04") as user, Cache(socket=link) as cache:
        keeper = int(user.stdout.readline())
        cache.delete("key")
        go_on(user)
        found = user.stdout.readline().strip()
    os.kill(keeper, signal.SIGKILL)
    assert found == "None"


@pytest.mark.timeout(1800)
@pytest.mark.xfail(reason="a keeper of 0.3.0 leaves a reused entry's checksum", raises=AssertionError)
def test_values_outlast_a_keeper_of_the_last_release_between_two_of_this(configure, open_cache):
    cluster = configure(hosts=1).start()
    cache = open_cache(cluster)
    keys = [f"page-{number}" for number in range(100)]
    cache.set_many((key, bytes(4096)) for key in [*keys, "counter"])
    stop_keeper(cache)()
    source = """
cache = Cache(sys.argv[1], 0, timeout=30)
for turn in range(300):
    cache.set("counter", b"x" * (1 + turn % 7))
    cache.set(f"turn-{turn}", b"x")
print(cache.stats().keeper_pid)"""
    with program(source, cluster.dir, release="ce9eb04") as user:
        keeper = int(user.stdout.read())
    os.kill(keeper, signal.SIGTERM)
    wait_until(lambda: not is_running(keeper))
    assert sum(open_cache(cluster).exists_many(keys)) == len(keys)
