"""Claims blocks of a shared memory pool, reads and writes them, and releases them.

`tenure.aio` has the same calls for asyncio, and `tenure.cache` stores values by key.
"""

import importlib
from types import ModuleType

from tenure._native import (
    BLOCK_SIZE,
    DEFAULT_TIMEOUT,
    VERSION,
    Claim,
    Fabric,
    ReleaseRequest,
    ReleaseRequests,
    Reserve,
    Worker,
    connect,
)
from tenure.errors import Error, Fenced, NotOwner, Refused, Unavailable
from tenure.extents import Extent, Listing, PendingRelease
from tenure.permit import Permit

__version__ = VERSION
__all__ = [
    "BLOCK_SIZE",
    "DEFAULT_TIMEOUT",
    "Claim",
    "Error",
    "Extent",
    "Fabric",
    "Fenced",
    "Listing",
    "NotOwner",
    "PendingRelease",
    "Permit",
    "Refused",
    "ReleaseRequest",
    "ReleaseRequests",
    "Reserve",
    "Unavailable",
    "Worker",
    "connect",
]


def __getattr__(name: str) -> ModuleType:
    """So that `tenure.cache` works after a plain `import tenure`, and only its users pay for loading it."""
    if name in ("aio", "cache"):
        return importlib.import_module(f"tenure.{name}")
    raise AttributeError(f"module 'tenure' has no attribute {name!r}")
