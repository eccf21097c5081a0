"""A host that is cloned with its memory, and a device whose memory and disk are put back."""

from check_contents import readings
from check_fencing import calls_past_barriers
from check_outages import kinds_in
from check_ownership import one_owner
from excuses import Excuses, spans
from history import Fault, proves_holding
from promises import promise, verdict

FOUND_WITHIN = 3.0


def undisturbed(case, clone):
    """Nothing else kept either machine from the devices."""
    others = Excuses(case.history.without("clone"))
    return not others.host_disturbed(clone.head).touches(clone.start, clone.leaves)


@promise
def clones_share_no_block(case):
    """1, 6. A host's clone and its original never get the same block, or read each other's bytes."""
    clones = case.history.select("host", "clone")
    during = spans(clones)
    for result in filter(None, one_owner(case) if clones else ()):
        if any(during.touches(call.start, call.start) for call in result.evidence):
            yield result
    for clone in clones:
        for reading in case.derive(readings):
            read = reading.read
            if read.head == clone.head and clone.start < read.latest and read.earliest < clone.end:
                yield verdict(
                    reading.right, "it read other bytes than its own", clone, reading.claim.grant, read
                )


@promise
def clones_are_found(case):
    """Within 3 s only one of the two machines has claims, and `tenure health` names the head."""
    history = case.history
    for clone in (clone for clone in history.select("host", "clone") if undisturbed(case, clone)):
        joins = (call for call in history.calls("connect") if call.process.name in clone.names)
        since = next((call.latest for call in joins), clone.leaves)
        due = case.excuses.stalls().after(since, FOUND_WITHIN)
        holders = {
            claim.process.name in clone.names: claim
            for claim in history.claims
            if claim.head == clone.head
            and claim.grant.latest < clone.leaves
            and any(due < proof.earliest and proof.latest < clone.leaves for proof in claim.proofs)
        }
        evidence = (call for claim in holders.values() for call in claim.story())
        if due < clone.leaves:
            yield verdict(len(holders) < 2, "both machines were in the pool", clone, *evidence)
        for call in history.calls("clone_health"):
            if call.ok and due < call.earliest < clone.end:
                yield verdict("host-copied" in kinds_in(call), "it does not name the clone", clone, call)


@promise
def rollbacks_fence_holders(case):
    """1, 2. A device whose memory and disk are put back is a new one: earlier claims on it are `Fenced`."""
    for claim, barrier, call in case.derive(calls_past_barriers):
        if isinstance(barrier.evidence, Fault) and barrier.evidence.kind == "rollback":
            ended = any(end.start < call.end and end is not call for end in claim.endings)
            right = not proves_holding(call) and (ended or call.error != "NotOwner")
            if call.op != "late":
                yield verdict(right, "its holder was not fenced", claim.grant, barrier.evidence, call)
