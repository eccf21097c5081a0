"""Once a set or delete has returned, no process gets the earlier value. The only exceptions are rights and versions,
so this must hold for a process under `ulimit -v 1048576`, in which a plain worker runs well. CONTROL=1 sets no limit."""
from lib import *
from tenure.cache import Cache

USER = """import os, resource, sys, tenure
from tenure.cache import Cache
if not os.environ.get("CONTROL"): resource.setrlimit(resource.RLIMIT_AS, (1 << 30, 1 << 30))
tenure.connect(sys.argv[1], 0).claim().write(0, b"a plain worker is fine")
cache = Cache(sys.argv[1], 0)
print("set:", cache.set("k", b"new"), "delete:", cache.delete("gone"))"""
with Cluster(hosts=1, size="1GiB") as c:
    cache = Cache(c.dir, 0)
    assert all(cache.set_many({"k": b"old", "gone": b"old"}))
    subprocess.run([sys.executable, "-c", USER, c.dir], check=True)
    got = cache.get_many(["k", "gone"])
    check(b"old" not in got, f"another process then gets {got}")
    os.kill(cache.stats().keeper_pid, signal.SIGKILL)
    cache.close()
finish()
