"""A granted block stays writable when others share its device's memory."""

import shutil

import pytest
from test_memory_budget import claim_all, device_of

from faults import small_disk
from harness import BLOCK, wait_until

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
