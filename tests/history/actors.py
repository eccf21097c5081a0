"""Starts recorded processes, and saves what only a device's own machine can read."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
from collections import Counter
from pathlib import Path

from inspector import seconds

HERE = Path(__file__).resolve().parent
PACE = 0.004  # a thread's mean rest for each step, in seconds


class Actor:
    """A process of roles.py."""

    def __init__(self, out, name, role, head, **options):
        self.name = name
        self.role = role
        self.head = head
        self.tape = Path(out) / f"{name}.tape"
        self.counts, self.counted = Counter(), 0  # of the tape's calls, in its first so many bytes
        options = {"out": out, "name": name, "role": role, "head": head} | options
        argv = [shutil.which("setsid"), sys.executable, HERE / "roles.py", json.dumps(options, default=str)]
        # The child inherits the mask, so a signal that comes while it starts waits for it.
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGUSR1, signal.SIGTERM})
        # Popen then uses posix_spawn. A child that ThreadSanitizer forks can hang before it runs anything.
        self.process = subprocess.Popen(argv, stdin=subprocess.PIPE, close_fds=False)
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)

    def has_noted(self, op):
        """How many such calls it has begun."""
        if not self.tape.exists():
            return 0
        with self.tape.open("rb") as tape:
            tape.seek(self.counted)
            lines = tape.read().rpartition(b"\n")[0]
        self.counted += len(lines)
        self.counts.update(re.findall(rb'"op":"(\w+)"', lines))
        return self.counts[op.encode()]

    def rest(self):
        self.process.send_signal(signal.SIGUSR1)

    def stop(self):
        self.process.send_signal(signal.SIGTERM)

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def kill(self):
        self.process.kill()
        self.wait()

    def wait(self):
        self.process.wait(timeout=120)
        self.process.stdin.close()


def start_watcher(out, name):
    """A process of watcher.py, which `communicate()` ends."""
    argv = [shutil.which("setsid"), sys.executable, HERE / "watcher.py", out, name]
    env = {key: value for key, value in os.environ.items() if key != "LD_PRELOAD"}
    return subprocess.Popen(argv, stdin=subprocess.PIPE, env=env, close_fds=False)


def save_log(tape, command, device, audit=True):
    """`command(*arguments)` runs `tenure`."""

    def rejections():
        done = command("log", "--rejected", "--json", "--device", str(device))
        done.check_returncode()
        records = map(json.loads, done.stdout.splitlines())
        wanted = (record for record in records if record["result"] == "not-owner")
        return [[record[key] for key in ("time", "head", "op", "block")] for record in wanted]

    def events(op):
        done = command("events", "--json", "--device", str(device))
        done.check_returncode()
        return [record for record in map(json.loads, done.stdout.splitlines()) if record["op"] == op]

    def fences():
        return [[seconds(each["time"]), each["head"], each["cause"]] for each in events("fence")]

    def verdict():
        done = command("audit", "--device", str(device))
        return {"status": done.returncode, "report": done.stdout[-2000:] + done.stderr[-2000:]}

    tape.call("log", rejections, device=device)
    tape.call("events", fences, device=device)
    tape.call("losses", lambda: [seconds(each["time"]) for each in events("memory-lost")], device=device)
    if audit:
        tape.call("audit", verdict, dict, device=device)
