"""Reserves. The other checks judge each claim that is taken from one as any other."""

import bisect

from check_contents import readings
from check_fencing import wrongful_losses
from check_policy import is_within
from promises import promise, verdict

IDLE = 5.0  # a reserve empties when nothing has been taken for so long
YIELDS = 2.0  # and within this, when no device has 1/32 free


@promise
def takes_are_blank(case):
    """6. A claim that is taken from a reserve reads as zeros until it is written."""
    for kind, right, claim, read, _ in case.derive(readings):
        if kind == "fresh" and claim.grant.op == "take":
            yield verdict(right, "a new claim showed something other than zeros", claim.grant, read)


@promise
def takes_heed_fences(case):
    """Once a worker has had a second to hear of a fence, its reserve gives out no block from before."""
    excuses = case.excuses
    for loss in case.derive(wrongful_losses):
        if getattr(loss.evidence[0], "op", None) == "take":
            yield verdict(False, "the claim was lost when it was taken, or for no reason", *loss.evidence)
    for claim in (claim for claim in case.history.claims if claim.grant.op == "take"):
        grant, deaf = claim.grant, excuses.deaf(claim.process)
        bans = [ban for ban in excuses.bans(claim.head) if is_within(ban, grant)]
        if any(deaf.after(ban.since, 1.0) < grant.earliest for ban in bans):
            yield verdict(False, "a banned host got blocks", bans[0].fault, grant)
        elif claim.proofs and excuses.may_fence(claim.head).touches(
            claim.process.calls[0].start, grant.start
        ):
            yield None


def last_uses(case):
    """Each look at a reserve, and when the last call that may have filled it ended."""
    found = []
    for process in {note.process for note in case.history.calls("in_hand")}:
        last = 0
        for call in process.calls:
            if call.op in ("take", "reserve"):
                last = max(last, call.end)
            elif call.op == "in_hand" and call.ok:
                found.append((call, last))
    return found


@promise
def idle_reserves_empty(case):
    """A reserve never has more than its ceiling, and it empties when nothing is taken for 5 s."""
    for call, last in case.derive(last_uses):
        if call.value > call.ceiling:
            yield verdict(False, "it has more than its ceiling", call)
        elif call.start > case.excuses.stalls(call.process).after(last, IDLE + 2):
            yield verdict(not call.value, f"nothing had been taken since {last:.6f}", call)


@promise
def reserves_yield(case):
    """A reserve empties within 2 s when no device has 1/32 of its blocks free."""
    history, excuses = case.history, case.excuses
    for call, _ in case.derive(last_uses):
        start = call.earliest - YIELDS - 1
        first, last = (bisect.bisect(history.status_starts, moment) for moment in (start, call.latest))
        statuses = history.statuses[first:last]
        # The statuses are samples, so they must show well under that.
        short = all(64 * each.get("free", 0) < each["total"] for s in statuses for each in s.value["devices"])
        opened = any(
            start < each.end and each.start < call.end
            for each in history.calls("reserve")
            if each.process is call.process
        )
        stalled = excuses.stalls(call.process).measure(start, call.end) > 0.5
        if (
            short
            and len(statuses) > 10
            and not (opened or stalled or excuses.host_disturbed(call.head).touches(start, call.latest))
        ):
            yield verdict(not call.value, "the pool had been short for 3 s", call, statuses[0], statuses[-1])
