"""Open bugs of the cache. Each test asks for the right behaviour, and so fails."""

import subprocess
import time

import pytest
from keepers import stop_keeper

from harness import TENURE
from wiretap import *  # noqa: F403

pytestmark = pytest.mark.release_only


@pytest.mark.xfail(reason="a keeper waits only 30 s for the last one's blocks", raises=AssertionError)
def test_a_long_stall_in_the_next_keepers_accept_costs_no_value(tapped, open_cache):
    cluster, tap = tapped()
    cache = open_cache(cluster)
    assert cache.set("key", b"value")
    stop_keeper(cache)()
    trap = tap.trap("worker", "load", skip=2)  # its first probe has been answered
    keeper = subprocess.Popen([TENURE, "cache", "--dir", cluster.dir, "--head", "0"])
    try:
        trap.wait()
        cluster.devices[0].pause()
        trap.let_go()
        time.sleep(32)
        cluster.devices[0].resume()
        assert open_cache(cluster).get("key") == b"value"
    finally:
        keeper.kill()
        keeper.wait()
