"""Hand-overs and extents."""

import bisect
from collections import defaultdict, namedtuple

import cells
from promises import promise, verdict
from spans import Spans
from tape import STALL, TICK

GIFT_TAGS = ("gift", "hasty")
GIFT_LIFETIME = 60.0
RESOLVED = 0.1  # an open outcome is known by then, if the device answers
LONG_WAIT = 0.5  # an accept that waits this long in vain shows that nothing was on offer
Offer = namedtuple("Offer", "call blocks giver")  # an add with no answer may have offered any blocks
# For each accepted claim: its give or add, the claim that was given, and every offer that fits it.
# And the accepts that match nothing.
Sources = namedtuple("Sources", "offers givers choices orphans")


def adds_by_id(case):
    found = defaultdict(list)
    for call in case.history.calls("add"):
        found[call.id].append(call)
    return found


def must_repeat(case, first, repeat):
    in_time = repeat.end < first.start + first.lifetime
    fenced = case.excuses.may_fence(first.to).touches(first.earliest, repeat.latest)
    return first.ok and in_time and not fenced


def possible_offers(case):
    for claim in case.history.claims:
        for give in claim.endings:
            if give.op == "give" and (blocks := claim.left_for(give)):
                yield Offer(give, tuple(blocks), claim)
    for first, *repeats in case.derive(adds_by_id).values():
        for add in [first, *(repeat for repeat in repeats if not must_repeat(case, first, repeat))]:
            yield Offer(add, tuple(add.blocks) if add.ok else None, None)


def fits(offer, claim):
    grant, call = claim.grant, offer.call
    if call.error in ("Refused", "NotOwner") or call.earliest > grant.latest:
        return False
    if not offer.blocks:
        return len(grant.blocks) == min(call.count, grant.most or call.count)
    if offer.giver:
        whole = list(offer.blocks) == grant.blocks and offer.giver.layout == claim.layout
        return whole and len(grant.blocks) <= (grant.most or len(grant.blocks))
    return list(offer.blocks[: grant.most]) == grant.blocks


def candidates(case):
    """For each accepted claim, the offers that it can have come from, the likeliest first."""
    offers, by_stamp = defaultdict(list), {}
    for offer in possible_offers(case):
        offers[offer.call.to, offer.call.tag, offer.blocks and offer.blocks[0]].append(offer)
        by_stamp.update(
            {c.stamp: offer for c in (offer.giver.calls if offer.giver else ()) if c.op == "write"}
        )
    for claim in (claim for claim in case.history.claims if claim.grant.op == "accept"):
        read = next((call for call in claim.calls if call.op == "read" and call.ok), None)
        named = read and by_stamp.get(cells.stamp_of(read.words[0][0]))
        if claim.grant.tag in GIFT_TAGS and not named and case.history.may_lack_records(claim.grant):
            continue
        listed = (o for first in (claim.blocks[0], None) for o in offers[claim.head, claim.grant.tag, first])
        fitting = [offer for offer in listed if fits(offer, claim) and named in (None, offer)]
        yield claim, sorted(fitting, key=lambda offer: (not offer.blocks, -offer.call.start))


def sources(case):
    """Pairs as many accepts as possible with an offer of their own."""
    choices = dict(sorted(candidates(case), key=lambda pair: pair[0].grant.end))
    takers = {}

    def pair(claim, tried):
        for offer in sorted(choices[claim], key=lambda offer: offer in takers):
            if offer not in tried:
                tried.add(offer)
                if offer not in takers or pair(takers[offer], tried):
                    takers[offer] = claim
                    return True
        return False

    orphans = [
        claim for claim in sorted(choices, key=lambda c: len(choices[c]) > 1) if not pair(claim, set())
    ]
    offers = {claim: offer.call for offer, claim in takers.items()}
    return Sources(offers, {claim: offer.giver for offer, claim in takers.items()}, choices, orphans)


def judge_accepts(case, gifts):
    found = case.derive(sources)
    for claim in [*found.offers, *found.orphans]:
        if (claim.grant.tag in GIFT_TAGS) == gifts:
            what = "no offer that was still open has just these blocks, in this order"
            yield verdict(claim in found.offers, what, claim.grant, *claim.calls[:1])


@promise
def hand_over_whole(case):
    """A hand-over goes to one acceptor of the named host, whole and in order, or to nobody."""
    return judge_accepts(case, gifts=True)


def accepts_by_tag(case):
    found = defaultdict(list)
    for accept in case.history.calls("accept"):
        found[accept.head, accept.tag].append(accept)
    return found


def given_up(case):
    """By head and tag: the accepts that ended without waiting to learn whether they had won an offer."""

    def gave_up(accept):
        return accept.cancelled or "in its last step" in (accept.message or "")

    pairs = case.derive(accepts_by_tag).items()
    return defaultdict(list, {key: list(filter(gave_up, each)) for key, each in pairs})


def hiders(case, offer, blocks, accept):
    """Other workers' accepts that may have won that offer as they ended, and were putting it back."""
    seconds = 2 * (accept.end - accept.start + offer.end - offer.start)  # the rest of an accept, and an offer
    return [
        miss
        for miss in case.derive(given_up)[accept.head, accept.tag]
        if offer.earliest < miss.latest
        and miss.earliest < accept.latest
        and miss.process is not accept.process
        and (offer.op == "add" or len(blocks) <= (getattr(miss, "most", None) or len(blocks)))
        and accept.earliest < case.excuses.stalls(miss.process).after(miss.latest, seconds)
    ]


def lifetime(call):
    return GIFT_LIFETIME if call.op == "give" else call.lifetime


def origins(case):
    """For each accept, the gives and adds whose offer it may have taken.

    There are several if its add gave no answer, or may have got the blocks only after this claim had ended.
    """
    paired, found = case.derive(sources), {}
    for claim, call in paired.offers.items():
        found[claim.grant] = [call]
        if call.op == "add" and (not call.ok or claim.held_until(claim.blocks[0]) < call.latest):
            others = (offer.call for offer in paired.choices[claim])
            found[claim.grant] += [c for c in others if claim.grant.earliest < c.latest + lifetime(c)]
    return found


def passing_accepts(case, offer, made):
    """Those that would have taken the offer, had it stood after `made`: they found none, or a later one."""
    history, call = case.history, offer.call
    outcasts = {name for fault in history.select("policy host", "revoke twin") for name in fault.names}
    for accept in case.derive(accepts_by_tag)[call.to, call.tag]:
        if accept.earliest < made.latest or accept.latest > call.earliest + lifetime(call):
            continue
        if accept.ok:
            others = case.derive(origins).get(accept)
            passes = (
                others
                and all(other.earliest + lifetime(other) > made.latest + lifetime(call) for other in others)
                and history.device_of(accept.blocks[0]) == history.device_of(offer.blocks[0])
                and not hiders(case, call, offer.blocks, accept)
            )
        else:
            passes = accept.error == "Unavailable" and accept.end - accept.start >= LONG_WAIT
            if "taken whole" in (accept.message or "") and accept.most and accept.most < len(offer.blocks):
                continue
        if passes and accept.process.name not in outcasts:
            yield accept


def may_be_gone(case, offer, accept):
    """Something that promise 11 allows may have taken the offer, or kept it from that accept."""
    history, excuses, call = case.history, case.excuses, offer.call
    start, end = call.earliest, accept.latest
    rivals = [
        rival
        for rival in case.derive(accepts_by_tag)[call.to, call.tag]
        if rival.earliest < end and start < min(rival.latest, rival.process.last_seen + 1)
    ]
    asks = (ask for ask in history.calls("ask_by_tag") if (ask.to, ask.tag) == (call.to, call.tag))
    return (
        any(rival.error == "no return" for rival in rivals)
        or any(rival.ok and rival.blocks == list(offer.blocks[: rival.most]) for rival in rivals)
        or any(ask.earliest < end and start < ask.latest + ask.lifetime for ask in asks)
        or any(f.start < end and start < f.end for f in history.select("worker", head=call.to))
        or excuses.stalls(accept.process).measure(accept.earliest, end) > 0.25
        or excuses.host_disturbed(call.to).touches(start, end)
        or history.may_lack_records(call)
    )


def judge_arrivals(case, op):
    arrived = set(case.derive(sources).offers.values())
    for offer in possible_offers(case):
        if offer.call.op != op or not offer.call.ok:
            continue
        if offer.call in arrived:
            yield None
            continue
        accept = next(passing_accepts(case, offer, offer.call), None)
        if accept and not may_be_gone(case, offer, accept):
            yield verdict(False, "nobody got the offer, and this accept did not find it", offer.call, accept)


@promise
def hand_over_arrives(case):
    """11. Once `give` has returned, a receiver gets the claim, whatever times out, is cancelled or stalls."""
    return judge_arrivals(case, "give")


@promise
def refused_give_keeps(case):
    """11. A give that is refused or times out leaves the claim with the giver."""
    excuses = case.excuses
    for give in case.history.calls("give"):
        if give.left_claim:
            yield None  # `holder-keeps` and `writes-stay` judge what becomes of it
        elif give.error in ("Refused", "Unavailable") and not give.cancelled:
            cut_short = excuses.host_disturbed(give.head) | excuses.host_disturbed(give.to) | excuses.stalls()
            # Its own pause can use up the time of its last step. `open-gives-resolve` judges the outcome.
            own = excuses.stalls(give.process).measure(give.earliest, give.latest)
            is_open = "timed out during" in (give.message or "")
            paused = is_open and own >= min(0.1, give.timeout / 2) - TICK
            # Its last step has half of a short timeout, and a device may be that slow with no stall measured.
            hasty = is_open and give.timeout / 2 < TICK + STALL
            if give.error == "Refused" or not (
                hasty or paused or cut_short.touches(give.earliest, give.latest)
            ):
                yield verdict(False, "it does not say that the claim stays", give)


@promise
def open_gives_resolve(case):
    """11. After a give whose outcome is open, either the giver has the claim again or a receiver gets it."""
    history, excuses = case.history, case.excuses
    arrived = set(case.derive(sources).offers.values())
    for claim in history.claims:
        yield from (None for give in claim.calls if give.left_open and give not in claim.endings)
    for offer in (offer for offer in possible_offers(case) if offer.call.left_open):
        give, claim = offer.call, offer.giver
        release = next((end for end in claim.endings if end.op == "release" and end.start > give.end), None)
        if give in arrived:
            yield None
        elif (
            release
            and release.value is False
            and excuses.stalls(give.process).after(give.end, RESOLVED) < release.start
            and not excuses.host_disturbed(give.head).touches(claim.last_proof.earliest, release.latest)
        ):
            accept = next(passing_accepts(case, offer, release), None)
            if accept and not may_be_gone(case, offer, accept):
                yield verdict(False, "the giver has lost it, and it is not on offer", give, release, accept)


@promise
def extent_arrives(case):
    """Once `add` has returned, a worker that accepts in time gets the extent, even if accepts time out."""
    return judge_arrivals(case, "add")


@promise
def extent_as_offered(case):
    """An extent goes to one acceptor of its host, as the first blocks of what `add` returned."""
    yield from judge_accepts(case, gifts=False)
    for add in case.history.calls("add"):
        if add.ok:
            right = len(set(add.blocks)) == add.count and (
                not add.contiguous or max(add.blocks) - add.blocks[0] < add.count
            )
            yield from [] if right else [verdict(False, "the extent is not what was asked for", add)]


@promise
def add_repeats(case):
    """An add that is repeated with its id, within its deadline, is the same offer."""
    for first, *repeats in case.derive(adds_by_id).values():
        for repeat in repeats:
            if repeat.ok and must_repeat(case, first, repeat):
                yield verdict(first.blocks == repeat.blocks, "it made a second offer", first, repeat)


@promise
def offers_lapse(case):
    """An extent that nobody accepts is withdrawn within 1 s of its deadline."""
    lists = [call for call in case.history.calls("list") if call.ok]
    accepted = set(case.derive(sources).offers.values())
    for name, adds in case.derive(adds_by_id).items():
        if all(add.ok for add in adds) and accepted.isdisjoint(adds):
            hindered = case.excuses.agent_hindered(adds[0].to) & case.excuses.managers_out(False).extended(
                0.5
            )
            hindered |= case.excuses.sweepers_hindered()
            due = hindered.after(adds[-1].latest + adds[-1].lifetime, 1.0)
            for later in lists[bisect.bisect_left(lists, due, key=lambda call: call.earliest) :][:1]:
                yield verdict(name not in later.open, "the offer still stands", adds[-1], later)


def standing_offers(case):
    """Each add whose offer surely stood from the add's return, and until when."""
    history = case.history
    found, accepting = [], defaultdict(list)
    for accept in history.calls("accept"):
        accepting[accept.head, accept.tag].append((accept.earliest, accept.latest + 0.5))
    for ask in history.calls("ask_by_tag"):  # it withdraws open offers
        accepting[ask.to, ask.tag].append((ask.earliest, ask.latest + ask.lifetime))
    accepting = defaultdict(Spans, {key: Spans(pairs) for key, pairs in accepting.items()})
    for add, *_ in case.derive(adds_by_id).values():
        start, end = add.earliest, add.earliest + add.lifetime
        endings = accepting[add.to, add.tag], case.excuses.may_fence(add.to)
        end = min([end, *(first for each in endings for first, _ in each.between(start, end))])
        if add.ok and add.latest < end and not history.may_lack_records(add):
            found.append((add, end))
    return found


@promise
def offered_is_nobodys(case):
    """No host can reach an extent's blocks while they are on offer."""
    raws = defaultdict(list)
    for call in case.history.calls("load", "store"):
        raws[call.block].append(call)
    for add, end in case.derive(standing_offers):
        for call in (call for block in add.blocks for call in raws[block]):
            if add.latest < call.earliest and call.latest < end and call.error != "Unavailable":
                yield verdict(not call.ok, "an offered block was reached", add, call)
