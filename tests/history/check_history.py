"""Checks a history against every promise. Exits with 0 if they held, 1 if not, and 2 on bad input."""

import argparse
import gc
import sys

import history
from promises import TOPICS, judge, report


def check(folders, fault_files=(), skew=0.0, topics=TOPICS):
    """Returns each promise's outcome, and the report."""
    gc.disable()  # millions of calls, and no garbage
    try:
        recorded = history.load(folders, fault_files, skew)
        if not skew and len({process.machine for process in recorded.processes}) > 1:
            raise history.BadInput("the tapes come from several machines: give --skew")
        outcomes = judge(recorded, topics)
        return outcomes, report(recorded, outcomes)
    finally:
        gc.enable()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+", help="searched for *.tape and faults.jsonl")
    parser.add_argument(
        "--faults", action="append", default=[], metavar="FILE", help="a further list of faults"
    )
    parser.add_argument(
        "--skew", type=float, default=0.0, metavar="SECONDS", help="how far any two clocks differ"
    )
    parser.add_argument("--all", action="store_true", help="fail if a promise was never exercised")
    options = parser.parse_args()
    if not options.skew >= 0:
        parser.error("--skew cannot be negative")
    try:
        outcomes, text = check(options.folders, options.faults, options.skew)
    except (history.BadInput, OSError) as error:
        parser.error(str(error))
    print(text)
    return any(each.violations or (options.all and not each.exercised) for each in outcomes.values())


if __name__ == "__main__":
    sys.exit(int(main()))
