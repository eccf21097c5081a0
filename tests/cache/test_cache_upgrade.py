"""Programs and keepers of version 0.4.0 share a host's cache with those of this one."""

import contextlib
import os
import signal
import socket
import struct
import time

import pytest

import tenure
from faults import paused
from harness import is_running, pause, wait_until
from keepers import index_of, overwrite, restart_keeper, stop_keeper
from sharing import WAITS_FOR_HOLDERS, start_members
from tenure.cache import Cache
from values import MIB, program, value_of

pytestmark = [pytest.mark.release_only, pytest.mark.timeout(1800)]  # the first may have to build that release
PREVIOUS = "c1818ccc"
SEALED = 352  # in the index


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


def test_a_keeper_of_the_last_release_must_be_restarted_before_its_host_shares(configure, open_cache):
    cluster = start_members(configure, hosts=2)
    source = "print(Cache(socket=sys.argv[1], timeout=30).set('key', b'value'))"
    with program(source, cluster.runtime / "host-0.sock", release=PREVIOUS) as user:
        assert user.stdout.read() == "True\n"
    private = open_cache(cluster)
    with pytest.raises(tenure.Unavailable, match="too old to share"):
        open_cache(cluster, shared=True)
    restart_keeper(cluster, private)
    assert open_cache(cluster, shared=True).set("key", b"shared")
    assert open_cache(cluster, 1, shared=True).get("key") == b"shared"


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


def test_links_that_the_last_release_left_lead_to_no_other_hosts_cache(one_cluster, open_cache):
    assert open_cache(one_cluster).set("key", b"of host 0")
    for suffix in ["index", "sock", "lock"]:
        (one_cluster.runtime / f"host-1.cache.{suffix}").symlink_to(f"host-0.cache.{suffix}")
    with Cache(one_cluster.dir, 1, timeout=20) as cache:
        assert "key" not in cache and cache.set("key", b"of host 1")


def test_a_keeper_that_writes_no_checksums_as_before_0_4_0_is_refused(one_cluster, open_cache, caplog):
    with program(LINKED_USER, one_cluster.runtime / "host-0.sock", release=PREVIOUS) as user:
        assert ask(user, "cache.set('key', b'old')") == "True"
        overwrite(one_cluster, SEALED, bytes(8))
        cache = open_cache(one_cluster)
        assert (cache.get("key"), cache.set("other", b"new")) == (None, False)
        assert "0.3.0 or earlier: upgrade it" in caplog.text


def test_a_user_that_greets_as_before_0_4_0_is_refused(one_cluster, open_cache):
    open_cache(one_cluster)
    with (
        index_of(one_cluster).open("rb") as index,
        socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as user,
    ):
        user.connect(str(index_of(one_cluster).with_suffix(".sock")))
        user.send(struct.pack("<II8s24x", 2, 1, index.read(24)[16:]))
        assert user.recv(64) == b""
    wait_until(lambda: "0.3.0: upgrade it" in index_of(one_cluster).with_suffix(".log").read_text())


def assert_found_by_0_5(cluster, values):
    source = f"""
import time
cache, end = Cache(sys.argv[1], 0, shared=True, timeout=30), time.monotonic() + 30
while not (found := all(map(cache.exists, {[*values]}))) and time.monotonic() < end:
    time.sleep(0.05)
print(found)"""
    with program(source, cluster.dir, release="ab55d306") as user:
        assert user.stdout.read() == "True\n"


def test_a_program_of_0_5_finds_a_value_of_which_its_own_host_has_lost_a_copy(configure, open_cache):
    cluster = start_members(configure, hosts=2)
    loser, holder = (open_cache(cluster, head, shared=True) for head in range(2))
    values = {f"page-{number}": b"value" for number in range(32)}
    assert all(loser.set_many(values))
    os.kill(keeper := loser.stats().keeper_pid, signal.SIGKILL)
    wait_until(lambda: (stats := loser.stats()) and stats.keeper_pid != keeper)
    assert loser.set("other", b"value") and all(holder.set_many(values))
    assert_found_by_0_5(cluster, values)


def test_a_program_of_0_5_finds_values_whose_hints_return_to_a_device_with_old_ones(configure, open_cache):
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
    assert_found_by_0_5(cluster, values)


@pytest.mark.xfail(reason="an old keeper clears only a key's first hint", raises=pytest.fail.Exception)
def test_a_program_of_0_5_finds_what_later_ones_set_through_keepers_of_0_5(configure, open_cache):
    cluster, keys = start_members(configure), [f"page-{number}" for number in range(200)]
    source = f"""
cache = Cache(sys.argv[1], int(sys.argv[2]), shared=True, timeout=60)
print(cache.set("its keeper", b"is of 0.5.0"), flush=True)
if sys.stdin.readline():
    print(all(map(cache.exists, {keys})), flush=True)"""
    with contextlib.ExitStack() as stack:
        old = [stack.enter_context(program(source, cluster.dir, head, release="ab55d306")) for head in "012"]
        assert all(user.stdout.readline() for user in old)
        new = [open_cache(cluster, head, WAITS_FOR_HOLDERS, shared=True) for head in range(3)]
        values = dict.fromkeys(keys, b"value")
        for cache in new:
            wait_until(lambda cache=cache: all(cache.set_many(values)))
        for key in keys:
            wait_until(lambda key=key: new[0].delete(key) is not None)
            time.sleep(0.01)  # so that the keepers hear of them in every order
        wait_until(lambda: all(new[2].set_many(values)))
        print("ask", file=old[1].stdin, flush=True)
        if old[1].stdout.readline() != "True\n":
            pytest.fail("some missed")
