"""`tenure init`, `tenure host` and `tenure device`."""

import json
import shutil
import tomllib

import pytest

import tenure
from faults import claim_until_refused
from harness import TENURE, Daemon, files_of, is_running, run, wait_until

RACK = [
    "--size",
    "8TiB",
    "--device",
    "pool-a",
    "pool-b:7500",
    "--manager",
    "pool-a,ctl",
    "--host",
    "gpu-1",
    "gpu-2",
]


def keys_by_machine(admin):
    return {
        m.name: sorted(key.name for key in (m / "keys").iterdir()) for m in (admin / "machines").iterdir()
    }


# No daemon is started from these folders: their machines do not exist.


def test_init_lists_the_keeper_of_a_host_that_shares_its_cache(tmp_path):
    said = json.loads(run(TENURE, "init", *RACK, "--share-cache", "--dir", tmp_path, "--json").stdout)
    assert {m["name"]: m["units"] for m in said["machines"]}["gpu-2"] == ["tenure-agent@1", "tenure-cache@1"]


@pytest.mark.parametrize("outsiders", [0, 1, 2])
def test_a_new_host_shares_its_cache_only_if_all_others_do(tmp_path, outsiders):
    run(TENURE, "init", *RACK, "--share-cache", "--dir", tmp_path)
    file = tmp_path / "cluster.toml"
    file.write_text(file.read_text().replace("share_cache = true\n", "", outsiders))
    said = run(TENURE, "host", "add", "gpu-3", "--force", "--dir", tmp_path).stdout
    added = tomllib.loads((tmp_path / "machines/pool-b/cluster.toml").read_text())["host"][2]
    assert {added.get("share_cache", False), "tenure-cache@2" in said, "devices'" in said} == {outsiders == 0}


def test_init_gives_each_machine_only_its_own_keys(tmp_path):
    said = json.loads(run(TENURE, "init", *RACK, "--dir", tmp_path, "--json").stdout)
    assert keys_by_machine(tmp_path) == {
        "pool-a": ["managers.key", "root.key", "root.next.key"],
        "pool-b": ["root.key", "root.next.key"],
        "ctl": ["managers.key"],
        "gpu-1": ["head-0.key"],
        "gpu-2": ["head-1.key"],
    }
    assert {key.stat().st_mode & 0o777 for key in tmp_path.glob("**/*.key")} == {0o600}
    assert {m["name"]: m["units"] for m in said["machines"]}["pool-a"] == [
        "tenure-pool@0",
        "tenure-manager@0",
    ]
    config = tomllib.loads((tmp_path / "machines/gpu-2/cluster.toml").read_text())
    assert [device["address"] for device in config["device"]] == ["pool-a:7400", "pool-b:7500"]
    assert config["host"][1]["socket"] == "/run/tenure/agent.sock"

    before = files_of(tmp_path)
    assert "has a cluster already" in run(TENURE, "init", *RACK, "--dir", tmp_path, check=False).stderr
    assert files_of(tmp_path) == before


@pytest.mark.parametrize(
    ("more", "complaint"),
    [
        (["--host", "GPU-1"], "already used"),
        (["--host", "../up"], "cannot name a host"),
        (["--manager", "../up"], "cannot name a host"),
        (["--device", "pool-a:7400"], "already used"),
        (["--device", "pool-c:99999"], "not an address"),
        (["--device", "0.0.0.0"], "at which hosts can reach"),
        (["--device", "127.0.0.1"], "all devices are on loopback, or none"),
    ],
)
def test_a_bad_init_writes_nothing(tmp_path, more, complaint):
    assert complaint in run(TENURE, "init", *RACK, *more, "--dir", tmp_path, check=False).stderr
    assert not list(tmp_path.iterdir())


def test_additions_reach_every_machines_folder(tmp_path):
    run(TENURE, "init", *RACK, "--dir", tmp_path)
    assert "tenure-agent@2" in run(TENURE, "host", "add", "gpu-3", "--force", "--dir", tmp_path).stdout
    assert "--address" in run(TENURE, "device", "add", "--size=1T", "--dir", tmp_path, check=False).stderr
    run(TENURE, "device", "add", "--size=1T", "--address=pool-c", "--force", "--dir", tmp_path)
    keys = keys_by_machine(tmp_path)
    assert (keys["gpu-3"], keys["pool-c"]) == (["head-2.key"], ["root.key", "root.next.key"])
    assert len({file.read_text() for file in tmp_path.glob("**/cluster.toml")}) == 1
    on_a_host = run(TENURE, "host", "add", "gpu-4", "--dir", tmp_path / "machines/gpu-1", check=False)
    assert "root.key is missing" in on_a_host.stderr


def test_machines_run_from_their_own_folders_and_a_replaced_one_stays_out(configure, tmp_path):
    admin = tmp_path / "admin"
    address = configure().config["device"][0]["address"]  # a port that is reserved, and unused
    shape = ["--size=2G", "--device", address, "--manager", "ctl", "--host", "old", "--latency=none"]
    run(TENURE, "init", *shape, "--dir", admin)
    running = {}

    def start(machine, *command):
        folder = shutil.copytree(admin / "machines" / machine, tmp_path / machine)
        running[folder] = Daemon([TENURE, *command, "--dir", folder], folder / "output")
        running[folder].start()
        return folder

    def host():
        return json.loads(run(TENURE, "status", "--json", "--dir", admin).stdout)["hosts"][0]

    try:
        start("127.0.0.1", "pool", "--index", "0")
        start("ctl", "manager", "--index", "0")
        old = start("old", "agent", "--head", "old")
        with tenure.connect(old, timeout=60) as old_worker:
            lost = old_worker.claim(blocks=2)
            run(TENURE, "host", "replace", "old", "--name", "new", "--dir", admin)
            assert "old" not in keys_by_machine(admin)
            with pytest.raises(tenure.Fenced):
                lost.write(0, b"late")

        with tenure.connect(start("new", "agent", "--head", "new"), timeout=60) as worker:
            claim = worker.claim(blocks=1)
            # A boot attaches come what may, if its key is good.
            running[old].kill()
            run(TENURE, "down", "--dir", old)
            running[old].start()
            with pytest.raises(tenure.Error):
                tenure.connect(old, timeout=2)
            claim.write(0, b"mine")
            assert (host()["incarnation"], host()["blocks"]) == (worker.incarnation, 1)
    finally:
        for folder, daemon in reversed(running.items()):
            daemon.stop()
            run(TENURE, "down", "--dir", folder)


def test_a_host_is_added_drained_removed_and_its_head_used_again(configure):
    cluster = configure().up()
    file = cluster.dir / "cluster.toml"
    file.write_text("# mine\n" + file.read_text() + "# also mine")
    assert cluster.json("host", "add", "gpu-a")["head"] == 2
    assert cluster.host(2)["state"] == "live"
    worker = cluster.connect(2)
    claim = worker.claim(blocks=3)

    assert "holds 3 blocks" in cluster.tenure("host", "remove", "gpu-a", check=False).stderr
    done = cluster.tenure("host", "drain", "GPU-A", "--wait=50ms", "--json", check=False)
    assert (done.returncode, json.loads(done.stdout)["blocks"]) == (1, 3)
    with pytest.raises(tenure.Refused, match="quota"):
        worker.claim(blocks=1)
    claim.write(0, b"still its own")
    claim.release()
    assert cluster.json("host", "drain", "gpu-a")["drained"]
    worker.close()

    agent = cluster.host(2)["pid"]
    cluster.tenure("host", "remove", "gpu-a")
    wait_until(lambda: not is_running(agent))
    assert [host["head"] for host in cluster.config["host"]] == [0, 1]
    assert file.read_text().count("mine") == 2

    assert cluster.json("host", "add", "gpu-b")["head"] == 2
    assert len(cluster.connect(2).claim(blocks=1).blocks) == 1


def test_under_up_a_replaced_host_comes_back_empty_and_undrained(configure):
    cluster = configure().up()
    claim = cluster.connect(1).claim(blocks=2)
    cluster.tenure("host", "drain", "1", "--wait=0", check=False)
    cluster.tenure("host", "replace", "1", "--name", "spare")
    with pytest.raises(tenure.Fenced):
        claim.read(0, 1)
    assert len(cluster.connect(1).claim(blocks=1).blocks) == 1
    cluster.tenure("fence", "spare")


@pytest.mark.parametrize(("blocks", "drains"), [(3, 2), (0, 0)])
def test_a_replaced_host_keeps_the_quota_that_it_had_before_any_drain(configure, blocks, drains):
    cluster = configure().up()
    cluster.tenure("quota", 1, f"{2 * blocks}MiB")
    for _ in range(drains):
        cluster.tenure("host", "drain", "1")
    cluster.tenure("host", "replace", "1")
    assert cluster.json("quota", 1)["quota"] == blocks
    assert len(claim_until_refused(cluster.connect(1))[0]) == blocks


def test_a_device_is_added_while_claims_stand_and_bans_hold_on_it(configure, transport):
    cluster = configure(size="1GiB", transport=transport).up()
    cluster.tenure("ban", "1")
    worker = cluster.connect(0)
    first = worker.claim(blocks=512)
    assert cluster.json("device", "add", "--size", "2 GiB")["first_block"] == 512
    wait_until(lambda: len(worker.incarnations) == 2 and all(worker.incarnations))
    second = worker.claim(blocks=1024)
    assert sorted([*first.blocks, *second.blocks]) == list(range(1536))
    assert cluster.host(1)["incarnations"][1] == 0
    cluster.audit()


def test_a_change_that_is_refused_changes_nothing(configure):
    cluster = configure()  # not running
    before = files_of(cluster.dir)
    for arguments, complaint in [
        (["host", "add", "HOST-1"], "already used"),
        (["host", "add", "x", "--head", "1"], "already used"),
        (["host", "add", "x", "--head", "1024"], "0 to 1023"),
        (["host", "replace", "0", "--name", "host-1"], "already used"),
        (["host", "replace", "0"], "device 0"),
        (["host", "remove", "0"], "does not answer"),
        (["host", "remove", "nobody"], "has no host"),
        (["device", "add", "--size", "128TiB"], "128 TiB"),
    ]:
        done = cluster.tenure(*arguments, check=False)
        assert done.returncode == (1 if complaint in ("device 0", "does not answer") else 2)
        assert complaint in done.stderr
    assert files_of(cluster.dir) == before


@pytest.mark.parametrize(("managers", "advised"), [("a", True), ("a,b", True), ("a,b,c", False)])
def test_init_advises_three_managers(tmp_path, managers, advised):
    shape = ["--size=2G", "--device", "pool", "--manager", managers, "--host", "gpu"]
    assert ("Three managers" in run(TENURE, "init", "--dir", tmp_path / "rack", *shape).stdout) == advised
