"""Late is not full."""

import time

import pytest

import tenure
from faults import paused


def test_a_new_worker_refuses_nothing_for_a_device_that_has_only_just_fallen_silent(configure):
    cluster = configure(devices=2, size="128MiB").start()
    others = cluster.connect(0)
    claims = [others.claim(32, wait=True) for _ in range(2)]
    max(claims, key=lambda claim: claim.blocks).release()
    start = time.monotonic()
    with paused(cluster.devices[1]):
        worker = cluster.connect(1)
        with pytest.raises(tenure.Refused):
            worker.claim()
        assert time.monotonic() - start >= 0.5
