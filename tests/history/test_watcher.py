"""The watcher sees a stall from outside."""

import json
import os
import re
import subprocess
import sys
import time
from pathlib import Path

from actors import start_watcher

from harness import native_env, wait_until
from remote import UNFORKED

# The kernel holds a thread that spawns until its child has opened the pipe.
HELD = """
import os, sys
while sys.stdin.readline():
    print(flush=True)
    opens = [(os.POSIX_SPAWN_OPEN, 0, sys.argv[0] + ".pipe", os.O_RDONLY, 0)]
    os.waitpid(os.posix_spawnp("true", ["true"], {}, file_actions=opens), 0)
"""


def test_a_wait_in_the_kernel_excuses_only_a_recorded_process_and_only_itself(tmp_path):
    tape = tmp_path / "watcher.tape"

    def start(name):
        (tmp_path / name).write_text(HELD)
        os.mkfifo(tmp_path / f"{name}.pipe")
        argv = [sys.executable, tmp_path / name, json.dumps({"name": "held"})]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        return subprocess.Popen(argv, env=native_env(), **pipes, **UNFORKED)

    def hold(process):
        process.stdin.write(b"\n")
        assert process.stdout.readline()
        time.sleep(0.2)
        Path(f"{process.args[1]}.pipe").write_bytes(b"")

    def is_noted_twice():
        hold(daemon)
        hold(recorded)
        return tape.exists() and tape.read_text().count('"of":"held"') > 1

    with (
        start_watcher(tmp_path, "watcher") as watcher,
        start("daemon.py") as daemon,
        start("roles.py") as recorded,
    ):
        wait_until(is_noted_twice, 120)
    assert watcher.returncode == 0
    assert not re.search(rf'"thread":"{daemon.pid} .* D"', tape.read_text())
