"""The cache as its users see it."""

from __future__ import annotations

import math
import operator
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, NamedTuple, TypeVar

from tenure import _native
from tenure._native import BLOCK_SIZE, Worker
from tenure._types import Buffer, StrPath
from tenure.cache.host import Host, Link
from tenure.cache.protocol import MAX_BATCH, MAX_KEY_BYTES, Plan
from tenure.errors import Unavailable

Key = str | bytes
T = TypeVar("T")

_BATCH_BYTES = 256 << 20  # reserved in one request, so that claiming them keeps nobody waiting for long


class Stats(NamedTuple):
    """Of the host's whole cache, in all namespaces, since its keeper started."""

    values: int
    value_bytes: int
    claimed_bytes: int
    capacity: int
    hits: int
    misses: int
    evictions: int
    keeper_pid: int


class Cache:
    """Values by key, shared by all processes of one host. Any number of threads may use it.

    Once it is open, only a bad argument raises. A fence, a refusal, or a device or keeper that is out of
    reach makes reads miss and writes fail. After a failed write, this process never gets the earlier value.

    `directory`, `head` and `socket` find the agent, as for `tenure.connect`. `capacity` sets the size of the
    host's whole cache, in bytes, while this one is open. `timeout` is how many seconds a call waits for any
    one answer.
    """

    def __init__(
        self,
        directory: StrPath | None = None,
        head: int | None = None,
        *,
        namespace: Key = "default",
        capacity: int | None = None,
        socket: StrPath | None = None,
        timeout: float = 1.0,
    ) -> None:
        self._namespace = _text(namespace, "namespace")
        if not 0 < timeout < math.inf:
            raise ValueError(f"timeout must be a positive number of seconds, not {timeout}")
        if capacity is not None and (capacity := operator.index(capacity)) < BLOCK_SIZE:
            raise ValueError(
                f"capacity is in bytes, and must be at least one block ({BLOCK_SIZE}), not {capacity}"
            )
        agent_socket = _native.agent_socket(directory, head, socket).absolute()
        if not agent_socket.is_socket():
            raise Unavailable(f"there is no agent at {agent_socket}: start `tenure agent`, or `tenure up`")
        self._host: Host | None = Host.at(agent_socket, float(timeout), capacity)
        self.stats()  # so that the first real call need not wait for a keeper to start

    def set(self, key: Key, value: Buffer) -> bool:
        """Stores a contiguous buffer, or a list of them end to end. True once the whole host can get it."""
        return self.set_many([(key, value)])[0]

    def get(self, key: Key) -> bytes | None:
        return self.get_many([key])[0]

    def get_into(self, key: Key, buffer: Buffer) -> int | None:
        """Fills the start of `buffer`, and returns the value's size. After a miss it may hold anything."""
        return self.get_many_into([key], [buffer])[0]

    def exists(self, key: Key) -> bool:
        """This does not count as a use of the value."""
        return self.exists_many([key])[0]

    def delete(self, key: Key) -> bool | None:
        """Whether it was there. None if the keeper is out of reach: it is told when it is back."""
        return self.delete_many([key])[0]

    __contains__ = exists

    def set_many(self, items: Mapping[Any, Buffer] | Iterable[tuple[Key, Buffer]]) -> list[bool]:
        pairs = list(items.items() if isinstance(items, Mapping) else items)
        keys = [_text(key) for key, _ in pairs]
        values = [value for _, value in pairs]
        sizes = _native.buffer_sizes(values, writable=False)

        def store(worker: Worker, link: Link, part: slice) -> list[bool]:
            plans = link.ask("reserve", self._namespace, keys[part], sizes[part])
            stored: list[bool] = link.ask(
                "commit", _native.store_values(worker, plans, values[part], link.timeout)
            )
            return stored

        return self._in_batches(sizes, store, False, lambda done: keys[done:])

    def get_many(self, keys: Iterable[Key]) -> list[bytes | None]:
        texts = _texts(keys)
        return self._load(texts, [None] * len(texts), lambda plans, part: plans)

    def get_many_into(
        self, keys: Iterable[Key], buffers: Iterable[Buffer], *, exact: bool = False
    ) -> list[int | None]:
        """A value too large for its buffer is a ValueError. With `exact`, any other size is a miss."""
        texts, targets = _texts(keys), list(buffers)
        if len(texts) != len(targets):
            raise ValueError(f"there are {len(texts)} keys but {len(targets)} buffers")
        sizes = _native.buffer_sizes(targets, writable=True)

        def fitting(plans: list[Plan | None], part: slice) -> list[Plan | None]:
            if not exact:
                return plans
            return [
                plan if plan is not None and sum(piece[-1] for piece in plan) == size else None
                for plan, size in zip(plans, sizes[part], strict=True)
            ]

        return self._load(texts, targets, fitting)

    def exists_many(self, keys: Iterable[Key]) -> list[bool]:
        texts = _texts(keys)
        return self._in_batches([0] * len(texts), self._asking("find", texts), False)

    def delete_many(self, keys: Iterable[Key]) -> list[bool | None]:
        texts = _texts(keys)
        return self._in_batches(
            [0] * len(texts), self._asking("delete", texts), None, lambda done: texts[done:]
        )

    def clear(self) -> bool:
        """Deletes every value in this namespace. False if the keeper is out of reach."""
        return self._in_batches(
            [0], lambda worker, link, part: [link.ask("clear", self._namespace)], False, lambda done: None
        )[0]

    def stats(self) -> Stats | None:
        """None if the keeper is out of reach."""
        reply: Any = self._in_batches([0], lambda worker, link, part: [link.ask("stats")], None)[0]
        return Stats(*(reply[field] for field in Stats._fields)) if reply else None

    def close(self) -> None:
        """The values stay. The process's slot is given up with its last cache."""
        self._host = None

    def __enter__(self) -> Cache:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _load(
        self,
        keys: list[str],
        buffers: list[Buffer | None],
        choose: Callable[[list[Plan | None], slice], list[Plan | None]],
    ) -> list[Any]:
        def load(worker: Worker, link: Link, part: slice) -> list[Any]:
            plans = link.ask("pin", self._namespace, keys[part])
            values = _native.load_values(worker, choose(plans, part), buffers[part], link.timeout)
            if plans.count(None) < len(plans):
                link.tell("unpin")
            return values

        results = self._in_batches([0] * len(keys), load, None)
        if host := self._host:
            misses = results.count(None)
            host.count("cache_hits", len(results) - misses)
            host.count("cache_misses", misses)
        return results

    def _asking(self, verb: str, keys: list[str]) -> Callable[[Worker, Link, slice], Any]:
        return lambda worker, link, part: link.ask(verb, self._namespace, keys[part])

    def _in_batches(
        self,
        sizes: Sequence[int],
        run: Callable[[Worker, Link, slice], list[T]],
        failed: T,
        in_doubt: Callable[[int], list[str] | None] | None = None,
    ) -> list[T]:
        """Gives `run` the items, a part at a time. Those left when the keeper is lost have `failed`.

        For a write, `in_doubt` takes how many items were done, and names the keys of the rest for Host.doubt.
        """
        host = self._host
        if host is None:
            raise ValueError("the cache is closed")
        results: list[T] = []
        if borrowed := host.borrow():
            worker, link = borrowed
            try:
                while len(results) < len(sizes):
                    results += run(worker, link, _next_batch(sizes, len(results)))
            except BaseException as error:
                link.close()  # it may be in mid-request, and this frees its pins and reservations
                if not isinstance(error, OSError):
                    raise
                host.failed(error)
            else:
                host.give_back(link)
        if in_doubt and len(results) < len(sizes):
            host.doubt(self._namespace, in_doubt(len(results)))
        return results + [failed] * (len(sizes) - len(results))


def _next_batch(sizes: Sequence[int], start: int) -> slice:
    end, total = start, 0
    while end < min(len(sizes), start + MAX_BATCH) and total < _BATCH_BYTES:
        total += sizes[end]
        end += 1
    return slice(start, end)


def _text(key: Key, what: str = "key") -> str:
    """A key's bytes, as characters that JSON can carry. A str is the same key as its UTF-8."""
    if isinstance(key, str):
        key = key.encode(errors="surrogatepass")
    elif not isinstance(key, bytes):
        raise TypeError(f"a {what} must be str or bytes, not {type(key).__name__}")
    if len(key) > MAX_KEY_BYTES:
        raise ValueError(f"a {what} may have {MAX_KEY_BYTES} bytes, not {len(key)}: use its hash")
    return key.decode("latin-1")


def _texts(keys: Iterable[Key]) -> list[str]:
    if isinstance(keys, str | bytes):
        raise TypeError("this call takes a list of keys, not one key")
    return [_text(key) for key in keys]
