"""Processes in time namespaces."""

import pytest

from harness import run


def with_clock_ahead(seconds):
    """What to put before a command."""
    prefix = ["unshare", "--user", "--map-root-user", "--time", f"--monotonic={seconds}", "--kill-child"]
    if run(*prefix, "true", check=False).returncode != 0:
        pytest.skip("this machine allows no time namespaces")
    return prefix
