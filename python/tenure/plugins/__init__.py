"""Thin layers over `tenure.cache` for serving stacks."""

from __future__ import annotations

import difflib
import hashlib
import json
import logging
import sys
from collections.abc import Collection, Iterable, Mapping
from typing import Any

from tenure.cache import _options

CACHE_OPTIONS = ("directory", "head", "socket", "capacity", "timeout", "shared")

log = logging.getLogger("tenure.cache")


def cache_options(given: Mapping[str, Any]) -> dict[str, Any]:
    """A null stands for the default."""
    return {name: given[name] for name in CACHE_OPTIONS if given.get(name) is not None}


def check_names(given: Iterable[object], own: Collection[str], where: str, *, shared: bool = False) -> None:
    """Refuses all but `own` and the options of `Cache`. In a config that is `shared` with the stack, a name
    that resembles none of them may be the stack's, and gets a warning.
    """
    known = ["namespace", *own, *CACHE_OPTIONS]
    for name in sorted({*map(str, given)} - {*known}):
        typed = name.lower()
        meant = difflib.get_close_matches(typed, known, 1, 0.75) or [
            each for each in known if each in typed.replace("-", "_").split("_") or each.startswith(typed)
        ]
        advice = f'did you mean "{meant[0]}"?' if meant else f"its options are {', '.join(known)}"
        complaint = f'"{name}" in {where} is no option of Tenure\'s plug-in: {advice}'
        if meant or not shared:
            raise ValueError(complaint)
        log.warning("%s", complaint)


def thread_count(num_workers: object) -> int:
    return 4 if num_workers is None else _options.integer("num_workers", num_workers, 1, 1024)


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
