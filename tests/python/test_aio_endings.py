"""How asyncio's calls end when a signal's handler raises, or their loop goes."""

import asyncio
import concurrent.futures
import contextlib
import itertools
import sys
import threading
import time

import pytest

import harness
import tenure.aio
from harness import wait_until


def run_until_interrupted_at(worker, step):
    """Raises from the loop's own code at that step, as a signal's handler may. False if there is none."""
    steps = itertools.count()
    claim = tenure.aio.Claim(worker.claim())

    def trace(frame, event, argument):
        # Only there does Python look for signals: as a function begins, or after a call.
        if event in ("call", "c_return") and next(steps) == step:
            raise SystemExit

    async def main():
        asyncio.get_running_loop().call_soon(sys.setprofile, trace)
        await claim.write(0, bytes(100_000), timeout=5)
        sys.setprofile(None)

    interrupted = []

    def run():
        try:
            asyncio.run(main())
        except SystemExit:
            interrupted.append(True)

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    thread.join(30)
    assert not thread.is_alive(), f"it hangs after an exception at step {step}"
    return bool(interrupted)


def test_a_program_ends_wherever_a_signal_finds_its_loop(one_cluster):
    worker = one_cluster.connect()
    steps = next(step for step in itertools.count() if not run_until_interrupted_at(worker, step))
    assert steps > 10


@pytest.mark.parametrize("name", ["claim", "release", "read", "give"])
def test_a_loop_does_not_wait_for_a_cancelled_call(one_cluster, name):
    worker = tenure.aio.Worker(one_cluster.connect())
    claim = tenure.aio.Claim(worker.blocking.claim())
    call = {
        "claim": lambda: worker.claim(timeout=60),
        "release": lambda: claim.release(timeout=60),
        "read": lambda: claim.read(0, 1 << 20, timeout=60),
        "give": lambda: claim.give(1, "tag", timeout=60, lifetime=0.1),
    }[name]

    async def main():
        with contextlib.suppress(asyncio.TimeoutError):
            await asyncio.wait_for(call(), 0.05)

    one_cluster.devices[0].pause()
    began = time.monotonic()
    asyncio.run(main())
    assert time.monotonic() - began < 30
    one_cluster.devices[0].resume()
    claim.blocking.release()
    wait_until(lambda: one_cluster.status()["owned"] == 0)


def test_no_call_waits_for_the_loops_executor(one_cluster):
    async def use():
        async with await tenure.aio.connect(one_cluster.dir, 0) as worker, await worker.reserve(4) as reserve:
            await reserve.take()

    async def main():
        over = threading.Event()
        loop = asyncio.get_running_loop()
        loop.set_default_executor(concurrent.futures.ThreadPoolExecutor(1))
        loop.run_in_executor(None, over.wait)
        try:
            await asyncio.wait_for(use(), 30)
        finally:
            over.set()

    asyncio.run(main())


def test_a_close_releases_the_blocks_when_no_thread_can_be_started(one_cluster, monkeypatch):
    def refuse(thread):
        raise RuntimeError("can't start new thread")

    async def main():
        with monkeypatch.context() as patch:
            async with await tenure.aio.connect(one_cluster.dir, 0) as worker, await worker.reserve(4):
                claim = await worker.claim()
                patch.setattr(threading.Thread, "start", refuse)
        assert claim.held_blocks == [] and one_cluster.status()["owned"] == 0

    asyncio.run(main())


@pytest.mark.parametrize("shared", [False, True])
def test_a_run_of_takes_from_a_reserve_lets_other_tasks_run(one_cluster, shared):
    async def main():
        async with (
            await tenure.aio.connect(one_cluster.dir, 0) as worker,
            await worker.reserve(64) as reserve,
        ):
            ran = []
            asyncio.get_running_loop().call_soon(ran.append, True)
            for _ in range(3):
                await reserve.take()
                time.sleep(0.003)
                if shared:
                    with concurrent.futures.ThreadPoolExecutor() as threads:
                        threads.submit(asyncio.run, reserve.take()).result()
            assert ran

    asyncio.run(main())


def test_an_awaited_worker_has_every_member_of_a_blocking_one(one_cluster):
    for awaited, blocking in (
        (getattr(tenure.aio, name), getattr(tenure, name)) for name in ("Worker", "Claim", "Reserve")
    ):
        assert {name for name in dir(blocking) if not name.startswith("_")} <= set(dir(awaited))
    worker = tenure.aio.Worker(one_cluster.connect())
    asyncio.run(worker.count("hits", 2))
    for name in "slot", "incarnations", "pool_blocks", "pool_hosts":
        assert getattr(worker, name) == getattr(worker.blocking, name)


IN_A_NESTED_RUN = """
import asyncio, sys, nest_asyncio, tenure.aio
nest_asyncio.apply()

async def main():
    async with await tenure.aio.connect(sys.argv[1], 0, timeout=60) as worker:
        claim = await worker.claim()
        await claim.write(0, b"kept" * 100_000)
        print(asyncio.get_event_loop().run_until_complete(claim.read(0, 400_000))[:4].decode())

asyncio.run(main())
"""


@pytest.mark.release_only
def test_a_call_ends_in_a_run_that_is_nested_in_another_calls_task(one_cluster):
    assert harness.run(sys.executable, "-c", IN_A_NESTED_RUN, one_cluster.dir, timeout=30).stdout == "kept\n"
