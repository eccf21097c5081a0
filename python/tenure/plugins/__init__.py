"""Thin layers over `tenure.cache` for serving stacks."""

import hashlib
import json
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

CACHE_OPTIONS = ("directory", "head", "socket", "capacity", "timeout")


def weights_namespace(namespace: str | None, where: str) -> str:
    """No stack identifies its weights, so any default would serve one model's KV to its successor."""
    if not namespace:
        raise ValueError(
            f'add a "namespace" to {where} that names these exact weights, such as the checkpoint\'s '
            "revision or hash: servers with the same model name and namespace share their KV"
        )
    return namespace


def digest(*identity: object) -> str:
    """A short name for everything that decides what a page's bytes mean."""
    return hashlib.sha256(json.dumps(identity, sort_keys=True, default=str).encode()).hexdigest()


def describe(thing: object, *fields: str) -> list[str]:
    """For a digest. Which fields exist depends on the stack's version."""
    return [str(getattr(thing, name, None)) for name in fields]


def version_of(stack: str) -> list[str]:
    """For a digest. The cache outlives a server, and an upgrade may reorder a page's bytes unannounced."""
    return describe(sys.modules.get(stack), "__version__")


def started_threads(count: int, name: str) -> ThreadPoolExecutor:
    """If a submit had to start a thread and could not, it would raise and yet leave its job to run later."""
    threads = ThreadPoolExecutor(count, thread_name_prefix=name)
    all_started = threading.Event()
    try:
        for _ in range(count):
            threads.submit(all_started.wait)
    finally:
        all_started.set()
    return threads
