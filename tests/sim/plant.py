#!/usr/bin/env python3
"""Plants the bugs of planted.toml, each in a copy of one source file. CMake calls it."""

import argparse
import re
import sys
import tomllib
from pathlib import Path

HERE = Path(__file__).resolve().parent
BUGS = HERE / "planted.toml"


def plant(name: str, bug: dict[str, str], copy: Path) -> None:
    source = (HERE.parents[1] / bug["file"]).read_text()
    tokens = re.findall(r"\w+|\S", bug["old"])  # so that reformatting is harmless
    planted, places = re.subn(r"\s*".join(map(re.escape, tokens)), lambda _: bug["new"], source)
    if places != 1:
        sys.exit(f"{BUGS}: `old` of {name} is in {bug['file']} {places} times, not once; update it")
    copy.write_text(planted)


def remember_seeds(log: str) -> None:
    text = BUGS.read_text()
    for test in re.split(r"(?m)^\d+/\d+ Test: planted_", log)[1:]:
        if caught := re.search(r"Caught by seed (\d+)", test):
            entry = rf"(?m)^(\[{test.split()[0]}\]\n(?:(?!seed = ).+\n)*)(?:seed = .*\n)?"
            text = re.sub(entry, rf'\1seed = "{caught[1]}"\n', text)
    BUGS.write_text(text)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    action = parser.add_mutually_exclusive_group(required=True)
    action.add_argument("--list", choices=["usual", "narrow"], help="print a line for each bug")
    action.add_argument("--plant", nargs=2, metavar=("NAME", "COPY"))
    action.add_argument("--remember", type=Path, metavar="LOG", help="note the seeds in ctest's LastTest.log")
    options = parser.parse_args()

    if options.remember:
        remember_seeds(options.remember.read_text(errors="replace"))
    bugs = tomllib.loads(BUGS.read_text())
    if options.plant:
        name, copy = options.plant
        plant(name, bugs[name], Path(copy))
    for name, bug in bugs.items():
        if bug.get("build", "usual") == options.list:
            how = bug.get("tests", bug.get("seed", "1")) + bug.get("flag", "")
            print(name, bug["file"], bug.get("label", "planted"), how, bug["caught_by"])


if __name__ == "__main__":
    main()
