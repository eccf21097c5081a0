"""Open bugs in which a get misses for a while. Each test asks for the right behaviour, and so fails."""

import contextlib
import os
import signal
import time

import pytest

from harness import is_running, wait_until, watch
from sharing import WAITS_FOR_HOLDERS, start_members, start_sharing
from values import spawn_user
from wiretap import Wiretap

pytestmark = pytest.mark.release_only


@pytest.mark.xfail(reason="a get does not look for the next keeper", raises=pytest.fail.Exception)
def test_another_process_hits_the_first_set_after_a_keepers_restart(configure, open_cache):
    cluster = start_members(configure, hosts=1)
    setter, reader = open_cache(cluster), spawn_user(cluster, timeout=60)
    assert setter.set("first", b"value") and reader.execute("result = cache.exists('first')")
    for number in range(300):  # at least one restart in four shows it
        os.kill(keeper := wait_until(setter.stats).keeper_pid, signal.SIGKILL)
        while is_running(keeper):
            time.sleep(0.001)
        wait_until(lambda key=str(number): setter.set(key, b"value"))
        if not reader.execute(f"result = cache.get('{number}') == b'value'"):
            pytest.fail(f"it missed after restart {number}")
        time.sleep(number % 10 / 100)  # so that the kills meet its watch in every phase


@pytest.mark.xfail(reason="it is on the roll before its hints are there", raises=pytest.fail.Exception)
def test_values_hit_while_their_hints_come_to_a_device_that_is_in_reach_again(configure, open_cache):
    cluster, keys = configure(hosts=2, devices=2, transport="tcp"), [f"key-{n}" for n in range(512)]
    with contextlib.closing(Wiretap(cluster)) as tap:
        asker = open_cache(start_sharing(cluster), 1, WAITS_FOR_HOLDERS, shared=True)
        with tap.condition("no requests", "worker", 0):
            holder = open_cache(cluster, 0, shared=True)
            wait_until(lambda: all(holder.set_many(dict.fromkeys(keys, b"value"))), timeout=120)
            if not watch(lambda: all(map(asker.exists, keys)), 30):
                pytest.fail("some missed even during the cut")
            for _ in range(1000):  # each try to publish them is held up
                tap.trap("worker", "cas", head=0, least=1024)
        if watch(lambda: not all(map(asker.exists, keys)), 120):
            pytest.fail("some missed")
