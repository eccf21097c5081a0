"""Machines whose files are copied or edited by hand, and what `health` says of them."""

import contextlib
import re
import shutil

from harness import TENURE, copy_live, run


@contextlib.contextmanager
def second_machine(cluster, folder, with_memory=False):
    """Another agent for head 0, not yet started. With its memory, it has the first one's run folder too."""
    runtime = cluster.runtime / "second"
    shutil.copytree(cluster.dir / "keys", folder / "keys")
    settings = re.sub(r"(?m)^http = .*\n", "", (cluster.dir / "cluster.toml").read_text())
    (folder / "cluster.toml").write_text(f'runtime = "{runtime}"\n{settings}')
    if with_memory:
        copy_live(cluster.agents[0].memory, runtime / "host-0")
    agent = cluster.agent_daemon(0, folder)
    try:
        yield agent
    finally:
        agent.kill()
        run(TENURE, "down", "--dir", folder)


def complaints(cluster):
    return " ".join(problem["what"] for problem in cluster.json("health", check=False)["problems"])


def edit_config(cluster, change):
    file = cluster.dir / "cluster.toml"
    file.with_suffix(".new").write_text(change(file.read_text()))
    file.with_suffix(".new").replace(file)
