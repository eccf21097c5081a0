"""Times calls on a free, encrypted link, with packing and without, in turn. It needs choose-the-offer.patch."""
import os, statistics, subprocess, tempfile, time
from pathlib import Path
import tenure

folder = tempfile.mkdtemp()
cli = lambda *words: ["tenure", *words, "--dir", folder]
subprocess.run(cli("up", "--configure-only", "--hosts", "2", "--size", "64GiB", "--transport", "tcp"), check=True, capture_output=True)
toml = Path(folder, "cluster.toml")
toml.write_text("encrypt_loopback = true\n" + toml.read_text())
up = subprocess.Popen(cli("up"), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
try:
    time.sleep(3)
    sides, block, buffer = [], os.urandom(2 << 20), bytearray(2 << 20)
    for head, offer in enumerate("03"):
        os.environ["OFFER"] = offer
        worker = tenure.connect(folder, head)
        sides.append((worker, worker.claim(1)))
        sides[-1][1].write(0, block)
    calls = {f"claim and release {n}": (lambda w, c, n=n: w.claim(n).release(), 3000 if n < 500 else 200) for n in (1, 4, 8, 64, 4096)}
    calls |= {"write 2 MiB": (lambda w, c: c.write(0, block), 200), "read 2 MiB": (lambda w, c: c.read_into(0, buffer), 200)}
    for name, (call, count) in calls.items():
        runs = []
        for _ in range(3):
            times = [], []
            for _ in range(count):
                for side, taken in zip(sides, times):
                    began = time.perf_counter()
                    call(*side)
                    taken.append(1e6 * (time.perf_counter() - began))
            runs.append("{:.1f} / {:.1f}".format(*map(statistics.median, times)))
        print(f"{name:24} plain / packed, µs:", "; ".join(runs), flush=True)
finally:
    up.terminate()
    up.wait()
    subprocess.run(cli("down"), capture_output=True)
