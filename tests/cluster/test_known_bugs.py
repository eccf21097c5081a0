"""Open bugs whose scripts lie beside the repository. The README's known issues describe each."""

import subprocess
import sys

import pytest

from harness import BUILD, ROOT, native_env

SHARED = ROOT.parent / "shared"
SCRIPTS = [
    "restores/two_servers_for_one_device",
    "restores/take_gives_anothers_block_after_reclaim",
    "restores/cloned_worker_shares_its_blocks",
    "library/take_reads_an_earlier_raw_store",
    "room/hopeless_waiter_starves_a_smaller_one",
    "room/waiting_claim_starves_beside_idle_room",
    "room/run_starves_among_evicting_caches",
    "room/extent_add_gets_no_room",
    "room/quota_needs_a_manager",
]

pytestmark = [
    pytest.mark.xfail(reason="a known issue", raises=AssertionError),
    pytest.mark.skipif(not SHARED.exists(), reason="there is no ../shared"),
]


def run_script(name):
    env = native_env() | {"PYTHONPATH": str(SHARED / "faults"), "TENURE_BUILD": str(BUILD)}
    argv = [sys.executable, "-B", SHARED / "bugs" / f"{name}.py"]
    done = subprocess.run(argv, cwd=ROOT, env=env, capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.release_only
@pytest.mark.parametrize("name", SCRIPTS)
def test_a_known_bug_is_gone(name):
    run_script(name)


@pytest.mark.skipif(BUILD.name != "build-narrow", reason="a generation wraps only in the narrow build")
def test_a_wrapped_generation_lists_no_released_extent():
    run_script("hand-overs/wrapped_generation_lists_a_released_extent")
