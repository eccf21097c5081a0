"""Promise 6 to the byte, for writes of any size at any offset."""

import itertools
from collections import namedtuple

import cells
from promises import promise, verdict

# Bytes of one read that the same writes cover. `kind` says whether the last of those was acknowledged.
Stretch = namedtuple("Stretch", "kind right claim read writes")


def pieces(call):
    """(start, end, value) for each run of a write or a read."""
    edges = itertools.accumulate((size for _, size in call.runs), initial=call.offset)
    return [(*ends, value) for ends, (value, _) in zip(itertools.pairwise(edges), call.runs, strict=True)]


def value_at(call, offset):
    return next((value for start, end, value in pieces(call) if start <= offset < end), None)


def stretches(case):
    found = []
    for claim in case.history.claims:
        writes = []  # one thread makes all the calls, so they do not overlap
        for call in claim.calls:
            if call.op == "write_bytes":
                writes.append(call)
            elif call.op == "read_bytes" and call.ok:
                found += stretches_of(claim, call, writes)
    return found


def stretches_of(claim, read, writes):
    cuts = {edge for call in [read, *writes] for piece in pieces(call) for edge in piece[:2]}
    cuts |= {cells.offset(cell) for cell in range(read.first, read.first + read.count)}
    for offset in sorted(cut for cut in cuts if read.offset <= cut < read.offset + read.size):
        if cells.at(offset) % cells.PER_BLOCK == cells.SCRATCH:
            continue  # the host's other workers may store there
        covering = [write for write in writes if value_at(write, offset)]
        allowed = {0}
        for write in covering:
            allowed = {value_at(write, offset)} | (set() if write.ok else allowed)
        kind = "unwritten" if not covering else "written" if covering[-1].ok else "interrupted"
        yield Stretch(kind, value_at(read, offset) in allowed, claim, read, covering or writes.copy())


def judge_stretches(case, wanted, what):
    for each in filter(wanted, case.derive(stretches)):
        yield verdict(each.right, what, each.claim.grant, *each.writes, each.read)


@promise
def zeros_to_the_byte(case):
    """6. Every byte that a claim has not written reads as zero, even next to one that it has."""
    return judge_stretches(case, lambda each: each.kind == "unwritten", "an unwritten byte was not zero")


@promise
def writes_to_the_byte(case):
    """An acknowledged write of any size and offset is read back exactly."""
    return judge_stretches(case, lambda each: each.kind == "written", "a written byte changed")


@promise
def interrupted_writes(case):
    """6. After a write that failed, each of its bytes is the new one or the claim's own earlier one."""
    return judge_stretches(case, lambda each: each.kind == "interrupted", "the byte is neither old nor new")


@promise
def lists_of_buffers(case):
    """The buffers of a list lie end to end in the claim, for a write and for a read."""

    def has_a_list(stretch):
        return any(call.buffers > 1 for call in [stretch.read, *stretch.writes])

    return judge_stretches(case, has_a_list, "a buffer's bytes were out of place")
