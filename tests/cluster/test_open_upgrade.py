"""Open bugs of a pool that mixes releases. Each test asks for the right behaviour, and so fails."""

import pytest

from test_open_policy import watch
from test_upgrade import build

pytestmark = pytest.mark.release_only


@pytest.mark.timeout(1800)  # it may have to build that release
@pytest.mark.xfail(reason="a sweep loads a list that a device of 0.3.0 lacks", raises=AssertionError)
def test_blocks_are_swept_on_a_device_that_was_not_upgraded(configure):
    old = build("ce9eb04")
    cluster = configure(size="64MiB")
    cluster.devices[0].argv[0] = old / "bin" / "tenure"
    cluster.start()
    workers = [cluster.spawn_worker(head) for head in (0, 1)]
    workers[0].claim(5)
    workers[1].claim(7)
    workers[0].kill()
    cluster.agents[1].kill()
    cluster.tenure("fence", 1, check=False)
    watch(lambda: cluster.status()["free"] == 32, 10)
    assert cluster.status()["free"] == 32, "a worker with 5 blocks died, and a host with 7 was fenced"
