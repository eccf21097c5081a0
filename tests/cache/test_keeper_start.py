"""The agent starts a keeper for the first user. Where it cannot, that user does."""

import os
import resource
import shutil
import sys
from pathlib import Path

import pytest

from harness import BUILD, TENURE, run, wait_until
from keepers import index_of

PR_SET_CHILD_SUBREAPER = 36


def test_a_keeper_starts_from_paths_with_an_equals_sign_and_a_colon(configure, open_cache, tmp_path):
    one_cluster = configure(hosts=1)
    one_cluster.agents[0].argv[0] = agents_program = shutil.copy(TENURE, str(tmp_path / "tenure"))
    one_cluster.start()
    Path(agents_program).unlink()
    (odd := tmp_path / "lr=0.1:b").mkdir()
    (odd / "python3").symlink_to(sys.executable)
    (odd / "tenure").symlink_to(BUILD / "python/tenure")
    program = f"""
import os, sys
del os.environ["PYTHONPATH"]
sys.path.insert(0, {str(odd)!r})
from tenure.cache import Cache
assert Cache({str(one_cluster.dir)!r}, 0, timeout=20).set("key", b"value")
"""
    run(odd / "python3", "-c", program, env=os.environ)  # with any sanitizer
    assert open_cache(one_cluster).get("key") == b"value"


def test_a_keeper_does_not_depend_on_the_container_of_the_user_that_needed_it(one_cluster, open_cache):
    """A container's first process adopts its orphans, as a subreaper does, and they end with it."""
    user = one_cluster.spawn_worker(0)
    pid = user.execute(f"""
import ctypes, os, tenure.cache
ctypes.CDLL(None).prctl({PR_SET_CHILD_SUBREAPER}, 1, 0, 0, 0)
cache = tenure.cache.Cache({str(one_cluster.dir)!r}, 0, timeout=20)
result = os.getpid()
""")
    keeper = open_cache(one_cluster).stats().keeper_pid
    assert f"PPid:\t{pid}\n" not in Path(f"/proc/{keeper}/status").read_text()


@pytest.mark.release_only  # sanitizers need more address space
def test_the_user_starts_a_keeper_that_cannot_run_under_the_agents_limits(configure, open_cache):
    cluster = configure(hosts=1).start()
    resource.prlimit(cluster.agents[0].pid, resource.RLIMIT_AS, (1300 << 20, 1300 << 20))
    cache = open_cache(cluster)
    wait_until(lambda: cache.set("key", b"value"))


def test_a_keepers_log_is_open_to_every_user_before_that_keeper_runs(configure, tmp_path):
    """Or no other account could start one meanwhile, nor ever if this start fails."""
    cluster = configure(hosts=1)
    cluster.agents[0].argv[0] = agents_program = shutil.copy(TENURE, str(tmp_path / "tenure"))
    cluster.start()
    Path(agents_program).unlink()
    (cluster.runtime / "host-0.sock").chmod(0o666)
    assert not cluster.spawn_worker(0).execute(f"""
import tenure._native, tenure.cache
tenure._native.set_keeper_command([b"false"])
result = tenure.cache.Cache({str(cluster.dir)!r}, 0, timeout=20).set("key", b"value")
""")
    wait_until(index_of(cluster).with_suffix(".log").exists)
    assert index_of(cluster).with_suffix(".log").stat().st_mode & 0o777 == 0o666
