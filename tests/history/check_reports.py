"""What the commands and the metrics say, against what the workers are known to have held and done."""

import bisect
import itertools
from collections import Counter, defaultdict

from check_ownership import holder, lasting_holds
from check_recovery import blocks_of
from excuses import spans
from history import ENDINGS, NEVER, WIPES, host_in
from promises import promise, verdict
from spans import Spans

CLOCKS = 0.02  # how far a log's times may be from the tapes'
PAGE_TAKES = 2  # at most, while an agent waits for a worker's counts
ASKS_FOR = 1.0  # `tenure who` waits so long for a device
WAKING = 0.1  # from the end of a pause until the agent begins a page
ORDERS = {"operator": "fence", "ban": "ban", "reclaim": "reclaim", "key-revoked": "revoke"}


def answers(case, op):
    return [call for call in case.history.calls(op) if call.ok]


def surely_held(case):
    """For each status, check and `held_by`: how many blocks each process held throughout."""
    calls = sorted(case.history.calls("status", "check", "held_by"), key=lambda call: call.earliest)
    starts, found = [call.earliest for call in calls], defaultdict(Counter)
    for hold, count in Counter(itertools.chain(*case.derive(lasting_holds).values())).items():
        for call in calls[bisect.bisect(starts, hold.since) : bisect.bisect(starts, hold.until)]:
            found[call][hold.claim.process] += count * (call.latest < hold.until)
    return found


def held_by(case, call, head):
    held = case.derive(surely_held)[call]
    return sum(count for process, count in held.items() if head in (None, process.head))


@promise
def status_shows_holders(case):
    """The status and `held_by` count every block that is held, under its host and its worker."""
    for status in case.history.statuses_from(-NEVER):
        if len(status.value["devices"]) == case.history.devices_at(status.latest + 5):
            for process, count in case.derive(surely_held)[status].items():
                right = blocks_of(status, process.head, process.name) >= count
                right &= host_in(status, process.head)["blocks"] >= held_by(case, status, process.head)
                yield verdict(right, f"{process.name} held at least {count} blocks", status)
    for call in answers(case, "held_by"):
        if hasattr(call, "of") and not case.history.select("device", "add"):  # a `Fabric` keeps its devices
            count = held_by(case, call, call.of)
            yield verdict(call.value >= count, f"the host held at least {count} blocks", call)


@promise
def no_false_leak(case):
    """Neither `tenure check` nor a manager names a leak, unless faults kept the blocks out for 8 s of 10."""
    history, excuses = case.history, case.excuses

    def may_be_true(head, start, end):
        hindered = excuses.host_hindered(head) | excuses.sweepers_hindered()
        return hindered.measure(start, end) > 8

    for call in answers(case, "check"):
        leaks = [
            leak
            for leak in call.value["leaks"]
            if not may_be_true(leak["head"], call.earliest - 10 * (leak["kind"] == "unswept"), call.latest)
        ]
        yield verdict(not leaks, f"these had not leaked: {leaks}", call)
    for call in answers(case, "scrape"):
        for name, labels, value in call.value:
            if name == "host_leaked_blocks":
                head = int(labels["host"].rpartition("-")[2])
                moments = range(int(history.statuses[0].start), int(call.latest))
                right = not value or any(may_be_true(head, moment - 10, moment) for moment in moments)
                yield verdict(right, f"{labels['host']} had not leaked", call)


@promise
def check_asks_everyone(case):
    """`tenure check` confirms every block that is held, or exits with 1, which takes a fault or a leak."""
    history, excuses = case.history, case.excuses
    # A worker that comes or goes may not answer.
    unrest = spans(history.faults) | Spans((c.earliest, c.latest) for c in history.calls("close", "connect"))
    unrest |= Spans(pair for head in history.heads for pair in excuses.may_fence(head))
    unrest |= Spans(pair for each in history.processes for pair in each.stalls if pair[1] - pair[0] > 0.5)
    unrest = unrest.extended(2)
    for call in answers(case, "check"):
        report, count = call.value, held_by(case, call, call.of)
        right = report["complete"] == (not report["unasked"] and not report["unreachable"])
        right &= (report["exit"] == 0) == (report["complete"] and not report["leaks"])
        if report["exit"] == 0:
            right &= report["confirmed"] >= count
        else:
            right &= unrest.touches(call.earliest, call.latest)
        yield verdict(right, f"workers held at least {count} blocks throughout", call)


@promise
def who_names_the_holder(case):
    """`tenure who` names the host and the worker that hold a block."""
    excuses = case.excuses
    out = (excuses.device_out() | excuses.link_out("manager")).extended(0.5)
    for call in answers(case, "who"):
        claim, answer = holder(case, call.block, call.earliest, call.latest), call.value
        gave_up = answer["state"] == "unknown" and answer["exit"] == 1
        stalled = excuses.stalls(call.process).measure(call.earliest, call.latest) > ASKS_FOR / 2
        if claim and not (gave_up and (stalled or out.touches(call.earliest, call.latest))):
            said = [answer.get(key) for key in ("state", "head", "worker", "fenced")]
            right = said == ["owned", claim.head, claim.process.name, False]
            yield verdict(right, "it does not name the holder", call, *claim.story())


@promise
def who_knows_past_owners(case):
    """From the first owner that `tenure who` lists, it has every claim of the block, at the right time."""
    history = case.history
    for call in answers(case, "who"):
        device = history.device_of(call.block)
        first = next((since for _, _, since, _ in call.owners if since), NEVER)
        gaps = spans(history.select("device", "wipe-disk power-loss rollback", device=device))
        wipes = spans(history.select("device", WIPES, device=device))  # they take the log's last moments
        out = case.excuses.device_out(device)
        if out.touches(call.earliest, call.latest):
            continue
        for hold in case.derive(lasting_holds)[call.block]:
            if first + CLOCKS < hold.claim.grant.earliest and hold.since < call.earliest:
                until = min(hold.until, call.earliest)
                lost = gaps.touches(hold.since, call.latest) or wipes.touches(
                    hold.since, out.after(hold.since, 1)
                )
                right = lost or any(
                    (state, head) == ("owned", hold.claim.head)
                    and (since or -NEVER) - CLOCKS < hold.since
                    and until < (end or NEVER) + CLOCKS
                    for state, head, since, end in call.owners
                )
                yield verdict(right, "this claim is missing", call, *hold.claim.story())


@promise
def claims_have_own_generations(case):
    """`tenure who` lists each claim of a block apart, even one that its last holder got by renewal."""
    for call in answers(case, "who"):
        holds = case.derive(lasting_holds)[call.block]
        device = case.history.device_of(call.block)
        gaps = spans(case.history.select("device", f"{WIPES} wipe-disk", device=device))
        for state, _, since, until in call.owners:
            if state == "owned" and since and until and not gaps.touches(since, until + 1):
                within = [
                    h.claim.grant for h in holds if since + CLOCKS < h.until and h.since < until - CLOCKS
                ]
                if within:
                    yield verdict(len(within) == 1, f"the owner from {since:.6f} has them all", call, *within)


def logged_fences(case):
    """By head and device: the time and the cause of each."""
    found = defaultdict(dict)
    for dump in answers(case, "events"):
        for moment, head, cause in dump.value:
            found[head, dump.device][moment] = cause, dump
    return found


@promise
def events_list_fences(case):
    """`tenure events` lists each fence of a host that the status showed."""
    history, logged = case.history, case.derive(logged_fences)
    dumps = {dump.device: dump for dump in answers(case, "events")}
    for fence, was_live in case.excuses.seen_fences():
        dump = dumps.get(fence.device)
        unsaved = spans(history.select("device", f"{WIPES} wipe-disk", device=fence.device))
        if was_live and dump and fence.by < dump.earliest and not unsaved.touches(fence.before, fence.by + 1):
            moments = logged[fence.head, fence.device]
            right = any(fence.before - CLOCKS < moment < fence.by + CLOCKS for moment in moments)
            yield verdict(right, f"device {fence.device} lists no fence of head {fence.head}", fence.evidence)


@promise
def events_give_true_causes(case):
    """Each fence that `tenure events` lists has a cause of the kind that it names."""
    history, excuses = case.history, case.excuses
    for (head, device), fences in case.derive(logged_fences).items():
        for moment, (cause, dump) in fences.items():
            start, end = moment - CLOCKS, moment + CLOCKS
            if cause == "silence":
                right = excuses.silent(head, device).touches(start, end)
            else:
                what = (
                    ("policy", ORDERS[cause]) if cause in ORDERS else ("host", "reboot power-loss twin clone")
                )
                if cause == "copied":  # also by an agent that has met its rival on an earlier device
                    what = "host", "clone twin" if device else "clone"
                # The cause began before the fence, and the host has been open to one since it ended.
                right = any(
                    fault.start < end and start < last
                    for fault in history.select(*what, head=head)
                    for _, last in itertools.islice(excuses.may_fence(head, device).onward(fault.end), 1)
                )
            what = f"head {head} was not fenced for {cause} at {moment:.6f}"
            yield verdict(right, what, dump)


def counts_in(call, metric):
    counts = Counter()
    for name, labels, value in call.value:
        if name == metric:
            counts[labels["state"]] += int(value)
    return counts


def most_free_while_draining(case, device, call):
    """A draining device grants nothing, so its next status has all that was free at the call."""
    status = next(case.history.statuses_from(call.latest), None)
    seen = status.value["devices"][device : device + 1] if status else []
    changes = case.history.select("policy", "drain undrain", device=device)
    steady = status and not spans(changes).touches(call.earliest - 3, status.latest)
    if steady and seen and seen[0].get("state") == "draining":
        return seen[0]["free"]
    return len(case.history.blocks_on(device))


@promise
def metrics_add_up(case):
    """A manager's counts of blocks add up to the devices that answer."""
    history, excuses, sums = case.history, case.excuses, {0}
    for start, end in itertools.pairwise(history.edges):
        sums |= {each + end - start for each in sums}
    hindered = (excuses.device_out() | excuses.managers_out(False)).extended(3)
    for call in answers(case, "scrape"):
        if pool := counts_in(call, "pool_blocks"):
            right = pool.total() in history.totals_at(call, history.devices_at(call.earliest))
            stalled = excuses.stalls().measure(call.earliest - 3, call.latest) > 0.5
            right |= pool.total() in sums and (stalled or hindered.touches(call.earliest, call.latest))
            for device in history.devices:  # a draining one's free blocks are left out
                if excuses.maybe_drained(device).touches(call.earliest - 3, call.latest):
                    most = most_free_while_draining(case, device, call)
                    whole = (
                        sums
                        if hindered.touches(call.earliest, call.latest)
                        else history.totals_at(call, len(history.devices))
                    )
                    right |= any(0 <= each - pool.total() <= most for each in whole)
            yield verdict(right, f"they are {dict(pool)}", call)


@promise
def metrics_agree(case):
    """When the pool is quiet, a manager's counts of the hosts' blocks add up to the pool's."""
    history = case.history
    work = history.calls("claim", "accept", "add", "set", "delete", "clear", "close", *ENDINGS)
    work = (call for call in work if call.ok or call.op != "accept")
    # A call that never returned ended with its process.
    busy = Spans((c.start, min(c.end, c.start + 10, c.process.last_seen + 1)) for c in work)
    busy = (busy | spans(history.faults)).extended(5)  # an extent stands for 3 s, and a reading for about 1
    busy |= Spans((call.start, call.start + 8) for call in history.calls("take", "reserve"))  # idle for 5 s
    for call in answers(case, "scrape"):
        if (pool := counts_in(call, "pool_blocks")) and not busy.touches(call.earliest, call.latest):
            hosts = counts_in(call, "host_blocks")
            right = pool == hosts + Counter(free=pool["free"])
            yield verdict(right, f"the pool has {dict(pool)}, and its hosts {dict(hosts)}", call)


@promise
def metrics_count_calls(case):
    """An agent's metrics count each claim and each refusal of its workers once."""
    ended, begun = defaultdict(list), defaultdict(list)
    workers = {each.name: each.head for each in case.history.processes if each.role in ("worker", "census")}
    for call in sorted(case.history.calls("claim", "take"), key=lambda call: call.start):
        if call.error in (None, "Refused"):
            ended[call.process.name, call.detail].append(call.latest)
            begun[call.process.name, call.detail].append(call.earliest)
        elif call.cancelled or call.error == "no return":
            for outcome in (None, "full", "fragmented", "quota"):
                begun[call.process.name, outcome].append(call.earliest)
    for moments in ended.values():
        moments.sort()
    # An agent that wakes makes a page for a scrape that has given up. The next scrape may share that page.
    given_up = Spans((call.start, call.end) for call in case.history.calls("scrape") if not call.ok)
    shared, paused = {}, {}
    for head in set(workers.values()):
        pauses = case.history.select("host agent", "pause", head=head)
        paused[head] = spans(pauses)
        shared[head] = spans(each for each in pauses if given_up.touches(each.start, each.end)).extended(
            WAKING + PAGE_TAKES
        )
    for call in answers(case, "scrape"):
        for name, labels, value in call.value:
            if name.startswith("worker") and labels["worker"] in workers:
                key = labels["worker"], labels.get("reason")
                head = workers[labels["worker"]]
                # A second pause keeps that page in hand.
                asked = min(call.earliest, next(paused[head].onward(call.earliest), [NEVER])[0])
                shares = shared[head].touches(asked, asked)
                since = asked - PAGE_TAKES if shares else call.earliest
                least, most = bisect.bisect(ended[key], since), bisect.bisect(begun[key], call.latest)
                yield verdict(least <= value <= most, f"{key} is {value}, and not {least} to {most}", call)
