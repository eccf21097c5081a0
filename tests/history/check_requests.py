"""Release requests: they reach the holder, name what it has, and take nothing."""

from collections import Counter, defaultdict

from check_fencing import wrongful_losses
from check_ownership import holder
from excuses import spans
from history import GRANTS
from promises import promise, verdict
from spans import Spans

DRAIN_ASKS = 5.0  # a paused worker may record a drain's request so long after the drain


def notes_by_process(case):
    found = defaultdict(list)
    for note in case.history.calls("heard"):
        found[note.process].append(note)
    return found


def named_claims(case):
    """Each request that was heard, and the claims that it names. None stands for a grant with no record."""
    claims = {(claim.process, claim.grant.claim): claim for claim in case.history.claims}
    return [
        (note, [claims.get((note.process, number)) for number in note.claims])
        for note in case.history.calls("heard")
    ]


def judge_asks(case, op, is_wanted, answers):
    history, excuses = case.history, case.excuses
    for ask in (call for call in history.calls(op) if call.ok):
        # It is due within 1 s, even if the agent is down. The rest is for the listener to record it.
        start, due = ask.earliest, ask.latest + 2
        held = ((block, holder(case, block, start, due)) for block in range(history.edges[-1]))
        for claim in {c for block, c in held if c and c.head == ask.to and is_wanted(ask, c, block)}:
            notes = case.derive(notes_by_process)[claim.process]
            stalled = excuses.stalls(claim.process).measure(start, due) > 0.5
            if any(start < n.latest and not n.to_defragment and answers(n, claim) for n in notes):
                yield None
            elif not stalled and not excuses.host_disturbed(claim.head).touches(start, due):
                yield verdict(False, "the holder never heard of it", ask, *claim.story())


@promise
def requests_heard(case):
    """A release request reaches the worker that holds a block in its range."""
    return judge_asks(
        case,
        "ask",
        lambda ask, claim, block: ask.first <= block < ask.first + ask.count,
        lambda note, claim: not note.tag and claim.grant.claim in note.claims,
    )


@promise
def requests_by_tag_heard(case):
    """A request by tag reaches the worker that holds an extent with that tag."""
    return judge_asks(
        case,
        "ask_by_tag",
        lambda ask, claim, block: claim.grant.op == "accept" and claim.grant.tag == ask.tag,
        lambda note, claim: note.tag and claim.grant.claim in note.claims,
    )


@promise
def requests_by_size_heard(case):
    """A request by size, for about all that a host holds, reaches a worker there."""
    history, excuses = case.history, case.excuses
    for ask in (call for call in history.calls("ask_by_size") if call.ok):
        start, due = ask.earliest, ask.latest + 2
        there = [process for process in history.processes if process.head == ask.to]
        notes = (note for process in there for note in case.derive(notes_by_process)[process])
        if any(
            start < n.latest and n.earliest < due and n.amount and not n.blocks and not n.shortage
            for n in notes
        ):
            yield None
            continue
        # Any one worker's part may round to nothing, and the cache's keeper is not recorded.
        holders = (holder(case, block, start, due) for block in range(history.edges[-1]))
        hit = excuses.host_disturbed(ask.to) | spans(history.select("worker", head=ask.to)).extended(2)
        deaf = any(each.role == "cache" or excuses.stalls(each).measure(start, due) > 0.5 for each in there)
        deaf |= any(call.head == ask.to for call in history.calls("reserve"))  # it may answer by itself
        if any(claim and claim.head == ask.to for claim in holders) and not (deaf or hit.touches(start, due)):
            yield verdict(False, "no worker heard of it", ask)


@promise
def requests_are_true(case):
    """A request names only blocks of the claims that it lists, counts them, and has their extents' tag."""
    for note, claims in case.derive(named_claims):
        if (note.blocks or claims) and all(claims):
            right = note.amount == len(note.blocks)
            right &= set(note.blocks) <= {block for claim in claims for block in claim.blocks}
            right &= not note.tag or all(getattr(claim.grant, "tag", "") == note.tag for claim in claims)
            yield verdict(right, "it does not fit these claims", note, *(claim.grant for claim in claims))


def is_about(ask, note, block):
    if ask.op == "ask":
        return not note.tag and block is not None and ask.first <= block < ask.first + ask.count
    return note.tag == ask.tag if ask.op == "ask_by_tag" else block is None


def hearings(case, ask, note, grants):
    """How often the request may have been heard by the time of that note."""
    if note.blocks:
        return 1
    later = (grant for grant in grants if ask.earliest < grant.latest and grant.earliest < note.latest)
    return len(case.history.devices) + sum(1 for _ in later)


@promise
def requests_heard_once(case):
    """A worker hears only what was asked of its host, and hears it again only for a later claim."""
    history, excuses = case.history, case.excuses
    asks = sorted(history.calls("ask", "ask_by_tag", "ask_by_size"), key=lambda ask: -ask.start)
    named = dict(case.derive(named_claims))
    drained = [
        Spans(
            (each.start, each.gone + DRAIN_ASKS) for each in excuses.drains() if each.fault.device == device
        )
        for device in history.devices
    ]
    for process, notes in case.derive(notes_by_process).items():
        grants = [call for call in process.calls if call.op in GRANTS]
        hindered = excuses.host_disturbed(process.head) | excuses.stalls(process)
        coming, standing, used = [ask for ask in asks if ask.to == process.head], [], Counter()
        for note in (note for note in notes if not note.to_defragment and not note.shortage):
            while coming and coming[-1].earliest < note.latest:
                ask = coming.pop()
                standing.append((hindered.after(ask.latest, ask.lifetime + 2), ask))
            standing = [(until, ask) for until, ask in standing if until > note.earliest]
            right = True
            for block in note.blocks or [None]:
                if block is not None and drained[history.device_of(block)].touches(note.start, note.start):
                    continue
                claim = next((c for c in named[note] if c and block in c.blocks), tuple(note.claims))
                left = (
                    ask
                    for _, ask in standing
                    if is_about(ask, note, block)
                    and used[ask, block, claim] < hearings(case, ask, note, grants)
                )
                used[(found := next(left, None)), block, claim] += 1
                right &= bool(found)
            yield verdict(right, "no request was left to be heard", note, *(ask for _, ask in standing))


def judge_ignored(case, to_defragment):
    """The workers ignore every request. `holder-keeps` also catches a claim that turns `NotOwner`."""
    lost = {loss.evidence[0]: loss for loss in case.derive(wrongful_losses)}
    for note, claims in case.derive(named_claims):
        for claim in filter(None, claims if note.to_defragment == to_defragment else ()):
            if loss := lost.get(claim.grant):
                yield verdict(False, "a claim that was asked for was lost", note, *loss.evidence)
            elif claim.last_proof.start > note.end + 2:
                yield None


@promise
def requests_take_nothing(case):
    """A holder that ignores a release request keeps its claim."""
    return judge_ignored(case, to_defragment=False)


@promise
def defragmenting_takes_nothing(case):
    """A holder that ignores a request to defragment keeps its claim."""
    return judge_ignored(case, to_defragment=True)
