"""`evict=` from Python and asyncio: what the binding adds to the library's eviction."""

import asyncio
import collections
import threading
import weakref

import pytest
from test_binding import script

import tenure
from harness import wait_until

POOL = 256


@pytest.fixture
def small(configure):
    return configure(size="512MiB", transport="tcp").start()


class Oldest(collections.deque):
    """A cache's claims. It notes its victims, and the threads that asked for them."""

    def __init__(self, claims=()):
        super().__init__(claims)
        self.victims = []
        self.threads = set()

    def evict(self):
        self.threads.add(threading.get_ident())
        if not self:
            return None
        self.victims.append(self.popleft())
        return self.victims[-1]


def fill(worker):
    return Oldest(worker.claim(4) for _ in range(POOL // 4))


@pytest.mark.parametrize("way", ["claim", "claim_many", "take", "take by name", "try_take"])
def test_a_cache_grows_and_then_replaces_its_oldest(small, way):
    worker, held = small.connect(), Oldest()
    reserve = worker.reserve() if "take" in way else None
    insert = {
        "claim": lambda: worker.claim(2, evict=held.evict),
        "claim_many": lambda: worker.claim_many([2], evict=held.evict)[0],
        "take": lambda: reserve.take(2, evict=held.evict),
        "take by name": lambda: reserve.take(blocks=2, timeout=60, evict=held.evict),
        "try_take": lambda: reserve.try_take(2, evict=held.evict) or worker.claim(2, evict=held.evict),
    }[way]
    for count in range(400):
        assert count > POOL // 8 or not held.victims
        held.append(insert())
        assert held[-1].read(0, 4) == bytes(4)
        held[-1].write(0, count.to_bytes(4))
    assert held.threads == {threading.get_ident()}
    assert len(held) > POOL // 4
    assert [int.from_bytes(claim.read(0, 4)) for claim in held] == list(range(400 - len(held), 400))
    for victim in held.victims:  # they are dead, though their objects live
        with pytest.raises(tenure.NotOwner):
            victim.read(0, 1)
        assert not victim.release()


def test_what_goes_wrong_in_evict_reaches_the_caller(small):
    worker = small.connect()
    held, reserve = fill(worker), worker.reserve()
    calls = [
        lambda evict: worker.claim(4, evict=evict),
        lambda evict: worker.claim_many([4], evict=evict),
        lambda evict: reserve.take(4, evict=evict),
        lambda evict: asyncio.run(tenure.aio.Worker(worker).claim(4, evict=evict)),
        lambda evict: asyncio.run(tenure.aio.Reserve(reserve).take(4, evict=evict)),
    ]
    for call in calls:
        for error, words, evict in [
            (ZeroDivisionError, "zero", lambda: 1 // 0),
            (TypeError, "must return a Claim or None, not int", lambda: 7),
            (TypeError, "must be a function, not list", []),
        ]:
            with pytest.raises(error, match=words):
                call(evict)
    with pytest.raises(tenure.Refused):
        worker.claim(4, evict=lambda: None)
    assert all(claim.held_blocks for claim in held)


def test_evict_may_call_the_worker(small):
    worker = small.connect()
    held, saved = fill(worker), []
    held[0].write(0, b"spill")

    def save_and_evict():
        saved.append(held[0].read(0, 5))
        return held.popleft()

    assert worker.claim(4, evict=save_and_evict).read(0, 5) == bytes(5)
    assert saved[0] == b"spill"


@pytest.mark.parametrize("raises", [False, True])
def test_under_asyncio_evict_runs_on_the_loop_even_after_the_devices_refuse(small, raises):
    """The worker has never been refused, so it learns only from the device that the pool is full."""
    blocking = small.connect()
    held = Oldest(map(tenure.aio.Claim, fill(blocking)))
    worker = tenure.aio.Worker(blocking)

    async def main():
        if raises:
            with pytest.raises(KeyError):
                await worker.claim(4, evict={}.popitem)
        reserve = await worker.reserve()
        for _ in range(50):
            held.append(await worker.claim(4, evict=held.evict))
            held.extend(await worker.claim_many([1, 3], evict=held.evict))
            held.append(await reserve.take(4, evict=held.evict))
            assert await held[-1].read(0, 1) == b"\0"
            await held[-1].write(0, b"x")

    asyncio.run(main())
    assert held.threads == {threading.get_ident()}
    assert all(isinstance(claim, tenure.aio.Claim) and claim.held_blocks for claim in held)


def test_a_cancelled_claim_evicts_no_more(small):
    blocking = small.connect()
    held = fill(blocking)

    async def main():
        small.devices[0].pause()
        task = asyncio.create_task(tenure.aio.Worker(blocking).claim(4, timeout=60, evict=held.evict))
        await asyncio.sleep(0)
        before = len(held)
        task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await task
        small.devices[0].resume()
        await tenure.aio.Claim(held[-1]).read(0, 1)
        await asyncio.sleep(0.1)
        assert len(held) == before

    asyncio.run(main())


def test_a_claim_is_late_while_its_device_is_overdue(small):
    worker = small.connect()
    claim = worker.claim()
    small.devices[0].pause()
    with pytest.raises(tenure.Unavailable):
        worker.claim(timeout=0.1)
    wait_until(lambda: tenure.aio.Claim(claim).late)
    small.devices[0].resume()
    wait_until(lambda: not claim.late)


def test_a_take_checks_its_arguments_however_they_are_passed(small):
    reserve = small.connect().reserve(16)
    for error, words, call in [
        (ValueError, "65,?536", lambda: reserve.take(0)),
        (ValueError, "negative", lambda: reserve.try_take(-1)),
        (TypeError, "integer", lambda: reserve.take(1.0, evict=None)),
        (ValueError, "timeout", lambda: reserve.take(1, -1)),
        (TypeError, "'size' is unknown", lambda: reserve.take(size=1)),
        (TypeError, "given twice", lambda: reserve.take(1, blocks=1)),
        (TypeError, "real number", lambda: reserve.take(timeout="1")),
        (TypeError, "at most 1", lambda: reserve.try_take(1, None)),
        (TypeError, "Reserve", lambda: tenure.Reserve.take(None)),
    ]:
        with pytest.raises(error, match=words):
            call()
    taken = [reserve.take(), reserve.take(2), reserve.take(evict=None), reserve.take(blocks=3)]
    assert [len(claim.blocks) for claim in taken] == [1, 2, 1, 3]
    gone = weakref.ref(taken[0])
    taken.clear()
    assert gone() is None
    assert isinstance(wait_until(tenure.aio.Reserve(reserve).try_take), tenure.aio.Claim)


def test_the_interpreter_exits_cleanly_while_a_daemon_thread_is_in_evict(small):
    body = """
held, inside = worker.claim(256), threading.Event()
def evict():
    inside.set()
    while True:
        time.sleep(0.0001)
threading.Thread(target=worker.claim, kwargs={"evict": evict}, daemon=True).start()
inside.wait()
"""
    with script(small, body) as process:
        assert (process.communicate(), process.returncode) == (("", ""), 0)
