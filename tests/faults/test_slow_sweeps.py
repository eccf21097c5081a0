"""Sweeps of the largest pool, and other work of managers and operators, over a slow link."""

import contextlib
import json
import os
import re
import subprocess
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path

import pytest

import tenure
import wiretap
from faults import crowded_core
from harness import TENURE, wait_until


def delayed(forward, seconds):
    """Each link's requests arrive that much later, in order, and do not wait for one another."""
    lines = defaultdict(lambda: ThreadPoolExecutor(1))

    def deliver(link, frame, due):
        time.sleep(max(0, due - time.monotonic()))
        forward(link, frame)

    return lambda link, frame: lines[link].submit(deliver, link, frame, time.monotonic() + seconds)


@pytest.mark.long
def test_a_large_fence_just_after_a_small_one_is_free_in_time_on_a_slow_link(configure, monkeypatch):
    cluster = configure(hosts=3, size="8TiB", transport="tcp")
    cluster.set_config("device", 0, log_size="256MiB")
    tap = wiretap.Wiretap(cluster)
    try:
        cluster.start()
        large, small = cluster.connect(0), cluster.connect(1)
        held = [small.claim(512) for _ in range(small.pool_blocks // 512 - 64)]
        held.sort(key=lambda claim: claim.blocks[0])
        small.release_many([claim for place, claim in enumerate(held) if place % 70])
        held += [large.claim(4096) for _ in range(950)]
        cluster.tenure("silence", "--suspend", "10min")
        for agent in cluster.agents[:2]:
            agent.kill()
        monkeypatch.setattr(wiretap.Link, "_forward", delayed(wiretap.Link._forward, 0.04))
        with subprocess.Popen([TENURE, "fence", "1", "--dir", cluster.dir]):
            time.sleep(0.15)
            cluster.tenure("fence", 0, check=False)
        wait_until(lambda: cluster.status()["awaiting_sweep"] == 0, timeout=120)
        said = cluster.tenure("audit", check=False).stdout
        assert float(re.search(r"slowest fence to free: ([\d.]+) ms", said)[1]) < 10_000
    finally:
        tap.close()


@pytest.mark.release_only
def test_an_extent_that_fits_the_quota_is_added_over_a_slow_link(configure, monkeypatch):
    cluster = configure(devices=4, transport="tcp")
    taps, forward = [wiretap.Wiretap(cluster, device) for device in range(4)], wiretap.Link._forward
    try:
        cluster.start().tenure("quota", 0, "1GiB")
        daemons, late = [link for tap in taps for link in tap.links], delayed(forward, 0.12)
        monkeypatch.setattr(
            wiretap.Link, "_forward", lambda link, frame: (forward if link in daemons else late)(link, frame)
        )
        assert tenure.Fabric(cluster.dir).add(0, "weights", 200)
    finally:
        for tap in taps:
            tap.close()


@pytest.mark.long
def test_a_starved_device_that_serves_claims_frees_a_large_host_in_time(configure):
    cluster = configure(hosts=4, size="8TiB", transport="tcp")
    cluster.set_config("device", 0, log_size="256MiB")
    victim, other = cluster.start().connect(0), cluster.connect(1)
    held = [(victim.claim(10_000), other.claim(50_000)) for _ in range(60)]
    with crowded_core(loops=6) as core:
        for thread in map(int, os.listdir(f"/proc/{cluster.devices[0].pid}/task")):
            os.sched_setaffinity(thread, [core])
            os.setpriority(os.PRIO_PROCESS, thread, 19)
        with contextlib.suppress(FileNotFoundError):  # the kernel may share a core among sessions first
            Path(f"/proc/{cluster.devices[0].pid}/autogroup").write_text("19")
        cluster.agents[0].kill()
        end = time.monotonic() + 60
        while time.monotonic() < end:
            with contextlib.suppress(tenure.Unavailable):
                other.claim(1).release()
            time.sleep(0.2)
        fed_at = datetime.now(UTC)
    wait_until(lambda: cluster.status()["owned"] <= 50_000 * len(held))
    wait_until(lambda: cluster.status()["awaiting_sweep"] == 0)
    fence = json.loads(cluster.tenure("events", "--json").stdout.splitlines()[0])
    assert (fed_at - datetime.fromisoformat(fence["time"])).total_seconds() > 10
    took = float(re.search(r"slowest fence to free: ([\d.]+) ms", cluster.tenure("audit").stdout)[1])
    print(f"measured: a starved device's fence to free: {took} ms")
    assert took < 10_000
