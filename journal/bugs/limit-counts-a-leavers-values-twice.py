"""A namespace holds 70 MiB under a limit of 96. Its host leaves and stops, while the heir sets a few small keys.
Usage, with tenure on the paths: SCRIPT [no-limit] [no-writer] [stays-up] [new-keys]. Exits with 1 if values are lost."""
import json, subprocess, sys, tempfile, threading, time
from tenure.cache import Cache

with tempfile.TemporaryDirectory() as folder:
    def tenure(*args):
        return json.loads(subprocess.run(["tenure", *args, "--dir", folder, "--json"], capture_output=True, check=True).stdout)

    tenure("up", "--hosts", "2", "--size", "1GiB", "--share-cache", "--detach")
    try:
        if "no-limit" not in sys.argv:
            tenure("namespace", "set", "n", "--limit", "96MiB")
        leaver, heir = (Cache(folder, head, namespace="n", shared=True, timeout=10) for head in (0, 1))
        keys, ends = [f"k{i}" for i in range(560)], threading.Event()
        assert all(leaver.set_many((key, bytes(128 << 10)) for key in keys))
        leaver.close()

        def write():
            for i in range(0 if "no-writer" in sys.argv else 400 if "new-keys" in sys.argv else 10**6):
                heir.set(f"w{i if 'new-keys' in sys.argv else i % 20}", bytes(50_000))
                if ends.wait(0.005):
                    return

        writer = threading.Thread(target=write)
        time.sleep(1)
        writer.start()
        time.sleep(0.2)
        print(tenure("cache", "leave", "--head", "0", *["--then-stop"] * ("stays-up" not in sys.argv)))
        time.sleep(3)
        ends.set()
        writer.join()
        left = sum(heir.exists_many(keys))
        print(left, "of", len(keys), "values are left; the namespace holds", tenure("namespace", "list")["namespaces"][0]["bytes"] >> 20, "MiB")
    finally:
        tenure("down")
sys.exit(left < len(keys))
