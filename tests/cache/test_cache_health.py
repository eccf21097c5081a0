"""`tenure health` names a host whose cache takes no sets."""

import fcntl
import os
import signal

from harness import pause, wait_until
from values import spawn_user


def await_health(cluster, code, words):
    def says_so():
        health = cluster.tenure("health", check=False)
        return health.returncode == code and words in health.stdout

    wait_until(says_so)


def test_a_stalled_keeper_is_a_problem_until_it_runs_again(one_cluster, open_cache):
    pause(keeper := open_cache(one_cluster).stats().keeper_pid)
    try:
        await_health(one_cluster, 1, "keeper does not answer")
    finally:
        os.kill(keeper, signal.SIGCONT)
    await_health(one_cluster, 0, "Nothing needs")


def test_a_missing_keeper_is_a_problem_while_the_cache_has_users(one_cluster):
    user = spawn_user(one_cluster)
    with (one_cluster.runtime / "host-0.cache.service").open() as service:
        fcntl.flock(service, fcntl.LOCK_EX)  # the keeper makes way for a service, which never serves
        await_health(one_cluster, 1, "no keeper serves it")
        user.kill()
        await_health(one_cluster, 0, "Nothing needs")
