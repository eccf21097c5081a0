"""Blocks come back, and nothing leaks."""

import itertools
from collections import Counter, namedtuple

from check_ownership import holder
from history import NEVER, host_in
from promises import promise, verdict

QUIET = 10.0
NOT_YET_FULL = 0.45  # a device's silence is no ground for a refusal in its first 500 ms
Census = namedtuple("Census", "claims start end held")


@promise
def totals_add_up(case):
    """5. Free, owned and offered blocks add up to the pool, less what is free on a draining device."""
    for status in case.history.statuses_from(-NEVER):
        pool = status.value
        devices = max(len(pool["devices"]), case.history.devices_at(status.earliest))
        right = pool["free"] + pool["owned"] + pool["offered"] == pool["total"]
        drained = [
            device
            for index, device in enumerate(pool["devices"])
            if case.excuses.maybe_drained(index).touches(status.earliest, status.latest)
        ]
        # One that waits for the managers does not show whether it drains.
        withheld = {
            sum(device["free"] for device in drained if device.get("state") in states)
            for states in (["draining"], ["draining", "waiting"])
        }
        right &= any(pool["total"] + each in case.history.totals_at(status, devices) for each in withheld)
        yield verdict(right, "the counts do not add up", status)


def swept_in_time(case, barriers):
    history, excuses = case.history, case.excuses
    for barrier in barriers:
        due = excuses.sweepers_hindered().after(barrier.by, 10.0)
        for status in history.statuses_from(barrier.by):
            if not host_in(status, barrier.head)["awaiting_sweep"]:
                yield None
            elif status.earliest < due:
                continue
            elif not any(
                barrier.by < later.before < status.latest for later in barriers if later.head == barrier.head
            ):
                yield verdict(False, f"head {barrier.head}'s blocks were not freed", barrier.evidence, status)
            break


def host_barriers(case):
    return [barrier for barrier in case.excuses.barriers() if barrier.head is not None]


@promise
def swept_in_10_s(case):
    """4. Within 10 s of a fence, the host's blocks are free."""
    return swept_in_time(case, host_barriers(case))


@promise
def swept_without_managers(case):
    """4. That holds for a fence that comes while no manager runs."""
    alone = case.excuses.managers_out(True)
    return swept_in_time(case, [each for each in host_barriers(case) if alone.touches(each.by, each.by)])


@promise
def reclaim_waits(case):
    """`tenure extent reclaim` returns once the blocks are free."""
    for order in case.history.select("policy", "reclaim"):
        status = next(case.history.statuses_from(order.end), None)
        if (
            order.complete
            and status
            and not case.excuses.may_fence(order.head).touches(order.end + 1e-6, status.latest)
        ):
            yield verdict(
                not host_in(status, order.head)["awaiting_sweep"], "blocks were left", order, status
            )


def blocks_of(status, head, name):
    return sum(worker["blocks"] for worker in host_in(status, head)["workers"] if worker["name"] == name)


@promise
def dead_workers_swept(case):
    """7. A dead worker's blocks are back within 1 s."""
    for death in case.history.select("worker", "kill"):
        due = case.excuses.agent_hindered(death.head).after(death.end, 1.0)
        if status := next(case.history.statuses_from(due), None):
            yield verdict(not blocks_of(status, death.head, death.name), "it still has blocks", death, status)


@promise
def close_releases(case):
    """Closing a worker releases its claims."""
    for close in case.history.calls("close"):
        due = (case.excuses.agent_hindered(close.head)).after(close.latest, 1.0)
        answered = close.ok and close.end - close.start < close.timeout
        calm = not case.excuses.host_disturbed(close.head).touches(close.earliest, close.latest)
        if status := close.ok and next(
            case.history.statuses_from(close.latest if answered and calm else due), None
        ):
            yield verdict(
                not blocks_of(status, close.head, close.process.name), "it still has blocks", close, status
            )


def census(case):
    """The census, if 10 quiet seconds came before it and nothing disturbed it."""
    history = case.history
    claims = [call for call in history.calls("claim") if call.process.role == "census"]
    if not claims or any(call.error == "no return" for call in claims):
        return None
    start, end = claims[0].earliest, claims[-1].latest
    work = (c for c in history.calls("claim", "take", "give", "add", "set") if c.process.role != "census")
    last = max([call.earliest for call in work] + [fault.end for fault in history.faults], default=-NEVER)
    limits = (each for head in history.heads for each in case.excuses.quotas(head) + case.excuses.bans(head))
    removed = {removal.device for removal in history.select("device", "remove")}
    limits = [*limits, *(each for each in case.excuses.drains() if each.fault.device not in removed)]
    fenced = any(barrier.by > last + QUIET / 2 for barrier in case.excuses.barriers())
    if last + QUIET > start or fenced or any(limit.gone == NEVER for limit in limits):
        return None
    held = {block: claim for block in range(history.edges[-1]) if (claim := holder(case, block, start, end))}
    return Census(claims, start, end, held)


@promise
def no_leak(case):
    """5. Once all is quiet, each worker owns just what it knows of, and every other block can be claimed."""
    history, taken = case.history, case.derive(census)
    if not taken:
        return
    found = [(call.process, block) for call in taken.claims if call.ok for block in call.blocks]
    found += [(claim.process, block) for block, claim in taken.held.items()]
    accounted = {block for _, block in found}
    for block in history.remaining_blocks():
        yield verdict(block in accounted, f"block {block} is neither held nor free", taken.claims[-1])
    # The first to begin may be slow, and last until the workers close. Its counts then need not add up.
    status = min(history.statuses_from(taken.end), key=lambda each: each.latest, default=None)
    if not status:
        yield verdict(False, "no status of every device follows the census", taken.claims[-1])
        return
    known, listed = Counter(process.name for process, _ in found), Counter()
    for worker in (worker for host in status.value["hosts"] for worker in host["workers"]):
        listed[worker["name"]] += worker["blocks"]
    # A worker that has begun to close may have fewer.
    closing = {close.process.name for close in history.calls("close") if close.earliest < status.latest}
    right = listed <= known and set(known - listed) <= closing and status.value["owned"] == listed.total()
    yield verdict(right, f"the pool lists {dict(+listed)}, and the workers know of {dict(known)}", status)


def longest_run(blocks):
    runs = itertools.groupby(enumerate(sorted(blocks)), lambda pair: pair[1] - pair[0])
    return max((len(list(run)) for _, run in runs), default=0)


def reason_due(call, free):
    """None if the claim fits. `free` has each device's free blocks."""
    if call.count <= max(map(longest_run if call.contiguous else len, free)):
        return None
    return "fragmented" if call.count <= sum(map(len, free)) else "full"


def may_have_heard(case, call, devices):
    """All of them. But a device that a long stall has silenced counts as full, so long as one answers."""
    yield devices
    stalls = case.excuses.stalls()
    ends = [call.earliest, *(end for _, end in stalls.between(call.earliest, call.latest))]
    if len(devices) > 1 and any(stalls.measure(end - 0.5, end) >= NOT_YET_FULL for end in ends):
        yield from itertools.combinations(devices, len(devices) - 1)
        yield from itertools.combinations(devices, 1)


@promise
def fitting_claim_granted(case):
    """9. After 10 quiet seconds a claim that fits is granted, and a refusal gives the true reason."""
    history, taken = case.history, case.derive(census)
    if not taken:
        return
    unheld = history.remaining_blocks() - set(taken.held)
    free = [unheld.intersection(history.blocks_on(device)) for device in history.devices]
    for call in taken.claims:
        if call.ok:
            free[history.device_of(call.blocks[0])] -= set(call.blocks)
            yield None
            continue
        due = [reason_due(call, heard) for heard in may_have_heard(case, call, free)]
        if call.detail not in filter(None, due):
            found = f"{[*map(len, free)]} blocks were free, and {[*map(longest_run, free)]} side by side"
            yield verdict(False, f"{due[0] or 'a grant'} was due: {found}", call)
