"""Open bugs of the shared cache. Each test asks for the right behaviour, and so fails."""

import time

import pytest

from sharing import WAITS_FOR_HOLDERS, start_members
from values import MIB

pytestmark = pytest.mark.release_only


@pytest.mark.xfail(reason="a set erases no other host's copy", raises=pytest.fail.Exception)
def test_a_host_does_not_get_its_earlier_value_from_its_heir(configure, open_cache):
    cluster = start_members(configure, hosts=2)
    leaver, heir = (open_cache(cluster, head, WAITS_FOR_HOLDERS, shared=True) for head in range(2))
    assert leaver.set("key", b"earlier") and heir.set("other", b"value")
    cluster.tenure("cache", "leave", "--head", 0)
    assert not leaver.set("key", b"later")
    if leaver.get("key") == b"earlier":
        pytest.fail("the earlier value hits after the set")


@pytest.mark.long
@pytest.mark.xfail(reason="a get uses its own host's pages before the others'", raises=pytest.fail.Exception)
def test_a_prompt_on_two_hosts_is_evicted_from_its_end(configure, open_cache):
    cluster, keys, page = start_members(configure), [f"page-{at}" for at in range(96)], bytes(MIB)
    cluster.tenure("namespace", "set", "chat", "--limit", "128MiB")
    hosts = [open_cache(cluster, head, shared=True, namespace="chat") for head in range(3)]
    assert hosts[0].set_prefix(keys[:48], [page] * 48) == 48
    assert hosts[1].set_prefix(keys[48:], [page] * 48, before=keys[:48]) == 48
    assert hosts[0].get_prefix_into(keys, [bytearray(MIB) for _ in keys]) == 96
    time.sleep(1.5)
    for at in range(64):
        assert hosts[2].set(f"other-{at}", page)
        time.sleep(0.01)
    found = hosts[2].exists_many(keys)
    if (usable := [*found, False].index(False)) < sum(found) - 4:
        pytest.fail(f"{sum(found)} pages stay, and {usable} are usable")


@pytest.mark.xfail(reason="a chain of blocks is cut only for lack of room", raises=pytest.fail.Exception)
def test_no_heir_gets_all_of_a_host_whose_values_chain_its_blocks(configure, open_cache):
    cluster = start_members(configure)
    leaver, *heirs = (open_cache(cluster, head, WAITS_FOR_HOLDERS, shared=True) for head in range(3))
    assert all(leaver.set(str(number), bytes(1_500_000)) for number in range(20))
    cluster.tenure("cache", "leave", "--head", 0)
    if max(heir.stats().values for heir in heirs) > 16:
        pytest.fail("one heir has nearly all values")
