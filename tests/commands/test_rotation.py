"""`tenure keys rotate` goes by what the devices say, whatever has become of the admin folder."""

import contextlib
import os
import re
import shutil
import socket
import tempfile
import threading
from pathlib import Path

import pytest

from faults import dead
from harness import ROOT, TENURE, files_of, is_kept, kept_claim, run, wait_until
from racks import reach_step_2, rotate_to_the_end


def test_a_leak_check_with_the_new_key_is_not_taken_for_the_agent(start_rack):
    rack = start_rack()
    reach_step_2(rack, "m0", "h0")
    rack.renew("m0")
    rack.asks_for(2, "h0")
    rack.tenure("check", "--head", "h0")
    assert rack.rotate() == (2, ["h0"])


def return_with_the_old_key(rack):
    """Host 0 is off through step 2, and boots once the device is due for its last restart."""
    reach_step_2(rack, "m0", "h0")
    rack.power_off("h0")
    rack.renew("m0")
    rack.tenure("fence", "h0")
    rack.asks_for(3, "d0")
    rack.start("h0")


def test_a_host_that_comes_back_with_its_old_key_is_named_before_the_device(start_rack):
    rack = start_rack()
    return_with_the_old_key(rack)
    with rack.connect("h0") as worker:
        claim = kept_claim(worker)
        assert rack.rotate() == (3, ["h0"])
        rack.renew("h0")
        rack.asks_for(3, "d0")
        rack.renew("d0")
        rack.asks_for(0)
        assert is_kept(claim)


def test_a_host_with_its_old_key_keeps_the_rotation_from_ending(start_rack):
    rack = start_rack()
    return_with_the_old_key(rack)
    rack.wait_live(0)
    rack.renew("d0")
    rack.asks_for(3, "h0")


@pytest.mark.parametrize("stays", [True, False])
def test_a_host_that_returns_just_before_the_last_restart_keeps_its_claims(start_rack, stays):
    rack = start_rack()
    rack.back_up()
    return_with_the_old_key(rack)
    with rack.connect("h0") as worker:
        claim = kept_claim(worker)
        for _ in range(2):
            rack.renew("d0")
            assert is_kept(claim)
        rack.asks_for(3, "h0")
        if stays:
            rack.renew("h0")
        else:
            rack.tenure("ban", "h0", "--timeout", "60s")
        rack.asks_for(3, "d0")
        rack.renew("d0")
        rack.asks_for(0, *([] if stays else ["h0"]))
        assert not stays or is_kept(claim)
    assert "wrong or revoked" in rack.tenure("status", at="backup", check=False).stderr


def test_the_last_step_ends_only_when_the_device_says_so(start_rack):
    rack = start_rack()
    reach_step_2(rack, "m0", "h0")
    rack.renew("m0", "h0")
    rack.asks_for(3, "d0")
    # No connection with this key succeeds, as none does that is lost. The device admits the true one still.
    spoil(rack.admin / "keys" / "root.old.key")
    assert rack.tenure("keys", "rotate", check=False).returncode == 1
    assert (rack.admin / "keys" / "root.old.key").exists()


def spoil(key):
    text = key.read_text()
    key.write_text(text[:-2] + ("1" if text[-2] == "0" else "0") + "\n")


@pytest.mark.parametrize("command", [("keys", "rotate"), ("host", "replace", "h0"), ("host", "add", "h1")])
def test_a_wrong_root_key_is_refused(start_rack, command):
    rack = start_rack()
    spoil(rack.admin / "keys" / "root.key")
    before = files_of(rack.admin)
    assert "do not belong together" in rack.tenure(*command, check=False).stderr
    assert files_of(rack.admin) == before
    assert rack.state_of(0) == "live"


def test_no_rotation_begins_while_a_device_is_away(start_rack):
    rack = start_rack(devices=2)
    rack.daemons["d1"].stop()
    before = files_of(rack.admin)
    assert "device 1 does not" in rack.tenure("keys", "rotate", check=False).stderr
    assert files_of(rack.admin) == before


def test_a_retired_devices_machine_has_no_root_key_and_gets_none(start_rack):
    rack = start_rack(devices=2)
    rack.tenure("device", "remove", 1)
    assert not list(rack.folder_for("d1").glob("keys/*"))
    # As version 0.3 left it.
    shutil.copy(rack.admin / "keys" / "root.key", rack.folder_for("d1") / "keys")
    rack.asks_for(1, "d0")
    rack.tenure("host", "add", rack.folder_for("d1").name)
    assert [key.name for key in rack.folder_for("d1").glob("keys/*")] == ["head-1.key"]


def miss_a_replacement(rack):
    rack.power_off("h0")
    rack.tenure("host", "replace", "h0")
    rack.install("h0")
    rack.start("h0")


def miss_an_addition(rack):
    rack.tenure("host", "add", "h1")
    rack.start("h1")
    rack.wait_live(1)


def miss_a_rotations_start(rack):
    reach_step_2(rack, "m0", "h0")
    rack.renew("h0")


@pytest.mark.parametrize("miss", [miss_a_replacement, miss_an_addition, miss_a_rotations_start])
def test_an_old_admin_folder_is_refused(start_rack, miss):
    rack = start_rack()
    rack.back_up()
    miss(rack)
    rack.restore()
    before = files_of(rack.admin)
    assert "out of date" in rack.tenure("keys", "rotate", check=False).stderr
    assert files_of(rack.admin) == before


@pytest.mark.release_only  # the copy of the program must run by itself
@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as two users")
def test_what_root_writes_stays_the_owners():
    with tempfile.TemporaryDirectory() as scratch:
        shutil.chown(scratch, "nobody", "nogroup")
        pool, program = Path(scratch, "pool"), shutil.copy(TENURE, scratch)
        as_nobody = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"]
        try:
            run(*as_nobody, program, "up", "--hosts=1", "--size=1GiB", "--detach", "--dir", pool)
            run(program, "host", "add", "later", "--dir", pool)
            run(program, "keys", "rotate", "--dir", pool, timeout=300)
            assert {file.owner() for file in files_of(pool)} == {"nobody"}
            wait_until(lambda: run(program, "health", "--dir", pool, check=False).returncode == 0)
        finally:
            run(program, "down", "--dir", pool)


# A stand-in for scp, from a "machine" that is a folder here.
FROM_A_MACHINE = """
scp() { local at=${2#root@}; cp -p "${at%%:*}"/${at#*:/var/lib/tenure/} "$3"; }
"""


@pytest.mark.parametrize("miss", [miss_a_replacement, miss_a_rotations_start, rotate_to_the_end])
def test_the_runbook_restores_an_admin_folder_that_can_rotate(start_rack, miss):
    section = (ROOT / "docs/operators/keys.md").read_text().partition("## Back up the admin folder")[2]
    for said, meant in {"rack": "admin", "pool-a": "d0", "ctl-a": "m0", "gpu-{01..64}": "h0"}.items():
        section = section.replace(said, meant)
    back_up, restore = re.findall(r"```sh norun\n(.*?)```", section, re.S)[:2]
    rack = start_rack()
    run("bash", "-ec", back_up, cwd=rack.top)
    assert (rack.top / "admin.tar.gz").stat().st_mode & 0o777 == 0o600
    miss(rack)
    with rack.connect("h0") as worker:
        claim = kept_claim(worker)
        wait_until(lambda: rack.tenure("health", check=False).returncode == 0)
        shutil.rmtree(rack.admin)
        path = f"{TENURE.parent}:{os.environ['PATH']}"
        run("bash", "-ec", FROM_A_MACHINE + restore, cwd=rack.top, env={"PATH": path})
        before = (rack.admin / "keys" / "root.key").read_text()
        rotate_to_the_end(rack)
        assert (rack.top / "d0" / "keys" / "root.key").read_text() != before
        assert is_kept(claim)


def test_an_admin_folder_with_no_managers_key_keeps_the_pools_name(start_rack):
    rack = start_rack()
    rack.tenure("quota", "h0", "1GiB")
    (rack.admin / "keys" / "managers.key").unlink()
    rotate_to_the_end(rack)
    assert not list(rack.top.glob("m0/manager-0/*another*"))


def test_a_manager_with_a_devices_keys_takes_up_the_next_root(start_rack):
    rack = start_rack()
    shutil.rmtree(rack.folder_for("m0"))
    rack.folder_for("m0").mkdir()
    shutil.rmtree(rack.top / "m0" / "keys")
    (rack.top / "m0" / "keys").symlink_to(rack.top / "d0" / "keys")
    rotate_to_the_end(rack)


@pytest.mark.parametrize("command", [("host", "replace", "h1"), ("host", "remove", "h1"), ()])
def test_a_dead_host_whose_key_a_restored_folder_lacks_holds_nothing_up(start_rack, command):
    rack = start_rack()
    rack.back_up()
    miss_an_addition(rack)
    rack.restore()
    shutil.copy(rack.top / "h1" / "cluster.toml", rack.admin)
    assert "out of date" in rack.tenure("keys", "rotate", check=False).stderr
    rack.power_off("h1")
    rack.tenure("fence", "h1", "--timeout", "60s")
    if command:
        rack.tenure(*command)
    else:
        rotate_to_the_end(rack)
    rack.daemons["h1"].restart()
    wait_until(lambda: "cannot attach" in rack.daemons["h1"].said())


def pass_only_refusals(listener, port, refused):
    """Relays handshakes to a device, and hangs up in place of each welcome, as if it were restarting."""
    with contextlib.suppress(OSError):
        while True:
            client, _ = listener.accept()
            with (
                client,
                socket.create_connection(("127.0.0.1", port)) as device,
                contextlib.suppress(OSError),
            ):
                device.sendall(client.recv(4096))  # the hello
                client.sendall(device.recv(4096))  # the challenge
                device.sendall(proof := client.recv(4096))
                verdict = device.recv(4096) if proof else b""
                if len(verdict.replace(b"\0", b"")) == 1:  # a status, with no proof
                    refused.set()
                    client.sendall(verdict)


@pytest.mark.release_only
def test_a_device_that_refuses_only_the_old_root_is_not_said_to_have_a_wrong_key(start_rack):
    rack = start_rack()
    reach_step_2(rack, "m0", "h0")
    rack.renew("m0", "h0")
    rack.asks_for(3, "d0")
    rack.renew("d0")
    wait_until(rack.status)
    file, refused = rack.admin / "cluster.toml", threading.Event()
    text = file.read_text()
    port = int(re.search(r'address = "127.0.0.1:(\d+)"', text)[1])
    with socket.create_server(("127.0.0.1", 0)) as listener:
        relay = threading.Thread(target=pass_only_refusals, args=(listener, port, refused))
        relay.start()
        file.write_text(text.replace(f':{port}"', f':{listener.getsockname()[1]}"'))
        try:
            done = rack.tenure("keys", "rotate", check=False)
        finally:
            listener.shutdown(socket.SHUT_RDWR)
            relay.join()
    assert refused.is_set()
    assert (done.stderr, "device 0 does not" in done.stdout) == ("", True)
    file.write_text(text)
    rack.asks_for(0)


def test_commands_work_on_a_devices_machine_throughout(start_rack):
    rack = start_rack(devices=2)

    def commands_work():
        for words in ("status", "health", "check", "who 0", "extent list", "silence --suspend 1h"):
            wait_until(
                lambda words=words: rack.tenure(*words.split(), at="d0", check=False).returncode == 0,
                60,
                words,
            )

    rack.asks_for(1, "d0", "d1")
    rack.install("d0")
    commands_work()
    rack.renew("d0")
    commands_work()
    rack.renew("d1")
    rack.asks_for(2, "m0", "h0")
    rack.renew("m0", "h0")
    rack.asks_for(3, "d0", "d1")
    rack.renew("d1")
    commands_work()


def test_a_key_that_was_restored_from_a_host_that_is_behind_is_replaced(start_rack):
    rack = start_rack()
    reach_step_2(rack, "m0", "h0")
    shutil.copy(rack.top / "h0" / "keys" / "head-0.key", rack.admin / "keys")
    rack.asks_for(2, "m0", "h0")
    rack.renew("m0", "h0")
    rack.asks_for(3, "d0")


@pytest.mark.release_only
def test_a_replacement_that_reaches_a_device_late_ends_the_same_machines_claims(start_rack):
    rack = start_rack(devices=2)
    worker = rack.connect("h0")
    claims = [worker.claim(400) for _ in range(2)]
    rack.daemons["d1"].pause()
    rack.tenure("host", "replace", "h0", check=False)
    with dead(rack.daemons["m0"]):
        rack.daemons["d1"].resume()
        rack.renew("h0")
        later = rack.connect("h0")
        fresh = [later.claim(blocks, wait=True, timeout=60) for blocks in (300, 300)]  # one on each device
    rack.tenure("silence", "--suspend", "1h", "--timeout", "60s")  # so the device has had the revocation too
    assert rack.status()["hosts"][0]["blocks"] == 600, f"one of {len(claims)} claims is kept"
    assert later.release_many(fresh) == len(fresh)


@pytest.mark.release_only
def test_a_devices_machine_that_missed_a_rotation_admits_no_retired_key(start_rack):
    rack = start_rack()
    rotate_to_the_end(rack)
    left = rack.top / "d0" / "keys" / "root.next.key"
    retired = left.read_text()
    shutil.copytree(rack.admin, rack.top / "retired")
    rotate_to_the_end(rack)
    left.write_text(retired)  # as on a machine that was out of the pool meanwhile
    rack.renew("d0")
    rack.wait_live(0)
    assert rack.tenure("status", at="retired", check=False).returncode == 1


def test_a_devices_machine_admits_no_key_of_the_pool_that_it_came_from(start_rack, configure):
    rack, other = start_rack(), configure()
    shutil.copy(other.dir / "keys/root.key", rack.top / "d0/keys/root.next.key")
    shutil.copytree(other.dir / "keys", rack.top / "other/keys")
    shutil.copy(rack.admin / "cluster.toml", rack.top / "other")
    rack.renew("d0")
    rack.wait_live(0)
    assert rack.tenure("status", at="other", check=False).returncode == 1
