"""Keeps the clusters of tests that run side by side off each other's ports."""

import re
import shutil
import tempfile
from pathlib import Path


class HeldPorts:
    """A list of ports, as in docs/formats/cluster-folder.md, that lasts until close().

    A cluster's own ends with `down`, and lacks what `init` and `add` have picked.
    """

    def __init__(self):
        self.folder = Path(tempfile.mkdtemp(prefix="tenure-", dir="/dev/shm"))

    def follow(self, arguments, done, directory):
        """Holds the folder's ports if that command may have picked some."""
        if done.returncode == 0 and any(word in arguments for word in ("--configure-only", "init", "add")):
            with (self.folder / "ports").open("a") as ports:
                print(*re.findall(r':(\d+)"', (directory / "cluster.toml").read_text()), file=ports)

    def close(self):
        shutil.rmtree(self.folder, ignore_errors=True)
