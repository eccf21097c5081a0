"""Under nest_asyncio (notebooks, sync wrappers), a tenure.aio call in a nested run must end by its timeout.

Needs Debian's python3-nest-asyncio (or NEST=its folder). CONTROL=1 awaits the call in place of the nested run.
"""
from lib import *
sys.path.append(os.environ.get("NEST", "deb/usr/lib/python3/dist-packages"))
import asyncio, logging, nest_asyncio, tenure.aio

with Cluster(hosts=1, size="1GiB") as c:
    if not (pid := os.fork()):
        signal.alarm(8)
        nest_asyncio.apply()
        logging.disable()  # "cannot enter context: ... is already entered", without end

        async def main():
            claim = await (await tenure.aio.connect(c.dir, 0)).claim()
            await claim.write(0, bytes(MiB))  # the task is now running inside Completions.drain
            read = claim.read(0, MiB, timeout=1)
            await read if os.environ.get("CONTROL") else asyncio.get_event_loop().run_until_complete(read)

        asyncio.run(main())
        os._exit(0)
    status = os.waitpid(pid, 0)[1]
    check(status == 0, f"a read with timeout=1 ended within 8 s (wait status {status})")
finish()
