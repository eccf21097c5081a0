"""`tenure host` and `tenure device` check before they change, and exit with 0 only for what happened."""

import contextlib
import os
import re
import shutil
import signal
import struct
import subprocess

import pytest

import tenure
from faults import dead
from harness import BLOCK, TENURE, files_of, is_kept, is_running, kept_claim, native_env, wait_until, watch
from monitoring import elsewhere
from remote import pause
from supervised import end_supervisor, pids, supervisor_of
from wiretap import Trap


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


@contextlib.contextmanager
def started(folder, *arguments):
    argv = [TENURE, *arguments, "--dir", folder]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, text=True, env=native_env()) as command:
        try:
            yield command
        finally:
            command.kill()


def test_a_removal_spares_a_claim_that_another_folders_command_would_let_in(tapped, tmp_path):
    cluster, tap = tapped()
    worker, other = cluster.connect(1), elsewhere(cluster, tmp_path / "other", "managers.key")
    first_floor = struct.pack("<QQ", 0, 1 << 16)
    revocation = Trap(lambda link, frame: link.role == "manager" and frame[16:] == first_floor, 0, 0)
    tap.traps.append(revocation)
    with started(cluster.dir, "host", "remove", "1") as removal:
        revocation.wait()
        pause(removal.pid)
        for done in (other("quota", 1, "none"), cluster.tenure("quota", 1, "none", check=False)):
            assert (done.returncode, "is being removed" in done.stderr) == (1, True)
        with pytest.raises(tenure.Refused):
            worker.claim(1, timeout=30)
        revocation.let_go()


def interrupt_a_removal(cluster, kind):
    """Kills `tenure KIND remove 1` once it has drained, as it waits for a manager's disk."""
    with dead(cluster.managers[0]), started(cluster.dir, kind, "remove", "1") as removal:
        wait_until(lambda: is_drained(cluster), timeout=60)
        assert removal.poll() is None


def is_drained(cluster):
    status = cluster.status()
    return status["hosts"][1]["quota"] == 0 or status["devices"][1]["state"] == "draining"


@pytest.mark.parametrize(
    ("kind", "refused"),
    [
        ("host", ["host drain 1", "host replace 1", "quota 1 none"]),
        ("device", ["device drain 1", "device undrain 1"]),
    ],
)
def test_the_drain_of_a_removal_ends_only_by_force_or_by_that_removal(configure, kind, refused):
    cluster = configure(devices=2).start()
    interrupt_a_removal(cluster, kind)
    for words in refused:
        assert f"`tenure {kind} remove 1`" in cluster.tenure(*words.split(), check=False).stderr
    assert is_drained(cluster)
    cluster.tenure(*refused[-1].split(), "--force")
    assert not is_drained(cluster)
    interrupt_a_removal(cluster, kind)
    cluster.tenure(kind, "remove", 1)


@pytest.mark.release_only
def test_a_drain_waits_for_a_device_that_restarts(configure):
    cluster = configure().start()
    claim = cluster.connect(0).claim(4)
    with started(cluster.dir, "host", "drain", "0", "--wait", "120s") as drain:
        wait_until(lambda: cluster.host(0)["quota"] == 0)
        cluster.tenure("silence", "--suspend", "1h")  # so the drain, which began earlier, has been saved too
        cluster.devices[0].stop()
        assert not watch(lambda: drain.poll() is not None, 7)
        cluster.devices[0].start()
        assert claim.release(timeout=30)
        assert "It is drained" in drain.communicate(timeout=60)[0]


@pytest.mark.release_only
@pytest.mark.parametrize("kind", ["host", "device"])
def test_a_drain_is_completed_for_a_device_that_was_away_when_it_began(configure, kind):
    cluster = configure(devices=2).start()
    cluster.tenure("silence", "--suspend", "1h")
    cluster.devices[0].stop()
    with started(cluster.dir, kind, "drain", "1", "--wait", "120s") as drain:
        assert not watch(lambda: drain.poll() is not None, 7)
        cluster.devices[0].start()
        assert drain.wait(timeout=120) == 0


@pytest.mark.release_only
def test_a_drain_asks_again_a_holder_that_had_no_room_for_a_request(configure):
    cluster = configure().start()
    worker, fabric = cluster.connect(0), tenure.Fabric(cluster.dir)
    first, last = sorted(worker.claim_many([1, 1]), key=lambda claim: claim.blocks)
    with pytest.raises(tenure.Unavailable, match="too many"):
        while True:
            fabric.release(0, range=range(first.blocks[0], first.blocks[0] + 1), lifetime=10)
    requests = worker.release_requests()
    with started(cluster.dir, "device", "drain", "0", "--wait", "120s") as drain:
        wait_until(lambda: (asked := requests.get(1)) and last.blocks[0] in asked.blocks, timeout=60)
        assert worker.release_many([first, last]) == 2
        assert drain.wait(timeout=120) == 0


def test_replacing_a_host_keeps_the_comment_on_its_name(configure):
    cluster = configure().start()
    file = cluster.dir / "cluster.toml"
    file.write_text(file.read_text().replace("head = 1\n", 'head = 1\nname = "last"  # rack 4, "top"\n'))
    cluster.tenure("host", "replace", 1, "--name", "next")
    assert 'name = "next"  # rack 4, "top"\n' in file.read_text()


def test_up_starts_the_next_host_of_a_head_that_it_never_saw_free(configure):
    cluster = configure().up()
    supervisor, agent = supervisor_of(cluster), pids(cluster)[-1]
    pause(supervisor)
    try:
        cluster.tenure("host", "remove", 1)
        text = (cluster.dir / "cluster.toml").read_text()
        with started(cluster.dir, "host", "add", "next") as add:
            wait_until(lambda: (cluster.dir / "cluster.toml").read_text() != text)
            os.kill(supervisor, signal.SIGCONT)
            assert add.wait(timeout=120) == 0
    finally:
        os.kill(supervisor, signal.SIGCONT)
    assert not is_running(agent)


def test_a_manager_that_lacks_an_added_host_is_named(start_rack):
    rack = start_rack()
    rack.tenure("host", "add", "h1")
    rack.start("h1")
    wait_until(
        lambda: "Manager 0 is not ready: its cluster.toml lacks" in rack.tenure("health", check=False).stdout
    )
    rack.install("m0")
    for folder in ("admin", "d0"):  # a device's file need not list the host
        wait_until(lambda at=folder: rack.tenure("health", at=at, check=False).returncode == 0)


def test_an_admin_folder_that_lacks_a_live_host_is_named_and_changes_nothing(start_rack, configure):
    rack = start_rack(hosts=2, devices=2)
    unused = configure().config["device"][0]["address"]
    drop_last_host(rack)
    before = files_of(rack.admin)
    assert "Host 1 is in the pool, but not in" in rack.tenure("health", check=False).stdout
    for words in (
        f"device add --size=1GiB --address={unused}",
        "device remove 1",
        "host add h2 --head 2",
        "host replace h0",
        "host remove h0",
    ):
        assert "out of date" in rack.tenure(*words.split(), check=False).stderr
    assert files_of(rack.admin) == before


def test_a_manager_with_a_wrong_address_for_one_device_is_named(start_rack, configure):
    rack = start_rack(devices=2, managers=2)
    file, unused = rack.top / "m1" / "cluster.toml", configure().config["device"][0]["address"]
    file.write_text(re.sub(r'address = ".*"', f'address = "{unused}"', file.read_text(), count=1))
    wait_until(lambda: "Manager 1 does not reach device 0" in rack.tenure("health", check=False).stdout)
    rack.install("m1")
    wait_until(lambda: rack.tenure("health", check=False).returncode == 0)


def test_an_added_device_does_not_raise_its_machines_memory_budget(configure):
    cluster = configure(hosts=1, size="1TiB").overcommit(False).up()

    def budget():
        return sum(device["backing_budget"] for device in cluster.status()["devices"])

    alone = budget()
    if alone >= 1 << 40:
        pytest.skip("the device's size is what limits the budget")
    cluster.tenure("device", "add", "--size", "1TiB")
    wait_until(lambda: budget() <= 1.05 * alone)


def test_a_budget_that_falls_below_what_is_used_loses_nothing(configure):
    cluster = configure().start()
    worker = cluster.connect(0)
    claim, fresh = worker.claim(8), worker.claim(1)
    claim.write(0, b"kept" * (2 * BLOCK), timeout=60)
    cluster.overcommit().set_config("device", 0, memory_budget="4MiB")
    wait_until(lambda: cluster.status()["devices"][0]["backing_budget"] == 2 * BLOCK)
    with pytest.raises(tenure.Unavailable):
        fresh.write(0, b"x" * BLOCK, timeout=30)
    assert is_kept(claim)
    assert claim.release(timeout=30)
    fresh.write(0, b"x" * BLOCK, timeout=30)


def floors_in(policy):
    return re.findall(r'"key_floor":[^}]*', policy)


def test_an_interrupted_add_on_a_used_head_can_be_repeated(start_rack):
    rack = start_rack(hosts=2, devices=2)
    rack.power_off("h1")
    rack.tenure("fence", "h1", "--timeout", "60s")
    rack.tenure("host", "remove", "h1")
    saved = rack.top / "m0" / "manager-0" / "policy.json"
    before = saved.read_text()
    rack.daemons["d1"].stop()  # so that the command waits after its revocation
    with started(rack.admin, "host", "add", "h2"):
        wait_until(lambda: floors_in(saved.read_text()) != floors_in(before), timeout=60)
    rack.start("d1")
    wait_until(lambda: "Added h3" in rack.tenure("host", "add", "h3", check=False).stdout, timeout=60)


@pytest.mark.release_only
@pytest.mark.heavy
def test_up_starts_a_pool_whose_file_lacks_a_removal_so_that_it_can_be_finished(configure):
    cluster = configure(devices=2, hosts=32).up()  # a few could all attach before they hear of the removal
    file = cluster.dir / "cluster.toml"
    before = file.read_text()
    cluster.tenure("device", "remove", 1)
    end_supervisor(cluster, signal.SIGTERM)
    file.write_text(before)  # as if the command had been interrupted
    cluster.up().tenure("device", "remove", 1)
    assert is_kept(kept_claim(cluster.connect(0)))


@pytest.mark.parametrize(("kind", "undo"), [("device", "device undrain 0"), ("host", "quota 0 none")])
def test_a_drain_that_another_command_ends_is_a_failure(configure, kind, undo):
    cluster = configure().start()
    worker = cluster.connect(0)
    claim = kept_claim(worker)
    with started(cluster.dir, kind, "drain", "0", "--wait", "120s") as drain:
        wait_until(
            lambda: cluster.status()["devices"][0]["state"] == "draining" or cluster.host(0)["quota"] == 0
        )
        # An order that is still being repeated may override the first try.
        wait_until(
            lambda: cluster.tenure(*undo.split(), check=False) and drain.poll() is not None, timeout=60
        )
        assert drain.returncode == 1
    assert is_kept(claim)


@pytest.mark.release_only
def test_a_drain_takes_no_loss_of_memory_for_an_undrain(configure):
    cluster = configure().start()
    worker, device = cluster.connect(0), cluster.devices[0]
    claim, requests = worker.claim(1), worker.release_requests()
    with started(cluster.dir, "device", "drain", "0", "--wait", "120s") as drain:
        assert requests.get(60).blocks == claim.blocks
        cluster.managers[0].kill()
        device.kill()
        device.wipe_memory()
        device.start()
        assert drain.wait(timeout=60) == 0


@pytest.mark.release_only
def test_a_drain_that_waits_for_another_device_does_not_override_an_undrain(configure):
    cluster = configure(devices=2).start()
    cluster.tenure("silence", "--suspend", "1h")
    cluster.devices[0].stop()
    worker = cluster.connect(0)
    claim, requests = worker.claim(1, timeout=30), worker.release_requests()
    with started(cluster.dir, "device", "drain", "1", "--wait", "120s") as drain:
        wait_until(lambda: requests.get(1), timeout=60)  # so the first order has given up
        claim.release()
        assert not watch(lambda: drain.poll() is not None, 1)
        with started(cluster.dir, "device", "undrain", "1"):  # it is ended, or it would insist in its turn
            wait_until(lambda: cluster.status()["devices"][1]["state"] == "serving", timeout=60)
        assert drain.wait(timeout=60) == 1
        assert cluster.status()["devices"][1]["state"] == "serving"
