"""Known issues of the pool-wide cache."""

import pytest

from faults import dead, paused
from harness import wait_until, watch
from keepers import keeper_paused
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


@pytest.mark.xfail(reason="no device knows of its keeper any more", raises=pytest.fail.Exception)
def test_a_delete_reaches_an_empty_value_whose_keeper_had_only_one_device(configure, open_cache):
    cluster = start_members(configure, hosts=2, devices=2)
    private, asker = open_cache(cluster), open_cache(cluster, 1, shared=True)
    cluster.devices[1].pause()
    holder = open_cache(cluster, shared=True)
    assert holder.set("key", b"")
    with keeper_paused(private), paused(cluster.agents[0]):
        cluster.devices[1].resume()
        with dead(cluster.devices[0]):
            cluster.devices[0].wipe_memory()
        wait_until(lambda: asker.delete("key") is False)
        if watch(lambda: holder.get("key") == b"", 30):
            pytest.fail("the deleted value hit")
