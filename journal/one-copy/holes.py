"""`holes.py DIR shared|ordinary`: host 1's slowest calls while host 0 reads into a file that it keeps punching."""

import mmap
import multiprocessing
import os
import sys
import threading
import time

import tenure

directory, way = sys.argv[1:]
SIZE, VALUE, SECONDS = 2 << 30, 32 << 20, 8


def spoil():
    worker, file = tenure.connect(directory, 0), os.memfd_create("spoilt")
    os.posix_fallocate(file, 0, SIZE)
    memory = mmap.mmap(file, SIZE, mmap.MAP_SHARED | mmap.MAP_POPULATE)
    if way == "shared":
        worker.share_memory(file, memory)
    claim = worker.claim(16)

    def read():
        while True:
            for at in range(0, SIZE, VALUE):
                claim.read_into(0, memoryview(memory)[at : at + VALUE])

    threading.Thread(target=read, daemon=True).start()
    while True:
        time.sleep(2)
        os.system(f"fallocate -p -o 0 -l {SIZE} /proc/{os.getpid()}/fd/{file}")
        os.posix_fallocate(file, 0, SIZE)


def watch(name):
    worker = tenure.connect(directory, 1)
    claim = worker.claim(2)
    buffer = worker.buffer(4 << 20) if "shared" in name else bytearray(64 if "64" in name else 4 << 20)
    call = (lambda: worker.claim(1).release()) if name == "claim" else lambda: claim.read_into(0, buffer)
    time.sleep(1.5)
    worst, end = 0.0, time.monotonic() + SECONDS
    while (began := time.monotonic()) < end:
        call()
        worst = max(worst, time.monotonic() - began)
        time.sleep(0.001)
    print(f"{way}: {name} {worst * 1e3:.1f} ms", flush=True)


spoiler = multiprocessing.Process(target=spoil)
spoiler.start()
with multiprocessing.Pool(4) as watchers:
    watchers.map(watch, ["claim", "64 B", "4 MiB", "4 MiB shared"], 1)
spoiler.kill()
