"""A quota leaves a host what it says, and a drain ends when the host is empty."""

from collections import deque

from check_policy import is_within
from excuses import spans
from history import host_in
from promises import promise, verdict

SHARING = 2.0  # room that was released comes back "within about a second"
BRIEF = 0.25  # stalls of so long in all fit into that, and into a claim's 0.8 s of waiting for the parts


def holdings(history, process):
    """Each claim of a tenant, what it then held on each device, and that before each earlier release."""
    held, devices, past = [0] * len(history.devices), {}, deque()
    for call in process.calls:
        if call.op == "claim":
            yield call, held.copy(), past
            if call.ok:
                devices[call.claim] = history.device_of(call.blocks[0]), call.count
                held[devices[call.claim][0]] += call.count
        elif call.op == "release" and call.claim in devices:
            past.appendleft((call.end, held.copy()))
            device, count = devices.pop(call.claim)
            held[device] -= count


def judge_room(case, moved):
    history, excuses = case.history, case.excuses
    for process in {note.process for note in history.calls("tenant")}:
        head = process.head
        stalls, unrest = excuses.stalls(process), excuses.host_disturbed(head) | excuses.managers_out(True)
        unrest |= spans(history.select("worker", head=head))
        unrest |= spans(call for call in process.calls if call.error == "Unavailable")
        for call, held, past in holdings(history, process):
            quota = next((each for each in excuses.quotas(head) if is_within(each, call)), None)
            since = call.start - SHARING
            if not quota or call.error not in (None, "Refused") or unrest.touches(since, call.end):
                continue
            if stalls.measure(since, call.end) > BRIEF:
                continue
            while past and past[-1][0] < since:
                past.pop()
            most = [max(each) for each in zip(held, *(then for _, then in past), strict=True)]
            # The devices are equal, so each one's part is at least this.
            part = quota.fault.blocks // len(history.devices)
            fits = max(most) <= part and min(held) + call.count <= part
            fits |= call.count == 1 and sum(most) < quota.fault.blocks
            movable = sum(most) + call.count <= quota.fault.blocks
            movable &= not excuses.managers_out(False).touches(since, call.end)
            if (movable and not fits) if moved else fits:
                yield verdict(call.ok, f"the host held {held}, and lately up to {most}", quota.fault, call)


@promise
def quota_leaves_room(case):
    """A claim that fits a device's part of the quota is granted, as is one block that fits the whole."""
    return judge_room(case, moved=False)


@promise
def quota_parts_move(case):
    """While the managers run, a claim that fits the whole quota is granted though it fits no part."""
    return judge_room(case, moved=True)


@promise
def drain_waits(case):
    """`tenure host drain` exits with 0 once the host holds nothing, and only then."""
    history, excuses = case.history, case.excuses
    for drain in history.calls("drain"):
        if drain.value == 0:
            kept = [
                claim
                for claim in history.claims
                if claim.head == drain.of and claim.grant.latest < drain.latest < claim.last_proof.earliest
            ]
            yield verdict(not kept, "the host still held blocks", drain, *(kept[0].story() if kept else ()))
            continue
        hindered = (excuses.device_out() | excuses.managers_out(False)).extended(1) | excuses.stalls()
        for status in history.statuses_from(drain.earliest):
            if status.latest > drain.end - 1 or hindered.touches(drain.earliest, drain.latest):
                break
            if not any(
                host_in(status, drain.of)[key] != 0
                for key in ("quota", "blocks", "offered", "awaiting_sweep")
            ):
                yield verdict(False, "the host was empty", drain, status)
                break
