"""A worker is closed while another thread inserts in a full pool."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from test_evict import Oldest

import tenure
from harness import wait_until


def insert_until_closed(worker, held):
    with contextlib.suppress(tenure.Unavailable):
        while True:
            held.append(worker.claim(8, evict=held.evict, timeout=60))


def test_a_close_does_not_wait_out_its_timeout_for_an_insert(configure):
    cluster = configure(hosts=1, size="128MiB", transport="tcp").start()
    with ThreadPoolExecutor(1) as thread:
        for _ in range(12):
            worker, held = cluster.connect(0), Oldest()
            inserting = thread.submit(insert_until_closed, worker, held)
            wait_until(lambda held=held: len(held.victims) > 20)
            began = time.monotonic()
            worker.close(timeout=30)
            assert time.monotonic() - began < 30
            inserting.result()
