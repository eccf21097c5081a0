"""What passes between a cache's users and its keeper: lines of JSON, on a Unix socket beside the agent's.

A request is `[verb, argument, ...]`, and names a method of `keeper.Session`. All but `unpin` get a reply.
"""

from __future__ import annotations

import contextlib
import json
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any

VERSION = 1
MAX_KEY_BYTES = 1024
MAX_BATCH = 256  # keys in one request
MAX_REQUEST_BYTES = 2 << 20  # a full batch of the longest keys, with every byte escaped

# Where a value lies: (block, word, era, offset, length) for each piece. The first three are a permit.
Plan = list[tuple[int, int, int, int, int]]

_encode = json.JSONEncoder(separators=(",", ":"), check_circular=False).encode
_decode = json.JSONDecoder().raw_decode


def encode(message: object) -> bytes:
    return (_encode(message) + "\n").encode()


def decode(line: bytes | bytearray) -> Any:
    return _decode(line.decode())[0]


def beside(agent_socket: Path, suffix: str) -> Path:
    """One of the keeper's files: "sock", "lock" or "log"."""
    return agent_socket.with_name(f"{agent_socket.stem}.cache.{suffix}")


@contextlib.contextmanager
def socket_address(path: Path) -> Iterator[str]:
    """A short name for `path`, since a socket's address holds only 107 bytes."""
    folder = os.open(path.parent, os.O_PATH | os.O_DIRECTORY)
    try:
        yield f"/proc/self/fd/{folder}/{path.name}"
    finally:
        os.close(folder)
