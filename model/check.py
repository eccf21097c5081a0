#!/usr/bin/env python3
"""Checks the models with Spin: they hold as written, and each rule, switched off, gives a violation."""

import argparse
import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent

# Bounds under which a model must hold.
QUICK = {
    "core": ["OPS=2 FAULTS=2", "OPS=4 FAULTS=0", "OPS=3 FAULTS=1 WRAP=1"],
    "offers": ["OFFERS=1 ACCEPTS=2 FAULTS=2", "OFFERS=2 ACCEPTS=1 FAULTS=1"],
    "handover": ["FAULTS=5"],
    "reserve": ["OPS=6"],
    "renew": ["WAY=CONFIRMED"],
    "twins": ["DIALS=5", "DIALS=4 AGENT=1"],
    "rollback": ["MILESTONES=6"],
    "witness": ["CALLS=6"],
    "rest": ["FAULTS=3", "REST=2 FAULTS=4", "PART=MAJORITY", "PART=RESTORE"],
    "letters": ["SETS=2"],
    "clear": ["GIVES=2"],
    "deletes": ["FAULTS=2"],
    "leave": ["FAULTS=2", "PART=GET", "PART=BYTES"],
    "late": ["CALLS=3", "CALLS=3 OLD=1"],
    "quorum": ["FAULTS=2", "MOVE=1", "N=3 LEAVE=0", "CHANGES=2 LEAVE=0", "N=1 FAULTS=4 MOVE=1"],
}
LONG = {
    "core": ["OPS=3 FAULTS=2", "OPS=2 FAULTS=3", "OPS=4 FAULTS=1 WRAP=1", "OPS=5 FAULTS=1"],
    "offers": [
        "OFFERS=2 ACCEPTS=2 FAULTS=1",
        "OFFERS=2 ACCEPTS=2 FAULTS=2 BLOCKS=1",
        "OFFERS=1 ACCEPTS=3 FAULTS=3",
    ],
    "handover": ["FAULTS=9"],
    "reserve": ["OPS=12"],
    "renew": ["WAY=ONCE", "WAY=TWICE", "WAY=IMPLICIT"],
    "twins": ["DIALS=6", "DIALS=5 AGENT=1"],
    "rollback": ["MILESTONES=7"],
    "witness": ["CALLS=8"],
    "rest": ["REST=8 FAULTS=4", "PART=MAJORITY SILENCE=6 REST=16"],
    "letters": ["SETS=4"],
    "clear": ["GIVES=3"],
    "deletes": ["FAULTS=6"],
    "leave": ["FAULTS=4"],
    "late": ["CALLS=4", "CALLS=5 OLD=1"],
    "quorum": [
        "FAULTS=4",
        "FAULTS=4 MOVE=1",
        "CHANGES=2 FAULTS=3 LEAVE=0",
        "CHANGES=3 FAULTS=1 LEAVE=0",
        "N=3 FAULTS=1",
        "N=3 FAULTS=1 MOVE=1",
        "N=3 FAULTS=4 LEAVE=0",
        "N=3 CHANGES=2 FAULTS=1 LEAVE=0",
        "N=4 LEAVE=0",
    ],
}
# Bounds under which a rule's absence shows, where the model's defaults are too small.
BOUNDS = {
    "generation_rises": "OPS=4 FAULTS=0",
    "store_atomic": "OPS=4 FAULTS=0",
    "reconnect_drains": "OPS=3 FAULTS=1 WRAP=1",
    "fenced_only_if_so": "OPS=2 FAULTS=1",
    "handle_dies_once": "OPS=4 FAULTS=0 WRAP=1",
    "serial_rises": "BLOCKS=1",
    "party_is_unique": "BLOCKS=1 ACCEPTS=1",
    "body_guarded": "BLOCKS=1 ACCEPTS=1",
    "exact_words": "BLOCKS=1 ACCEPTS=1",
    "all_or_nothing": "OFFERS=1 ACCEPTS=1",
    "acceptor_frees_won": "OFFERS=1 ACCEPTS=1",
    "one_cas_a_word": "BLOCKS=1 FAULTS=2",
    "withdraw_record_first": "OFFERS=1 ACCEPTS=1",
    "cold_needs_all": "N=3 LEAVE=0",
    "read_quorum": "N=3 LEAVE=0",
    "floor_is_read": "CHANGES=2 LEAVE=0",
    "floor_is_saved": "N=3 CHANGES=2 FAULTS=1 LEAVE=0",
    "named_only": "MOVE=1",
    "joiner_counts": "MOVE=1",
    "few_disks_go_back": "FAULTS=3 LEAVE=0",
    "unheard_rest_abstains": "PART=MAJORITY",
    "heard_rest_votes": "PART=MAJORITY",
    "rest_is_no_witness": "PART=RESTORE",
    "leaver_declines": "PART=GET",
    "awaits_its_promises": "PART=GET",
    "awaits_receipt": "PART=GET",
    "names_the_heir": "PART=GET",
    "hints_then_receipt": "PART=GET",
    "wipes_gaps": "PART=BYTES",
    "renews_spoiled": "PART=BYTES",
    "adopts_by_promise": "FAULTS=2",
    "fenced_giver_stops": "FAULTS=2",
    # The library's way of renewing needs these rules. The others are shown on a way that needs them all.
    "own_slot_only": "WAY=CONFIRMED",
    "live_only": "WAY=CONFIRMED",
    "renewal_blanks": "WAY=CONFIRMED",
    "redo_compares": "WAY=CONFIRMED",
    "victim_drained": "WAY=CONFIRMED",
    "renewal_resent": "WAY=CONFIRMED",
    "miss_is_success": "WAY=CONFIRMED",
    "permits_end": "WAY=CONFIRMED",
}


@dataclass(frozen=True)
class Run:
    model: str
    bounds: str
    off: str | None = None

    def spin(self, *arguments: str) -> list[str]:
        defines = self.bounds.split() + ([f"OFF={self.off}"] if self.off else [])
        return ["spin", *(f"-D{define}" for define in defines), *arguments, f"{self.model}.pml"]


def rules_of(model: str) -> list[str]:
    return re.findall(r"^  (\w+),? +/\*", (HERE / f"{model}.pml").read_text().split("};")[0], re.MULTILINE)


def check(run: Run, *, trail: bool) -> tuple[bool, str]:
    """Returns whether the run went as it should, and a line about it."""
    with tempfile.TemporaryDirectory() as folder:

        def output_of(command: list[str]) -> str:
            return subprocess.run(command, cwd=folder, check=True, stdout=subprocess.PIPE, text=True).stdout

        Path(folder, f"{run.model}.pml").symlink_to(HERE / f"{run.model}.pml")
        output_of(run.spin("-a"))
        speed = "-O0" if run.off else "-O1"  # a violation is found sooner than pan.c is optimised
        order = ["-DBFS"] if run.model == "renew" else []  # its calls are unbounded, so its paths are long
        options = [speed, *order, "-w", "-DSAFETY", "-DNOREDUCE", "-DMEMLIM=16000"]
        output_of(["ccache", "cc", *options, "-c", "pan.c"])
        output_of(["cc", "-o", "pan", "pan.o"])
        report = output_of(["./pan", "-m2000", "-w22" if run.off else "-w24", "-n"])
        violation = re.search(r"assertion violated +!\((\w+)\)", report)
        steps = output_of(run.spin("-t", "-T")).split("spin:")[0] if trail and violation else ""
    states = re.findall(r"(\S+) states, stored", report)[0]
    complete = "errors: 0" in report and not re.search("not completed|too small", report)
    verdict = violation[1] if violation else "holds" if complete else report
    passed = bool(violation) if run.off else complete
    title = f"{run.model} {f'without {run.off}' if run.off else run.bounds}"
    return passed, f"{steps}{'ok  ' if passed else 'FAIL'} {title:42} {verdict} ({states} states)"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--long", action="store_true", help="check larger bounds instead")
    parser.add_argument("--off", metavar="RULE", help="print the counterexample without this rule")
    parser.add_argument("--jobs", type=int, default=min(8, os.cpu_count() or 1))
    options = parser.parse_args()

    runs = [
        Run(model, bounds) for model, each in (LONG if options.long else QUICK).items() for bounds in each
    ]
    without = [Run(model, BOUNDS.get(rule, ""), rule) for model in QUICK for rule in rules_of(model)]
    if options.off:
        runs = [run for run in without if run.off == options.off]
        if not runs:
            parser.error(f"no rule is called {options.off}; the mtype of each .pml file lists them")
    elif not options.long:
        runs += without
    failures = 0
    with ThreadPoolExecutor(options.jobs) as pool:
        for passed, line in pool.map(lambda run: check(run, trail=bool(options.off)), runs):
            print(line, flush=True)
            failures += not passed
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
