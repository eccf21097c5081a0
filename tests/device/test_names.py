"""Names and addresses as real networks have them.

Each case runs this file as a program, in namespaces of its own that hold its network and its name server.
"""

import os
import socket
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest

from harness import ROOT, TENURE, native_env, run

UNSHARE = [
    "unshare",
    "--map-root-user",
    "--mount",
    "--net",
    "--pid",
    "--fork",
    "--kill-child",
    "--mount-proc",
]
NETWORK = """
    export PATH=$PATH:/usr/sbin:/sbin
    mount -t tmpfs none /dev/shm; mount -t tmpfs none /run
    mount --bind nsswitch.conf /etc/nsswitch.conf
    ip link set lo up; ip link add va type veth peer name vb; ip link set va up; ip link set vb up
    ip addr add 192.0.2.1/24 dev va; ip addr add 2001:db8::1/64 dev va nodad
    for n in 5 6 7 8 9; do ip neigh add 2001:db8::$n lladdr 02:00:00:00:00:0$n dev va; done
    mount --bind resolv.conf /etc/resolv.conf
"""
SILENT = [f"2001:db8::{n}" for n in range(5, 10)]  # packets to these go to nobody
CASES = {
    "the first address is silent": (0, [SILENT[0], "192.0.2.1"]),
    "five addresses are silent": (0, [*SILENT, "192.0.2.1"]),
    "IPv4 only": (0, ["192.0.2.1"]),
    "IPv6 only": (0, ["2001:db8::1"]),
    "a slow look-up": (1.3, ["192.0.2.1"]),
}


@pytest.mark.parametrize("case", CASES)
def test_a_device_is_reached_by_name(case, tmp_path):
    if run(*UNSHARE, "true", check=False).returncode != 0:
        pytest.skip("this user may not make namespaces")
    (tmp_path / "nsswitch.conf").write_text("passwd: files\ngroup: files\nhosts: dns\n")
    (tmp_path / "resolv.conf").write_text("nameserver 127.0.0.1\n")
    env = os.environ | {"PYTHONPATH": str(ROOT / "tests/harness")}  # with any sanitizer
    run(*UNSHARE, sys.executable, __file__, case, cwd=tmp_path, env=env)


def serve_names(server, delay, addresses):
    """Answers every query with those of the addresses that are of its type."""
    while True:
        query, peer = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        kind = question[-4:-2]
        family = socket.AF_INET if kind == b"\0\1" else socket.AF_INET6
        found = [socket.inet_pton(family, a) for a in addresses if (":" in a) == (family == socket.AF_INET6)]
        reply = query[:2] + struct.pack("!5H", 0x8180, 1, len(found), 0, 0) + question
        for address in found:
            reply += b"\xc0\x0c" + kind + struct.pack("!HIH", 1, 0, len(address)) + address
        threading.Timer(delay, server.sendto, (reply, peer)).start()


def claim_by_name(delay, addresses):
    subprocess.run(["sh", "-ec", NETWORK], check=True, env=native_env())
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind(("127.0.0.1", 53))
    threading.Thread(target=serve_names, args=(server, delay, addresses), daemon=True).start()

    rack = Path("rack").resolve()
    run(
        TENURE,
        "init",
        "--dir",
        rack,
        "--size",
        "64MiB",
        "--device",
        "pool-a",
        "--manager",
        "ctl",
        "--host",
        "gpu",
    )
    daemons = [
        subprocess.Popen([TENURE, role, "--dir", rack / "machines" / name, flag, "0"], env=native_env())
        for role, name, flag in [
            ("pool", "pool-a", "--index"),
            ("manager", "ctl", "--index"),
            ("agent", "gpu", "--head"),
        ]
    ]
    import tenure

    with tenure.connect(socket="/run/tenure/agent.sock", timeout=60) as worker:
        claim = worker.claim(timeout=30)
        claim.write(0, b"here", timeout=30)
        run(TENURE, "status", "--dir", rack)
        time.sleep(4)  # long enough for a host whose beats do not get through to be fenced
        assert claim.read(0, 4) == b"here"
    assert all(daemon.poll() is None for daemon in daemons)


if __name__ == "__main__":
    claim_by_name(*CASES[sys.argv[1]])
