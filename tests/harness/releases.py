"""Builds of earlier releases, for tests that mix them with this one."""

import contextlib
from pathlib import Path

import pytest

import harness
from harness import ROOT, run

V0_4, PREVIOUS = "c1818ccc", "ab55d306"


def build(release):
    done = run(ROOT / "scripts" / "build-previous", release, check=False, timeout=None)
    if done.returncode == 3:
        pytest.skip("this copy has no git history to build the previous release from")
    assert done.returncode == 0, done.stderr[-4000:]
    return Path(done.stdout.strip())


@contextlib.contextmanager
def programs_of(release):
    with pytest.MonkeyPatch.context() as old:
        old.setattr(harness, "TENURE", release / "bin" / "tenure")
        old.setenv("PYTHONPATH", str(release / "python"))
        yield
