"""Promise 4 at full size, on links that are shaped and kept busy."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from harness import TENURE

pytestmark = [
    pytest.mark.long,
    pytest.mark.release_only,
    pytest.mark.skipif(os.geteuid() != 0, reason="shaping links needs root"),
]


def output_of(script, arguments="", slow=1):
    return subprocess.run(
        [sys.executable, Path(__file__).with_name(script), *arguments.split()],
        env={**os.environ, "SLOW": str(slow), "TENURE_BUILD": str(TENURE.parents[1])},
        stdout=subprocess.PIPE,
        text=True,
        check=True,
    ).stdout


def assert_free_in_two_seconds(said):
    seconds, audit = re.search(r"slowest fence to free ([\d.]+) s; the audit exits with (\d+)", said).groups()
    assert 0 < float(seconds) < 2, said
    assert audit == "0", said


def test_blocks_are_free_soon_while_writers_fill_the_link():
    assert_free_in_two_seconds(output_of("behind_writers.py"))


def test_blocks_are_free_soon_when_a_fifth_of_the_hosts_reboot_amid_inserts():
    storm = "power:0.2 --shape 256x4x2 --rate 488 --gib 64 --mbit 120 --lead 8 --at 6 --length 7 --after 20"
    assert_free_in_two_seconds(output_of("link_faults.py", storm, slow=4))


def test_the_upkeep_of_a_full_pool_takes_little_of_a_devices_link(tmp_path):
    said = output_of("upkeep_costs.py", f"64x4x2 --states full --json {tmp_path}/costs.json")
    *_, mbit_sent = json.loads((tmp_path / "costs.json").read_text())["full"]["wire"]["total"]
    assert 0 < mbit_sent < 8, said
    assert "Fences for silence: 0" in said


@pytest.mark.parametrize(
    "fault", ["device-lag:100", "device-lag:300", "device-lag:1500", "device-loss:20", "device-mbit:1"]
)
def test_one_ailing_device_holds_up_few_takes(fault):
    said = output_of("link_faults.py", f"{fault} --shape 32x4x2 --after 3")
    assert float(re.search(r"at once ([\d.]+)%", said)[1]) > 99, said
    assert "unanswered 0, refused 0," in said
    assert "the audit exits with 0" in said


def test_dead_hosts_are_fenced_where_they_rest_and_no_others():
    assert "; 0 healthy hosts fenced; the audit exits with 0" in output_of("many_devices.py", "32x16x2")
