"""workloads/faults: 200,000 operations a second, where the other fault tests have a few hundred."""

import fcntl
import re

import pytest
from test_bench import bench  # noqa: F401

from faults import crowded_core
from harness import BENCH, ROOT

FOLDER = ROOT / "workloads" / "faults"
NOBODY_IS_FENCED = {"blackout", "restarts", "stalls", "one-device"}


@pytest.mark.long
@pytest.mark.parametrize("name", sorted(file.stem for file in FOLDER.glob("*.toml")))
def test_every_promise_holds(bench, transport, name):  # noqa: F811
    with BENCH.open("rb") as turn:
        fcntl.flock(turn, fcntl.LOCK_EX)  # each needs the whole machine
        report = bench(FOLDER / f"{name}.toml", "--transport", transport)
    assert (report["fences"] == []) == (name in NOBODY_IS_FENCED)
    assert report["phases"]["after"]["kinds"]["kv"]["granted"] > 0
    slowest = max((fence["fence_to_free_ms"] for fence in report["fences"]), default=0)
    print(f"measured: {name}: {len(report['fences'])} fences, all free within {slowest} ms")


@pytest.mark.long
@pytest.mark.timeout(1200)
@pytest.mark.parametrize(
    ("name", "rate", "options"), [("soak", 8000, []), ("soak-full", 3000, ["--reserve", "auto"])]
)
def test_every_promise_holds_in_a_soak_on_one_core(bench, tmp_path, name, rate, options):  # noqa: F811
    text = (ROOT / "workloads" / f"{name}.toml").read_text().replace("seconds = 600", "seconds = 150")
    file = tmp_path / "starved.toml"
    file.write_text(re.sub(r"(?m)^rate = \d+", f"rate = {rate}", text))
    with crowded_core(loops=2) as core:
        report = bench(file, "--server-cores", 0, *options, under=["taskset", "-c", core], timeout=1100)
    assert len(report["fences"]) > 20
    slowest = max(fence["fence_to_free_ms"] for fence in report["fences"])
    print(f"measured: starved {name}: {len(report['fences'])} fences, all free within {slowest} ms")
    assert slowest < 10_000
