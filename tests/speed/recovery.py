"""Prints how long recoveries take on a real cluster of 8 TiB: python3 tests/speed/recovery.py"""

import json
import statistics
import sys
import tempfile
import time
from datetime import datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "harness"))

from harness import Cluster


def until(condition):
    while not condition():
        time.sleep(0.002)


def reboot_to_claim(cluster):
    cluster.reboot(0)
    began = time.monotonic()
    with cluster.connect(head=0) as worker:
        worker.claim(blocks=1)
        return time.monotonic() - began


def death_to_free(cluster):
    worker = cluster.spawn_worker(head=0)
    worker.claim(blocks=60000)
    began = time.monotonic()
    worker.kill()
    until(lambda: cluster.host(0)["blocks"] == 0)
    return time.monotonic() - began


def crash_to_fence(cluster):
    """By the log, since `status` waits half a second before it calls a host stalled."""
    began = time.time()
    cluster.agents[0].kill()
    until(lambda: cluster.host(0)["state"] == "fenced")
    fence = json.loads(cluster.tenure("events", "--json").stdout.splitlines()[-1])
    took = datetime.fromisoformat(fence["time"]).timestamp() - began
    cluster.agents[0].start()
    cluster.wait_attached()
    return took


def ban_command(cluster):
    began = time.monotonic()
    cluster.tenure("ban", 1)
    took = time.monotonic() - began
    cluster.tenure("unban", 1)
    return took


def main():
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(folder) / "cluster", size="8TiB", managers=2, latency="switched")
        lines = []
        try:
            cluster.start()
            for step in (reboot_to_claim, death_to_free, crash_to_fence, ban_command):
                times = [1000 * step(cluster) for _ in range(7)]
                lines.append(
                    f"{step.__name__}: median {statistics.median(times):.0f} ms, worst {max(times):.0f}"
                )
        finally:
            cluster.close()
    print(*lines, sep="\n")


if __name__ == "__main__":
    main()
