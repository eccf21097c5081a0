"""Thin layers over `tenure.cache` for serving stacks."""


def weights_namespace(namespace: str | None, where: str) -> str:
    """No stack identifies its weights, so any default would serve one model's KV to its successor."""
    if not namespace:
        raise ValueError(
            f'add a "namespace" to {where} that names these exact weights, such as the checkpoint\'s '
            "revision or hash: servers with the same model name and namespace share their KV"
        )
    return namespace
