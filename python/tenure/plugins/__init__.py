"""Thin layers over `tenure.cache` for serving stacks."""
