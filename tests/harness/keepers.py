"""What tests do to a cache's keeper and its index."""

import contextlib
import os
import signal
import struct

from harness import BLOCK, is_running, pause, wait_until

LARGE = 12 * BLOCK  # far more than a transfer has under way at once
ENTRIES_OFFSET = 0x1008000  # in the index, as docs/formats/cache-keeper.md says
WRITING, READERS = 2, 0xFFFFF8
# Offsets in the index, as docs/formats/cache-keeper.md says.
OFFERS, ENTRY, SIZE, PIECE, NEXT = 40, 0x1008000 + 64, 40, 48, 56


def index_of(cluster):
    return cluster.runtime / "host-0.cache.index"


def log_of(cluster):
    return index_of(cluster).with_suffix(".log").read_text()


def first_block(cluster):
    """The pool's number for the block that the cache claimed first."""
    with index_of(cluster).open("rb") as index:
        index.seek(0x51008000)
        return int.from_bytes(index.read(8), "little")


def truncate(cluster, size):
    cluster.damages_index = True
    os.truncate(index_of(cluster), size)


def overwrite(cluster, offset, data):
    cluster.damages_index = True
    with index_of(cluster).open("r+b") as index:
        index.seek(offset)
        index.write(data)


def stop_keeper(cache):
    """Closes the cache first, so that nobody starts the next keeper."""
    pid = cache.stats().keeper_pid
    cache.close()
    os.kill(pid, signal.SIGTERM)
    return lambda: wait_until(lambda: not is_running(pid))


@contextlib.contextmanager
def keeper_paused(cache):
    pid = cache.stats().keeper_pid
    pause(pid)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def restart_keeper(cluster, cache):
    pid = cache.stats().keeper_pid
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: (stats := cache.stats()) and stats.keeper_pid != pid)


def freeze(cluster, user, call, state):
    """Stops a user once it knows where a value lies, and before it has moved much of it."""

    def begun():
        with (cluster.runtime / "host-0.cache.index").open("rb") as index:
            index.seek(ENTRIES_OFFSET)
            return any(word & state for (word,) in struct.iter_unpack("<Q56x", index.read(4096)))

    cluster.devices[0].pause()
    user.begin(f"result = {call}")
    wait_until(begun)
    user.pause()
    cluster.devices[0].resume()
