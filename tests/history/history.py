"""A recorded history: processes, their calls and claims, and the faults."""

import bisect
import copy
import itertools
import json
import math
from collections import defaultdict
from pathlib import Path

import cells
from tape import VERSION

NEVER = math.inf
UNSYNCED = 60.0  # the kernel writes a file back well within this, and no offer stands for longer
ACCESSES = ("read", "write", "read_bytes", "write_bytes")
GRANTS = ("claim", "take", "accept")
WIPES = "wipe power-loss remove rollback"
ENDINGS = ("release", "release_blocks", "give", "drop", "evict")
FAULT_KINDS = {
    "worker": {"kill", "stop", "pause"},
    "keeper": {"kill", "stop", "pause"},
    "agent": {"kill", "stop", "pause"},
    "host": {"reboot", "pause", "power-loss", "shutdown", "twin", "clone", "add"},
    "manager": {"kill", "stop", "pause", "wipe-disk"},
    "device": {"kill", "stop", "pause", "wipe-disk", "wipe", "power-loss", "rollback", "add", "remove"},
    "link": {"reset", "lose-replies", "hold-requests", "hold-replies", "cut", "slow", "stray"},
    "policy": {"fence", "reclaim", "ban", "unban", "quota", "revoke", "silence", "suspend", "resume"}
    | {"drain", "undrain", "rotate"},
}
FAULT_FIELDS = {
    "worker": {"head", "name"},
    "manager": {"index"},
    "device": {"device"},
    "link": set(),
    "policy": {"head", "complete"},
}
KIND_FIELDS = {
    "twin": {"names", "leaves"},
    "clone": {"names", "leaves"},
    "revoke": {"names"},
    "silence": {"seconds"},
    "suspend": {"seconds"},
    "drain": {"device"},
    "undrain": {"device"},
}
ABSENT = {"state": "absent", "awaiting_sweep": 0, "workers": [], "in_grace": False, "incarnations": [0] * 16}
ABSENT |= {"blocks": 0, "offered": 0, "quota": None}


class BadInput(Exception):
    pass


class Call:
    """Its fields are those of its records. `start` and `end` are by its own machine's clock."""

    error = detail = message = value = claim = timeout = insert = batch = None
    wait = shortage = follows_drop = False
    victims = ()  # the notes of this call's `evict`; one that gave nothing has no claim

    def __init__(self, process, fields):
        self.__dict__ = fields
        self.process = process
        if "end" not in fields:
            self.end, self.error = NEVER, "no return"

    @property
    def ok(self):
        return self.error is None

    @property
    def cancelled(self):
        """An asyncio call that gave no answer of its own. It is recorded as `Unavailable`."""
        return self.message == "cancelled"

    @property
    def left_claim(self):
        """A give that says that it changed nothing."""
        return self.op == "give" and "stays with the giver" in (self.message or "")

    @property
    def left_open(self):
        """A give that ended without knowing whether it had made its offer."""
        return self.op == "give" and self.error in ("Unavailable", "no return") and not self.left_claim

    @property
    def head(self):
        return self.process.head

    @property
    def earliest(self):
        return self.start - self.process.margin

    @property
    def latest(self):
        return self.end + self.process.margin

    def __str__(self):
        hidden = ("process", "op", "start", "end", "call", "done", "victims")
        fields = " ".join(f"{k}={v}" for k, v in vars(self).items() if k not in hidden and v is not None)
        return (
            f"{self.start:.6f} {self.end:.6f} {self.process.name} head {self.head} {self.op} {fields[:400]}"
        )


class Fault:
    head = device = role = index = name = blocks = None

    def __init__(self, fields, margin):
        target, kind = fields.get("target"), fields.get("kind")
        if kind not in FAULT_KINDS.get(target, ()):
            raise BadInput(f"no fault has that target and kind: {fields}")
        needed = FAULT_FIELDS.get(target, {"head"}) | KIND_FIELDS.get(kind, set()) | {"start", "end"}
        if missing := needed - set(fields):
            raise BadInput(f"this fault lacks {', '.join(sorted(missing))}: {fields}")
        self.__dict__ = dict(fields)
        self.start -= margin
        self.end += margin

    def __str__(self):
        fields = " ".join(
            f"{k}={v}" for k, v in vars(self).items() if k not in ("start", "end") and v is not None
        )
        return f"{self.start:.6f} {self.end:.6f} FAULT {fields}"


class Process:
    def __init__(self, records, margin):
        header = next(records, {})
        if header.get("history") != VERSION:
            raise BadInput(f"a tape is not of version {VERSION}: it begins with {header}")
        self.name, self.role, self.head, self.machine = (
            header[k] for k in ("name", "role", "head", "machine")
        )
        self.margin = margin
        self.stalls_of = defaultdict(list)  # a watcher also notes those of others, by name
        self.stalls = self.stalls_of[None]
        fields = {}
        for record in records:
            if "stall" in record:
                self.stalls_of[record.get("of")].append(tuple(record["stall"]))
            elif "call" in record:
                fields[record["call"]] = record
            else:
                fields[record["done"]].update(record)
        self.calls = sorted((Call(self, each) for each in fields.values()), key=lambda call: call.start)
        self.last_seen = self.calls[-1].start if self.calls else -NEVER
        self.tie_victims()

    def tie_victims(self):
        """A victim is noted before the library gets it, and is dead by the next note or the call's end."""
        notes = defaultdict(list)
        for call in self.calls:
            if call.op == "evict":
                notes[call.insert].append(call)
        for call in self.calls:
            if call.op in GRANTS and call.insert in notes:
                call.victims = notes[call.insert]
                ends = [*(note.start for note in call.victims[1:]), call.end]
                for note, end in zip(call.victims, ends, strict=True):
                    note.end = end


class Claim:
    """A grant, and every call through its handle."""

    def __init__(self, grant, calls, device):
        self.grant = grant
        self.device = device
        self.blocks = grant.blocks
        # What offsets run through. A hand-over's includes the gaps that its giver left.
        self.layout = getattr(grant, "layout", grant.blocks)
        gaps = set(self.layout) - set(self.blocks)
        self.calls = calls = [
            call
            for call in calls
            if call.ok or call.op not in ACCESSES or gaps.isdisjoint(self.touched(call))
        ]
        self.process = grant.process
        self.head = grant.head
        self.proofs = [call for call in calls if proves_holding(call)]
        self.endings = [call for call in calls if call.op in ENDINGS and not self.outlived(call)]
        # A call that worked shows that the claim had not been fenced when the call began.
        self.last_proof = self.proofs[-1] if self.proofs else grant

    def outlived(self, give):
        """The give left the claim with its giver, as it said or as a later call shows."""
        return give.left_claim or (give.left_open and any(give.end < proof.start for proof in self.proofs))

    def touched(self, call):
        if call.op in ACCESSES:
            return self.layout[
                call.first // cells.PER_BLOCK : (call.first + call.count - 1) // cells.PER_BLOCK + 1
            ]
        return call.blocks if call.op == "release_blocks" else self.blocks

    def endings_of(self, blocks):
        return [
            end
            for end in self.endings
            if end.op != "release_blocks" or not set(end.blocks).isdisjoint(blocks)
        ]

    def left_for(self, give):
        """What a give passes on: the blocks that `release_blocks` has not taken."""
        parts = (end for end in self.endings if end.op == "release_blocks" and end.start < give.start)
        gone = {block for part in parts for block in part.blocks}
        return [block for block in self.blocks if block not in gone]

    def held_until(self, block):
        """The block was this claim's at some moment no earlier than this."""
        return min(call.earliest for call in [self.last_proof, *self.endings_of([block])])

    def story(self):
        return list(dict.fromkeys([self.grant, self.last_proof, *self.endings[:3]]))


def proves_holding(call):
    return call.ok and (
        call.op in (*ACCESSES, "give") or (call.op.startswith("release") and bool(call.value))
    )


class History:
    """`skew` bounds the difference between any two clocks, that of the list of faults included."""

    def __init__(self, tapes, faults, skew=0.0):
        self.skew = skew
        self.processes = [Process(iter(records), skew / 2) for records in tapes]
        for watcher, process in itertools.product(self.processes, repeat=2):
            process.stalls += watcher.stalls_of.get(process.name, ())
        self.faults = sorted((Fault(fields, skew / 2) for fields in faults), key=lambda fault: fault.start)
        self.by_op = defaultdict(list)
        for call in sorted((c for process in self.processes for c in process.calls), key=lambda c: c.start):
            self.by_op[call.op].append(call)
        self.statuses = [call for call in self.by_op["status"] if call.ok]
        self.status_starts = [call.earliest for call in self.statuses]
        if not self.statuses:
            raise BadInput("no tape has a status of the pool: run the operator's recorder as well")
        pool = max((status.value for status in self.statuses), key=lambda value: len(value["devices"]))
        self.edges = [0, *itertools.accumulate(device["total"] for device in pool["devices"])]
        self.devices = range(len(pool["devices"]))
        self.managers = range(len(pool["managers"]))
        self.heads = sorted({host["head"] for status in self.statuses for host in status.value["hosts"]})
        self.claims = [claim for process in self.processes for claim in self.claims_of(process)]

    def claims_of(self, process):
        calls = defaultdict(list)
        for call in process.calls:
            if call.claim is not None and call.op not in GRANTS:
                calls[call.claim].append(call)
        grants = (call for call in process.calls if call.op in GRANTS and call.ok)
        return [Claim(grant, calls[grant.claim], self.device_of(grant.blocks[0])) for grant in grants]

    def without(self, kind):
        """The same history with no fault of that kind listed."""
        other = copy.copy(self)
        other.faults = [fault for fault in self.faults if fault.kind != kind]
        return other

    def device_of(self, block):
        return bisect.bisect_right(self.edges, block) - 1

    def devices_at(self, moment):
        """How many there surely were by then."""
        adds = self.select("device", "add")
        return min([len(self.devices), *(add.device for add in adds if add.end > moment)])

    def blocks_on(self, device):
        return range(self.edges[device], self.edges[device + 1])

    def totals_at(self, call, devices):
        """The sizes that a pool of that many devices may have had during the call, as some were removed."""
        removals = self.select("device", "remove")
        sizes = [len(self.blocks_on(removal.device)) for removal in removals]
        surely, maybe = (
            sum(f.end < call.earliest for f in removals),
            sum(f.start < call.latest for f in removals),
        )
        return {self.edges[devices] - sum(sizes[:count]) for count in range(surely, maybe + 1)}

    def remaining_blocks(self):
        removed = {removal.device for removal in self.select("device", "remove")}
        return {block for device in self.devices if device not in removed for block in self.blocks_on(device)}

    def calls(self, *ops):
        return itertools.chain.from_iterable(self.by_op[op] for op in ops)

    def may_lack_records(self, call, head=None):
        """A host's power loss may have taken records from shortly before this call, or from during it."""
        losses = self.select("host", "power-loss", head=head)
        return any(
            loss.start - UNSYNCED < call.latest and call.earliest < loss.end + UNSYNCED for loss in losses
        )

    def statuses_from(self, moment):
        """Those that began no earlier, and that every device answered."""
        later = itertools.islice(self.statuses, bisect.bisect_left(self.status_starts, moment), None)
        return (status for status in later if not status.value["unreachable"])

    def select(self, targets, kinds=None, **fields):
        """The faults on those targets. One that leaves a field open matches any value of it."""
        return [
            fault
            for fault in self.faults
            if fault.target in targets.split()
            and (kinds is None or fault.kind in kinds.split())
            and all(value is None or getattr(fault, key) in (None, value) for key, value in fields.items())
        ]


def host_in(status, head):
    return next((host for host in status.value["hosts"] if host["head"] == head), ABSENT)


def read_lines(path):
    lines = Path(path).read_text(encoding="utf-8-sig", errors="replace").splitlines()
    for number, line in enumerate(lines, 1):
        try:
            if line.strip():
                yield json.loads(line)
        except ValueError as error:
            # A power loss may tear the end of a tape.
            if number < len(lines) or Path(path).suffix != ".tape":
                raise BadInput(f"{path}, line {number}: {error}") from None


def load(folders, fault_files=(), skew=0.0):
    tapes = [
        path for folder in folders for path in sorted(Path(folder).rglob("*.tape")) if path.stat().st_size
    ]
    lists = [
        *(path for folder in folders for path in Path(folder).rglob("faults.jsonl")),
        *map(Path, fault_files),
    ]
    faults = [fields for path in {path.resolve() for path in lists} for fields in read_lines(path)]
    return History(map(read_lines, tapes), faults, skew)
