"""A fence takes everything, for good; and nothing else takes anything."""

import bisect
import itertools
from collections import namedtuple

from check_ownership import may_be_stale
from excuses import CROWD, SILENCE, spans
from history import ACCESSES, WIPES, host_in, proves_holding
from promises import promise, verdict

# Something of `head` on `device` was lost between `start` and `end`.
Loss = namedtuple("Loss", "head device start end evidence")


def first_sign_of_loss(claim):
    """The calls by whose end the claim's holder had been told that it was lost."""
    for call in claim.calls:
        if call.error == "Fenced":
            return [call]
        if call.op == "release_blocks" and call.ok:
            others = [end for end in claim.endings if end is not call and end.start < call.end]
            if call.value < len(set(call.blocks).difference(*map(claim.touched, others))):
                return [call]
        if call.op == "release" and call.value is False:
            # Of releases that race, one returns True unless the claim is lost.
            begun = [end for end in claim.endings if end.start < call.end]
            racing = [end for end in begun if end.op == "release" and end.value is False]
            others = [end for end in begun if end not in racing]
            if set(claim.blocks).difference(*map(claim.touched, others)):
                return racing
    return None


def wrongful_losses(case):
    found = []
    for claim in case.history.claims:
        if (signs := first_sign_of_loss(claim)) and not may_be_stale(case, claim):
            end = max(sign.latest for sign in signs)
            found.append(
                Loss(claim.head, claim.device, claim.last_proof.earliest, end, [*claim.story(), *signs])
            )
    for barrier, was_live in case.excuses.seen_fences():
        if was_live:
            found.append(Loss(barrier.head, barrier.device, barrier.before, barrier.by, [barrier.evidence]))
    may_fence = case.excuses.may_fence
    return [loss for loss in found if not may_fence(loss.head, loss.device).touches(loss.start, loss.end)]


def life(claim):
    return claim.last_proof.start - claim.grant.end


def claims_by_life(case):
    return sorted(case.history.claims, key=life)


def outlived(case, faults, concerns=lambda fault, claim: True):
    """One pass for each claim that lived through one of the faults; and the wrongful losses near them."""
    lasting = case.derive(claims_by_life)
    for fault in faults:
        for claim in lasting[bisect.bisect_left(lasting, fault.end - fault.start, key=life) :]:
            if (
                claim.grant.end < fault.start
                and claim.last_proof.start > fault.end
                and concerns(fault, claim)
            ):
                yield None
    for loss in case.derive(wrongful_losses):
        if spans(faults).touches(loss.start - SILENCE, loss.end):
            yield verdict(False, f"head {loss.head} lost claims for no reason", *loss.evidence)


def is_hit(fault, claim):
    return fault.head in (None, claim.head) and fault.device in (None, claim.device)


@promise
def holder_keeps(case):
    """2. A claim stays with its holder until it is released or given, or the host is rightly fenced."""
    for claim in case.history.claims:
        for call in claim.calls:
            if call.error == "NotOwner":
                ended = any(
                    end.start < call.end and end is not call for end in claim.endings_of(claim.touched(call))
                )
                if not ended:
                    yield verdict(False, "a claim that was not released is NotOwner", claim.grant, call)
        if claim.proofs:
            yield None
    for loss in case.derive(wrongful_losses):
        yield verdict(False, f"head {loss.head} lost claims for no reason", *loss.evidence)


@promise
def stalls_fence_nobody(case):
    """8. A manager or a device that stalls past the timeout gets no healthy host fenced."""
    stalls = case.history.select("manager device", "pause")
    return outlived(case, [fault for fault in stalls if fault.end - fault.start > SILENCE], is_hit)


@promise
def restarts_cost_nothing(case):
    """10. Killing or stopping an agent, a manager or a device, and starting it again, costs no claim."""
    return outlived(case, case.history.select("agent manager device", "kill stop"), is_hit)


@promise
def grace_after_sigterm(case):
    """An agent that gets SIGTERM may stay away for longer than the timeout."""
    stops = case.history.select("agent", "stop")
    return outlived(case, [fault for fault in stops if fault.end - fault.start > SILENCE], is_hit)


@promise
def workers_fail_alone(case):
    """7. A worker that dies or is paused costs its host's other workers nothing."""
    return outlived(case, case.history.select("worker keeper"), is_hit)


@promise
def lost_disks_fence_nobody(case):
    """Losing a device's or a manager's disk costs no claim."""
    return outlived(case, case.history.select("device manager", "wipe-disk"), is_hit)


@promise
def links_cost_nothing(case):
    """Resets, lost replies and delays cost no claim, unless they silence the agent for the timeout."""
    return outlived(case, case.history.select("link"), is_hit)


@promise
def devices_fail_alone(case):
    """A device that loses its memory costs only its own blocks."""
    if len(case.history.devices) > 1:
        yield from outlived(
            case, case.history.select("device", WIPES), lambda f, claim: f.device != claim.device
        )


def calls_past_barriers(case):
    found = []
    for claim in case.history.claims:
        barriers = case.excuses.barriers_of(claim.head, claim.device)
        barrier = next((each for each in barriers if claim.grant.latest < each.before), None)
        if barrier:
            found += [(claim, barrier, call) for call in claim.calls if call.earliest > barrier.by]
    return found


def judge_late(case, ops, wiped):
    for claim, barrier, call in case.derive(calls_past_barriers):
        still_held = not any(end.end < call.start for end in claim.endings)
        if call.op in ops and (barrier.head is None) == wiped and (still_held or proves_holding(call)):
            what = "a lost claim still worked"
            yield verdict(not proves_holding(call), what, claim.grant, barrier.evidence, call)


@promise
def fence_is_a_barrier(case):
    """1. Once a fence is reported or shows in the status, no earlier claim can be read, written or given."""
    return judge_late(case, (*ACCESSES, "give"), wiped=False)


@promise
def stale_release(case):
    """3. A release from a fenced incarnation returns False."""
    return judge_late(case, ("release", "release_blocks"), wiped=False)


@promise
def wipe_fences_holders(case):
    """Claims on a device that lost its memory fail: they never read as zeros or as another's data."""
    return judge_late(case, (*ACCESSES, "give", "release", "release_blocks"), wiped=True)


@promise
def fenced_for_good(case):
    """A claim that has raised `Fenced` raises it from then on."""
    for claim in case.history.claims:
        first = next((call for call in claim.calls if call.error == "Fenced"), None)
        for call in claim.calls if first else ():
            if call.start > first.end and call.op in ACCESSES and not call.cancelled:
                right = call.error in ("Fenced", "no return") or (call.error == "NotOwner" and claim.endings)
                yield verdict(right, "a fenced claim came back", claim.grant, first, call)


@promise
def silent_hosts_fenced(case):
    """A host that stops beating is fenced soon after the timeout, which at first is 3 s."""
    history, excuses = case.history, case.excuses
    hindered = (excuses.managers_out(False) | excuses.device_out() | excuses.link_out("agent")).extended(0.5)
    for fault in history.select("agent host", "pause"):
        start, end = fault.start + history.skew, fault.end - history.skew
        during = [status for status in history.statuses_from(start) if status.latest < end]
        if not during or host_in(during[0], fault.head)["state"] != "live":
            continue
        # The listed end encloses the pause, so the last status may show the host back already.
        unfenced = list(
            itertools.takewhile(lambda s, h=fault.head: host_in(s, h)["state"] != "fenced", during)
        )
        in_grace = host_in(unfenced[-1], fault.head)["in_grace"]
        silent = {each.head for each in history.select("agent host") if each.start < end and start < each.end}
        patient = hindered.touches(start, end) or excuses.maybe_suspended().touches(start, end)
        patient |= in_grace and excuses.may_be_in_grace(fault.head).touches(start, end)
        patient |= CROWD <= len(history.heads) < 2 * len(silent)
        timeout = max(seconds for seconds, when in excuses.timeouts() if when.touches(start, end))
        due = excuses.fence_due(fault.head, start, excuses.stalls().after(start, timeout + min(timeout, 2)))
        if unfenced[-1].earliest > due and not patient:
            yield verdict(False, "a silent host was not fenced", fault, unfenced[-1])
        elif fenced := during[len(unfenced) :]:
            yield from [None] * (host_in(fenced[0], fault.head)["last_fence"] == "silence")
