"""fence, ban, unban, quota, silence and status, and the policy's life across failures."""

import json
import time

import pytest

from faults import claim_until_refused, when_granted
from harness import BLOCK, wait_until

import tenure  # isort: skip


def incarnations(cluster, head):
    return cluster.host(head)["incarnations"]


def wait_for_host(cluster, head, **fields):
    def matches():
        done = cluster.tenure("status", "--json", check=False)
        hosts = json.loads(done.stdout)["hosts"] if done.stdout else []
        return any(host["head"] == head and fields.items() <= host.items() for host in hosts)

    wait_until(matches, what=f"head {head} has {fields}")


def device_states(cluster):
    done = cluster.tenure("status", "--json", check=False)
    return [device["state"] for device in json.loads(done.stdout)["devices"]] if done.stdout else []


def wipe(device):
    device.kill()
    device.wipe_memory()
    device.wipe_disk()
    device.start()


def test_status_shows_hosts_workers_and_pids(configure):
    cluster = configure(devices=2, managers=2).up()
    claim = cluster.connect(head=1, name="prefill \x1b[2J ü").claim(blocks=5)
    status = cluster.status()
    assert [status[key] for key in ("total", "free", "owned", "offered")] == [2048, 2043, 5, 0]
    idle, busy = status["hosts"]
    assert (idle["head"], idle["blocks"], idle["workers"]) == (0, 0, [])
    assert (busy["state"], busy["blocks"], busy["incarnation"], busy["incarnations"]) == (
        "live",
        5,
        1,
        [1, 1],
    )
    version = cluster.tenure("--version").stdout.split()[1]
    assert busy["workers"] == [
        {"slot": 0, "name": "prefill \x1b[2J ü", "version": version, "state": "live", "blocks": 5}
    ]
    assert len({entry["pid"] for kind in ("hosts", "devices", "managers") for entry in status[kind]}) == 6
    text = cluster.tenure("status").stdout
    assert "10 MiB" in text
    assert "ü" in text
    assert "\x1b" not in text
    assert claim.release()


def test_status_names_what_it_cannot_reach(configure):
    cluster = configure(devices=2).start()
    cluster.devices[0].pause()
    status = cluster.status()
    assert (status["unreachable"], status["total"]) == ([0], 1024)
    assert status["hosts"][0]["incarnations"] == [None, 1]
    cluster.devices[1].kill()
    done = cluster.tenure("status", check=False)
    assert done.returncode == 1
    assert "cannot reach any device" in done.stderr


def test_a_fenced_host_rejoins_empty(cluster):
    worker = cluster.connect(head=0)
    claim = worker.claim(blocks=4)
    bystander = cluster.connect(head=1).claim(blocks=1)
    cluster.tenure("fence", cluster.host(0)["name"])
    with pytest.raises(tenure.Fenced) as fenced:
        claim.write(0, b"late")
    assert fenced.value.cause == "operator"
    again = worker.claim(blocks=2)
    wait_until(lambda: cluster.status()["owned"] == 3)
    assert [(host["incarnation"], host["blocks"]) for host in cluster.status()["hosts"]] == [(2, 2), (1, 1)]
    assert again.release()
    assert bystander.release()
    cluster.audit()


def test_a_ban_keeps_a_host_off_until_it_is_lifted(daemons):
    worker = daemons.connect(head=0)
    claim = worker.claim(blocks=4)
    assert daemons.json("ban", 0)["complete"]
    assert not claim.release()
    with pytest.raises(tenure.Error, match="ban"):
        worker.claim(blocks=1, timeout=10)
    wait_until(lambda: "banned; let it back" in daemons.agents[0].said())
    daemons.reboot(0)
    wait_until(lambda: daemons.agents[0].said().count("banned; let it back") == 2)
    wait_for_host(daemons, 0, state="banned", incarnation=1, awaiting_sweep=0)
    daemons.tenure("unban", 0)
    daemons.wait_attached(0)
    assert daemons.connect(head=0).claim(blocks=1).release()


def test_a_fence_that_missed_a_device_is_finished_there_and_nowhere_else(configure):
    cluster = configure(devices=2).start()
    cluster.devices[1].kill()
    done = cluster.tenure("fence", 0, "--json", "--timeout", "3s", check=False)
    assert done.returncode == 1
    assert json.loads(done.stdout)["unreachable"] == [1]
    assert "device 1" in done.stderr
    wait_for_host(cluster, 0, incarnations=[2, None])
    cluster.managers[0].restart()
    cluster.devices[1].start()
    wait_for_host(cluster, 0, incarnations=[2, 2], state="live")
    cluster.tenure("quota", 1, "1GiB")  # the managers have been round again since
    assert [incarnations(cluster, head) for head in (0, 1)] == [[2, 2], [1, 1]]


def test_a_ban_that_missed_a_device_is_finished_when_it_returns(configure):
    cluster = configure(devices=2).start()
    cluster.devices[0].kill()
    assert cluster.tenure("ban", 0, "--timeout", "3s", check=False).returncode == 1
    cluster.devices[0].start()
    wait_until(lambda: [row for row in cluster.log("--head", 0) if row["op"] == "fence"][1:])
    wait_for_host(cluster, 0, state="banned", incarnations=[1, 1])


def test_a_host_is_not_called_banned_while_a_device_that_missed_the_ban_lets_it_write(configure):
    cluster = configure(devices=2, size="64MiB").start()
    worker = cluster.connect(head=0)
    claim = max((worker.claim(blocks=16) for _ in range(2)), key=lambda each: each.blocks[0])
    cluster.managers[0].kill()
    cluster.devices[1].pause()
    cluster.tenure("ban", 0, "--timeout", "3s", check=False)
    wait_for_host(cluster, 0, state="banning", pending_on=[1])
    cluster.devices[1].resume()
    claim.write(0, b"still here", timeout=30)
    assert (cluster.host(0)["state"], cluster.host(0)["pending_on"]) == ("banning", [1])
    assert "may still use device 1" in cluster.tenure("status").stdout
    cluster.managers[0].start()
    wait_for_host(cluster, 0, state="banned", pending_on=[])


def test_with_no_manager_a_fence_is_complete_and_a_ban_is_not(configure):
    cluster = configure().start()
    claim = cluster.connect(head=1).claim(blocks=7)
    cluster.managers[0].kill()
    cluster.tenure("fence", 0)
    done = cluster.tenure("ban", 1, "--timeout", "3s", check=False)
    assert done.returncode == 1
    assert "No manager" in done.stderr
    assert not claim.release()
    wait_until(lambda: cluster.status()["owned"] == 0, what="the other host's agent sweeps")


def test_a_wiped_device_waits_for_every_manager_and_keeps_the_bans(configure):
    cluster = configure(managers=3).start()
    *informed, behind = cluster.managers
    behind.kill()
    cluster.tenure("ban", 0)
    for manager in informed:
        manager.kill()
    wipe(cluster.devices[0])
    behind.start()
    wait_until(lambda: "waits for the policy" in cluster.agents[0].said().partition("is over")[2])
    time.sleep(0.5)
    assert device_states(cluster) == ["new"]
    for manager in informed:
        manager.start()
    cluster.wait_attached(1)
    assert (cluster.host(0)["state"], cluster.host(0)["incarnation"]) == ("banned", 0)


def test_a_wiped_device_takes_the_policy_from_a_survivor(configure):
    cluster = configure(devices=2, managers=2).start()
    cluster.tenure("ban", 0)
    for manager in cluster.managers:
        manager.kill()
        manager.wipe_disk()
    wipe(cluster.devices[0])
    for manager in cluster.managers:
        manager.start()
    cluster.wait_attached(1)
    assert (cluster.host(0)["state"], incarnations(cluster, 0)) == ("banned", [0, 1])


def test_an_old_disk_does_not_bring_a_ban_back(configure):
    cluster = configure(managers=3).start()
    old = cluster.managers[0]
    cluster.tenure("ban", 0)
    wait_until((old.disk / "policy.json").exists)
    old.kill()
    before = (old.disk / "policy.json").read_text()
    cluster.tenure("unban", 0)
    old.start()
    wait_until(lambda: (old.disk / "policy.json").read_text() != before)
    wait_for_host(cluster, 0, state="live", incarnation=2)


def test_a_damaged_policy_file_is_named_and_left_alone(configure):
    cluster = configure()
    file = cluster.managers[0].disk / "policy.json"
    file.parent.mkdir(exist_ok=True)
    file.write_text('{"version": 1, "poo')
    done = cluster.tenure("manager", check=False)
    assert done.returncode == 1
    assert str(file) in done.stderr
    assert file.read_text() == '{"version": 1, "poo'


def test_a_quota_holds_over_all_devices_and_takes_nothing_away(configure):
    cluster = configure(devices=3, size="6GiB").start()
    worker = cluster.connect(head=0)
    cluster.tenure("quota", 0, "20 mib")
    claims, reason = claim_until_refused(worker)
    assert (len(claims), reason) == (10, "quota")
    cluster.tenure("quota", 0, 0)
    assert cluster.json("quota", 0)["quota"] == 0
    assert claims.pop().release()
    assert claim_until_refused(worker) == ([], "quota")
    assert cluster.host(0)["blocks"] == 9
    cluster.tenure("quota", 0, "None")
    assert len(worker.claim(blocks=100).blocks) == 100


def test_an_excess_on_one_device_leaves_no_room_on_another_until_it_is_released(configure):
    cluster = configure(devices=2, managers=3).start()
    worker = cluster.connect(head=0)
    excess = worker.claim(blocks=90)
    cluster.managers[1].pause()
    cluster.tenure("quota", 0, 100 * BLOCK)
    cluster.managers[0].kill()
    claims, reason = claim_until_refused(worker)
    assert (len(claims), reason) == (10, "quota")

    cluster.managers[1].resume()
    wipe(cluster.devices[claims[0].blocks[0] // 1024])
    cluster.wait_attached()
    claims = [when_granted(worker.claim, 10)]
    assert claim_until_refused(worker) == ([], "quota")

    assert excess.release()
    claims += [when_granted(worker.claim, 50), when_granted(worker.claim, 40)]
    assert claim_until_refused(worker) == ([], "quota")
    cluster.audit()


def test_an_added_device_gives_a_host_at_its_quota_no_more(configure):
    cluster = configure(size="1GiB").up()
    worker = cluster.connect(head=0)
    cluster.tenure("quota", 0, 100 * BLOCK)
    held = worker.claim(blocks=100)
    cluster.tenure("device", "add", "--size", "1GiB")
    wait_until(lambda: len(worker.incarnations) == 2 and all(worker.incarnations))
    assert claim_until_refused(worker) == ([], "quota")
    assert held.release()

    def each_device_has_half():
        claims = [when_granted(worker.claim, 50) for _ in range(2)]
        assert claim_until_refused(worker) == ([], "quota")
        worker.release_many(claims)
        return {claim.blocks[0] // 512 for claim in claims} == {0, 1}

    wait_until(each_device_has_half, timeout=4)


def test_a_quota_outlives_the_device(configure):
    cluster = configure().start()
    cluster.tenure("quota", 0, 3 * BLOCK)
    wipe(cluster.devices[0])
    cluster.wait_attached()
    assert len(claim_until_refused(cluster.connect(head=0))[0]) == 3


def test_the_silence_timeout_can_be_changed_and_suspended(configure):
    cluster = configure().start()
    assert cluster.json("silence")["silence_s"] == 3
    assert cluster.json("silence", "--suspend", "10m")["suspended_s"] > 500
    assert cluster.json("silence", "1500ms")["silence_s"] == 1.5
    cluster.agents[0].kill()
    time.sleep(4)
    assert (cluster.host(0)["state"], cluster.host(0)["last_fence"]) == ("stalled", None)
    assert cluster.json("silence", "--resume")["suspended_s"] == 0
    wait_for_host(cluster, 0, state="fenced", last_fence="silence")


@pytest.mark.parametrize(
    ("arguments", "complaint"),
    [
        (["fence", "9"], "9"),
        (["ban", "no-such-host"], "no-such-host"),
        (["quota", "0", "3MiB"], "2 MiB"),
        (["quota", "0", "lots"], "lots"),
        (["quota", "0", "129TiB"], "128 TiB"),
        (["silence", "10ms"], "from 1 second"),
        (["silence", "soon"], "not a time"),
        (["silence", "nan"], "not a time"),
        (["silence", "--suspend", "1e30h"], "24 hours"),
        (["manager", "--index", "1"], "no manager 1"),
        (["agent"], "--head"),
    ],
)
def test_bad_arguments_are_refused_before_the_pool_is_asked(configure, arguments, complaint):
    done = configure().tenure(*arguments, check=False)
    assert done.returncode != 0
    assert complaint in done.stderr
