"""Each command with no option that it can do without, on a pool as `tenure up` leaves it.

Nothing waits between them, so each meets whatever the last one has left unsettled.
"""

import re
import time

import pytest

import tenure
from harness import TENURE, run

IDLE = 12  # links and agents have gone to rest by then
DAEMONS = {"up", "down", "init", "pool", "manager", "agent", "cache"}
LOOKS = ["health", "status", "check", "who 0", "events", "log", "audit", "quota", "silence", "extent list"]
LOOKS += ["namespace list"]
CHANGES = [
    "fence 1",
    "ban 1",
    "unban 1",
    "quota 1 64MiB",
    "quota 1 none",
    "silence 6s",
    "extent add --head 0 --tag weights --size 8MiB",
    "extent release --head 0 --tag weights",
    "extent reclaim --head 1",
    "namespace clear chat",
    "keys rotate",
    "host add extra",
    "host drain extra",
    "host remove extra",
    "host replace 1",
    "device add --size 64MiB",
    "device drain {added}",
    "device undrain {added}",
    "device drain {added}",
    "device remove {added}",
]


@pytest.mark.release_only
@pytest.mark.parametrize("idle", [0, IDLE])
@pytest.mark.parametrize("count", [1, 3], ids=["plain", "spread"])
def test_each_succeeds_and_a_bystander_keeps_its_claim(configure, monkeypatch, count, idle):
    monkeypatch.delenv("TENURE_OVERCOMMIT")
    cluster = configure(size="384MiB", devices=count, managers=count).up()
    with tenure.connect(cluster.dir, 0) as bystander:
        claim = bystander.claim()
        claim.write(0, b"kept")
        time.sleep(idle)
        for command in LOOKS + CHANGES + LOOKS:
            cluster.tenure(*command.format(added=count).split())
            assert claim.read(0, 4) == b"kept", command


@pytest.mark.release_only
def test_no_command_is_left_out():
    listed = re.findall(r"(?m)^  ([a-z]+)  ", run(TENURE, "--help").stdout)
    assert set(listed) == DAEMONS | {command.split()[0] for command in LOOKS + CHANGES}
