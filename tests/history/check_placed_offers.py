"""Which blocks an offer has, and which offer is taken first."""

import bisect
from collections import defaultdict

import cells
from check_offers import GIFT_TAGS, adds_by_id, hiders, must_repeat, sources, standing_offers
from check_ownership import holds
from promises import promise, verdict


@promise
def listed_ranges_offered(case):
    """An add of listed ranges offers just those blocks, or fails."""
    for add in case.history.calls("add"):
        if add.ok and hasattr(add, "listed"):
            yield verdict(add.blocks == add.listed, "other blocks were offered", add)


@promise
def an_id_is_one_offer(case):
    """An add that repeats an id with another tag or size, within the deadline, is an error."""
    for other in case.history.calls("add_other"):
        first = case.derive(adds_by_id)[other.id][0]
        if other.error != "Unavailable" and must_repeat(case, first, other):
            yield verdict(other.error == "ValueError", "the id was not held against it", first, other)


@promise
def offers_take_free_blocks(case):
    """1, 2. No block is in a claim and on offer at once, even if an add lists one that is held."""
    standing = dict(case.derive(standing_offers))
    for add, *_ in case.derive(adds_by_id).values():
        if add.ok:
            # If it is not known to have stood, it did so at some moment of the call.
            start, end = add.latest, standing.get(add, add.earliest)
            rivals = []
            for block in add.blocks:
                each = case.derive(holds).get(block, [])
                begun = bisect.bisect_left(each, end, key=lambda hold: hold.since)
                rivals += [hold.claim for hold in each[max(0, begun - 8) : begun] if hold.until > start]
            yield verdict(
                not rivals, "a held block was on offer", add, *(c for r in rivals for c in r.story())
            )


def named_gifts(case):
    """By receiving head and tag: each give, and the accept whose first read shows that it took that one."""
    found, paired = defaultdict(list), case.derive(sources)
    for claim, give in paired.offers.items():
        if give.op == "give" and give.ok and give.tag in GIFT_TAGS:
            read = next((call for call in claim.calls if call.op == "read" and call.ok), None)
            stamps = {call.stamp for call in paired.givers[claim].calls if call.op == "write"}
            if read and cells.stamp_of(read.words[0][0]) in stamps:
                found[claim.head, give.tag].append((give, claim.grant))
    return found


def may_be_hidden(case, rivals, older, accept):
    """Others' unfinished accepts can have hidden that offer and the rivals before it, one each."""
    ahead = [
        (give, its_accept.blocks)
        for give, its_accept in rivals
        if give is older or (give.latest < older.earliest and accept.latest < its_accept.earliest)
    ]
    return len({miss for offer in ahead for miss in hiders(case, *offer, accept)}) >= len(ahead)


def judge_order(case, same_device):
    device_of = case.history.device_of
    for (head, _), gifts in case.derive(named_gifts).items():
        gifts.sort(key=lambda pair: pair[0].end)
        for index, (give, accept) in enumerate(gifts):
            rivals = [
                (older, its_accept)
                for older, its_accept in gifts[max(0, index - 16) : index]
                if (device_of(accept.blocks[0]) == device_of(its_accept.blocks[0])) == same_device
            ]
            for older, its_accept in rivals:
                first, second = sorted([accept, its_accept], key=lambda call: call.start)
                # Both offers stood before either accept began, and the accepts did not overlap.
                if (
                    older.latest < give.earliest
                    and give.latest < first.earliest
                    and first.latest < second.earliest
                    and not case.excuses.host_disturbed(head).touches(older.earliest, first.latest)
                    and not may_be_hidden(case, rivals, older, first)
                ):
                    yield verdict(first is its_accept, "the newer went first", older, give, first, second)


@promise
def oldest_offer_first(case):
    """Of the hand-overs that wait under one tag on a device, an accept takes the oldest."""
    return judge_order(case, same_device=True)


@promise
def oldest_across_devices(case):
    """That also holds for hand-overs on different devices."""
    return judge_order(case, same_device=False)
