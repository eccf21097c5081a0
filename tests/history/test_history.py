"""Records a cluster under load and faults, and checks the history. See tests/history/README.md."""

import functools
import json
import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import copies
import insert_scenarios
import nemesis
import pytest
import quorum_deck
import scenarios
import upkeep
from actors import HERE
from check_history import check
from promises import BASIC_TOPICS, QUICK_TOPICS, TOPICS, all_promises
from stage import Stage

from harness import TENURE, run

RESERVES = "reserves"  # in a shape: the workers take most of their claims from reserves
# Transport, devices, size and seed. Between them, the quick seeds deal nearly every kind of fault early.
# The last pool has several segments on each device.
QUICK = [("tcp", 1, "384MiB", 11), ("shm", 3, "384MiB", 17), ("tcp", 2, "768MiB", 13, RESERVES)]
LONG = [
    ("tcp", 1, "384MiB", 21),
    ("shm", 1, "384MiB", 22),
    ("tcp", 3, "384MiB", 23),
    ("shm", 3, "384MiB", 24),
    ("tcp", 2, "6GiB", 25),
    ("tcp", 1, "768MiB", 26, RESERVES),
    ("shm", 3, "768MiB", 27, RESERVES),
]
# The same, and then how many devices are added.
CHANGING = [
    ("tcp", 1, "384MiB", 31, 0),
    ("shm", 1, "384MiB", 32, 0),
    ("tcp", 1, "256MiB", 33, 2),
    ("shm", 2, "256MiB", 34, 2),
    ("tcp", 2, "768MiB", 35, 1, RESERVES),
]
TIGHT = [("tcp", 2, "384MiB", 41), ("shm", 1, "384MiB", 42)]
CROWDED = [("tcp", 2, "768MiB", 51), ("shm", 1, "768MiB", 52)]
# 0.3% of a device is 12 blocks here, and 196 in the last.
BRIMFUL = [("tcp", 1, "8GiB", 61), ("tcp", 3, "24GiB", 62), ("shm", 2, "16GiB", 63), ("shm", 1, "128GiB", 64)]
BRIMFUL += [("tcp", 2, "16GiB", 65, RESERVES), ("shm", 1, "8GiB", 66, RESERVES)]
LIMITED = [("tcp", 3, "3GiB", 71), ("shm", 1, "1GiB", 72)]
BULKY = [("tcp", 1, "192GiB", 121), ("shm", 2, "192GiB", 122)]
RECOVERING = [("tcp", 2, "2GiB", 81), ("shm", 3, "3GiB", 82)]
# And whether the device that is removed is dead.
MAINTAINED = [("tcp", 3, "576MiB", 91, False), ("shm", 3, "576MiB", 92, True)]
# And what makes a host give blocks up, and the hosts' weights.
SHARED = [("tcp", 2, "8GiB", 101, "answers", (1, 1, 2)), ("shm", 4, "8GiB", 102, "evicts", (1, 1, 1))]
# And the hosts' weights.
INSERTING = [("tcp", 1, "8GiB", 111, ()), ("tcp", 4, "8GiB", 112, (1, 2, 1)), ("shm", 2, "8GiB", 113, ())]
DUES = {"hosts-hold-their-due", "dues-are-not-asked-for"}  # only the caches' demand is steady
ALWAYS_EXERCISED = ["one-owner", "zeros", "writes-stay", "holder-keeps", "no-leak", "fitting-claim-granted"]


def exercise(
    configure,
    folder,
    shape,
    seconds,
    topics=TOPICS,
    hosts=3,
    make=Stage,
    play=nemesis.play,
    times=(),
    managers=2,
):
    """Returns the promises that were never exercised. A run that fails leaves its history in `folder`.

    `times` has how often some of them must be judged.
    """
    transport, devices, size, seed = shape[:4]
    folder.mkdir()
    cluster = configure(hosts=hosts, size=size, devices=devices, managers=managers, transport=transport)
    stage = make(cluster, folder, int(os.environ.get("HISTORY_SEED", seed)))
    stage.reserves = RESERVES in shape
    try:
        stage.start(inspected="reports" in topics)
        play(stage, float(os.environ.get("HISTORY_SECONDS", seconds)))
        stage.settle()
    except BaseException:
        print(*map(describe, cluster.others), sep="\n")
        keep_logs(cluster, folder)
        raise
    finally:
        stage.close()
    outcomes, report = check([folder], topics=topics)
    print(report)
    if broken := [name for name, outcome in outcomes.items() if outcome.violations]:
        keep_logs(cluster, folder)
        pytest.fail(f"seed {stage.seed} broke {broken}; the history is in {folder}")
    assert int(re.search(r"machines stalled (\d+)%", report)[1]) <= 50, "stalls excused most of this run"
    assert {name: outcomes[name].exercised for name in times} == dict(times)
    shutil.rmtree(folder)
    return {name for name, outcome in outcomes.items() if not outcome.exercised}


def keep_logs(cluster, folder):
    """The daemons' output, and the devices' logs of accesses, for `tenure log --dir FOLDER`."""
    shutil.copy(cluster.dir / "cluster.toml", folder)
    for each in [cluster.dir / "logs", *(device.disk for device in cluster.devices)]:
        if each.exists():
            run("cp", "-r", "--sparse=always", each, folder)


def describe(daemon):
    """Tells a daemon that hangs from one that has ended or is still paused."""
    if not daemon.running:
        return f"{daemon.output.stem}: ended with {daemon.process and daemon.process.returncode}"
    threads = Path(f"/proc/{daemon.pid}/task").iterdir()
    states = [(each / "stat").read_text().rpartition(")")[2].split()[0] for each in threads]
    return f"{daemon.output.stem}: threads in states {' '.join(states)}"


def name(shape):
    return "-".join(map(str, shape[:3] + (RESERVES,) * (RESERVES in shape)))


@pytest.mark.parametrize("shape", QUICK, ids=name)
@pytest.mark.quiet
def test_a_short_history_keeps_every_promise(configure, tmp_path, shape):
    assert exercise(configure, tmp_path / "history", shape, 20, QUICK_TOPICS).isdisjoint(ALWAYS_EXERCISED)


@pytest.mark.quiet
def test_a_short_history_of_inserts_and_copies_keeps_every_promise(configure, tmp_path):
    how = {"make": insert_scenarios.InsertStage, "play": insert_scenarios.play_briefly}
    missed = exercise(configure, tmp_path / "history", ("tcp", 2, "2GiB", 19), 0, QUICK_TOPICS, **how)
    assert missed.isdisjoint([*ALWAYS_EXERCISED, "victims-die-at-once", "renewed-blocks-are-blank"])


@pytest.mark.quiet
def test_a_short_history_of_managers_that_forget_keeps_every_promise(configure, tmp_path):
    how = {"play": quorum_deck.play, "managers": 3}
    missed = exercise(configure, tmp_path / "history", ("tcp", 1, "384MiB", 18), 20, QUICK_TOPICS, **how)
    assert missed.isdisjoint([*ALWAYS_EXERCISED, "ban-outlives-wipe"])


@pytest.mark.long
@pytest.mark.parametrize("shape", LONG, ids=name)
def test_a_long_history_exercises_and_keeps_every_promise(configure, tmp_path, shape):
    needless = {"devices-fail-alone", "claims-move", "refusals-are-prompt"} if shape[1] == 1 else set()
    missed = exercise(configure, tmp_path / "history", shape, 300, make=scenarios.HurriedStage)
    missed &= set(all_promises([*BASIC_TOPICS, "reports"]))
    needless |= set() if RESERVES in shape else set(all_promises(["reserves"]))
    # Requests to defragment are seen only in the pool that has several segments on each device.
    rare = {"defragmenting-takes-nothing"} if shape[2] != "6GiB" else set()
    calm = {"reserves-stay-small", "reserves-yield"}  # the scenarios have the calm that these need
    assert missed - rare - calm == needless - calm


@pytest.mark.long
@pytest.mark.parametrize("shape", CHANGING, ids=name)
def test_a_pool_that_changes_keeps_every_promise(configure, tmp_path, shape):
    make = functools.partial(scenarios.WideStage, grows_by=shape[4])
    missed = exercise(configure, tmp_path / "history", shape, 240, make=make, play=copies.play_changes)
    wanted = set(all_promises(["membership", "quotas", "placed_offers", "cancelling"]))
    wanted -= {"oldest-across-devices"} if shape[1] + shape[4] == 1 else set()
    assert not missed.intersection([*ALWAYS_EXERCISED, *wanted, "longer-timeout-holds", "suspension-holds"])


@pytest.mark.long
@pytest.mark.parametrize("shape", TIGHT, ids=name)
def test_a_pool_short_of_memory_keeps_every_promise(configure, tmp_path, shape):
    make = functools.partial(scenarios.WideStage, budget=16 // shape[1])
    missed = exercise(configure, tmp_path / "history", shape, 90, make=make)
    assert not missed.intersection([*ALWAYS_EXERCISED, *all_promises(["budget"])])


@pytest.mark.long
@pytest.mark.parametrize("shape", BRIMFUL, ids=name)
def test_a_pool_at_the_brim_keeps_every_promise(configure, tmp_path, shape):
    how = {"make": scenarios.BrimStage, "play": scenarios.play_at_the_brim}
    missed = exercise(configure, tmp_path / "history", shape, 130, **how)
    # The tapes do not say which blocks a reserve has, so refusals are judged only without one.
    wanted = set(all_promises(["reserves" if RESERVES in shape else "brim"])) - {"reserves-yield"}
    assert not missed.intersection([*ALWAYS_EXERCISED, *wanted])


@pytest.mark.long
@pytest.mark.parametrize("shape", CROWDED, ids=name)
def test_long_silences_keep_every_promise(configure, tmp_path, shape):
    make = functools.partial(scenarios.WideStage, workers=1, pace=0.04)
    missed = exercise(
        configure, tmp_path / "history", shape, 0, hosts=8, make=make, play=scenarios.play_silences
    )
    crowds = ["blackouts-fence-nobody", "majorities-are-spared", "minorities-are-fenced"]
    assert not missed.intersection([*ALWAYS_EXERCISED, *crowds, "patience-ends", "grace-after-sigterm"])
    assert missed.isdisjoint(["silence-is-bounded", "late-beats-buy-time"])


@pytest.mark.long
@pytest.mark.parametrize("shape", LIMITED, ids=name)
def test_tenants_under_quotas_keep_every_promise(configure, tmp_path, shape):
    how = {"make": scenarios.TenantStage, "play": scenarios.play_under_quotas}
    missed = exercise(configure, tmp_path / "history", shape, 120, **how)
    wanted = set(all_promises(["tenants"])) - ({"quota-parts-move"} if shape[1] == 1 else set())
    assert not missed.intersection([*ALWAYS_EXERCISED, *wanted])


@pytest.mark.long
@pytest.mark.parametrize("shape", BULKY, ids=name)
def test_offers_of_several_requests_keep_every_promise(configure, tmp_path, shape):
    missed = exercise(configure, tmp_path / "history", shape, 120, QUICK_TOPICS, make=scenarios.BulkStage)
    gifts = ["hand-over-whole", "hand-over-arrives", "refused-give-keeps"]
    assert not missed.intersection(
        [*ALWAYS_EXERCISED, *gifts, "extent-arrives", "extent-as-offered", "add-repeats"]
    )


@pytest.mark.long
@pytest.mark.parametrize("shape", RECOVERING, ids=name)
def test_hard_recoveries_keep_every_promise(configure, tmp_path, shape):
    how = {"make": upkeep.RoomyStage, "play": upkeep.play_recoveries, "times": {"shutdown-frees-blocks": 3}}
    missed = exercise(configure, tmp_path / "history", shape, 40, **how)
    wanted = set(all_promises(["outages"])) - {"silence-is-bounded"} | {"values-outlive-the-keeper"}
    assert not missed.intersection([*ALWAYS_EXERCISED, *wanted])


@pytest.mark.long
@pytest.mark.parametrize("shape", MAINTAINED, ids=name)
def test_upkeep_under_load_keeps_every_promise(configure, tmp_path, shape):
    how = {"make": scenarios.WideStage, "play": functools.partial(upkeep.play_upkeep, dead=shape[4])}
    missed = exercise(configure, tmp_path / "history", shape, 60, **how)
    wanted = set(all_promises(["upkeep"])) - {"values-outlive-the-keeper"}
    assert not missed.intersection([*ALWAYS_EXERCISED, *wanted])


@pytest.mark.long
@pytest.mark.parametrize("shape", SHARED, ids=name)
def test_fair_shares_keep_every_promise(configure, tmp_path, shape):
    make = functools.partial(upkeep.ShareStage, habit=shape[4], weights=shape[5])
    missed = exercise(configure, tmp_path / "history", shape, 70, make=make, play=upkeep.play_shares)
    assert not missed.intersection(
        ["one-owner", "holder-keeps", "no-leak", *set(all_promises(["shares"])) - DUES]
    )


@pytest.mark.long
@pytest.mark.parametrize("shape", INSERTING, ids=name)
def test_inserts_into_a_full_pool_keep_every_promise(configure, tmp_path, shape):
    make = functools.partial(insert_scenarios.InsertStage, weights=shape[4])
    missed = exercise(
        configure, tmp_path / "history", shape, 50, make=make, play=insert_scenarios.play_inserts
    )
    wanted = set(all_promises(["inserts", "copies"])) - {"late-is-true"} | DUES | {"reserves-yield"}
    if shape[1] == 1:
        wanted -= {"inserts-pass-silent-devices", "drains-stop-takes", "takes-spare-late-claims"}
    assert not missed.intersection([*ALWAYS_EXERCISED, *wanted])


@pytest.mark.long
@pytest.mark.parametrize("shape", INSERTING, ids=name)
def test_brief_outages_under_full_caches_keep_every_promise(configure, tmp_path, shape):
    make = functools.partial(insert_scenarios.InsertStage, weights=shape[4])
    how = {"make": make, "play": insert_scenarios.play_brief_outages}
    missed = exercise(configure, tmp_path / "history", shape, 112, **how)
    assert not missed.intersection([*ALWAYS_EXERCISED, *all_promises(["brief_outages"])])


@pytest.mark.long
def test_recorders_that_are_started_by_hand(configure, tmp_path):
    """The commands for separate machines, here all on one."""
    cluster = configure(hosts=2, size="256MiB", devices=2, transport="tcp").start()
    record = [sys.executable, HERE / "record_history.py"]
    where = ["--dir", cluster.dir, "--out", tmp_path / "tapes", "--tenure", TENURE]
    parts = ["host --head 0 --cache", "host --head 1 --census --kill-every 3", "operator"]
    until = str(time.time() + 15)
    recorders = [subprocess.Popen([*record, *part.split(), *where, "--until", until]) for part in parts]
    try:
        time.sleep(5)
        start = time.time()
        cluster.agents[0].pause()
        time.sleep(5)
        cluster.agents[0].resume()
        fault = {"target": "agent", "kind": "pause", "head": 0, "start": start, "end": time.time()}
        assert [recorder.wait() for recorder in recorders] == [0, 0, 0]
    finally:
        for recorder in recorders:
            recorder.kill()
    for device in (0, 1):
        subprocess.run([*record, "log", *where, "--device", str(device)], check=True)

    (tmp_path / "by-hand.jsonl").write_text(json.dumps(fault))
    outcomes, report = check([tmp_path / "tapes"], [tmp_path / "by-hand.jsonl"], skew=0.02)
    assert not any(outcome.violations for outcome in outcomes.values()), report
    assert all(outcomes[name].exercised for name in [*ALWAYS_EXERCISED, "rejections-logged"]), report

    # Without the list, nothing explains the fence.
    done = run(sys.executable, HERE / "check_history.py", tmp_path / "tapes", "--skew", 0.02, check=False)
    assert done.returncode == 1
    assert "head 0 lost claims for no reason" in done.stdout
