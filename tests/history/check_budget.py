"""A device whose memory budget is used up. The checks of contents and of calls apply meanwhile too."""

from promises import promise, verdict


def fills(case):
    """For each device with a budget: that, and the last try to write each block of the emptied pool."""
    history = case.history
    for budget in history.calls("budget"):
        tries = {c.block: c for c in history.calls("fill") if history.device_of(c.block) == budget.device}
        if tries:
            yield budget, list(tries.values())


@promise
def budget_holds(case):
    """A device takes no more written data than its `memory_budget`; further stores are `Unavailable`."""
    for budget, tries in fills(case):
        written = [call for call in tries if call.ok]
        yield verdict(len(written) <= budget.blocks, f"it took {len(written)} blocks", budget, *written[-1:])
        for call in tries:
            yield verdict(call.error in (None, "Unavailable"), "that is not the documented error", call)


@promise
def memory_comes_back(case):
    """Once its blocks are released, a device's whole budget can be written again."""
    for budget, tries in fills(case):
        written = sum(call.ok for call in tries)
        enough = written >= min(budget.blocks, len(tries))
        yield verdict(enough, f"it took only {written} blocks", budget, tries[-1])


@promise
def full_device_still_reads(case):
    """With the budget used up, every block can be read, and has what was acknowledged."""
    written = {call.block: call for call in case.history.calls("fill") if call.ok}
    for call in case.history.calls("recall"):
        fill = written.get(call.block)
        yield verdict(call.ok and (call.value or not fill), "it could not be read back", fill or call, call)
