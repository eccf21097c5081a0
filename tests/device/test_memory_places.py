"""A device heeds the NUMA nodes that its memory is bound to, and notices a path that no longer names it."""

import pytest

from fixtures import run_with_own_mounts

# The kernel's account of its nodes is covered by one in which the node that this may use is small.
ON_A_SMALL_NODE = """
import os, sys
from pathlib import Path
from harness import BLOCK, Cluster, run, wait_until
os.environ["TENURE_OVERCOMMIT"] = "0"
nodes, place = Path("/sys/devices/system/node"), Path(sys.argv[1], "bound")
run("mount", "-t", "tmpfs", "none", nodes)
(nodes / "has_memory").write_text("0,1000\\n")
(nodes / "node0").mkdir()
def leave_free(mib):
    (nodes / "next").write_text(f"Node 0 MemTotal: {512 << 10} kB\\nNode 0 MemFree: {mib << 10} kB\\n")
    (nodes / "next").replace(nodes / "node0/meminfo")
leave_free(500)
place.mkdir()
run("mount", "-t", "tmpfs", "-o", "size=4g,mpol=bind:0", "none", place)
cluster = Cluster(Path(sys.argv[1], "pool"), size="2GiB", devices=2)
try:
    for device in range(2):
        cluster.set_config("device", device, memory=str(place / str(device)))
    cluster.start()
    granted = lambda: cluster.status()["total"] * BLOCK >> 20
    wait_until(lambda: 256 < granted() < 500)
    leave_free(200)  # as if another program had taken the rest
    wait_until(lambda: 64 < granted() < 200)
finally:
    cluster.close()
"""

MOUNTED_LATE = """
import sys
from pathlib import Path
from harness import Cluster, is_kept, kept_claim, run, wait_until
(place := Path(sys.argv[1], "late")).mkdir()
cluster = Cluster(Path(sys.argv[1], "pool"), size="128MiB")
try:
    cluster.set_config("device", 0, memory=str(place / "memory"))
    claim = kept_claim(cluster.start().connect(0))
    health = lambda: cluster.tenure("health", check=False)
    wait_until(lambda: health().returncode == 0)
    is_on_tmpfs = run("stat", "--file-system", "--format=%T", place).stdout.strip() == "tmpfs"
    assert ("is its file system mounted?" in cluster.devices[0].said()) != is_on_tmpfs
    run("mount", "-t", "tmpfs", "none", place)
    wait_until(lambda: f"{place}/memory no longer names its memory" in health().stdout)
    run("umount", place)
    wait_until(lambda: health().returncode == 0)
    cluster.devices[0].restart()
    assert is_kept(claim)
finally:
    cluster.close()
"""


@pytest.mark.release_only
def test_devices_grant_only_what_their_node_can_back(tmp_path):
    run_with_own_mounts(ON_A_SMALL_NODE, tmp_path)


@pytest.mark.release_only
def test_health_names_a_device_whose_memory_a_late_mount_hides(tmp_path):
    run_with_own_mounts(MOUNTED_LATE, tmp_path)
