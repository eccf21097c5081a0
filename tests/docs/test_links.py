"""Every link in the manual, the README and the changelog leads to a file and a heading that exist."""

import re

from harness import ROOT

BESIDE_CODE = ["bench", "examples", "tests", "workloads"]


def prose(page):
    return re.sub(r"(?ms)^ *```.*?^ *```$", "", page.read_text())


def anchors(page):
    found = []
    for heading in re.findall(r"(?m)^#+ (.*)", prose(page)):
        name = re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")
        found.append(f"{name}-1" if name in found else name)
    return found


def test_no_link_is_broken():
    broken = []
    beside_code = [page for folder in BESIDE_CODE for page in (ROOT / folder).rglob("*.md")]
    for page in [ROOT / "README.md", ROOT / "CHANGELOG.md", *ROOT.glob("docs/**/*.md"), *beside_code]:
        for path, anchor in re.findall(r"\]\(([\w./-]*)(?:#([^)]*))?\)", prose(page)):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                broken.append(f"{page.relative_to(ROOT)}: {path}#{anchor}")
    assert not broken, "\n".join(broken)
