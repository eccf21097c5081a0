"""An agent must not be killed for the memory of a keeper that it has started."""

import shutil
from pathlib import Path

import pytest

from harness import run

UNSHARE = ["--user", "--map-root-user", "--mount"]


@pytest.mark.parametrize(
    ("limit", "mebibytes", "is_the_agents"),
    [("memory.max", 32, False), ("memory.high", 1024, False), ("memory.max", 4096, True)],
)
def test_an_agent_starts_a_keeper_only_if_its_limit_has_room_for_a_full_index(
    configure, open_cache, tmp_path, limit, mebibytes, is_the_agents
):
    """The agent takes a folder for its cgroup, in a mount namespace that whatever it starts inherits."""
    if run("unshare", *UNSHARE, "true", check=False).returncode != 0:
        pytest.skip("it needs namespaces")
    if "0::" not in Path("/proc/self/cgroup").read_text():
        pytest.skip("it needs cgroups of version 2")
    (group := tmp_path / "cgroup").mkdir()
    (group / limit).write_text(str(mebibytes << 20))
    cluster = configure(hosts=1)
    script = 'mount --bind "$0" /sys/fs/cgroup && exec "$@"'
    cluster.agents[0].argv[:0] = [shutil.which("unshare"), *UNSHARE, "sh", "-c", script, group]
    cache = open_cache(cluster.start())
    assert cache.set("key", b"value") and cache.get("key") == b"value"
    spaces = {
        Path(f"/proc/{pid}/ns/mnt").readlink() for pid in (cache.stats().keeper_pid, cluster.agents[0].pid)
    }
    assert (len(spaces) == 1) == is_the_agents
    assert ("memory limit" in cluster.agents[0].said()) != is_the_agents
