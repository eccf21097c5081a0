"""`tenure keys rotate`."""

import json
import os
import re
import shutil
import socket
import tempfile
from pathlib import Path

import pytest

import tenure
from faults import Load
from harness import ROOT, TENURE, Daemon, run, wait_until


def keys_in(folder):
    return {key.name: key.read_text() for key in (folder / "keys").iterdir()}


def test_under_up_every_key_is_replaced_with_no_claim_lost(configure, transport, tmp_path):
    cluster = configure(hosts=3, devices=2, managers=2, transport=transport).up()
    cluster.tenure("host", "remove", 2)
    claim = cluster.connect(0).claim(2)
    claim.write(0, b"kept")
    load = Load(cluster, 0, 1)

    for turn in range(2):
        old = tmp_path / f"old-{turn}"
        shutil.copytree(cluster.dir / "keys", old / "keys")
        shutil.copy(cluster.dir / "cluster.toml", old)
        cluster.tenure("keys", "rotate", timeout=300)
        assert keys_in(cluster.dir).keys() == keys_in(old).keys()
        assert not set(keys_in(cluster.dir).values()) & set(keys_in(old).values())
        assert "key" in run(TENURE, "status", "--dir", old, check=False).stderr
        assert claim.read(0, 4) == b"kept"
        load.goes_on()
        cluster.tenure("quota", 1, f"{turn + 1}GiB")  # which needs a manager

    # With a good key, a boot would take the head over.
    stranger = cluster.agent_daemon(0, old)
    stranger.start()
    wait_until(lambda: "cannot attach" in stranger.said())
    stranger.stop()
    run(TENURE, "down", "--dir", old)
    load.finish_unharmed(claim.blocks)
    cluster.tenure("host", "add", "later")
    assert cluster.connect(2).claim(1).release()


def test_a_banned_host_can_come_back_and_an_open_fabric_goes_on(configure):
    cluster = configure().up()
    fabric = tenure.Fabric(cluster.dir)
    claim = cluster.connect(0).claim(2)
    assert fabric.held_by(0) == 2
    cluster.tenure("ban", 1)
    cluster.tenure("keys", "rotate", timeout=300)
    assert fabric.held_by(0) == len(claim.blocks)
    cluster.tenure("unban", 1)
    cluster.wait_attached()


# Stand-ins for the runbook's commands, on a "machine" that is a folder here.
AS_ON_A_MACHINE = """
scp() { cp -r --preserve=mode "$2" "${3#*:}"; }
ssh() { eval "$2"; }
systemctl() { :; }
"""


@pytest.mark.release_only  # the copy of the program must run by itself
@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as two users")
def test_the_runbooks_copy_leaves_keys_that_the_devices_user_can_read():
    rotating = (ROOT / "docs/operators/keys.md").read_text().partition("## Rotate the keys")[2]
    steps = re.search(r"```sh norun\n(.*?)```", rotating, re.S)[1]
    with tempfile.TemporaryDirectory() as scratch, socket.create_server(("127.0.0.1", 0)) as free:
        top = Path(scratch)
        top.chmod(0o755)
        rack, machine, program = top / "rack", top / "machine", shutil.copy(TENURE, top)
        shape = ["--device", f"127.0.0.1:{free.getsockname()[1]}", "--manager", "m", "--host", "h"]
        free.close()
        run(TENURE, "init", "--size=64MiB", *shape, "--dir", rack)
        shutil.copytree(rack / "machines" / "127.0.0.1", machine)
        run("chown", "-R", "nobody:", machine)
        as_nobody = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups", "--pdeathsig=KILL"]
        device = Daemon([*as_nobody, program, "pool", "--dir", machine], top / "output")

        def step():
            done = run(TENURE, "keys", "rotate", "--json", "--dir", rack, check=False)
            return json.loads(done.stdout or "{}").get("step")

        try:
            device.start()
            wait_until(lambda: step() == 1)
            for said, meant in [
                ("pool-a", "127.0.0.1"),
                ("/var/lib/tenure", machine),
                ("tenure:", "nobody:"),
            ]:
                steps = steps.replace(said, str(meant))
            run("bash", "-ec", AS_ON_A_MACHINE + steps, cwd=top)
            device.stop()
            device.start()
            wait_until(lambda: step() in (2, 3), what="the device admits the next key")
        finally:
            device.stop()
            run(TENURE, "down", "--dir", machine)


@pytest.fixture
def machines(configure, tmp_path):
    """A running pool with a folder for each machine. Returns the admin folder, and each machine's daemon."""
    admin = tmp_path / "admin"
    address = configure().config["device"][0]["address"]  # a port that is reserved, and unused
    shape = ["--size=2G", "--device", address, "--manager", "ctl", "--host", "a", "b", "--latency=none"]
    run(TENURE, "init", *shape, "--dir", admin)
    commands = {"127.0.0.1": "pool", "ctl": "manager", "a": "agent", "b": "agent"}
    daemons = {}
    try:
        for name, command in commands.items():
            folder = shutil.copytree(admin / "machines" / name, tmp_path / name)
            daemons[name] = Daemon([TENURE, command, "--dir", folder], folder / "output")
            daemons[name].start()
        yield admin, daemons
    finally:
        for name, daemon in reversed(daemons.items()):
            daemon.stop()
            run(TENURE, "down", "--dir", tmp_path / name)


def test_on_separate_machines_it_names_each_step_and_waits_for_it(machines, tmp_path):
    admin, daemons = machines
    old = shutil.copytree(admin, tmp_path / "old")

    def asks_for(step, *units):
        def answer():
            done = run(TENURE, "keys", "rotate", "--json", "--dir", admin, check=False)
            return json.loads(done.stdout or "{}") == {"done": False, "step": step, "restart": list(units)}

        wait_until(answer, what=f"step {step} is {units}")

    def copy_and_restart(name):
        shutil.copytree(admin / "machines" / name / "keys", tmp_path / name / "keys", dirs_exist_ok=True)
        daemons[name].stop()
        daemons[name].start()

    with tenure.connect(tmp_path / "a", head=0, timeout=60) as worker:
        tenure.connect(tmp_path / "b", head=1, timeout=60).close()
        claim = worker.claim(1)
        claim.write(0, b"kept")
        asks_for(1, "tenure-pool@0 on 127.0.0.1")
        assert keys_in(admin / "machines" / "a") == keys_in(tmp_path / "a")
        copy_and_restart("127.0.0.1")
        asks_for(2, "tenure-manager@0", "tenure-agent@0 on a", "tenure-agent@1 on b")
        copy_and_restart("a")
        copy_and_restart("ctl")
        asks_for(2, "tenure-agent@1 on b")

        # A host that is down holds nothing up once it is fenced.
        daemons["b"].kill()
        asks_for(3, "tenure-pool@0 on 127.0.0.1")
        copy_and_restart("127.0.0.1")
        wait_until(lambda: run(TENURE, "status", "--dir", admin, check=False).returncode == 0)
        assert "admit nobody" in run(TENURE, "keys", "rotate", "--dir", admin).stdout
        assert claim.read(0, 4) == b"kept"
        assert worker.incarnation == 1

    assert run(TENURE, "status", "--dir", old, check=False).returncode == 1
    copy_and_restart("b")
    with tenure.connect(tmp_path / "b", head=1, timeout=60) as worker:
        assert worker.claim(1).release()
