"""In a healthy cache a set evicts, and fails only if its value cannot fit. Here four processes store long prompts, as a server's ranks do,
in a cache of 512 MiB. CONTROL=1 stores the same pages one at a time."""
from lib import *
from tenure.cache import Cache

with Cluster(hosts=1, size="8GiB") as c:
    cache, page = Cache(c.dir, 0, capacity=512 * MiB), bytes(BLOCK)
    children = []
    for rank in range(4):
        if not (pid := os.fork()):
            items = [(f"{rank}-{n}", page) for n in range(128)]
            stored = [ok for _ in range(5) for ok in ([cache.set(*item) for item in items] if os.environ.get("CONTROL") else cache.set_many(items))]
            say(f"rank {rank}: {stored.count(False)} of {len(stored)} sets failed")
            os._exit(not all(stored))
        children.append(pid)
    check(not any([os.waitpid(pid, 0)[1] for pid in children]), "every set of 2 MiB succeeded")
    os.kill(cache.stats().keeper_pid, signal.SIGKILL)
    cache.close()
finish()
