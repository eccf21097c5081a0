"""Runs the examples of every page that asks for it, in order, in an empty folder.

A page asks with a comment:

    <!-- examples: hosts=2 size=4GiB -->    `./cluster` is up, as $TENURE_DIR; $TENURE_SOCKET is head 0's
    <!-- examples: own cluster -->          the page runs `tenure up` itself; whatever it leaves is taken down

Each `sh`, `python`, `c` and `cpp` block is a whole program, and must succeed. A `json` or `toml` block must
parse. A `text output` block is what the program before it prints, with `...` for anything. A block marked
`norun`, as in "```sh norun", needs what a test cannot have, and is left out.
"""

import json
import re
import sys
import textwrap
import tomllib

import pytest

import tenure
from harness import BUILD, ROOT, TENURE, run

REQUEST = re.compile(r"<!-- examples: (.*?) -->")
FENCE = re.compile(r"^( *)```(.*?)\n(.*?)^\1```$", re.M | re.S)
PAGES = [page for page in [ROOT / "README.md", *sorted(ROOT.glob("docs/**/*.md"))] if page.exists()]
COMPILERS = {"c": ["cc", "-std=c99"], "cpp": ["c++", "-std=c++20"]}
PARSERS = {"json": json.loads, "toml": tomllib.loads}


def output_of(language, code, folder, env):
    if language in COMPILERS:
        source = folder / f"example.{language}"
        source.write_text(code)
        library = [f"-L{BUILD}/lib", f"-Wl,-rpath,{BUILD}/lib", "-ltenure"]
        run(*COMPILERS[language], "-Wall", "-Werror", f"-I{ROOT}/include", source, *library, cwd=folder)
        return run(folder / "a.out", cwd=folder, env=env).stdout
    command = {"sh": ["bash", "-euo", "pipefail", "-c"], "python": [sys.executable, "-c"]}[language]
    return run(*command, code, cwd=folder, env=env).stdout


def run_examples(text, folder, env):
    """Returns how many programs ran."""
    outputs = []
    for _, label, block in FENCE.findall(text):
        code = textwrap.dedent(block)
        if label in ("sh", "python", *COMPILERS):
            outputs.append(output_of(label, code, folder, env))
        elif label in PARSERS:
            PARSERS[label](code)
        elif label == "text output":
            pattern = ".*?".join(map(re.escape, code.split("...")))
            assert re.fullmatch(pattern, outputs[-1], re.S), (
                f"the page says:\n{code}but it printed:\n{outputs[-1]}"
            )
    return len(outputs)


@pytest.mark.release_only
@pytest.mark.parametrize(
    "page", [p for p in PAGES if REQUEST.search(p.read_text())], ids=lambda page: page.name
)
def test_the_examples_work(page, configure, tmp_path):
    text = page.read_text()
    env = {"PATH": f"{TENURE.parent}:/usr/local/bin:/usr/bin:/bin", "TENURE_OVERCOMMIT": "0"}
    if (request := REQUEST.search(text)[1]) != "own cluster":
        shape = dict(word.split("=") for word in request.split())
        cluster = configure(
            tmp_path / "cluster", **{k: int(v) if v.isdigit() else v for k, v in shape.items()}
        ).up()
        env |= {
            "TENURE_DIR": str(cluster.dir),
            "TENURE_SOCKET": str(tenure._native.agent_socket(cluster.dir, 0, None)),
        }
    try:
        assert run_examples(text, tmp_path, env) > 0
    finally:
        for config in tmp_path.rglob("cluster.toml"):
            run(TENURE, "down", "--dir", config.parent, check=False)


@pytest.mark.parametrize("text", ["```sh\nfalse | cat\n```", "```sh\necho 1\n```\n```text output\n2...\n```"])
def test_a_wrong_example_fails(text, tmp_path):
    with pytest.raises(AssertionError):
        run_examples(text, tmp_path, {})
