"""Every call ends in time, in a documented way, and is answered unless something is wrong."""

import itertools
from collections import defaultdict

from excuses import spans
from history import ACCESSES, UNSYNCED
from promises import promise, verdict
from spans import Spans

LATENESS = 0.2  # on the way into a call and out of it together, apart from the stalls that were measured
USUAL_LATENESS = 0.025
ONE_MORE_LOOK = 0.09  # just under the 100 ms that an accept with a timeout of 0 may take
PROMPT = 1.0  # a claim leaves a silent device after about a tenth of this
ERRORS = {
    "claim": {"Refused", "Fenced", "Unavailable"},
    "take": {"Refused", "Fenced", "Unavailable", "LookupError"},  # the last is `try_take`'s None
    "reserve": {"Fenced", "Unavailable"},
    "close_reserve": {"Unavailable"},
    "accept": {"Fenced", "Unavailable"},
    "release": {"Unavailable"},
    "release_blocks": {"Unavailable"},
    "give": {"Refused", "Fenced", "NotOwner", "Unavailable"},
    "close": {"Unavailable"},
    **dict.fromkeys((*ACCESSES, "load", "store"), frozenset({"Fenced", "NotOwner", "Unavailable"})),
    **dict.fromkeys(("get", "set", "delete", "clear"), frozenset()),
}


def has_exited(process):
    return any(call.op == "exit" for call in process.calls[-20:])


def recorded_until(process):
    """A process that is killed as it wakes cannot record that stall."""
    if has_exited(process):
        return process.last_seen
    return max((call.start for call in process.calls if call.start < process.last_seen - 1), default=0)


def lateness(case):
    """For each call that reached its timeout: by how much it passed it, apart from stalls."""
    found = []
    for process in case.history.processes:
        stalls, until = case.excuses.stalls(process), recorded_until(process)
        for call in process.calls:
            end = min(call.end, until)
            if call.timeout is not None and end - call.start >= call.timeout:
                # A stall may also come before the library has read the clock.
                due = stalls.after(call.start, LATENESS) - LATENESS + call.timeout
                found.append((call, max(0, end - due - stalls.measure(due, end)) if end > due else 0))
    return found


@promise
def deadlines(case):
    """Every call ends by its timeout."""
    for call, late in case.derive(lateness):
        yield verdict(late <= LATENESS, f"it ended {late:.3f} s later than stalls explain", call)


@promise
def hand_overs_end_on_time(case):
    """A give or an accept does not wait past its timeout for a device, however short that timeout is."""
    for call, late in case.derive(lateness):
        if call.op in ("give", "accept") and call.timeout:
            yield verdict(late <= ONE_MORE_LOOK, f"it ended {late:.3f} s later than stalls explain", call)


@promise
def deadlines_are_sharp(case):
    """Most calls of each kind that time out do so within 25 ms of their timeout."""
    kinds = defaultdict(list)
    for call, late in case.derive(lateness):
        if call.error == "Unavailable":
            kinds[call.op, call.timeout > LATENESS / 2].append((late, call))
    for each in kinds.values():
        if len(each) >= 20:
            late, call = sorted(each, key=lambda pair: pair[0])[len(each) // 2]
            yield verdict(late <= USUAL_LATENESS, f"half of {len(each)} were {late:.3f} s late or more", call)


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
            last = process.calls[-1]
            # A process notes twice a second that it is alive, so a much later reboot explains nothing.
            due = (case.excuses.stalls() | spans(history.select("worker host", "pause"))).after(
                last.latest, 2
            )
            for boot in history.select("host", "reboot power-loss", head=process.head):
                kills += [boot] * (boot.start < due + UNSYNCED * (boot.kind == "power-loss"))
            right = has_exited(process) or any(f.end > last.start for f in kills)
            yield verdict(right, "its tape ends here, with no fault to explain it", last)


def stalled_for(case, call):
    """A refusal as busy goes by the pace of the last half timeout, apart from its longest stall."""
    stalls = case.excuses.stalls(call.process)
    during = stalls.measure(call.start, call.end)
    if call.detail != "busy":
        return during
    since = call.end - call.timeout / 2
    # As they were recorded, since those of a starved worker run together.
    meters = (each for each in case.history.processes if each.role == "machine" or each is call.process)
    lengths = (min(end, call.end) - max(start, since) for each in meters for start, end in each.stalls)
    return max(during, stalls.measure(since, call.end) - max([0, *lengths]))


def judge_answers(case, wanted):
    excuses = case.excuses
    for call in case.history.calls("claim", "take", "release", "read", "write"):
        if call.timeout < 3 or call.error == "no return" or not wanted(call):
            continue
        if not excuses.host_disturbed(call.head).touches(call.earliest, call.latest):
            failed = call.error == "Unavailable" and stalled_for(case, call) < 1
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


def claims_beside_a_silent_device(case):
    """Judges each claim that began while one of several devices was out, with nothing else wrong."""
    history, excuses = case.history, case.excuses
    if len(history.devices) == 1:
        return []
    outs = (excuses.device_out(device).extended(1.0) for device in history.devices)
    two_out = Spans(piece for one, other in itertools.combinations(outs, 2) for piece in one & other)
    found = []
    for process in (process for process in history.processes if process.role == "worker"):
        stalls, until = excuses.stalls(process), recorded_until(process)
        trouble = excuses.host_hindered(process.head).extended(1.0) | two_out
        for call in process.calls:
            if call.op == "claim" and excuses.device_out().touches(call.start, call.start):
                end = min(call.end, until)
                took = end - call.start - stalls.measure(call.start, end)
                if end > call.start and not trouble.touches(call.earliest, end + process.margin):
                    found.append((call, verdict(took <= PROMPT, f"it waited for {took:.3f} s", call)))
    return found


@promise
def claims_move(case):
    """While one of several devices is silent, a claim that another grants takes under 1 s."""
    return (result for call, result in case.derive(claims_beside_a_silent_device) if call.ok)


@promise
def refusals_are_prompt(case):
    """While one of several devices is silent, a claim that the rest cannot cover is refused within 1 s."""
    judged = case.derive(claims_beside_a_silent_device)
    return (result for call, result in judged if call.error == "Refused" or (result and not call.ok))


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
