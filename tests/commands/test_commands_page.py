"""docs/reference/commands.md is complete."""

import re

from test_cli import commands

from harness import ROOT, TENURE, run


def test_the_reference_has_every_command_with_its_options():
    rows = (ROOT / "docs/reference/commands.md").read_text().splitlines()
    for path in commands():
        (row,) = [row for row in rows if re.match(rf"\| \[?`tenure {' '.join(path)}\b", row)]
        options = set(re.findall(r"^  (--[a-z-]+)", run(TENURE, *path, "--help").stdout, re.MULTILINE))
        assert set(re.findall(r"`(--[a-z-]+)", row)) == options - {"--dir", "--json"}, path
