"""The program's own code runs inside some calls, and may switch greenlets there, as it does under gevent."""

import sys

import pytest

from harness import ROOT, run

pytestmark = pytest.mark.release_only  # the sanitizers do not know that stacks are swapped

AMONG_GREENLETS = """
import contextlib, os, signal, sys, time, greenlet, remote, tenure, tenure.cache
worker, hub = tenure.connect(sys.argv[1], 0), greenlet.getcurrent()

def take_turns(job, pause=0):
    jobs = [greenlet.greenlet(job) for _ in range(3)]
    while jobs := [each for each in jobs if not each.dead]:
        for each in jobs:
            each.switch()
        time.sleep(pause)

def switch_in_the_next_call():
    signal.signal(signal.SIGALRM, lambda *_: greenlet.getcurrent() is hub or hub.switch())
    signal.setitimer(signal.ITIMER_REAL, 0.03)
"""


@pytest.fixture
def among_greenlets(configure):
    cluster = configure(size="512MiB", transport="tcp").start()

    def output_of(body):
        argv = [sys.executable, "-c", AMONG_GREENLETS + body, cluster.dir, cluster.devices[0].pid]
        return run(*argv, timeout=60, cwd=ROOT / "tests/harness").stdout

    output_of.cluster = cluster
    return output_of


def test_evict_may_switch_to_another_greenlet_that_claims(among_greenlets):
    body = """
held = worker.claim_many([1] * worker.pool_blocks)

def evict():
    hub.switch()
    return held.pop(0)

take_turns(lambda: held.extend(worker.claim(4, evict=evict) for _ in range(10)))
print(sum(len(claim.blocks) == 4 for claim in held))
"""
    assert among_greenlets(body) == "30\n"


def test_a_generator_of_items_may_switch(among_greenlets):
    body = """
def slowly(items):
    for item in items:
        hub.switch()
        yield item

def store():
    claims = worker.claim_many([1] * 4)
    assert not any(worker.write_many(slowly((claim, 0, b"page") for claim in claims)))
    print(worker.release_many(slowly(claims)))

take_turns(store)
"""
    assert among_greenlets(body) == "4\n" * 3


def test_a_call_may_end_while_a_signals_handler_has_switched_away(among_greenlets):
    body = """
def wait():
    switch_in_the_next_call()
    try:
        worker.accept("nothing", timeout=0.5)
    except tenure.Unavailable as error:
        print(error)

take_turns(wait, pause=0.6)
"""
    assert among_greenlets(body).count("timed out") == 3


def test_a_caches_batch_may_end_while_a_signals_handler_has_switched_away(among_greenlets, open_cache):
    keys = list("abcd")
    assert all(open_cache(among_greenlets.cluster).set(key, b"value") for key in keys)
    body = f"""
cache = tenure.cache.Cache(sys.argv[1], 0, timeout=20)
assert all(cache.get_many({keys}))

def get():
    remote.pause(int(sys.argv[2]))
    switch_in_the_next_call()
    print(cache.get_many({keys}))

getter = greenlet.greenlet(get)
getter.switch()
os.kill(int(sys.argv[2]), signal.SIGCONT)
assert cache.get("a")  # it follows the others on the link
getter.switch()
"""
    assert among_greenlets(body).count("value") == len(keys)
