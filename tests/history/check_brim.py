"""A pool that is all but full."""

import bisect
import itertools
import math
from collections import defaultdict, namedtuple

from check_calls import recorded_until
from check_contents import readings
from check_inserts import covers
from check_recovery import NOT_YET_FULL, longest_run
from check_shares import kept_from
from excuses import spans
from grounds import STANDS, most_kept
from history import ENDINGS, NEVER, UNSYNCED, proves_holding
from promises import promise, verdict
from spans import Spans

BRIM = 0.003  # of a device: with less free, a claim may give way to rivals
RECALL = 0.005  # for how long a worker may go by what it saw of a device
GIVEN_UP = 0.1  # or for so long, of one at its last blocks, on a slow link
SLOW = 0.0005  # a link is slow if every round trip takes longer, or among this many hosts the latest
MANY_HOSTS = 32
AFTERMATH = 0.05  # a call's work in the background is over by then
SETTLED = 2.0  # and a fault's
HANG = 1.0
PLACE_STAYS = 2.0  # after the end of the contiguous claim that it is kept for
PLACE_LAPSES = 0.8  # after a manager last renewed it
GROUP = 32  # blocks; a place consists of whole groups

# For all of the call, `free` has each device's blocks that nobody had, less up to `contested` of them
# that rivals had for a moment.
Refusal = namedtuple("Refusal", "call free contested alone")


def free_times(history):
    """(since, until, block), from each acknowledged release to the start of the block's next grant."""
    by_block = defaultdict(list)
    for claim in sorted(history.claims, key=lambda claim: claim.grant.latest):
        for block in claim.blocks:
            by_block[block].append(claim)
    for block in range(history.edges[-1]):
        claims = by_block[block]
        ends = [claim.grant.latest for claim in claims]
        starts = [NEVER, *(claim.grant.earliest for claim in reversed(claims))]
        soonest = list(itertools.accumulate(starts, min))[::-1]
        yield -NEVER, soonest[0], block
        for claim in claims:
            first = next(iter(claim.endings_of([block])), None)
            if first and first.op.startswith("release") and proves_holding(first):
                yield first.latest, soonest[bisect.bisect_left(ends, first.earliest)], block


def unrest(case):
    history, excuses = case.history, case.excuses
    losses = history.select("host", "power-loss")
    pauses = history.select("device", "pause")
    found = spans(fault for fault in history.faults if fault.target != "manager" and fault not in pauses)
    found |= Spans((min(pause.start + NOT_YET_FULL, pause.end), pause.end) for pause in pauses)
    found |= Spans((loss.start - UNSYNCED, loss.end) for loss in losses)
    for head in history.heads:
        limits = excuses.quotas(head) + excuses.bans(head)
        found |= excuses.may_fence(head) | Spans((each.start, each.gone) for each in limits)
    return Spans((start, excuses.stalls().after(end, SETTLED)) for start, end in found)


def busy(case, call, aftermath):
    end = call.process.last_seen if call.end == NEVER else call.end
    return call.earliest, case.excuses.stalls(call.process).after(end, aftermath) + call.process.margin


class Contest:
    """Claims that may have had blocks which no grant lists: won in part, or too late, and given back."""

    def __init__(self, case):
        self.calls = defaultdict(list)
        for call in case.history.calls("claim"):
            answered = call.error in (None, "Refused")
            if call.count > 1 or not answered:
                start, end = busy(case, call, RECALL if answered else AFTERMATH)
                for tick in range(int(start / AFTERMATH), int(end / AFTERMATH) + 1):
                    self.calls[tick].append((start, end, call, answered))

    def blocks(self, refusal, start, end):
        ticks = range(int(start / AFTERMATH), int(end / AFTERMATH) + 1)
        rivals = {
            call
            for tick in ticks
            for first, last, call, answered in self.calls[tick]
            if first < end and start < last
            if not (call.process is refusal.process and answered and call.end <= refusal.start)
        }
        return sum(call.count for call in rivals - {refusal})


def refusals(case):
    """Those that no fault excuses. Only two workloads' tapes list every block's fate."""
    history = case.history
    if not any(history.calls("brim", "hoard")) or any(history.calls("set", "add", "give", "reserve")):
        return []
    changes = defaultdict(list)
    for call in history.calls("claim", "close", *ENDINGS):
        if call.value is not False:
            changes[call.process].append(busy(case, call, AFTERMATH))
    changes = {process: Spans(pairs) for process, pairs in changes.items()}
    disturbed, contest = unrest(case), case.derive(Contest)
    coming = sorted((each for each in free_times(history) if each[0] < each[1]), reverse=True)
    found, free = [], {}
    for call in history.calls("claim"):
        start, end = call.earliest, call.latest
        if call.error != "Refused" or disturbed.touches(start, end):
            continue
        alone = not any(each.touches(start, end) for who, each in changes.items() if who is not call.process)
        while coming and coming[-1][0] <= start:
            since, until, block = coming.pop()
            free[block] = since, until
        free = {block: times for block, times in free.items() if times[1] > start}
        start -= 0 if alone else RECALL
        by_device = [[] for _ in history.devices]
        for block, (since, until) in free.items():
            if since <= start and until > end:
                by_device[history.device_of(block)].append(block)
        found.append(Refusal(call, by_device, contest.blocks(call, start, end), alone))
    return found


def brim_refusals(case):
    return case.derive(refusals) if case.history.by_op["brim"] else []


def free_counts(case):
    """For each device, the moments at which its surely free blocks changed, and how many there then were."""
    steps = [[] for _ in case.history.devices]
    for since, until, block in free_times(case.history):
        if since < until:
            steps[case.history.device_of(block)] += [(since, 1), (until, -1)]
    steps = [sorted(each) for each in steps]
    return [([at for at, _ in each], [0, *itertools.accumulate(step for _, step in each)]) for each in steps]


def quick_links(case):
    """Each worker and device between which some round trip was not slow."""
    plain = (claim for claim in case.history.claims if claim.grant.op == "claim")
    return {(claim.process, claim.device) for claim in plain if claim.grant.end - claim.grant.start <= SLOW}


def may_be_given_up(case, call, device):
    if len(case.history.heads) < MANY_HOSTS and (call.process, device) in case.derive(quick_links):
        return False
    moments, counts = case.derive(free_counts)[device]
    start = call.earliest - GIVEN_UP - RECALL
    fewest = min(counts[bisect.bisect(moments, start) : bisect.bisect(moments, call.latest) + 1])
    contested = case.derive(Contest).blocks(call, start, call.latest)
    return fewest - contested < BRIM * len(case.history.blocks_on(device))


def insistent_runs(case):
    """Until when a place may be kept for each contiguous claim that waited, or was retried for a run."""
    found, lacked_until = {}, {}
    for call in (each for each in case.history.calls("claim") if each.contiguous and each.count > 1):
        key, refused = (call.process, call.count), call.error == "Refused"
        retried = refused and call.start < lacked_until.get(key, -NEVER)
        if retried or (call.wait and call.end - call.start > AFTERMATH):
            found[call] = busy(case, call, PLACE_STAYS)[1]
        if retried or call.detail == "fragmented":
            lacked_until[key] = call.end + STANDS
    return found


def logged_places(case):
    """For each device whose log was searched for them, when a manager kept one there."""
    found = defaultdict(list)
    for dump in (dump for dump in case.history.calls("places") if dump.ok):
        found[dump.device] += [(at - AFTERMATH, at + PLACE_LAPSES) for at in dump.value]
    return {device: Spans(pairs) for device, pairs in found.items()}


def seen_places(case):
    """For each device whose memory was watched, when it had each place. None is for when nobody looked."""
    found = defaultdict(lambda: defaultdict(list))
    for dump in case.history.calls("seen-places"):
        for since, until, place in dump.value:
            found[dump.device][place and tuple(place)].append((since, until))
    return {device: {place: Spans(pairs) for place, pairs in each.items()} for device, each in found.items()}


def first_groups(case, call, device):
    """Where the places began that the device had then. None if they may have been anywhere."""
    seen = case.derive(seen_places).get(device, {})
    places = [place for place, when in seen.items() if when.touches(call.earliest - STANDS, call.latest)]
    return [first for first, groups in places if groups] if places and None not in places else None


def kept_for_runs(case, call, free):
    """The most free blocks in one place for each worker, as docs/reference/extents.md lets managers keep."""
    if covers(case.excuses.managers_surely_out(), call.earliest - PLACE_STAYS, call.latest):
        return 0
    sizes = defaultdict(int)
    for run, end in case.derive(insistent_runs).items():
        if run is not call and run.earliest < call.latest and call.earliest < end:
            sizes[run.process] = max(sizes[run.process], run.count)
    places = [[*free_in_places(case, call, free, size)] for size in sizes.values()]
    best = sum(max(map(len, each), default=0) for each in places)
    return min(best, len(set().union(*itertools.chain(*places))))


def free_in_places(case, call, free, size):
    length = math.ceil(size / GROUP)
    logged = case.derive(logged_places)
    for device, (blocks, edge) in enumerate(zip(free, case.history.edges, strict=False)):
        if device in logged and not logged[device].touches(call.earliest - STANDS, call.latest):
            continue
        firsts = first_groups(case, call, device)
        for first in {(block - edge) // GROUP for block in blocks} if firsts is None else firsts:
            yield {block for block in blocks if first <= (block - edge) // GROUP < first + length}


def judge_room(case, refusal, kept):
    """`kept` says how many free blocks may have been kept for others."""
    call, free, contested, alone = refusal
    sizes = [end - start for start, end in itertools.pairwise(case.history.edges)]

    def is_right(withheld):
        if alone and call.contiguous and call.detail == "fragmented":
            return withheld or max(map(longest_run, free)) < call.count
        left = [len(blocks) - withheld for blocks in free]
        raced = [not alone and count < BRIM * size for count, size in zip(left, sizes, strict=True)]
        return all(
            left[device] < call.count or raced[device] or (any(raced) and may_be_given_up(case, call, device))
            for device in case.history.devices
        )

    right = is_right(contested) or is_right(
        contested + kept(case, call, sum(map(len, free))) + kept_for_runs(case, call, free)
    )
    return verdict(right, f"the devices had {[*map(len, free)]} blocks free, less {contested} at most", call)


def is_for_room(call):
    return call.detail == "full" or not call.contiguous


@promise
def full_means_full(case):
    """Amid rivals, a claim is refused as `full` only if each device has too few, or just had under 0.3%."""
    for refusal in brim_refusals(case):
        if is_for_room(refusal.call) and not refusal.alone:
            yield judge_room(case, refusal, kept_from)


@promise
def last_blocks_granted(case):
    """As soon as rivals have stopped, a worker is refused nothing that fits, on any device."""
    return (judge_room(case, refusal, kept_from) for refusal in brim_refusals(case) if refusal.alone)


@promise
def refusals_have_grounds(case):
    """Only a manager keeps free blocks from a claim, for a worker that has less or for a larger claim."""
    for refusal in case.derive(refusals):
        if is_for_room(refusal.call):
            yield judge_room(case, refusal, most_kept)


def passed_on(case):
    """The claims that got a block whose release, by the same worker, was under way while they waited."""
    last, found = {}, set()
    for claim in sorted(case.history.claims, key=lambda claim: claim.grant.end):
        grant = claim.grant
        for block in claim.blocks:
            before, last[block] = last.get(block), claim
            if before and before.process is claim.process and grant.op == "claim":
                ends = before.endings_of([block])
                if any(end.start < grant.end and grant.start < end.end for end in ends):
                    found.add(claim)
    return found


@promise
def passed_on_blocks_are_blank(case):
    """6. A block that goes from a worker's release straight to its own waiting claim reads as zeros."""
    claims = case.derive(passed_on)
    for kind, right, claim, read, _ in case.derive(readings):
        if kind == "fresh" and claim in claims:
            yield verdict(right, "a new claim showed something other than zeros", claim.grant, read)


@promise
def claims_never_hang(case):
    """A claim that met a fault is answered within 2 s of the fault's end, and any other within 1 s."""
    excuses = case.excuses
    for process in case.history.processes:
        claims = [call for call in process.calls if call.op == "claim" and call.timeout > HANG]
        if claims:
            excused = excuses.host_disturbed(process.head) | excuses.stalls(process)
            until = recorded_until(process)
            for call in claims:
                end = max(call.start, min(call.end, until))
                took = end - call.start - excused.measure(call.start, end)
                yield verdict(took <= HANG, f"it waited for {took:.3f} s with nothing wrong", call)
