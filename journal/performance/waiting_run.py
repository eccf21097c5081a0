"""Times a waiting claim of 1 GiB among six caches that only evict, and their takes meanwhile.

    PYTHONPATH=build/python:python/bench python3 waiting_run.py 512GiB SECONDS_TO_FILL
"""

import multiprocessing
import random
import sys
import time

from timing import cluster_of

import tenure


def cache(directory, head, stage, out):
    held, times = [], {}

    def victim():
        if held:
            at = random.randrange(len(held))
            held[at], held[-1] = held[-1], held[at]
            return held.pop()

    with tenure.connect(directory, head) as worker, worker.reserve() as reserve:
        while (now := stage.value) >= 0:
            began = time.perf_counter()
            claim = reserve.take(random.randint(1, 9), evict=victim)
            times.setdefault(now, []).append(time.perf_counter() - began)
            held.append(claim)
            time.sleep(50e-6 * (1 + head) ** 1.3)
        out.put(times)


if __name__ == "__main__":
    with cluster_of("--hosts=7", "--devices=4", f"--size={sys.argv[1]}", "--transport=tcp", "--overcommit") as directory:
        stage, out = multiprocessing.Value("i", 0, lock=False), multiprocessing.Queue()
        for head in range(6):
            multiprocessing.Process(target=cache, args=(directory, head, stage, out), daemon=True).start()
        with tenure.connect(directory, 6) as worker:
            time.sleep(float(sys.argv[2]))
            stage.value = 1
            time.sleep(2)
            waits, runs = [], []
            for stage.value in 2, 3:
                began = time.monotonic()
                try:
                    runs.append(worker.claim(512, contiguous=True, wait=True, timeout=10))
                    waits.append(f"{time.monotonic() - began:.2f}")
                except tenure.Refused:
                    waits.append("refused")
            stage.value = -1
            found = [out.get(timeout=10) for _ in range(6)]
        spells = [sorted(t for each in found for t in each.get(now, [])) for now in (1, 2, 3)]
        print(sys.argv[1], "waits, s:", *waits, "p99 before and during each, us (takes):",
              *(f"{each[len(each) * 99 // 100] * 1e6:.0f} ({len(each)})" for each in spells if each))
