"""`tenure health` names the real cause."""

from fixtures import run_with_own_mounts

FULL_TMPFS = """
import contextlib, shutil, sys
from pathlib import Path
from harness import Cluster, run
from monitoring import has_problems
small = Path(sys.argv[1], "small")
small.mkdir()
run("mount", "-t", "tmpfs", "-o", "size=32m", "small", small)
with contextlib.closing(Cluster(Path(sys.argv[1], "cluster"), hosts=1, size="128MiB")) as cluster:
    cluster.overcommit(False).set_config("device", 0, memory=str(small / "memory"))
    cluster.start()
    (small / "other").write_bytes(bytes(shutil.disk_usage(small).free - (1 << 20)))
    has_problems(cluster, ("backing-short", "Device 0"))
"""


def test_a_full_tmpfs_is_not_called_a_drain(tmp_path):
    run_with_own_mounts(FULL_TMPFS, tmp_path)
