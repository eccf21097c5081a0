"""Blocks come back in the hardest cases, and an operator is told the truth meanwhile."""

from check_fencing import is_hit, outlived
from check_ownership import judge_rejections
from check_reports import CLOCKS, answers
from excuses import BLACKOUT, GRACE, SILENCE, spans
from history import NEVER, host_in
from promises import promise, verdict
from spans import Spans

NOTICE = 600.0  # for how long `tenure health` tells of a clone or a rollback
STALLED = 3.0  # `tenure health` names a manager or a host that has been silent for so long


def in_10_s(case, start):
    return (case.excuses.stalls() | case.excuses.device_out()).after(start, 10.0)


def frees_in_10_s(case, start, end, is_free, evidence):
    due = in_10_s(case, start)
    for status in case.history.statuses_from(start):
        if status.latest > end:
            break
        if is_free(status) or status.earliest > due:
            yield verdict(is_free(status), "the blocks were not free after 10 s", evidence, status)
            break


@promise
def swept_amid_reboots(case):
    """4. With no manager, fenced blocks are free within 10 s even while every host keeps rebooting."""
    for storm in case.history.calls("storm"):
        yield from frees_in_10_s(case, storm.since, storm.start, lambda s: not s.value["owned"], storm)


@promise
def shutdown_frees_blocks(case):
    """If a host's workers die after its agent got SIGTERM, their blocks are free within 10 s.

    Only what is on offer to the host may stay, until 10 s after the grace.
    """
    for fault in case.history.select("host", "shutdown"):

        def is_free(status, head=fault.head):
            return not host_in(status, head)["blocks"] and not host_in(status, head)["awaiting_sweep"]

        def has_nothing(status, head=fault.head):
            return is_free(status, head) and not host_in(status, head)["offered"]

        if not case.excuses.managers_out(False).touches(fault.start, fault.end):
            yield from frees_in_10_s(case, fault.start, fault.end, is_free, fault)
            yield from frees_in_10_s(case, fault.start + GRACE, fault.end, has_nothing, fault)


@promise
def silence_is_bounded(case):
    """A host that stays silent is fenced within 30 s, even while most others keep stalling."""
    history, excuses = case.history, case.excuses
    hindered = excuses.managers_out(False) | excuses.device_out() | excuses.maybe_suspended()
    for fault in history.select("agent host", "pause kill"):
        # Polls are at least their interval apart, so a count of them runs slow.
        status = next(history.statuses_from(excuses.stalls().after(fault.start, 1.1 * BLACKOUT + 2)), None)
        if status and status.latest < fault.end - 1 and not hindered.touches(fault.start, fault.end):
            is_in = host_in(status, fault.head)["state"] in ("live", "partial")
            yield verdict(not is_in, f"head {fault.head} was still in the pool", fault, status)


@promise
def grace_outlasts_a_device(case):
    """10. An agent that gets SIGTERM while a device is paused or restarting keeps its grace."""
    away = spans(case.history.select("device", "pause kill stop"))
    stops = case.history.select("agent", "stop")
    stops = [
        stop for stop in stops if stop.end - stop.start > SILENCE and away.touches(stop.start, stop.start)
    ]
    return outlived(case, stops, is_hit)


@promise
def shown_bans_are_true(case):
    """The status says `banned` or `fenced` only when the host can use no device, even a silent one."""
    history = case.history
    shown = {head: [] for head in history.heads}
    for status in (status for status in history.statuses if status.value["unreachable"]):
        for host in status.value["hosts"]:
            if host["state"] in ("banned", "fenced"):
                if host.get("in_doubt"):
                    yield None
                else:
                    shown[host["head"]].append(status)
    for claim in history.claims:
        for status in shown.get(claim.head, ()):
            if claim.grant.latest < status.earliest and status.latest < claim.last_proof.earliest:
                yield verdict(False, "the host went on using an earlier claim", status, *claim.story())


@promise
def log_outlives_memory(case):
    """When a device loses its memory or its power, its log keeps all but the last second."""
    return judge_rejections(case, before_a_loss=True)


@promise
def events_list_lost_memory(case):
    """`tenure events` lists each time that a device came back with empty memory, and no other."""
    history = case.history
    for device in history.devices:
        dumps = [dump for dump in answers(case, "losses") if dump.device == device]
        moments = [moment for dump in dumps for moment in dump.value]
        wipes = history.select("device", "wipe power-loss rollback", device=device)
        unsaved = spans(history.select("device", "wipe-disk power-loss", device=device))
        for wipe in wipes:
            if dumps and wipe.end < dumps[-1].earliest and not unsaved.touches(wipe.end + 1e-6, wipe.end + 1):
                listed = any(wipe.start - CLOCKS < moment < wipe.end + CLOCKS for moment in moments)
                yield verdict(listed, "this loss is not listed", wipe, dumps[-1])
        for moment in moments:
            if not spans(wipes).touches(moment - CLOCKS, moment + CLOCKS):
                yield verdict(False, f"the device lost nothing at {moment:.6f}", dumps[-1])


def kinds_in(call):
    return {problem["kind"] for problem in call.value["problems"]}


@promise
def health_names_outages(case):
    """`tenure health` exits with 1, and names a device, a manager or a host that is out all the while."""
    history, excuses = case.history, case.excuses
    others = (excuses.device_out() | excuses.stalls()).extended(STALLED + 1)
    for call in answers(case, "health"):
        right = (call.value["exit"] == 0) == call.value["healthy"] == (not kinds_in(call))
        if not right:
            yield verdict(False, "its exit code contradicts its report", call)
        for fault in history.select("device manager agent", "pause"):
            start = fault.start + (0.5 if fault.target == "device" else STALLED + 1)
            if start < call.earliest and call.latest < fault.end - 0.5:
                wanted = {"device": {"device-unreachable"}, "manager": {"manager-stalled"}}
                wanted = wanted.get(fault.target, {"host-stalled", "host-fenced", "host-partial"})
                banned = any(ban.start < call.latest < ban.gone for ban in excuses.bans(fault.head))
                if fault.target == "device" or not (banned or others.touches(call.earliest, call.latest)):
                    yield verdict(wanted & kinds_in(call), "it does not name this outage", fault, call)


def is_true(history, problem, call):
    if problem["kind"] == "host-copied":
        copies = history.select("host", "clone twin" if len(history.devices) > 1 else "clone")
    elif problem["kind"] == "not-ready" and "snapshot" in problem["next"]:
        copies = history.select("device", "rollback", device=int(problem["subject"].split()[-1]))
    else:
        return problem["kind"] == "backing-short"
    return spans(copies).touches(call.earliest - NOTICE, call.latest)


@promise
def health_raises_no_false_alarm(case):
    """With no fault for 5 s, `tenure health` reports nothing but a shortage of memory, or a recent copy."""
    history, excuses = case.history, case.excuses
    unrest = spans(fault for fault in history.faults if fault.target != "worker")
    for head in history.heads:
        unrest |= excuses.may_fence(head)
    unrest |= Spans([(-NEVER, history.statuses[0].end)])
    unrest |= Spans(pair for pair in excuses.stalls() if pair[1] - pair[0] > 0.5)
    unrest = unrest.extended(5)
    for call in answers(case, "health"):
        if not unrest.touches(call.earliest, call.latest):
            right = all(is_true(history, problem, call) for problem in call.value["problems"])
            yield verdict(right, "nothing was wrong", call)
