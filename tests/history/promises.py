"""The list of promises. Each check yields one verdict for each time that its promise was put to the test."""

import importlib
from collections import namedtuple
from functools import cached_property

from excuses import Excuses

Promise = namedtuple("Promise", "name text check")
Violation = namedtuple("Violation", "what evidence")
Outcome = namedtuple("Outcome", "exercised violations")

PROMISES = {}
# The usual load and faults exercise the first list. The rest need the scenarios' faults and calls.
BASIC_TOPICS = ("ownership", "contents", "fencing", "recovery", "offers", "requests", "policy", "calls")
BASIC_TOPICS += ("bytes", "batches", "reserves")
QUICK_TOPICS = (*BASIC_TOPICS, "inserts", "copies")
TOPICS = (*BASIC_TOPICS, "membership", "silence", "quotas", "placed_offers", "cancelling", "budget", "brim")
TOPICS += ("tenants", "reports", "outages", "upkeep", "shares", "inserts", "copies", "brief_outages")


def promise(check):
    """The function's name and the first line of its docstring name and state the promise."""
    name = check.__name__.replace("_", "-")
    PROMISES[name] = Promise(name, check.__doc__.splitlines()[0], check)
    return check


def verdict(held, what, *evidence):
    return None if held else Violation(what, evidence)


def unless_excused(cases):
    """Takes each verdict with whether a stall excuses it. Those count as tests only if none needed that."""
    cases = list(cases)
    needed = any(found for found, stalled in cases if stalled)
    return [found for found, stalled in cases if not (stalled and needed)]


class Case:
    """A history, and what several checks derive from it."""

    def __init__(self, history):
        self.history = history
        self.derived = {}

    @cached_property
    def excuses(self):
        return Excuses(self.history)

    def derive(self, function):
        if function not in self.derived:
            self.derived[function] = function(self)
        return self.derived[function]


def all_promises(topics=TOPICS):
    modules = [importlib.import_module(f"check_{topic}").__name__ for topic in topics]
    return {
        name: each for module in modules for name, each in PROMISES.items() if each.check.__module__ == module
    }


def judge(history, topics=TOPICS):
    case = Case(history)
    outcomes = {}
    for name, each in all_promises(topics).items():
        verdicts = list(each.check(case))
        outcomes[name] = Outcome(len(verdicts), [violation for violation in verdicts if violation])
    return outcomes


def leniency(history):
    """How much of the time under load was excused. Near 100%, a pass says little about losses or delays."""
    excuses = Excuses(history)
    start = history.statuses[0].start
    end = max([start + 1, *(fault.end for fault in history.faults)])
    fenceable = [excuses.may_fence(head).measure(start, end) for head in history.heads]
    shares = excuses.stalls().measure(start, end), sum(fenceable) / len(fenceable)
    lives = [(each, each.calls[0].start, each.last_seen) for each in history.processes if each.calls]
    stalled = sum(excuses.stalls(each).measure(*life) for each, *life in lives if each.role == "worker")
    lived = sum(last - first for each, first, last in lives if each.role == "worker")
    text = "Under faults, machines stalled {:.0%} of the time, and a host could rightly be fenced {:.0%}."
    text += " Workers were stalled or paused for {:.0%} of their lives."
    return text.format(*(seconds / (end - start) for seconds in shares), stalled / max(lived, 1))


def report(history, outcomes, most=3):
    lines = [f"{'promise':30}{'exercised':>10}{'violated':>10}"]
    for name, (exercised, violations) in outcomes.items():
        lines.append(f"{name:30}{exercised:10}{len(violations):10}  {PROMISES[name].text}")
    calls = sum(len(process.calls) for process in history.processes)
    lines.append(f"{calls} calls by {len(history.processes)} processes, and {len(history.faults)} faults.")
    lines.append(leniency(history))
    for name, outcome in outcomes.items():
        for what, evidence in outcome.violations[:most]:
            start, end = min(each.start for each in evidence), max(each.start for each in evidence)
            near = [fault for fault in history.faults if fault.start < end + 1 and fault.end > start - 1]
            shown = sorted(dict.fromkeys([*evidence, *near[-12:]]), key=lambda each: each.start)
            lines += ["", f"{name}: {what}", *(f"  {each}" for each in shown)]
    return "\n".join(lines)
