"""Inserts that evict, and reserves at any fill. The other checks judge each of their claims as any other."""

import bisect
import functools
import itertools
from collections import Counter, defaultdict

from check_contents import readings
from check_fencing import first_sign_of_loss
from check_policy import is_within
from excuses import spans
from history import ACCESSES, proves_holding
from promises import promise, unless_excused, verdict
from spans import Spans

MOST_LATE = 4  # claims of a late device that one take may end
LOCAL = 1.0  # a take is local only for so long after a request that its device answered
SIGNAL = 0.1  # a listed pause encloses the real one by no more than this
OVERDUE = 0.1  # a device is late by 51 ms
ON_A_SLOW_LINK = 0.45  # and so much later, if replies have been slow for a second
MOVES_ON = 0.25
HASTY = 0.01  # a timeout this short may run out before there is a refusal to evict for
ENOUGH = 50  # calls, for a rule about most of them


def victims_of(call):
    return [note for note in call.victims if note.claim is not None]


def claims_by_id(case):
    return {(claim.process, claim.grant.claim): claim for claim in case.history.claims}


def pauses(case, device):
    """When that device was surely paused."""
    listed = case.history.select("device", "pause", device=device)
    margin = SIGNAL + case.history.skew
    pairs = ((case.excuses.stalls().after(each.start, margin), each.end - margin) for each in listed)
    return Spans((start, end) for start, end in pairs if start < end) & ~case.excuses.stalls()


def covers(moments, start, end):
    return moments.between(start, end) == [(start, end)]


def all_pauses(case):
    return [pauses(case, device) for device in case.history.devices]


def slow_replies(case, process, device):
    """When something may have kept that device's replies from that worker for long, on an unbroken link."""
    excuses = case.excuses
    stalls = Spans((start, end) for start, end in excuses.stalls(process) if 3 * (end - start) > OVERDUE)
    paused = spans(case.history.select("device", "pause", device=device))
    return paused | excuses.host_hindered(process.head) | stalls


def more_patience(case, call, device):
    """What a slow link may add to the time by which a device that was paused during that call is late."""
    start = max(
        f.start for f in case.history.select("device", "pause", device=device) if f.start <= call.latest
    )
    slow = case.derive(slow_links)(call.process, device).between(start - 2.5, start - 1e-6)
    if not slow or slow[-1][1] - slow[0][0] <= 0.5:
        return 0
    # The link is as slow as the shorter of two replies that were held up, half a second apart. A pause
    # holds up one, but a damaged link may hold up any number.
    lengths = [end - start for start, end in slow]
    lengths += [end - start for start, end in case.excuses.host_hindered(call.head) & Spans(slow)]
    return min(ON_A_SLOW_LINK, 3 * sorted([0, *lengths])[-2])


def slow_links(case):
    return functools.cache(functools.partial(slow_replies, case))


def inserts(case):
    """The calls of the caches' workload that had an `evict`."""
    caches = {note.process for note in case.history.calls("demand")}
    calls = case.history.calls("claim", "take")
    return [call for call in calls if call.insert is not None and call.process in caches]


def could_evict(case, call, away=None):
    """Its `evict` never came up empty. If it was refused, it had time, and enough on one device."""
    if len(victims_of(call)) < len(call.victims):
        return False
    if call.error != "Refused":
        return True
    if call.timeout <= min(HASTY, call.end - call.start):
        return False
    held = Counter()
    for claim in case.derive(claims_by_process)[call.process]:
        ended = [end for end in claim.endings if end.start <= call.end]
        kept = not ended and claim.grant.end < call.start and call.end < claim.last_proof.start
        evicted = ended and all(end in call.victims for end in ended)
        if claim.device != away and (kept or evicted):
            held[claim.device] += len(claim.blocks)
    return max(held.values(), default=0) >= wanted_meanwhile(call)


def wanted_meanwhile(call):
    """Its own blocks, and those of its worker's overlapping calls, which may get what it evicts."""
    asking = (each for each in call.process.calls if each.op in ("claim", "take"))
    return sum(each.count for each in asking if each.start <= call.end and call.start <= each.end)


def claims_by_process(case):
    found = defaultdict(list)
    for claim in case.history.claims:
        found[claim.process].append(claim)
    return found


def unrest(case, head):
    """Anything but a full pool that may keep room from that host."""
    excuses = case.excuses
    limits = Spans((each.start, each.gone) for each in excuses.quotas(head) + excuses.drains())
    return excuses.host_disturbed(head) | limits.extended(2)


def all_unrest(case):
    return {head: unrest(case, head) for head in case.history.heads}


@promise
def victims_die_at_once(case):
    """A claim that `evict` has given reaches nothing and cannot be released, whatever becomes of the call."""
    for claim in case.history.claims:
        eviction = next((end for end in claim.endings if end.op == "evict"), None)
        for call in claim.calls if eviction else ():
            if call.start > eviction.end and call.op in (*ACCESSES, "release"):
                yield verdict(
                    not proves_holding(call), "the victim still worked", claim.grant, eviction, call
                )


def renewed(case):
    """The claims that got a block which their own worker had evicted or dropped."""
    last, found = {}, set()
    for claim in sorted(case.history.claims, key=lambda claim: claim.grant.end):
        for block in claim.blocks:
            before, last[block] = last.get(block), claim
            if before and before.process is claim.process and before.endings:
                found |= {claim} if before.endings[0].op in ("evict", "drop") else set()
    return found


@promise
def renewed_blocks_are_blank(case):
    """6. A block that goes from a victim or a dropped claim to the same worker's next one reads as zeros."""
    claims = case.derive(renewed)
    for kind, right, claim, read, _ in case.derive(readings):
        if kind == "fresh" and claim in claims:
            yield verdict(right, "a new claim showed something other than zeros", claim.grant, read)


@promise
def evicting_inserts_are_granted(case):
    """With no fault, an insert whose `evict` has claims to give is not refused, however full the pool is."""
    for call in case.derive(inserts):
        calm = not case.derive(all_unrest)[call.head].touches(call.earliest, call.latest)
        if calm and call.error in (None, "Refused") and could_evict(case, call):
            yield verdict(call.ok, "it could have evicted", call, *call.victims)


def roomy(case):
    """When every device has been half empty for a second."""

    def has_room(status):
        return all(2 * each.get("free", 0) > each["total"] for each in status.value["devices"])

    runs = (list(run) for has, run in itertools.groupby(case.history.statuses, has_room) if has)
    return Spans(
        (run[0].latest + 1, run[-1].earliest) for run in runs if run[0].latest + 1 < run[-1].earliest
    )


@promise
def evictions_are_needed(case):
    """While half of the pool is free and nothing is wrong, only a late refill evicts, which is rare."""

    def judge(calls):
        evicting = [call for call in calls if call.victims]
        what = f"{len(evicting)} of {len(calls)} inserts evicted"
        return verdict(10 * len(evicting) <= len(calls), what, calls[0], *evicting[:5])

    by_process = defaultdict(list)
    for call in case.derive(inserts):
        disturbed = case.derive(all_unrest)[call.head].touches(call.earliest - 1, call.latest)
        if covers(case.derive(roomy), call.earliest, call.latest) and not disturbed:
            by_process[call.process].append(call)
    cases = []
    for process, calls in by_process.items():
        smooth = [
            call for call in calls if not case.excuses.stalls(process).touches(call.start - 0.5, call.end)
        ]
        if len(smooth) >= ENOUGH:
            cases.append((judge(smooth), False))
        elif len(calls) >= ENOUGH:
            cases.append((judge(calls), True))
    return unless_excused(cases)


def drops(case):
    """By worker and size, in order: when each claim was let go, and whether it was surely lost by then."""
    found = defaultdict(list)
    for claim in case.history.claims:
        for end in claim.endings[:1]:
            barriers = case.excuses.barriers_of(claim.head, claim.device)
            lost = any(claim.grant.latest < each.before and each.by < end.earliest for each in barriers)
            found[claim.process, len(claim.blocks)].append((end.start, lost))
    return {key: sorted(ends) for key, ends in found.items()}


def follows_a_lost_claim(case, call):
    """Dropping that freed nothing."""
    ends = case.derive(drops).get((call.process, call.count), [])
    before = bisect.bisect(ends, (call.start,))
    return before > 0 and ends[before - 1][1]


@promise
def drops_make_room(case):
    """In a full pool, most claims that follow a refusal and a dropped claim of their size are granted."""
    by_process = defaultdict(list)
    for call in case.history.calls("claim"):
        judged = (
            call.follows_drop and call.error in (None, "Refused") and not follows_a_lost_claim(case, call)
        )
        if judged and not case.derive(all_unrest)[call.head].touches(call.earliest, call.latest):
            by_process[call.process].append(call)
    for calls in by_process.values():
        if len(calls) >= 20 * ENOUGH:  # a worker above its share is refused until it has dropped the excess
            refused = [call for call in calls if not call.ok]
            what = f"{len(refused)} of {len(calls)} were refused"
            yield verdict(2 * len(refused) < len(calls), what, calls[0], *refused[:5])


@promise
def takes_spare_late_claims(case):
    """A take ends at most four claims of a device that is late."""
    for call in case.history.calls("take"):
        late = [note for note in victims_of(call) if note.late]
        claims = (case.derive(claims_by_id).get((call.process, note.claim)) for note in late)
        paused = [case.derive(all_pauses)[claim.device] for claim in filter(None, claims)]
        if count := sum(covers(each, call.earliest - OVERDUE, call.latest) for each in paused):
            yield verdict(count <= MOST_LATE, f"it ended {count}", call, *late)


def timed_out(case):
    """The accesses that waited in vain for long, by worker and device."""
    found = defaultdict(list)
    for claim in case.history.claims:
        for call in claim.calls:
            if call.op in ACCESSES and call.error == "Unavailable" and call.end - call.start > OVERDUE:
                found[claim.process, claim.device].append(call)
    return found


def is_overdue(case, claim, note):
    """The device was paused all the while since some access of that worker began, long enough ago."""
    paused = case.derive(all_pauses)[claim.device]
    return any(
        call.end <= note.start
        and covers(paused, call.earliest, note.latest)
        and note.start - call.start > OVERDUE + more_patience(case, call, claim.device)
        for call in case.derive(timed_out)[claim.process, claim.device]
    )


@promise
def late_is_true(case):
    """`claim.late` is true while an answer of a paused device is overdue, and as a rule not otherwise."""
    calm = []
    for claim in case.history.claims:
        for access, note in itertools.pairwise(claim.calls):
            if note.op != "late" or access.op not in ACCESSES:
                continue
            stalled = case.excuses.stalls(claim.process).touches(access.start, note.end)
            if access.ok and not case.excuses.host_disturbed(claim.head).touches(note.earliest, note.latest):
                calm.append(note)
            elif (
                access.error == "Unavailable"
                and access.end - access.start > OVERDUE
                and covers(case.derive(all_pauses)[claim.device], access.earliest, note.latest)
                and is_overdue(case, claim, note)
                and not stalled
                and not case.excuses.host_hindered(claim.head).touches(access.earliest - 1, note.latest)
            ):
                yield verdict(note.value, "its device was overdue", claim.grant, access, note)
    if len(calm) >= ENOUGH:
        late = [note for note in calm if note.value]
        yield verdict(2 * len(late) < len(calm), f"{len(late)} of {len(calm)} were late", calm[0], *late[:5])


@promise
def inserts_pass_silent_devices(case):
    """While one of several devices is paused, an insert that has victims elsewhere is granted at once."""
    history, excuses = case.history, case.excuses
    for device, paused in enumerate(case.derive(all_pauses) if len(history.devices) > 1 else ()):
        others = spans(fault for fault in history.select("device") if fault.device != device)
        others |= Spans((each.start, each.gone) for each in excuses.drains())
        trouble = {}
        for head in history.heads:
            quotas = Spans((each.start, each.gone) for each in excuses.quotas(head))
            trouble[head] = (others | quotas | excuses.host_hindered(head)).extended(2.0)
        for call in case.derive(inserts):
            if not paused.touches(call.earliest, call.earliest) or call.error == "no return":
                continue
            claims = (case.derive(claims_by_id).get((call.process, note.claim)) for note in call.victims)
            elsewhere = all(claim and claim.device != device for claim in claims)
            calm = not trouble[call.head].touches(call.earliest, call.latest)
            if elsewhere and calm and could_evict(case, call, away=device):
                took = call.end - call.start - excuses.stalls(call.process).measure(call.start, call.end)
                right = took <= MOVES_ON + more_patience(case, call, device) and call.error != "Refused"
                yield verdict(right, f"it ended so after {took:.3f} s", call, *call.victims)


def takes(case):
    return [claim for claim in case.history.claims if claim.grant.op == "take"]


@promise
def takes_need_an_answer(case):
    """No take gives blocks of a device that has answered nothing for a second."""
    for device, paused in enumerate(case.derive(all_pauses)):
        for start, end in paused:
            for call in case.history.calls("take"):
                if start + LOCAL < call.earliest and call.latest < end:
                    right = not call.ok or case.history.device_of(call.blocks[0]) != device
                    yield verdict(right, f"the device has been paused since {start:.6f}", call)


@promise
def drains_stop_takes(case):
    """Takes from a drained device stop within a second."""
    for drain in case.excuses.drains():
        during = (claim for claim in case.derive(takes) if is_within(drain, claim.grant))
        later = [claim for claim in during if claim.grant.earliest > drain.since + LOCAL]
        needs_excuse = any(claim.device == drain.fault.device for claim in later)
        for claim in later:
            due = case.excuses.stalls(claim.process).after(drain.since, LOCAL)
            if claim.grant.earliest > due or not needs_excuse:
                right = claim.device != drain.fault.device
                yield verdict(right, "the take has that device's blocks", drain.fault, claim.grant)


@promise
def silence_stops_takes(case):
    """A host that was fenced for silence gets no take from before, not even as it wakes."""
    excuses = case.excuses
    by_place = defaultdict(list)
    for claim in sorted(case.derive(takes), key=lambda claim: claim.grant.earliest):
        by_place[claim.head, claim.device].append(claim)
    for fence, _ in excuses.seen_fences():
        silences = excuses.silent(fence.head, fence.device).between(fence.before, fence.by)
        if not silences:
            continue
        _, end = next(excuses.silent(fence.head, fence.device).onward(silences[-1][0]))
        others = excuses.may_fence_otherwise(fence.head, fence.device)
        others |= Spans(pair for pair in excuses.silent(fence.head, fence.device) if pair[0] > end)
        claims = by_place[fence.head, fence.device]
        first = bisect.bisect(claims, fence.by, key=lambda claim: claim.grant.earliest)
        for claim in itertools.takewhile(lambda c, end=end: c.grant.earliest < end + 2, claims[first:]):
            signs = [] if claim.proofs else first_sign_of_loss(claim) or []
            until = max(call.latest for call in [claim.grant, *signs])
            again = any(
                claim.grant.earliest < each.by and fence.by < each.before < until
                for each in excuses.barriers_of(fence.head, fence.device)
            )
            if (claim.proofs or signs) and not (again or others.touches(fence.before - 1, until)):
                yield verdict(
                    not signs, "the take's blocks were lost already", fence.evidence, claim.grant, *signs
                )
