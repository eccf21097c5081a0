"""What a host answers costs its asker little memory, whatever it is."""

import hashlib
import os
import socket
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import TENURE, run, wait_until

QUESTIONS, ANSWER = 5, 6
PIECE = 256 << 10


class AsAgent:
    """A connection to the device's service with head 0's key, as docs/formats/wire.md has it."""

    def __init__(self, cluster):
        host, port = cluster.config["device"][0]["address"].split(":")
        self.link = socket.create_connection((host, int(port)))
        key = bytes.fromhex((cluster.dir / "keys/head-0.key").read_text().split()[2])
        hello = (
            b"TNRE\1\0\0\0TNREmoreoffers\x6f\xdf"
            + os.urandom(16)
            + bytes(8)
            + struct.pack("<28xHBBBB6x", 0, 2, 0, 3, 0)
        )
        self.link.sendall(hello)
        proof = hashlib.blake2b(b"\1" + hello + self.receive(48) + bytes(112), key=key, digest_size=32)
        self.link.sendall(proof.digest() + bytes(112))
        self.receive(104)

    def receive(self, size):
        return self.link.recv(size, socket.MSG_WAITALL) if size else b""

    def call(self, number, question=0, offset=0, length=0, data=b""):
        self.link.sendall(
            struct.pack("<IB3xQQQHB5x", 32 + len(data), 1, question, offset, length, 0, number) + data
        )
        return self.receive(struct.unpack("<I12x", self.receive(16))[0])


LIST = b'{"workers":[{"slot":0,"name":"","answer":{"busy":0,"devices":[{"device":0,"incarnation":1,"blocks":"'


@pytest.mark.release_only
@pytest.mark.parametrize(
    ("before", "repeated", "millions", "after"),
    [(b"", b"[", 12, b""), (b"[", b"{},", 4, b"0]"), (LIST, b"_", 32, b'"}]}}]}')],
    ids=["nested", "flat", "runs"],
)
def test_a_leak_check_refuses_a_bloated_answer_in_little_memory(configure, before, repeated, millions, after):
    cluster = configure(hosts=1, size="8TiB", transport="tcp").start()
    cluster.tenure("silence", "--suspend", "1h")
    cluster.managers[0].stop()  # whose own checks would ask too
    agent, answer = AsAgent(cluster), before + repeated * (millions << 20) + after
    with cluster.connect().claim(1), ThreadPoolExecutor() as aside:
        cluster.agents[0].pause()
        limited = ["prlimit", f"--data={200 << 20}", TENURE]
        check = aside.submit(run, *limited, "check", "--dir", cluster.dir, check=False)
        (question,) = struct.unpack_from("<Q", wait_until(lambda: agent.call(QUESTIONS)))
        for offset in range(0, len(answer), PIECE):
            agent.call(ANSWER, question, offset, len(answer), answer[offset : offset + PIECE])
        done = check.result()
        cluster.agents[0].resume()
    assert "makes no sense" in done.stdout, done.stderr
