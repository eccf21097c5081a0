"""What tests of claims and faults share: a load that checks itself, cuts, and measured waits."""

import collections
import contextlib
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest

import tenure
from harness import native_env, wait_until

SILENCE = 3
# Seconds: longer than the silence timeout in `make test`, and in full in `make test-long`.
STALLS = [SILENCE + 1, pytest.param(30, marks=pytest.mark.long)]


class Load:
    """A worker process on each of `heads`, which claims, stamps, checks and releases until finish()."""

    def __init__(self, cluster, *heads):
        self.cluster = cluster
        self.workers = [cluster.spawn_worker(head) for head in heads]
        for worker in self.workers:
            worker.execute("import churn; churning = churn.Churn(worker)")
        self.goes_on()

    def ask(self, expression):
        return [worker.execute(f"result = {expression}") for worker in self.workers]

    def goes_on(self):
        """Until every worker has been granted more claims."""
        before = self.ask("churning.claims()")

        def all_were_granted():
            return all(
                now > then + 3 for now, then in zip(self.ask("churning.claims()"), before, strict=True)
            )

        wait_until(all_were_granted, timeout=60, what="claims go on")

    def finish(self, also_held=(), audit=True):
        """Checks that no block is held twice, or by nobody. Returns the count of each error."""
        self.goes_on()
        held = [block for blocks in self.ask("churning.finish()") for block in blocks] + list(also_held)
        assert len(held) == len(set(held))
        settles_at(self.cluster, len(held))
        if audit:
            self.cluster.audit()
        return sum(self.ask("churning.counts"), collections.Counter())

    def finish_unharmed(self, also_held=()):
        assert self.finish(also_held)["Fenced"] == 0
        for head in {worker.on_head for worker in self.workers}:
            assert set(self.cluster.host(head)["incarnations"]) == {1}


def settles_at(cluster, owned):
    def balance():
        status = cluster.status()
        return status["owned"], status["offered"], status["total"] - status["free"]

    with contextlib.suppress(AssertionError):
        wait_until(lambda: balance() == (owned, 0, owned))
        return
    assert balance() == (owned, 0, owned)


def measure(what, condition, timeout=30):
    """As wait_until, and prints how long it took, which `pytest -rP` shows."""
    began = time.monotonic()
    value = wait_until(condition, timeout, what)
    print(f"measured: {what}: {time.monotonic() - began:.3f} s")
    return value


def is_swept(cluster, head):
    host = cluster.host(head)
    return host["last_fence"] is not None and host["awaiting_sweep"] == 0


def claim_until_refused(worker, blocks=1, contiguous=False):
    """Returns the claims, and the reason for the refusal."""
    claims = []
    while True:
        try:
            claims.append(worker.claim(blocks, contiguous))
        except tenure.Refused as refusal:
            return claims, refusal.reason


def when_granted(claim, *arguments, **options):
    def attempt():
        with contextlib.suppress(tenure.Refused):
            return claim(*arguments, **options)

    return wait_until(attempt, what=f"{arguments[0]} blocks are granted")


class Cuts:
    """The switches of `tenure pool --cuts`, as src/core/net/cuts.h lays them out. Make it before start()."""

    FIRST = (("device", 0), ("manager", 64), ("host", 72), ("agent", 1096), ("worker", 2120))

    def __init__(self, cluster):
        self.file = cluster.dir / "cuts"
        for device in cluster.devices:
            device.argv += ["--cuts", self.file]

    def set(self, party, indexes, cut):
        with self.file.open("r+b") as file:
            for index in indexes:
                file.seek(dict(self.FIRST)[party] + index)
                file.write(bytes([cut]))

    @contextlib.contextmanager
    def cut(self, party, *indexes):
        self.set(party, indexes, True)
        try:
            yield
        finally:
            self.set(party, indexes, False)


@contextlib.contextmanager
def paused(*processes):
    for process in processes:
        process.pause()
    try:
        yield
    finally:
        for process in processes:
            process.resume()


@contextlib.contextmanager
def dead(*daemons):
    for daemon in daemons:
        daemon.kill()
    yield
    for daemon in daemons:
        daemon.start()


@contextlib.contextmanager
def crowded_core(loops):
    """The number of a core on which that many processes spin."""
    core = max(os.sched_getaffinity(0))
    spin = "import os\nparent = os.getppid()\nwhile os.getppid() == parent: pass"
    with contextlib.ExitStack() as stack:
        for _ in range(loops):
            loop = stack.enter_context(subprocess.Popen([sys.executable, "-c", spin], env=native_env()))
            stack.callback(loop.kill)
            os.sched_setaffinity(loop.pid, [core])
        yield core


@contextlib.contextmanager
def small_disk(folder, size):
    """The path of a tmpfs of that size, which is mounted in a namespace of its own and goes with it."""
    folder.mkdir()
    script = 'mount -t tmpfs -o size="$1" tmpfs "$2" && echo mounted && read -r _'
    argv = ["unshare", "--user", "--map-root-user", "--mount", "sh", "-c", script, "sh", size, folder]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=native_env()) as keeper:
        if not keeper.stdout.readline():
            pytest.skip("this user may not make namespaces")
        yield Path(f"/proc/{keeper.pid}/root{folder}")
