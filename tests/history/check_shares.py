"""Promise 12: a full pool is shared fairly."""

import bisect
from collections import defaultdict

from excuses import spans
from grounds import STALE, asks_between, asks_by_process, found_no_room, most_kept, pressures, weights
from history import NEVER, host_in
from promises import promise, unless_excused, verdict
from spans import Spans

WITHIN = 3.0  # a host that asks fast enough has nine tenths of its share by then
STEADY = 10.0
WINDOW = 2.0
MEMORY = 3.0  # a host wants more for a second after a refusal, and a manager's limit lasts for another
# A worker's demand is steady once it has claimed for so long with no such pause, or its claim has waited.
CLAIMED, PAUSE, WAITED = 4.0, 0.3, 0.25
SEEN = 1.0  # the managers' view is at most this old


def wants(case):
    """When each host may have wanted more: from a claim that failed or waited, while it went on."""
    found = defaultdict(list)
    for call in case.history.calls("claim", "take", "set", "reserve"):
        end = min(call.latest, call.process.last_seen + 1) + MEMORY
        earlier = found[call.head]
        if earlier and call.earliest < earlier[-1][1]:
            earlier[-1][1] = max(end, earlier[-1][1])
        elif found_no_room(call) or call.op != "claim":  # a keeper's and a reserve's claims go unrecorded
            earlier.append([call.earliest, end])
    return defaultdict(Spans, {head: Spans(map(tuple, pairs)) for head, pairs in found.items()})


def least_share(case, head):
    """A host's share if every host wants more and every device answers."""
    history, weight = case.history, case.derive(weights)
    return history.edges[-1] * weight[head] // sum(weight[each] for each in history.heads)


def grants_by_host(case):
    found = defaultdict(list)
    for call in case.history.calls("claim"):
        found[call.head].append(call)
    return found


def claims_between(case, head, start, end):
    calls = case.derive(grants_by_host)[head]
    first, last = (bisect.bisect(calls, moment, key=lambda call: call.earliest) for moment in (start, end))
    return calls[first:last]


def most_held(case, head, start, end):
    """No less than the host held at any moment of that time."""
    history = case.history
    index = bisect.bisect(history.status_starts, start) - 1
    statuses = history.statuses[max(index, 0) : bisect.bisect(history.status_starts, end)]
    if index < 0 or any(status.value["unreachable"] for status in statuses):
        return history.edges[-1]
    ends = [*(status.latest for status in statuses[1:]), end]
    return max(
        host_in(status, head)["blocks"]
        + sum(
            c.count for c in claims_between(case, head, status.earliest - 0.1, until) if c.error != "Refused"
        )
        for status, until in zip(statuses, ends, strict=True)
    )


def steady_demand(case):
    """When each worker's may have been steady, by docs/contributors/room.md."""
    found = {}
    for process, calls in case.derive(asks_by_process).items():
        times = [(call.start, min(call.end, process.last_seen + 1), call.wait) for call in calls]
        unbroken = Spans((start, end + PAUSE) for start, end, _ in times) & case.derive(pressures)[process]
        pairs = [(start + CLAIMED, end) for start, end in unbroken]
        pairs += [(start + WAITED, end) for start, end, waits in times if waits]
        found[process] = Spans((start, end) for start, end in pairs if start < end)
    return found


def may_be_modest(case, head, start, end):
    """Below an even share, at some moment of that time."""
    status, weight = next(case.history.statuses_from(end), None), case.derive(weights)
    if not status:
        return False
    gained = sum(c.count for c in claims_between(case, head, start, status.latest) if c.error != "Refused")
    holders = {head, *(host["head"] for host in status.value["hosts"] if host["blocks"])}
    even = case.history.edges[-1] * weight[head] / sum(weight[each] for each in holders)
    return host_in(status, head)["blocks"] - gained < even


def must_yield(case, call):
    """To the steady demand of a sibling that waits, or of another host that is below an even share."""
    start, end = call.earliest - SEEN, call.latest

    def has_a_say(process):
        if process.head != call.head:
            return may_be_modest(case, process.head, start, end)
        return any(ask.wait and start < ask.latest for ask in asks_between(case, process, -NEVER, end))

    steady = (process for process, when in case.derive(steady_demand).items() if when.touches(start, end))
    return any(process is not call.process and has_a_say(process) for process in steady)


def kept_from(case, call, free):
    """The most free blocks that may have been kept from that claim: within a share, for steady demand."""
    history, start = case.history, call.earliest - MEMORY
    rivals = [
        h for h in history.heads if h != call.head and case.derive(wants)[h].touches(call.start, call.end)
    ]
    held = most_held(case, call.head, call.earliest - 1, call.latest) if rivals else 0
    if not rivals or (held + call.count <= least_share(case, call.head) and not must_yield(case, call)):
        return 0
    asked = sum(each.count for head in rivals for each in claims_between(case, head, start, call.latest))
    return min(asked + history.edges[-1] // 1000 + 1, most_kept(case, call, free))


def calm(case):
    """With no fault and before the load ends, and so with every holder able to evict or to answer."""
    history, excuses = case.history, case.excuses
    unrest = spans(fault for fault in history.faults if fault.kind != "kill" or fault.target != "worker")
    for head in history.heads:
        unrest |= excuses.host_disturbed(head)
        unrest |= Spans((each.start, each.gone) for each in excuses.quotas(head))
    last_notes = {note.process: note.start for note in history.calls("hoard")}
    rested = {note.process for note in history.calls("rest")} - {
        process for process in last_notes if history.select("worker", name=process.name)
    }
    unrest |= Spans((moment, NEVER) for process, moment in last_notes.items() if process in rested)
    return ~unrest.extended(1.0)


def hoarders(case):
    return {note.process for note in case.history.calls("hoard")}


@promise
def fair_shares(case):
    """12. In a full pool, a host that keeps asking gets nine tenths of its share within 3 s."""
    stalls = Spans(pair for process in case.derive(hoarders) for pair in case.excuses.stalls(process))
    for note in case.history.calls("hoard"):
        for start, _ in case.derive(calm).between(note.since, note.start)[-1:]:
            if case.derive(calm).touches(note.start, note.start) and stalls.after(start, WITHIN) < note.start:
                share = least_share(case, note.head)
                yield verdict(note.held >= 0.9 * share, f"the host's share is at least {share}", note)


@promise
def waiting_claims_get_room(case):
    """12. In a full pool, a waiting claim of a host that is far below its share is granted."""
    stalls = Spans(pair for process in case.derive(hoarders) for pair in case.excuses.stalls(process))
    unrest = ~case.derive(calm)
    for call in case.history.calls("claim"):
        judged = call.wait and call.process in case.derive(hoarders) and call.error != "no return"
        if (
            judged
            and not unrest.touches(call.earliest, call.latest)
            and stalls.measure(call.start, call.end) < 0.3
        ):
            yield verdict(call.ok, "the others could have made room", call)


def steady(case):
    """After 10 s in which every cache has been free to grow, with no fault."""
    history, excuses = case.history, case.excuses
    unrest = spans(history.faults)
    for head in history.heads:
        unrest |= excuses.host_disturbed(head)
        unrest |= Spans((each.start, each.gone) for each in excuses.quotas(head) + excuses.drains())
    notes = defaultdict(list)
    for note in history.calls("demand"):
        notes[note.process].append(note)
    for process, each in notes.items():
        killed = history.select("worker", name=process.name)
        ends = [*(note.start for note in each[1:]), process.last_seen if killed else NEVER]
        unrest |= Spans((n.start, n.start if n.grows else end) for n, end in zip(each, ends, strict=True))
    first = min((each[0].start for each in notes.values()), default=NEVER)
    return ~(unrest | Spans([(-NEVER, first)])).extended(STEADY)


def max_min_shares(total, demands, weight):
    shares, left = {}, sorted(demands, key=lambda head: demands[head] / weight[head])
    while left:
        part = total * weight[left[0]] / sum(weight[head] for head in left)
        shares[left[0]] = min(part, demands[left[0]])
        total -= shares[left.pop(0)]
    return shares


def dues(case):
    """For each steady 2 s: its statuses, each host's due, and whether workers stalled for long."""
    history, found = case.history, []
    stalls = Spans(pair for note in history.calls("demand") for pair in case.excuses.stalls(note.process))
    asks = sorted(history.calls("claim", "take"), key=lambda call: call.start)
    for start, end in case.derive(steady):
        for index in range(bisect.bisect(history.status_starts, start), len(history.statuses), 3):
            begin = history.statuses[index].earliest
            statuses = history.statuses[index : bisect.bisect(history.status_starts, begin + WINDOW)]
            if begin + WINDOW > min(end, history.status_starts[-1]):
                break
            first, last = (
                bisect.bisect(asks, at, key=lambda call: call.start) for at in (begin, begin + WINDOW)
            )
            held, asked, slack = {}, {}, {}
            for head in history.heads:
                own = [call for call in asks[first:last] if call.head == head and not call.follows_drop]
                held[head], asked[head] = host_in(statuses[0], head)["blocks"], sum(c.count for c in own)
                parts = len({call.process for call in own}) + len(history.devices)
                slack[head] = parts * max((call.count for call in own), default=0)
            wants = {head: held[head] + 2 * asked[head] for head in held}
            shares = max_min_shares(history.edges[-1], wants, case.derive(weights))
            due = {h: 0.9 * min(held[h] + asked[h], shares[h]) - slack[h] for h in held}
            found.append((statuses, due, stalls.measure(begin, begin + WINDOW) > WINDOW / 2))
    return found


@promise
def hosts_hold_their_due(case):
    """12. Under steady demand, in any 2 s each host at some moment holds its due."""
    cases = []
    for statuses, due, stalled in case.derive(dues):
        for head in due:
            held = max(host_in(status, head)["blocks"] for status in statuses)
            what = f"head {head} held at most {held} of a due of {due[head]:.0f}"
            cases.append((verdict(held >= due[head], what, statuses[0], statuses[-1]), stalled))
    return unless_excused(cases)


@promise
def dues_are_not_asked_for(case):
    """12. Under steady demand, no host is asked to go below its due."""
    listeners = {note.head for note in case.history.calls("demand") if note.habit == "answers"}
    cases = []
    for statuses, due, stalled in case.derive(dues):
        cases += [(None, stalled)] * len(listeners)
        for note in shortages(case):
            if statuses[0].latest + STALE < note.start < statuses[-1].earliest:
                left = max(host_in(status, note.head)["blocks"] for status in statuses) - note.amount
                what = f"that leaves {left} of a due of {due[note.head]:.0f}"
                cases.append((verdict(left >= due[note.head], what, note), stalled))
    return unless_excused(cases)


def shortages(case):
    return [note for note in case.history.calls("heard") if note.shortage]


@promise
def shortages_are_true(case):
    """While there is room nobody is asked: a request for a shortage follows a claim that found none."""
    history, excuses = case.history, case.excuses
    wanted = Spans(pair for head in history.heads for pair in case.derive(wants)[head])
    hindered = spans(history.faults) | excuses.stalls()
    wanted = Spans((start, hindered.after(end, 0)) for start, end in wanted)
    for note in shortages(case):
        since = min(
            [
                note.earliest,
                *(first for first, _ in excuses.stalls(note.process).between(note.start - 1, note.start)),
            ]
        )
        right = wanted.touches(since - 1, note.latest) or hindered.touches(since - MEMORY, note.latest)
        yield verdict(right, "no host wanted more", note)


@promise
def only_the_rich_are_asked(case):
    """12. A host that is within its share is not asked to make room."""
    for note in shortages(case):
        start = note.earliest - MEMORY
        stalled = case.excuses.stalls(note.process).measure(start, note.start) > 0.5
        if note.process in case.derive(hoarders) and not (~case.derive(calm)).touches(start, note.latest):
            held, share = most_held(case, note.head, start, note.latest), least_share(case, note.head)
            yield verdict(stalled or held >= share, f"it held at most {held} of a share of {share}", note)
