"""What a device's brief stall or restart may cost the caches that keep a pool full."""

from check_inserts import could_evict, inserts, victims_of
from excuses import spans
from promises import promise, verdict
from spans import Spans

SHORT = 0.3  # a claim waits 500 ms for a late device
PATIENT = 1.0
SETTLED = 4.0  # after a change of demand, when no worker owes much any more
AFTERMATH = 1.0
ALLOWANCE = 8  # blocks, and twice the claim's size, before a call must show progress
LATE = 4  # claims


def outages(case):
    return [each for each in case.history.select("device") if each.kind in ("pause", "kill", "stop")]


def other_trouble(case):
    """Whatever else may rightly cost victims or answers."""
    brief = case.derive(outages)
    faults = spans(each for each in case.history.faults if each not in brief)
    changes = Spans((note.earliest, note.latest + SETTLED) for note in case.history.calls("demand"))
    return faults.extended(SETTLED) | changes


def inserts_during(case, moments):
    for call in case.derive(inserts):
        when = call.earliest, call.latest
        if moments.touches(*when) and not case.derive(other_trouble).touches(*when):
            yield call


@promise
def outages_cost_few_victims(case):
    """In a device's stall or restart, and just after, an insert ends only a small multiple of its want."""
    for call in inserts_during(case, spans(case.derive(outages)).extended(AFTERMATH)):
        # The allowance doubles once, after the devices have answered anew.
        most = 3 * (2 * call.count + ALLOWANCE) + LATE
        ended = len(victims_of(call))
        yield verdict(ended <= most, f"it ended {ended} claims", call, *call.victims[:5])


@promise
def short_stalls_cost_no_answer(case):
    """An insert that has victims and time is granted, though a device stalls for up to 300 ms."""
    short = [each for each in case.derive(outages) if each.kind == "pause" and each.end - each.start <= SHORT]
    longer = spans(each for each in case.derive(outages) if each not in short).extended(AFTERMATH)
    for call in inserts_during(case, spans(short)):
        when = call.earliest, call.latest
        calm = not (longer | case.excuses.stalls(call.process)).touches(*when)
        if calm and call.timeout >= PATIENT and call.error != "no return" and could_evict(case, call):
            yield verdict(call.ok, "a short stall cost its answer", call, *call.victims[:5])
