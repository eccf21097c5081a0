"""Processes in time namespaces, and steps of this machine's wall clock."""

import time

import pytest

from harness import run


def with_clock_ahead(seconds):
    """What to put before a command."""
    prefix = ["unshare", "--user", "--map-root-user", "--time", f"--monotonic={seconds}", "--kill-child"]
    if run(*prefix, "true", check=False).returncode != 0:
        pytest.skip("this machine allows no time namespaces")
    return prefix


def wall_lead_ns():
    """A thread that loses its core between the two readings gets too little."""
    return max(time.time_ns() - time.monotonic_ns() for _ in range(10))


class WallClock:
    """The log's times are shown by the present wall clock, so a step moves them all by whole milliseconds."""

    def __init__(self):
        self.lead = wall_lead_ns()

    def was_stepped(self):
        return abs(wall_lead_ns() - self.lead) > 50_000

    def comparable(self, *readings, field="time"):
        """Those lists of records. After a step, their times keep only the digits below a millisecond."""
        kept = slice(-len("000000Z") if self.was_stepped() else 0, None)
        return [[record | {field: record[field][kept]} for record in records] for records in readings]

    def are_same(self, first, second, field="time"):
        first, second = self.comparable(first, second, field=field)
        return first == second
