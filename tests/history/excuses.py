"""What the faults and the measured stalls allow: what was out of action, and who may have been fenced."""

import functools
import itertools
from collections import namedtuple

from history import NEVER, WIPES, host_in
from spans import Spans

SILENCE = 3.0
BEAT = 0.1  # an agent that can beat again does so within this
BEAT_INTERVAL = 0.25  # so its last beat may be this old when a fault begins
RETRY = 0.25  # an agent retries a lost connection at least this often
GRACE = 60.0
STAND_IN = 5.0  # how long the workers that beat for a stopped agent may be silent
BLACKOUT = 30.0  # what hosts get when most of at least CROWD fall silent together
CROWD = 8
GAP = 0.5  # between two beats, after which the second is late
REMEMBERED = 5.5  # each gap, by 50 polls, which run slow
MOST_REMEMBERED = 3

# Claims of `head` on `device` that were granted before `before` are lost by `by`. None stands for all.
Barrier = namedtuple("Barrier", "head device before by evidence")
# A setting is certain from `since`, and possible from `start`, until `end` and `gone` respectively.
Setting = namedtuple("Setting", "fault start since end gone")


def spans(faults):
    return Spans((fault.start, fault.end) for fault in faults)


class Excuses:
    def __init__(self, history):
        self.history = history
        self.select = history.select
        for name in dir(self):  # every answer is a pure function of the history
            if not name.startswith("_") and callable(getattr(Excuses, name, None)):
                setattr(self, name, functools.cache(getattr(self, name)))

    def stalls(self, process=None):
        """Of the machines, as their meters measured; and of that process, pauses included."""
        meters = [each for each in self.history.processes if each.role == "machine" or each is process]
        return Spans(
            (start - each.margin, end + each.margin)
            for each in meters
            for start, end in (
                each.stalls if each is process else Spans(each.stalls) & ~spans(self.pauses(each.machine))
            )
        )

    def pauses(self, machine):
        """Of a machine that is one host's alone. They stall its meter, but excuse nothing on the others."""
        heads = {each.head for each in self.history.processes if each.machine == machine} - {None}
        return self.select("host", "pause", head=heads.pop()) if len(heads) == 1 else []

    def device_out(self, device=None):
        """A device that is named is also out until it has been added."""
        adds = self.select("device", "add", device=device) if device is not None else ()
        return spans(self.select("device", device=device)) | Spans((-NEVER, add.end) for add in adds)

    def link_out(self, role, head=None, device=None):
        links = self.select("link", role=role, head=head, device=device)
        return spans(link for link in links if role != "manager" or link.head is None)

    def agent_out(self, head, device=None):
        return spans(self.select("agent host", head=head)) | self.link_out("agent", head, device)

    def managers_out(self, every):
        """When all of them, or else any, could not act."""
        each = [spans(self.select("manager", index=index)) for index in self.history.managers]
        return functools.reduce(Spans.__and__ if every else Spans.__or__, each) | self.link_out("manager")

    def managers_surely_out(self):
        """A listed fault encloses the manager's end and its next start."""
        each = (spans(self.select("manager", index=index)) for index in self.history.managers)
        out = functools.reduce(Spans.__and__, each)
        return Spans((start + 0.2, end - 1) for start, end in out if end - start > 1.2)

    def agent_hindered(self, head):
        return (self.agent_out(head) | self.device_out()).extended(RETRY + BEAT) | self.stalls()

    def sweepers_hindered(self):
        agents = functools.reduce(Spans.__and__, map(self.agent_out, self.history.heads))
        return ((agents & self.managers_out(True)) | self.device_out()).extended(RETRY + BEAT) | self.stalls()

    def host_hindered(self, head):
        return self.agent_out(head) | self.link_out("worker", head) | self.may_fence(head)

    def host_disturbed(self, head):
        """Anything that may keep a worker's call from being answered at once."""
        return (self.host_hindered(head) | self.device_out()).extended(1.0)

    def settings(self, head, kinds, device=None):
        """The changes to one setting. An incomplete one may take effect until a later one is complete."""
        changes = self.select("policy", kinds, head=head, device=device)
        return [
            Setting(
                change,
                change.start,
                change.end if change.complete else NEVER,
                next((later.start for later in changes[index + 1 :]), NEVER),
                next((later.end for later in changes[index + 1 :] if later.complete), NEVER),
            )
            for index, change in enumerate(changes)
        ]

    def bans(self, head):
        return [setting for setting in self.settings(head, "ban unban") if setting.fault.kind == "ban"]

    def quotas(self, head):
        return [setting for setting in self.settings(head, "quota") if setting.fault.blocks is not None]

    def drains(self):
        each = (self.settings(None, "drain undrain", device) for device in self.history.devices)
        return [setting for settings in each for setting in settings if setting.fault.kind == "drain"]

    def maybe_drained(self, device):
        return Spans((each.start, each.gone) for each in self.drains() if each.fault.device == device)

    def known_to_managers(self, moment):
        """When every manager has had a second to read a change that was complete at that moment."""
        hindered = (self.managers_out(False) | self.device_out()).extended(RETRY + BEAT) | self.stalls()
        return hindered.after(moment, 1.0)

    def timeouts(self):
        """Each silence timeout, and when a manager may have gone by it."""
        changes = self.settings(None, "silence")
        first = (SILENCE, -NEVER, min((change.since for change in changes), default=NEVER))
        each = [first, *((change.fault.seconds, change.start, change.gone) for change in changes)]
        return [(seconds, Spans([(start, self.known_to_managers(end))])) for seconds, start, end in each]

    def suspensions(self):
        return [each for each in self.settings(None, "suspend resume") if each.fault.kind == "suspend"]

    def surely_suspended(self):
        # The end is kept in whole seconds.
        pairs = (
            (self.known_to_managers(each.since), min(each.end, each.start + each.fault.seconds - 1))
            for each in self.suspensions()
        )
        return Spans((start, end) for start, end in pairs if start < end)

    def maybe_suspended(self):
        return Spans(
            (each.start, self.known_to_managers(min(each.gone, each.fault.end + each.fault.seconds + 1)))
            for each in self.suspensions()
        )

    def cuts_together(self):
        """Cuts of agents that began at once, with nothing else wrong; and how many hosts were live."""
        cuts = [cut for cut in self.select("link", "cut hold-requests", role="agent") if cut.device is None]
        found = []
        for group in {tuple(each for each in cuts if abs(each.start - cut.start) < 0.5) for cut in cuts}:
            start, end = group[0].start, max(cut.end for cut in group)
            before = [status for status in self.history.statuses if 0 < start - status.latest < 2]
            others = spans(fault for fault in self.history.faults if fault not in group)
            if before and not others.touches(start - SILENCE, end + 1):
                found.append((group, sum(host["state"] == "live" for host in before[-1].value["hosts"])))
        return found

    def blackouts(self):
        """Each cut that helped to silence most of a crowd for a short time, and when that time ended."""
        found = {}
        for group, live in self.cuts_together():
            ends = sorted(cut.end for cut in group for _ in range(live if cut.head is None else 1))
            if (
                CROWD <= live < 2 * len(ends)
                and (end := ends[-1 - live // 2]) - group[0].start < BLACKOUT - 1
            ):
                found |= dict.fromkeys(group, end)
        return found

    def silent(self, head, device):
        """When the managers may have counted a whole timeout without a beat."""
        counted = (self.silent_for(head, device, seconds) & when for seconds, when in self.timeouts())
        return functools.reduce(Spans.__or__, counted) & ~self.surely_suspended()

    def silent_for(self, head, device, timeout):
        links = self.select("link", role="agent", head=head, device=device)
        own = Spans((min(self.blackouts().get(link, link.start), link.end), link.end) for link in links)
        own |= spans(self.select("host", head=head))
        for fault in self.select("agent", head=head):
            if fault.kind != "stop" or not self.has_grace(fault):
                own |= spans([fault])
            else:
                cut = spans([fault]) & self.link_out("worker", head, device).extended(RETRY + BEAT_INTERVAL)
                own |= Spans((start, end) for start, end in cut if end - start >= STAND_IN)
        own = own.extended(RETRY + BEAT) | self.stalls().extended(BEAT)
        # A stalled device does not add to the count, but no beat can end it meanwhile.
        stretches = own | spans(self.select("device", device=device)).extended(RETRY + BEAT)
        counted = ((start, end) for start, end in stretches if own.measure(start, end) >= timeout)
        return Spans((start + timeout - BEAT_INTERVAL - self.history.skew, end) for start, end in counted)

    def gaps(self, head):
        """The latest moment at which each gap in that host's beats may have ended."""
        faults = self.select("agent host", head=head) + self.select("link", role="agent", head=head)
        # After a pause the agent beats at once. After anything else it may first have to connect.
        too_short = GAP - BEAT_INTERVAL - BEAT
        faults = [each for each in faults if each.kind != "pause" or each.end - each.start > too_short]
        faults = [each for each in faults if each not in self.boots(head)]
        restarts = [fault for fault in self.select("device") if fault.kind != "pause"]
        ends = [end for start, end in self.stalls() if end - start > GAP - BEAT_INTERVAL]
        for fault in faults + restarts:
            # These let some beats through, so one fault can make several gaps.
            fitful = fault.target == "link" and fault.kind not in ("cut", "hold-requests")
            count = 1 + fitful * int((fault.end - fault.start) / GAP)
            ends += [fault.end + RETRY + BEAT] * count
        return sorted(ends)

    def boots(self, head):
        """Each begins an incarnation, whose gaps are counted afresh."""
        return self.select("host", "reboot power-loss", head=head)

    def comes_late(self, head):
        """When a manager may remember more than one gap in that host's beats."""
        unpolled = self.managers_out(False) | self.device_out() | self.stalls()
        pairs, left, last = [], 0.0, self.history.statuses[0].start
        for end in self.gaps(head):
            if any(last < boot.start and boot.end < end for boot in self.boots(head)):
                left = 0.0
            polled = max(0.0, end - last - unpolled.measure(last, end))
            left, last = min(max(0.0, left - polled) + REMEMBERED, MOST_REMEMBERED * REMEMBERED), end
            if left > REMEMBERED:
                pairs.append((end - RETRY - BEAT, unpolled.after(end, left - REMEMBERED)))
        return Spans(pairs)

    def congested(self):
        """When that is so for more than an eighth of a crowd."""
        heads = self.history.heads
        lates = [self.comes_late(head) for head in heads] if len(heads) >= CROWD else []
        edges = itertools.pairwise(sorted(edge for late in lates for pair in late for edge in pair))
        return Spans(
            pair
            for pair in edges
            if CROWD * sum(late.touches(sum(pair) / 2, sum(pair) / 2) for late in lates) > len(heads)
        )

    def fence_due(self, head, start, due):
        """Puts off `due`, by which a silence from `start` gets a fence, while late beats hold that off."""
        held_off = (self.comes_late(head) | self.congested()).onward(start)
        return max([due, *(self.stalls().after(end, 1.0) for first, end in held_off if first < due)])

    def has_grace(self, stop):
        """The agent could record its grace: it had a worker, and was attached as it stopped."""
        head = stop.head
        others = self.select("agent host", head=head)
        others = [fault for fault in others if fault is not stop and fault.kind != "shutdown"]
        others += self.select("device", f"{WIPES} add") + self.select("link", head=head, role="agent")
        others += self.select("policy", head=head)
        return (
            stop.end - stop.start < GRACE
            and not spans(others).touches(stop.start - 1, stop.start + 1)
            and self.stalls().measure(stop.start, stop.start + 1) < 0.5
            and any(
                call.ok and call.head == head and call.latest < stop.start < call.process.last_seen - 1
                for call in self.history.calls("connect")
            )
        )

    def may_be_in_grace(self, head):
        """From each SIGTERM until the next agent has had a second to say that it is back."""
        hindered = self.agent_hindered(head) | self.may_fence(head)
        stops = self.select("agent", "stop", head=head)
        return Spans((stop.start, hindered.after(stop.end, 1.0)) for stop in stops)

    def may_fence(self, head, device=None):
        """When an incarnation of that head may rightly have ended."""
        if device is None:
            return functools.reduce(
                Spans.__or__, (self.may_fence(head, each) for each in self.history.devices)
            )
        return self.may_fence_otherwise(head, device) | self.silent(head, device)

    def may_fence_otherwise(self, head, device):
        """For any cause but silence."""
        unfinished = (self.device_out() | self.managers_out(False)).extended(RETRY + BEAT) | self.stalls()
        orders = [
            (order.start, order.end if order.complete else unfinished.after(order.end, 1.0))
            for order in self.select("policy", "fence reclaim revoke", head=head)
        ]
        boots = [
            (boot.start, self.agent_hindered(head).after(boot.end, 1.0))
            for boot in self.select("host", "reboot power-loss twin clone", head=head)
        ]
        bans = [(ban.start, ban.gone) for ban in self.bans(head)]
        wipes = spans(self.select("device", WIPES, device=device))
        return Spans([*orders, *boots, *bans, *wipes])

    def deaf(self, process):
        """When news of a fence may not have reached that worker."""
        return (
            self.agent_hindered(process.head) | self.link_out("worker", process.head) | self.stalls(process)
        )

    def unheard(self, process, device):
        """When that worker's reserve may have had blocks that a fence had taken."""
        fences = self.may_fence(process.head, device)
        return Spans((start, self.deaf(process).after(end, 1.0)) for start, end in fences)

    def seen_fences(self):
        """From one status to the next, an incarnation that was live has ended."""
        found = []
        for head, device in itertools.product(self.history.heads, self.history.devices):
            last = None
            for status in (each for each in self.history.statuses if device < len(each.value["devices"])):
                host, identity = host_in(status, head), status.value["devices"][device].get("id")
                if identity is None or (last and status.earliest < last[0].latest):
                    continue
                incarnation, over = host["incarnations"][device], host["state"] == "fenced"
                if incarnation is None:  # the device gave its id, but not its hosts
                    continue
                if last and last[1] == identity and last[2] and (incarnation > last[2] or over):
                    found.append((Barrier(head, device, last[0].earliest, status.latest, status), last[3]))
                last = (status, identity, 0 if over else incarnation, host["state"] == "live")
        return found

    def barriers(self):
        orders = [fault for fault in self.select("policy", "fence reclaim ban revoke") if fault.complete]
        faults = orders + self.select("device", WIPES)
        ordered = [Barrier(fault.head, fault.device, fault.start, fault.end, fault) for fault in faults]
        return sorted(
            ordered + [barrier for barrier, _ in self.seen_fences()], key=lambda barrier: barrier.by
        )

    def barriers_of(self, head, device):
        return [
            each for each in self.barriers() if each.head in (None, head) and each.device in (None, device)
        ]
