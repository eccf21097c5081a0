"""How long a host may be silent. excuses.py allows a fence only after the timeout that was in force."""

import itertools

from check_fencing import is_hit, outlived
from excuses import BEAT, BEAT_INTERVAL, BLACKOUT, CROWD, GAP, GRACE, SILENCE, spans
from history import host_in
from promises import promise, verdict


def long_pauses(case):
    return [
        fault for fault in case.history.select("agent host", "pause") if fault.end - fault.start > SILENCE
    ]


def long_blackouts(case, of_all):
    cuts = case.excuses.blackouts()
    return [cut for cut in cuts if cut.end - cut.start > SILENCE and (cut.head is None) == of_all]


@promise
def longer_timeout_holds(case):
    """After `tenure silence` has raised the timeout, a shorter silence costs no claim."""
    raised = [each for each in case.excuses.settings(None, "silence") if each.fault.seconds > SILENCE]
    pauses = [
        f for f in long_pauses(case) if any(each.since < f.start and f.end < each.end for each in raised)
    ]
    return outlived(case, pauses, is_hit)


@promise
def suspension_holds(case):
    """After `tenure silence --suspend`, no host is fenced for silence."""
    suspended = case.excuses.surely_suspended()
    pauses = [fault for fault in long_pauses(case) if suspended.touches(fault.start, fault.end)]
    return outlived(case, pauses, is_hit)


@promise
def blackouts_fence_nobody(case):
    """When all of eight or more hosts are cut off together for under 30 s, none is fenced."""
    return outlived(case, long_blackouts(case, of_all=True))


@promise
def majorities_are_spared(case):
    """Nor is any when over half of them are. When most are back, the rest have a whole timeout."""
    return outlived(case, long_blackouts(case, of_all=False), is_hit)


@promise
def minorities_are_fenced(case):
    """Once no more than half of eight or more hosts are cut off, those are fenced after the timeout."""
    history, excuses = case.history, case.excuses
    for group, live in excuses.cuts_together():
        if live < CROWD or any(cut.head is None for cut in group):
            continue
        ends = sorted(cut.end for cut in group)
        since = (
            ends[len(ends) // 2] if 2 * len(ends) > live else group[-1].start
        )  # when most of them are back
        timeout = max(seconds for seconds, when in excuses.timeouts() if when.touches(since, ends[-1]))
        due = (excuses.stalls() | excuses.maybe_suspended()).after(since, timeout + 2)
        for cut in group:
            status = next(history.statuses_from(excuses.fence_due(cut.head, since, due)), None)
            if status and status.latest < cut.end - 0.5:
                is_in = host_in(status, cut.head)["state"] in ("live", "partial")
                yield verdict(not is_in, f"head {cut.head} was still in the pool", cut, status)


def clear_gaps(case, pause):
    """The agent's pauses in the 9 s before this one that surely made a gap each, with a beat after it."""
    stalls, pauses = case.excuses.stalls(), case.history.select("agent", "pause", head=pause.head)
    return [
        each
        for each, following in itertools.pairwise(pauses)
        if pause.start - 9 < each.end < pause.start
        and stalls.after(each.start, 1.5 * GAP) < each.end
        and stalls.after(each.end, BEAT_INTERVAL + BEAT) < following.start
    ]


@promise
def late_beats_buy_time(case):
    """A host whose beats have kept coming late is not fenced for a silence a little over the timeout."""
    history = case.history
    for pause in history.select("agent", "pause"):
        own = history.select("agent", "pause", head=pause.head)
        others = spans(fault for fault in history.faults if fault not in own)
        calm = not others.touches(pause.start - 11, pause.end + 1)
        if calm and SILENCE < pause.end - pause.start < 4.5 and len(gaps := clear_gaps(case, pause)) >= 4:
            fences = [
                fence.evidence
                for fence, _ in case.excuses.seen_fences()
                if fence.head == pause.head and fence.before < pause.end and pause.start < fence.by
            ]
            yield verdict(not fences, f"head {pause.head} was fenced", *gaps, pause, *fences)


@promise
def patience_ends(case):
    """A silent host is fenced once the 30 s of a blackout, its 60 s grace or a suspension is over."""
    history, excuses = case.history, case.excuses
    limits = [(fault, GRACE) for fault in history.select("agent", "stop")]
    limits += [(f, BLACKOUT) for f in history.select("link", "cut") if f.role == "agent" and f.device is None]
    limits += [
        (fault, 0)
        for fault in long_pauses(case)
        if excuses.maybe_suspended().touches(fault.start, fault.start)
    ]
    hindered = (excuses.managers_out(False) | excuses.device_out()).extended(0.5)
    for fault, limit in limits:
        if hindered.touches(fault.start, fault.end):
            continue
        timeout = max(seconds for seconds, when in excuses.timeouts() if when.touches(fault.start, fault.end))
        # Polls are at least their interval apart, so a count of them runs slow.
        due = (excuses.stalls() | excuses.maybe_suspended()).after(fault.start, 1.1 * limit + timeout + 2)
        for head in history.heads if fault.head is None else [fault.head]:
            status = next(
                history.statuses_from(due if limit else excuses.fence_due(head, fault.start, due)), None
            )
            if status and status.latest < fault.end - 1:
                live = host_in(status, head)["state"] in ("live", "partial")
                yield verdict(not live, f"head {head} was still in the pool", fault, status)
