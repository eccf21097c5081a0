"""Releases by tag, beside programs of the previous release."""

import time

import pytest

import tenure
from faults import paused
from harness import TENURE
from releases import PREVIOUS, build, programs_of


@pytest.mark.release_only
@pytest.mark.timeout(1800)  # it may have to build that release
def test_a_release_by_tag_waits_for_a_late_holder_that_accepted_before_the_devices_upgrade(configure):
    old, cluster = build(PREVIOUS), configure()
    device = cluster.devices[0]
    device.argv[0] = old / "bin" / "tenure"
    cluster.start()
    with programs_of(old):
        late = cluster.spawn_worker(1)
    cluster.connect(0).claim(4).give(1, "kv")
    late.execute("claim = worker.accept('kv')")
    tenure.Fabric(cluster.dir).add(1, "kv", 1)
    cluster.connect(1).accept("kv").release()
    device.stop()
    device.argv[0] = TENURE
    device.start()
    cluster.connect(0).claim(timeout=60)
    fabric = tenure.Fabric(cluster.dir)
    with paused(late):
        assert fabric.release(1, tag="kv", wait=0.2) == 4


RETRIES_ITS_GIVES = """
import contextlib, threading
def retry(claim):
    while True:
        with contextlib.suppress(tenure.Error):
            claim.give(0, "on")
other = worker.claim()
for claim in [worker.accept(f"kv{number % 8}") for number in range(64)]:
    threading.Thread(target=retry, args=(claim,), daemon=True).start()
"""


@pytest.mark.release_only
@pytest.mark.timeout(1800)  # it may have to build that release
def test_a_release_by_tag_counts_what_the_previous_release_keeps_trying_to_give_away(configure):
    cluster = configure().start()
    with programs_of(build(PREVIOUS)):
        holder = cluster.spawn_worker(1)
    for number, claim in enumerate(cluster.connect(0).claim_many([1] * 64)):
        claim.give(1, f"kv{number % 8}")
    cluster.tenure("quota", 0, "0")
    holder.execute(RETRIES_ITS_GIVES)
    fabric = tenure.Fabric(cluster.dir)
    try:
        # One request may come between two tries, but hardly all of them.
        for number in range(8):
            fabric.add(1, f"kv{number}", 1)
            began = time.monotonic()
            outstanding = fabric.release(1, tag=f"kv{number}")
            # All of its blocks count if the holder has not answered in time.
            assert outstanding == 8 or (outstanding == 65 and time.monotonic() - began > 1.25)
    finally:
        holder.kill()
