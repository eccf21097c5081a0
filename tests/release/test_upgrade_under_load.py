"""The changelog's steps, on a busy pool of the previous release that is larger than its memory."""

import collections
import json
import operator

import pytest

import tenure
from harness import wait_until
from keepers import restart_keeper
from lasting_load import value_of
from releases import PREVIOUS, build, programs_of, upgrade
from supervised import end_supervisor

pytestmark = [pytest.mark.release_only, pytest.mark.long, pytest.mark.timeout(1800)]

BUSY, BANNED = 3, 3  # how many hosts, and the head after theirs
TURNS = 30


def restart_under_up(cluster):
    end_supervisor(cluster)
    cluster.up()
    yield


def await_turns(workers):
    """It looks at all of them, since one that has failed holds up the others' trades."""

    def turns():
        return [count for worker in workers for count in worker.execute("result = load.progress()").values()]

    goals = [count + TURNS for count in turns()]
    wait_until(lambda: all(map(operator.ge, turns(), goals)), timeout=300)


def missing(earlier, later):
    """The earlier records that are not among the later, which may have more fields."""
    by_time = {(record["device"], record["time"]): record for record in later}
    return [
        old for old in earlier if not old.items() <= by_time.get((old["device"], old["time"]), {}).items()
    ]


def grants_in(log, head):
    grants = collections.Counter()
    for record in log:
        after = record.get("after", {})
        if record["result"] == "ok" and (after.get("state"), after.get("head")) == ("owned", head):
            grants.update(range(record["block"], record["block"] + record["blocks"]))
    return grants


@pytest.mark.parametrize("link", ["shm", "tcp", "encrypted"])
@pytest.mark.parametrize(("restart", "managers"), [(upgrade, 1), (upgrade, 3), (restart_under_up, 2)])
def test_a_busy_pool_loses_no_claim_byte_value_ban_or_record(configure, monkeypatch, link, restart, managers):
    monkeypatch.delenv("TENURE_OVERCOMMIT")
    with programs_of(build(PREVIOUS)):
        transport = "shm" if link == "shm" else "tcp"
        cluster = configure(hosts=BUSY + 1, size="8TiB", devices=2, managers=managers, transport=transport)
        config = cluster.dir / "cluster.toml"
        config.write_text(f"encrypt_loopback = {json.dumps(link == 'encrypted')}\n{config.read_text()}")
        cluster.up() if restart is restart_under_up else cluster.start()
        workers = [cluster.spawn_worker(head) for head in range(BUSY)]
        outlaw = cluster.spawn_worker(BANNED)
        cluster.tenure("ban", BANNED, "--timeout", "60s")
        cluster.tenure("quota", 0, "4GiB", "--timeout", "60s")
        for worker in workers:
            worker.execute(
                f"import lasting_load; load = lasting_load.LastingLoad(worker, '{cluster.dir}', {BUSY})"
            )
        await_turns(workers)
        old_log = cluster.log()
        incarnations = [host["incarnations"] for host in cluster.status()["hosts"]]

    for _ in restart(cluster):
        await_turns(workers)
        with pytest.raises(tenure.Fenced):
            outlaw.claim()
    hosts = cluster.status()["hosts"]
    assert [host["incarnations"] for host in hosts] == incarnations
    assert (hosts[0]["quota"], hosts[BANNED]["state"]) == (2048, "banned")

    trades = max(worker.execute("result = load.progress()")["trade"] for worker in workers) + 10 * TURNS
    for worker in workers:
        worker.execute(f"load.end_after({trades})")
    results = [worker.execute("result = load.finish()") for worker in workers]
    log = cluster.log()
    assert old_log
    assert missing(old_log, log) == []
    for head, (keys, granted) in enumerate(results):
        assert not collections.Counter(granted) - grants_in(log, head)
        assert len(keys) >= TURNS
        with tenure.cache.Cache(cluster.dir, head, timeout=60) as cache:
            assert cache.get_many(keys) == [value_of(key) for key in keys]
            workers[head].kill()
            restart_keeper(cluster, cache)
            assert cache.get_many(keys) == [value_of(key) for key in keys]
    cluster.audit()
    assert cluster.json("check")["leaks"] == []
