"""Open bugs of the commands. Each test asks for the right behaviour, and so fails."""

import pytest

from faults import dead
from harness import watch

pytestmark = pytest.mark.release_only


@pytest.mark.xfail(reason="the agent resumes with the new key", raises=AssertionError)
def test_a_replacement_that_reaches_a_device_late_ends_the_same_machines_claims(start_rack):
    rack = start_rack(devices=2)
    worker = rack.connect("h0")
    claims = [worker.claim(400) for _ in range(2)]
    rack.daemons["d1"].kill()
    rack.tenure("host", "replace", "h0", check=False)
    with dead(rack.daemons["m0"]):
        rack.start("d1")
        rack.renew("h0")
        with rack.connect("h0") as later:  # these need both devices
            later.release_many(
                [later.claim(100, wait=True, timeout=60), later.claim(500, wait=True, timeout=60)]
            )
    assert watch(lambda: rack.status()["hosts"][0]["blocks"] == 0, 5), f"one of {len(claims)} claims is kept"
