"""Known issues of the pool-wide cache."""

import pytest

from faults import paused
from harness import wait_until, watch
from sharing import start_members


@pytest.mark.xfail(reason="the command sees only counts of blocks", raises=pytest.fail.Exception)
def test_a_hosts_drain_says_that_no_member_took_its_shared_values(configure, open_cache):
    cluster = start_members(configure, hosts=2)
    harmless = cluster.tenure("host", "drain", 0, "--json")
    cluster.tenure("quota", 0, "none")
    cache = open_cache(cluster, shared=True)
    wait_until(lambda: cache.set("key", b"value"))
    costly = cluster.tenure("host", "drain", 0, "--json", check=False)
    if not cache.exists("key") and (costly.returncode, costly.stdout) == (0, harmless.stdout):
        pytest.fail("a drain that lost a value reads like one that lost none")


@pytest.mark.xfail(reason="each host learns by itself where hints now lie", raises=pytest.fail.Exception)
def test_a_host_that_hears_of_a_removal_before_the_holder_goes_on_hitting(configure, open_cache):
    cluster = start_members(configure, hosts=2, devices=2)
    keys = [f"key-{number}" for number in range(64)]
    cluster.tenure("device", "drain", 0)
    assert all(open_cache(cluster, shared=True).set_many(dict.fromkeys(keys, b"value")))
    asker = open_cache(cluster, 1, shared=True)
    with paused(cluster.agents[0]):
        cluster.tenure("device", "remove", 0)
        missed = watch(lambda: any(asker.get(key) is None for key in keys), 30)
    if missed:
        pytest.fail("a get missed")
