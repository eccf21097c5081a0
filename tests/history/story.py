"""Makes up small histories, in the recorder's format, for testing the checker."""

import itertools

import cells
from history import History
from tape import VERSION

DEVICE_BLOCKS = 8


class Teller:
    """One process. Each call takes a millisecond, unless `takes` says otherwise."""

    def __init__(self, story, name, role, head):
        self.story = story
        self.name = name
        self.head = head
        self.records = [{"history": VERSION, "name": name, "role": role, "head": head, "machine": name}]
        self.exits = True

    def call(self, op, takes=0.001, **fields):
        start = self.story.wait(0.001)
        self.records.append(
            {"call": len(self.records), "op": op, "start": start, "end": self.story.wait(takes)}
        )
        self.records[-1].update(fields)

    def claim(self, *blocks, op="claim", **fields):
        number = next(self.story.numbers)
        asked = {"count": len(blocks), "contiguous": False, "timeout": 3.0} | fields
        self.call(op, claim=number, blocks=list(blocks), **asked)
        return number

    def insert(self, *blocks, victims=(), late=False, **fields):
        """A take whose `evict` gives those claims, of which None is nothing. With no blocks it is refused."""
        number, start = next(self.story.numbers), self.story.wait(0.001)
        for victim in victims:
            self.call("evict", takes=0, insert=number, claim=victim, late=late)
        outcome = {} if blocks else {"count": 1, "error": "Refused", "detail": "full"}
        claim = self.claim(*blocks, **({"op": "take", "insert": number} | outcome | fields))
        self.records[-1]["start"] = start
        return claim

    def fail_claim(self, error, detail=None, **fields):
        self.call(
            "claim",
            error=error,
            detail=detail,
            **({"count": 1, "contiguous": False, "timeout": 3.0} | fields),
        )

    def accept(self, tag, *blocks, **fields):
        return self.claim(*blocks, op="accept", tag=tag, **({"most": None} | fields))

    def write(self, claim, stamp, cell=0, **fields):
        self.call("write", claim=claim, first=cell, count=1, stamp=stamp, timeout=3.0, **fields)

    def read(self, claim, stamp=0, cell=0, **fields):
        words = [[cells.word(stamp, cell) if stamp else 0]]
        self.call("read", claim=claim, first=cell, count=1, words=words, **({"timeout": 3.0} | fields))

    def load(self, block, stamp=0, **fields):
        self.call("load", block=block, words=[[cells.word(stamp, 0)]], **fields)

    def release(self, claim, value=True, **fields):
        self.call("release", claim=claim, value=value, timeout=3.0, **fields)

    def give(self, claim, to, tag="gift", **fields):
        self.call("give", claim=claim, to=to, tag=tag, **fields)

    def hear(self, claim=None, *blocks, **fields):
        named = {"claims": [claim] if claim else [], "blocks": list(blocks), "amount": len(blocks)}
        self.call("heard", **(named | {"tag": "", "to_defragment": False} | fields))

    def stall(self, start, end, **fields):
        self.records.append({"stall": [start, end]} | fields)


class Story:
    """Two devices of 8 blocks, one manager, and workers `a` and `b` on heads 0 and 1."""

    def __init__(self):
        self.now = 0.0
        self.numbers = itertools.count(1)
        self.faults = []
        self.tellers = []
        self.a, self.b = self.process("a", "worker", 0), self.process("b", "worker", 1)
        self.operator = self.process("operator", "operator", None)
        self.machine = self.process("machine", "machine", None)
        self.status()

    def process(self, name, role, head):
        self.tellers.append(Teller(self, name, role, head))
        return self.tellers[-1]

    def wait(self, seconds):
        self.now += seconds
        return self.now

    def fault(self, kind, target, lasts=0.1, meanwhile=False, **fields):
        start = self.wait(0.001)
        self.faults.append({"kind": kind, "target": target, "start": start, "end": start + lasts} | fields)
        self.wait(0 if meanwhile else lasts)

    def twin(self, lasts):
        """A second machine for head 0, which stays for that long. Returns its worker."""
        self.fault("twin", "host", lasts + 4, True, head=0, names=["twin"], leaves=self.now + lasts)
        return self.process("twin", "worker", 0)

    def order(self, kind, **fields):
        self.fault(kind, "policy", **({"head": 0, "complete": True} | fields))

    def status(self, workers=None, pool=None, hosts=2, free=0, **of_head_0):
        listed = [{"name": name, "blocks": blocks} for name, blocks in (workers or {}).items()]
        host = {
            "incarnations": [1, 1],
            "state": "live",
            "blocks": 0,
            "offered": 0,
            "awaiting_sweep": 0,
            "quota": None,
            "workers": [],
            "in_grace": False,
        }
        owned = sum(worker["blocks"] for worker in listed)
        value = {
            "total": 2 * DEVICE_BLOCKS,
            "free": 2 * DEVICE_BLOCKS - owned,
            "owned": owned,
            "offered": 0,
            "devices": [{"id": "x", "total": DEVICE_BLOCKS, "free": free}] * 2,
            "managers": [{}],
            "unreachable": [],
            "hosts": [host | {"head": head} for head in range(hosts)],
        }
        value["hosts"][0] |= {"workers": listed, "blocks": owned} | of_head_0
        self.operator.call("status", value=value | (pool or {}))

    def add(self, *blocks, name="first", **more):
        fields = {"to": 0, "tag": "extent", "count": len(blocks), "contiguous": False, "lifetime": 3.0}
        self.operator.call("add", id=name, blocks=list(blocks), **(fields | more))

    def history(self, skew=0.0):
        for teller in self.tellers:
            if teller.exits:
                teller.call("rest", takes=1.1)
                teller.call("exit")
                teller.exits = False
        return History(
            [[dict(record) for record in teller.records] for teller in self.tellers], self.faults, skew
        )
