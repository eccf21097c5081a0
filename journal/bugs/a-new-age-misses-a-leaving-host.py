"""A greatest age of 1 s is set while host 0's drain waits for a paused heir.
Usage, with tenure on the paths: SCRIPT [no-drain]. Exits with 1 if an older value hits after the command."""
import os, signal, subprocess, sys, tempfile, time
from tenure.cache import Cache

with tempfile.TemporaryDirectory() as folder:
    def tenure(*args, check=True):
        subprocess.run(["tenure", *args, "--dir", folder], capture_output=True, check=check)

    tenure("up", "--hosts", "2", "--size", "1GiB", "--share-cache", "--detach")
    try:
        heir = Cache(folder, 1, namespace="n", shared=True, timeout=10)
        caches = [Cache(folder, 0, namespace=f"n{i}", shared=True, timeout=10) for i in range(5)]
        assert all(cache.set("k", b"old") for cache in caches)
        keeper, hits = heir.stats().keeper_pid, []
        os.kill(keeper, signal.SIGSTOP)
        time.sleep(4)
        if "no-drain" not in sys.argv:
            tenure("host", "drain", "0", "--wait", "1s", check=False)
        for i, cache in enumerate(caches):
            time.sleep(1.1)
            assert cache.get("k")
            tenure("namespace", "set", f"n{i}", "--max-age", "1s")
            hits.append(cache.get("k") is not None)
        os.kill(keeper, signal.SIGCONT)
        print(sum(hits), "of", len(hits), "gets found a value that was too old")
    finally:
        tenure("down")
sys.exit(any(hits))
