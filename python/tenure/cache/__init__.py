"""Values by key, in the pool, for all processes of one host.

with tenure.cache.Cache(namespace="llama-70b") as cache:
    cache.set("prefix-9f2c", array)
    cache.get_into("prefix-9f2c", array)
"""

from tenure.cache.client import Cache, Stats

__all__ = ["Cache", "Stats"]
