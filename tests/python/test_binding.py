"""What the binding adds to the library: buffers, arguments, errors, threads, signals, forks and exits."""

import array
import ctypes
import gc
import mmap
import pickle
import select
import signal
import subprocess
import sys
import threading
import time
import tracemalloc

import numpy as np
import pytest

import tenure
from harness import BLOCK, wait_until
from values import forks


@pytest.fixture
def worker(one_cluster):
    return one_cluster.connect()


def script(cluster, body):
    """A process in which `worker` is connected."""
    code = (
        f"import os, sys, threading, time, tenure\nworker = tenure.connect({str(cluster.dir)!r}, 0)\n{body}"
    )
    pipe = subprocess.PIPE
    return subprocess.Popen([sys.executable, "-c", code], stdin=pipe, stdout=pipe, stderr=pipe, text=True)


def owned(cluster):
    return cluster.status()["owned"]


def test_the_main_job(cluster):
    with tenure.connect(cluster.dir, head=1, name="näme") as worker:
        assert (worker.head, worker.incarnation) == (1, cluster.host(1)["incarnation"])
        assert (worker.pool_blocks, worker.pool_hosts) == (2048, 2)
        claim = worker.claim(blocks=4, contiguous=False)
        assert (len(set(claim.blocks)), claim.size) == (4, 4 * BLOCK)
        claim.write(BLOCK - 2, b"hello")
        assert claim.read(BLOCK - 2, 5) == b"hello"
        assert worker.load(claim.blocks[1] * BLOCK, 3) == b"llo"
        worker.store(claim.blocks[3] * BLOCK + 7, b"raw")
        assert claim.read(3 * BLOCK + 7, 3) == b"raw"
        assert (claim.release(), claim.release()) == (True, False)


def test_any_contiguous_buffer_goes_in_and_out(worker):
    claim = worker.claim()
    data = bytes(range(256)) * 16
    mapping = mmap.mmap(-1, len(data))
    mapping[:] = data
    for buffer in [
        bytearray(data),
        memoryview(bytearray(b"x" + data))[1:],
        array.array("d", data),
        mapping,
        (ctypes.c_ubyte * len(data)).from_buffer_copy(data),
        np.frombuffer(data, np.float16).reshape(8, 16, 16).copy(),
    ]:
        claim.write(0, bytes(len(data)))
        claim.write(0, buffer)
        assert claim.read(0, len(data)) == data
        claim.write(0, data[::-1])
        assert claim.read_into(0, buffer) == len(data)
        assert bytes(buffer) == data[::-1]


def test_empty_accesses_and_numpy_integers(worker):
    claim = worker.claim(np.int64(2))
    claim.write(np.uint32(claim.size), b"")
    assert claim.read(np.int8(0), np.int64(0)) == b""
    assert claim.read_into(0, bytearray()) == 0


def test_reads_and_writes_make_no_copy(worker):
    claim = worker.claim(8)
    buffer = np.ones(claim.size, np.uint8)
    tracemalloc.start()
    try:
        claim.write(0, buffer)
        claim.read_into(0, buffer)
        assert tracemalloc.get_traced_memory()[1] < BLOCK
        claim.read(0, claim.size)
        assert tracemalloc.get_traced_memory()[1] < claim.size + BLOCK
    finally:
        tracemalloc.stop()


def test_bad_arguments_name_their_cause_and_change_nothing(one_cluster, worker):
    claim = worker.claim()
    for error, words, call in [
        (ValueError, "65,?536", lambda: worker.claim(0)),
        (ValueError, "65,?536", lambda: worker.claim(65537)),
        (ValueError, "blocks is negative", lambda: worker.claim(-1)),
        (ValueError, "blocks is far too large", lambda: worker.claim(1 << 80)),
        (TypeError, "blocks must be an integer, not float", lambda: worker.claim(1.5)),
        (ValueError, "timeout", lambda: worker.claim(timeout=-1)),
        (ValueError, "timeout", lambda: worker.claim(timeout=float("nan"))),
        (TypeError, "timeout", lambda: worker.claim(timeout="1")),
        (ValueError, "offset is negative", lambda: claim.write(-1, b"x")),
        (ValueError, "end", lambda: claim.write(BLOCK - 1, b"xy")),
        (ValueError, "end", lambda: claim.read(BLOCK, 1)),
        (ValueError, "the most is", lambda: claim.read(0, 1 << 50)),
        (ValueError, "the most is", lambda: worker.load(0, 1 << 50)),
        (TypeError, "bytes-like", lambda: claim.write(0, "text")),
        (TypeError, "read-only bytes", lambda: claim.read_into(0, b"12345")),
        (ValueError, "contiguous", lambda: claim.write(0, np.ones((8, 8)).T)),
        (ValueError, "contiguous", lambda: claim.read_into(0, np.ones(8)[::2])),
        (ValueError, "head is negative", lambda: tenure.connect(one_cluster.dir, head=-1)),
        (TypeError, "constructor", tenure.Claim),
    ]:
        with pytest.raises(error, match=words):
            call()
    assert claim.read(0, BLOCK, timeout=float("inf")) == bytes(BLOCK)
    assert owned(one_cluster) == 1


def test_errors_carry_their_details_even_through_pickle(one_cluster, worker):
    with pytest.raises(tenure.Refused) as refused:
        worker.claim(2049)
    with pytest.raises(tenure.NotOwner) as stranger:
        worker.load(0, 1)
    claim = worker.claim()
    one_cluster.tenure("ban", 0)
    with pytest.raises(tenure.Fenced) as fenced:
        claim.read(0, 1)
    for raised, details in [(refused, {"reason": "full"}), (stranger, {}), (fenced, {"cause": "ban"})]:
        copy = pickle.loads(pickle.dumps(raised.value))
        assert isinstance(copy, tenure.Error)
        assert (type(copy), vars(copy), str(copy)) == (raised.type, details, raised.value.args[0])


def test_connecting_to_no_agent_names_the_socket(tmp_path):
    with pytest.raises(tenure.Unavailable, match="nobody.sock"):
        tenure.connect(socket=tmp_path / "nobody.sock", timeout=0.2)


def test_a_claim_is_released_by_with_by_being_dropped_and_by_closing(one_cluster, worker):
    with pytest.raises(KeyError), worker.claim(1):
        raise KeyError
    assert owned(one_cluster) == 0
    worker.claim(2)
    wait_until(lambda: owned(one_cluster) == 0)
    claim = worker.claim(3)
    worker.close()
    assert (owned(one_cluster), claim.release()) == (0, False)
    with pytest.raises(tenure.Unavailable, match="closed"):
        worker.claim()


def test_a_claim_keeps_its_worker_open(one_cluster):
    claim = tenure.connect(one_cluster.dir, head=0).claim()
    gc.collect()
    claim.write(0, b"still mine")
    del claim
    assert owned(one_cluster) == 0


def test_a_waiting_call_lets_other_threads_run_and_holds_its_buffer(one_cluster, worker):
    claim = worker.claim()
    buffer = bytearray(b"x")
    one_cluster.devices[0].pause()
    thread = threading.Thread(target=claim.read_into, args=[0, buffer, 60])
    thread.start()

    def in_use():
        try:
            buffer.append(1)
        except BufferError:
            return True

    wait_until(in_use)
    one_cluster.devices[0].resume()
    thread.join()
    assert not any(buffer)


def test_threads_share_a_worker(cluster):
    worker = cluster.connect()
    wrong = []

    def work(stamp):
        for _ in range(100):
            claim = worker.claim(2)  # dropped, not released
            claim.write(BLOCK - 4, stamp)
            if claim.read(BLOCK - 4, 8) != stamp:
                wrong.append(stamp)

    threads = [threading.Thread(target=work, args=[bytes([n]) * 8]) for n in range(1, 9)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    assert not wrong
    wait_until(lambda: owned(cluster) == 0)


def test_ctrl_c_ends_a_waiting_call_and_the_worker_goes_on(one_cluster):
    body = """
print("ready", flush=True); input()
try:
    print("waiting", flush=True)
    worker.claim(5, timeout=500)
except KeyboardInterrupt:
    print("interrupted", flush=True); input()
kept = worker.claim(1)
print("claimed", flush=True); input()
"""
    with script(one_cluster, body) as process:
        assert process.stdout.readline() == "ready\n"
        one_cluster.devices[0].pause()
        print(file=process.stdin, flush=True)
        assert process.stdout.readline() == "waiting\n"
        time.sleep(0.3)
        process.send_signal(signal.SIGINT)
        assert process.stdout.readline() == "interrupted\n"
        one_cluster.devices[0].resume()
        print(file=process.stdin, flush=True)
        assert process.stdout.readline() == "claimed\n"
        wait_until(lambda: owned(one_cluster) == 1)
        assert process.communicate("\n") == ("", "")


def test_the_interpreter_exits_cleanly_around_busy_daemon_threads(one_cluster):
    body = """
import asyncio
def churn():
    while True:
        worker.claim(2).read(0, 100_000)
async def churn_async():
    while True:
        await (await tenure.aio.Worker(worker).claim(2)).read(0, 100_000)
for target in [churn, churn, lambda: asyncio.run(churn_async())]:
    threading.Thread(target=target, daemon=True).start()
kept = worker.claim(3)
time.sleep(0.2)
"""
    for _ in range(5):
        with script(one_cluster, body) as process:
            assert (process.communicate(), process.returncode) == (("", ""), 0)
    wait_until(lambda: owned(one_cluster) == 0)


@forks
def test_a_forked_child_cannot_harm_its_parents_claims(one_cluster):
    body = f"""
claim = worker.claim()
claim.write(0, b"parent")
if os.fork() == 0:
    assert claim.release() is False
    try:
        claim.write(0, b"child!")
    except tenure.Unavailable as error:
        assert "fork" in str(error)
    with tenure.connect({str(one_cluster.dir)!r}, head=0) as own:
        own.claim().write(0, b"child!")
    sys.exit()  # which runs the destructors
assert os.wait()[1] == 0
print(claim.read(0, 6).decode(), claim.release())
"""
    with script(one_cluster, body) as process:
        assert process.communicate() == ("parent True\n", "")


@forks
@pytest.mark.parametrize("call", ["worker.accept('never', 600)", "worker.release_requests().get(600)"])
def test_a_child_that_a_signal_handler_forks_leaves_the_call_to_its_parent(one_cluster, call):
    body = f"""
import signal
def fork(*_):
    if child := os.fork():
        raise SystemExit(os.waitpid(child, 0)[1] >> 8)
    signal.signal(signal.SIGALRM, signal.SIG_DFL)
    signal.alarm(20)
signal.signal(signal.SIGALRM, fork)
signal.setitimer(signal.ITIMER_REAL, 0.3)
try:
    {call}
except tenure.Unavailable as error:
    os._exit(7 if "fork" in str(error) else 1)
"""
    with script(one_cluster, body) as process:
        assert process.wait() == 7


@forks
@pytest.mark.release_only
def test_children_that_are_forked_while_the_first_cipher_is_set_up_can_claim(configure):
    cluster = configure(hosts=1, transport="tcp")
    config = cluster.dir / "cluster.toml"
    config.write_text("encrypt_loopback = true\n" + config.read_text())
    body = f"""
import signal
for _ in range(16):
    if os.fork() == 0:
        signal.alarm(30)
        os._exit(not tenure.connect({str(cluster.dir)!r}, 0, timeout=30).claim(timeout=30).release(30))
print([os.wait()[1] for _ in range(16)].count(0))
"""
    cluster.start()
    for _ in range(5):
        with script(cluster, body) as process:
            assert process.communicate() == ("16\n", "")


def test_a_claim_is_handed_over_and_given_back_in_part_on_request(one_cluster, worker):
    receiver = one_cluster.connect(1)
    requests = receiver.release_requests()
    given = worker.claim(3)
    given.write(2 * BLOCK, b"kv")
    given.give(head=1, tag="kv-42")
    claim = receiver.accept("kv-42", timeout=20, blocks=3)
    assert (claim.blocks, given.release()) == (given.blocks, False)
    assert requests.get(timeout=0) is None

    one_cluster.tenure("extent", "release", "--head", 1, "--range", "0-2047")
    assert select.select([requests], [], [], 20)[0]
    request = requests.get()
    assert not select.select([requests], [], [], 0)[0]
    assert (request.amount, request.blocks, request.claims) == (3, claim.blocks, [claim.id])
    assert (request.tag, request.to_defragment) == ("", False)
    assert claim.release_blocks(np.array(request.blocks[:2])) == 2
    assert claim.read(2 * BLOCK, 2) == b"kv"


def test_every_open_queue_hears_each_request(one_cluster, worker):
    first, dropped, last = (worker.release_requests() for _ in range(3))
    strangers = one_cluster.connect(1).release_requests()
    del dropped
    with worker.claim(3):
        one_cluster.tenure("extent", "release", "--head", 0, "--size", "4MiB")
        assert [queue.get(timeout=20).amount for queue in (last, first)] == [2, 2]
        assert [queue.get(timeout=0) for queue in (first, last, strangers)] == [None] * 3


def test_the_fabric_adds_asks_back_lists_and_reclaims(one_cluster, worker):
    fabric = tenure.Fabric(one_cluster.dir)
    offer = fabric.add(0, "wëights", ranges=[range(10, 12), range(5, 6)], id="job-1", lifetime=600)
    assert offer[:-1] == (0, 0, "job-1", "wëights", False, 3, [range(10, 12), range(5, 6)])
    assert 60 < offer.time_left <= 600
    claim = worker.accept("wëights")
    assert (claim.blocks, fabric.held_by("0")) == ([10, 11, 5], 3)

    requests = worker.release_requests()
    assert fabric.release(0, range=range(10, 20)) == 2
    listing = fabric.list()
    assert [(extent.tag, extent.accepted) for extent in listing.extents] == [("wëights", True)]
    assert [(r.kind, r.range, r.outstanding) for r in listing.releases] == [("range", range(10, 20), 2)]

    assert fabric.release(0, tag="wëights") == 3
    assert {requests.get().tag, requests.get().tag} == {"", "wëights"}

    for error, words, ranges in [(TypeError, "range", [(1, 2)]), (ValueError, "step", [range(0, 9, 2)])]:
        with pytest.raises(error, match=words):
            fabric.add(0, "tag", ranges=ranges)
    fabric.reclaim(0)
    assert owned(one_cluster) == 0
