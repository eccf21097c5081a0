"""The sample log still opens, and docs/formats/log.md is enough to write one. Here that plants a fault."""

import gzip
import json
import struct

import pytest

from harness import ROOT

MASK = 2**64 - 1
AGENT, WORKER = 2, 3
CAS, OPEN_SLOT = 3, 6
RINGS = 12288
TABLE = 0x100EAD000  # its address on a 4 GiB device (src/core/protocol/layout.h)


def siphash(key, data):
    constants = struct.unpack(">4Q", b"somepseudorandomlygeneratedbytes")
    a, b, c, d = (half ^ constant for half, constant in zip(key * 2, constants, strict=True))

    def mix(x, y, bits):
        x = (x + y) & MASK
        return x, (y << bits & MASK | y >> 64 - bits) ^ x

    def rounds(count):
        nonlocal a, b, c, d
        for _ in range(count):
            (a, b), (c, d) = mix(a, b, 13), mix(c, d, 16)
            (a, d), (c, b) = mix(a << 32 & MASK | a >> 32, d, 21), mix(c, b, 17)
            c = c << 32 & MASK | c >> 32

    for (word,) in struct.iter_unpack("<Q", data + bytes(7 - len(data) % 8) + bytes([len(data) % 256])):
        d ^= word
        rounds(2)
        a ^= word
    c ^= 0xFF
    rounds(4)
    return a ^ b ^ c ^ d


def sealed(key, data):
    return struct.pack("<Q", siphash(key, data)) + data


def append_claim(path, address, head, incarnation, slot=9):
    """The host's agent opens a slot, which then claims the word at `address`."""
    form = 0b111 | 1 << 6 | 1 << 8 | 7 << 11  # spelled out in full, from nobody to the caller
    records = b""
    for index, (role, op, subject) in enumerate([(AGENT, OPEN_SLOT, 1), (WORKER, CAS, address)]):
        records += struct.pack(
            "<HHQIHBBIBQ", form, index, incarnation, 1, head, role, slot, op, 1, 2 * subject
        )
    log = bytearray(path.read_bytes())
    (salt,) = struct.unpack_from("<Q", log, 24)
    serial, device, through, boot, end, *rest = max(
        struct.unpack_from("<10Q", log, at + 8) for at in (4096, 8192)
    )
    chunk = sealed((salt + 1, end), struct.pack("<QIHBB", through, len(records), 2, 0, 1) + records)
    log[RINGS + end : RINGS + end + len(chunk)] = chunk
    tip = struct.pack("<10Q", serial + 1, device, through + 2, boot, end + len(chunk), *rest)
    at = 4096 * (1 + (serial + 1) % 2)
    log[at : at + 88] = sealed((salt, 0), tip)
    path.write_bytes(log)


@pytest.fixture
def sample(configure):
    pool = configure(size="4GiB")
    pool.file = pool.devices[0].disk / "access.log"
    pool.file.parent.mkdir(exist_ok=True)
    pool.file.write_bytes(gzip.decompress((ROOT / "docs/formats/log-1.sample.gz").read_bytes()))
    return pool


def test_the_sample_opens(sample):
    (report,) = sample.json("audit")["devices"]
    assert (report["records"], report["rejections"], report["fences"]) == (133, 2, 1)
    assert report["from"] == "2027-01-05T00:10:46.984809153Z"
    story = [(r["head"], r["op"], r["result"]) for r in sample.log("--block", 512)]
    assert story == [(1, "cas", "ok"), (1, "store", "ok"), (0, "store", "not-owner"), (None, "cas", "ok")]
    assert sample.json("events")["blocks_lost"] == 4


def test_a_planted_double_grant_fails_the_audit(sample):
    word_of_block_7 = TABLE + 7 * 8
    append_claim(sample.file, word_of_block_7, head=0, incarnation=1)
    assert sample.log("--block", 7)[0]["after"] == {"state": "owned", "head": 0, "incarnation": 1, "slot": 9}
    sample.audit()

    append_claim(sample.file, word_of_block_7, head=1, incarnation=2)
    done = sample.tenure("audit", "--json", check=False)
    (violation,) = json.loads(done.stdout)["devices"][0]["first_violations"]
    assert (done.returncode, violation["rule"]) == (1, "one-owner")
    assert "block 7 " in violation["what"]
