"""Values expire on their way to a paused heir, and the greatest age is then raised.
Usage, with tenure on the paths: SCRIPT [no-raise]. Exits with 1 if an expired value comes back."""
import os, signal, subprocess, sys, tempfile, time
from tenure.cache import Cache

with tempfile.TemporaryDirectory() as folder:
    def tenure(*args):
        return subprocess.Popen(["tenure", *args, "--dir", folder], stdout=subprocess.DEVNULL)

    assert not tenure("up", "--hosts", "2", "--size", "1GiB", "--share-cache", "--detach").wait()
    try:
        with open(f"{folder}/keeper.log", "w") as log:
            subprocess.Popen(["tenure", "cache", "--dir", folder, "--head", "0"], stdout=log, stderr=log)
        time.sleep(2)
        leaver, heir = (Cache(folder, head, namespace="n", shared=True, timeout=2) for head in (0, 1))
        keys, keeper, back = [f"k{i}" for i in range(3000)], heir.stats().keeper_pid, []
        for _ in range(4):
            assert not tenure("namespace", "set", "n", "--max-age", "4s").wait()
            assert all(leaver.set_many((key, bytes(1000)) for key in keys))
            expiry = time.monotonic() + 4.2
            with open(f"{folder}/keeper.log") as log:
                log.read()
                leaving = tenure("cache", "leave", "--head", "0")
                while "gave head" not in log.read() and leaving.poll() is None:
                    pass
            os.kill(keeper, signal.SIGSTOP)
            time.sleep(max(0, expiry - time.monotonic()))
            assert not any(leaver.exists_many(keys) + heir.exists_many(keys))
            assert "no-raise" in sys.argv or not tenure("namespace", "set", "n", "--max-age", "1h").wait()
            os.kill(keeper, signal.SIGCONT)
            leaving.wait()
            back.append(sum(value is not None for value in heir.get_many(keys)))
            tenure("cache", "stay", "--head", "0").wait()
            time.sleep(1)
        print("expired values that came back, in each try:", back)
    finally:
        tenure("down").wait()
sys.exit(any(back))
