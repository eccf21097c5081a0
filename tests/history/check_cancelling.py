"""Cancelled asyncio calls. The other checks judge each as a call that timed out."""

from check_calls import LATENESS
from check_recovery import census
from promises import promise, verdict

LENDS_BUFFER = ("write", "read_into", "store")


@promise
def cancelling_is_prompt(case):
    """A cancelled asyncio call ends at once, unless it has the caller's buffer."""
    for note in case.history.calls("cancelled"):
        if note.what not in LENDS_BUFFER:
            took = note.end - note.since - case.excuses.stalls(note.process).measure(note.since, note.end)
            yield verdict(took <= LATENESS, f"it went on for {took:.3f} s", note)


@promise
def cancelling_leaks_nothing(case):
    """5. A worker is left with no block of a claim, accept, release or give that it cancelled."""
    history, taken = case.history, case.derive(census)
    status = taken and next(history.statuses_from(taken.end), None)
    if not status:
        return
    listed = {
        worker["name"]: worker["blocks"] for host in status.value["hosts"] for worker in host["workers"]
    }
    cancelled = {
        note.process: note
        for note in history.calls("cancelled")
        if note.what in ("claim", "accept", "release", "give")
    }
    for process, note in cancelled.items():
        if process.name in listed:
            known = sum(claim.process is process for claim in taken.held.values())
            what = f"the pool lists {listed[process.name]} blocks for a worker that knows of {known}"
            yield verdict(listed[process.name] <= known, what, note, status)
