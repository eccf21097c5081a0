"""The operator's calls, among several devices and amid restarts, fences and old folders."""

import asyncio
import concurrent.futures
import shutil
import time

import pytest

import tenure
import tenure.aio
from harness import TENURE, run, wait_until


def test_a_request_by_size_is_heard_once_and_met_by_blocks_of_any_device(configure):
    cluster = configure(size="2GiB", devices=2).up()
    worker, fabric = cluster.connect(0), tenure.Fabric(cluster.dir)
    claims = sorted((worker.claim(wait=True) for _ in range(1000)), key=lambda claim: claim.blocks)
    requests = worker.release_requests()
    assert fabric.release(0, blocks=200) == 200
    assert [each.outstanding for each in fabric.list().releases] == [200]
    assert requests.get(30).amount == 200
    worker.release_many(claims[:150])
    assert [each.outstanding for each in fabric.list().releases] == [50]
    worker.release_many(claims[150:200])
    assert not fabric.list().releases
    assert requests.get(1.2) is None


def test_a_later_queue_hears_a_request_that_came_while_there_was_none(configure):
    cluster = configure().up()
    worker = cluster.connect(0)
    with worker.claim(8):
        assert worker.release_requests().get(0) is None
        tenure.Fabric(cluster.dir).release(0, blocks=4, lifetime=120)
        time.sleep(1.5)  # in which the worker looks at it
        requests = worker.release_requests()
        worker.release_requests()  # one that goes leaves the other listening
        assert requests.get(30).amount == 4


def test_a_close_ends_every_wait_for_a_request(configure):
    async def wait_and_close():
        worker = await tenure.aio.connect(cluster.dir, 0)
        requests = worker.blocking.release_requests()
        waits = [asyncio.ensure_future(anext(worker.release_requests())), asyncio.to_thread(requests.get, 30)]
        ends = asyncio.gather(*waits, return_exceptions=True)
        await asyncio.sleep(0.1)
        await worker.close()
        assert [*map(type, await asyncio.wait_for(ends, 40))] == [tenure.Unavailable] * 2
        for queue in requests, worker.blocking.release_requests():
            with pytest.raises(tenure.Unavailable, match="closed"):
                queue.get(0)

    cluster = configure().up()
    asyncio.run(wait_and_close())


def test_a_request_by_size_is_not_for_the_next_worker_in_that_slot(configure):
    cluster = configure().up()
    fabric = tenure.Fabric(cluster.dir)
    with tenure.connect(cluster.dir, 0) as first, first.claim(8):
        slot = first.slot
        fabric.release(0, blocks=8)
    wait_until(lambda: not cluster.host(0)["workers"])

    def successor():
        worker = tenure.connect(cluster.dir, 0)
        return worker if worker.slot == slot else worker.close()

    with wait_until(successor) as second, second.claim(100):
        assert second.release_requests().get(1.2) is None
        assert not fabric.list().releases


def test_what_a_fenced_host_was_offered_and_asked_is_not_held_against_its_next_incarnation(daemons):
    for manager in daemons.managers:
        manager.stop()
    giver, receiver, fabric = daemons.connect(0), daemons.connect(1), tenure.Fabric(daemons.dir)
    giver.claim(8).give(1, "kv")
    for _ in range(26):
        fabric.release(1, range=range(2048))
    fabric.reclaim(1)
    wait_until(lambda: receiver.incarnation == 2)
    giver.claim(2).give(1, "kv")
    claim = receiver.accept("kv", blocks=2)
    assert fabric.release(1, range=range(2048)) == len(claim.blocks)


def test_a_drain_asks_a_host_that_gets_blocks_there_after_it_began(configure):
    cluster = configure(devices=2).up()
    giver, receiver = cluster.connect(0), cluster.connect(1)
    claim = giver.claim(4)
    with concurrent.futures.ThreadPoolExecutor(1) as thread:
        draining = thread.submit(cluster.tenure, "device", "drain", claim.blocks[0] // 1024, "--wait", "40s")
        assert giver.release_requests().get(30)
        claim.give(1, "kv")
        received = receiver.accept("kv")
        assert receiver.release_requests().get(30).claims == [received.id]
        received.release()
        draining.result()


def test_a_folder_that_lacks_a_device_neither_repeats_an_add_nor_calls_its_list_whole(configure, tmp_path):
    cluster = configure(size="512MiB").start()
    earlier = tmp_path / "earlier"
    shutil.copytree(cluster.dir / "keys", earlier / "keys")
    shutil.copy(cluster.dir / "cluster.toml", earlier)
    cluster.device_daemon(cluster.json("device", "add", "--size", "1GiB")["index"]).start()
    cluster.wait_attached()
    assert tenure.Fabric(cluster.dir).add(0, "kv", 4, id="job").device == 1
    wait_until(lambda: run(TENURE, "check", "--dir", earlier, check=False).returncode == 1)

    assert tenure.Fabric(earlier).list().unreached == [1]
    with pytest.raises(tenure.Unavailable, match="lacks device 1"):
        tenure.Fabric(earlier).add(0, "kv", 4, id="job")


def test_an_open_fabrics_first_call_works_after_a_device_has_restarted(daemons):
    fabric, claim = tenure.Fabric(daemons.dir), daemons.connect(1).claim(8)
    assert fabric.held_by(1) == 8
    daemons.devices[0].restart()
    claim.write(0, b"back")
    assert fabric.held_by(1) == 8


def test_a_request_by_size_reaches_a_worker_whose_claims_have_moved_to_another_device(configure):
    cluster = configure(size="64MiB", devices=2).up()
    worker, fabric = cluster.connect(0), tenure.Fabric(cluster.dir)

    def claim_at(first):
        fabric.add(0, "kv", ranges=[range(first, first + 4)])
        return worker.accept("kv")

    with claim_at(0):
        fabric.release(0, blocks=3)
        moved = claim_at(16)
    assert worker.release_requests().get(30).amount == 3
    assert moved.release()


def test_a_request_that_one_device_has_no_place_for_stands_on_none(configure):
    cluster = configure(size="64MiB", devices=2).up()
    worker, fabric = cluster.connect(0), tenure.Fabric(cluster.dir)
    claims = worker.claim_many([16, 16], wait=True)
    for _ in range(26):
        fabric.release(0, range=range(16, 17), lifetime=600)
    with pytest.raises(tenure.Unavailable, match="too many"):
        fabric.release(0, blocks=8)
    assert {each.device for each in fabric.list().releases} == {1}
    assert worker.release_many(claims) == 2


def test_an_add_on_a_draining_device_is_refused_as_full(configure):
    cluster = configure(size="64MiB", devices=2).up()
    cluster.tenure("device", "drain", 1)
    with pytest.raises(tenure.Refused) as refusal:
        tenure.Fabric(cluster.dir).add(0, "kv", ranges=[range(16, 20)])
    assert refusal.value.reason == "full"
