"""Times 16,384 contiguous claims in one batch, and one at a time. Run it in a built checkout."""

import random
import subprocess
import sys
import tempfile
import time

sys.path.insert(0, "build/python")
import tenure

COUNT = 16384
SIZES = {"2": [2] * COUNT, "36": [36] * COUNT, "2-200": random.Random(1).choices(range(2, 201), k=COUNT)}

with tempfile.TemporaryDirectory() as folder:
    up = [
        "build/bin/tenure",
        "up",
        "--detach",
        "--dir",
        folder,
        "--hosts",
        "1",
        "--size",
        "8TiB",
        "--transport",
        "tcp",
    ]
    subprocess.run(up, check=True, capture_output=True)
    try:
        with tenure.connect(folder, 0) as worker:
            for name, sizes in SIZES.items():
                began = time.perf_counter()
                claims = worker.claim_many(sizes, contiguous=True, timeout=100)
                batch = time.perf_counter() - began
                assert all(isinstance(claim, tenure.Claim) for claim in claims)
                worker.release_many(claims)
                began = time.perf_counter()
                claims = [worker.claim(blocks, True) for blocks in sizes]
                single = time.perf_counter() - began
                worker.release_many(claims)
                print(f"{name} blocks: batch {batch * 1e3:.0f} ms, one at a time {single * 1e3:.0f} ms")
    finally:
        subprocess.run(["build/bin/tenure", "down", "--dir", folder], check=True, capture_output=True)
