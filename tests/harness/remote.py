"""A worker in a process of its own, which a test drives as if it were here, and may kill or pause."""

import os
import pickle
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

# For Popen, which can then use posix_spawn. Under ThreadSanitizer it would fork, and the child may
# wait for ever for a lock of the sanitizer's that another thread held. Python's descriptors close on exec.
UNFORKED = {"close_fds": False}


def start_pausable(argv, **options):
    """Starts a program that dies with the thread that starts it.

    In the tests' own session, a paused process would be woken when the shell that began them exits.
    """
    argv = [shutil.which("setsid"), "setpriv", "--pdeathsig", "KILL", *map(str, argv)]
    return subprocess.Popen(argv, **UNFORKED, **options)


def pause(pid):
    """Returns once every thread of any process has stopped, which takes a while after the signal."""
    os.kill(pid, signal.SIGSTOP)
    for stat in Path(f"/proc/{pid}/task").glob("*/stat"):
        with suppress(FileNotFoundError, ProcessLookupError):
            while stat.read_text().rpartition(")")[2].split()[0] not in "TZ":
                time.sleep(0.001)


class Proxy:
    """An object that stays in the worker's process: a claim, or one of its methods."""

    def __init__(self, remote, number):
        self._remote = remote
        self._number = number

    def __getattr__(self, name):
        return self._remote.ask("get", self._number, name)

    def __call__(self, *args, **kwargs):
        return self._remote.ask("call", self._number, args, kwargs)


class RemoteWorker(Proxy):
    """Claims live until released, even when their proxies are dropped."""

    def __init__(self, directory, head):
        super().__init__(self, 0)
        self.on_head = head
        argv = [sys.executable, __file__, directory, head]
        self.process = start_pausable(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.pid = self.process.pid

    def connect(self, **options):
        self.ask("connect", options)

    def execute(self, code):
        """Runs Python there, with `tenure` and `worker` defined. Returns what it leaves in `result`."""
        return self.ask("execute", code)

    def begin(self, code):
        """As execute, but returns at once, so that the test can interfere. finish() gives the result."""
        self._send("execute", code)

    def finish(self):
        failed, value = pickle.load(self.process.stdout)
        if failed:
            raise value
        return Proxy(self, value[1]) if value[0] else value[1]

    def ask(self, *request):
        self._send(*request)
        return self.finish()

    def kill(self):
        self.process.kill()
        self.process.wait()

    def pause(self):
        pause(self.pid)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def discard(self):
        self.kill()
        self.process.stdout.close()
        self.process.stdin.close()

    def _send(self, *request):
        pickle.dump(request, self.process.stdin)
        self.process.stdin.flush()


def serve(directory, head):
    import tenure

    replies = os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)  # so that print() cannot garble them
    objects = []
    scope = {"tenure": tenure}

    def connect(options):
        scope["worker"] = tenure.connect(directory, head=head, **options)
        objects.append(scope["worker"])

    def execute(code):
        exec(code, scope)
        return scope.pop("result", None)

    actions = {
        "connect": connect,
        "execute": execute,
        "get": lambda number, name: getattr(objects[number], name),
        "call": lambda number, args, kwargs: objects[number](*args, **kwargs),
    }
    while sys.stdin.buffer.peek():
        action, *arguments = pickle.load(sys.stdin.buffer)
        try:
            value = actions[action](*arguments)
            stays = callable(value) or isinstance(value, tenure.Claim)
            if stays:
                objects.append(value)
            reply = (False, (stays, len(objects) - 1 if stays else value))
        except Exception as error:
            reply = (True, error)
        pickle.dump(reply, replies)
        replies.flush()


if __name__ == "__main__":
    serve(sys.argv[1], int(sys.argv[2]))
