"""Every time is a number of seconds."""

import datetime

import numpy as np
import pytest

import tenure
from tenure.cache import Cache


def test_a_time_with_a_unit_of_its_own_is_refused(one_cluster):
    worker, fabric = one_cluster.connect(), tenure.Fabric(one_cluster.dir)
    with worker.reserve(4) as reserve:
        for time in (np.timedelta64(500, "ns"), np.timedelta64(1, "Y"), datetime.timedelta(seconds=1)):
            for call in (
                lambda time: worker.claim(timeout=time),
                lambda time: reserve.take(timeout=time),
                lambda time: worker.claim().give(1, "brief", lifetime=time),
                lambda time: fabric.add(1, "brief", 1, lifetime=time),
                lambda time: Cache(one_cluster.dir, 0, timeout=time),
            ):
                with pytest.raises((TypeError, ValueError), match="timedelta"):
                    call(time)
    assert not fabric.list().extents
