"""Bans and quotas."""

from check_fencing import is_hit, outlived
from history import WIPES, host_in
from promises import promise, verdict
from spans import Spans


def is_within(setting, call):
    return setting.since < call.earliest and call.latest < setting.end


def follows_wipe(history, setting, call):
    wipes = history.select("device", WIPES)
    return any(setting.since < wipe.start and wipe.end < call.earliest for wipe in wipes)


def judge_bans(case, wiped):
    history = case.history
    for head in history.heads:
        calls = [call for call in history.calls("claim", "accept", "load", "store") if call.head == head]
        for ban in case.excuses.bans(head):
            for call in calls + history.statuses:
                if is_within(ban, call) and follows_wipe(history, ban, call) == wiped:
                    is_in = (
                        host_in(call, head)["state"] in ("live", "partial")
                        if call.op == "status"
                        else call.ok
                    )
                    yield verdict(not is_in, f"head {head} was in the pool while banned", ban.fault, call)


@promise
def ban_holds(case):
    """A banned host gets no block, reaches none, and is not live."""
    return judge_bans(case, wiped=False)


@promise
def ban_outlives_wipe(case):
    """A device with new memory keeps a banned host out."""
    return judge_bans(case, wiped=True)


def judge_quotas(case, wiped):
    history = case.history
    for head in history.heads:
        for quota in case.excuses.quotas(head):
            claims = [c for c in history.claims if c.head == head and c.last_proof.latest > quota.since]
            claims = [claim for claim in claims if claim.grant.earliest < quota.end]
            for claim in claims:
                grant = claim.grant
                if (
                    grant.op != "claim"
                    or not is_within(quota, grant)
                    or follows_wipe(history, quota, grant) != wiped
                ):
                    continue
                beside = [c for c in claims if c.grant.latest < grant.earliest]
                held = [c.grant for c in beside for block in c.blocks if c.held_until(block) > grant.latest]
                what = f"it then held {len(held) + grant.count} blocks"
                yield verdict(len(held) + grant.count <= quota.fault.blocks, what, quota.fault, grant, *held)


@promise
def quota_holds(case):
    """No claim takes a host past its quota."""
    return judge_quotas(case, wiped=False)


@promise
def quota_outlives_wipe(case):
    """A device with new memory enforces the quota."""
    return judge_quotas(case, wiped=True)


@promise
def quota_takes_nothing(case):
    """Lowering a quota takes no claim away."""
    return outlived(case, case.history.select("policy", "quota"), is_hit)


@promise
def true_refusals(case):
    """`quota` is a reason only under a quota, and `fragmented` only if a run or one device can lack room."""
    limited = {h: Spans((q.start, q.gone) for q in case.excuses.quotas(h)) for h in case.history.heads}
    for call in case.history.calls("claim", "take"):
        if call.error == "Refused":
            one_device = call.count > 1 and len(case.history.devices) > 1
            reasons = {"full": True, "fragmented": call.contiguous or one_device}
            reasons["quota"] = limited[call.head].touches(call.earliest, call.latest)
            yield verdict(reasons.get(call.detail), "the reason cannot be true", call)
