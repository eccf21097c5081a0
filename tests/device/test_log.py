"""`tenure log`, `events`, `who` and `audit`, on a running cluster."""

import json
import re
import signal
import subprocess
import time

import pytest

import tenure
from clocks import WallClock
from harness import BLOCK, TENURE, native_env, wait_until
from monitoring import HOSTILE, address, elsewhere, get, wait_ready


@pytest.fixture
def pool(configure):
    return configure().start()


def lines(done):
    return [json.loads(line) for line in done.stdout.splitlines()]


def churn(worker, rounds):
    for _ in range(rounds):
        worker.claim(blocks=3).release()


def test_an_access_is_in_the_log_as_soon_as_it_returns(pool):
    clock, worker = WallClock(), pool.connect(head=1)
    claim = worker.claim(blocks=1)
    claim.write(7, b"hello")
    claim.release()

    records = pool.log("--block", claim.blocks[0])
    assert [(r["op"], r["result"], r["area"]) for r in records] == [
        ("cas", "ok", "table"),
        ("store", "ok", "data"),
        ("cas", "ok", "table"),
    ]
    assert {(r["head"], r["incarnation"]) for r in records} == {(1, worker.incarnation)}
    assert (records[1]["offset"], records[1]["bytes"]) == (7, 5)
    assert (records[0]["before"]["state"], records[0]["after"]["head"]) == ("free", 1)
    since = pool.log("--block", claim.blocks[0], "--since", records[1]["time"])
    assert clock.are_same(since, records[len(records) - len(since) if clock.was_stepped() else 1 :])


def test_rejections_by_head_or_by_name(configure):
    pool = configure()
    pool.set_config("host", 1, name="gpu-b")
    claim = pool.start().connect(head=0).claim(blocks=1)
    with pytest.raises(tenure.NotOwner):
        pool.connect(head=1).store(claim.blocks[0] * BLOCK, b"mine")

    clock = WallClock()
    (rejected,) = pool.log("--rejected")
    assert (rejected["head"], rejected["op"], rejected["result"]) == (1, "store", "not-owner")
    assert clock.are_same(pool.log("--rejected", "--head", "gpu-b"), [rejected])
    assert pool.log("--rejected", "--head", 0) == []
    assert {record["head"] for record in pool.log("--head", 1)} == {1}


def test_events_and_who_tell_the_story_of_a_fence(pool):
    claim = pool.connect(head=1, name="decode\x1b[2J").claim(blocks=5)
    clock, block = WallClock(), claim.blocks[0]
    held = pool.json("who", block)
    assert (held["state"], held["head"], held["worker"], held["fenced"]) == (
        "owned",
        1,
        "decode\x1b[2J",
        False,
    )
    assert "\x1b" not in pool.tenure("who", block).stdout

    pool.tenure("fence", 1)
    wait_until(lambda: pool.json("who", block)["state"] == "free")
    (spell,) = pool.json("who", block)["history"]
    (now,), (then,) = clock.comparable([spell], held["history"], field="from")
    assert (spell["head"], now["from"]) == (1, then["from"])
    assert spell["end"].startswith("swept by")

    (fence,) = lines(pool.tenure("events", "--json", "--since", "10m"))
    assert (fence["op"], fence["head"], fence["incarnation"]) == ("fence", 1, 1)
    assert (fence["cause"], fence["blocks_lost"]) == ("operator", 5)
    assert spell["from"] < fence["time"] < spell["until"] or clock.was_stepped()
    assert pool.json("audit")["devices"][0]["fences"] == 1


def test_blocks_are_numbered_over_the_whole_pool(configure):
    pool = configure(devices=2, size="64MiB").start()
    worker = pool.connect()
    claims = [worker.claim(blocks=16), worker.claim(blocks=16)]
    assert max(block for claim in claims for block in claim.blocks) == 31
    assert [(r["device"], r["after"]["state"]) for r in pool.log("--block", 31)] == [(1, "owned")]
    assert pool.json("who", 31)["device"] == 1
    times = [record["time"] for record in pool.log()]
    assert times == sorted(times)


def test_a_missing_log_is_named_and_the_audit_does_not_pass(configure):
    pool = configure(devices=2).start()
    pool.devices[1].kill()
    pool.devices[1].wipe_disk()
    done = pool.tenure("audit", "--json", check=False)
    assert (done.returncode, json.loads(done.stdout)["incomplete"]) == (1, [1])
    done = pool.tenure("log", check=False)
    assert (done.returncode, "device 1" in done.stderr, "device 0" in done.stdout) == (1, True, True)
    pool.tenure("audit", "--device", 0)


def test_following_across_kills_a_lost_disk_and_a_wipe(pool):
    worker = pool.connect()
    argv = [TENURE, "audit", "--follow", "--json", "--dir", pool.dir]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=native_env()) as follower:
        try:
            assert b"Following" in follower.stderr.readline()
            for _ in range(3):
                churn(worker, 200)
                pool.devices[0].restart()
            (whole,) = pool.json("audit")["devices"]
            assert (whole["gaps"], whole["from_start"]) == ([], True)

            for wipe in (pool.devices[0].wipe_disk, pool.devices[0].wipe_memory):
                pool.devices[0].kill()
                wipe()
                pool.devices[0].start()
                pool.wait_attached()
                churn(pool.connect(), 200)
                pool.audit()
        finally:
            follower.send_signal(signal.SIGINT)
        report = json.loads(follower.communicate(timeout=60)[0])
    assert (follower.returncode, report["violations"]) == (0, 0)
    assert [gap["kind"] for gap in report["devices"][0]["gaps"]] == ["disk-lost", "new-memory"]


def test_damage_fails_the_audit(pool):
    churn(pool.connect(), 200)
    pool.audit()
    with (pool.devices[0].disk / "access.log").open("r+b") as file:
        file.seek(3 * 4096 + 1000)
        file.write(b"damaged!")
    done = pool.tenure("audit", check=False)
    assert (done.returncode, "log-intact" in done.stdout) == (1, True)


def test_a_paused_or_dead_device_does_not_hang_the_commands(pool):
    block = pool.connect().claim(blocks=1).blocks[0]
    pool.audit()
    pool.devices[0].pause()
    done = pool.tenure("audit", check=False)
    assert (done.returncode, "stalled" in done.stdout) == (1, True)
    pool.devices[0].kill()
    assert pool.json("audit")["devices"][0]["caught_up"]
    answer = pool.json("who", block, check=False)
    assert (answer["state"], answer["history"][0]["head"]) == ("unknown", 0)


def test_a_closed_pipe_is_no_error(pool):
    churn(pool.connect(), 2000)
    argv = [TENURE, "log", "--dir", pool.dir]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=native_env()) as printer:
        assert printer.stdout.readline()
        printer.stdout.close()
        assert (printer.stderr.read(), printer.wait()) == (b"", 0)


def test_a_time_without_a_zone_is_local(pool):
    def since(offset):
        moment = time.strftime("%Y-%m-%d %H:%M", time.gmtime(time.time() + 9 * 3600 + offset))
        return pool.tenure("events", "--all", "--since", moment, env={"TZ": "Asia/Tokyo"}).stdout

    assert "attach" in since(-600)
    assert since(600) == ""


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["log", "--since", "10"], "such as 90s"),
        (["log", "--block", "2048"], "0 to 2047"),
        (["log", "--head", "nobody"], "nobody"),
        (["who", "-3"], "block"),
        (["audit", "--device", "1"], "no device 1"),
        (["audit"], "never run"),
    ],
)
def test_bad_input_is_named(configure, arguments, message):
    done = configure().tenure(*arguments, check=False)
    assert done.returncode != 0
    assert message in done.stdout + done.stderr


def test_an_incident_is_read_from_another_machine_with_its_names(pool, tmp_path):
    admin = elsewhere(pool, tmp_path / "admin", "managers.key")
    claims = [pool.connect(1, name=name).claim(blocks=n) for name, n in ((HOSTILE, 5), ("decode", 2))]
    pool.connect(1, name="idle")
    clock, block = WallClock(), claims[1].blocks[0]
    pool.tenure("fence", 1)
    with pytest.raises(tenure.NotOwner):
        pool.connect(0, name="stray").store(block * BLOCK, b"x")
    wait_until(lambda: pool.status()["owned"] == 0)

    (fence,) = lines(admin("events", "--json"))
    assert (fence["host"], fence["blocks_lost"]) == ("host-1", 7)
    assert [(each["name"], each["blocks_lost"]) for each in fence["workers"]] == [(HOSTILE, 5), ("decode", 2)]
    (text,) = admin("events").stdout.splitlines()
    assert text.endswith('worker "decode" in slot 1 lost 2')
    assert 'host host-0; worker "stray"' in admin("log", "--rejected").stdout
    assert '(host-1), worker "decode"; swept by' in admin("who", block).stdout
    assert clock.are_same(lines(admin("log", "--block", block, "--json")), pool.log("--block", block))
    done = admin("audit", "--json")
    assert (done.returncode, json.loads(done.stdout)["devices"][0]["fences"]) == (0, 1)

    worker = pool.spawn_worker(0, name="crashes")
    worker.claim(blocks=3)
    worker.kill()
    (gone,) = wait_until(lambda: lines(admin("events", "--json", "--head", 0)))
    assert (gone["worker"], gone["blocks_lost"]) == ("crashes", 3)

    pool.devices[0].stop()
    done = admin("who", block)
    assert (done.returncode, "no change" in done.stdout, "cannot read its log" in done.stderr) == (
        1,
        False,
        True,
    )


def test_only_the_managers_key_reads_the_log_from_afar(pool, tmp_path):
    done = elsewhere(pool, tmp_path / "host", "head-0.key")("log")
    assert (done.returncode, done.stdout, "managers.key" in done.stderr) == (1, "", True)
    assert "attach" in elsewhere(pool, tmp_path / "device", "root.key")("log").stdout


def test_an_audit_from_another_machine_follows_across_a_restart(pool, tmp_path):
    elsewhere(pool, tmp_path / "admin", "managers.key")
    argv = [TENURE, "audit", "--follow", "--json", "--dir", tmp_path / "admin"]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=native_env()) as follower:
        try:
            assert b"Following" in follower.stderr.readline()
            device = wait_ready(address(pool, "device"))
            # Its own, the manager's and the audit's. Both agents open one after 5 s.
            connections = re.compile(r'tenure_device_connections{purpose="service".*} [35]')
            wait_until(lambda: connections.search(get(device, "/metrics")[1]))
            pool.devices[0].restart()
            churn(pool.connect(), 200)
        finally:
            follower.send_signal(signal.SIGINT)
        report = json.loads(follower.communicate(timeout=60)[0])
    assert (follower.returncode, report["devices"][0]["gaps"]) == (0, [])
    assert report["devices"][0]["records"] > 400


def test_a_loss_of_memory_is_an_event(pool):
    pool.connect().claim(blocks=3)
    assert pool.tenure("events").stdout == ""
    pool.devices[0].kill()
    pool.devices[0].wipe_memory()
    came_back = f"@{int(time.time()) + 1}"
    time.sleep(1)
    pool.devices[0].start()
    pool.wait_attached()
    (loss,) = [e for e in lines(pool.tenure("events", "--json", "--since", came_back)) if e["head"] is None]
    assert (loss["op"], loss["device"]) == ("memory-lost", 0)
    assert "every claim on it was lost" in pool.tenure("events", "--head", 0).stdout
    assert "memory-lost" not in pool.tenure("events", "--since", "now").stdout
    assert 0 <= pool.status()["devices"][0]["memory_lost_s_ago"] < 120


def test_a_loss_of_memory_is_an_event_though_the_log_was_lost_too(pool):
    pool.connect().claim(blocks=3)
    pool.devices[0].kill()
    pool.devices[0].wipe_memory()
    pool.devices[0].wipe_disk()
    pool.devices[0].start()
    pool.wait_attached()
    assert pool.tenure("events").stdout.count("memory-lost") == 1
    assert pool.status()["devices"][0]["memory_lost_s_ago"] is not None
    pool.devices[0].kill()
    pool.devices[0].start()
    pool.wait_attached()
    assert pool.tenure("events").stdout.count("memory-lost") == 1
    assert pool.json("audit")["held"]


def test_after_the_log_has_wrapped_the_commands_say_what_is_missing(configure):
    pool = configure()
    pool.set_config("device", 0, log_size="4MiB")
    worker = pool.start().connect()
    first, busy = worker.claim(blocks=1), worker.claim(blocks=1)
    assert pool.tenure("log", "--since", "1h", "--block", first.blocks[0]).stderr == ""
    wrapped = lambda: pool.json("who", first.blocks[0])["log_kept_from"]  # noqa: E731
    wait_until(lambda: [busy.read(n, 1) for n in range(20_000)] and wrapped(), timeout=240)

    answer = pool.tenure("who", first.blocks[0]).stdout
    assert ("no change" in answer, "unknown, because the log has wrapped" in answer) == (False, True)
    done = pool.tenure("log", "--since", "1h", "--block", first.blocks[0], check=False)
    assert (done.returncode, done.stdout, "has wrapped" in done.stderr) == (1, "", True)
    assert pool.tenure("log", "--since", "now").stderr == ""
    assert pool.tenure("events", "--all", "--since", "1h").stderr == ""  # they have a ring of their own


def test_a_log_that_was_set_aside_is_named(pool):
    pool.devices[0].stop()
    pool.set_config("device", 0, log_size="8MiB")
    pool.devices[0].start()
    pool.wait_attached()
    earlier = str(pool.dir / "device-0" / "previous")
    assert f"Not audited: the earlier log in {earlier}" in pool.tenure("audit").stdout
    assert pool.json("audit")["devices"][0]["set_aside"] == [earlier]
    assert earlier in pool.tenure("log").stderr
