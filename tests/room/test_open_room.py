"""Open bugs in how a full pool is shared. Each test asks for the right behaviour, and so fails."""

import pytest

import tenure

pytestmark = pytest.mark.release_only


@pytest.mark.xfail(reason="only the managers' key can move a quota's parts", raises=AssertionError)
def test_with_no_manager_a_claim_that_fits_the_quota_is_granted(configure):
    cluster = configure(devices=4, size="16GiB").start()
    cluster.tenure("quota", 0, "1GiB")
    cluster.managers[0].stop()
    assert isinstance(cluster.connect(0).claim_many([200])[0], tenure.Claim)
