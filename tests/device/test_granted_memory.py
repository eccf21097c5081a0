"""A granted block stays writable when others share its device's memory."""

import contextlib
import shutil

import pytest
from test_memory_budget import claim_all, device_of

from faults import small_disk
from harness import BLOCK, wait_until
from sharing import start_sharing

pytestmark = pytest.mark.release_only


@pytest.mark.parametrize("restarts", [False, True])
def test_other_files_may_use_the_part_that_is_kept_for_them(configure, tmp_path, restarts):
    cluster = configure().overcommit(False)
    with small_disk(tmp_path / "memory", "400m") as disk:
        cluster.set_config("device", 0, threads=2, memory=str(disk / "device"))
        claims = claim_all(cluster.start().connect(0), most=200)
        (disk / "an index").write_bytes(bytes(shutil.disk_usage(disk).total // 8))
        wait_until(lambda: device_of(cluster)["capacity"] < len(claims))
        if restarts:
            cluster.devices[0].restart()
        for claim in claims:
            claim.write(0, b"x" * BLOCK)
        assert all(claim.read(BLOCK - 1, 1) == b"x" for claim in claims)
        assert cluster.devices[0].stop() == 0


@contextlib.contextmanager
def all_granted(cluster, folder, but=0):
    """Gives the device's file while its whole capacity is held, and then writes every block."""
    with small_disk(folder / "memory", "160m") as disk:
        cluster.overcommit(False).set_config("device", 0, threads=1, memory=str(disk / "device"))
        claims = claim_all(start_sharing(cluster).connect(0), most=80)
        for _ in range(but):
            claims.pop(0).release()
        yield disk / "device"
        for claim in claims:
            claim.write(0, b"x" * BLOCK)
        assert cluster.devices[0].stop() == 0


def test_a_look_up_takes_no_memory(configure, tmp_path, open_cache):
    cluster = configure(size="512GiB")
    with all_granted(cluster, tmp_path) as file:
        cache, before = open_cache(cluster, 1, shared=True), file.stat().st_blocks
        assert not any(cache.exists_many([str(key) for key in range(4096)]))
        assert (file.stat().st_blocks - before) * 512 < BLOCK
        cache.close()
