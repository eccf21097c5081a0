"""What a program's own machine refuses it is named. It aborts nothing, and no device is blamed."""

import errno
import os
import platform
import re
import sys

import pytest

from harness import TENURE, run, wait_until

FIPS_ONLY = (
    "openssl_conf = main\n[main]\nalg_section = algorithms\n[algorithms]\ndefault_properties = fips=yes\n"
)
CLAIM = "import sys, tenure; tenure.connect(sys.argv[1], 0, timeout=3).claim(timeout=3)"


def python(*arguments, **more):
    return run(sys.executable, "-c", *arguments, check=False, env=os.environ | more)


@pytest.fixture
def encrypted(configure):
    cluster = configure(transport="tcp", hosts=1)
    toml = cluster.dir / "cluster.toml"
    toml.write_text("encrypt_loopback = true\n" + toml.read_text())
    (cluster.dir / "openssl.cnf").write_text(FIPS_ONLY)
    return cluster.start()


def blames(done, cause):
    said = done.stdout + done.stderr
    assert done.returncode != 0 and cause in said and not re.search("not answer|nothing answers", said), said


def test_a_worker_and_commands_without_the_cipher_name_openssl(encrypted):
    fips = {"OPENSSL_CONF": str(encrypted.dir / "openssl.cnf")}
    blames(python(CLAIM, encrypted.dir, **fips), "OpenSSL")
    for command in ("status", "health", "check", "who 0", "extent list", "ban 0 --timeout 3", "host drain 0"):
        blames(encrypted.tenure(*command.split(), check=False, env=fips), "OpenSSL")


def test_an_agent_without_the_cipher_says_so_and_tells_its_workers(encrypted):
    agent = encrypted.agents[0]
    agent.kill()
    agent.output.write_text("")
    agent.argv = ["env", f"OPENSSL_CONF={encrypted.dir}/openssl.cnf", *agent.argv]
    agent.start()
    wait_until(lambda: "cannot attach" in agent.said())
    assert "OpenSSL" in agent.said()
    blames(python(CLAIM, encrypted.dir), "in the agent, no link")
    agent.kill()  # one that is only told to stop waits until it can tell the device


def test_a_name_that_does_not_resolve_is_not_a_silent_device(one_cluster, tmp_path):
    (tmp_path / "keys").symlink_to(one_cluster.dir / "keys")
    text = (one_cluster.dir / "cluster.toml").read_text()
    # No name server is asked about a label of over 63 characters.
    (tmp_path / "cluster.toml").write_text(text.replace('address = "127.0.0.1', 'address = "' + "x" * 64))
    blames(run(TENURE, "status", "--dir", tmp_path, check=False), "cannot resolve")


# A seccomp filter: load the call's number; if it is the one, fail it; else allow it.
FILTER = """
import ctypes, struct, sys, tenure, tenure.cache
folder, number, error = sys.argv[1], *map(int, sys.argv[2:])
steps = [(0x20, 0, 0, 0), (0x15, 0, 1, number), (6, 0, 0, 0x50000 | error), (6, 0, 0, 0x7FFF0000)]
program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
libc = ctypes.CDLL(None)
assert libc.prctl(38, 1, 0, 0, 0) == 0
assert libc.prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(program)), 0, 0) == 0
"""
REFUSING = f"""{FILTER}
try:
    tenure.connect(folder, 0, timeout=3).claim(timeout=3).write(0, bytes(1 << 20), timeout=3)
    print(tenure.cache.Cache(folder, 0, timeout=3).set("key", b"value"))
except tenure.Error as raised:
    print(raised)
"""
NEEDLESS = {"epoll_pwait2": 441, "ppoll": 271, "ioctl": 16, "close_range": 436}
NEEDED = {
    "epoll_wait": 232,
    "epoll_ctl": 233,
    "epoll_create1": 291,
    "eventfd2": 290,
    "timerfd_create": 283,
    "timerfd_settime": 286,
    "socket": 41,
    "connect": 42,
    "setsockopt": 54,
    "statx": 332,
    "getrandom": 318,
}


@pytest.mark.release_only
@pytest.mark.skipif(platform.machine() != "x86_64", reason="the calls' numbers are those of x86-64")
@pytest.mark.parametrize("call", NEEDLESS | NEEDED)
def test_a_refused_system_call_is_done_without_or_named(one_cluster, open_cache, call):
    open_cache(one_cluster)
    done = python(REFUSING, one_cluster.dir, (NEEDLESS | NEEDED)[call], errno.EPERM)
    assert done.returncode == 0, done.stderr
    assert ("True" if call in NEEDLESS else "Operation not permitted") in done.stdout + done.stderr


DROPPING = f"""{FILTER}
owner, sibling = tenure.connect(folder, 0), tenure.connect(folder, 0)
for _ in range(50):
    permit = owner.claim().permit()
    try:
        sibling.store(0, b"late", permit=permit)
    except tenure.NotOwner:
        continue
    sys.exit("a dropped claim's permit stored")
"""


@pytest.mark.release_only
@pytest.mark.skipif(platform.machine() != "x86_64", reason="the calls' numbers are those of x86-64")
def test_no_permit_is_issued_that_a_drop_could_not_end(one_cluster):
    pwrite = 18
    said = python(DROPPING, one_cluster.dir, pwrite, errno.EPERM).stderr
    assert re.search("Unavailable: cannot issue a permit.*Operation not permitted", said), said


@pytest.mark.release_only
@pytest.mark.skipif(platform.machine() != "x86_64", reason="the calls' numbers are those of x86-64")
def test_a_device_that_cannot_make_rings_does_not_start(configure):
    memfd_create = 319
    device = f"import os; os.execv({str(TENURE)!r}, ['tenure', 'pool', '--dir', folder])"
    done = python(FILTER + device, configure().dir, memfd_create, errno.EPERM)
    assert (done.returncode, "cannot make a ring" in done.stderr) == (1, True)
