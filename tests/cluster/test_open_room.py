"""Open bugs in how a full pool is shared. Each test asks for the right behaviour, and so fails."""

import contextlib
import time

import pytest

from evicting import Evicting
from harness import wait_until

pytestmark = pytest.mark.release_only


@pytest.mark.xfail(reason="nobody makes room on the devices that the host knows", raises=AssertionError)
def test_a_host_whose_file_lacks_a_device_gets_its_share(start_rack, configure):
    rack = start_rack(hosts=4, devices=2)
    port = configure().config["device"][0]["address"].split(":")[1]
    rack.tenure("device", "add", "--size=1GiB", f"--address=127.0.0.3:{port}")
    rack.start("d2")
    for name in ("d0", "d1", "m0", "h0", "h1", "h2"):
        rack.install(name)
    wait_until(
        lambda: [len(list(filter(None, h["incarnations"]))) for h in rack.status()["hosts"]][:3] == [3] * 3
    )

    def most_held(caches, seconds):
        """By the last of the caches, while all insert."""
        most, end = 0, time.monotonic() + seconds
        while time.monotonic() < end:
            for cache in caches:
                cache.put(2)
            most = max(most, 2 * len(caches[-1]))
            time.sleep(0.002)
        return most

    with contextlib.ExitStack() as stack:
        caches = [Evicting(stack.enter_context(rack.connect(f"h{head}"))) for head in range(4)]
        most_held(caches[:3], 3)
        most_held(caches, 10)
        share = 1536 // 4
        assert most_held(caches, 2) >= 0.9 * share - 8
