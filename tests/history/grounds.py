"""How many free blocks a refusal may pass over. docs/formats/shares.md says when a claim may be refused."""

import bisect
from collections import defaultdict

from history import host_in
from spans import Spans

LOOK = 0.1  # a worker says this often what it holds and wants
STALE = 0.6  # and goes by figures up to this old
PRESSED = 2.0  # after its last claim, if one found no room
STANDS = 1.0  # a claim that was refused or waits
GAP = 0.0025  # of the pool, kept free so that nobody races for the last blocks
SMALL = 16  # blocks; room is gathered on one device only for larger claims, unless no one device has it


def weights(case):
    return defaultdict(lambda: 1, {note.of: note.weight for note in case.history.calls("weight")})


def asks_by_process(case):
    found = defaultdict(list)
    for call in sorted(case.history.calls("claim", "take"), key=lambda call: call.earliest):
        found[call.process].append(call)
    return found


def asks_between(case, process, start, end):
    calls = case.derive(asks_by_process)[process]
    first, last = (bisect.bisect(calls, moment, key=lambda call: call.earliest) for moment in (start, end))
    return calls[first:last]


def found_no_room(call):
    return not call.ok or call.wait or call.victims


def pressures(case):
    """For each worker: from a claim that found no room, until it has made none for 2 s."""
    found = {}
    for process, calls in case.derive(asks_by_process).items():
        pairs = []
        for call in calls:
            end = min(call.latest, process.last_seen + 1) + PRESSED + STALE
            if pairs and call.earliest < pairs[-1][1]:
                pairs[-1][1] = max(end, pairs[-1][1])
            elif found_no_room(call):
                pairs.append([call.earliest, end])
        found[process] = Spans(map(tuple, pairs))
    return found


def standing_claim(case, process, call):
    lately = asks_between(case, process, call.earliest - 2 * STANDS - STALE, call.latest)
    standing = (each for each in lately if each.latest > call.earliest - STANDS - STALE and each is not call)
    return max((each.count for each in standing if found_no_room(each)), default=0)


def most_wanted(case, process, call):
    """Three times what it asked for in one look, less a fifth for each look since; and its standing claim."""
    want = 1
    for looks in range(20):
        end = call.latest - looks * LOOK
        asked = sum(each.count for each in asks_between(case, process, end - 2 * LOOK, end))
        want = max(want, 3 * asked * 0.8 ** max(0, looks - STALE / LOOK))
    return want + standing_claim(case, process, call)


def statuses_before(case, call):
    """Those that enclose the time that a share's figures can be of."""
    history = case.history
    first = bisect.bisect(history.status_starts, call.earliest - STALE) - 1
    return history.statuses[max(first, 0) : bisect.bisect(history.status_starts, call.latest) + 1]


def blocks_of(status, process):
    return sum(w["blocks"] for w in host_in(status, process.head)["workers"] if w["name"] == process.name)


def kept_for_shares(case, call, free):
    """A level that stops this worker keeps room only for those that have less, and no more than they want."""
    others = [process for process in case.derive(asks_by_process) if process is not call.process]
    others = [process for process in others if asks_between(case, process, call.earliest - 5, call.latest)]
    if not any(case.derive(pressures)[each].touches(call.earliest, call.latest) for each in others):
        return 0
    statuses, weight = statuses_before(case, call), case.derive(weights)
    wanted = {process: most_wanted(case, process, call) for process in others}

    def lack(level, holdings, want):
        return max(0, min(want, level - min(holdings)))

    level = max(blocks_of(status, call.process) for status in statuses) + call.count
    kept = sum(
        lack(level, (blocks_of(status, sibling) for status in statuses), want)
        for sibling, want in wanted.items()
        if sibling.head == call.head
    )
    level = (max(host_in(status, call.head)["blocks"] for status in statuses) + call.count + kept) / weight[
        call.head
    ]
    for head in set(case.history.heads) - {call.head}:
        want = sum(want for process, want in wanted.items() if process.head == head)
        kept += lack(level * weight[head], (host_in(status, head)["blocks"] for status in statuses), want)
    newly_free = max(0, free - min(status.value["free"] for status in statuses))
    return kept + newly_free + GAP * case.history.edges[-1]


def kept_for_a_placed_claim(case, call):
    largest = max(standing_claim(case, process, call) for process in case.derive(asks_by_process))
    return largest if largest > call.count and (largest > SMALL or len(case.history.devices) > 1) else 0


def most_kept(case, call, free):
    """`free` blocks were surely free in the whole pool."""
    unmanaged = case.excuses.managers_surely_out().between(call.earliest - STALE, call.latest)
    if unmanaged == [(call.earliest - STALE, call.latest)]:
        return 0
    return kept_for_shares(case, call, free) + kept_for_a_placed_claim(case, call)
