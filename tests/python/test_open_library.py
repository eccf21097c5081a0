import contextlib

import numpy as np
import pytest

import tenure


@pytest.mark.xfail(reason="its count is taken for seconds", raises=AssertionError)
def test_a_timedelta_of_nanoseconds_is_refused_or_keeps_its_unit(one_cluster):
    with contextlib.suppress(TypeError, ValueError):
        one_cluster.connect().claim().give(1, "brief", lifetime=np.timedelta64(500, "ns"))
    assert all(each.time_left < 1 for each in tenure.Fabric(one_cluster.dir).list().extents)
