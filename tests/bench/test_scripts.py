"""The scripts that make the tables of figures, at a size that shows only that they work."""

import subprocess
import sys

import pytest

from harness import BENCH, ROOT, run

pytestmark = pytest.mark.release_only
BUILD = BENCH.parents[1]


@pytest.mark.parametrize(("more", "ways"), [([], 24), (["--round-trip-ms", 2], 12)])
def test_the_one_worker_table_has_a_row_for_each_way_and_size(more, ways):
    script = ["env", f"PYTHONPATH={BUILD / 'python'}", sys.executable, ROOT / "python/bench/data_speed.py"]
    done = run(*script, "--kib", 643, 4096, "--pass-mib=8", "--rounds=1", "--cores=2", *more, timeout=200)
    rows = [line.split(" | ") for line in done.stdout.splitlines()[2:] if "Valkey" not in line]
    assert len({(size, way) for size, way, *_ in rows}) == 2 * ways


def test_a_name_that_two_workloads_share_is_refused():
    done = subprocess.run(
        [sys.executable, ROOT / "scripts/measure.py", "overload"], capture_output=True, text=True
    )
    assert "say bytes/overload or inserts/overload" in done.stderr


def test_rates_are_fitted_to_what_the_first_phase_reaches():
    script = [sys.executable, ROOT / "scripts/measure.py", "--build", BUILD]
    done = run(*script, "bytes:copy", "--fit", "--seconds", "2,2", timeout=200)
    fitted, *phases = done.stdout.splitlines()
    assert fitted.startswith("bytes-fit/copy inserts_per_s=")
    assert ["good_gb_per_s=" in phase for phase in phases] == [True, True]
