#!/usr/bin/env python3
"""Plants the bugs of planted.toml, each in a copy of one source file. CMake calls it.

plant.py               prints a line for each bug: NAME|FILE|BUILD|CAUGHT_BY
plant.py NAME COPY     writes the copy
"""

import re
import sys
import tomllib
from pathlib import Path

HERE = Path(__file__).resolve().parent


def plant(name: str, bug: dict[str, str], copy: Path) -> None:
    source = (HERE.parents[1] / bug["file"]).read_text()
    pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", bug["old"])))  # so that reformatting is harmless
    planted, places = re.subn(pattern, lambda _: bug["new"], source)
    if places != 1:
        sys.exit(f"{HERE}/planted.toml: `old` of {name} is in {bug['file']} {places} times, not once; update it")
    copy.write_text(planted)


def main() -> None:
    bugs = tomllib.loads((HERE / "planted.toml").read_text())
    if len(sys.argv) > 1:
        plant(sys.argv[1], bugs[sys.argv[1]], Path(sys.argv[2]))
        return
    for name, bug in bugs.items():
        print(name, bug["file"], bug.get("build", "usual"), bug["caught_by"], sep="|")


if __name__ == "__main__":
    main()
