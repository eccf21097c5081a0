"""The file system of the agent's socket, which holds the cache's files, fills up."""

import pytest

from fixtures import run_with_own_mounts

A_SECOND_NAMESPACE = """
import signal, sys
from harness import Cluster, run
from tenure.cache import Cache
folder = sys.argv[2]
run("mount", "-t", "tmpfs", "-o", "size=32m,mode=755", "none", folder)
cluster = Cluster(sys.argv[1], hosts=1)
cluster.set_config("host", 0, socket=f"{folder}/agent.sock")
try:
    first = Cache(cluster.up().dir, 0, namespace="first", timeout=20)
    assert first.set("key", b"value")
    run("dd", "if=/dev/zero", f"of={folder}/another-program", "bs=4096", check=False)
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGBUS])  # as servers' threads often do
    for number in range(8):
        assert Cache(cluster.dir, 0, namespace=f"other {number}", timeout=20).get("key") is None
    assert first.get("key") == b"value"
finally:
    cluster.close()
"""


@pytest.mark.release_only
def test_opening_a_namespace_does_not_end_the_program(tmp_path):
    (folder := tmp_path / "run").mkdir()
    run_with_own_mounts(A_SECOND_NAMESPACE, tmp_path / "pool", folder)
