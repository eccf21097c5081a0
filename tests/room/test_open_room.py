"""Open bugs in how a full pool is shared. Each test asks for the right behaviour, and so fails."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import tenure
from evicting import Evicting

pytestmark = pytest.mark.release_only


@pytest.mark.xfail(reason="only `evict` chooses the victims", raises=pytest.fail.Exception)
def test_a_waiting_run_need_not_wait_for_a_cache_to_turn_over(configure):
    cluster = configure(size="16GiB").start()
    worker = cluster.connect(0)
    cache = Evicting(worker, random.Random(1).sample([worker.claim(4, wait=True) for _ in range(2048)], 2048))
    with ThreadPoolExecutor() as threads:
        run = threads.submit(cluster.connect(1).claim, 512, contiguous=True, wait=True, timeout=3)
        while not run.done():
            cache.put(4)
            time.sleep(0.01)
    if run.exception() is not None:
        pytest.fail(f"the run ended with {run.exception()!r}")


@pytest.mark.xfail(reason="only the managers' key can move a quota's parts", raises=pytest.fail.Exception)
def test_with_no_manager_a_claim_that_fits_the_quota_is_granted(configure):
    cluster = configure(devices=4, size="16GiB").start()
    cluster.tenure("quota", 0, "1GiB")
    cluster.managers[0].stop()
    if not isinstance(cluster.connect(0).claim_many([200])[0], tenure.Claim):
        pytest.fail("the claim is refused")
