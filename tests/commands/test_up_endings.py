"""Only `down` and Ctrl-C end a cluster's claims."""

import contextlib
import fcntl
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

import pytest

import tenure
from faults import paused
from fixtures import run_with_own_mounts
from harness import TENURE, is_kept, is_running, kept_claim, native_env, remove_live, run, wait_until, watch
from monitoring import address, get
from remote import pause
from supervised import copy_without_log, end_supervisor, pids


@pytest.mark.parametrize("device_runs", [True, False])
def test_up_in_a_copy_leaves_the_original_alone(configure, tmp_path, device_runs):
    cluster = configure().start()
    claim = kept_claim(cluster.connect(0))
    copy_without_log(cluster.dir, tmp_path / "copy")
    if not device_runs:
        cluster.devices[0].stop()
    done = run(TENURE, "up", "--detach", "--dir", tmp_path / "copy", check=False)
    run(TENURE, "down", "--dir", tmp_path / "copy")
    assert (done.returncode, str(cluster.dir) in done.stderr) == (1, True)
    if not device_runs:
        cluster.devices[0].start()
    assert is_kept(claim)


@pytest.mark.parametrize("own_port", [True, False])
def test_up_in_the_admin_folder_of_a_running_pool_starts_no_agent(start_rack, configure, own_port):
    rack = start_rack()
    if own_port:  # as when the device is on another machine
        file, free = rack.admin / "cluster.toml", configure().config["device"][0]["address"]
        file.write_text(file.read_text().replace("[[device]]\n", f'[[device]]\nlisten = "{free}"\n'))
    with rack.connect("h0") as worker:
        claim = kept_claim(worker)
        assert rack.tenure("up", "--detach", check=False).returncode == 1
        assert not list(rack.admin.glob("logs/agent*"))
        assert is_kept(claim)


@pytest.mark.parametrize("nohup", [True, False])
def test_a_hang_up_costs_no_claim(configure, nohup):
    cluster = configure()
    argv = ["env", f"--{'ignore' if nohup else 'default'}-signal=HUP", TENURE, "up", "--dir", cluster.dir]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, env=native_env()) as up:
        try:
            assert up.stdout.readline().startswith(b"Up")
            claim = kept_claim(cluster.connect(0))
            up.send_signal(signal.SIGHUP)
            if nohup:
                cluster.tenure("host", "add", "later")
                assert cluster.host(2)["state"] == "live"
            else:
                assert up.wait(timeout=30) == -signal.SIGHUP
            assert is_kept(claim)
        finally:
            up.kill()


def test_sigterm_stops_the_daemons_and_keeps_the_memory(configure):
    cluster = configure().up()
    claim, processes = kept_claim(cluster.connect(0)), pids(cluster)
    end_supervisor(cluster, signal.SIGTERM)
    assert not any(map(is_running, processes))
    cluster.up()
    assert is_kept(claim)


def test_an_up_that_finds_no_configuration_refuses_before_it_stops_anything(configure):
    cluster = configure().up()
    claim = kept_claim(cluster.connect(0))
    end_supervisor(cluster)
    aside = (cluster.dir / "cluster.toml").rename(cluster.dir / "aside")
    assert "restore its cluster.toml" in cluster.tenure("up", "--detach", check=False).stderr
    aside.rename(cluster.dir / "cluster.toml")
    assert is_kept(claim)


@pytest.mark.parametrize("configured", [True, False])
def test_another_cluster_at_the_path_of_a_moved_one_leaves_it_alone(configure, tmp_path, configured):
    cluster = configure().up()
    claim = kept_claim(cluster.connect(0))
    end_supervisor(cluster)
    first, cluster.dir = cluster.dir, cluster.dir.rename(tmp_path / "moved")
    if configured:
        shutil.copytree(configure().dir, first, ignore=shutil.ignore_patterns(".*"))
    assert run(TENURE, "up", "--detach", "--dir", first, check=False).returncode == 1
    cluster.up()
    assert is_kept(claim)


def test_a_device_whose_folder_is_moved_makes_no_second_runtime_folder(configure, tmp_path):
    def is_named_elsewhere():
        notes = Path("/dev/shm").glob("tenure-*/device-0.place")
        with contextlib.suppress(OSError):  # another test's
            return any(str(cluster.runtime) in note.read_text() for note in notes)

    cluster = configure().start()
    first, cluster.dir, home = cluster.dir, cluster.dir.rename(tmp_path / "moved"), cluster.runtime / "home"
    home.write_text(home.read_text().replace(str(first), str(cluster.dir)))  # as `up` does
    assert not watch(is_named_elsewhere, 1.5)


def test_a_machines_folder_keeps_its_memory_when_it_is_moved_and_linked_back(start_rack):
    rack = start_rack()
    with rack.connect("h0") as worker:
        claim = kept_claim(worker)
        rack.daemons["d0"].stop()
        (rack.top / "d0").symlink_to((rack.top / "d0").rename(rack.top / "larger-disk"))
        rack.start("d0")
        assert is_kept(claim)


@pytest.mark.parametrize("neighbour_runs", [True, False])
def test_a_retired_device_gives_its_memory_back_alone(configure, neighbour_runs):
    cluster = configure(devices=2).start()
    stays, retired = cluster.devices
    cluster.tenure("device", "drain", 1)
    claim = kept_claim(cluster.connect(0))
    assert "does not say" in cluster.tenure("down", "--device", 1, check=False).stderr
    cluster.tenure("device", "remove", 1)
    retired.stop()
    if neighbour_runs:
        assert "ends every claim" in cluster.tenure("down", check=False).stderr
    else:
        stays.stop()
        assert cluster.json("down", "--device", 1)["freed"]
        stays.start()
    assert not retired.memory.exists()
    assert is_kept(claim)


def test_a_memory_file_that_was_open_to_all_is_closed(configure):
    cluster = configure()
    memory = cluster.devices[0].memory
    memory.touch()
    memory.chmod(0o644)
    cluster.start()
    assert memory.stat().st_mode & 0o777 == 0o600


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
def test_an_empty_memory_file_of_another_user_is_refused(configure):
    cluster = configure()
    cluster.devices[0].memory.touch()
    shutil.chown(cluster.devices[0].memory, "nobody")
    assert "another user could read" in cluster.tenure("up", "--detach", check=False).stderr


ON_A_FULL_TMPFS = """
import os, sys
from harness import Cluster, is_kept, kept_claim, run
from remote import pause
from supervised import end_supervisor
run("mount", "-t", "tmpfs", "-o", "size=128m", "none", "/dev/shm")
cluster = Cluster(sys.argv[1], size="1GiB")
try:
    claim = kept_claim(cluster.up().connect(0))
    end_supervisor(cluster)
    run("dd", "if=/dev/zero", "of=/dev/shm/another-program", "bs=4096", check=False)
    cluster.up()
    assert is_kept(claim)
finally:
    cluster.close()
"""


@pytest.mark.release_only
def test_up_takes_over_on_a_full_tmpfs(tmp_path):
    run_with_own_mounts(ON_A_FULL_TMPFS, tmp_path / "pool")


@pytest.mark.parametrize("husk_stays", [False, True])
def test_up_follows_its_folder_to_another_file_system(configure, tmp_path, husk_stays):
    cluster = configure().up()
    claim, old = kept_claim(cluster.connect(0)), pids(cluster)
    first, cluster.dir = cluster.dir, tmp_path / "elsewhere"
    copy_without_log(first, cluster.dir)  # what `mv` does
    if husk_stays:  # as when a daemon makes a file while the rest is removed
        (first / "cluster.toml").unlink()
        (first / ".runtime").unlink()
    else:
        shutil.rmtree(first, ignore_errors=True)
    cluster.tenure("ban", 1, "--timeout", "60s")
    assert '"banned"' in (cluster.dir / "manager-0" / "policy.json").read_text()
    wait_until(lambda: not any(map(is_running, old)))
    assert is_kept(claim)
    cluster.tenure("down")
    assert cluster.up().host(1)["state"] == "banned"


def test_a_manager_confirms_no_change_at_the_path_that_its_folder_has_left(configure, tmp_path):
    cluster = configure().start()
    cluster.dir = cluster.dir.rename(tmp_path / "moved")
    assert "No manager has saved it" in cluster.tenure("ban", 1, check=False).stderr


@pytest.mark.parametrize(
    ("key", "words"), [("memory", "would lose its claims"), ("ring_socket", "did not start with")]
)
def test_an_edit_that_a_device_cannot_follow_is_named_and_holds_up_a_rotation(configure, key, words):
    cluster = configure().up()
    claim, file = kept_claim(cluster.connect(0)), cluster.dir / "cluster.toml"
    before = file.read_text()
    cluster.set_config("device", 0, **{key: str(cluster.runtime / "elsewhere")})
    wait_until(lambda: words in cluster.tenure("health", check=False).stdout)
    assert words in cluster.tenure("keys", "rotate", check=False).stderr
    file.write_text(before)
    assert is_kept(claim)


def test_reading_a_backup_leaves_a_moved_folder_its_memory(start_rack):
    rack = start_rack()
    with rack.connect("h0") as worker:
        claim = kept_claim(worker)
        rack.daemons["d0"].stop()
        run("cp", "-a", rack.top / "d0", rack.top / "backup")
        rack.daemons["d0"].argv[-1] = (rack.top / "d0").rename(rack.top / "moved")
        rack.tenure("events", at="backup", check=False)
        rack.start("d0")
        assert is_kept(claim)


def listed(cluster):
    """Up's pid, then its daemons'. It runs no command, since that would tell `up` where the folder is."""
    return [int(line.split()[2]) for line in (cluster.runtime / "pids").read_text().splitlines()[1:]]


def kill_and_await_the_next(cluster, pid):
    before = set(listed(cluster))
    os.kill(pid, signal.SIGKILL)
    return wait_until(lambda: set(listed(cluster)) - before).pop()


def files_opened_by(pid):
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            yield os.readlink(descriptor)


@pytest.mark.parametrize("moved_before", [False, True])
def test_up_restarts_daemons_straight_after_a_move_to_another_file_system(configure, tmp_path, moved_before):
    cluster = configure().up()
    cluster.tenure("silence", "--suspend", "1h", "--timeout", "60s")
    if moved_before:  # so that the runtime folder's name no longer follows from the path
        old, cluster.dir = pids(cluster), cluster.dir.rename(tmp_path / "renamed")
        wait_until(lambda: not any(map(is_running, old)))
        cluster.wait_attached()
    claim, old = kept_claim(cluster.connect(0)), pids(cluster)
    manager = address(cluster, "manager")
    first, cluster.dir = cluster.dir, tmp_path / "elsewhere"
    copy_without_log(first, cluster.dir)  # what `mv` does
    shutil.rmtree(first, ignore_errors=True)
    stand_ins = [kill_and_await_the_next(cluster, pid) for pid in old]
    with tenure.connect(socket=cluster.runtime / "host-0.sock", timeout=60) as worker:
        assert is_kept(kept_claim(worker))
    assert is_kept(claim)
    wait_until(lambda: get(manager, "/healthz")[0] == 200)

    cluster.tenure("ban", 1, "--timeout", "60s")
    assert '"banned"' in (cluster.dir / "manager-0" / "policy.json").read_text()
    wait_until(lambda: not any(map(is_running, stand_ins)))
    assert is_kept(claim)
    wait_until(lambda: not (cluster.runtime / "stand-in").exists())


def spoil(cluster):
    """Returns what mends it."""
    file = cluster.dir / "cluster.toml"
    good = file.read_text()
    file.write_text("?")
    wait_until(lambda: "carrying on" in (cluster.dir / "logs" / "up.log").read_text())
    return lambda: file.write_text(good)


def test_up_restarts_an_agent_while_its_configuration_is_spoilt(configure):
    cluster = configure().up()
    cluster.tenure("silence", "--suspend", "1h", "--timeout", "60s")
    claim, agent = kept_claim(cluster.connect(1)), pids(cluster)[-1]
    mend = spoil(cluster)
    stand_in = kill_and_await_the_next(cluster, agent)
    tenure.connect(socket=cluster.runtime / "host-1.sock", timeout=60).close()
    mend()
    wait_until(lambda: not is_running(stand_in))
    assert is_kept(kept_claim(cluster.connect(1, timeout=60)))
    assert is_kept(claim)


@pytest.mark.parametrize("logout", [False, True])
def test_under_up_claims_outlast_a_removed_memory_file_until_another_is_made(configure, logout):
    cluster = configure().up()
    claim, device = kept_claim(cluster.connect(0)), pids(cluster)[0]
    cluster.devices[0].memory.unlink()
    if logout:
        shutil.rmtree(cluster.runtime, ignore_errors=True)
        wait_until((cluster.runtime / "pids").exists)
    for _ in range(2):
        device = kill_and_await_the_next(cluster, device)
        assert is_kept(claim)
    wait_until(lambda: "device-0.memory, was removed" in cluster.tenure("health", check=False).stdout)

    cluster.devices[0].memory.touch()
    kill_and_await_the_next(cluster, device)
    with pytest.raises(tenure.Fenced):
        is_kept(claim)


def test_up_takes_over_after_an_interrupted_replacement(configure):
    cluster = configure().up()
    claim, key = kept_claim(cluster.connect(0)), cluster.dir / "keys" / "head-1.key"
    revoked = key.read_text()
    cluster.tenure("host", "replace", 1)
    key.write_text(revoked)  # as if the command had ended before it wrote the new one
    agent = pids(cluster)[-1]
    end_supervisor(cluster)
    os.kill(agent, signal.SIGKILL)
    wait_until(lambda: cluster.host(1)["state"] == "fenced")
    cluster.up().tenure("host", "replace", 1)
    assert cluster.host(1)["state"] == "live"
    assert is_kept(claim)


def test_a_rotation_restarts_no_agent_whose_workers_would_lose_their_claims(configure):
    cluster = configure().up()
    with cluster.connect(0) as worker:
        claim = kept_claim(worker)
        shutil.rmtree(cluster.runtime / "host-0", ignore_errors=True)
        wait_until(lambda: "cost them their claims" in cluster.tenure("health", check=False).stdout)
        assert "cost them their claims" in cluster.tenure("keys", "rotate", check=False, timeout=300).stderr
        assert is_kept(claim)
    wait_until(lambda: cluster.tenure("health", check=False).returncode == 0)
    cluster.tenure("keys", "rotate", timeout=300)


def test_stand_ins_are_stopped_in_an_order_that_holds_up_none_of_them(configure):
    cluster = configure().up()
    cluster.tenure("silence", "--suspend", "1h", "--timeout", "60s")
    claim, (device, _, *agents) = kept_claim(cluster.connect(0)), pids(cluster)
    mend = spoil(cluster)
    stand_ins = [kill_and_await_the_next(cluster, pid) for pid in (device, *agents)]
    with tenure.connect(socket=cluster.runtime / "host-1.sock", timeout=60) as worker:
        worker.claim(blocks=1).release()
    mend()
    wait_until(lambda: not is_running(stand_ins[0]))
    assert not any(map(is_running, stand_ins))  # an agent that outlived the device would wait for it
    assert is_kept(claim)


def test_a_manager_without_its_disk_admits_no_banned_host_to_new_memory(configure):
    cluster = configure().up()
    cluster.tenure("ban", 1, "--timeout", "60s")
    (device, manager, *_), page, memory = (
        pids(cluster),
        address(cluster, "manager"),
        cluster.devices[0].memory,
    )
    mend = spoil(cluster)
    os.kill(manager, signal.SIGSTOP)  # so that the next one finds no device with the policy
    memory.unlink()
    memory.touch()
    kill_and_await_the_next(cluster, device)
    kill_and_await_the_next(cluster, manager)
    wait_until(lambda: get(page, "/healthz")[0] == 200)
    for head in (0, 1):  # the manager cannot tell which of them is banned
        with pytest.raises(tenure.Error):
            tenure.connect(socket=cluster.runtime / f"host-{head}.sock", timeout=4).claim(blocks=1)
    mend()
    cluster.wait_attached(0)
    assert cluster.host(1)["state"] == "banned"


def test_up_reads_its_configuration_again_although_its_time_and_size_are_the_same(configure):
    cluster = configure().up()
    cluster.tenure("silence", "--suspend", "1h", "--timeout", "60s")
    file, draft, agent = cluster.dir / "cluster.toml", cluster.dir / "draft", pids(cluster)[-1]
    good = file.read_text()

    def install(text):
        draft.write_text(text)
        os.utime(draft, (0, 0))
        draft.replace(file)

    install("?" + good[1:])
    wait_until(lambda: "carrying on" in (cluster.dir / "logs" / "up.log").read_text())
    stand_in = kill_and_await_the_next(cluster, agent)
    install(good)
    wait_until(lambda: not is_running(stand_in))


ON_A_READ_ONLY_DISK = """
import os, signal, sys
from harness import Cluster, is_kept, kept_claim, run, wait_until, watch
from remote import pause
from supervised import pids
cluster = Cluster(sys.argv[1], size="1GiB")
try:
    cluster.up().tenure("silence", "--suspend", "1h", "--timeout", "60s")
    claim, old = kept_claim(cluster.connect(0)), pids(cluster)[1:]  # a device needs to write its access log
    run("mount", "--bind", cluster.dir, cluster.dir)
    run("mount", "-o", "remount,ro,bind", cluster.dir)
    try:
        for pid in old:
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: len(list(cluster.runtime.glob("logs/*"))) == len(old))
        assert is_kept(kept_claim(cluster.connect(1, timeout=60)))
        assert is_kept(claim)
    finally:
        run("umount", "-l", cluster.dir)
finally:
    cluster.close()
"""


@pytest.mark.release_only
def test_up_restarts_daemons_while_its_folder_is_read_only(tmp_path):
    run_with_own_mounts(ON_A_READ_ONLY_DISK, tmp_path / "pool")


def test_up_starts_no_manager_until_it_has_started_every_agent(configure):
    cluster = configure(hosts=8).up()
    rows = [line.split() for line in (cluster.runtime / "pids").read_text().splitlines()[1:]]
    (manager,), agents = ([int(row[3]) for row in rows if row[0] == kind] for kind in "23")
    assert manager >= max(agents)  # in clock ticks


def test_a_takeover_with_a_torn_key_stops_nothing(configure):
    cluster = configure().up()
    claim, old, key = kept_claim(cluster.connect(1)), pids(cluster), cluster.dir / "keys" / "head-1.key"
    end_supervisor(cluster)
    key.write_text(key.read_text()[:20])
    done = cluster.tenure("up", "--detach", check=False)
    assert (done.returncode, "head-1.key" in done.stderr) == (1, True)
    assert all(map(is_running, old))
    assert is_kept(claim)


def test_up_does_not_take_a_worker_that_beats_for_an_agent_that_has_started(configure):
    cluster = configure().up()
    claim, file = kept_claim(cluster.connect(1)), cluster.dir / "cluster.toml"
    good, taken = file.read_text(), cluster.runtime / "taken.sock"
    end_supervisor(cluster, signal.SIGTERM)
    cluster.set_config("host", 1, socket=str(taken))
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as other:  # the agent gives up after a second
        other.bind(str(taken))
        other.listen(100)
        assert "agent 1 could not start" in cluster.tenure("up", "--detach", check=False).stderr
    file.write_text(good)
    cluster.up()
    assert is_kept(claim)


@pytest.mark.parametrize("other_runs", [True, False])
def test_up_leaves_alone_another_cluster_that_takes_its_folders_path(configure, tmp_path, other_runs):
    cluster, other = configure().up(), configure()
    for each in [cluster, other.up()] if other_runs else [cluster]:
        each.tenure("silence", "--suspend", "1h", "--timeout", "60s")
    claims = [kept_claim(cluster.connect(0))] + ([kept_claim(other.connect(0))] if other_runs else [])
    old, path, cluster.dir = pids(cluster), cluster.dir, tmp_path / "elsewhere"
    copy_without_log(path, cluster.dir)  # what `mv` does
    remove_live(path)
    other.dir = other.dir.rename(path)
    wait_until(lambda: not any(map(is_running, old)))
    with tenure.connect(socket=cluster.runtime / "host-1.sock", timeout=60) as worker:
        assert is_kept(kept_claim(worker))
    if other_runs:
        assert is_kept(kept_claim(other.connect(1, timeout=60)))
    else:
        assert not {"logs", "device-0", "manager-0"} & {file.name for file in path.iterdir()}
        opened = list(files_opened_by(listed(cluster)[1]))
        assert str(cluster.devices[0].memory) in opened
        assert not [file for file in opened if file.startswith(f"{path}/")]
    assert str(other.runtime) in (path / ".runtime").read_text()
    assert all(map(is_kept, claims))

    cluster.tenure("ban", 1, "--timeout", "60s")
    assert all(map(is_kept, claims))


@pytest.mark.release_only
@pytest.mark.parametrize("reads", ["the other's text", "nonsense"])
def test_up_leaves_alone_a_cluster_that_takes_its_folders_path_in_mid_reading(configure, tmp_path, reads):
    """A pipe holds `up` between its look at where its folder is and its reading of the file."""
    cluster, other = configure().up(), configure()
    cluster.tenure("silence", "--suspend", "1h", "--timeout", "60s")
    claim, old = kept_claim(cluster.connect(0)), pids(cluster)
    path, cluster.dir = cluster.dir, tmp_path / "elsewhere"
    copy_without_log(path, cluster.dir)
    for pid in old:  # they read the file too; `up` resumes them to stop them
        pause(pid)
    os.mkfifo(path / "pipe")
    with (path / "pipe").replace(path / "cluster.toml").open("w") as pipe:
        remove_live(path)
        other.dir = other.dir.rename(path)
        pipe.write("?" if reads == "nonsense" else (path / "cluster.toml").read_text())
    wait_until(lambda: not any(map(is_running, old)))
    with tenure.connect(socket=cluster.runtime / "host-1.sock", timeout=60) as worker:
        assert is_kept(kept_claim(worker))
    assert str(other.runtime) in (path / ".runtime").read_text()
    assert is_kept(claim)
    cluster.tenure("ban", 1, "--timeout", "60s")


@pytest.mark.release_only
def test_a_device_begins_no_log_in_another_cluster_that_takes_its_folders_path(configure, tmp_path):
    cluster, other = configure().start(), configure()
    path, cluster.dir = cluster.dir, tmp_path / "elsewhere"
    with paused(cluster.devices[0]), paused(cluster.managers[0]):
        copy_without_log(path, cluster.dir)
        shutil.rmtree(path)
        other.dir = other.dir.rename(path)
    assert not watch(lambda: (path / "device-0").exists() or (path / "manager-0").exists(), 10)


@pytest.mark.release_only
def test_a_device_begins_a_log_in_a_copy_that_replaces_its_folder(configure, tmp_path):
    cluster = configure().start()
    with paused(cluster.devices[0]), paused(cluster.managers[0]):
        copy_without_log(cluster.dir, tmp_path / "copy")
        shutil.rmtree(cluster.dir)
        (tmp_path / "copy").rename(cluster.dir)
    wait_until(lambda: list(cluster.dir.glob("device-0/*")))


@pytest.mark.parametrize(
    "added", ["", '\n[[device]]\naddress = "127.0.0.1:1"\nsize = "1GiB"\n'], ids=["shorter", "as long"]
)
def test_no_claim_is_lost_when_a_removed_device_slips_into_a_deleted_entrys_place(configure, added):
    cluster = configure(devices=2).up()
    cluster.tenure("device", "drain", 1)
    claim, file = kept_claim(cluster.connect(0)), cluster.dir / "cluster.toml"
    cluster.tenure("device", "remove", 1)
    cluster.tenure("device", "add", "--size", "1GiB")
    good = file.read_text()
    before, _, after = good.split("[[device]]", 2)
    file.write_text(f"{before}[[device]]{after}{added}")
    for name in ("up", "agent-0", "manager-0"):
        log = cluster.dir / "logs" / f"{name}.log"
        wait_until(lambda log=log: "put back the [[device]]" in log.read_text())
    file.write_text(good)
    assert is_kept(claim)


@pytest.mark.release_only
def test_an_agent_that_starts_with_a_removed_device_in_a_live_ones_place_ends_no_claim(configure):
    cluster = configure(devices=2).start()
    cluster.tenure("device", "drain", 1)
    claim, file = kept_claim(cluster.connect(0)), cluster.dir / "cluster.toml"
    cluster.tenure("device", "remove", 1)
    cluster.tenure("device", "add", "--size", "1GiB", check=False)
    good = file.read_text()
    before, _, after = good.split("[[device]]", 2)
    file.write_text(f"{before}[[device]]{after}")
    cluster.agents[0].restart()
    assert not watch(lambda: not is_kept(claim), 5)
    file.write_text(good)
    assert is_kept(claim)


def with_first_two_swapped(text):
    head, first, second, *rest = re.split(r"(?=\[\[)", text)
    return "".join([head, second, first, *rest])


@pytest.mark.release_only
@pytest.mark.parametrize("removed_at", ["an unknown address", "the live one's address"])
def test_no_claim_is_lost_by_a_swap_with_a_removed_device_that_no_daemon_can_tell(configure, removed_at):
    cluster = configure(devices=2).up()
    cluster.tenure("device", "remove", 1)
    assert not (cluster.runtime / "device-1.memory").exists()
    claim, file = kept_claim(cluster.connect(0)), cluster.dir / "cluster.toml"
    good, (live, removed) = file.read_text(), (each["address"] for each in cluster.config["device"])
    file.write_text(
        with_first_two_swapped(good.replace(removed, "127.0.0.1:1" if "unknown" in removed_at else live))
    )
    wait_until(lambda: "device 0 has left" in (cluster.dir / "logs" / "up.log").read_text())
    assert not watch(lambda: not (cluster.runtime / "device-0.memory").exists(), 2)  # the agents read it too
    file.write_text(good)
    assert is_kept(claim)


@pytest.mark.release_only
def test_a_host_that_boots_with_a_removed_device_in_a_live_ones_place_follows_the_mended_file(configure):
    cluster = configure(devices=2).start()
    cluster.tenure("device", "remove", 1)
    claim, file = kept_claim(cluster.connect(1)), cluster.dir / "cluster.toml"
    good = file.read_text()
    file.write_text(with_first_two_swapped(good))
    cluster.reboot(0)
    wait_until(lambda: cluster.agents[0].said().count("is running") == 2)
    file.write_text(good)
    assert is_kept(kept_claim(cluster.connect(0, timeout=20)))
    wait_until(lambda: cluster.tenure("check", check=False).returncode == 0)
    assert is_kept(claim)


def test_down_frees_nothing_under_an_up_that_is_starting(configure):
    cluster = configure().up()
    end_supervisor(cluster, signal.SIGTERM)
    memory = cluster.runtime / "device-0.memory"
    with open(cluster.dir / ".up-lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)  # as an `up` does before it has any process to show
        down = subprocess.Popen([TENURE, "down", "--dir", cluster.dir], env=native_env())
        was_freed = watch(lambda: not memory.exists(), 1)
    assert (was_freed, down.wait(timeout=60), memory.exists()) == (False, 0, False)


@contextlib.contextmanager
def next_manager_outwaits_the_last_agent(cluster):
    """Its policy comes through a pipe, once that agent has ended."""
    file = cluster.managers[0].disk / "policy.json"
    os.kill(old := listed(cluster)[2], signal.SIGKILL)
    wait_until(lambda: not is_running(old))
    kept = file.rename(cluster.dir / "kept")
    os.mkfifo(file)

    def feed():
        with contextlib.suppress(BrokenPipeError), file.open("w") as pipe:
            wait_until(lambda: not is_running(listed(cluster)[-1]))
            pipe.write(kept.replace(file).read_text())
            time.sleep(0.2)  # in which `up` sees that too

    feeder = threading.Thread(target=feed, daemon=True)
    feeder.start()
    yield
    feeder.join(30)


def test_workers_are_served_after_a_takeover_that_fails(configure):
    cluster = configure().up()
    claim, file = kept_claim(cluster.connect(0)), cluster.dir / "cluster.toml"
    good, taken = file.read_text(), cluster.runtime / "taken.sock"
    end_supervisor(cluster)
    cluster.set_config("host", 1, socket=str(taken))
    with (
        next_manager_outwaits_the_last_agent(cluster),
        socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as other,
    ):
        other.bind(str(taken))
        other.listen(100)
        assert "agent 1 could not start" in cluster.tenure("up", "--detach", check=False).stderr
    assert is_kept(claim)
    file.write_text(good)
    cluster.up()
    assert is_kept(claim)
