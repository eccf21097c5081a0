"""For each promise, one story told twice: the checker must pass the good telling and catch the bad one."""

import itertools

import pytest
from history import BadInput, load
from promises import all_promises, judge, report, unless_excused
from story import Story

pytestmark = pytest.mark.release_only  # it runs no build's code

STORIES = []


def story(*names):
    def add(function):
        STORIES.extend(pytest.param(name, function, id=f"{name}:{function.__name__}") for name in names)
        return function

    return add


def failing(error, fails=True):
    return {"error": error} if fails else {}


@story("one-owner")
def granted_twice(s, bad):
    first = s.a.claim(1, 2)
    if bad:
        s.b.claim(2)
    s.a.release(first)
    s.b.claim(1)


@story("one-owner")
def late_answer_of_a_fenced_host(s, bad):
    first = s.a.claim(1)
    s.fault("pause", "host", 5, head=0)
    s.b.read(s.b.claim(1))
    s.a.read(first, **failing("Fenced", not bad))


@story("others-rejected")
def trespass(s, bad):
    claim = s.a.claim(1)
    s.b.load(1, **failing("NotOwner", not bad))
    s.a.release(claim)


@story("own-host-allowed")
def locked_out(s, bad):
    claim = s.a.claim(1)
    s.a.load(1, **failing("NotOwner", bad))
    s.a.release(claim)


@story("others-rejected")
def store_to_a_sibling(s, bad):
    claim = s.a.claim(1)
    s.process("sibling", "worker", 0).call("store", block=1, stamp=7, **failing("NotOwner", not bad))
    s.a.release(claim)


@story("own-host-allowed")
def store_to_its_own_claim(s, bad):
    claim = s.a.claim(1)
    s.a.call("store", block=1, stamp=7, **failing("NotOwner", bad))
    s.a.release(claim)


@story("own-host-allowed")
def store_after_a_refused_give(s, bad):
    claim = s.a.claim(1)
    s.a.give(claim, 1, error="Unavailable", message="the claim stays with the giver")
    s.a.call("store", block=1, stamp=7, **failing("NotOwner", bad))
    s.a.release(claim)


@story("rejections-logged")
def two_rejections(s, bad):
    s.a.load(1, error="NotOwner")
    s.a.load(1, error="NotOwner")
    s.machine.call("log", device=0, value=[["t1", 0, "load", 1], ["t1" if bad else "t2", 0, "load", 1]])


@story("audit-passes")
def audit(s, bad):
    s.machine.call("audit", device=0, status=int(bad))


@story("whole-claims")
def short_claim(s, bad):
    s.a.claim(1, 2, count=2 + bad)


@story("whole-claims")
def gap_in_a_run(s, bad):
    s.a.claim(1, 2 + bad, contiguous=True)


@story("whole-claims")
def two_devices(s, bad):
    s.a.claim(6, 7 + bad)


@story("release-once")
def released_twice(s, bad):
    claim = s.a.claim(1)
    s.a.release(claim)
    s.a.release(claim, bad)


@story("dead-handles")
def use_after_a_release_timed_out(s, bad):
    claim = s.a.claim(1)
    s.fault("cut", "link", 1, meanwhile=True, head=0)
    s.a.release(claim, None, error="Unavailable")
    s.a.write(claim, 7, **failing("NotOwner", not bad))


@story("inert-after-fork")
def child(s, bad):
    s.a.call("fork", claim=s.a.claim(1), value=int(bad))


@story("zeros")
def last_owners_data(s, bad):
    claim = s.a.claim(1)
    s.a.write(claim, 7)
    s.a.release(claim)
    s.b.read(s.b.claim(1), 7 * bad)


@story("zeros")
def raw_store_lands(s, bad):
    claim = s.a.claim(1)
    (s.b if bad else s.a).call("store", block=1, stamp=7, error="Unavailable")
    s.a.read(claim, 7, cell=1)


@story("writes-stay")
def timed_out_write_lands_late(s, bad):
    claim = s.a.claim(1)
    s.fault("cut", "link", 1, meanwhile=True, head=0)
    s.a.write(claim, 7, error="Unavailable")
    s.a.read(claim, 7)
    s.a.write(claim, 8)
    s.a.read(claim, 7 if bad else 8)


@story("contents-handed-over")
def blank_gift(s, bad):
    claim = s.a.claim(1)
    s.a.write(claim, 7)
    s.a.give(claim, 1)
    s.b.read(s.b.accept("gift", 1), 0 if bad else 7)


@story("no-foreign-bytes")
def raw_load(s, bad):
    claim = s.a.claim(1)
    s.a.write(claim, 7)
    s.a.release(claim)
    s.b.claim(1)
    s.b.load(1, 7 * bad)


@story("cache-never-wrong")
def torn_value(s, bad):
    s.a.call("set", key="k", digest="one", value=True)
    s.a.call("get", key="k", digest="torn" if bad else "one")


@story("cache-never-wrong")
def replaced_value(s, bad):
    s.a.call("set", key="k", digest="one", value=True)
    s.a.call("set", key="k", digest="two", value=True)
    s.process("other", "cache", 0).call("get", key="k", digest="one" if bad else "two")


@story("cache-never-wrong")
def absent_and_then_back(s, bad):
    s.a.call("set", key="k", digest="one", value=True)
    s.process("other", "cache", 0).call("delete", key="k", value=False if bad else None)
    s.a.call("get", key="k", digest="one")


@story("failed-writes-hide")
def served_after_a_failed_set(s, bad):
    s.a.call("set", key="k", digest="one", value=True)
    s.a.call("set", key="k", digest="two", value=False)
    s.a.call("get", key="k", digest="one" if bad else None)


@story("failed-writes-hide")
def served_to_another_after_a_failed_set(s, bad):
    s.a.call("set", key="k", digest="one", value=True)
    s.a.call("set", key="k", digest="two", value=False)
    s.process("other", "cache", 0).call("get", key="k", digest="one" if bad else None)


@story("failed-writes-hide")
def served_after_a_failed_delete(s, bad):
    other = s.process("other", "cache", 0)
    other.call("set", key="k", digest="one", value=True)
    s.a.call("delete", key="k", value=None)
    other.call("get", key="k", digest="one")
    other.call("set", key="k", digest="two", value=not bad)
    s.a.call("get", key="k", digest="one" if bad else "two")


@story("holder-keeps")
def not_owner_of_a_live_claim(s, bad):
    claim = s.a.claim(1)
    s.a.read(claim, **failing("NotOwner", bad))


@story("holder-keeps")
def fenced_after_a_short_pause(s, bad):
    claim = s.a.claim(1)
    s.a.read(claim)
    s.fault("pause", "host", 2 if bad else 3.1, head=0)
    s.a.release(claim, False)


@story("holder-keeps")
def fenced_with_or_without_a_stall(s, bad):
    s.a.read(s.a.claim(1))
    s.machine.stall(s.now, s.wait(1 if bad else 3.1))
    s.status(incarnations=[1, 2])


@story("holder-keeps")
def another_hosts_machine_is_paused(s, bad):
    claim = s.a.claim(1)
    s.machine.records[0]["machine"] = "b"
    s.fault("pause", "host", 5, head=1)
    s.machine.stall(s.now - 4.9, s.now - 0.1)
    s.a.read(claim, **failing("Fenced", bad))


@story("holder-keeps")
def another_hosts_stall_ends_just_after_its_pause(s, bad):
    claim = s.a.claim(1)
    s.machine.records[0]["machine"] = "b"
    s.fault("pause", "host", 5, head=1)
    s.machine.stall(s.now - 4.9, s.wait(0.005 if bad else 3.1))
    s.a.read(claim, error="Fenced")
    s.b.read(s.b.claim(2))


def survives(promise, kind, target, lasts=0.1, **fields):
    @story(promise)
    def claim_outlives_fault(s, bad):
        claim = s.a.claim(1)
        s.wait(2)
        s.fault(kind, target, lasts, **fields)
        s.a.read(claim, **failing("Fenced", bad))


survives("stalls-fence-nobody", "pause", "manager", 30, index=0)
survives("stalls-fence-nobody", "pause", "device", 30, device=0)
survives("restarts-cost-nothing", "kill", "agent", 1, head=0)
survives("restarts-cost-nothing", "kill", "device", 5, device=0)
survives("workers-fail-alone", "kill", "worker", head=0, name="other")
survives("lost-disks-fence-nobody", "wipe-disk", "device", device=0)
survives("links-cost-nothing", "cut", "link", 10, head=0, role="worker")
survives("devices-fail-alone", "wipe", "device", device=1)
survives("quota-takes-nothing", "quota", "policy", head=0, blocks=0, complete=True)


@story("grace-after-sigterm")
def long_upgrade(s, bad):
    s.a.call("connect")
    claim = s.a.claim(1)
    s.fault("stop", "agent", 30, head=0)
    s.a.read(claim, **failing("Fenced", bad))


@story("fence-is-a-barrier")
def write_after_a_fence(s, bad):
    claim = s.a.claim(1)
    s.order("fence")
    s.a.write(claim, 7, **failing("Fenced", not bad))


@story("fence-is-a-barrier")
def write_after_a_new_incarnation(s, bad):
    claim = s.a.claim(1)
    s.status()
    s.fault("reboot", "host", head=0)
    s.status(incarnations=[2, 2])
    s.a.write(claim, 7, **failing("Fenced", not bad))


@story("stale-release")
def release_after_a_fence(s, bad):
    claim = s.a.claim(1)
    s.order("fence")
    s.a.release(claim, bad)


@story("wipe-fences-holders")
def zeros_after_a_wipe(s, bad):
    claim = s.a.claim(1)
    s.fault("wipe", "device", device=0)
    s.a.read(claim, **failing("Fenced", not bad))


@story("fenced-for-good")
def comes_back(s, bad):
    claim = s.a.claim(1)
    s.fault("pause", "host", 5, head=0)
    s.a.read(claim, error="Fenced")
    s.a.read(claim, **failing("Fenced", not bad))


@story("silent-hosts-fenced")
def long_pause(s, bad):
    s.fault("pause", "host", 8, meanwhile=True, head=0)
    s.status()
    s.wait(6)
    s.status(state="live" if bad else "fenced", last_fence="silence")


@story("silent-hosts-fenced")
def back_before_the_listed_end(s, bad):
    s.fault("pause", "host", 9, meanwhile=True, head=0)
    for seconds, state in ((0, "live"), (3.1, "live" if bad else "fenced"), (3, "live" if bad else "fenced")):
        s.wait(seconds)
        s.status(state=state, last_fence="silence")
    s.status(state="fenced", last_fence="silence")
    s.status(incarnations=[2, 2])


def fenced_in_time(s):
    """A pause that is excused is not judged, so each story with one also has this."""
    long_pause(s, bad=False)
    s.wait(4)


def live_through_a_pause(s, **shown):
    s.fault("pause", "host", 20, meanwhile=True, head=0)
    for seconds in (0, 15):
        s.wait(seconds)
        s.status(incarnations=[2, 2], **shown)


@story("silent-hosts-fenced")
def grace_with_no_stop(s, bad):
    fenced_in_time(s)
    s.fault("kill" if bad else "stop", "agent", head=0)
    live_through_a_pause(s, in_grace=True)


@story("silent-hosts-fenced")
def grace_outlives_the_restart(s, bad):
    fenced_in_time(s)
    s.fault("stop", "agent", head=0)
    s.wait(2 if bad else 0.1)
    live_through_a_pause(s, in_grace=True)


@story("silent-hosts-fenced")
def most_of_too_few_hosts_are_silent(s, bad):
    fenced_in_time(s)
    for head in range(1, 5):
        s.fault("kill", "agent", 20, meanwhile=True, head=head)
    live_through_a_pause(s, hosts=7 if bad else 8)


@story("silent-hosts-fenced")
def one_gap_buys_no_time(s, bad):
    for _ in range(1 if bad else 3):
        s.fault("pause", "agent", 1, head=0)
        s.wait(0.5)
    s.fault("pause", "agent", 9, meanwhile=True, head=0)
    for seconds in (0, 5.2):
        s.wait(seconds)
        s.status()
    s.status(state="fenced", last_fence="silence")


def fenced_late_after(s, *faults):
    for kind, target, lasts in faults:
        s.fault(kind, target, lasts, head=0)
        s.wait(0.5)
    s.fault("pause", "agent", 9, meanwhile=True, head=0)
    for seconds in (0, 5.2):
        s.wait(seconds)
        s.status()
    s.status(state="fenced", last_fence="silence")


@story("silent-hosts-fenced")
def short_pauses_make_no_gaps(s, bad):
    fenced_late_after(s, *[("pause", "agent", 0.1 if bad else 1)] * 3)


@story("silent-hosts-fenced")
def a_reboot_ends_the_count_of_gaps(s, bad):
    gap = ("pause", "agent", 1)
    fenced_late_after(s, gap, ("reboot", "host", 1) if bad else gap, gap)


@story("silent-hosts-fenced")
def late_beats_buy_ten_seconds_at_most(s, bad):
    s.fault("slow", "link", 6, head=0, role="agent")
    s.wait(0.6)
    s.fault("pause", "agent", 20, meanwhile=True, head=0)
    for seconds in (0, 12.5 if bad else 10):
        s.wait(seconds)
        s.status()
    s.status(state="fenced", last_fence="silence")


@story("silent-hosts-fenced")
def an_eighth_of_the_hosts_come_late(s, bad):
    for head in (1,) if bad else (1, 2):
        s.fault("slow", "link", 3, meanwhile=True, head=head, role="agent")
    s.wait(3.6)
    s.fault("pause", "agent", 9, meanwhile=True, head=0)
    for seconds in (0, 6):
        s.wait(seconds)
        s.status(hosts=8)
    s.status(hosts=8, state="fenced", last_fence="silence")


@story("totals-add-up")
def block_missing(s, bad):
    s.status(pool={"free": 16 - bad})


@story("swept-in-10-s", "swept-without-managers")
def slow_sweep(s, bad):
    s.fault("kill", "manager", 20, meanwhile=True, index=0)
    s.order("fence")
    s.wait(9)
    s.status(awaiting_sweep=1)
    s.wait(1.1)
    s.status(awaiting_sweep=int(bad))


@story("swept-in-10-s")
def sweep_waits_for_its_device(s, bad):
    s.order("fence")
    s.fault("pause", "device", 1 if bad else 5, meanwhile=True, device=0)
    s.wait(12)
    s.status(awaiting_sweep=1)
    s.status()


@story("reclaim-waits")
def hasty_reclaim(s, bad):
    s.order("reclaim")
    s.status(awaiting_sweep=int(bad))


@story("dead-workers-swept")
def dead_worker(s, bad):
    s.fault("kill", "worker", head=0, name="a")
    s.wait(1.1)
    s.status({"a": int(bad)})


@story("close-releases")
def closed_worker(s, bad):
    s.a.call("close", timeout=3.0)
    s.status({"a": int(bad)})


def take_census(s, *rest, refuse=None, reason="full", listed=None, closes=False, stall=0):
    claim = s.a.claim(0)
    s.wait(10.1)
    census = s.process("census", "census", 0)
    if stall:
        s.machine.stall(s.now, s.wait(stall))
    if refuse:
        census.fail_claim("Refused", reason, count=refuse)
    census.claim(*range(8, 16))
    census.claim(*rest)
    if closes:
        s.b.call("close", timeout=3.0)
    s.status(listed or {"a": 1, "census": 8 + len(rest)})
    s.a.read(claim)


@story("no-leak")
def lost_block(s, bad):
    take_census(s, *range(1 + bad, 8))


@story("no-leak")
def counted_for_another(s, bad):
    take_census(s, *range(1, 8), listed={"gone" if bad else "a": 1, "census": 15})


@story("no-leak")
def counted_for_another_while_one_closes(s, bad):
    take_census(s, *range(1, 8), listed={"gone" if bad else "a": 1, "census": 15}, closes=True)


@story("no-leak")
def slow_status_meets_the_closing(s, bad):
    take_census(s, *range(1, 8), listed={"a": 1, "census": 15 - bad})
    began = s.operator.records[-1]["start"]
    s.tellers[-1].call("close", timeout=3.0)
    s.status({"a": 1}, pool={"owned": 9, "free": 7})
    s.operator.records[-1]["start"] = began - 0.0005


@story("fitting-claim-granted")
def refused_with_room(s, bad):
    take_census(s, *range(1, 8), refuse=8 if bad else 9, reason="fragmented")


@story("fitting-claim-granted")
def stall_silences_a_device(s, bad):
    take_census(s, *range(1, 8), refuse=9, stall=0.4 if bad else 0.5)


@story("fitting-claim-granted")
def stall_excuses_no_claim_that_fits_everywhere(s, bad):
    take_census(s, *range(1, 8), refuse=7 if bad else 8, stall=0.5)


@story("hand-over-whole")
def accepted_twice(s, bad):
    s.a.give(s.a.claim(1, 2), 1)
    for _ in range(1 + bad):
        s.b.release(s.b.accept("gift", 1, 2))


@story("hand-over-whole")
def accepted_in_part(s, bad):
    s.a.give(s.a.claim(1, 2), 1)
    s.b.accept("gift", *[1, 2][: 2 - bad])


@story("hand-over-whole")
def accepted_by_another_host(s, bad):
    s.a.give(s.a.claim(1), 1)
    (s.a if bad else s.b).accept("gift", 1)


@story("hand-over-arrives")
def giver_dies(s, bad):
    s.a.give(s.a.claim(1), 1)
    s.fault("kill", "worker", head=0, name="a")
    if bad:
        s.b.call("accept", takes=1, tag="gift", error="Unavailable")
    else:
        s.b.accept("gift", 1)


@story("hand-over-arrives")
def lost_to_a_timeout(s, bad):
    s.a.give(s.a.claim(1), 1)
    s.b.call("accept", tag="gift", error="Unavailable")
    if not bad:
        s.b.accept("gift", 1)
    s.b.call("accept", takes=1, tag="gift", error="Unavailable")


@story("hand-over-arrives")
def lost_among_hasty_accepts(s, bad):
    for block in (1, 2):
        s.a.give(s.a.claim(block), 1, "hasty")
    s.b.call("accept", tag="hasty", error="Unavailable")
    for block in (1, 2)[bad:]:
        s.b.accept("hasty", block)


@story("hand-over-arrives")
def won_and_then_cancelled(s, bad):
    for block in (1, 2):
        s.a.give(s.a.claim(block), 1)
    s.b.call("accept", tag="gift", error="Unavailable", message="cancelled")
    for block in (1, 2)[bad:]:
        s.b.accept("gift", block)


@story("hand-over-arrives")
def too_large_for_the_accept(s, bad):
    s.a.give(s.a.claim(1, 2), 1)
    s.b.call("accept", takes=1, tag="gift", most=1 + bad, error="Unavailable", message="is taken whole")
    if not bad:
        s.b.accept("gift", 1, 2)


@story("hand-over-whole")
def accepted_up_to_a_limit(s, bad):
    s.a.give(s.a.claim(1, 2), 1)
    s.b.accept("gift", *[1, 2][: 2 - bad], most=2 - bad)


@story("hand-over-whole")
def gaps_are_closed(s, bad):
    claim = s.a.claim(1, 2, 3)
    s.a.call("release_blocks", claim=claim, blocks=[2], value=1)
    s.a.give(claim, 1)
    s.b.accept("gift", 1, 3, layout=[1, 3] if bad else [1, 2, 3])


@story("refused-give-keeps")
def given_to_an_absent_host(s, bad):
    fate = "is lost" if bad else "stays with the giver"
    s.a.give(s.a.claim(1), 1, error="Unavailable", message=f"the claim {fate}")


@story("holder-keeps")
def gone_after_a_refused_give(s, bad):
    claim = s.a.claim(1)
    s.a.give(claim, 1, error="Unavailable", message="the claim stays with the giver")
    s.a.read(claim, **failing("NotOwner", bad))


@story("extent-arrives")
def extent_lost_to_a_timeout(s, bad):
    s.add(1)
    s.add(2, name="second")
    s.a.call("accept", tag="extent", error="Unavailable")
    for block in (1, 2)[bad:]:
        s.a.accept("extent", block)


@story("extent-arrives")
def block_is_offered_again_as_its_accept_ends(s, bad):
    s.add(1)
    s.add(2, name="second")
    start = s.wait(0.001)
    claim = s.a.accept("extent", 1)
    if not bad:
        s.a.release(claim)
    s.add(1, name="third", start=start)
    if bad:  # it outlasts the third add, so that is the offer that it took
        s.a.release(claim)


@story("extent-arrives")
def awaited_within_or_past_the_deadline(s, bad):
    s.add(1)
    s.a.accept("extent", 1)
    s.add(2, name="second")
    s.wait(1 if bad else 3)
    s.a.call("accept", takes=1, tag="extent", error="Unavailable")


@story("extent-as-offered")
def other_blocks(s, bad):
    s.add(1, 2)
    s.a.accept("extent", 1, 2 + bad)


@story("add-repeats")
def second_offer(s, bad):
    s.add(1)
    s.add(1 + bad)


@story("offers-lapse")
def overdue(s, bad):
    s.add(1)
    s.wait(4.1)
    s.operator.call("list", open=["first"] * bad)


@story("offered-is-nobodys")
def used_before_accepting(s, bad):
    s.add(1)
    s.a.load(1, **failing("NotOwner", not bad))
    s.a.accept("extent", 1)


@story("requests-heard")
def deaf_holder(s, bad):
    claim = s.a.claim(1)
    s.operator.call("ask", to=0, first=0, count=4, lifetime=3.0)
    s.a.hear(claim, 1, to_defragment=bad)
    s.wait(3)
    s.a.release(claim)


@story("requests-by-tag-heard")
def deaf_to_its_tag(s, bad):
    s.add(1)
    claim = s.a.accept("extent", 1)
    s.operator.call("ask_by_tag", to=0, tag="extent", lifetime=3.0)
    s.a.hear(claim, 1, tag="" if bad else "extent")
    s.wait(3)
    s.a.release(claim)


@story("requests-by-size-heard")
def asked_for_nothing(s, bad):
    claim = s.a.claim(1)
    s.operator.call("ask_by_size", to=0, blocks=16, lifetime=3.0)
    s.a.hear(amount=1 - bad)
    s.wait(3)
    s.a.release(claim)


@story("requests-are-true")
def asked_for_anothers_block(s, bad):
    s.operator.call("ask", to=0, first=0, count=4, lifetime=3.0)
    s.a.hear(s.a.claim(1), 1 + bad)


@story("requests-are-true")
def asked_under_another_tag(s, bad):
    s.add(1)
    s.operator.call("ask_by_tag", to=0, tag="extent", lifetime=3.0)
    s.a.hear(s.a.accept("extent", 1), 1, tag="other" if bad else "extent")


for name, to_defragment in (("requests-take-nothing", False), ("defragmenting-takes-nothing", True)):

    @story(name)
    def request_is_ignored(s, bad, to_defragment=to_defragment):
        claim = s.a.claim(1)
        s.operator.call("ask", to=0, first=1, count=int(not to_defragment), lifetime=3.0)
        s.a.hear(claim, 1, to_defragment=to_defragment)
        s.wait(3)
        s.a.read(claim, **failing("Fenced", bad))


def restricted(s, kind, wiped, **fields):
    s.order(kind, **fields)
    if wiped:
        s.fault("wipe", "device", device=0)


for wiped, suffix in ((False, "holds"), (True, "outlives-wipe")):

    @story(f"ban-{suffix}")
    def claim_while_banned(s, bad, wiped=wiped):
        restricted(s, "ban", wiped)
        s.a.claim(1) if bad else s.a.fail_claim("Fenced")

    @story(f"quota-{suffix}")
    def past_its_quota(s, bad, wiped=wiped):
        restricted(s, "quota", wiped, blocks=2)
        first = s.a.claim(1)
        s.a.claim(*range(2, 3 + bad))
        s.a.release(first)


@story("true-refusals")
def lifted_quota(s, bad):
    s.order("quota", blocks=1)
    s.order("quota", complete=bad)
    s.a.fail_claim("Refused", "quota")


@story("deadlines")
def late_call(s, bad):
    claim = s.a.claim(1)
    s.a.stall(s.now, s.now + (1 if bad else 2))
    s.a.read(claim, timeout=0.2, takes=2, error="Unavailable")


@story("deadlines")
def hangs_or_is_killed_as_it_wakes(s, bad):
    s.b.load(1, takes=0.21, timeout=0.2, error="Unavailable")
    s.a.call("claim", takes=0, timeout=0.2, count=1)
    del s.a.records[-1]["end"]
    s.a.load(1, takes=5, timeout=10 if bad else 0.2, error="Unavailable")
    for _ in range(1 + 3 * bad):
        s.a.load(1, takes=0.9 * bad, error="Unavailable")
    s.a.exits = False
    s.fault("kill", "worker", head=0, name="a")


@story("deadlines")
def twice_its_timeout(s, bad):
    s.a.load(1, timeout=0.25, takes=0.5 if bad else 0.26, error="Unavailable")


@story("deadlines")
def stalls_on_the_way_in(s, bad):
    s.a.stall(s.now + 0.05 + bad, s.now + 1 + bad)
    s.a.load(1, timeout=3, takes=4, error="Unavailable")


@story("deadlines")
def last_call_is_late(s, bad):
    s.a.call("close", timeout=3.0, takes=30 if bad else 3.1)
    s.a.call("exit")
    s.a.exits = False


@story("hand-overs-end-on-time")
def accept_waits_for_its_answer(s, bad):
    s.a.call("accept", tag="gift", timeout=0.001, takes=0.101 if bad else 0.002, error="Unavailable")


@story("hand-overs-end-on-time", "deadlines")
def another_workers_thread_stood_still(s, bad):
    s.machine.stall(s.now + 0.45, s.now + 0.8, of="b" if bad else "a")
    s.a.call("accept", tag="gift", timeout=0.5, takes=0.8, error="Unavailable")


@story("deadlines-are-sharp")
def always_a_little_late(s, bad):
    for _ in range(20):
        s.a.load(1, timeout=0.01, takes=0.1 if bad else 0.012, error="Unavailable")


@story("claims-move")
def waits_for_a_paused_device(s, bad):
    s.fault("pause", "device", 2, meanwhile=True, device=0)
    s.a.claim(9, takes=2 if bad else 0.1)


@story("refusals-are-prompt")
def waits_where_it_should_refuse(s, bad):
    s.fault("pause", "device", 4, meanwhile=True, device=0)
    s.a.fail_claim("Unavailable", takes=3) if bad else s.a.fail_claim("Refused", "full", takes=0.1)


@story("buffers-left-alone")
def late_reply(s, bad):
    s.a.call("buffer", intact=not bad)


@story("documented-errors")
def odd_error(s, bad):
    s.a.fail_claim("RuntimeError" if bad else "Refused", "full")


@story("no-crash")
def tape_ends(s, bad):
    s.a.claim(1)
    s.a.exits = False
    s.fault("kill", "worker", head=0, name="other" if bad else "a")


@story("healthy-hosts-served", "no-manager-needed")
def unanswered(s, bad):
    s.fault("kill", "manager", 9, meanwhile=True, index=0)
    s.a.fail_claim("Unavailable", takes=3) if bad else s.a.claim(1)


@story("healthy-hosts-served")
def refused_as_busy_after_stalls(s, bad):
    claim = s.a.claim(1)
    for _ in range(12):
        s.a.stall(s.now, s.wait(0.1))
    s.wait(0.6 * bad)
    s.a.read(claim, error="Unavailable", detail="busy")


@story("healthy-hosts-served")
def refused_as_busy_after_one_stall(s, bad):
    claim = s.a.claim(1)
    for seconds in [1.2] if bad else [0.1] * 12:
        s.a.stall(s.now, s.wait(seconds))
    s.a.read(claim, error="Unavailable", detail="busy")


@story("rejoins")
def stays_out(s, bad):
    s.a.claim(1)
    s.order("fence")
    s.wait(2)
    s.a.fail_claim("Fenced") if bad else s.a.claim(2)


@story("one-machine-a-head")
def both_machines_hold(s, bad):
    old = s.a.claim(1)
    twin = s.twin(5)
    new = twin.claim(2)
    s.a.read(old, **failing("Fenced", not bad))
    twin.read(new)


@story("one-machine-a-head")
def first_machine_reaches_the_seconds_block(s, bad):
    twin = s.twin(5)
    claim = twin.claim(2)
    s.a.load(2, **failing("Fenced", not bad))
    twin.read(claim)


@story("later-machine-stays")
def unseated(s, bad):
    twin = s.twin(5)
    twin.read(twin.claim(2), **failing("Fenced", bad))


@story("later-machine-stays")
def never_seated(s, bad):
    twin = s.twin(5)
    twin.call("connect", **failing("Unavailable", bad))
    twin.fail_claim("Refused", "full")


@story("later-machine-stays")
def joins_and_gets_no_answer(s, bad):
    twin = s.twin(5)
    twin.call("connect")
    twin.fail_claim("Fenced") if bad else twin.claim(2)


@story("revoked-stays-out")
def old_machine_rejoins(s, bad):
    twin = s.twin(1)
    s.order("revoke", names=["twin"])
    twin.claim(1) if bad else twin.fail_claim("Fenced")


@story("revocation-outlives-wipe")
def old_machine_meets_new_memory(s, bad):
    s.order("revoke", names=[])
    s.fault("wipe", "device", device=0)
    s.process("old", "outcast", 0).call("knock", **failing("Unavailable", not bad))


@story("growth-costs-nothing")
def added_device_fences(s, bad):
    claim = s.a.claim(1)
    s.fault("add", "device", device=1)
    s.a.read(claim, **failing("Fenced", bad))


@story("growth-costs-nothing")
def replacement_fences_a_neighbor(s, bad):
    claim = s.b.claim(1)
    s.order("revoke", names=[])
    s.b.read(claim, **failing("Fenced", bad))


@story("added-members-serve")
def added_device_is_ignored(s, bad):
    s.a.claim(1)
    s.fault("add", "device", device=1)
    s.wait(11)
    s.a.fail_claim("Refused", "full") if bad else s.a.claim(9)


@story("added-members-serve")
def added_host_gets_nothing(s, bad):
    s.fault("add", "host", head=1)
    s.wait(11)
    s.b.fail_claim("Refused", "full") if bad else s.b.claim(1)


@story("totals-add-up")
def added_device_is_not_counted(s, bad):
    smaller = {"devices": [{"id": "x", "total": 8}], "total": 8, "free": 8}
    s.status(pool=smaller)
    s.fault("add", "device", device=1)
    s.status(pool=smaller if bad else None)


@story("longer-timeout-holds")
def fenced_by_the_old_timeout(s, bad):
    s.order("silence", head=None, seconds=6)
    claim = s.a.claim(1)
    s.wait(2)
    s.fault("pause", "agent", 4.5, head=0)
    s.a.read(claim, **failing("Fenced", bad))


@story("holder-keeps")
def fenced_by_a_shorter_timeout(s, bad):
    s.order("silence", head=None, seconds=3 if bad else 1)
    claim = s.a.claim(1)
    s.a.read(claim)
    s.fault("pause", "agent", 2, head=0)
    s.a.read(claim, error="Fenced")


@story("silent-hosts-fenced")
def shorter_timeout_is_ignored(s, bad):
    s.order("silence", head=None, seconds=1)
    s.wait(2)
    s.fault("pause", "agent", 2.8, meanwhile=True, head=0)
    s.status()
    s.wait(2.5)
    s.status(state="live" if bad else "fenced", last_fence="silence")


@story("suspension-holds")
def fenced_while_suspended(s, bad):
    s.order("suspend", head=None, seconds=600)
    claim = s.a.claim(1)
    s.wait(2)
    s.fault("pause", "agent", 5, head=0)
    s.a.read(claim, **failing("Fenced", bad))


@story("late-beats-buy-time")
def fenced_though_its_beats_came_late(s, bad):
    for seconds in (1.2, 1.2, 1.2, 1.2, 4):
        s.wait(0.7)
        s.status()
        s.fault("pause", "agent", seconds, head=0)
    s.status(incarnations=[1 + bad] * 2)


@story("blackouts-fence-nobody")
def everyone_is_cut_off(s, bad):
    claim = s.a.claim(1)
    s.status({"a": 1}, hosts=8)
    s.fault("cut", "link", 10, role="agent")
    s.a.read(claim, **failing("Fenced", bad))


def silent_for_too_long(s, bad, seconds):
    s.wait(seconds)
    s.status(state="live" if bad else "fenced")


@story("patience-ends")
def endless_grace(s, bad):
    s.fault("stop", "agent", 80, meanwhile=True, head=0)
    silent_for_too_long(s, bad, 75)


@story("patience-ends")
def endless_blackout(s, bad):
    s.fault("cut", "link", 45, meanwhile=True, role="agent", head=0)
    silent_for_too_long(s, bad, 40)


@story("patience-ends")
def endless_suspension(s, bad):
    s.order("suspend", head=None, seconds=8)
    s.fault("pause", "agent", 20, meanwhile=True, head=0)
    silent_for_too_long(s, bad, 16)


@story("quota-bounds-total")
def claims_elsewhere_after_the_quota_is_lowered(s, bad):
    held = s.a.claim(*range(3 + bad))
    s.order("quota", blocks=4)
    s.a.claim(9)
    s.a.read(held)


@story("quota-bounds-total")
def claims_race_for_the_last_block(s, bad):
    held = s.a.claim(0, 1, 2)
    s.order("quota", blocks=5 - bad)
    other = s.process("other", "worker", 0)
    first = s.a.claim(8, takes=0.01)
    s.wait(-0.01)
    second = other.claim(9, takes=0.02)
    for worker, claim in ((s.a, held), (s.a, first), (other, second)):
        worker.read(claim)


@story("offers-count-to-quota")
def claim_beside_an_offer(s, bad):
    s.order("quota", blocks=4)
    s.add(*range(3 + bad))
    s.a.claim(9)


@story("offers-count-to-quota")
def gift_past_the_quota(s, bad):
    held = s.a.claim(*range(3 + bad))
    s.order("quota", blocks=4)
    s.b.give(s.b.claim(9), 0)
    s.a.read(held)


@story("listed-ranges-offered")
def unlisted_blocks(s, bad):
    s.add(1, 2 + bad, listed=[1, 2])


@story("offers-take-free-blocks")
def held_block_is_offered(s, bad):
    claim = s.b.claim(1)
    s.add(2 - bad)
    s.b.read(claim)


@story("offers-take-free-blocks")
def offered_block_is_claimed(s, bad):
    s.add(1)
    s.b.read(s.b.claim(2 - bad))


def take_two_gifts(s, bad, blocks):
    for block in blocks:
        claim = s.a.claim(block)
        s.a.write(claim, block)
        s.a.give(claim, 1)
    for block in reversed(blocks) if bad else blocks:
        s.b.read(s.b.accept("gift", block), block)


@story("oldest-offer-first")
def newest_first(s, bad):
    take_two_gifts(s, bad, [1, 2])


def pass_over(s, blocks, missers, pause=0, message="cancelled"):
    """After those workers' accepts have been cancelled, `b` takes the newest gift first."""
    take_two_gifts(s, False, [6, 7])
    for block in blocks:
        claim = s.a.claim(block)
        s.a.write(claim, block)
        s.a.give(claim, 1)
    for worker in missers:
        worker.call("accept", takes=0.0001, tag="gift", error="Unavailable", message=message)
    s.wait(pause)
    for block in (blocks[-1], *blocks[:-1]):
        s.b.read(s.b.accept("gift", block), block)


@story("oldest-offer-first")
def passed_over_after_a_timeout(s, bad):
    pass_over(s, [1, 2], [s.process("other", "worker", 1)], message="timed out" if bad else "cancelled")


@story("oldest-offer-first")
def passed_over_while_it_is_put_back(s, bad):
    pass_over(s, [1, 2], [s.process("other", "worker", 1)], 0.05 * bad)


@story("oldest-offer-first")
def passed_over_by_the_worker_that_puts_it_back(s, bad):
    pass_over(s, [1, 2], [s.b if bad else s.process("other", "worker", 1)])


@story("oldest-offer-first")
def two_passed_over_for_one_put_back(s, bad):
    pass_over(s, [1, 2, 3], [s.process("other", "worker", 1)] * (2 - bad))


@story("oldest-offer-first")
def passed_over_after_a_timeout_in_the_last_step(s, bad):
    pass_over(s, [1, 2], [s.process("other", "worker", 1)], 0.05 * bad, "timed out in its last step")


@story("oldest-offer-first")
def passed_over_for_an_accept_that_could_not_take_it(s, bad):
    take_two_gifts(s, False, [6, 7])
    for blocks in ((1, 2), (3,)):
        s.a.write(claim := s.a.claim(*blocks), blocks[0])
        s.a.give(claim, 1)
    other = s.process("other", "worker", 1)
    other.call("accept", takes=0.0001, tag="gift", most=2 - bad, error="Unavailable", message="cancelled")
    for blocks in ((3,), (1, 2)):
        s.b.read(s.b.accept("gift", *blocks), blocks[0])


@story("oldest-across-devices")
def first_device_first(s, bad):
    take_two_gifts(s, bad, [9, 2])


@story("cancelling-is-prompt")
def cancelled_claim_waits(s, bad):
    since = s.now
    s.wait(bad)
    s.a.call("cancelled", what="claim", since=since)


@story("cancelling-leaks-nothing")
def cancelled_claim_is_kept(s, bad):
    s.a.call("cancelled", what="claim", since=s.now)
    s.wait(11)
    census = s.process("census", "census", 1)
    census.claim(*range(8))
    census.claim(*range(8, 16 - bad))
    s.status({"census": 16 - bad, "a": int(bad)})


def fill(s, blocks):
    s.machine.call("budget", device=0, blocks=2)
    for block in range(4):
        s.a.call("fill", block=block, **failing("Unavailable", block >= blocks))


@story("budget-holds")
def more_than_the_budget(s, bad):
    fill(s, 2 + bad)


@story("memory-comes-back")
def less_than_the_budget(s, bad):
    fill(s, 2 - bad)


@story("full-device-still-reads")
def acknowledged_but_not_stored(s, bad):
    fill(s, 2)
    s.a.call("recall", block=1, value=not bad)


def fill_but_for(s, *blocks):
    """Worker `a` holds both devices, and has released those blocks."""
    s.a.call("brim")
    for device in (range(8), range(8, 16)):
        s.a.claim(*(block for block in device if block not in blocks))
    s.a.release(s.a.claim(*blocks))
    s.wait(1)


@story("full-means-full")
def gave_way_with_room(s, bad):
    fill_but_for(s, 9, 11, 13)
    s.a.claim(13)
    s.b.fail_claim("Refused", "full", count=3 - bad)


def pass_over_a_device_that_was_full(s, hosts, ago, quickest=0.0004):
    s.status(hosts=hosts)
    s.b.release(s.b.claim(9, takes=quickest))
    fill_but_for(s, 9, 11, 13)
    claims = [s.a.claim(block) for block in (9, 11, 13)]
    s.wait(1)
    for claim in claims:
        s.a.release(claim)
    s.wait(ago)
    s.a.claim(13)
    s.b.fail_claim("Refused", "full")


@story("full-means-full")
def a_crowd_goes_by_too_old_a_count(s, bad):
    pass_over_a_device_that_was_full(s, 32, 0.12 if bad else 0.07)


@story("full-means-full")
def few_hosts_go_by_an_old_count(s, bad):
    pass_over_a_device_that_was_full(s, 31 if bad else 32, 0.07)


@story("full-means-full")
def a_quick_link_goes_by_an_old_count(s, bad):
    pass_over_a_device_that_was_full(s, 2, 0.07, 0.0004 if bad else 0.0006)


@story("last-blocks-granted")
def last_block_withheld(s, bad):
    fill_but_for(s, 9)
    s.b.fail_claim("Refused", "full", count=2 - bad)


@story("last-blocks-granted")
def last_run_withheld(s, bad):
    fill_but_for(s, 9, 11 - bad)
    s.b.fail_claim("Refused", "fragmented", count=2, contiguous=True)


@story("last-blocks-granted")
def block_released_ahead_of_its_claim(s, bad):
    fill_but_for(s, 9, 10)
    claim = s.a.claim(9, 10)
    s.a.call("release_blocks", claim=claim, blocks=[9], value=1)
    s.b.claim(9)
    s.a.release(claim)
    s.wait(1)
    s.b.fail_claim("Refused", "full", count=2 - bad)


@story("passed-on-blocks-are-blank")
def passed_on_with_its_contents(s, bad):
    first = s.a.claim(1)
    s.a.write(first, 7)
    s.a.release(first, takes=0.01)
    s.wait(-0.005)
    s.a.read(s.a.claim(1, takes=0.01), 7 * bad)


@story("claims-never-hang")
def waits_on_after_the_fault(s, bad):
    s.fault("hold-replies", "link", 1, True, head=0, role="worker")
    s.a.claim(1, takes=2.5 + bad, timeout=10.0)


@story("an-id-is-one-offer")
def id_with_another_tag(s, bad):
    s.add(1)
    s.operator.call("add_other", id="first", **failing("ValueError", not bad))


@story("requests-heard-once")
def heard_twice(s, bad):
    claim = s.a.claim(1)
    for asks in (True, not bad):
        if asks:
            s.operator.call("ask", to=0, first=0, count=4, lifetime=3.0)
        s.a.hear(claim, 1)


@story("requests-heard-once")
def heard_again_for_a_later_claim(s, bad):
    claim = s.a.claim(1)
    s.operator.call("ask", to=0, first=0, count=4, lifetime=3.0)
    s.a.hear(claim, 1)
    if not bad:
        s.a.release(claim)
        claim = s.a.claim(1)
    s.a.hear(claim, 1)


@story("requests-heard-once")
def hears_what_another_host_was_asked(s, bad):
    s.operator.call("ask_by_size", to=int(bad), blocks=4, lifetime=3.0)
    s.a.hear(amount=2)


@story("requests-heard-once")
def heard_more_often_than_there_are_devices(s, bad):
    s.operator.call("ask_by_size", to=0, blocks=4, lifetime=3.0)
    for _ in range(2 + bad):
        s.a.hear(amount=2)


def cut_off(s, *lengths):
    """The agents of the first hosts of eight."""
    s.status({"a": 1}, hosts=8)
    for head, seconds in enumerate(lengths):
        s.fault("cut", "link", seconds, True, role="agent", head=head)


@story("majorities-are-spared")
def last_one_back_is_fenced_at_once(s, bad):
    claim = s.a.claim(1)
    cut_off(s, 12, 10, 10, 10, 10)
    s.wait(12.1)
    s.a.read(claim, **failing("Fenced", bad))


@story("minorities-are-fenced")
def half_are_spared(s, bad):
    cut_off(s, 8, 8, 8, 8)
    s.wait(6)
    s.status(hosts=8)
    for host in s.operator.records[-1]["value"]["hosts"][bad:4]:
        host["state"] = "fenced"


@story("minorities-are-fenced")
def last_one_is_never_fenced(s, bad):
    cut_off(s, 18, 10, 10, 10, 10)
    s.wait(16)
    s.status(hosts=8, state="live" if bad else "fenced")


@story("quota-leaves-room")
def refused_within_its_part(s, bad):
    s.a.call("tenant")
    s.order("quota", blocks=6)
    s.a.claim(0, 1, 2)
    s.a.claim(8)
    s.a.fail_claim("Refused", "quota", count=3 - bad)


@story("quota-leaves-room")
def room_never_comes_back(s, bad):
    s.a.call("tenant")
    excess = s.a.claim(*range(6))
    s.order("quota", blocks=4)
    s.a.release(excess)
    s.wait(1 + 2 * bad)
    s.a.fail_claim("Refused", "quota")
    s.wait(2)
    s.a.claim(1)


@story("drain-waits")
def drained_while_it_holds(s, bad):
    claim = s.a.claim(1)
    s.machine.call("drain", of=1 - bad, value=0)
    s.a.read(claim)


@story("drain-waits")
def waits_for_an_empty_host(s, bad):
    s.machine.call("drain", takes=4, of=0, value=int(bad))
    s.wait(-3)
    s.status(quota=0)


@story("status-shows-holders")
def listed_under_another_name(s, bad):
    claim = s.a.claim(1)
    s.status({"other" if bad else "a": 1})
    s.a.read(claim)


@story("status-shows-holders")
def held_by_counts_too_few(s, bad):
    claim = s.a.claim(1, 2)
    s.operator.call("held_by", of=0, value=2 - bad)
    s.a.read(claim)


def check_says(s, takes=0.001, **fields):
    value = {"confirmed": 0, "leaks": [], "unasked": [], "unreachable": [], "complete": True, "exit": 0}
    s.operator.call("check", takes, of=None, afar=False, value=value | fields)


@story("no-false-leak")
def leak_after_a_short_cut(s, bad):
    s.fault("cut", "link", 2 if bad else 11, True, head=0, role="worker")
    check_says(s, takes=10, leaks=[{"head": 0, "kind": "forgotten"}], exit=1)


@story("no-false-leak")
def manager_counts_a_leak(s, bad):
    s.operator.call("scrape", value=[["host_leaked_blocks", {"host": "host-0"}, int(bad)]])


@story("check-asks-everyone")
def confirms_too_few(s, bad):
    claim = s.a.claim(1, 2)
    check_says(s, confirmed=2 - bad)
    s.a.read(claim)


@story("check-asks-everyone")
def gives_up_on_a_healthy_host(s, bad):
    s.fault("pause", "worker", 1, head=0, name="a")
    s.wait(5 * bad)
    check_says(s, unasked=[{"head": 0}], complete=False, exit=1)


@story("who-names-the-holder")
def names_another_worker(s, bad):
    claim = s.a.claim(1)
    said = {"state": "owned", "head": 0, "worker": "b" if bad else "a", "fenced": False, "exit": 0}
    s.operator.call("who", block=1, value=said, owners=[])
    s.a.read(claim)


@story("who-names-the-holder")
def gives_up_after_a_short_stall(s, bad):
    names_another_worker(s, bad=False)
    claim = s.a.claim(2)
    s.machine.stall(s.now, s.now + (0.4 if bad else 1))
    s.operator.call("who", block=2, value={"state": "unknown", "exit": 1}, owners=[], takes=1.05)
    s.a.read(claim)


@story("who-knows-past-owners")
def forgets_an_owner(s, bad):
    owners = []
    for worker in (s.a, s.b):
        since = s.wait(1)
        worker.release(worker.claim(1))
        owners.append(["owned", worker.head, since, s.now])
    s.operator.call("who", block=1, value={"state": "free", "exit": 0}, owners=owners[: 2 - bad])


def fence_is_listed(s, *causes):
    s.order("fence")
    s.status(incarnations=[2, 1])
    s.machine.call("events", device=0, value=[[s.now - 0.05, 0, cause] for cause in causes])


@story("events-list-fences")
def fence_is_missing(s, bad):
    fence_is_listed(s, *["operator"] * (not bad))


@story("events-give-true-causes")
def blames_silence(s, bad):
    fence_is_listed(s, "silence" if bad else "operator")


@story("events-give-true-causes")
def blames_a_boot(s, bad):
    s.fault("reboot", "host", head=0)
    s.wait(5)
    fence_is_listed(s, "reattached" if bad else "operator")


@story("events-give-true-causes")
def gives_a_later_device_up_to_its_twin(s, bad):
    s.twin(5)
    s.wait(0.5)
    s.machine.call("events", device=0 if bad else 1, value=[[s.now - 0.05, 0, "copied"]])


def scrape(s, free, owned, of_host):
    pool = [["pool_blocks", {"state": "free"}, free], ["pool_blocks", {"state": "owned"}, owned]]
    s.operator.call("scrape", value=[*pool, ["host_blocks", {"host": "host-0", "state": "owned"}, of_host]])


@story("metrics-agree")
def hosts_have_fewer(s, bad):
    scrape(s, 14, 2, 2 - bad)


@story("metrics-add-up")
def leaves_out_a_healthy_device(s, bad):
    s.fault("pause", "device", 2, device=1)
    s.wait(10 * bad)
    scrape(s, 6, 2, 2)


@story("metrics-agree")
def quiet_after_a_kill_in_mid_call(s, bad):
    s.a.records.append({"call": 1, "op": "claim", "start": s.now, "count": 1, "timeout": 3.0})
    s.a.exits = False
    s.fault("kill", "worker", head=0, name="a")
    s.wait(7)
    scrape(s, 14, 2, 2 + bad)


@story("metrics-count-calls")
def counted_twice(s, bad):
    s.a.claim(1)
    s.operator.call("scrape", value=[["worker_claims_total", {"worker": "a"}, 1 + bad]])


@story("metrics-count-calls")
def old_count_with_no_page_under_way(s, bad):
    s.fault("pause", "agent", 4, True, head=0)
    s.operator.call("scrape", takes=3, **({"value": []} if bad else {"error": "TimeoutError"}))
    s.wait(1)
    s.a.claim(1)
    s.operator.call("scrape", value=[["worker_claims_total", {"worker": "a"}, 0]])


@story("metrics-count-calls")
def old_count_from_long_before_a_second_pause(s, bad):
    s.fault("pause", "agent", 4, True, head=0)
    s.operator.call("scrape", takes=3, error="TimeoutError")
    s.wait(1.5)
    s.a.claim(1)
    s.wait(1.7 if bad else 0.2)
    s.fault("pause", "agent", 4, True, head=0)
    s.wait(3)
    s.operator.call("scrape", takes=1, value=[["worker_claims_total", {"worker": "a"}, 0]])


def scribble(s, claim, *runs, **fields):
    """Writes those runs from offset 1001."""
    where = {"claim": claim, "offset": 1001, "first": 2, "count": 1}
    s.a.call(
        "write_bytes", runs=runs, size=sum(size for _, size in runs), buffers=len(runs), **where, **fields
    )


def read_back(s, claim, *runs):
    """Reads those runs from offset 1000."""
    where = {"claim": claim, "offset": 1000, "first": 2, "count": 1}
    s.a.call("read_bytes", runs=runs, size=sum(size for _, size in runs), buffers=1, **where)


@story("zeros-to-the-byte")
def old_byte_beside_a_write(s, bad):
    scribble(s, claim := s.a.claim(1), (7, 10))
    read_back(s, claim, (0, 1), (7, 10), (0, 500), (9 * bad, 1))


@story("writes-to-the-byte")
def last_byte_is_missing(s, bad):
    scribble(s, claim := s.a.claim(1), (7, 10))
    read_back(s, claim, (0, 1), (7, 10 - bad), (0, 5))


@story("interrupted-writes")
def old_byte_under_a_failed_write(s, bad):
    scribble(s, claim := s.a.claim(1), (7, 4))
    scribble(s, claim, (8, 10), error="Unavailable")
    read_back(s, claim, (0, 1), (8, 2), (7, 2), (9 * bad, 6))


@story("writes-to-the-byte")
def failed_write_lands_after_a_later_one(s, bad):
    scribble(s, claim := s.a.claim(1), (8, 10), error="Unavailable")
    scribble(s, claim, (7, 10))
    read_back(s, claim, (0, 1), (7 + bad, 10))


@story("lists-of-buffers")
def buffers_change_places(s, bad):
    scribble(s, claim := s.a.claim(1), (7, 3), (5, 0), (8, 3))
    read_back(s, claim, (0, 1), (7 + bad, 3), (8 - bad, 3))


@story("no-foreign-bytes")
def loads_another_hosts_scribble(s, bad):
    claim = s.a.claim(1)
    s.a.call("write_bytes", claim=claim, offset=0, size=8, first=0, count=1, runs=[[7, 8]], buffers=1)
    s.a.release(claim)
    (s.b if bad else s.a).call("load", block=1, words=[[0x0707]])


@story("waiting-claims-wait")
def refused_without_waiting(s, bad):
    s.a.fail_claim("Refused", "full", wait=True, timeout=0.2, takes=0.01 if bad else 0.2)


def release_together(s, claims, released):
    for claim in claims:
        s.a.release(claim, {0: False, len(claims): True}.get(released), batch=1, released=released)
        s.wait(-0.002)
    s.wait(0.002)


@story("batches-count-releases")
def leaves_a_claim_uncounted(s, bad):
    claims = [s.a.claim(block) for block in (1, 2, 3)]
    s.a.release(claims[0])
    release_together(s, [*claims, s.a.claim(4)], 3 - bad)


@story("batches-count-releases")
def miscounts_and_dies_while_it_records_that(s, bad):
    release_together(s, [s.a.claim(block) for block in (1, 2, 3, 4)], 4 - bad)
    for field in ("end", "value", "released"):
        del s.a.records[-1][field]


@story("batches-count-releases")
def counts_a_fenced_claim(s, bad):
    lost = [s.a.claim(1), s.a.claim(2)]
    s.order("fence")
    s.wait(2)
    release_together(s, [*lost, s.a.claim(3)], 1 + bad)


@story("takes-are-blank")
def released_block_goes_straight_to_the_reserve(s, bad):
    s.a.write(first := s.a.claim(1, op="take"), 7)
    s.a.release(first)
    s.a.read(s.a.claim(1, op="take"), 7 * bad)


@story("takes-are-blank")
def raw_store_from_before_the_last_release(s, bad):
    claim = s.a.claim(1)
    s.a.call("store", block=1, stamp=7)
    s.a.release(claim)
    s.a.read(s.a.claim(1, op="take"), 7 * bad, cell=1)


@story("takes-are-blank")
def raw_store_into_a_reserve(s, bad):
    claim = None if bad else s.a.claim(1, op="take")
    s.a.call("store", block=1, stamp=7)
    s.a.read(claim or s.a.claim(1, op="take"), 7, cell=1)


@story("takes-heed-fences", "one-owner")
def taken_long_after_a_fence(s, bad):
    s.a.read(s.a.claim(2, op="take"))
    s.order("fence")
    rival = s.b.claim(1)
    s.wait(0.1 + 2 * bad)
    s.a.read(s.a.claim(1, op="take"), error="Fenced")
    s.b.release(rival)
    s.a.read(s.a.claim(3, op="take"))
    s.b.claim(1)


@story("one-owner")
def stale_take_still_works(s, bad):
    s.order("fence")
    rival = s.b.claim(1)
    s.a.read(s.a.claim(1, op="take"), **failing("Fenced", not bad))
    s.b.release(rival)
    s.b.claim(1)


@story("idle-reserves-empty")
def idle_reserve_stays(s, bad):
    s.a.call("reserve")
    s.a.call("in_hand", value=4, ceiling=4)
    s.wait(8)
    s.a.call("in_hand", value=int(bad), ceiling=4)


def replace_reserve_during_a_claim(s, lasts=0.5, closes=False, in_hand=8):
    s.a.call("reserve")
    s.a.claim(1)
    s.a.records[-1]["end"] += lasts
    if closes:
        s.a.call("close_reserve")
    s.a.call("reserve")
    s.wait(0.2)
    s.a.call("in_hand", value=in_hand, ceiling=4)
    s.wait(8)
    s.a.call("in_hand", value=0, ceiling=4)


@story("idle-reserves-empty")
def call_keeps_a_dropped_reserve_open(s, bad):
    replace_reserve_during_a_claim(s, lasts=0.1 if bad else 0.5)


@story("idle-reserves-empty")
def call_keeps_no_closed_reserve_open(s, bad):
    replace_reserve_during_a_claim(s, closes=bad)


@story("idle-reserves-empty")
def two_reserves_pass_both_ceilings(s, bad):
    replace_reserve_during_a_claim(s, in_hand=8 + bad)


@story("reserves-stay-small")
def reserve_stays_in_a_full_pool(s, bad):
    for _ in range(20):
        s.wait(0.2)
        s.a.release(s.a.claim(1, op="take"))
        s.a.call("in_hand", value=int(bad), ceiling=4)
        s.status()


@story("reserves-yield")
def reserve_ignores_a_request(s, bad):
    s.a.call("reserve")
    s.wait(1.5)
    s.operator.call("ask_by_size", to=0, blocks=4, lifetime=3.0)
    for look in range(14):
        s.wait(0.2)
        s.a.call("in_hand", value=4 * (bad or look < 9), ceiling=4)


@story("reserves-yield")
def reserve_stays_above_the_share(s, bad):
    for look in range(14):
        s.a.release(s.a.claim(1, op="take"))
        s.a.hear(amount=5, shortage=True)
        s.wait(0.2)
        s.a.call("in_hand", value=4 * (bad or look < 9), ceiling=4)


def watch_for(s, steps, step=1, **fields):
    for _ in range(steps):
        s.wait(step)
        s.status(**fields)


@story("swept-amid-reboots")
def never_swept_in_a_storm(s, bad):
    since = s.now
    watch_for(s, 12, workers={"a": 1} if bad else {})
    s.machine.call("storm", since=since)


@story("shutdown-frees-blocks")
def grace_outlives_the_workers(s, bad):
    s.fault("shutdown", "host", 13, meanwhile=True, head=0)
    watch_for(s, 12, blocks=int(bad))


@story("shutdown-frees-blocks")
def offers_put_off_a_shutdown_for_good(s, bad):
    s.fault("shutdown", "host", 73, meanwhile=True, head=0)
    watch_for(s, 60, offered=1)
    watch_for(s, 12, offered=int(bad))


@story("shutdown-frees-blocks")
def an_offer_keeps_no_claim_of_a_dead_worker(s, bad):
    s.fault("shutdown", "host", 13, meanwhile=True, head=0)
    watch_for(s, 12, blocks=int(bad), offered=1)


@story("shutdown-frees-blocks")
def a_late_offer_excuses_no_shutdown(s, bad):
    s.fault("shutdown", "host", 30, meanwhile=True, head=0)
    watch_for(s, 12 if bad else 4, blocks=1)
    watch_for(s, 3, blocks=1, offered=1)
    watch_for(s, 12, blocks=0)


@story("silence-is-bounded")
def dead_host_hides_among_stalls(s, bad):
    s.fault("kill", "agent", 40, meanwhile=True, head=0)
    s.wait(36)
    s.status(state="live" if bad else "fenced")


@story("grace-outlasts-a-device")
def stopped_while_a_device_is_paused(s, bad):
    s.a.call("connect")
    claim = s.a.claim(1)
    s.fault("pause", "device", 1, meanwhile=True, device=0)
    s.fault("stop", "agent", 8, head=0)
    s.a.read(claim, **failing("Fenced", bad))


@story("shown-bans-are-true")
def writes_to_a_device_that_missed_the_ban(s, bad):
    claim = s.a.claim(9)
    s.order("ban", complete=False)
    s.status(pool={"unreachable": [1]}, state="banned", in_doubt=not bad)
    s.a.write(claim, 7)


@story("log-outlives-memory")
def power_loss_takes_the_whole_log(s, bad):
    s.a.load(1, error="NotOwner")
    s.wait(1.5)
    s.fault("power-loss", "device", device=0)
    s.machine.call("log", device=0, value=[] if bad else [["t1", 0, "load", 1]])


@story("events-list-lost-memory")
def loss_of_memory_is_missing(s, bad):
    s.fault("wipe", "device", device=0)
    s.machine.call("losses", device=0, value=[] if bad else [s.now - 0.05])


def health(s, *kinds):
    problems = [{"kind": kind} for kind in kinds]
    s.operator.call("health", value={"exit": int(bool(kinds)), "healthy": not kinds, "problems": problems})


@story("health-names-outages")
def stalled_manager_goes_unnamed(s, bad):
    s.fault("pause", "manager", 9, meanwhile=True, index=0)
    s.wait(5)
    health(s, "pool-full" if bad else "manager-stalled")


@story("health-raises-no-false-alarm")
def alarm_in_a_calm(s, bad):
    s.wait(6)
    health(s, "host-stalled" if bad else "backing-short")


def drain_device(s):
    s.order("drain", head=None, device=1)


@story("drained-device-grants-nothing")
def claim_on_a_drained_device(s, bad):
    drain_device(s)
    s.a.claim(9 if bad else 1)


@story("device-drain-asks")
def holder_is_not_asked(s, bad):
    claim = s.a.claim(9)
    drain_device(s)
    if not bad:
        s.a.hear(claim, 9)
    s.wait(3)
    s.a.read(claim)


@story("device-drain-waits")
def drained_with_a_claim_on_it(s, bad):
    claim = s.a.claim(9)
    s.machine.call("device_drain", device=1, value=int(not bad))
    s.a.read(claim)


@story("retiring-costs-nothing")
def removal_costs_another_devices_claim(s, bad):
    claim = s.a.claim(1)
    s.fault("remove", "device", device=1)
    s.a.read(claim, **failing("Fenced", bad))


@story("removed-device-is-gone")
def holder_waits_for_a_removed_device(s, bad):
    claim = s.a.claim(9)
    s.fault("remove", "device", device=1)
    s.wait(2)
    s.a.read(claim, timeout=0.2, error="Unavailable" if bad else "Fenced")


@story("rotation-costs-nothing")
def rotation_fences(s, bad):
    claim = s.a.claim(1)
    s.order("rotate", head=None)
    s.a.read(claim, **failing("Fenced", bad))


@story("old-keys-admit-nobody")
def old_key_gets_a_status(s, bad):
    s.order("rotate", head=None)
    s.machine.call("old_status", value=int(not bad))


@story("values-outlive-the-keeper")
def restart_empties_the_cache(s, bad):
    s.a.call("look", value=True)
    s.fault("stop", "keeper", head=0)
    s.wait(2.5)
    s.a.call("look", value=not bad)


@story("values-outlive-the-keeper")
def restart_empties_the_cache_of_a_slow_user(s, bad):
    s.a.call("look", value=True)
    s.wait(2)
    s.fault("stop", "keeper", head=0)
    s.wait(4)
    s.a.call("look", value=not bad)


@story("fair-shares")
def newcomer_starves(s, bad):
    s.b.call("hoard", takes=0, since=s.now, held=0)
    s.wait(3.5)
    s.b.call("hoard", since=s.now - 3.5, held=8 - bad)
    s.wait(0.1)
    s.b.call("hoard", since=s.now, held=8)


@story("waiting-claims-get-room")
def newcomer_waits_in_vain(s, bad):
    s.b.call("hoard", since=s.now, held=0)
    s.b.fail_claim("Refused", "full", wait=True, timeout=0.9, takes=0.9) if bad else s.b.claim(1, wait=True)
    s.wait(0.1)
    s.b.call("hoard", since=s.now, held=8)


@story("shortages-are-true")
def asked_while_there_is_room(s, bad):
    s.b.fail_claim("Refused", "full")
    s.wait(0.2 + 5 * bad)
    s.a.hear(amount=1, shortage=True)


@story("only-the-rich-are-asked")
def asked_within_its_share(s, bad):
    s.a.call("hoard", since=s.now, held=0)
    watch_for(s, 5, workers={"a": 7 if bad else 12})
    s.b.fail_claim("Refused", "full", count=9)
    s.a.hear(amount=1, shortage=True)
    s.wait(0.1)
    s.a.call("hoard", since=s.now, held=8)


@story("last-blocks-granted")
def room_is_kept_from_a_host_within_its_share(s, bad):
    fill_but_for(s, 9)
    watch_for(s, 2, workers={"a": 15})
    rich, poor = s.a, s.b
    (rich if bad else poor).fail_claim("Refused", "full", count=2)
    s.wait(0.1)
    (poor if bad else rich).fail_claim("Refused", "full")


def refused_after_a_run_waited(s, ago, *free):
    fill_but_for(s, *free)
    s.b.fail_claim("Refused", "full", count=4, contiguous=True, wait=True, timeout=0.2, takes=0.2)
    s.wait(ago)
    s.b.fail_claim("Refused", "full")


@story("last-blocks-granted", "refusals-have-grounds")
def place_is_kept_for_too_long(s, bad):
    refused_after_a_run_waited(s, 2.1 if bad else 1.9, 9)


@story("last-blocks-granted")
def no_manager_kept_a_place(s, bad):
    refused_after_a_run_waited(s, 0.5, 9)
    for device in (0, 1):
        s.machine.call("places", device=device, value=[] if bad else [s.now - 0.5])


@pytest.mark.parametrize("bad", [False, True])
def test_only_one_place_may_be_kept(monkeypatch, bad):
    monkeypatch.setattr("check_brim.GROUP", 4)  # a story's devices are smaller than a real group
    s = Story()
    refused_after_a_run_waited(s, 0.5, 9, 11 + bad)
    assert bool(judge(s.history())["last-blocks-granted"].violations) == bad


@pytest.mark.parametrize("bad", [False, True])
def test_one_more_place_may_be_kept_for_another_workers_run(monkeypatch, bad):
    monkeypatch.setattr("check_brim.GROUP", 4)
    s = Story()
    fill_but_for(s, 9, 12)
    for waiter in (s.b, s.b if bad else s.a):
        waiter.fail_claim("Refused", "full", count=4, contiguous=True, wait=True, timeout=0.2, takes=0.2)
    s.wait(0.5)
    s.b.fail_claim("Refused", "full")
    assert bool(judge(s.history())["last-blocks-granted"].violations) == bad


def test_one_place_that_was_seen_counts_once_for_two_waiters(monkeypatch):
    monkeypatch.setattr("check_brim.GROUP", 4)
    s = Story()
    fill_but_for(s, 9, 12)
    for waiter in (s.b, s.a):
        waiter.fail_claim("Refused", "full", count=4, contiguous=True, wait=True, timeout=0.2, takes=0.2)
    s.wait(0.5)
    s.b.fail_claim("Refused", "full")
    for device in (0, 1):
        s.machine.call("seen-places", device=device, value=[[s.now - 5, s.now, [0, device]]])
    assert judge(s.history())["last-blocks-granted"].violations


@pytest.mark.parametrize(("place", "bad"), [([0, 1], False), (None, False), ([1, 1], True), ([0, 0], True)])
def test_only_the_place_that_was_seen_is_kept(monkeypatch, place, bad):
    monkeypatch.setattr("check_brim.GROUP", 4)
    s = Story()
    refused_after_a_run_waited(s, 0.5, 9)
    s.machine.call("seen-places", device=1, value=[[s.now - 5, s.now, place]])
    assert bool(judge(s.history())["last-blocks-granted"].violations) == bad


@story("last-blocks-granted")
def place_is_kept_for_a_run_that_was_retried_too_late(s, bad):
    fill_but_for(s, 9, 14)
    for pause in (0, 1.1 if bad else 0.9):
        s.wait(pause)
        s.b.fail_claim("Refused", "fragmented", count=2, contiguous=True)
    s.b.fail_claim("Refused", "full")


def refused_within_its_share(s, rival_has):
    s.wait(0.1)
    s.b.fail_claim("Refused", "full")
    s.status(workers={"a": rival_has})
    s.operator.records[-1]["value"]["hosts"][1]["blocks"] = 1


def keep_asking(s, pause=0.0):
    fill_but_for(s, 9)
    for step in range(45):
        s.wait(0.1 + pause * (step == 20))
        s.status()
        s.a.fail_claim("Refused", "full", count=2)


@story("last-blocks-granted")
def yields_to_a_rival_that_paused(s, bad):
    keep_asking(s, pause=0.21 if bad else 0.19)
    refused_within_its_share(s, rival_has=7)


@story("last-blocks-granted")
def yields_to_a_rival_that_has_an_even_share(s, bad):
    keep_asking(s)
    refused_within_its_share(s, rival_has=7 + bad)


@story("last-blocks-granted")
def yields_to_a_claim_that_hardly_waited(s, bad):
    fill_but_for(s, 9)
    watch_for(s, 2)
    waited = 0.24 if bad else 0.26
    s.a.fail_claim("Refused", "full", count=2, wait=True, timeout=waited, takes=waited)
    refused_within_its_share(s, rival_has=7)


@story("quota-parts-move")
def refused_under_an_unused_quota(s, bad):
    s.a.call("tenant")
    s.order("quota", blocks=6)
    s.a.fail_claim("Refused", "quota", count=5) if bad else s.a.claim(*range(5))


@story("fitting-claim-granted")
def full_though_the_devices_together_have_room(s, bad):
    take_census(s, *range(1, 8), refuse=9, reason="full" if bad else "fragmented")


@story("no-crash")
def crashes_long_before_a_reboot(s, bad):
    s.a.claim(1)
    s.a.exits = False
    s.wait(0.3 + 5 * bad)
    s.fault("reboot", "host", head=0)


@story("claims-never-hang")
def waits_under_a_quota_for_a_manager_that_is_out(s, bad):
    s.order("quota", blocks=6)
    s.fault("pause", "manager", 4, meanwhile=True, index=0)
    s.a.fail_claim("Refused", "quota", count=5, takes=0.9 + 0.2 * bad)


@story("last-blocks-granted", "refusals-have-grounds")
def room_is_kept_with_no_manager(s, bad):
    fill_but_for(s, 9)
    if bad:
        s.fault("kill", "manager", 5, meanwhile=True, index=0)
    watch_for(s, 2, workers={"a": 15})
    s.b.fail_claim("Refused", "full", count=2)
    s.wait(0.1)
    s.a.fail_claim("Refused", "full")


@story("last-blocks-granted", "refusals-have-grounds")
def more_is_kept_than_the_poor_host_wants(s, bad):
    fill_but_for(s, *range(9, 15))
    for _ in range(8):  # claims that timed out, and so may have found no room
        s.b.fail_claim("Unavailable", timeout=0.001)
        watch_for(s, 1, workers={"a": 10}, step=0.25)
    s.a.fail_claim("Refused", "full", count=2 - bad)


@story("release-once")
def released_after_a_give_that_was_fenced(s, bad):
    claim = s.a.claim(1)
    s.fault("pause", "agent", 5, head=0)
    s.a.give(claim, 1, error="Fenced")
    s.a.release(claim, bad)


def give_in_haste(s, timeout=0.001):
    claim = s.a.claim(1)
    s.a.give(claim, 1, timeout=timeout, error="Unavailable", message="timed out during a hand-over")
    s.wait(0.2)
    return claim


@story("refused-give-keeps")
def left_open_with_time_to_spare(s, bad):
    s.a.give(s.a.claim(2), 1, error="Unavailable", message="the claim stays with the giver")
    s.a.release(give_in_haste(s, 0.1 if bad else 0.01))


@story("refused-give-keeps")
def left_open_by_the_givers_own_pause(s, bad):
    s.a.give(s.a.claim(2), 1, error="Unavailable", message="the claim stays with the giver")
    claim = s.a.claim(1)
    s.a.stall(s.now + 0.1, s.now + (0.11 if bad else 1.5))
    s.a.give(claim, 1, takes=1.6, timeout=1, error="Unavailable", message="timed out during a hand-over")
    s.a.release(claim)


@story("open-gives-resolve")
def neither_kept_nor_offered(s, bad):
    s.a.release(give_in_haste(s), not bad)
    s.b.call("accept", takes=1, tag="gift", error="Unavailable")


@story("hand-over-whole")
def both_kept_and_offered(s, bad):
    s.a.release(give_in_haste(s), bad)
    s.b.accept("gift", 1)


@story("victims-die-at-once")
def victim_of_a_refused_insert_lives_on(s, bad):
    victim = s.a.claim(1)
    s.a.insert(victims=[victim, None])
    s.a.read(victim, **failing("NotOwner", not bad))


@story("victims-die-at-once", "release-once")
def victim_is_released(s, bad):
    victim = s.a.claim(1)
    s.a.insert(2, victims=[victim])
    s.a.release(victim, bad)


@story("renewed-blocks-are-blank")
def victim_keeps_its_contents(s, bad):
    victim = s.a.claim(1)
    s.a.write(victim, 7)
    s.a.read(s.a.insert(1, victims=[victim]), 7 * bad)


@story("renewed-blocks-are-blank")
def dropped_block_keeps_its_contents(s, bad):
    s.a.write(claim := s.a.claim(1), 7)
    s.a.call("drop", claim=claim)
    s.a.read(s.a.claim(1), 7 * bad)


@story("claims-have-own-generations")
def renewal_is_not_a_new_owner(s, bad):
    moments, victims = [s.now], []
    for _ in range(2):
        victims = [s.a.insert(1, victims=victims)]
        s.wait(0.1)
        s.a.read(victims[0])
        moments.append(s.wait(0.001))
    owners = [["owned", 0, *pair] for pair in itertools.pairwise(moments[:: 1 + bad])]
    s.operator.call("who", block=1, value={"state": "free", "exit": 0}, owners=owners)


def start_caching(s, *workers):
    for worker in workers:
        worker.call("demand", grows=True, habit="answers")


@story("evicting-inserts-are-granted")
def refused_with_victims_to_spare(s, bad):
    start_caching(s, s.a)
    s.a.insert(2, victims=[s.a.claim(1)])
    s.a.insert(victims=[None])
    others = s.a.claim(*range(8, 9 + bad))
    s.a.insert(count=2)
    s.a.read(others)


@story("evicting-inserts-are-granted")
def another_thread_needs_the_victim(s, bad):
    start_caching(s, s.a)
    s.a.insert(2, victims=[s.a.claim(1)])
    other = s.a.claim(8)
    s.a.insert()
    refusal = s.a.records[-1]
    s.a.claim(9)
    if not bad:
        s.a.records[-1]["start"] = refusal["start"]
    s.a.read(other)


@story("evicting-inserts-are-granted")
def refused_after_evicting_enough(s, bad):
    start_caching(s, s.a)
    s.a.insert(2, victims=[s.a.claim(1)])
    s.a.insert(count=2, victims=[s.a.claim(*range(8, 9 + bad))])


@story("evicting-inserts-are-granted")
def refused_once_its_time_is_up(s, bad):
    start_caching(s, s.a)
    s.a.insert(2, victims=[s.a.claim(1)])
    other = s.a.claim(8)
    s.a.insert(takes=0.03, timeout=0.02 if bad else 0.01)
    s.a.read(other)


@story("evictions-are-needed")
def evicts_in_an_empty_pool(s, bad):
    start_caching(s, s.a)
    watch_for(s, 2, free=8)
    claim = s.a.claim(1)
    for _ in range(60):
        if not bad:
            s.a.release(claim)
        claim = s.a.insert(1, victims=[claim] * bad)
    watch_for(s, 1, free=8)


@story("drops-make-room")
def dropped_blocks_go_to_others(s, bad):
    for _ in range(1000):
        s.a.fail_claim("Refused", "full", follows_drop=True) if bad else s.a.release(
            s.a.claim(1, follows_drop=True)
        )


@story("drops-make-room")
def dropped_claims_were_lost(s, bad):
    def drop_in_vain(claims):
        for claim in claims:
            s.a.call("drop", claim=claim)
            s.a.fail_claim("Refused", "full", follows_drop=True)

    claims = [s.a.claim(1) for _ in range(1000)]
    if not bad:
        s.order("fence")
    s.wait(10)
    drop_in_vain(claims)
    for _ in range(1000):
        s.a.release(s.a.claim(1))
        s.a.release(s.a.claim(1, follows_drop=True))


@story("takes-spare-late-claims")
def take_empties_a_silent_device(s, bad):
    victims = [s.a.claim(block) for block in range(4 + bad)]
    s.fault("pause", "device", 2, meanwhile=True, device=0)
    s.wait(0.5)
    s.a.insert(9, victims=victims, late=True)


@story("outages-cost-few-victims")
def restart_empties_a_cache(s, bad):
    start_caching(s, s.a)
    victims = [s.a.claim(block % 8) for block in range(34 + bad)]
    s.wait(5)
    s.fault("kill", "device", 0.4, meanwhile=True, device=0)
    s.a.insert(9, victims=victims)


@story("short-stalls-cost-no-answer")
def refused_in_a_short_stall(s, bad):
    start_caching(s, s.a)
    victim = s.a.claim(1)
    s.wait(5)
    s.fault("pause", "device", 0.2, meanwhile=True, device=0)
    s.a.insert(*[2] * (not bad), victims=[victim], timeout=3)


@story("late-is-true")
def overdue_device_is_not_late(s, bad):
    claim = s.a.claim(1)
    s.fault("pause", "device", 2, meanwhile=True, device=0)
    s.wait(0.5)
    s.a.read(claim, takes=0.2, timeout=0.2, error="Unavailable")
    s.a.call("late", claim=claim, value=not bad)


def pause_after(s, faults, length):
    for fault in faults:
        s.fault(fault, "device", length, device=0)
        s.wait(0.8 - length)
    s.fault("pause", "device", 2, meanwhile=True, device=0)
    s.wait(0.2)


def overdue_after(s, faults, late, length=0.4):
    claim = s.a.claim(1)
    pause_after(s, faults, length)
    for value in late:
        s.a.read(claim, takes=0.2, timeout=0.2, error="Unavailable")
        s.a.call("late", claim=claim, value=value)


@story("late-is-true")
def one_slow_reply_is_no_slow_link(s, bad):
    overdue_after(s, ["pause"] * (1 if bad else 2), [False, False, True])


@story("late-is-true")
def restarts_are_no_slow_link(s, bad):
    overdue_after(s, ["stop" if bad else "pause"] * 2, [False, False, True])


@story("late-is-true")
def two_blips_are_no_slow_link(s, bad):
    overdue_after(s, ["pause"] * 2, [False, False, True], 0.034 if bad else 0.4)


@story("late-is-true")
def slow_link_is_late_in_half_a_second(s, bad):
    overdue_after(s, ["pause"] * 2, [False, False, not bad])


@story("late-is-true")
def always_late(s, bad):
    claim = s.a.claim(1)
    for _ in range(50):
        s.a.read(claim)
        s.a.call("late", claim=claim, value=bad)


@story("inserts-pass-silent-devices")
def insert_waits_out_the_silence(s, bad):
    start_caching(s, s.a)
    victim = s.a.claim(9)
    s.fault("pause", "device", 2, meanwhile=True, device=0)
    s.wait(0.2)
    s.a.insert(9, victims=[victim], takes=0.5 if bad else 0.06)


@story("inserts-pass-silent-devices")
def insert_waits_longer_only_on_a_slow_link(s, bad):
    start_caching(s, s.a)
    victim = s.a.claim(9)
    pause_after(s, ["pause"] * 2, 0.034 if bad else 0.4)
    s.a.insert(9, victims=[victim], takes=0.5)


@story("takes-need-an-answer")
def take_from_a_device_that_is_long_silent(s, bad):
    s.fault("pause", "device", 3, meanwhile=True, device=0)
    s.wait(1.5)
    s.a.claim(1 if bad else 9, op="take")


@story("drains-stop-takes")
def take_from_a_drained_device(s, bad):
    drain_device(s)
    s.a.claim(10, op="take")
    s.wait(1.1)
    s.a.claim(9 if bad else 1, op="take")


@story("silence-stops-takes")
def wakes_and_takes_from_before(s, bad):
    s.fault("pause", "host", 5, meanwhile=True, head=0)
    s.wait(2.9)
    s.status()
    s.wait(0.2)
    s.status(state="fenced", last_fence="silence")
    s.wait(2)
    s.a.read(s.a.claim(1, op="take"), **failing("Fenced", bad))


@story("batched-accesses-are-right")
def items_are_swapped(s, bad):
    claims = s.a.claim(1), s.a.claim(9)
    for claim, stamp in zip(claims, (7, 8), strict=True):
        s.a.write(claim, stamp, batch=1)
    s.a.read(claims[0], 7 + bad)


@story("batched-accesses-fail-alone")
def silent_device_fails_the_whole_batch(s, bad):
    claims = s.a.claim(1), s.a.claim(9)
    s.fault("pause", "device", 2, meanwhile=True, device=0)
    s.a.read(claims[0], timeout=0.2, batch=1, error="Unavailable")
    s.a.read(claims[1], timeout=0.2, batch=1, **failing("Unavailable", bad))


def compete(s, held, asked=0):
    """Both hosts of a pool of 1,000 blocks keep inserting, and `a` holds that many."""
    start_caching(s, s.a, s.b)
    for _ in range(70):
        s.wait(0.2)
        for worker in (s.a, s.b):
            worker.fail_claim("Refused", "full", count=10)
        if asked:
            s.a.hear(amount=asked, shortage=True)
        s.status(workers={"a": held})
        s.operator.records[-1]["value"]["hosts"][1]["blocks"] = 1000 - held
    for status in (each["value"] for each in s.operator.records if each.get("op") == "status"):
        status |= {"total": 1000, "free": 1000 - status["owned"], "devices": [{"id": "x", "total": 500}] * 2}


@story("hosts-hold-their-due")
def one_host_stays_poor(s, bad):
    compete(s, 400 if bad else 430)


@story("dues-are-not-asked-for")
def asked_for_a_fifth_of_its_share(s, bad):
    compete(s, 500, 100 if bad else 50)


def clone(s):
    s.fault("clone", "host", 9, True, head=0, names=["clone"], leaves=s.now + 6)
    worker = s.process("clone", "worker", 0)
    worker.call("connect")
    return worker


@story("clones-share-no-block")
def both_take_one_cas_for_their_own(s, bad):
    other = clone(s)
    s.a.read(claim := s.a.claim(1))
    other.release(other.claim(2 - bad))
    s.a.release(claim)


@story("clones-share-no-block")
def reads_the_clones_bytes(s, bad):
    other = clone(s)
    other.write(other.claim(2), 7)
    s.a.read(s.a.claim(1), 7 * bad)


@story("clones-are-found")
def both_stay_in_the_pool(s, bad):
    other = clone(s)
    claims = s.a.claim(1), other.claim(2)
    s.wait(4)
    s.a.read(claims[0])
    other.read(claims[1], **failing("Fenced", not bad))


@story("clones-are-found")
def clone_goes_unnamed(s, bad):
    clone(s)
    s.wait(4)
    s.machine.call("clone_health", value={"problems": [] if bad else [{"kind": "host-copied"}]})


@story("rollbacks-fence-holders")
def device_carries_on_as_the_old_one(s, bad):
    claim = s.a.claim(1)
    s.fault("rollback", "device", device=0)
    s.a.read(claim, error="NotOwner" if bad else "Fenced")


@story("totals-add-up")
def draining_device_leaves_out_held_blocks(s, bad):
    drain_device(s)
    devices = [{"id": "x", "total": 8, "free": 8}, {"id": "x", "total": 8, "free": 6, "state": "draining"}]
    s.status(pool={"devices": devices, "free": 8, "owned": 2 - bad, "total": 10 - bad})


@story("metrics-add-up")
def leaves_out_more_than_the_draining_device(s, bad):
    drain_device(s)
    scrape(s, 6 - bad, 2, 2)


@story("metrics-add-up")
def leaves_out_what_is_held_on_the_draining_device(s, bad):
    drain_device(s)
    s.wait(4)
    scrape(s, 11 - bad, 2, 2)
    device = {"id": "x", "total": 8, "free": 3}
    s.status(pool={"devices": [device, device | {"state": "draining"}], "total": 13, "free": 13})


@story("health-raises-no-false-alarm")
def alarm_for_a_full_pool(s, bad):
    s.wait(6)
    health(s, *["pool-full"] * bad)


@story("last-blocks-granted")
def late_is_taken_for_full(s, bad):
    fill_but_for(s, 9)
    s.b.fail_claim("Refused", "full", count=2)
    s.fault("pause", "device", 2, meanwhile=True, device=1)
    s.b.fail_claim("Refused", "full", takes=0.05 if bad else 0.5)


@story("health-raises-no-false-alarm")
def names_another_device_as_rolled_back(s, bad):
    s.fault("rollback", "device", device=0)
    s.wait(6)
    notice = {"kind": "not-ready", "subject": f"Device {int(bad)}", "next": "Never restore a snapshot."}
    s.operator.call("health", value={"exit": 1, "healthy": False, "problems": [notice]})


def tell(function, bad, skew=0.0):
    made_up = Story()
    function(made_up, bad)
    history = made_up.history(skew)
    outcomes = judge(history)
    print(report(history, outcomes))
    return outcomes


def broken(outcomes):
    return [name for name, outcome in outcomes.items() if outcome.violations]


@pytest.mark.parametrize(("name", "function"), STORIES)
def test_the_good_telling_passes_and_the_bad_one_is_caught(name, function):
    good = tell(function, bad=False)
    assert good[name].exercised
    assert not broken(good)
    assert name in broken(tell(function, bad=True))


def test_every_promise_has_a_story_and_is_in_the_docs(pytestconfig):
    assert {each.values[0] for each in STORIES} == set(all_promises())
    page = (pytestconfig.rootpath / "tests/history/promises.md").read_text()
    assert not [name for name in all_promises() if f"`{name}`" not in page]


@pytest.mark.parametrize(("overlap", "caught"), [(0.05, False), (0.5, True)])
def test_an_overlap_counts_only_if_skew_cannot_explain_it(overlap, caught):
    def overlapping(s, _):
        first = s.a.claim(1)
        s.wait(1)
        second = s.b.claim(1)
        s.wait(overlap)
        s.a.release(first)
        s.wait(1)
        s.b.release(second)

    assert broken(tell(overlapping, bad=True, skew=0.1)) == ["one-owner"] * caught


@pytest.mark.parametrize(
    ("line", "complaint"),
    [
        ('{"kind": "melt", "target": "device"}', "no fault has that target and kind"),
        ('{"kind": "wipe", "target": "device", "start": 1, "end": 2}', "lacks device"),
        ("wipe device 0", "line 1"),
        ("", "no tape has a status"),
    ],
)
def test_bad_input_is_named(tmp_path, line, complaint):
    (tmp_path / "faults.jsonl").write_text(line)
    with pytest.raises(BadInput, match=complaint):
        load([tmp_path])


def test_the_sample_tape_opens(pytestconfig):
    history = load([pytestconfig.rootpath / "docs" / "formats"])
    assert [status.value["total"] for status in history.statuses] == [64]
    assert history.processes[0].stalls == [(1799109350.11, 1799109350.3)]


def test_stalled_cases_count_only_if_none_of_them_failed():
    assert unless_excused([(None, False), (None, True)]) == [None, None]
    assert unless_excused([("broken", False), (None, True), ("excused", True)]) == ["broken"]
