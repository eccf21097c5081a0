"""Open bugs of the shared cache. Each test asks for the right behaviour, and so fails."""

import pytest

from sharing import WAITS_FOR_HOLDERS, start_members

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
