"""`tenure health` names a host whose cache takes no sets."""

import fcntl
import os
import signal

import pytest

from fixtures import run_with_own_mounts
from harness import pause, wait_until
from values import spawn_user


def await_health(cluster, code, words):
    def says_so():
        health = cluster.tenure("health", check=False)
        return health.returncode == code and words in health.stdout

    wait_until(says_so)


def test_a_stalled_keeper_is_a_problem_until_it_runs_again(one_cluster, open_cache):
    pause(keeper := open_cache(one_cluster).stats().keeper_pid)
    try:
        await_health(one_cluster, 1, "keeper does not answer")
    finally:
        os.kill(keeper, signal.SIGCONT)
    await_health(one_cluster, 0, "Nothing needs")


def test_a_missing_keeper_is_a_problem_while_the_cache_has_users(one_cluster):
    user = spawn_user(one_cluster)
    with (one_cluster.runtime / "host-0.cache.service").open() as service:
        fcntl.flock(service, fcntl.LOCK_EX)  # the keeper makes way for a service, which never serves
        await_health(one_cluster, 1, "no keeper serves it")
        user.kill()
        await_health(one_cluster, 0, "Nothing needs")


WITH_A_FULL_TMPFS = """
import sys
from pathlib import Path
from harness import Cluster, run, wait_until
from keepers import log_of
from tenure.cache import Cache
run("mount", "-t", "tmpfs", "-o", "size=1g", "none", "/dev/shm")
memory = Path(sys.argv[1], "memory")
memory.mkdir()
run("mount", "-t", "tmpfs", "none", memory)
cluster = Cluster(Path(sys.argv[1], "pool"), hosts=1, size="64MiB")
try:
    cluster.set_config("device", 0, memory=str(memory / "0"))
    with Cache(cluster.start().dir, 0, timeout=60) as cache:
        assert cache.set("first", b"value")
        used = int(run("df", "--output=used", "/dev/shm").stdout.split()[1])
        run("mount", "-o", f"remount,size={used + 128}k", "/dev/shm")
        cache.set_many((str(key), b"value") for key in range(20_000))
        assert log_of(cluster).count("the index cannot grow (No space left on device)") == 1
        wait_until(lambda: "index cannot grow" in cluster.tenure("health", check=False).stdout)
        run("mount", "-o", "remount,size=1g", "/dev/shm")
        wait_until(lambda: "index cannot grow" not in cluster.tenure("health", check=False).stdout)
finally:
    cluster.close()
"""


@pytest.mark.release_only
def test_a_keeper_says_that_its_index_has_no_room(tmp_path):
    run_with_own_mounts(WITH_A_FULL_TMPFS, tmp_path)
