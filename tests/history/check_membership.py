"""Two machines for one head, revoked keys, and a pool that grows."""

from check_fencing import first_sign_of_loss, outlived
from check_ownership import holder
from excuses import Excuses
from history import WIPES
from promises import promise, verdict

USES = ("claim", "accept", "read", "write", "load", "store", "give")
JOINS_WITHIN = 3.0


def machines(case):
    """For each process on a second machine, the fault that lists it. The rest are on their head's first."""
    return {name: twin for twin in case.history.select("host", "twin") for name in twin.names}


def machine_of(case, process):
    return case.derive(machines).get(process.name)


@promise
def one_machine_a_head(case):
    """1. Two machines with one head never hold claims on a device at once, or reach each other's blocks."""
    history = case.history
    for twin in history.select("host", "twin"):
        near = [
            claim
            for claim in history.claims
            if claim.head == twin.head
            and claim.last_proof.latest > twin.start
            and claim.grant.earliest < twin.end
        ]
        firsts = [claim for claim in near if machine_of(case, claim.process) is not twin]
        for claim in (claim for claim in near if machine_of(case, claim.process) is twin):
            rivals = (
                rival
                for rival in firsts
                if rival.device == claim.device
                and rival.grant.latest < claim.last_proof.earliest
                and claim.grant.latest < rival.last_proof.earliest
            )
            rival = next(rivals, None)
            yield verdict(not rival, "both were in the pool", twin, *claim.story(), *(rival or claim).story())
    for call in history.calls("load", "store") if case.derive(machines) else ():
        claim = holder(case, call.block, call.earliest, call.latest)
        if (
            claim
            and claim.head == call.head
            and machine_of(case, claim.process) is not machine_of(case, call.process)
        ):
            yield verdict(not call.ok, "one machine reached the other's block", call, *claim.story())


def without_twins(case):
    return Excuses(case.history.without("twin"))


@promise
def later_machine_stays(case):
    """The machine that booted later gets the head, and keeps it until it is fenced for some other reason."""
    for process in case.history.processes:
        twin, connects = machine_of(case, process), [call for call in process.calls if call.op == "connect"]
        if twin and connects:
            due = case.excuses.stalls(process).after(connects[0].start, JOINS_WITHIN)
            if due < twin.leaves and not case.derive(without_twins).host_disturbed(twin.head).touches(
                twin.start, due
            ):
                answered = (c.ok or c.error == "Refused" for c in process.calls if c.op == "claim")
                seated = any(call.ok for call in connects) and any(answered)
                yield verdict(seated, "it never got the head", twin, connects[-1])
    for claim in case.history.claims:
        if twin := machine_of(case, claim.process):
            signs = first_sign_of_loss(claim) or []
            end = max(call.latest for call in [claim.last_proof, *signs])
            if end < twin.leaves and not case.derive(without_twins).may_fence(twin.head).touches(
                twin.start, end
            ):
                yield verdict(not signs, "the first machine unseated it", twin, *claim.story(), *signs)


def judge_outcasts(case, wiped):
    history = case.history
    wipes = history.select("device", WIPES)
    for order in history.select("policy", "revoke"):
        old = (
            p
            for p in history.processes
            if p.head == order.head and (p.name in order.names or p.role == "outcast")
        )
        for call in (call for process in old if order.complete for call in process.calls):
            if call.op in (*USES, "knock") and call.earliest > order.end and call.error != "no return":
                later = [
                    each for each in history.select("policy", "revoke", head=order.head) if each is not order
                ]
                if any(
                    order.end < each.start and each.complete and each.end < call.earliest for each in later
                ):
                    continue  # it is judged under that one
                if wiped == any(order.end < wipe.start and wipe.end < call.latest for wipe in wipes):
                    yield verdict(not call.ok, "a revoked key still worked", order, call)


@promise
def revoked_stays_out(case):
    """Once a host is replaced or removed, its old machine gets and reaches no block, even after a boot."""
    return judge_outcasts(case, wiped=False)


@promise
def revocation_outlives_wipe(case):
    """A device with new memory keeps a revoked key out."""
    return judge_outcasts(case, wiped=True)


@promise
def growth_costs_nothing(case):
    """Adding a host or a device, or replacing a host, costs the other hosts no claim."""
    faults = case.history.select("host device", "add") + case.history.select("policy", "revoke")
    return outlived(case, faults, lambda fault, claim: fault.head != claim.head)


@promise
def added_members_serve(case):
    """A host that is added gets claims, and hosts that were running get claims on a device that is added."""
    history = case.history
    for add in history.select("host device", "add"):
        asked = [call for call in history.calls("claim") if call.earliest > add.end]
        if add.target == "host":
            asked = [call for call in asked if call.head == add.head]
            served = any(call.ok for call in asked)
        else:
            # Only a refusal for want of room shows that a worker had reason to go there.
            asked = [call for call in asked if call.process.calls[0].start < add.start]
            served = any(call.ok and history.device_of(call.blocks[0]) == add.device for call in asked)
            asked = [call for call in asked if call.detail == "full"]
        if served or (asked and asked[-1].earliest > add.end + 10):
            yield verdict(served, "no claim was granted there", add, *asked[-1:])
