"""Builds of earlier releases, for tests that mix them with this one.

Only PREVIOUS need run beside this release. The others are there for what they stored.
"""

import contextlib
from pathlib import Path

import pytest

import harness
from harness import BUILD, ROOT, TENURE, run

V0_4, V0_5, V0_5_1, PREVIOUS = "c1818ccc", "ab55d306", "b028f475", "3dd3b813"


def build(release):
    if BUILD.name == "build-narrow":
        pytest.skip("the table words of a release do not fit this build")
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


def restart_as(program, together):
    assert [daemon.stop() for daemon in together] == [0] * len(together)
    for daemon in together:
        daemon.argv[0] = program
        daemon.start()
    return together


def upgrade(cluster, program=TENURE):
    """Restarts the daemons as the runbook says, and yields those of each step once it is done."""
    for together in [cluster.managers, *([daemon] for daemon in cluster.devices + cluster.agents)]:
        yield restart_as(program, together)


def upgrade_at_once(cluster):
    yield restart_as(TENURE, cluster.agents + cluster.devices + cluster.managers)


def upgrade_by_way_of_previous(cluster):
    for release in (V0_5_1, PREVIOUS):
        with programs_of(build(release)):
            yield from upgrade(cluster, harness.TENURE)
    yield from upgrade(cluster)
