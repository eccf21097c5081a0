"""`tenure host` and `tenure device` check before they change, and exit with 0 only for what happened."""

import shutil
import subprocess

import pytest

import tenure
from harness import TENURE, native_env, wait_until
from test_membership import files_of
from test_up_spares_claims import is_kept, kept_claim


def drop_last_host(rack):
    file = rack.admin / "cluster.toml"
    file.write_text(file.read_text().rpartition("[[host]]")[0])


def test_the_head_of_a_host_that_was_edited_away_is_not_given_out(start_rack):
    rack = start_rack(hosts=2)
    rack.power_off("h1")
    rack.tenure("fence", "h1")
    drop_last_host(rack)
    assert "out of date" in rack.tenure("host", "add", "h2", check=False).stderr


def test_a_head_that_is_used_again_gets_a_key_that_no_machine_has(start_rack):
    rack = start_rack(hosts=2)
    rack.power_off("h1")
    rack.tenure("host", "replace", "h1")
    rack.install("h1")
    rack.tenure("ban", "h1")
    drop_last_host(rack)
    rack.tenure("host", "add", "h2")
    rack.start("h2", 1)
    with tenure.connect(rack.top / "h2", head=1, timeout=60) as worker:
        claim = kept_claim(worker)
        rack.start("h1")
        wait_until(lambda: "cannot attach" in rack.daemons["h1"].said())
        assert is_kept(claim)


@pytest.mark.parametrize(
    "command", [("host", "add", "h1"), ("device", "add", "--size=1GiB", "--address=127.0.0.2:9")]
)
def test_nothing_is_added_unforced_while_no_device_answers(start_rack, command):
    rack = start_rack()
    rack.daemons["d0"].stop()
    before = files_of(rack.admin)
    assert "--force" in rack.tenure(*command, check=False).stderr
    assert files_of(rack.admin) == before


def test_host_remove_spares_a_claim_that_is_granted_while_it_looks(configure):
    cluster = configure(devices=2).start()
    worker = cluster.connect(1)

    def looks():
        return sum(record["actor"] == "operator" for record in cluster.log("--device", 0))

    before = looks()
    cluster.devices[1].pause()
    argv = [TENURE, "host", "remove", "1", "--dir", cluster.dir]
    with subprocess.Popen(argv, env=native_env()) as removing:
        # Once the command has read device 0, it waits for the other.
        wait_until(lambda: looks() > before)
        claim = kept_claim(worker)
        cluster.devices[1].resume()
    assert removing.returncode == 1
    assert is_kept(claim)
    assert worker.claim(blocks=1, wait=True, timeout=30).release()


def test_a_drain_that_no_manager_has_saved_is_a_failure(configure):
    cluster = configure(devices=2).start()
    cluster.managers[0].kill()
    done = cluster.tenure("device", "drain", 1, check=False)
    assert (done.returncode, "No manager has saved it" in done.stderr) == (1, True)


@pytest.mark.parametrize("force", [[], ["--force"]])
def test_a_device_is_not_removed_while_no_other_answers(configure, force):
    cluster = configure(devices=2).start()
    cluster.devices[0].kill()
    before = cluster.config
    assert "no other device" in cluster.tenure("device", "remove", 1, *force, check=False).stderr
    assert cluster.config == before
    assert cluster.status()["devices"][1]["state"] == "serving"


def test_half_a_removal_can_only_be_finished(configure):
    cluster = configure(devices=2).start()
    file = cluster.dir / "cluster.toml"
    before = file.read_text()
    cluster.tenure("device", "remove", 1)
    file.write_text(before)  # as if the command had been interrupted
    for command in ("undrain", "drain"):
        assert "tenure device remove 1" in cluster.tenure("device", command, 1, check=False).stderr
    assert "tenure device remove 1" in cluster.tenure("health", check=False).stdout
    cluster.tenure("device", "remove", 1)
    assert cluster.config["device"][1]["removed"]


def test_replacing_a_banned_host_says_that_the_ban_stands(configure):
    cluster = configure().up()
    cluster.tenure("ban", 1)
    said = cluster.tenure("host", "replace", 1).stdout
    assert ("tenure unban host-1" in said, "It is running" in said) == (True, False)


def test_adding_and_removing_a_host_says_that_the_managers_need_the_file(start_rack):
    rack = start_rack()
    for verb in ("add", "remove"):
        assert "cluster.toml to the managers" in rack.tenure("host", verb, "h1").stdout


def test_a_removed_device_has_no_share_of_its_machines_memory(configure):
    cluster = configure(size="2TiB", devices=2).start()

    def budget():
        return cluster.status()["devices"][0]["backing_budget"]

    shared = budget()
    if shared > 0.8 * shutil.disk_usage(cluster.runtime).free:
        pytest.skip("the tmpfs is what limits the budget")
    cluster.tenure("device", "remove", 1)
    cluster.devices[0].restart()
    wait_until(lambda: cluster.tenure("status", check=False).returncode == 0)
    wait_until(lambda: budget() > 1.1 * shared)


def test_a_log_size_that_the_device_would_refuse_is_refused_at_once(configure):
    cluster = configure()
    before = (cluster.dir / "cluster.toml").read_text()
    cluster.set_config("device", 0, log_size="2MiB")
    done = cluster.tenure("status", check=False)
    (cluster.dir / "cluster.toml").write_text(before)
    assert (done.returncode, "4 MiB" in done.stderr) == (2, True)
