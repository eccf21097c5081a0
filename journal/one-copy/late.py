"""`late.py DIR DEVICE_PID ROUNDS`: counts calls whose buffer a device touched after it was paused in them."""

import contextlib
import os
import random
import signal
import sys
import threading
import time

import tenure

directory, device, rounds = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
SIZE = 4 << 20
worker = tenure.connect(directory, 0)
claim, buffer = worker.claim(2), worker.buffer(SIZE)
ones, marks = b"\1" * SIZE, b"\xdd" * SIZE
for name, call in ("loads", claim.read_into), ("stores", claim.write):
    late = 0
    for _ in range(rounds):
        buffer[:] = ones
        claim.write(0, buffer)
        pause = threading.Timer(random.uniform(0.001, 0.003), os.kill, (device, signal.SIGSTOP))
        pause.start()
        with contextlib.suppress(tenure.Unavailable):
            while True:
                call(0, buffer, timeout=0.01)
        pause.join()
        buffer[:] = marks
        os.kill(device, signal.SIGCONT)
        time.sleep(0.002)
        late += claim.read(0, SIZE) != ones or bytes(buffer) != marks
    print(name, late, "of", rounds)
