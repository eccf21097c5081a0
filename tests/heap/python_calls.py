"""As calls_test.cc, through Python. Usage: python_calls.py DIR blocking|asyncio LASTS"""

import asyncio
import ctypes
import inspect
import sys

import tenure

PAGE = b"7" * 300_000
heap = ctypes.CDLL(None)
begin_shortage, end_shortage = heap.begin_shortage, heap.end_shortage
begin_shortage.argtypes, end_shortage.restype = [ctypes.c_int64, ctypes.c_bool], ctypes.c_bool
FAILED = False


async def attempt(call, *arguments):
    try:
        result = call(*arguments)
        return await result if inspect.iscoroutine(result) else result
    except MemoryError:
        return FAILED
    except tenure.Unavailable as error:
        if "memory" not in str(error):
            raise
        return FAILED


async def play(directory, way, nth, lasts):
    """Returns whether an allocation failed."""
    with tenure.connect(directory, head=0) as blocking:
        worker = tenure.aio.Worker(blocking) if way == "asyncio" else blocking
        gift = await attempt(lambda: worker.claim(20, wait=True))
        await attempt(gift.write, 0, PAGE)

        begin_shortage(nth, lasts)
        claims, read = [await attempt(worker.claim, 40)], FAILED
        if claims[0] and await attempt(claims[0].write, 0, PAGE) is None:
            read = await attempt(claims[0].read, 0, len(PAGE))
            await attempt(worker.write_many, [(claims[0], 0, PAGE)])
            await attempt(claims[0].release)
        claims += await attempt(worker.claim_many, [3, 9]) or []
        await attempt(worker.claim, 50)
        if reserve := await attempt(blocking.reserve, 32):
            claims += [await attempt(reserve.take, size) for size in (1, 8)]
            await attempt(reserve.take, 5)
        if await attempt(gift.give, 0, "gift") is None:
            gift = await attempt(worker.accept, "gift")
        failed = end_shortage()

        assert read in (FAILED, PAGE)
        claims.append(gift or blocking.accept("gift"))
        held = [getattr(each, "blocking", each) for each in claims if hasattr(each, "blocks")]
        assert held[-1].read(0, len(PAGE)) == PAGE
        blocks = [block for claim in held for block in claim.held_blocks]
        assert len(blocks) == len(set(blocks))
        assert all(claim.release() for claim in held if claim.held_blocks)
        del reserve
        assert blocking.claim(blocking.pool_blocks, wait=True, timeout=60)
    return failed


async def main(directory, way, lasts):
    nth = 0
    while await play(directory, way, nth, lasts == "1"):
        nth += 1
    return nth


if __name__ == "__main__":
    print(asyncio.run(main(*sys.argv[1:])))
