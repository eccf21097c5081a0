"""Small clusters of real processes, for tests. conftest.py has the fixtures.

$TENURE_BUILD names the build to test; the default is build/.
"""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
import tomllib
from pathlib import Path

from ports import HeldPorts
from remote import UNFORKED, RemoteWorker, pause, start_pausable

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ.get("TENURE_BUILD", ROOT / "build")).resolve()
TENURE = BUILD / "bin" / "tenure"
BENCH = BUILD / "bin" / "tenure-bench"
BLOCK = 2 << 20
UNDER_TSAN = "libtsan" in os.environ.get("LD_PRELOAD", "")

sys.path.insert(0, str(BUILD / "python"))
os.environ["PYTHONPATH"] = str(BUILD / "python")
for name in ("TENURE_DIR", "TENURE_SOCKET"):  # a test must never reach a cluster that it did not start
    os.environ.pop(name, None)
os.environ["TENURE_OVERCOMMIT"] = "1"  # many tests claim more than a machine has, and write little of it

TROUBLE = re.compile(r"Sanitizer|runtime error:|terminate called|ended with status 13[2459]")
CRASHES = {-signal.SIGILL, -signal.SIGABRT, -signal.SIGBUS, -signal.SIGSEGV}


def native_env():
    """For our own programs: without what Python needs to load a sanitized module, so leaks count again."""
    return {key: value for key, value in os.environ.items() if key not in ("LD_PRELOAD", "LSAN_OPTIONS")}


def run(*argv, check=True, timeout=120, env=None, **options):
    """Runs a program to its end. The result has .returncode, .stdout and .stderr."""
    env = native_env() | (env or {})
    argv = [str(word) for word in argv]
    done = subprocess.run(
        argv,
        capture_output=True,
        errors="replace",
        timeout=timeout,
        env=env,
        check=False,
        **UNFORKED,
        **options,
    )
    story = f"{' '.join(argv)} exited with {done.returncode}:\n{done.stdout[-4000:]}{done.stderr[-4000:]}"
    assert done.returncode not in CRASHES, story
    assert not TROUBLE.search(done.stderr), story
    assert done.returncode == 0 or not check, story
    return done


def wait_until(condition, timeout=30, what=None):
    """Returns the first true value of condition(). It fails only by a try that began after the timeout."""
    began = time.monotonic()
    deadline = began + timeout
    while not (value := condition()):
        assert began < deadline, f"not within {timeout} s: {what or condition}"
        time.sleep(0.02)
        began = time.monotonic()
    return value


def watch(condition, seconds):
    """Whether the condition comes true in that time."""
    deadline = time.monotonic() + seconds
    while not (met := condition()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return met


def copy_live(source, target, *left_out):
    """Copies a folder that daemons are using, without their sockets and the drafts that they rename."""
    named = shutil.ignore_patterns("*.new", *left_out)

    def ignored(folder, names):
        return {*named(folder, names), *(name for name in names if Path(folder, name).is_socket())}

    shutil.copytree(source, target, ignore=ignored, dirs_exist_ok=True)


def remove_live(folder):
    """Removes a folder in which daemons make their files again as they go."""

    def is_removed():
        with contextlib.suppress(OSError):
            shutil.rmtree(folder)
            return True

    wait_until(is_removed)


def is_running(pid):
    """A zombie holds its files and locks until its last thread has gone."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return False
    state, threads = fields[0], int(fields[17])
    return state != "Z" or threads > 1


def command(directory, *arguments, **options):
    return run(TENURE, *arguments, "--dir", directory, **options)


def attached_heads(status):
    """Those that are live on every device. Nobody is while a device waits for the managers."""
    if not status or any(device.get("state") == "waiting" for device in status["devices"]):
        return set()
    return {host["head"] for host in status["hosts"] if host["state"] == "live" and all(host["incarnations"])}


def kept_claim(worker):
    claim = worker.claim(blocks=1, timeout=30)
    claim.write(0, b"kept", timeout=30)
    return claim


def is_kept(claim):
    return claim.read(0, 4, timeout=30) == b"kept"


def files_of(folder):
    return {path: path.read_bytes() for path in [folder / "cluster.toml", *folder.glob("**/*.key")]}


class Daemon:
    """One daemon that a test runs itself. Nothing restarts it but start() or restart()."""

    def __init__(self, argv, output, memory=None, disk=None):
        self.argv = argv
        self.output = output
        self.memory = memory  # what a boot clears: a device's memory file, an agent's run folder
        self.disk = disk  # a device's log folder, a manager's state folder
        self.process = None
        self.statuses = []

    @property
    def pid(self):
        return self.process.pid

    @property
    def running(self):
        return self.process is not None and self.process.poll() is None

    @property
    def awake(self):
        return self.running and Path(f"/proc/{self.pid}/stat").read_text().rpartition(") ")[2][0] != "T"

    def start(self, *more_arguments):
        assert not self.running
        self._reap()
        self.output.parent.mkdir(exist_ok=True)
        with self.output.open("ab") as output:
            argv = [*self.argv, *more_arguments]
            self.process = start_pausable(argv, stdout=output, stderr=output, env=native_env())

    def kill(self):
        self._end(signal.SIGKILL)

    def stop(self):
        """SIGTERM. Returns the exit code."""
        return self._end(signal.SIGTERM)

    def dismiss(self):
        """As stop(), but it repeats the signal, so an agent does not wait for a device that is away."""
        return self._end(signal.SIGTERM, repeats=60 if self.argv[1] == "agent" else 0)

    def restart(self):
        self.kill()
        self.start()

    def pause(self):
        pause(self.pid)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def wipe_memory(self):
        self._wipe(self.memory)

    def wipe_disk(self):
        self._wipe(self.disk)

    def said(self):
        return self.output.read_text(errors="replace")

    def _wipe(self, path):
        assert not self.running
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink(missing_ok=True)

    def _end(self, number, repeats=0):
        if self.running:
            if number != signal.SIGKILL:
                self.resume()  # first: a SIGCONT during LeakSanitizer's last check hangs it
            self.process.send_signal(number)
            for _ in range(repeats):
                with contextlib.suppress(subprocess.TimeoutExpired):
                    self.process.wait(0.5)
                self.process.send_signal(number)  # which does nothing once it has ended
        return self._reap()

    def _reap(self):
        if self.process is None:
            return None
        self.statuses.append(self.process.wait(timeout=30))
        self.process = None
        return self.statuses[-1]


class Cluster:
    """A configured cluster. Either up() runs it, or start() does, with a Daemon for each of its parts."""

    def __init__(
        self, directory, hosts=2, size="4GiB", devices=1, managers=1, transport="shm", latency="none"
    ):
        flags = {"hosts": hosts, "size": size, "devices": devices, "managers": managers}
        flags |= {"transport": transport, "latency": latency}
        self.dir = Path(directory)
        self.transport = transport
        self.workers = []
        self.damages_index = False  # on purpose
        self.others = []
        self.other_folders = []  # in which its daemons may run, as on other machines
        self.ports = HeldPorts()
        made = self.json("up", "--configure-only", *(f"--{flag}={value}" for flag, value in flags.items()))
        self.runtime = Path(made["runtime"])
        self.devices = [self.device_daemon(index) for index in range(devices)]
        self.managers = [self.manager_daemon(index) for index in range(managers)]
        self.agents = [self.agent_daemon(head) for head in range(hosts)]
        self._as_made = self._setup()

    # Daemons, not yet started. close() ends them all.

    def device_daemon(self, index):
        name = f"device-{index}"
        return self._daemon(name, "pool", "--index", index, self.runtime / f"{name}.memory", self.dir / name)

    def manager_daemon(self, index):
        name = f"manager-{index}"
        return self._daemon(name, "manager", "--index", index, None, self.dir / name)

    def agent_daemon(self, head, directory=None):
        """With `directory`, an agent that reads another folder's configuration, as on another machine."""
        run_folder = None if directory else self.runtime / f"host-{head}"
        return self._daemon(f"agent-{head}", "agent", "--head", head, run_folder, None, directory)

    def _daemon(self, name, command, option, index, memory, disk, directory=None):
        argv = [TENURE, command, "--dir", directory or self.dir, option, index]
        self.others.append(Daemon(argv, self.dir / "logs" / f"{name}.log", memory, disk))
        return self.others[-1]

    # Running it.

    def up(self):
        self.tenure("up", "--detach")
        return self

    def start(self):
        for daemon in self.devices + self.managers + self.agents:
            daemon.start()
        devices = len(self.config["device"])
        wait_until(
            lambda: all(agent.said().count("attached as incarnation") >= devices for agent in self.agents),
            timeout=60,
            what="the agents have heard that they are attached",
        )
        self.wait_attached()  # last, since each try starts a program
        return self

    def wait_attached(self, *heads):
        """Until those heads, or all, are live on every device."""
        wait_until(
            lambda: self._attached() >= set(heads or [host["head"] for host in self.config["host"]]),
            timeout=60,
            what="the hosts attach",
        )

    def _attached(self):
        return attached_heads(json.loads(self.tenure("status", "--json", check=False).stdout or "{}"))

    def reboot(self, head):
        """As a power cut would: the host's workers and agent die, and the agent starts with nothing."""
        for worker in self.workers:
            if worker.on_head == head:
                worker.kill()
        self.agents[head].kill()
        self.agents[head].wipe_memory()
        self.agents[head].start()

    # Using it.

    def connect(self, head=0, **options):
        """A worker in this process."""
        import tenure

        self.workers.append(LocalWorker(tenure.connect(self.dir, head=head, **options)))
        return self.workers[-1].worker

    def spawn_worker(self, head=0, **options):
        """A worker in a process of its own, with the same calls, and .pid, .kill(), .pause(), .resume()."""
        self.workers.append(RemoteWorker(self.dir, head))
        self.workers[-1].connect(**options)
        return self.workers[-1]

    def tenure(self, *arguments, **options):
        done = command(self.dir, *arguments, **options)
        self.ports.follow(arguments, done, self.dir)
        return done

    def json(self, *arguments, **options):
        return json.loads(self.tenure(*arguments, "--json", **options).stdout)

    def status(self):
        done = self.tenure("status", "--json", check=False)
        assert done.stdout, done.stderr
        status = json.loads(done.stdout)
        states = {device.get("state") for device in status["devices"]}
        assert done.returncode == 0 or not states & {"serving", "draining"}, done.stderr
        return status

    def host(self, head):
        """That head's entry in status()."""
        return next(host for host in self.status()["hosts"] if host["head"] == head)

    def log(self, *arguments):
        return [json.loads(line) for line in self.tenure("log", "--json", *arguments).stdout.splitlines()]

    def audit(self):
        self.tenure("audit")

    @property
    def config(self):
        return tomllib.loads((self.dir / "cluster.toml").read_text())

    def set_config(self, section, index, **values):
        """Adds keys to one entry, as in set_config("device", 0, memory_budget="8MiB"), before it starts."""
        file = self.dir / "cluster.toml"
        header = f"[[{section}]]\n"
        parts = file.read_text().split(header)
        parts[index + 1] = "".join(f"{k} = {json.dumps(v)}\n" for k, v in values.items()) + parts[index + 1]
        file.write_text(header.join(parts))

    def overcommit(self, allowed=True):
        file = self.dir / "cluster.toml"
        rest = re.sub(r"(?m)^overcommit = .*\n", "", file.read_text())
        file.write_text(f"overcommit = {json.dumps(allowed)}\n{rest}")
        return self

    def _setup(self):
        return [list(daemon.argv) for daemon in self.others], files_of(self.dir)

    def _reaches_every_device(self):
        """Whether no agent can have a reason to wait for one."""
        with contextlib.suppress(OSError):  # a test may have taken the folder away
            return all(device.awake for device in self.devices) and self._setup() == self._as_made
        return False

    def close(self):
        """Ends every process, gives the memory back, and fails if a daemon or a sanitizer told of trouble."""
        try:
            for worker in self.workers:
                worker.discard()
            end = Daemon.stop if self._reaches_every_device() else Daemon.dismiss
            for daemon in reversed(self.others):
                end(daemon)
        finally:
            for daemon in self.others:
                if daemon.running:
                    daemon.process.kill()
                    daemon.process.wait()
            self.ports.close()
            keepers_said = [file.read_text(errors="replace") for file in self.runtime.glob("*.cache.log")]
            self.tenure("down", check=self.runtime.exists())
            for folder in self.other_folders:
                run(TENURE, "down", "--dir", folder, check=False)
        said = {file.name: file.read_text(errors="replace") for file in sorted(self.dir.glob("logs/*.log"))}
        for name, text in said.items():
            print(f"--- {name}\n{text[-6000:]}")  # pytest shows it if the test failed
        assert not [name for name, text in said.items() if TROUBLE.search(text)]
        damage = re.findall("the index is damaged.*", "\n".join([*keepers_said, *said.values()]))
        assert self.damages_index or not damage
        assert not [daemon.argv for daemon in self.others if CRASHES & set(daemon.statuses)]
        shutil.rmtree(self.dir, ignore_errors=True)  # the logs are preallocated, and add up


class LocalWorker:
    on_head = None

    def __init__(self, worker):
        self.worker = worker

    def discard(self):
        self.worker.close(timeout=0.5)
