"""What reads return."""

from collections import defaultdict, namedtuple

import cells
from check_offers import sources
from history import NEVER
from promises import promise, verdict

# `kind` says whose word the cell should show: nobody's, this claim's, or its giver's.
Reading = namedtuple("Reading", "kind right claim read writes")


def overwritten(write, others, moment):
    """An acknowledged write lies wholly between that one and the moment."""
    return any(other.ok and write.end < other.start and other.end < moment for other in others)


def visible(writes, read_start, read_end):
    """The writes that a read may see, and whether it may see what was there before all of them."""
    begun = [write for write in writes if write.start < read_end]
    last = next((write for write in reversed(begun) if write.ok and write.end < read_start), None)
    return [write for write in begun if not last or write.end >= last.start], last is None


def writes_by_cell(claim):
    found = defaultdict(list)
    for call in claim.calls:
        # A write that was rejected may still have landed in part, if its claim ended halfway through.
        if call.op == "write":
            for cell in range(call.first, call.first + call.count):
                found[cell].append(call)
    return found


def raw_store_fits(stores, value, claim, giver, cell, read):
    """A claim's own worker may store to it by address, so that word may show in the scratch cell."""
    store = stores.get(value)
    return bool(
        store
        and any(
            each and each.process is store.process and store.latest >= each.grant.earliest
            for each in (claim, giver)
        )
        and cell % cells.PER_BLOCK == cells.SCRATCH
        and store.block == claim.layout[cell // cells.PER_BLOCK]
        and store.error != "NotOwner"
        and store.earliest < read.latest
    )


def readings(case):
    stores = {cells.word(call.stamp, cells.SCRATCH): call for call in case.history.calls("store")}
    found = []
    for claim in case.history.claims:
        giver = case.derive(sources).givers.get(claim)
        if claim.grant.op == "accept" and claim not in case.derive(sources).offers:
            continue
        own, given = writes_by_cell(claim), writes_by_cell(giver) if giver else {}
        for read in (call for call in claim.calls if call.op == "read" and call.ok):
            for cell, words in enumerate(read.words, read.first):
                kind, (writes, older) = "own", visible(own.get(cell, ()), read.start, read.end)
                allowed = {cells.word(write.stamp, cell) for write in writes}
                if older and giver:
                    more, older = visible(given.get(cell, ()), NEVER, NEVER)
                    allowed |= {cells.word(write.stamp, cell) for write in more}
                    kind, writes = "given", writes + more
                elif older:
                    kind = "fresh"
                allowed |= {0} if older else set()
                right = all(
                    w in allowed or raw_store_fits(stores, w, claim, giver, cell, read) for w in words
                )
                if (
                    not right
                    and cell % cells.PER_BLOCK == cells.SCRATCH
                    and case.history.may_lack_records(read)
                ):
                    continue
                found.append(Reading(kind, right, claim, read, writes))
    return found


def judge_readings(case, kind, what):
    for reading in case.derive(readings):
        if reading.kind == kind:
            yield verdict(reading.right, what, reading.claim.grant, reading.read, *reading.writes[-3:])


@promise
def zeros(case):
    """6. A claimed block, or an accepted extent, reads as zeros until it is written."""
    return judge_readings(case, "fresh", "a new claim showed something other than zeros")


@promise
def writes_stay(case):
    """A read returns the last acknowledged write, at its offset: nothing older, later or foreign."""
    return judge_readings(case, "own", "a claim's contents changed")


@promise
def contents_handed_over(case):
    """A hand-over keeps the contents, at the giver's offsets."""
    return judge_readings(case, "given", "the receiver saw other contents than the giver left")


@promise
def no_foreign_bytes(case):
    """1, 6. A raw load shows only what the caller's host wrote to that block, or was given."""
    written = {}
    for claim in case.history.claims:
        heads = {claim.head, *(end.to for end in claim.endings if end.op == "give")}
        for cell, writes in writes_by_cell(claim).items():
            if cell % cells.PER_BLOCK == cells.HEAD:
                block = claim.layout[cell // cells.PER_BLOCK]
                written.update({(cells.word(write.stamp, cell), block): heads for write in writes})
    scribbled = defaultdict(lambda: {0})
    for claim in case.history.claims:
        for call in (call for call in claim.calls if call.op == "write_bytes"):
            for cell in range(call.first, call.first + call.count):
                if cell % cells.PER_BLOCK == cells.HEAD:
                    block = claim.blocks[cell // cells.PER_BLOCK]
                    scribbled[claim.head, block] |= {value for value, _ in call.runs}
    for call in case.history.calls("load"):
        if call.ok:
            unknown = {call.head} if case.history.may_lack_records(call) else ()
            right = all(
                call.head in written.get((word, call.block), unknown)
                or scribbled[call.head, call.block].issuperset(word.to_bytes(8, "little"))
                for word in call.words[0]
            )
            yield verdict(right, "a raw load showed another host's bytes", call)


def took_effect(change):
    """A delete that returns False has found the key absent."""
    return change.value is not None if change.op == "delete" else bool(change.value)


@promise
def cache_never_wrong(case):
    """The cache returns a whole value that was set under that key and not since replaced, or misses."""
    history = case.history
    changes, sets = defaultdict(list), defaultdict(list)
    for call in history.calls("set", "delete"):
        if took_effect(call):
            changes[call.head, call.key].append(call)
        if call.op == "set":
            sets[call.head, call.key, call.digest].append(call)
    for get in history.calls("get"):
        if get.ok and get.digest and not history.may_lack_records(get, get.head):
            matches = [call for call in sets[get.head, get.key, get.digest] if call.start < get.end]
            current = [c for c in matches if not overwritten(c, changes[get.head, get.key], get.start)]
            yield verdict(current, "the cache returned a wrong or replaced value", get, *matches)


@promise
def failed_writes_hide(case):
    """A failed `set` hides the earlier value from every process, and a failed `delete` from its own."""
    history = case.history
    failures, sets = defaultdict(list), defaultdict(list)
    for call in history.calls("set", "delete"):
        if call.ok and not took_effect(call):
            failures[call.head, call.key].append(call)
        if call.op == "set":
            sets[call.head, call.key, call.digest].append(call)
    for get in history.calls("get"):
        before = (call for call in reversed(failures[get.head, get.key]) if call.end < get.start)
        # A delete fails only in a process that cannot open the host's index.
        failure = next((call for call in before if call.op == "set" or call.process is get.process), None)
        if get.ok and failure:
            matches = sets[get.head, get.key, get.digest] if get.digest else []
            stale = matches and all(call.end < failure.start for call in matches)
            yield verdict(not stale, "the cache returned the earlier value", *matches, failure, get)
