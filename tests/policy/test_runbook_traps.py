"""Steps of the runbook, taken while a machine is away, that must leave the pool serving."""

import json
import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults import dead
from harness import command, is_kept, kept_claim, wait_until, watch
from racks import reach_step_2, rotate_to_the_end


def health(pool):
    return pool.tenure("health", check=False).stdout


def serves(rack):
    return rack.status().get("devices", [{}])[0].get("state") == "serving"


def test_a_rotation_names_no_restart_that_the_managers_could_not_confirm(start_rack):
    rack = start_rack(hosts=1, devices=1, managers=3)
    claim = kept_claim(rack.connect("h0"))

    def rotate_without(*managers):
        with dead(*(rack.daemons[f"m{index}"] for index in managers)):
            wait_until(lambda: health(rack).count("has not been heard") == len(managers))
            done = rack.tenure("keys", "rotate", "--json", check=False)
        assert done.returncode == 1
        assert all(f"tenure-manager@{index}," in done.stdout + done.stderr for index in managers)
        return done

    assert "nothing was changed" in rotate_without(2).stderr
    reach_step_2(rack, "m0", "m1", "m2", "h0")
    assert json.loads(rotate_without(2).stdout)["restart"] == []
    rack.renew("m0", "m1", "m2", "h0")
    rack.asks_for(3, "d0")
    assert json.loads(rotate_without(1, 2).stdout)["restart"] == []
    rotate_to_the_end(rack)
    assert serves(rack) and is_kept(claim)


def test_a_device_whose_address_was_edited_serves_after_a_reboot(start_rack):
    rack = start_rack(hosts=1, devices=1, managers=1)
    policy = rack.top / "m0/manager-0/policy.json"
    rack.tenure("silence", "5s")
    before = json.loads(policy.read_text())["devices"]
    for name in ("admin", *rack.names):
        file = rack.top / name / "cluster.toml"
        file.write_text(file.read_text().replace('address = "127.0.0.1:', 'address = "localhost:'))
    wait_until(
        lambda: json.loads(policy.read_text())["devices"] != before, what="the server has its new name"
    )
    rack.power_off("d0")
    rack.daemons["d0"].start()
    wait_until(lambda: serves(rack))


def test_a_dead_device_can_be_removed_after_a_power_cut_with_one_manager(start_rack):
    rack = start_rack(hosts=1, devices=2, managers=1)
    rack.tenure("ban", "h0")
    for name in ("m0", "d0", "d1"):
        rack.power_off(name)
    rack.start("d0")
    rack.start("m0")
    wait_until(lambda: "until it has read device 1" in health(rack))
    rack.tenure("device", "remove", 1, "--force")
    wait_until(lambda: serves(rack))
    assert rack.state_of(0) == "banned"


def test_a_removal_that_was_not_saved_can_be_run_again_and_spares_the_last_device(configure, tmp_path):
    cluster = configure(hosts=1, devices=2).start()
    shutil.copytree(cluster.dir / "keys", tmp_path / "copy/keys")
    shutil.copy(cluster.dir / "cluster.toml", tmp_path / "copy")
    with dead(*cluster.managers), ThreadPoolExecutor() as threads:
        first = threads.submit(cluster.tenure, "device", "remove", 1, check=False)
        wait_until(lambda: cluster.status()["devices"][1]["state"] != "serving")
        assert "no other device" in command(tmp_path / "copy", "device", "remove", 0, check=False).stderr
        assert "run the command again" in first.result().stderr
    cluster.tenure("device", "remove", 1)
    assert cluster.status()["devices"][0]["state"] == "serving"


def test_a_devices_drain_outlasts_a_rotation(start_rack):
    rack = start_rack(hosts=1, devices=1, managers=1)
    claim = kept_claim(rack.connect("h0"))
    with ThreadPoolExecutor() as threads:
        drain = threads.submit(rack.tenure, "device", "drain", 0, "--wait", "100s")
        wait_until(lambda: not serves(rack))
        rotate_to_the_end(rack)
        claim.release()
        drain.result()


@pytest.mark.release_only
def test_a_rotation_under_up_keeps_the_quorum_with_one_of_five_managers_away(configure):
    cluster = configure(hosts=1, managers=5).up()
    away = cluster.status()["managers"][4]["pid"]
    cluster.tenure("silence", "60s")
    os.kill(away, signal.SIGSTOP)
    try:
        wait_until(lambda: "Manager 4 has not been heard" in health(cluster))
        cluster.tenure("keys", "rotate")
        cluster.tenure("silence", "50s")
    finally:
        os.kill(away, signal.SIGCONT)


def test_a_replacement_that_begins_in_a_devices_restart_ends_the_drain(start_rack):
    rack = start_rack(hosts=1, devices=1, managers=1)
    rack.tenure("host", "drain", "h0")
    with ThreadPoolExecutor() as threads, dead(rack.daemons["d0"]):
        replacing = threads.submit(rack.tenure, "host", "replace", "h0", check=False)
        assert not watch(replacing.done, 1.5)
    assert (replacing.result().returncode, rack.status()["hosts"][0]["quota"]) in [(0, None), (1, 0)]


def test_a_manager_is_ready_again_once_its_disk_is_back(configure, tmp_path):
    cluster = configure().start()
    manager, volume = cluster.managers[0], tmp_path / "volume"
    cluster.tenure("silence", "5s")
    with dead(manager):
        shutil.move(manager.disk, volume)
        manager.disk.symlink_to(volume)
    cluster.tenure("silence", "6s")
    volume.rename(tmp_path / "away")
    wait_until(lambda: "cannot save the policy" in health(cluster))
    (tmp_path / "away").rename(volume)
    wait_until(lambda: "cannot save the policy" not in health(cluster))


def test_a_rotation_does_not_say_to_start_a_manager_that_runs(start_rack):
    rack = start_rack(hosts=1, devices=2, managers=3)
    for name in "m1", "m2":
        rack.daemons[name].stop()
        file = rack.top / name / "cluster.toml"
        whole = file.read_text()
        file.write_text(whole[: whole.rindex("[[device]]")] + whole[whole.index("[[manager]]") :])
        rack.start(name)
    rack.renew("d1")

    def advice():
        return rack.tenure("keys", "rotate", check=False).stderr

    wait_until(
        lambda: "ready. Running, but not ready for it: tenure-manager@1, tenure-manager@2." in advice()
    )
