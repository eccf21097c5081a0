"""Cached values that prove what they are, and processes that use a cache."""

import contextlib
import os
import random
import subprocess
import sys
from pathlib import Path

import pytest

from harness import UNDER_TSAN
from releases import build

KIB, MIB = 1 << 10, 1 << 20
REAL_SIZES = [643 * KIB, int(3.12 * MIB), 32 * MIB + 28]

forks = pytest.mark.skipif(UNDER_TSAN, reason="TSan allows a forked child no threads")


def value_of(key, size):
    """Its period is prime, so that bytes from a wrong offset are wrong bytes."""
    return (random.Random(key).randbytes(1021) * (size // 1021 + 1))[:size]


def spawn_user(cluster, head=0, timeout=20):
    """A process in which execute() has `cache` and `value_of`."""
    user = cluster.spawn_worker(head)
    user.execute(f"""
import os, random, signal, sys, time
sys.path.append({str(Path(__file__).parent)!r})
from values import value_of
cache = tenure.cache.Cache({str(cluster.dir)!r}, {head}, timeout={timeout})
""")
    return user


@contextlib.contextmanager
def program(source, *arguments, release=None):
    """Runs Python, with the package of `release` if there is one."""
    env = os.environ | ({"PYTHONPATH": str(build(release) / "python")} if release else {})
    argv = [
        sys.executable,
        "-uc",
        f"import signal, sys\nfrom tenure.cache import Cache\n{source}",
        *arguments,
    ]
    with subprocess.Popen(argv, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as user:
        try:
            yield user
        finally:
            user.kill()
