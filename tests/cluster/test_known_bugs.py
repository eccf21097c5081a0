"""Open bugs whose scripts lie beside the repository. The README's known issues describe each."""

import subprocess
import sys

import pytest

from harness import BUILD, ROOT, native_env

SHARED = ROOT.parent / "shared"
SCRIPTS = [
    "restores/two_servers_for_one_device",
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
