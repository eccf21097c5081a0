"""Open bugs of the commands. Each test asks for the right behaviour, and so fails."""

import contextlib
import signal
import struct
import subprocess

import pytest

import tenure
from harness import TENURE, is_kept, kept_claim, native_env
from monitoring import elsewhere
from remote import pause
from wiretap import Trap, tapped  # noqa: F401

pytestmark = pytest.mark.release_only


@pytest.mark.xfail(reason="a removal's lock is its folder's", raises=AssertionError)
def test_a_removal_spares_a_claim_that_another_folders_command_let_in(tapped, tmp_path):  # noqa: F811
    cluster, tap = tapped()
    worker, other = cluster.connect(1), elsewhere(cluster, tmp_path / "other", "managers.key")
    first_floor = struct.pack("<QQ", 0, 1)
    revocation = Trap(lambda link, frame: link.role == "manager" and frame[16:] == first_floor, 0, 0)
    tap.traps.append(revocation)
    with subprocess.Popen([TENURE, "host", "remove", "1", "--dir", cluster.dir], env=native_env()) as removal:
        try:
            if not revocation.sprung.wait(60):
                pytest.fail("no revocation came")
            pause(removal.pid)
            claim = other("quota", 1, "none").returncode == 0 and kept_claim(worker)
            revocation.let_go()
        finally:
            removal.send_signal(signal.SIGCONT)
    with contextlib.suppress(tenure.Fenced):
        if not claim or is_kept(claim):
            return
    raise AssertionError("the claim was fenced")
