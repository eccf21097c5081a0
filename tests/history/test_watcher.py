"""The watcher sees a stall from outside."""

import json
import os
import subprocess
import sys
import time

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


def test_a_held_thread_is_noted_under_the_name_of_its_process(tmp_path):
    script, pipe, tape = (tmp_path / name for name in ("roles.py", "roles.py.pipe", "watcher.tape"))
    script.write_text(HELD)
    os.mkfifo(pipe)
    argv = [sys.executable, script, json.dumps({"name": "held"})]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}

    def is_noted():
        held.stdin.write(b"\n")
        assert held.stdout.readline()
        time.sleep(0.2)
        pipe.write_bytes(b"")
        return tape.exists() and '"of":"held"' in tape.read_text()

    with (
        start_watcher(tmp_path, "watcher") as watcher,
        subprocess.Popen(argv, env=native_env(), **pipes, **UNFORKED) as held,
    ):
        wait_until(is_noted, 120)
    assert watcher.returncode == 0
