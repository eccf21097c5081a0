"""Claims that wait, and batches. The other checks judge each of their items as any other call."""

import functools
from collections import defaultdict

from check_contents import readings
from promises import promise, verdict


@promise
def waiting_claims_wait(case):
    """A claim with `wait=True` that a device could hold is not refused before its timeout."""
    largest = max(len(case.history.blocks_on(device)) for device in case.history.devices)
    for call in case.history.calls("claim"):
        if call.wait and call.error in (None, "Refused") and call.count <= largest:
            waited = call.end - call.start >= call.timeout - 0.001
            yield verdict(call.ok or waited, "it did not wait", call)


@promise
def batches_count_releases(case):
    """3. `release_many` counts just the claims for which `release` would have returned True."""
    batches = defaultdict(list)
    for claim in case.history.claims:
        for call in claim.endings:
            if call.op == "release" and call.batch is not None:
                batches[call.process, call.batch].append((claim, call))
    for batch in batches.values():
        # A worker may be killed between recording the one outcome for each claim.
        call = next((each for _, each in batch if each.ok and hasattr(each, "released")), None)
        if call is None:
            continue
        least = most = 0
        for claim, own in batch:
            others = [end for end in claim.endings if end is not own]
            before = max((proof.earliest for proof in claim.proofs if proof.end < call.start), default=None)
            unheard = case.excuses.unheard(claim.process, claim.device)
            least += not others and not unheard.touches(before or claim.grant.earliest, call.latest)
            barriers = case.excuses.barriers_of(claim.head, claim.device)
            lost = any(claim.grant.latest < each.before and each.by < call.earliest for each in barriers)
            most += not lost and not any(end.op == "release" and end.end < call.start for end in others)
        calls = [own for _, own in batch]
        yield verdict(least <= call.released <= most, f"it should count {least} to {most}", *calls)


@promise
def batched_accesses_are_right(case):
    """Each item of `write_many` and `read_many` reaches its own claim, offset and buffer."""
    for _, right, claim, read, writes in case.derive(readings):
        if any(call.batch is not None for call in [read, *writes]):
            yield verdict(right, "the read showed other bytes", claim.grant, read, *writes[-3:])


@promise
def batched_accesses_fail_alone(case):
    """An item on a healthy device works, though another of its batch has ended or its device is silent."""
    excuses = case.excuses
    failed = {(c.process, c.batch) for c in case.history.calls("read", "write") if c.batch and not c.ok}
    trouble = functools.cache(
        lambda head, device: (excuses.host_hindered(head) | excuses.device_out(device)).extended(1.0)
    )
    for claim in case.history.claims:
        for call in claim.calls:
            if (
                call.op in ("read", "write")
                and (call.process, call.batch) in failed
                and call.timeout >= 0.2
                and call.error != "no return"
                and not (call.cancelled or call.detail == "memory")
                and not any(end.start < call.end for end in claim.endings)
                and not trouble(claim.head, claim.device).touches(claim.grant.earliest, call.latest)
                and not excuses.stalls(claim.process).touches(call.start, call.end)
            ):
                yield verdict(call.ok, "nothing was wrong with this item", claim.grant, call)
