"""Promise 10 across releases: a running pool of the previous release is upgraded a daemon at a time."""

import random
from pathlib import Path

import pytest

import harness
import tenure
from harness import BLOCK, ROOT, TENURE, run, wait_until

pytestmark = pytest.mark.release_only

# Whole blocks, an unaligned write across blocks, a few bytes, and nothing at all.
WRITES = [(0, 2 * BLOCK), (BLOCK - 1000, 70_001), (4097, 5), (0, 0)]


@pytest.fixture(scope="module")
def previous():
    done = run(ROOT / "scripts" / "build-previous", check=False, timeout=None)
    if done.returncode == 3:
        pytest.skip("this copy has no git history to build the previous release from")
    assert done.returncode == 0, done.stderr[-4000:]
    return Path(done.stdout.strip())


def write_claims(worker):
    """Returns each claim with all that it should hold."""
    written = []
    for offset, size in WRITES:
        claim, expected = worker.claim(2), bytearray(2 * BLOCK)
        expected[offset : offset + size] = random.Random(size).randbytes(size)
        claim.write(offset, bytes(expected[offset : offset + size]))
        written.append((claim, bytes(expected)))
    return written


def claim_all(worker):
    claims = []
    with pytest.raises(tenure.Refused) as refusal:
        while True:
            claims.append(worker.claim(1))
    return claims, refusal.value.reason


@pytest.mark.timeout(1800)  # the first to run may have to build the previous release
@pytest.mark.parametrize("order", ["devices first", "agents first"])
def test_an_upgrade_loses_nothing(previous, configure, transport, monkeypatch, order):
    with monkeypatch.context() as old:
        old.setattr(harness, "TENURE", previous / "bin" / "tenure")
        old.setenv("PYTHONPATH", str(previous / "python"))
        cluster = configure(hosts=3, devices=2, managers=2, transport=transport).start()
        cluster.tenure("quota", 2, "64MiB")
        holder, busy, receiver, limited = (cluster.spawn_worker(head) for head in (0, 0, 1, 2))
        written = write_claims(holder)
        limited.claim(10)
        gift = holder.claim(1)
        gift.write(7, b"in transit")
        gift.give(head=1, tag="before")
        log = cluster.log("--head", 2)
    assert holder.execute("result = tenure.__file__").startswith(str(previous))
    incarnations = [host["incarnations"] for host in cluster.status()["hosts"]]
    busy.execute("import churn; load = churn.Churn(worker)")

    daemons = cluster.devices + cluster.managers + cluster.agents
    for daemon in daemons if order == "devices first" else reversed(daemons):
        assert daemon.stop() == 0
        daemon.argv[0] = TENURE
        daemon.start()
        goal = busy.execute("result = load.claims()") + 20
        wait_until(lambda goal=goal: busy.execute("result = load.claims()") >= goal)
        assert all(claim.read(0, 2 * BLOCK) == expected for claim, expected in written)
    cluster.wait_attached()

    assert receiver.accept("before", timeout=10).read(7, 10) == b"in transit"
    assert [host["incarnations"] for host in cluster.status()["hosts"]] == incarnations
    assert busy.execute("result = load.counts['Fenced']") == 0

    assert (
        "--force" in cluster.tenure("keys", "rotate", check=False).stderr
    )  # the old workers would lose by it

    # The old library and the new one work together, under the old quota.
    newcomer = cluster.connect(2)
    claims, reason = claim_all(newcomer)
    assert (len(claims), reason) == (22, "quota")
    claims[0].write(0, b"from new to old")
    claims[0].give(head=1, tag="after")
    received = receiver.accept("after", timeout=10)
    assert received.read(0, 15) == b"from new to old"
    received.give(head=2, tag="back")
    back = newcomer.accept("back", timeout=10)
    assert back.read(0, 15) == b"from new to old"

    held = len(busy.execute("result = load.finish()")) + 2 * len(WRITES) + 1 + 32
    wait_until(lambda: cluster.status()["owned"] == held)
    later = cluster.log("--head", 2)
    assert log
    assert [record for record in log if not any(record.items() <= each.items() for each in later)] == []
    cluster.audit()
