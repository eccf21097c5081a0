"""Known issues of a host's cache."""

from pathlib import Path

import pytest

from harness import BLOCK
from keepers import first_block

PR_SET_CHILD_SUBREAPER = 36


@pytest.mark.xfail(reason="it descends from that user", raises=pytest.fail.Exception)
def test_a_keeper_does_not_depend_on_the_container_of_the_user_that_started_it(one_cluster, open_cache):
    """A container's first process adopts its orphans, as a subreaper does, and they end with it."""
    user = one_cluster.spawn_worker(0)
    pid = user.execute(f"""
import ctypes, os, tenure.cache
ctypes.CDLL(None).prctl({PR_SET_CHILD_SUBREAPER}, 1, 0, 0, 0)
cache = tenure.cache.Cache({str(one_cluster.dir)!r}, 0, timeout=20)
result = os.getpid()
""")
    if f"PPid:\t{pid}\n" in Path(f"/proc/{open_cache(one_cluster).stats().keeper_pid}/status").read_text():
        pytest.fail("the keeper would end with that process's container")


@pytest.mark.xfail(reason="a delete changes only the index", raises=pytest.fail.Exception)
def test_a_deleted_value_cannot_be_loaded_by_its_address(one_cluster, open_cache):
    cache = open_cache(one_cluster)
    assert cache.set("deleted", b"a secret") and cache.set("kept", b"value") and cache.delete("deleted")
    if b"a secret" in one_cluster.connect(0).load(first_block(one_cluster) * BLOCK, BLOCK):
        pytest.fail("a worker of the same host read it")
