"""Every party comes to know a capacity that has changed."""

import time

from test_memory_budget import device_of, with_budget

import tenure
from faults import paused
from harness import BLOCK, wait_until
from machines import edit_config


def set_budget(cluster, old, new):
    edit_config(cluster, lambda text: text.replace(f"budget = {old * BLOCK}", f"budget = {new * BLOCK}"))
    wait_until(lambda: device_of(cluster)["capacity"] == new)


def test_a_cache_and_a_worker_recover_from_a_dip_that_their_agent_missed(configure, open_cache):
    cluster = with_budget(configure, 64, 32).overcommit(False).start()
    cluster.tenure("silence", "--suspend", "10min")
    cache, worker = open_cache(cluster), cluster.connect(0)
    wait_until(lambda: (worker.pool_blocks, cache.stats().capacity) == (32, 32 * BLOCK))
    with paused(cluster.agents[0]):
        set_budget(cluster, 32, 3)
        time.sleep(1)  # a claim trusts a capacity that is younger, and the keeper read it as it started
        assert isinstance(worker.claim(1), tenure.Claim) and cache.set("meanwhile", b"v")
        wait_until(lambda: (worker.pool_blocks, cache.stats().capacity) == (3, 3 * BLOCK))
        set_budget(cluster, 3, 32)
    wait_until(lambda: (worker.pool_blocks, cache.stats().capacity) == (32, 32 * BLOCK))
    assert cache.set("large", bytes(4 * BLOCK))
