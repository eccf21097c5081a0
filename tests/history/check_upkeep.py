"""Retiring a device, rotating the keys and restarting the cache's keeper, all under load."""

from check_fencing import outlived
from check_ownership import holder, may_be_stale
from check_policy import is_within
from check_requests import notes_by_process
from excuses import spans
from promises import promise, verdict


@promise
def drained_device_grants_nothing(case):
    """A drained device grants no claim, even after a restart or the loss of its memory."""
    history = case.history
    for drain in case.excuses.drains():
        for call in history.calls("claim"):
            if call.ok and is_within(drain, call):
                right = history.device_of(call.blocks[0]) != drain.fault.device
                yield verdict(right, "the device granted a claim", drain.fault, call)


@promise
def device_drain_asks(case):
    """Each worker that holds blocks on a drained device is asked for them."""
    history, excuses = case.history, case.excuses
    for drain in (each for each in excuses.drains() if each.since + 2 < each.end):
        device, due = drain.fault.device, drain.since + 2
        blocks = range(history.edges[device], history.edges[device + 1])
        for claim in {holder(case, block, drain.start, due) for block in blocks} - {None}:
            notes = case.derive(notes_by_process)[claim.process]
            stalled = excuses.stalls(claim.process).measure(drain.start, due) > 0.5
            if any(drain.start < note.latest and claim.grant.claim in note.claims for note in notes):
                yield None
            elif not stalled and not excuses.host_disturbed(claim.head).touches(drain.start, due):
                yield verdict(False, "the holder never heard of it", drain.fault, *claim.story())


@promise
def device_drain_waits(case):
    """`tenure device drain` exits with 0, and `remove` works without `--force`, only on an empty device."""
    for call in case.history.calls("device_drain", "device_remove"):
        kept = [
            claim
            for claim in case.history.claims
            if claim.device == call.device
            and claim.grant.latest < call.earliest
            and call.latest < claim.last_proof.earliest
        ]
        if kept:
            yield verdict(call.value != 0, "the device still had claims", call, *kept[0].story())


@promise
def retiring_costs_nothing(case):
    """Draining a device takes no claim, and removing one takes only those on it."""
    faults = case.history.select("policy", "drain undrain") + case.history.select("device", "remove")
    return outlived(case, faults, lambda fault, claim: fault.kind != "remove" or fault.device != claim.device)


@promise
def removed_device_is_gone(case):
    """A removed device grants nothing, and its holders get `Fenced`."""
    for removal in case.history.select("device", "remove"):
        for claim in (claim for claim in case.history.claims if claim.device == removal.device):
            if claim.grant.earliest > removal.end and not may_be_stale(case, claim):
                yield verdict(False, "the device granted a claim", removal, claim.grant)
            due = case.excuses.host_disturbed(claim.head).after(removal.end, 0)
            for call in claim.calls:
                ended = any(end.start < call.end for end in claim.endings)
                patient = call.op in ("read", "write") and call.timeout >= 0.2 and not call.cancelled
                stalled = case.excuses.stalls(claim.process).touches(call.start, call.end)
                if (
                    patient
                    and not ended
                    and not stalled
                    and call.earliest > due
                    and call.error != "no return"
                ):
                    yield verdict(call.error == "Fenced", "the holder was not told", removal, call)
                elif call.error == "Fenced" and call.latest > removal.start:
                    yield None


@promise
def rotation_costs_nothing(case):
    """`tenure keys rotate` costs no claim."""
    return outlived(case, case.history.select("policy", "rotate"))


@promise
def old_keys_admit_nobody(case):
    """After a rotation, an old host's key gets no block and the old managers' key gets no status."""
    for rotation in case.history.select("policy", "rotate"):
        for call in case.history.calls("knock", "old_status"):
            if rotation.complete and call.earliest > rotation.end and call.error != "no return":
                admitted = call.ok if call.op == "knock" else call.value == 0
                yield verdict(not admitted, "an old key still worked", rotation, call)


@promise
def values_outlive_the_keeper(case):
    """A cached value is still there after its keeper has been stopped with SIGTERM and started again."""
    history, excuses = case.history, case.excuses
    for stop in history.select("keeper", "stop"):
        others = [each for each in history.select("keeper worker policy", head=stop.head) if each is not stop]
        disturbed = spans(others) | excuses.host_disturbed(stop.head)
        for process in history.processes:
            looks = [call for call in process.calls if call.op == "look"]
            before = [call for call in looks if call.latest < stop.start]
            hit = next((call for call in reversed(before) if call.value), None)
            late = next((call for call in looks if call.start > stop.end + 2), None)
            if not hit or not late or (hit is not before[-1] and hit.start < stop.start - 1):
                continue
            start, end = min(hit.start, stop.start - 1), max(late.start, stop.end + 3)
            after = [call for call in looks if stop.end < call.earliest and call.start <= end]
            if not disturbed.touches(start, end):
                yield verdict(any(call.value for call in after), "the value was lost", stop, late)
