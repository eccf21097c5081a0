"""The shared values of 0.5.1 through a rolling upgrade, with that release's own programs."""

import os
import signal

import pytest

import tenure
from faults import dead
from harness import TENURE, is_running, wait_until
from releases import V0_5_1, build, programs_of
from sharing import WAITS_FOR_HOLDERS, spawn_member, start_members

pytestmark = [pytest.mark.release_only, pytest.mark.timeout(1800)]  # the first may have to build that release
VALUES = {f"page-{number}": b"value %d" % number for number in range(64)}
GONE = ["cleared", "deleted"]


class OldPool:
    """Three members. The first holds VALUES, in two namespaces whose epochs are one word."""

    def __init__(self, configure, open_cache, devices=2):
        self.open_cache = open_cache
        with programs_of(build(V0_5_1)):
            self.cluster = start_members(configure, devices=devices)
            self.users = [spawn_member(self.cluster, head, 2, namespace="n624") for head in range(3)]
            self.neighbour = spawn_member(self.cluster, 0, namespace="n961")
        holder, _, other = self.users
        keeper = holder.execute("result = cache.stats().keeper_pid")
        wait_until(lambda: holder.execute("result = all(cache.set_many({'cleared': b'x'}))"))
        self.call(other, "cache.clear()")
        self.call(holder, f"all(cache.set_many({VALUES | {'deleted': b'x'}}))")
        self.call(self.neighbour, f"all(cache.set_many({VALUES}))")
        self.call(other, "cache.delete('deleted') is not None")
        assert os.readlink(f"/proc/{keeper}/exe") != str(TENURE)

    @staticmethod
    def call(user, source):
        wait_until(lambda: user.execute(f"result = {source}"))

    def upgrade(self, *daemons):
        for daemon in daemons:
            daemon.stop()
            daemon.argv[0] = TENURE
            daemon.start()
            self.cluster.wait_attached()

    def upgrade_daemons(self):
        self.upgrade(*self.cluster.managers, *self.cluster.devices, *self.cluster.agents)

    def upgrade_keepers(self):
        for user in [self.neighbour, *self.users]:
            user.kill()  # or it might start a keeper of its own release
        for head in range(3):
            cache = self.open_cache(self.cluster, head)
            os.kill(keeper := cache.stats().keeper_pid, signal.SIGTERM)
            wait_until(lambda keeper=keeper, cache=cache: not is_running(keeper) and cache.stats())

    def member(self, head, namespace="n624", timeout=WAITS_FOR_HOLDERS):
        return self.open_cache(self.cluster, head, timeout, shared=True, namespace=namespace)


@pytest.fixture
def pool(configure, open_cache):
    return OldPool(configure, open_cache)


@pytest.fixture
def upgraded(pool):
    pool.upgrade_daemons()
    pool.upgrade_keepers()
    return pool


@pytest.fixture
def growing(configure, open_cache):
    """An upgraded pool of one device, to which a second has been added that is yet to start."""
    pool = OldPool(configure, open_cache, devices=1)
    pool.upgrade_daemons()
    pool.upgrade_keepers()
    pool.cluster.tenure("device", "add", "--size", "1GiB", check=False)
    return pool


def has_old_values(cache):
    return cache.get_many([*VALUES, *GONE]) == [*VALUES.values(), None, None]


def test_old_values_hit_before_and_after_their_keepers_upgrade(pool):
    pool.upgrade_daemons()
    caches = [pool.member(head) for head in range(2)]
    wait_until(lambda: all(map(has_old_values, caches)) and caches[0].set("new", b"value"))
    assert not pool.member(1, "other", timeout=1).clear()  # which an old keeper cannot do
    pool.upgrade_keepers()
    for cache in [*caches, pool.member(2)]:
        wait_until(lambda cache=cache: has_old_values(cache))
        assert cache.get("new") == b"value"
        assert cache.exists_many([*VALUES, *GONE]) == [True] * len(VALUES) + [False, False]
        assert cache.where_many([*VALUES, *GONE]) == [0] * len(VALUES) + [None, None]


def test_an_old_worker_vouches_for_nothing_once_a_new_one_can_set(pool):
    pool.upgrade(*pool.cluster.managers, *pool.cluster.agents)
    with pytest.raises(tenure.Unavailable, match="too old"):
        pool.member(0)
    for device in pool.cluster.devices:
        pool.upgrade(device)
        cache = pool.member(0, timeout=5)
        wait_until(lambda cache=cache: cache.set("new", b"value"))
        assert pool.users[1].execute("result = cache.delete('new'), cache.clear()") == (None, False)
    pool.cluster.audit()
    wait_until(lambda: pool.cluster.tenure("health", check=False).returncode == 0)


def test_an_old_value_is_replaced_deleted_and_cleared_like_any_other(upgraded):
    holder, asker, neighbour = upgraded.member(0), upgraded.member(1), upgraded.member(1, "n961")
    wait_until(lambda: has_old_values(asker))
    before = holder.stats().values
    assert holder.set("page-0", b"later") and holder.stats().values == before
    assert asker.get("page-0") == b"later"
    assert asker.delete_many(["page-0", "page-1", "absent"]) == [True, True, False]
    assert holder.delete("page-2")
    assert holder.get_many(VALUES)[:4] == asker.get_many(VALUES)[:4] == [None, None, None, VALUES["page-3"]]
    assert asker.clear()
    assert holder.get_many(VALUES) == asker.get_many(VALUES) == [None] * len(VALUES)
    assert has_old_values(neighbour)


def test_old_values_outlast_the_device_that_knew_their_epoch(growing):
    pool, cluster = growing, growing.cluster
    cluster.device_daemon(1).start()
    cluster.wait_attached()
    cluster.tenure("device", "drain", 0)
    cluster.tenure("device", "remove", 0)
    asker = pool.member(1)
    wait_until(lambda: has_old_values(asker))


def test_a_blank_device_beside_a_dead_one_hides_neither_old_values_nor_new(growing):
    pool, cluster = growing, growing.cluster
    with dead(cluster.devices[0]):
        cluster.device_daemon(1).start()
        cache = pool.member(1, timeout=3)
        wait_until(lambda: cache.set("new", b"value"))
        assert cache.delete("page-0") is None
    wait_until(lambda: cache.get("page-1") == VALUES["page-1"] and cache.get("new") == b"value")
    wait_until(lambda: cache.delete("page-0") is not None)
    assert pool.member(0).get("page-0") is None
