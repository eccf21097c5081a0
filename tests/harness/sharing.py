"""Clusters whose hosts share their caches, and gets that stand still in mid-transfer."""

import contextlib
import os
import signal
import struct
from pathlib import Path

from fixtures import PATIENT
from harness import TENURE, wait_until
from releases import V0_5_1, build
from values import spawn_user
from wiretap import OPS, Trap

# A call waits a tenth of its timeout for a holder, and then misses.
WAITS_FOR_HOLDERS = 10 * PATIENT


def start_members(configure, hosts=3, **shape):
    return start_sharing(configure(hosts=hosts, **shape))


def start_sharing(cluster):
    """No host is fenced for silence, so only a test's own faults cost values."""
    for head in range(len(cluster.config["host"])):
        cluster.set_config("host", head, share_cache=True)
    cluster.start().tenure("silence", "--suspend", "1h", "--timeout", "60s")
    return cluster


@contextlib.contextmanager
def first_host_no_member(cluster):
    cluster.tenure("host", "unshare", 0, "--timeout", "60s")
    yield
    cluster.tenure("host", "share", 0, "--timeout", "60s")


def start_with_a_stale_file(configure, device, devices=2, program=TENURE):
    """That device's own cluster.toml, which is returned too, has only the second host as a member."""
    cluster = configure(hosts=2, devices=devices, size="64MiB", transport="tcp")
    own = cluster.dir / "stale"
    own.mkdir()
    cluster.other_folders.append(own)
    (own / "keys").symlink_to(cluster.dir / "keys")
    before, header, last = (cluster.dir / "cluster.toml").read_text().rpartition("[[host]]\n")
    (own / "cluster.toml").write_text(f"{before}{header}share_cache = true\n{last}")
    argv = cluster.devices[device].argv
    argv[0] = str(program)
    argv[argv.index("--dir") + 1] = str(own)
    return start_sharing(cluster), own / "cluster.toml"


def start_with_an_old_device(configure, device, devices=2):
    """That one refuses the first host's keeper: it is of 0.5.1, which goes by its own file."""
    return start_with_a_stale_file(configure, device, devices, build(V0_5_1) / "bin" / "tenure")[0]


def spawn_member(cluster, head, timeout=PATIENT, **options):
    """A process whose `cache` is shared."""
    user = spawn_user(cluster, head)
    options |= {"timeout": timeout, "shared": True}
    user.execute(f"cache = tenure.cache.Cache({str(cluster.dir)!r}, {head}, **{options!r})")
    return user


def trap_frame(tap, op, text, head=0, skip=0):
    """For a request of that host's workers which contains `text`."""

    def matches(link, frame):
        return (link.role, link.head, frame[4]) == ("worker", head, OPS[op]) and text in frame

    tap.traps.append(Trap(matches, 0, skip))
    return tap.traps[-1]


def trap_manifest(tap, head=0):
    """Holds a leaving host's next parcel between its give and its adoption."""
    return trap_frame(tap, "letter", struct.pack("<2Q", 5, 6), head)


class HeldGet:
    """A get into a mapped file that is too short. Its SIGBUS handler only sets the umask, so it goes on
    as far as the file is extended, and the file shows what has reached it. The buffer is in small
    parts, which the library copies to: the kernel would raise no signal as it received into large ones.
    """

    def __init__(self, user, path, key, size):
        self.user, self.path, self.size = user, path, size
        pid = user.execute(f"""
import ctypes, mmap
file = open({str(path)!r}, "w+b")
file.truncate({size})
buffer = mmap.mmap(file.fileno(), {size})
parts = [memoryview(buffer)[start:][:1024] for start in range(0, {size}, 1024)]
file.truncate({1 << 20})
libc = ctypes.CDLL(None)
os.umask(0o22)
libc.signal(signal.SIGBUS, libc.umask)
result = os.getpid()
""")
        user.begin(f"result = cache.get_into({key!r}, parts)")
        wait_until(lambda: f"Umask:\t{signal.SIGBUS:04o}" in Path(f"/proc/{pid}/status").read_text())

    def arrived(self):
        return self.path.read_bytes()

    def allow(self, size):
        os.truncate(self.path, size)

    def finish(self):
        self.allow(self.size)
        return self.user.finish()
