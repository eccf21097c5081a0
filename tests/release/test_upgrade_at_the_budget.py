"""A pool of 0.4.0 has granted more than its memory backs, anywhere among its blocks."""

import pytest

from harness import BLOCK, wait_until
from releases import V0_4, V0_5_1, build, programs_of, upgrade_at_once, upgrade_by_way_of_previous

pytestmark = pytest.mark.release_only

BACKED = 64
CACHE = """
import itertools
from evicting import Evicting

cache, values, serials = Evicting(worker), {}, itertools.count()

def insert():
    try:
        claim = worker.claim(1, evict=cache.oldest)
        values[claim.blocks[0]] = next(serials).to_bytes(8, "little")
        claim.write(0, values[claim.blocks[0]] * (claim.size // 8))
    except (tenure.Refused, tenure.Unavailable) as error:
        return error.reason
    cache.append(claim)
    return "stored"

def is_intact():
    return all(claim.read(0, claim.size) == values[claim.blocks[0]] * (claim.size // 8) for claim in cache)
"""


def inserts(worker, count):
    return set(worker.execute(f"result = [insert() for _ in range({count})]"))


@pytest.mark.timeout(1800)  # it may have to build the previous release
@pytest.mark.parametrize("steps", [upgrade_at_once, upgrade_by_way_of_previous])
def test_a_pool_at_its_budget_keeps_every_claim_and_byte_and_goes_on_storing(configure, transport, steps):
    with programs_of(build(V0_4)):
        cluster = configure(hosts=3, size="64GiB", managers=2, transport=transport)
        cluster.set_config("device", 0, memory_budget=BACKED * BLOCK)
        cluster.start()
    with programs_of(build(V0_5_1)):
        holder, old = (cluster.spawn_worker(0), cluster.spawn_worker(1))
    holder.execute(CACHE + "unwritten = worker.claim(5000)")
    old.execute(CACHE)
    assert inserts(holder, 16) == {"stored"}
    wait_until(lambda: "memory" in inserts(old, 1))
    with programs_of(build(V0_4)):
        incarnations = [host["incarnations"] for host in cluster.status()["hosts"]]

    kept = old.execute("result = len(cache)")
    for together in steps(cluster):
        cluster.wait_attached()
        wait_until(lambda kept=kept: cluster.status()["owned"] == 5000 + 16 + kept)
        assert all(each.execute("result = is_intact()") for each in (holder, old))
        if together is not cluster.managers:
            assert inserts(old, 20) == {"stored"}
            kept = old.execute("result = len(cache)")
            assert kept >= 40

    new = cluster.spawn_worker(2)
    new.execute(CACHE)

    def has_its_share():
        assert inserts(old, 1) | inserts(new, 1) <= {"stored", "full"}
        return new.execute("result = len(cache)") >= 20

    wait_until(has_its_share)
    assert all(each.execute("result = is_intact()") for each in (holder, old, new))
    assert holder.execute("result = unwritten.release()")
    assert [host["incarnations"] for host in cluster.status()["hosts"]] == incarnations
    wait_until(lambda: cluster.status()["total"] == BACKED)
    wait_until(lambda: cluster.tenure("health", check=False).returncode == 0)
    cluster.audit()
