"""Programs and keepers of version 0.3.0 share a host's cache with those of this one."""

import os
import signal

import pytest

import tenure
from harness import is_running, pause, wait_until
from keepers import stop_keeper
from tenure.cache import Cache
from values import MIB, program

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
    with program(source, cluster.dir, release="ce9eb04") as user:
        keeper = int(user.stdout.read())
    os.kill(keeper, signal.SIGTERM)
    wait_until(lambda: not is_running(keeper))
    assert sum(open_cache(cluster).exists_many(keys)) == len(keys)


def test_a_program_of_the_last_release_shrinks_a_namespace_to_its_capacity(one_cluster, open_cache):
    watcher, first = open_cache(one_cluster), open_cache(one_cluster, capacity=32 * MIB)
    first.set_many((str(number), bytes(MIB)) for number in range(32))
    first.close()
    source = "cache = Cache(sys.argv[1], 0, capacity=8 << 20)\ninput('ready\\n')"
    with program(source, one_cluster.dir, release="ce9eb04") as user:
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
    with program(LINKED_USER, link, release="ce9eb04") as user:
        assert ask(user, "cache.set_many({'deleted': b'old', 'replaced': b'old'})") == "[True, True]"
        with Cache(socket=link, timeout=20) as cache:
            cache.delete("deleted")
            assert ask(user, "cache.get('deleted')") == "None"
            assert cache.get("replaced") == (b"old" if first == "new" else None)
            wait_until(lambda: ask(user, "cache.set('key', b'old')") == "True")
            assert cache.get("key") == b"old"
            os.kill(keeper := cache.stats().keeper_pid, signal.SIGTERM)
            wait_until(lambda: (stats := cache.stats()) and stats.keeper_pid != keeper)
            wait_until(lambda: ask(user, "cache.get('key')") == "b'old'")
            assert cache.set("key", b"new")
            assert ask(user, "cache.get('key')") == "b'new'"


@pytest.mark.parametrize("ending", [signal.SIGCONT, signal.SIGKILL])
def test_no_cache_opens_while_an_old_keeper_stays_beside_its_link(one_cluster, open_cache, link, ending):
    open_cache(one_cluster)
    with program(LINKED_USER, link, release="ce9eb04") as user:
        assert ask(user, "cache.set('key', b'old')") == "True"
        pause(keeper := int(ask(user, "cache.stats().keeper_pid")))
        try:
            with pytest.raises(tenure.Unavailable, match="second cache"):
                Cache(socket=link)
        finally:
            os.kill(keeper, ending)
        Cache(socket=link).close()
        assert ask(user, "cache.get('key')") == "None"
