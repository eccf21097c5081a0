"""Claims that wait, and batches. The other checks judge each of their claims as any other."""

from collections import defaultdict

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
            if call.ok and hasattr(call, "released"):
                batches[call.process, call.batch].append((claim, call))
    for batch in batches.values():
        least = most = 0
        for claim, call in batch:
            others = [end for end in claim.endings if end is not call]
            before = max((proof.earliest for proof in claim.proofs if proof.end < call.start), default=None)
            unheard = case.excuses.unheard(claim.process, claim.device)
            least += not others and not unheard.touches(before or claim.grant.earliest, call.latest)
            barriers = case.excuses.barriers_of(claim.head, claim.device)
            lost = any(claim.grant.latest < each.before and each.by < call.earliest for each in barriers)
            most += not lost and not any(end.op == "release" and end.end < call.start for end in others)
        calls = [call for _, call in batch]
        yield verdict(least <= calls[0].released <= most, f"it should count {least} to {most}", *calls)
