import subprocess
import sys

import pytest

from fixtures import *  # noqa: F403
from harness import ROOT, native_env
from remote import UNFORKED


def pytest_addoption(parser):
    parser.addoption("--stalls", metavar="SEED", help="hold up the tests' threads at random")


@pytest.fixture(scope="session", autouse=True)
def stalls(request):
    if (seed := request.config.getoption("--stalls")) is None:
        yield
        return
    argv = [sys.executable, ROOT / "tests/harness/stalls.py", seed]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, env=native_env(), **UNFORKED) as holder:
        yield
        holder.communicate(b"\n")  # a forked child may keep the pipe open
    assert holder.returncode == 0
