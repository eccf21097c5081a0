"""Who holds a block, and what a handle may do."""

import bisect
from collections import Counter, defaultdict, namedtuple

from excuses import spans
from history import ACCESSES, WIPES, proves_holding
from promises import promise, verdict

# The claim had the block by `since`, and still had it at `until`. If that is the earlier, it had it at some
# moment between the two.
Hold = namedtuple("Hold", "since until claim")


def may_be_stale(case, claim):
    """A take does not ask the device, so just after a fence only a later call can show that it got blocks."""
    grant = claim.grant
    return (
        grant.op == "take"
        and not claim.proofs
        and case.excuses.unheard(claim.process, claim.device).touches(grant.earliest, grant.latest)
    )


def holds(case):
    by_block = defaultdict(list)
    for claim in (claim for claim in case.history.claims if not may_be_stale(case, claim)):
        for block in claim.blocks:
            by_block[block].append(Hold(claim.grant.latest, claim.held_until(block), claim))
    return {block: sorted(each, key=lambda hold: hold.since) for block, each in by_block.items()}


def lasting_holds(case):
    lasting = {block: [h for h in each if h.since < h.until] for block, each in case.derive(holds).items()}
    return defaultdict(list, lasting)


def holder(case, block, start, end):
    """The claim that is known to have held the block for all of that time, if any."""
    each = case.derive(lasting_holds)[block]
    index = bisect.bisect_left(each, start, key=lambda hold: hold.since) - 1
    return each[index].claim if index >= 0 and each[index].until > end else None


@promise
def one_owner(case):
    """1, 2. No block is in two claims at once."""
    for block, each in case.derive(holds).items():
        longest = []  # for each hold, the one up to it that lasted longest
        for index, hold in enumerate(each):
            if index:
                # Of the holds that began before this one ended, none may have lasted past its beginning.
                begun = bisect.bisect_left(each, hold.until, hi=index, key=lambda other: other.since)
                rival = longest[begun - 1] if begun else None
                if rival and rival.until > hold.since:
                    yield verdict(
                        False, f"block {block} was held twice", *rival.claim.story(), *hold.claim.story()
                    )
                else:
                    yield None
            longest.append(max([hold, *longest[-1:]], key=lambda other: other.until))


def may_reach(call, claim):
    return claim.head == call.head if call.op == "load" else claim.process is call.process


@promise
def others_rejected(case):
    """1. A raw access to a block that another host holds is rejected, and so is a store to a sibling's."""
    for call in case.history.calls("load", "store"):
        claim = holder(case, call.block, call.earliest, call.latest)
        if claim and not may_reach(call, claim) and call.error != "Unavailable":
            yield verdict(not call.ok, "a raw access reached another's block", call, *claim.story())


def is_being_given(claim, call):
    gives = (give for give in claim.calls if give.op == "give" and give.start < call.end)
    return any(call.start < give.end or give.left_open for give in gives)


@promise
def own_host_allowed(case):
    """A raw load of a block that the caller's host holds is allowed, and so is a store to its own claim."""
    for call in case.history.calls("load", "store"):
        claim = holder(case, call.block, call.earliest, call.latest)
        if claim and call.op == "store" and is_being_given(claim, call):
            continue  # as a write through the claim may be NotOwner then
        if claim and may_reach(call, claim) and call.error in (None, "NotOwner"):
            yield verdict(call.ok, "a caller was kept from its own block", call, *claim.story())


def judge_rejections(case, before_a_loss):
    history = case.history
    dumps = [call for call in history.calls("log") if call.ok]
    records = {(dump.device, *record) for dump in dumps for record in dump.value}
    logged = Counter(record[2:] for record in records)
    saved_until = {dump.device: dump.earliest for dump in dumps}
    # A record takes a moment to reach the disk, and a wipe in that moment may take it along.
    unsaved = [spans(history.select("device", f"{WIPES} wipe-disk", device=each)) for each in history.devices]
    losses = [spans(history.select("device", WIPES, device=each)) for each in history.devices]
    unhurried = [case.excuses.stalls() | case.excuses.device_out(each) for each in history.devices]
    for call in history.calls("load", "store"):
        device = history.device_of(call.block)
        if call.error != "NotOwner" or call.latest > saved_until.get(device, 0):
            continue
        if unsaved[device].touches(call.earliest, unhurried[device].after(call.latest, 1.0)):
            continue
        key = (call.head, call.op, call.block)
        logged[key] -= 1
        if not before_a_loss or losses[device].touches(call.latest, saved_until[device]):
            yield verdict(logged[key] >= 0, "the log has too few such rejections", call)


@promise
def rejections_logged(case):
    """1. Each rejected raw access is in the device's log."""
    return judge_rejections(case, before_a_loss=False)


@promise
def audit_passes(case):
    """`tenure audit` finds that the promises held, across kills and wipes."""
    for call in case.history.calls("audit"):
        yield verdict(call.ok and call.status == 0, "the audit failed", call)


@promise
def whole_claims(case):
    """A claim has all the blocks asked for, on one device, and side by side if contiguous."""
    history = case.history
    for claim in history.claims:
        grant, blocks = claim.grant, claim.blocks
        if grant.op != "accept":
            right = len(set(blocks)) == len(blocks) == grant.count and claim.device in history.devices
            right &= history.device_of(min(blocks)) == history.device_of(max(blocks))
            right &= not grant.contiguous or blocks == list(range(blocks[0], blocks[0] + grant.count))
            yield verdict(right, "the claim is not what was asked for", grant)


@promise
def release_once(case):
    """3. Of all releases and gives of a claim's block, at most one succeeds, and no later one."""
    for claim in case.history.claims:
        for index, call in enumerate(claim.endings):
            if not index or call.op == "drop":
                continue
            earlier = claim.endings[:index]
            spent = [end for end in earlier if end.end < call.start or proves_holding(end)]
            left = set(claim.touched(call)).difference(*map(claim.touched, spent))
            taken = call.value if call.op == "release_blocks" else 1
            right = not proves_holding(call) or taken <= len(left)
            yield verdict(right, "blocks were released twice", claim.grant, call, *spent[:3])


@promise
def dead_handles(case):
    """After a give, or a release even if it failed, the handle reaches nothing."""
    for claim in case.history.claims:
        for call in claim.calls if claim.endings else ():
            if call.op in ACCESSES and call.start > claim.endings[0].end:
                ended = [end for end in claim.endings_of(claim.touched(call)) if end.end < call.start]
                if ended:
                    yield verdict(not call.ok, "a released block was reached", claim.grant, ended[0], call)


@promise
def inert_after_fork(case):
    """In a forked child a claim is `Unavailable`, and releasing it does nothing."""
    for call in case.history.calls("fork"):
        if call.value in (0, 1):
            yield verdict(call.value == 0, "a child could use its parent's claim", call)
