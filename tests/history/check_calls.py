"""Every call ends in time, in a documented way, and is answered unless something is wrong."""

from promises import promise, verdict
from spans import Spans

LATENESS = 0.2  # on the way into a call and out of it, apart from the stalls that were measured
ERRORS = {
    "claim": {"Refused", "Fenced", "Unavailable"},
    "accept": {"Fenced", "Unavailable"},
    "release": {"Unavailable"},
    "release_blocks": {"Unavailable"},
    "give": {"Refused", "Fenced", "NotOwner", "Unavailable"},
    "close": {"Unavailable"},
    **dict.fromkeys(("read", "write", "load", "store"), frozenset({"Fenced", "NotOwner", "Unavailable"})),
    **dict.fromkeys(("get", "set", "delete", "clear"), frozenset()),
}


@promise
def deadlines(case):
    """Every call ends by its timeout."""
    for process in case.history.processes:
        stalls = case.excuses.stalls(process)
        # A stall after this may have gone unrecorded, if the process was killed as it woke.
        alive = max((call.start for call in process.calls if call.start < process.last_seen - 1), default=0)
        for call in process.calls:
            end = min(call.end, alive)
            if call.timeout is not None and end - call.start >= call.timeout:
                # A stall may also come before the library has read the clock.
                due = stalls.after(stalls.after(call.start, LATENESS) + call.timeout, LATENESS)
                yield verdict(end <= due, f"it ended {end - due:.3f} s later than stalls explain", call)


@promise
def buffers_left_alone(case):
    """A read that has timed out no longer touches its buffer."""
    for note in case.history.calls("buffer"):
        yield verdict(note.intact, "a buffer changed after its call had returned", note)


@promise
def documented_errors(case):
    """Calls fail only with the documented errors, and an open cache raises none."""
    for call in case.history.calls(*ERRORS):
        if call.error not in (None, "no return"):
            yield verdict(call.error in ERRORS[call.op], "this error is not documented for the call", call)


@promise
def no_crash(case):
    """A process that uses the library ends only when it is killed or told to."""
    history = case.history
    for process in history.processes:
        if process.role != "machine" and process.calls:
            kills = history.select("worker", "kill", name=process.name)
            kills += history.select("host", "reboot power-loss", head=process.head)
            last = process.calls[-1]
            right = any(call.op == "exit" for call in process.calls[-20:]) or any(
                f.end > last.start for f in kills
            )
            yield verdict(right, "its tape ends here, with no fault to explain it", last)


def judge_answers(case, wanted):
    excuses = case.excuses
    for call in case.history.calls("claim", "release", "read", "write"):
        if call.timeout < 3 or call.error == "no return" or not wanted(call):
            continue
        if not excuses.host_disturbed(call.head).touches(call.earliest, call.latest):
            failed = (
                call.error == "Unavailable" and excuses.stalls(call.process).measure(call.start, call.end) < 1
            )
            yield verdict(not failed, "nothing was wrong on its path", call)


@promise
def healthy_hosts_served(case):
    """While its own host, links and the devices are well, a worker's calls are answered."""
    return judge_answers(case, lambda call: True)


@promise
def no_manager_needed(case):
    """Claims and releases go on with no manager."""
    alone = case.excuses.managers_out(True)
    return judge_answers(case, lambda call: alone.touches(call.start, call.start))


@promise
def rejoins(case):
    """After a fence the next claim rejoins by itself: only a ban, or a fence meanwhile, makes it `Fenced`."""
    excuses = case.excuses
    for process in case.history.processes:
        claims = [call for call in process.calls if call.op == "claim"]
        if not claims:
            continue
        # The worker may go by its last news until its agent has had a second to attach again.
        hindered = excuses.agent_hindered(process.head) | excuses.stalls(process)
        excused = Spans((start, hindered.after(end, 1.0)) for start, end in excuses.may_fence(process.head))
        for call in claims:
            if call.error == "Fenced" and not excused.touches(call.earliest, call.latest):
                yield verdict(False, "the claim did not rejoin", call)
        grants = [call for call in claims if call.ok]
        for barrier in excuses.barriers():
            if (
                barrier.head == process.head
                and grants
                and grants[0].end < barrier.before < barrier.by < grants[-1].start
            ):
                yield None
