"""A disk or a device returns with a policy that the others have lost or left behind."""

import contextlib
import json
import re
import shutil
import time

import pytest

from faults import dead, paused
from harness import wait_until, watch
from snapshots import Snapshot

pytestmark = pytest.mark.release_only


def have_one_policy(managers):
    files = [manager.disk / "policy.json" for manager in managers]
    return len({file.exists() and file.read_text() for file in files}) == 1


def is_saved(done):
    print(done.stderr)
    return done.stderr.rstrip().endswith("the managers will finish it.")


def is_live(cluster, head):
    done = cluster.tenure("status", "--json", check=False)
    return done.stdout and json.loads(done.stdout)["hosts"][head]["state"] == "live"


def test_a_ban_holds_on_a_device_whose_snapshot_was_made_as_most_agents_paused(configure, tmp_path):
    cluster = configure(hosts=3, size="16MiB", managers=2)
    cluster.set_config("device", 0, log_size="4MiB")
    cluster.start().tenure("silence", "60s")
    device, restored, away = cluster.devices[0], cluster.managers[0], cluster.managers[1]
    time.sleep(1)  # so that each agent has a milestone
    with contextlib.ExitStack() as out_of_reach:
        with paused(*cluster.agents[1:]):
            with paused(device, restored):
                snapshot = Snapshot(device)
                shutil.copytree(restored.disk, tmp_path / "manager")
            for command in ("ban", "unban") * 2:
                cluster.tenure(command, 0, "--timeout", "60s")
            wait_until(lambda: have_one_policy(cluster.managers))
            out_of_reach.enter_context(paused(away, cluster.agents[0]))
            with dead(device, restored):
                snapshot.put_back()
                restored.wipe_disk()
                shutil.copytree(tmp_path / "manager", restored.disk)
        wait_until(lambda: cluster.tenure("status", check=False).stdout)
        ban = cluster.tenure("ban", 0, "--timeout", "5s", check=False)
    lifted = watch(lambda: is_live(cluster, 0), 8)
    assert not (ban.returncode == 0 and lifted), "a complete ban was lost"


@pytest.mark.parametrize("told", ["d0 m0 h0 h1", "m0 h0 h1", "m0 h1"])
def test_a_removed_device_that_never_restarted_lifts_no_ban(start_rack, told):
    rack = start_rack(hosts=2, devices=2, managers=3)
    others = ("m0", "m1", "m2", "h0", "h1")
    for name in others:  # so that no request of theirs waits at the paused device
        rack.daemons[name].stop()
    with paused(rack.daemons["d1"]):
        for name in others:
            rack.start(name)
        wait_until(
            lambda: json.loads(rack.tenure("unban", "h1", "--json", "--timeout", "3s", check=False).stdout)[
                "recorded"
            ],
            timeout=60,
        )
        rack.daemons["m1"].kill()  # so it misses the new cluster.toml
        rack.tenure("device", "remove", 1, "--force")
        for name in told.split():
            rack.install(name)
        rack.tenure("ban", "h1", "--timeout", "60s")
        rack.daemons["m0"].kill()
        rack.daemons["m2"].kill()
        rack.power_off("d0")
        if "h0" not in told:
            rack.daemons["h0"].kill()  # so it forgets what device 0 has told it
    rack.start("d0")
    if "h0" not in told:
        rack.start("h0")
    rack.start("m1")
    assert not watch(lambda: rack.state_of(1) == "live", 8), "the banned host was admitted"
    rack.start("m0")
    rack.start("m2")
    rack.wait_live(0)
    assert rack.state_of(1) == "banned"


def test_new_memory_needs_no_absent_manager_once_a_host_is_back_on_the_other_device(start_rack):
    rack = start_rack(hosts=1, devices=2, managers=2)
    rack.daemons["m1"].kill()
    rack.daemons["h0"].kill()
    wait_until(lambda: rack.state_of(0) == "stalled", timeout=60)
    rack.power_off("d0")
    rack.start("d0")
    rack.start("h0")
    wait_until(lambda: rack.status()["devices"][0]["state"] == "serving", timeout=60)


def test_a_ban_outranks_300_earlier_changes_that_only_a_stopped_manager_has(configure):
    cluster = configure(devices=2, managers=3).start()
    away, file = cluster.managers[2], cluster.managers[2].disk / "policy.json"
    for command in ("ban", "unban"):
        cluster.tenure(command, 1, "--timeout", "60s")
    wait_until(lambda: have_one_policy(cluster.managers))
    # As 300 more would leave it, had all managers saved their counters, and only this one their settings.
    policy = json.loads(file.read_text())
    floor = policy["pool"]["counter_floor"]
    with dead(away):
        floor["counter"] += 300
        file.write_text(json.dumps(policy))
    others = [manager.disk / "policy.json" for manager in cluster.managers[:2]]
    wait_until(lambda: all(json.loads(each.read_text())["pool"]["counter_floor"] == floor for each in others))
    with dead(away):
        policy["heads"][0]["banned"]["counter"] = floor["counter"]
        file.write_text(json.dumps(policy))
        with dead(cluster.devices[0]):
            cluster.devices[0].wipe_memory()
        cluster.wait_attached()
        cluster.tenure("ban", 1, "--timeout", "60s")
    assert not watch(lambda: is_live(cluster, 1), 5), "a complete ban was lost"
    wait_until(lambda: json.loads(file.read_text())["heads"][0]["banned"]["value"] == 1)


def test_a_ban_waits_for_the_managers_and_outranks_changes_that_the_devices_have_lost(configure):
    cluster = configure(devices=2, managers=3).start()
    with dead(cluster.devices[1]):
        for command in ("ban", "unban") * 2:
            # It cannot be complete, so it runs for all of its timeout.
            tries = (cluster.tenure(command, 1, "--timeout", f"{s}s", check=False) for s in (2, 8, 50))
            assert any(map(is_saved, tries))
        cluster.managers[2].kill()
        cluster.managers[1].pause()
        cluster.managers[0].pause()
        cluster.devices[0].kill()
        cluster.devices[0].wipe_memory()
    cluster.devices[0].start()
    assert cluster.tenure("ban", 1, "--timeout", "2s", check=False).returncode == 1
    cluster.managers[0].resume()
    cluster.managers[1].resume()
    cluster.tenure("ban", 1, "--timeout", "60s")
    cluster.managers[2].start()
    assert not watch(lambda: is_live(cluster, 1), 5), "a complete ban was lost"


def test_a_ban_holds_when_the_first_manager_goes_back_to_before_the_pool_had_three(configure, tmp_path):
    cluster = configure(managers=3)
    device, first = cluster.devices[0], cluster.managers[0]
    file, backup = cluster.dir / "cluster.toml", tmp_path / "backup"
    three = file.read_text()
    file.write_text(re.sub(r"(\[\[manager]]\n.*\n)(\s*\[\[manager]]\n.*\n)+", r"\1", three))
    for daemon in (device, first, *cluster.agents):
        daemon.start()
    cluster.wait_attached()
    with dead(first):
        shutil.copytree(first.disk, backup / first.disk.relative_to(cluster.dir))
    (backup / "cluster.toml").write_text(f'runtime = "{cluster.runtime}"\n{file.read_text()}')
    (backup / "keys").symlink_to(cluster.dir / "keys")
    draft = file.with_suffix(".new")  # the first manager is starting, and would exit on an empty file
    draft.write_text(three)
    draft.replace(file)
    for manager in cluster.managers[1:]:
        manager.start()
    wait_until(lambda: cluster.tenure("health", check=False).returncode == 0)
    cluster.tenure("ban", 1, "--timeout", "60s")

    with dead(*cluster.managers[1:]):
        with dead(first, device):
            device.wipe_memory()
            first.argv[first.argv.index("--dir") + 1] = backup
        assert not watch(lambda: is_live(cluster, 1), 8), "a complete ban was lost"
    (backup / "cluster.toml").write_text(f'runtime = "{cluster.runtime}"\n{three}')
    cluster.wait_attached(0)
    assert cluster.host(1)["state"] == "banned"


def test_a_returning_disk_repeats_no_fence_of_a_host_that_was_once_replaced(configure, tmp_path):
    cluster = configure().start()
    device, manager = cluster.devices[0], cluster.managers[0]
    with dead(cluster.agents[0]):
        cluster.tenure("host", "replace", 0)
    cluster.wait_attached()
    with dead(manager):
        shutil.copytree(manager.disk, tmp_path / "backup")
    cluster.tenure("fence", 0)
    cluster.tenure("quota", 1, "1GiB", "--timeout", "60s")
    with dead(manager, device):
        device.wipe_memory()
        shutil.move(manager.disk, tmp_path / "real")
        shutil.move(tmp_path / "backup", manager.disk)
    cluster.wait_attached()
    with dead(manager):
        manager.wipe_disk()
        shutil.move(tmp_path / "real", manager.disk)
    assert not watch(lambda: cluster.host(0)["last_fence"], 3), "a healthy host was fenced"
