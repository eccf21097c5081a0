"""Open bugs of extents and hand-overs. Each test asks for the right behaviour, and so fails."""

import pytest

import tenure
from faults import paused
from harness import BUILD
from releases import build, programs_of


@pytest.mark.skipif(BUILD.name != "build-narrow", reason="a generation wraps only in the narrow build")
@pytest.mark.xfail(reason="a record knows its blocks only by their words", raises=AssertionError)
def test_a_wrapped_generation_lists_no_released_extent(configure):
    cluster = configure(size="16MiB").start()
    fabric, worker = tenure.Fabric(cluster.dir), cluster.connect(1)
    fabric.add(1, "weights", 8, lifetime=600)
    worker.accept("weights").release()
    for _ in range(12):
        with worker.claim(8, wait=True):
            assert not fabric.list().extents


@pytest.mark.release_only
@pytest.mark.timeout(1800)  # it may have to build that release
@pytest.mark.xfail(reason="a worker of 0.3.0 gives no answer", raises=AssertionError)
def test_a_release_by_tag_waits_for_a_late_holder_of_the_previous_release(configure):
    cluster = configure().start()
    with programs_of(build("ce9eb04")):
        late = cluster.spawn_worker(1)
    fabric = tenure.Fabric(cluster.dir)
    cluster.connect(0).claim(4).give(1, "kv")
    late.execute("claim = worker.accept('kv')")
    fabric.add(1, "kv", 1)
    cluster.connect(1).accept("kv").release()
    with paused(late):
        assert fabric.release(1, tag="kv", wait=0.2) == 4
