"""workloads/faults: 200,000 operations a second, where the other fault tests have a few hundred."""

import fcntl

import pytest
from test_bench import bench  # noqa: F401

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
