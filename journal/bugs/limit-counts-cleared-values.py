"""Under a limit of 96 MiB, one host stores 75 MiB and clears them, and another then stores 75 MiB.
Usage, with tenure on the paths: SCRIPT [wait]. Exits with 1 if values are lost."""
import subprocess, sys, tempfile, time
from tenure.cache import Cache

with tempfile.TemporaryDirectory() as folder:
    def tenure(*args):
        subprocess.run(["tenure", *args, "--dir", folder], capture_output=True, check=True)

    tenure("up", "--hosts", "2", "--size", "1GiB", "--share-cache", "--detach")
    try:
        tenure("namespace", "set", "n", "--limit", "96MiB")
        caches = [Cache(folder, head, namespace="n", shared=True, timeout=10) for head in (0, 1)]
        keys, left = [f"k{i}" for i in range(600)], []
        for cache in caches * 4:
            assert all(cache.set_many((key, bytes(128 << 10)) for key in keys))
            left.append(sum(cache.exists_many(keys)))
            time.sleep(1)
            assert cache.clear()
            time.sleep(1.5 if "wait" in sys.argv else 0)
        print("of 600 values, these many were left:", left)
    finally:
        tenure("down")
sys.exit(min(left) < 600)
