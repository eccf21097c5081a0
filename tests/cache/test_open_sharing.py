"""Known issues of the pool-wide cache."""

import pytest

from harness import wait_until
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
