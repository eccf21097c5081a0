"""tenure-bench, and through it the whole system under every fault of the workload format."""

import csv
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import BENCH, ROOT, TROUBLE, UNDER_TSAN, is_running, native_env, run, wait_until

QUICK = ROOT / "workloads" / "quick"
PERCENTILES = {"p50", "p99", "p999", "max"}
LATENCIES = {"claim_us", "claim_from_send_us", "release_us", "refusal_us", "written_us"}
FIGURES = LATENCIES | {"ops_per_s", "blocks_per_s", "worst_second_claim_p99_us", "worst_host_claim_p99_us"}
FIGURES |= {"unanswered", "round_trips_per_op", "cas_failed_share", "held_share_at_end", "cpu_seconds"}
FIGURES |= {"at_once_share", "stock_share", "packets_per_op"}
RACK = '[pool]\nsize = "4GiB"\n[hosts]\ncount = 2\nworkers = 2\n'
SINGLE = RACK + '[[claim]]\nname = "one"\nblocks = [1, 1]\ntouch_share = 0.2\n'
# Seconds. A figure of what was done within a phase may be 0 unless the phase outlasts any process's stall.
AMPLE = 4
BARE_SOCKETS = pytest.mark.skipif(
    UNDER_TSAN, reason="TSan cannot see that clients order the server's threads"
)


@pytest.fixture
def workload(tmp_path):
    """Writes a workload of single blocks with one phase, or the text given."""

    def write(text=None, seconds=1, more=""):
        phase = f'[[phase]]\nname = "only"\nseconds = {seconds}\nrate = 500\nfill = 0.5\n'
        file = tmp_path / "workload.toml"
        file.write_text(text or SINGLE + phase + more)
        return file

    return write


@pytest.fixture
def bench(tmp_path):
    """Runs it to the end, and returns the report."""

    def go(file, *arguments, under=(), timeout=400):
        kept = tmp_path / "kept"
        try:
            run(
                *under,
                BENCH,
                file,
                "--json",
                tmp_path / "report.json",
                "--keep",
                kept,
                *arguments,
                timeout=timeout,
            )
            assert not [out.name for out in kept.glob("*.out") if TROUBLE.search(out.read_text())]
        finally:
            for out in sorted(kept.glob("*.out")):
                print(f"--- {out.name}\n{out.read_text()[-3000:]}")
            shutil.rmtree(kept, ignore_errors=True)
        report = json.loads((tmp_path / "report.json").read_text())
        assert (report["violations"], report["leaked_blocks"], report["healthy_hosts_fenced"]) == (0, 0, 0)
        return report

    return go


@pytest.fixture
def launch(tmp_path):
    """Starts it in the background, with its folder under tmp_path/scratch."""
    started = []

    def go(*arguments):
        (tmp_path / "scratch").mkdir(exist_ok=True)
        env = native_env() | {"TMPDIR": str(tmp_path / "scratch")}
        argv = [str(word) for word in (BENCH, *arguments)]
        started.append(subprocess.Popen(argv, env=env, stderr=subprocess.PIPE, text=True, process_group=0))
        return started[-1]

    yield go
    for process in started:
        process.kill()
        print(process.communicate()[1])


def children(process):
    """Their command lines, by pid."""
    pids = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
    return {int(pid): Path(f"/proc/{pid}/cmdline").read_text().split("\0") for pid in pids}


def workers(process):
    return [pid for pid, argv in children(process).items() if "--worker" in argv]


def test_the_sample_workload_gives_every_field_of_the_sample_report(bench):
    def fields(value):
        members = value.items() if isinstance(value, dict) else []
        return {(key, *path) for key, member in members for path in fields(member)} | {()}

    report = bench(ROOT / "docs/formats/workload.toml")
    sample = json.loads((ROOT / "docs/formats/bench-report.sample.json").read_text())
    assert report["version"] == sample["version"]
    assert fields(report) >= fields(sample)


def test_a_calm_run_reports_every_figure(bench, transport, tmp_path):
    report = bench(QUICK / "calm.toml", "--transport", transport, "--map", tmp_path / "map.csv")
    assert list(report["phases"]) == ["open", "closed", "streaming", "over-asked"]
    for phase in [report["total"], *report["phases"].values()]:
        assert set(phase) > FIGURES
        assert all(set(phase[name]) == PERCENTILES for name in LATENCIES)
        for kind in phase["kinds"].values():
            assert set(kind) == {"asked", "granted", "refused", "refused_with_room", "claim_us"}
            assert kind["asked"] == kind["granted"] + kind["refused"]
    assert report["phases"]["over-asked"]["kinds"]["kv"]["refused"] > 0
    assert report["phases"]["streaming"]["calls_apart"] > 0
    assert report["fences"] == []
    assert report["checks"]["stamps_read"] > 0
    assert report["audit"]["records"] > 0
    with (tmp_path / "map.csv").open() as file:
        assert {row["head"] for row in csv.DictReader(file)} == {"0", "1", "2", "3"}


def test_faults_on_hosts(bench, transport):
    report = bench(QUICK / "hosts.toml", "--transport", transport)
    assert {fence["cause"] for fence in report["fences"]} >= {"silence", "ban"}
    assert all(fence["fault_to_fence_ms"] > 0 for fence in report["fences"])
    assert all(fence["fence_to_free_ms"] < 10_000 for fence in report["fences"])
    assert report["checks"]["late_writes_rejected"] > 0
    assert report["audit"]["whole"]


def test_faults_on_agents_workers_and_managers(bench, transport):
    report = bench(QUICK / "processes.toml", "--transport", transport)
    assert report["checks"]["late_writes"] > report["checks"]["late_writes_rejected"]
    assert report["total"]["calls_apart"] > 0


def test_faults_on_devices(bench, transport):
    report = bench(QUICK / "devices.toml", "--transport", transport)
    assert report["fences"] == []
    assert report["checks"]["late_writes_rejected"] > 0  # those to the wiped device
    assert report["total"]["calls_apart"] > 0


def mix(claim, *phases):
    text = RACK + f'[[claim]]\nname = "kv"\nblocks = [1, 4]\n{claim}\n'
    return text + "".join(
        f'[[phase]]\nname = "{n}"\nseconds = {AMPLE}\n{phase}\n' for n, phase in enumerate(phases)
    )


@pytest.mark.release_only  # a write has 500 ms
def test_whole_claims_are_written_and_read_back(bench, workload):
    report = bench(workload(mix('touch = "all"', "rate = 20\nfill = 0.02")))
    assert report["total"]["streamed_bytes_per_s"] > 0
    assert report["checks"]["stamps_read"] > 0


@pytest.mark.parametrize("when_refused", ["give-up", "retry", "evict"])
def test_a_refused_worker_does_as_its_kind_says(bench, workload, when_refused):
    # It is first filled evenly. A worker with three quarters of it would be at its target, and release.
    file = workload(mix(f'when_refused = "{when_refused}"', "rate = 0\nfill = 1", "rate = 12\nfill = 3"))
    total = bench(file)["total"]
    claims = total["kinds"]["kv"]
    assert total["refused_share"] == claims["refused"] / claims["asked"] > 0
    assert (total["release_us"]["max"] > 0) == (when_refused == "evict")
    assert when_refused == "evict" or (claims["asked"] > 100) == (when_refused == "retry")


def test_an_absent_host_joins_in_a_later_phase(bench, workload):
    absent = "rate = 500\nfill = 0.2\nabsent_hosts = 1"  # twice, since holdings are read just after a phase
    phases = bench(workload(mix("", absent, absent, "rate = 500\nfill = 0.5")))["phases"]
    assert phases["0"]["held_blocks_by_host"][1] == 0 < phases["2"]["held_blocks_by_host"][1]


def test_a_trace_is_replayed_within_its_fill(bench, workload, tmp_path):
    lines = [{"timestamp": i // 50 * 3000, "hash_ids": [0, 1 + i % 40, 100 + i]} for i in range(200)]
    # A late hit, so that the holdings are not read while a victim's release is under way.
    lines.append({"timestamp": 10_000 * AMPLE, "hash_ids": [0]})
    (tmp_path / "trace.jsonl").write_text("\n".join(map(json.dumps, lines)))
    trace = '[trace]\nfile = "trace.jsonl"\nblocks_per_id = 16\nspeedup = 10\nfill = 0.5\n'
    report = bench(workload(RACK + trace))
    phase = report["phases"]["trace"]
    assert 240 <= phase["kinds"]["trace"]["granted"] < 600
    assert phase["release_us"]["max"] > 0
    assert phase["held_share_at_end"] <= 0.5


@pytest.mark.parametrize(
    "arguments", ["--target=valkey", "--target=noop", "--target=echo", "--target=echo --transport=shm"]
)
def test_other_targets_take_the_same_calls(bench, workload, arguments):
    if "valkey" in arguments and not shutil.which("valkey-server"):
        pytest.skip("valkey-server is not on PATH; `scripts/setup bench` installs it")
    total = bench(workload(), *arguments.split())["total"]
    assert 200 < total["kinds"]["one"]["granted"] < 300
    assert total["unanswered"] == 0


@pytest.mark.parametrize(
    "arguments",
    [
        "--encrypt --reserve=auto",
        "--transport=shm",
        "--target=copy --stripes=2",
        pytest.param("--target=sockets", marks=BARE_SOCKETS),
        pytest.param("--target=sockets --encrypt --stripes=3", marks=BARE_SOCKETS),
        "--target=valkey",
    ],
)
def test_whole_values_are_read_and_checked_through_overload(bench, workload, arguments):
    text = (QUICK / "bytes.toml").read_text()
    if "valkey" in arguments:
        if not shutil.which("valkey-server"):
            pytest.skip("valkey-server is not on PATH; `scripts/setup bench` installs it")
        text = text.partition("[[fault]]")[0]
    report = bench(workload(text), *arguments.split())
    total = report["total"]
    assert sum(total["good_bytes_by_host"]) == pytest.approx(total["good_bytes_per_s"] * total["seconds"])
    assert total["written_us_by_kind"]["small"]["max"] > 0
    assert total["kinds"]["small"]["asked"] < 1000
    if not UNDER_TSAN:  # where one value takes most of the 500 ms that an access has
        assert [moved > 0 for moved in total["good_bytes_by_host"]] == [False, True, True]
        assert total["read_us"]["max"] > 0 < total["cpu_seconds_per_gb"]
        assert report["checks"]["stamps_read"] > 0


@pytest.mark.parametrize("target", ["tenure", "echo"])
def test_each_whole_insert_and_read_is_good_or_else_counted(bench, workload, target):
    text = mix('reads = 2\nwhen_refused = "replace"', "rate = 5\nfill = 3", "rate = 0\nfill = 3")
    text = text.replace("4GiB", "512MiB").replace("[1, 4]", "5").replace("workers = 2", "workers = 1")
    pause = '[[fault]]\nat = 0.1\naction = "pause"\ntarget = "device"\nseconds = 3\n'
    total = bench(workload(text.replace("count = 2", "count = 1") + pause), "--target", target)["total"]
    good = sum(total["good_bytes_by_host"]) / (10 << 20)
    missed = total["busy"] + total["failed_accesses"] + total["skipped_accesses"]
    inserts = total["kinds"]["kv"]["asked"] + total["calls_apart"]
    assert 2 * inserts + total["kinds"]["kv"]["granted"] <= good + missed <= 3 * inserts
    assert missed > 0 if target == "tenure" else inserts > 0


def test_light_hosts_have_cores_of_their_own(launch, workload):
    if len(os.sched_getaffinity(0)) < 2:
        pytest.skip("it needs two cores")
    text = (QUICK / "bytes.toml").read_text().partition("[[phase]]")[0]
    phase = '[[phase]]\nname = "idle"\nseconds = 600\nrate = 0\nfill = 0\n'
    process = launch(workload(text + phase), "--target=noop", "--server-cores=0", "--light-cores=1")
    wait_until(lambda: len(workers(process)) == 3, timeout=120)
    light, heavy, other = map(os.sched_getaffinity, workers(process))
    assert len(light) == 1
    assert heavy == other == os.sched_getaffinity(0) - light


def test_eight_workers_a_host_keep_a_pool_full_through_restarts(bench):
    report = bench(QUICK / "eight.toml", "--reserve", "auto")
    assert report["phases"]["steady"]["evictions_per_s"] > 0
    assert report["phases"]["faults"]["calls_apart"] > 0


def test_the_same_seed_offers_the_same_calls(bench, workload):
    # Claims alone, since which releases are skipped depends on timing.
    phase = '[[phase]]\nname = "fill-{0}"\nseconds = 0.5\nrate = 2000\nfill = {0}\n'
    file = workload(SINGLE + phase.format(0) + phase.format(5))
    asked = [bench(file, "--target", name)["total"]["kinds"]["one"]["asked"] for name in ("noop", "tenure")]
    assert asked[0] == asked[1] > 0


@pytest.mark.parametrize(
    ("more", "arguments", "words"),
    [
        ("brust = 2\n", [], "workload.toml:15"),
        ("", ["--target", "redis"], "valkey"),
        ("", ["--json", "/nonexistent/report.json"], "/nonexistent/report.json"),
        ("", ["--target", "noop", "--map", "map.csv"], "owns no blocks"),
        ('[[claim]]\nname = "big"\nblocks = [1, 8]\n', ["--target", "valkey"], "single blocks"),
        ("", ["--dir", ".", "--hosts", "0-2", "--start", "5", "--records", "r"], "--start"),
    ],
)
def test_mistakes_are_refused_before_anything_starts(workload, more, arguments, words, tmp_path):
    done = run(BENCH, workload(more=more), *arguments, check=False, cwd=tmp_path)
    assert done.returncode == (1 if "--json" in arguments else 2)
    assert words in done.stderr
    assert "starting" not in done.stderr


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_it_cleans_up_however_it_is_stopped(launch, workload, number, tmp_path):
    pause = '[[fault]]\nat = 0\naction = "pause"\ntarget = "host"\nseconds = 500\n'
    process = launch(workload(seconds=600, more=pause))
    wait_until(lambda: len(workers(process)) == 4, timeout=120)
    pids = children(process)
    device = next(pid for pid, argv in pids.items() if "pool" in argv)
    mapped = Path(f"/proc/{device}/maps").read_text().split()
    runtime = next(Path(word).parent for word in mapped if word.startswith("/dev/shm/"))
    os.killpg(process.pid, number)  # as a terminal would
    assert process.wait(timeout=60) in (128 + number, -signal.SIGKILL)
    wait_until(lambda: not any(map(is_running, pids)))
    assert not runtime.exists()
    # ThreadSanitizer leaves this file if a process is killed just as it starts.
    assert not [file for file in (tmp_path / "scratch").iterdir() if not file.name.startswith("tsan.rodata.")]


def test_a_process_that_ends_by_itself_fails_the_run(launch, workload):
    process = launch(workload(seconds=600))
    os.kill(wait_until(lambda: workers(process), timeout=120)[0], signal.SIGKILL)
    assert process.wait(timeout=60) == 1
    assert "ended by itself" in process.stderr.read()


class TestSeparateMachines:
    @pytest.fixture
    def run_parts(self, launch, workload, tmp_path):
        """Runs each host by itself, and returns a function that merges their records."""

        def go(cluster, *arguments):
            file = workload()
            records = [tmp_path / f"host-{head}.json" for head in (0, 1)]
            common = [file, "--dir", cluster.dir, "--start", time.time() + 12, *arguments]
            parts = [launch(*common, "--hosts", head, "--records", records[head]) for head in (0, 1)]
            wait_until(lambda: all(map(Path.exists, records)), timeout=120)

            def merge(*more):
                out = tmp_path / "report.json"
                argv = [file, "--dir", cluster.dir, "--json", out, *more, "--merge", *records]
                return run(BENCH, *argv, check=False).returncode, json.loads(out.read_text())

            return parts, merge

        return go

    def test_records_are_merged_and_checked_against_the_table(self, configure, run_parts):
        cluster = configure(devices=2, transport="tcp").up()
        parts, merge = run_parts(cluster)
        code, report = merge()
        assert code == 0
        assert 200 < report["total"]["kinds"]["one"]["granted"] < 300

        cluster.tenure("fence", 1)
        wait_until(lambda: cluster.status()["owned"] == cluster.host(0)["blocks"])
        code, report = merge()
        assert (code, report["healthy_hosts_fenced"], report["leaked_blocks"]) == (1, 1, 0)
        assert merge("--hit", 1)[0] == 0

        held = cluster.host(0)["blocks"]
        parts[0].terminate()
        assert parts[0].wait(timeout=60) == 0
        code, report = merge("--hit", 1)
        assert (code, report["leaked_blocks"]) == (1, held)

    def test_echo_stands_in_for_the_devices(self, configure, launch, run_parts):
        cluster = configure(transport="tcp")
        launch("--serve-echo", 0, "--dir", cluster.dir)
        _, merge = run_parts(cluster, "--target", "echo")
        code, report = merge()
        assert code == 0
        assert report["total"]["round_trips_per_op"] > 0

    @pytest.mark.release_only
    @pytest.mark.parametrize("target", ["tenure", "noop"])
    def test_the_script_plays_each_machine_and_reports(self, workload, tmp_path, target):
        script = [sys.executable, ROOT / "scripts" / "machines.py", "--bin", BENCH.parent]
        with socket.create_server(("127.0.0.1", 0)) as free, socket.create_server(("127.0.0.1", 0)) as other:
            device, port = f"127.0.0.1:{free.getsockname()[1]}", other.getsockname()[1]
        roles = ["--devices", device, "--managers", "127.0.0.1", "--hosts", "a", "b"]
        file = workload(mix('when_refused = "evict"\ntouch_share = 1', "rate = 500\nfill = 5"))
        run(*script, "plan", tmp_path / "plan", file, *roles)
        common = ["run", tmp_path / "plan", "--start", int(time.time()) + 16, "--scratch", tmp_path]
        common += ["--port", port, "--target", target, "--reserve", "auto", "--replace"]

        def play(name):
            return run(*script, *common, "--listen", "127.0.0.1", "--me", name, "--out", tmp_path / name)

        with ThreadPoolExecutor(3) as machines:
            report, *_ = machines.map(play, ["127.0.0.1", "a", "b"])
        assert "Every promise held" in report.stdout
        assert "daemons' cores in 0" in report.stdout
        merged = json.loads((tmp_path / "127.0.0.1" / "report.json").read_text())
        assert merged["reserves"]["most"] == "auto"
        assert merged["total"]["evictions_per_s"] > 0
        assert merged["total"]["written_us"]["max"] > 0
        assert all(merged["total"]["held_blocks_by_host"])
        phase = merged["phases"]["0"]
        assert sum(host["ops"] for host in phase["hosts"]) == round(phase["ops_per_s"] * phase["seconds"])
        tables = run(sys.executable, ROOT / "scripts" / "where.py", tmp_path / "127.0.0.1" / "report.json")
        assert "| last host |" in tables.stdout


def test_with_reserves_every_promise_holds_while_hosts_fail_and_the_report_says_what_they_hold(bench):
    report = bench(QUICK / "hosts.toml", "--reserve", "32")
    assert 0 < report["reserves"]["mean_share"] <= report["reserves"]["peak_share"] < 0.5
    assert report["fences"]


@pytest.mark.parametrize("reserve", [[], ["--reserve", "auto"]], ids=["claims", "takes"])
def test_caches_that_replace_keep_a_pool_full_through_faults(bench, reserve):
    report = bench(QUICK / "full.toml", *reserve)
    full = report["phases"]["full"]
    assert full["evictions_per_s"] > 0.5 * full["ops_per_s"] > 0
    assert max(report["held_share_by_second"][2:6]) > 0.9  # in that phase; it dips while grants lag
    assert (full["at_once_share"] > 0) == (full["stock_share"] > 0) == bool(reserve)
    assert full["packets_per_op"] > 0
    assert full["written_us"]["max"] > full["claim_us"]["p50"]
    assert report["phases"]["idle"]["lost_share"] > 0  # a host is fenced, and nothing refills the pool
    assert report["checks"]["stamps_read"] > 0 < report["checks"]["fresh_claims_read"]


@pytest.mark.parametrize("target", ["echo", "noop"])
def test_the_floors_evict_as_a_cache_would_and_take_at_once(bench, workload, target):
    file = workload(mix('when_refused = "replace"\ntouch_share = 1', "rate = 500\nfill = 5"))
    total = bench(file, "--target", target, "--reserve", "auto")["total"]
    assert total["evictions_per_s"] > 0
    assert total["at_once_share"] == 1
    assert total["held_share_at_end"] == pytest.approx(1, abs=0.02)
    assert (total["packets_per_op"] > 0) == (target == "echo")
