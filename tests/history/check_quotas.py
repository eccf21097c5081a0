"""A quota bounds all that a host owns or is offered, over all devices."""

from collections import namedtuple

from check_offers import adds_by_id, standing_offers
from check_policy import is_within
from promises import promise, verdict

# `call` gave the host `count` blocks by its return, which it still had, or was still offered, at `until`.
Part = namedtuple("Part", "call count until")


def parts_of(case, head, quota):
    for claim in case.history.claims:
        if claim.head == head and claim.last_proof.latest > quota.since and claim.grant.earliest < quota.end:
            yield from (Part(claim.grant, 1, claim.held_until(block)) for block in claim.blocks)
    for add, until in case.derive(standing_offers):
        if add.to == head and until > quota.since and add.earliest < quota.end:
            yield Part(add, len(add.blocks), until)


def gains(case, head):
    """Each call that raised the head's total, and by how much."""
    for claim in case.history.claims:
        if claim.head == head and claim.grant.op == "claim":
            yield claim.grant, len(claim.blocks)
        elif claim.head != head:
            gives = (end for end in claim.endings if end.op == "give" and end.ok and end.to == head)
            yield from ((give, len(claim.left_for(give))) for give in gives)
    for add, *_ in case.derive(adds_by_id).values():
        if add.ok and add.to == head:
            yield add, len(add.blocks)


def totals(case):
    """For each gain under a quota: whether an offer played a part in it, and the verdict."""
    found = []
    for head in case.history.heads:
        for quota in case.excuses.quotas(head):
            parts = list(parts_of(case, head, quota))
            within = {call: count for call, count in gains(case, head) if is_within(quota, call)}
            for call, count in within.items():
                lasting = [part for part in parts if part.until > call.latest and part.call is not call]
                beside = [part for part in lasting if part.call.latest < call.earliest]
                if any(part.call is call and part.until > call.latest for part in parts):
                    # Of gains that raced and then stood together, one was the last.
                    count = sum(
                        part.count for part in parts if part.call is call and part.until > call.latest
                    )
                    beside += [
                        p
                        for p in lasting
                        if p.call in within and call.earliest <= p.call.latest <= call.latest
                    ]
                total = count + sum(part.count for part in beside)
                calls = [call, *(part.call for part in beside)]
                what = f"head {head} then had {total} blocks, with a quota of {quota.fault.blocks}"
                owned = sum(
                    part.count for part in [Part(call, count, None), *beside] if part.call.op != "add"
                )
                by_claims = call.op == "claim" and (owned > quota.fault.blocks or owned == total)
                found.append((not by_claims, verdict(total <= quota.fault.blocks, what, quota.fault, *calls)))
    return found


@promise
def quota_bounds_total(case):
    """No claim takes a host's total past its quota, even just after that is lowered or a device is added."""
    return (result for with_offers, result in case.derive(totals) if not with_offers)


@promise
def offers_count_to_quota(case):
    """Open offers count towards a quota, and no add or hand-over takes a host's total past it."""
    return (result for with_offers, result in case.derive(totals) if with_offers)
