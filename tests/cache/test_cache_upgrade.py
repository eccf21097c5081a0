"""Programs and keepers of the previous release share a host's cache with those of this one."""

import os
import signal

import pytest

from faults import paused
from harness import is_running, pause, wait_until
from keepers import stop_keeper
from releases import PREVIOUS
from sharing import WAITS_FOR_HOLDERS, start_members
from tenure.cache import Cache
from values import MIB, program, value_of

pytestmark = [pytest.mark.release_only, pytest.mark.timeout(1800)]  # the first may have to build that release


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
    with program(source, cluster.dir, release=PREVIOUS) as user:
        keeper = int(user.stdout.read())
    os.kill(keeper, signal.SIGTERM)
    wait_until(lambda: not is_running(keeper))
    assert sum(open_cache(cluster).exists_many(keys)) == len(keys)


def test_a_program_of_the_last_release_shrinks_a_namespace_to_its_capacity(one_cluster, open_cache):
    watcher, first = open_cache(one_cluster), open_cache(one_cluster, capacity=32 * MIB)
    first.set_many((str(number), bytes(MIB)) for number in range(32))
    first.close()
    source = "cache = Cache(sys.argv[1], 0, capacity=8 << 20)\ninput('ready\\n')"
    with program(source, one_cluster.dir, release=PREVIOUS) as user:
        user.stdout.readline()
        wait_until(lambda: watcher.stats().value_bytes == 8 * MIB)


@pytest.fixture
def link(one_cluster, tmp_path):
    (path := tmp_path / "link.sock").symlink_to(one_cluster.runtime / "host-0.sock")
    return path


# It runs each line that it is given.
LINKED_USER = """
cache = Cache(socket=sys.argv[1], timeout=20)
for line in sys.stdin:
    print(eval(line))"""


def ask(user, line):
    print(line, file=user.stdin, flush=True)
    return user.stdout.readline().strip()


@pytest.mark.parametrize("first", ["old", "new"])
def test_programs_of_two_releases_that_use_one_linked_socket_share_a_cache(
    one_cluster, open_cache, link, first
):
    assert open_cache(one_cluster).set("replaced", b"earlier")
    if first == "new":
        Cache(socket=link).close()
    with program(LINKED_USER, link, release=PREVIOUS) as user:
        assert ask(user, "cache.set_many({'deleted': b'old', 'replaced': b'old'})") == "[True, True]"
        with Cache(socket=link, timeout=20) as cache:
            cache.delete("deleted")
            assert ask(user, "cache.get('deleted')") == "None"
            assert cache.get("replaced") == b"old"
            wait_until(lambda: ask(user, "cache.set('key', b'old')") == "True")
            assert cache.get("key") == b"old"
            os.kill(keeper := cache.stats().keeper_pid, signal.SIGTERM)
            wait_until(lambda: (stats := cache.stats()) and stats.keeper_pid != keeper)
            wait_until(lambda: ask(user, "cache.get('key')") == "b'old'")
            assert cache.set("key", b"new")
            assert ask(user, "cache.get('key')") == "b'new'"


def test_no_value_is_lost_while_users_of_two_releases_run_through_an_upgrade_and_back(
    one_cluster, open_cache
):
    def stop(keeper):
        os.kill(keeper, signal.SIGTERM)
        wait_until(lambda: not is_running(keeper))

    def both_work(turn):
        wait_until(lambda: cache.set(f"new-{turn}", b"new"))
        wait_until(lambda: ask(user, f"cache.set('old-{turn}', b'old')") == "True")
        assert cache.delete(f"doomed-{turn}")
        expected.update({f"new-{turn}": b"new", f"old-{turn}": b"old", f"doomed-{turn}": None})
        assert cache.get_many(expected) == [*expected.values()]
        assert ask(user, f"cache.get_many({[*expected]})") == str([*expected.values()])

    expected = {f"doomed-{number}": value_of(number, 1000) for number in range(20)}
    with program(LINKED_USER, one_cluster.runtime / "host-0.sock", release=PREVIOUS) as user:
        assert ask(user, f"all(cache.set_many({expected}))") == "True"
        cache = open_cache(one_cluster)
        both_work(0)
        pause(user.pid)  # whoever runs starts the next keeper
        stop(cache.stats().keeper_pid)
        wait_until(cache.stats)
        user.send_signal(signal.SIGCONT)
        both_work(1)
        stop_keeper(cache)()
        wait_until(lambda: ask(user, "cache.stats()") != "None")
        cache = open_cache(one_cluster)
        both_work(2)


def test_links_that_0_4_0_left_lead_to_no_other_hosts_cache(one_cluster, open_cache):
    assert open_cache(one_cluster).set("key", b"of host 0")
    for suffix in ["index", "sock", "lock"]:
        (one_cluster.runtime / f"host-1.cache.{suffix}").symlink_to(f"host-0.cache.{suffix}")
    with Cache(one_cluster.dir, 1, timeout=20) as cache:
        assert "key" not in cache and cache.set("key", b"of host 1")


def assert_found_by_a_new_process(cluster, values):
    source = f"""
import time
cache, end = Cache(sys.argv[1], 0, shared=True, timeout=30), time.monotonic() + 30
while not (found := all(map(cache.exists, {[*values]}))) and time.monotonic() < end:
    time.sleep(0.05)
print(found)"""
    with program(source, cluster.dir) as user:
        assert user.stdout.read() == "True\n"


def test_a_process_finds_a_value_of_which_its_own_host_has_lost_a_copy(configure, open_cache):
    cluster = start_members(configure, hosts=2)
    loser, holder = (open_cache(cluster, head, shared=True) for head in range(2))
    values = {f"page-{number}": b"value" for number in range(32)}
    assert all(loser.set_many(values))
    os.kill(keeper := loser.stats().keeper_pid, signal.SIGKILL)
    wait_until(lambda: (stats := loser.stats()) and stats.keeper_pid != keeper)
    assert loser.set("other", b"value") and all(holder.set_many(values))
    assert_found_by_a_new_process(cluster, values)


def test_a_process_finds_values_whose_hints_return_to_a_device_with_old_ones(configure, open_cache):
    def hint_accesses(device, head):
        lines = cluster.log("--device", device)
        return sum(line.get("area") == "cache-hints" and line["head"] == head for line in lines)

    cluster = start_members(configure, hosts=2)
    loser, holder = (open_cache(cluster, head, WAITS_FOR_HOLDERS, shared=True) for head in range(2))
    values = {f"page-{number}": b"value" for number in range(32)}
    assert all(loser.set_many(values)) and holder.set("other", b"value")
    cluster.tenure("device", "add", "--size", "1GiB", check=False)
    cluster.device_daemon(1).start()
    wait_until(lambda: cluster.tenure("log", "--device", 1, check=False).returncode == 0)
    wait_until(lambda: hint_accesses(1, 0) and hint_accesses(1, 1))
    wait_until(lambda: None not in loser.delete_many(values))
    wait_until(lambda: all(holder.set_many(values)))
    cluster.tenure("device", "drain", 1)
    before = hint_accesses(0, 0)
    with paused(cluster.agents[1]):  # so the loser's keeper hears of it first
        cluster.tenure("device", "remove", 1)
        wait_until(lambda: hint_accesses(0, 0) > before)
    assert_found_by_a_new_process(cluster, values)
