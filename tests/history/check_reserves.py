"""Reserves. The other checks judge each claim that is taken from one as any other."""

import bisect
import itertools
from collections import defaultdict

from check_contents import readings
from check_fencing import wrongful_losses
from check_policy import is_within
from promises import promise, unless_excused, verdict

IDLE = 5.0  # a reserve empties when nothing has been taken for so long
YIELDS = 2.0  # and within this, when its blocks are wanted
MOST = 0.02  # of a contested pool, for all reserves together
LOOK = 0.25  # a worker records what its reserve has at least this often
GRIP = 0.05  # a thread may refer to the reserve for this long before and after its call, apart from stalls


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


def lingering(case):
    """Each reserve that was replaced but not closed, and when another thread may have kept it open."""
    found = []
    for process in {note.process for note in case.history.calls("in_hand")}:
        stalls = case.excuses.stalls(process)
        changes = (call for call in process.calls if call.op in ("reserve", "close_reserve"))
        for old, new in itertools.pairwise(changes):
            if old.ok and old.op == new.op == "reserve":
                replaced = stalls.after(new.end, GRIP)
                ends = (c.end for c in process.calls if c.op in ("claim", "take") and c.start < replaced)
                found.append((process, new.start, stalls.after(max(ends, default=0), GRIP)))
    return found


@promise
def idle_reserves_empty(case):
    """A reserve never has more than its ceiling, and it empties when nothing is taken for 5 s."""
    for call, last in case.derive(last_uses):
        # A worker's reserves share one stock, so their ceilings add up.
        others = sum(
            of is call.process and start < call.start < end for of, start, end in case.derive(lingering)
        )
        if call.value > (1 + others) * call.ceiling:
            yield verdict(False, "it has more than its ceiling", call)
        elif call.start > case.excuses.stalls(call.process).after(last, IDLE + 2):
            yield verdict(not call.value, f"nothing had been taken since {last:.6f}", call)


def looks_by_process(case):
    found = defaultdict(list)
    for call, _ in case.derive(last_uses):
        found[call.process].append(call)
    return found


def looks_between(case, process, start, end):
    looks = case.derive(looks_by_process)[process]
    first, last = (bisect.bisect(looks, moment, key=lambda call: call.start) for moment in (start, end))
    return looks[first:last]


def is_stalled(case, process, start, end):
    return case.excuses.stalls(process).measure(start, end) > 0.5


def is_hindered(case, process, start, end):
    opened = any(
        each.process is process and start < each.end and each.start < end
        for each in case.history.calls("reserve")
    )
    return opened or case.excuses.host_disturbed(process.head).touches(start, end)


@promise
def reserves_stay_small(case):
    """All reserves together hold at most 2% of a pool that has been all but full for 3 s."""
    history = case.history
    for last in range(0, len(history.statuses) if history.by_op["in_hand"] else 0, 3):
        end = history.statuses[last].earliest
        start = end - YIELDS - 1
        statuses = history.statuses[bisect.bisect(history.status_starts, start) : last]
        # The statuses are samples, so they must show well under the 1/32 at which a pool is contested.
        short = all(64 * each.get("free", 0) < each["total"] for s in statuses for each in s.value["devices"])
        if short and len(statuses) > 10 and not any(status.value["unreachable"] for status in statuses):
            looks = [
                look
                for process in list(case.derive(looks_by_process))
                for look in looks_between(case, process, end - LOOK, end)[-1:]
                if not (is_hindered(case, process, start, end) or is_stalled(case, process, start, end))
            ]
            held = sum(look.value for look in looks)
            if looks:
                yield verdict(held <= MOST * statuses[-1].value["total"], f"they had {held} blocks", *looks)


def debts(case):
    """Each worker with a reserve, and the calls between which it was asked for an amount without a break."""
    history = case.history
    for process in list(case.derive(looks_by_process)):
        for ask in history.calls("ask_by_size"):
            if ask.ok and ask.to == process.head and ask.lifetime > YIELDS + LOOK:
                yield process, ask, ask
        first = last = None
        for note in (note for note in history.calls("heard") if note.process is process and note.shortage):
            first, last = first if last and note.start < last.start + 0.5 else note, note
            if last.start > first.start + YIELDS:
                yield process, first, last
                last = None


@promise
def reserves_yield(case):
    """A reserve empties within 2 s when it is asked to, or when its worker is above its share."""
    cases = []
    for process, first, last in debts(case):
        start, end = first.earliest, first.latest + YIELDS + LOOK
        looks = looks_between(case, process, start, end)
        if looks and looks[-1].start > end - LOOK and not is_hindered(case, process, start - 1, end):
            emptied = not all(look.value for look in looks)
            stalled = is_stalled(case, process, start - 1, end)
            cases.append((verdict(emptied, "it kept blocks", first, last, looks[-1]), stalled))
    return unless_excused(cases)
