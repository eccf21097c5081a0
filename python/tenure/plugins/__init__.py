"""Thin layers over `tenure.cache` for serving stacks."""

import hashlib
import json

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
