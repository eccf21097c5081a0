"""No command answers for the pool from a server that is unnamed, or has not caught up."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults import dead
from harness import TENURE, kept_claim, run, wait_until
from monitoring import address, get, wait_ready
from releases import V0_5_1, build


def await_state(rack, state):
    wait_until(lambda: rack.status().get("devices", [{}])[0].get("state") == state)


def assert_none_answers(rack, state, block):
    await_state(rack, state)
    questions = [f"who {block}", "check", "audit", "events", "log", "extent list", "host drain h0 --wait 1s"]
    questions += [
        f"extent release --host h0 --range {block}-{block}",
        "extent add --host h0 --tag t --size 2MiB",
        "status",
        "status --json",
    ]
    with ThreadPoolExecutor(len(questions)) as pool:
        answers = pool.map(lambda words: rack.tenure(*words.split(), check=False), questions)
    done = dict(zip(questions, answers, strict=True))
    assert {words: each.returncode for words, each in done.items()} == dict.fromkeys(questions, 1)
    assert ("is not sure" if state == "waiting" else "is unknown") in done[questions[0]].stdout
    assert "0 B free" not in done["status"].stdout
    status = rack.status()
    assert (status["left_out"], status["free"], status["hosts"][0]["state"]) == ([0], 0, "unknown")
    assert status["unreachable"] == []


def start_spare(rack, new):
    """Starts a second server for device 0, which the admin folder and the manager take for it."""
    old = rack.status()["devices"][0]["address"]
    shutil.copytree(rack.folder_for("d0"), rack.top / "spare", dirs_exist_ok=True)
    for name in ("admin", "spare", "m0"):
        file = rack.top / name / "cluster.toml"
        file.write_text(file.read_text().replace(old, new.config["device"][0]["address"]))
    rack.run("spare", "pool")
    return old


@pytest.mark.release_only
def test_an_unnamed_server_is_not_believed(start_rack, configure):
    rack = start_rack()
    claim = kept_claim(rack.connect("h0"))
    start_spare(rack, configure())
    assert_none_answers(rack, "unnamed", claim.blocks[0])


@pytest.mark.release_only
def test_a_log_that_was_copied_for_a_move_is_not_called_whole(start_rack, configure):
    rack = start_rack()
    with dead(rack.daemons["d0"]):
        shutil.copytree(rack.top / "d0/device-0", rack.top / "spare/device-0")
    rack.tenure("fence", "h0")
    old = start_spare(rack, configure())
    await_state(rack, "unnamed")
    previous = build(V0_5_1) / "bin/tenure"
    run(previous, "device", "move", "0", "--from", old, "--timeout", "60s", "--dir", rack.admin)
    await_state(rack, "serving")
    done = rack.tenure("events", "--since", "1h", check=False)
    assert (done.returncode, "last records may be missing" in done.stderr) == (1, True)


@pytest.mark.release_only
def test_a_server_that_waits_for_the_managers_is_not_believed(start_rack):
    rack = start_rack()
    claim = kept_claim(rack.connect("h0"))
    with dead(rack.daemons["m0"]):
        rack.daemons["d0"].restart()
        assert_none_answers(rack, "waiting", claim.blocks[0])


def test_the_metrics_leave_out_a_server_that_waits(configure):
    cluster = configure(devices=2, size="2GiB", managers=3).start()
    manager = wait_ready(address(cluster, "manager"))
    with dead(cluster.managers[1]), dead(cluster.managers[2]):
        cluster.devices[1].restart()
        wait_until(lambda: cluster.status()["devices"][1]["state"] == "waiting")
        assert 'tenure_pool_blocks{state="free"} 512\n' in get(manager, "/metrics")[1]


def test_who_reads_a_saved_log_with_no_key(configure, tmp_path):
    cluster = configure().start()
    with cluster.connect(0, name="llama") as worker:
        block = worker.claim(1, timeout=30).blocks[0]
    cluster.devices[0].stop()
    shutil.copytree(cluster.devices[0].disk, tmp_path / "saved/device-0")
    shutil.copy(cluster.dir / "cluster.toml", tmp_path / "saved")
    done = run(TENURE, "who", block, "--dir", tmp_path / "saved", check=False)
    assert (done.returncode, "is unknown" in done.stdout, "llama" in done.stdout) == (1, True, True)
