"""Each public call at its default options, on a pool as `tenure up` leaves it.

Other tests lengthen timeouts, overcommit, and let things settle. Here a call is the first of a fresh process,
and is made again once all has idled.
"""

import re
import time

import pytest

import tenure
from remote import RemoteWorker
from tenure.cache import Cache

IDLE = 12  # links, reserves and keepers have gone to rest by then

OPENING = """
import asyncio, mmap, os, tenure.aio, tenure.cache
into, key, BLOCK = bytearray(4), f"key-{os.getpid()}", 2 << 20

def mapping():
    fd = os.memfd_create("own")
    os.ftruncate(fd, BLOCK)
    return fd, mmap.mmap(fd, BLOCK)
"""

WORKER = [
    "assert len(worker.claim().blocks) == 1",
    "assert len(worker.claim(8, True).blocks) == 8",
    "assert worker.release_many(worker.claim_many([1, 2])) == 2",
    "c = worker.claim(); c.write(0, b'kept'); assert c.read(0, 4) == b'kept' and c.release()",
    "c = worker.claim(); assert worker.write_many([(c, 0, b'kept')]) == worker.read_many([(c, 0, into)])"
    "; assert into == b'kept'",
    "c = worker.claim(); at = c.blocks[0] * BLOCK; worker.store(at, b'kept'); worker.load_into(at, into)"
    "; assert into == b'kept' == worker.load(0, 4, permit=c.permit())",
    "c = worker.claim(2); assert c.release_blocks(c.blocks[:1]) == 1",
    "b = worker.buffer(BLOCK); b[0] = 1; assert worker.claim().read_into(0, b) == BLOCK and b[0] == 0",
    "fd, b = mapping(); worker.share_memory(fd, b); b[0] = 1"
    "; worker.claim().read_into(0, b); assert b[0] == 0",
    "reserve = globals().get('reserve') or worker.reserve(); assert len(reserve.take().blocks) == 1"
    "; assert (reserve.try_take() or reserve.take()).release()",
    "worker.claim(3).give(1, key); assert len(tenure.connect(folder, 1).accept(key).blocks) == 3",
    "worker.count('calls'); other = tenure.connect(folder, 0); c = other.claim(); other.close()"
    "; assert not c.release()",
    "a = tenure.aio.Worker(worker); c = asyncio.run(a.claim()); asyncio.run(c.write(0, b'kept'))"
    "; assert asyncio.run(c.read(0, 4)) == b'kept' and asyncio.run(c.release())",
]

FABRIC = [
    "assert not fabric.list().unreached",
    "fabric.reclaim(2); assert fabric.held_by(2) == 0",
    "fabric.add(0, key, 2); w = tenure.connect(folder, 0); requests = w.release_requests(); c = w.accept(key)"
    "; fabric.release(0, tag=key); assert requests.get().tag == key and c.release()",
]

# Before each, another process has set `key`: on another host, if the cache is shared.
CACHE = [
    "assert cache.get(key) == b'kept'",
    "assert cache.get_many([key, 'absent']) == [b'kept', None]",
    "assert cache.get_into(key, into) == 4 and into == b'kept'",
    "assert cache.get_many_into([key], [into]) == [4] and into == b'kept'",
    "b = cache.buffer(BLOCK); assert cache.get_into(key, b) == 4 and b[:4] == b'kept'",
    "fd, b = mapping(); cache.share_memory(fd, b); assert cache.get_into(key, b) == 4 and b[:4] == b'kept'",
    "assert cache.exists(key) and cache.exists_many([key, 'absent']) == [True, False]",
    "assert cache.touch(key) and cache.touch_many([key, 'absent']) == [True, False]",
    "assert cache.where_many([key, 'absent']) == [holder, None]",
    "assert cache.delete(key) is True and cache.get(key) is None",
    "assert cache.delete_many([key, 'absent']) == [True, False]",
    "assert cache.clear() and cache.get(key) is None",
    "new = os.urandom(8); assert cache.set(new, b'own') and cache.get(new) == b'own'",
    "assert cache.set_many([(os.urandom(8), b'own'), (os.urandom(8), bytes(BLOCK))]) == [True, True]",
    "new = os.urandom(8); assert cache.set_prefix([new], [b'own'], before=[key]) == 1"
    "; assert cache.get_prefix_into([key, new], [into, bytearray(3)]) == 2 and into == b'kept'",
    "cache.count_misses(1); assert cache.stats().keeper_pid",
]


@pytest.fixture(params=[{}, {"devices": 3, "managers": 3, "transport": "tcp"}], ids=["plain", "spread"])
def fresh(configure, monkeypatch, request):
    """Starts a process in which `folder` is the pool's, and runs code there."""
    monkeypatch.delenv("TENURE_OVERCOMMIT")
    cluster = configure(hosts=3, size="1536MiB", **request.param)
    for head in (0, 1):
        cluster.set_config("host", head, share_cache=True)
    cluster.up()

    def start(code):
        cluster.workers.append(process := RemoteWorker(cluster.dir, 0))
        process.execute(f"{OPENING}folder = {str(cluster.dir)!r}\n{code}")
        return process

    return start


def check(process, code):
    try:
        process.execute(f"into[:] = bytes(4); {code}")
    except Exception as error:
        error.add_note(code)
        raise


@pytest.mark.release_only
def test_calls_of_workers_and_of_the_fabric(fresh):
    cases = [("worker = tenure.connect(folder, 0)", code) for code in WORKER]
    cases += [("fabric = tenure.Fabric(folder)", code) for code in FABRIC]
    processes = {}
    for opening, code in cases:
        processes[code] = fresh("")
        check(processes[code], f"{opening}; {code}")
    time.sleep(IDLE)
    for code, process in processes.items():
        check(process, code)


@pytest.mark.quiet
@pytest.mark.release_only
@pytest.mark.parametrize("shared", [False, True], ids=["private", "shared"])
def test_calls_of_the_cache(fresh, shared):
    def opening(head):
        return f"holder = {int(shared)}; cache = tenure.cache.Cache(folder, {head}, shared={shared})"

    def check_after_a_set(process, code):
        check(setter, f"assert cache.set('key-{process.pid}', b'kept')")
        check(process, code)

    setter, processes = fresh(opening(int(shared))), {code: fresh("") for code in CACHE}
    for code, process in processes.items():
        check_after_a_set(process, f"{opening(0)}; {code}")
    time.sleep(IDLE)
    for code, process in processes.items():
        check_after_a_set(process, f"{code}; cache.close()")


@pytest.mark.release_only
def test_no_call_is_left_out():
    for kinds, cases in (
        ((tenure.Worker, tenure.Claim, tenure.Reserve, tenure.Fabric), WORKER + FABRIC),
        ((Cache,), [*CACHE, ".close("]),
    ):
        public = {
            name for kind in kinds for name in dir(kind) if callable(getattr(kind, name)) and name[0] != "_"
        }
        assert not public - set(re.findall(r"\.(\w+)\(", " ".join(cases)))
