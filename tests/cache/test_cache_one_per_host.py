"""A host has one cache, however its users reach it, and no user's trouble leaves the others a stale value."""

import os
import signal
import stat

import pytest

from faults import paused
from fixtures import PATIENT
from harness import BLOCK, is_running, pause, wait_until
from keepers import restart_keeper
from sharing import start_members
from tenure.cache import Cache
from values import MIB, forks, spawn_user


def remove_files(cluster):
    for path in cluster.runtime.glob("host-0.cache*"):
        path.unlink()


def kill(pid):
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not is_running(pid))


def test_a_symbolic_link_to_the_socket_leads_to_the_same_cache(one_cluster, open_cache, tmp_path):
    cache, link = open_cache(one_cluster), tmp_path / "agent.sock"
    link.symlink_to(one_cluster.runtime / "host-0.sock")
    assert cache.set("key", b"old")
    one_cluster.spawn_worker().execute(
        f"tenure.cache.Cache(socket={str(link)!r}, timeout=20).set('key', b'new')"
    )
    assert cache.get("key") == b"new"


def test_a_hard_link_to_the_socket_is_refused(one_cluster):
    os.link(one_cluster.runtime / "host-0.sock", link := one_cluster.runtime / "other.sock")
    with pytest.raises(ValueError, match="hard link"):
        Cache(socket=link)


def test_an_index_whose_file_was_removed_serves_nothing(one_cluster, open_cache):
    cache = open_cache(one_cluster)
    assert cache.set("key", b"old")
    pause(keeper := cache.stats().keeper_pid)
    try:
        remove_files(one_cluster)
        assert (cache.get("key"), cache.exists("key")) == (None, False)
        assert spawn_user(one_cluster).execute("result = cache.set('key', b'new')")
        wait_until(lambda: cache.get("key") == b"new")
    finally:
        kill(keeper)


@pytest.mark.quiet
def test_a_user_that_never_had_an_answer_follows_the_next_keeper(one_cluster, open_cache):
    cache = open_cache(one_cluster)
    pause(keeper := cache.stats().keeper_pid)
    user = spawn_user(one_cluster, timeout=0.2)
    user.pause()
    remove_files(one_cluster)
    kill(keeper)
    wait_until(lambda: cache.set("key", b"value"))
    user.resume()
    assert user.execute("result = cache.delete('key')")
    assert cache.get("key") is None


@pytest.mark.release_only  # the sanitizers need descriptors of their own
@pytest.mark.parametrize("ending", [signal.SIGTERM, signal.SIGKILL])
def test_a_user_out_of_descriptors_leaves_no_earlier_value(one_cluster, open_cache, ending):
    cache, user = open_cache(one_cluster), spawn_user(one_cluster)
    user.execute("import resource; resource.setrlimit(resource.RLIMIT_NOFILE, (3, 3))")
    os.kill(keeper := cache.stats().keeper_pid, ending)
    wait_until(lambda: (stats := cache.stats()) and stats.keeper_pid != keeper)
    assert all(cache.set_many({"set": b"old", "deleted": b"old", "kept": b"old"}))
    assert user.execute("result = [cache.set('set', b'new'), cache.delete('deleted')]") == [False, True]
    assert cache.get_many(["set", "deleted", "kept"]) == [None, None, b"old"]


def test_a_failed_item_does_not_erase_a_later_one_with_its_key(one_cluster, open_cache):
    cache, large = open_cache(one_cluster, capacity=BLOCK), bytes(2 * BLOCK)
    stored = cache.set_many([("a", large), ("a", b"small"), ("b", b"small"), ("b", large)])
    assert (stored, cache.get_many(["a", "b"])) == ([False, True, True, False], [b"small", None])


def test_only_those_who_may_join_the_agent_can_open_the_keepers_locks(one_cluster, open_cache):
    locks = [one_cluster.runtime / f"host-0.cache.{suffix}" for suffix in ["lock", "service"]]
    locks[0].touch()
    locks[0].chmod(0o644)  # as version 0.3.0 left it
    open_cache(one_cluster)
    assert [stat.S_IMODE(lock.stat().st_mode) for lock in locks] == [0o660] * 2


@forks
def test_a_forked_child_may_get_while_another_thread_joins(one_cluster, open_cache):
    cache, user = open_cache(one_cluster), spawn_user(one_cluster)
    assert cache.set("key", b"value")
    pause(keeper := cache.stats().keeper_pid)
    try:
        assert user.execute(f"""
import threading
if os.fork() == 0:
    signal.alarm(25)
    threading.Timer(1, os.kill, ({keeper}, signal.SIGCONT)).start()
    threading.Thread(target=cache.set, args=("other", b"value")).start()
    time.sleep(0.02)
    os._exit(cache.get("key") != b"value")
result = os.wait()[1] == 0
""")
    finally:
        os.kill(keeper, signal.SIGCONT)


def test_a_namespace_that_is_opened_again_with_less_capacity_shrinks(one_cluster, open_cache):
    open_cache(one_cluster, namespace="other")
    with open_cache(one_cluster, capacity=8 * BLOCK) as cache:
        assert all(cache.set_many((str(n), bytes(MIB)) for n in range(16)))
    assert open_cache(one_cluster, capacity=BLOCK).stats().value_bytes == BLOCK


@pytest.mark.release_only  # the sanitizers ignore mlockall
@pytest.mark.skipif(os.geteuid() != 0, reason="locking that much needs root")
def test_a_user_that_locks_its_memory_does_not_fill_the_index(one_cluster, open_cache):
    open_cache(one_cluster)
    user = one_cluster.spawn_worker()
    if user.execute("import ctypes; result = ctypes.CDLL(None).mlockall(2)") != 0:  # MCL_FUTURE
        pytest.skip("this process may not lock its memory")
    user.execute(f"cache = tenure.cache.Cache({str(one_cluster.dir)!r}, 0, timeout=20)")
    assert (one_cluster.runtime / "host-0.cache.index").stat().st_blocks * 512 < 32 * MIB


def test_the_keeper_gives_back_the_unused_parts_of_an_index_that_was_filled(one_cluster, open_cache):
    cache, index = open_cache(one_cluster), one_cluster.runtime / "host-0.cache.index"
    assert cache.set("key", bytes(3 * MIB))
    with index.open("r+b") as file:
        for table in 0x1008000, 0x41008000, 0x51008000:
            os.posix_fallocate(file.fileno(), table, 32 * MIB)
    wait_until(lambda: index.stat().st_blocks * 512 < 20 * MIB)
    assert cache.get("key") == bytes(3 * MIB)


@pytest.mark.parametrize("before", ["first = opened('a')", "first = None"])
def test_a_signal_handler_can_open_and_close_caches_while_another_opens(one_cluster, open_cache, before):
    keeper, user = open_cache(one_cluster).stats().keeper_pid, one_cluster.spawn_worker()
    user.execute(f"""
import os, signal
def opened(name, timeout=600):
    return tenure.cache.Cache({str(one_cluster.dir)!r}, 0, namespace=name, capacity={BLOCK}, timeout=timeout)
def handler(*_):
    first and first.close()
    os.kill({keeper}, signal.SIGCONT)
    opened("c").close()
    open({str(one_cluster.dir / "handled")!r}, "w").close()
signal.signal(signal.SIGALRM, handler)
{before}
""")
    pause(keeper)
    try:
        user.begin("signal.setitimer(signal.ITIMER_REAL, 1); result = opened('b').set('key', b'value')")
        wait_until((one_cluster.dir / "handled").exists)
    finally:
        os.kill(keeper, signal.SIGCONT)
    assert user.finish()


@pytest.mark.quiet
def test_closing_waits_for_no_keeper_and_opens_and_closes_reach_it_later(one_cluster, open_cache, caplog):
    cache = open_cache(one_cluster, namespace="other")
    large = [open_cache(one_cluster, namespace=str(name), capacity=2 * BLOCK) for name in range(50)]
    assert all(each.set(key, bytes(BLOCK)) for each in large for key in "ab")
    pause(keeper := cache.stats().keeper_pid)
    try:
        for each in large:
            each.close()
        assert not cache.exists("key") and "out of reach" not in caplog.text  # as it would be after a wait
        for name in range(50):
            open_cache(one_cluster, namespace=str(name), capacity=BLOCK, timeout=0.2)
    finally:
        os.kill(keeper, signal.SIGCONT)
    wait_until(lambda: (stats := cache.stats()) and stats.values == 50)


def test_a_socket_at_a_path_that_was_a_link_has_a_cache_of_its_own(configure, open_cache):
    cluster = configure(transport="tcp").start()
    assert open_cache(cluster).set("key", b"zero")
    with paused(cluster.agents[1]):  # or it might make its socket again
        (socket := cluster.runtime / "host-1.sock").rename(aside := cluster.runtime / "aside")
        socket.symlink_to("host-0.sock")
    Cache(socket=socket).close()
    aside.replace(socket)
    cache = open_cache(cluster, 1)
    assert cache.get("key") is None and cache.set("key", b"one")


@pytest.mark.release_only  # the sanitizers need terabytes of address space
@pytest.mark.parametrize("room", [512 * MIB, 4 * MIB])
def test_a_user_that_cannot_map_the_whole_index_leaves_no_earlier_value(one_cluster, open_cache, room):
    cache, user = open_cache(one_cluster), one_cluster.spawn_worker()
    doomed = open_cache(one_cluster, namespace="cleared")
    many = dict.fromkeys(map(str, range(5000)), b"old")  # so that their entries lie far apart
    assert all(cache.set_many({"set": b"old"} | many | {"deleted": b"old"})) and all(doomed.set_many(many))
    assert user.execute(f"""
import resource
def allow(room):
    size = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
    resource.setrlimit(resource.RLIMIT_AS, (size + room, resource.RLIM_INFINITY))
allow({1024 * MIB})
cache = tenure.cache.Cache({str(one_cluster.dir)!r}, 0, timeout=20)
doomed = tenure.cache.Cache({str(one_cluster.dir)!r}, 0, namespace="cleared", timeout=20)
allow({room})
result = not cache.set("set", b"new") and cache.delete("deleted") and doomed.clear()
""")
    assert cache.get_many(["set", "deleted", *many]) == [None, None, *many.values()]
    assert not any(doomed.exists_many(many))


@pytest.mark.release_only  # the sanitizers need terabytes of address space
def test_a_shared_set_that_cannot_map_the_whole_index_only_fails(configure, open_cache):
    cluster = start_members(configure, hosts=1)
    cache = open_cache(cluster, shared=True)
    assert all(cache.set_many({"set": b"old", "kept": b"old"}))
    assert cluster.spawn_worker().execute(f"""
import resource
size = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
resource.setrlimit(resource.RLIMIT_AS, (size + {1024 * MIB}, resource.RLIM_INFINITY))
result = not tenure.cache.Cache({str(cluster.dir)!r}, 0, timeout=20, shared=True).set("set", b"new")
""")
    assert cache.get_many(["set", "kept"]) == [None, b"old"]


@forks
@pytest.mark.release_only
@pytest.mark.quiet
def test_a_forked_childs_first_call_keeps_to_its_timeout(one_cluster, open_cache):
    open_cache(one_cluster)
    user = spawn_user(one_cluster, timeout=0.1)
    one_cluster.agents[0].pause()
    try:
        assert user.execute("""
if os.fork() == 0:
    began = time.monotonic()
    cache.get("key")
    os._exit(time.monotonic() - began > 2.9)  # a join may otherwise take 3 s
result = os.wait()[1] == 0
""")
    finally:
        one_cluster.agents[0].resume()


@pytest.mark.release_only
def test_thousands_of_open_caches_with_a_capacity_stop_no_set(one_cluster, open_cache):
    first = open_cache(one_cluster, capacity=BLOCK)
    others = [Cache(one_cluster.dir, 0, capacity=BLOCK, timeout=20) for _ in range(8200)]
    restart_keeper(one_cluster, first)
    assert others[-1].set("key", b"value") and first.stats().capacity == BLOCK


@pytest.mark.release_only
def test_a_namespace_too_many_with_a_capacity_is_refused_and_stops_no_other(one_cluster, open_cache):
    first = open_cache(one_cluster, capacity=BLOCK)

    def open_more(number):
        return Cache(one_cluster.dir, 0, namespace=str(number), capacity=BLOCK, timeout=20)

    others = [open_more(number) for number in range(8188)]
    with pytest.raises(ValueError, match="8189 namespaces"):
        open_more(8188)
    restart_keeper(one_cluster, first)
    assert others[-1].set("key", b"value") and others[-1].stats().capacity == BLOCK
    first.close()
    assert open_more(8188).set("key", b"value")
    open_cache(one_cluster)  # which ends the keeper afterwards


@pytest.mark.parametrize("reused", [False, True])
def test_a_host_whose_socket_has_moved_has_only_its_new_keeper(configure, open_cache, reused):
    cluster = configure(hosts=2).start()
    with Cache(cluster.dir, 0, timeout=PATIENT) as first:
        assert first.set("key", b"old")
        former = first.stats().keeper_pid
    try:
        cluster.agents[0].stop()
        cluster.set_config("host", 0, socket=str(cluster.runtime / "moved.sock"))
        if reused:
            cluster.agents[1].stop()
            cluster.set_config("host", 1, socket=str(cluster.runtime / "host-0.sock"))
            cluster.agents[1].start()
            cluster.connect(1)
        cluster.agents[0].start()
        wait_until((cluster.runtime / "moved.sock").exists)
        assert open_cache(cluster).set("key", b"new")
        wait_until(lambda: not is_running(former))
    finally:
        if is_running(former):
            kill(former)


def test_the_keeper_of_a_sockets_former_head_makes_way(configure):
    cluster = configure(hosts=2).start()
    place = cluster.runtime / "host-0.sock"
    with Cache(socket=place, timeout=PATIENT) as first:
        assert first.set("old", b"value")
    for agent in cluster.agents:
        agent.stop()
    cluster.set_config("host", 0, socket=str(cluster.runtime / "elsewhere.sock"))
    cluster.set_config("host", 1, socket=str(place))
    place.unlink(missing_ok=True)
    cluster.agents[1].start()
    wait_until(place.exists)
    with Cache(socket=place) as second:
        wait_until(lambda: second.set("new", b"value") and second.get("new") == b"value")
        assert not second.exists("old")
