"""Names a server's settings for its keys: all but those known to be harmless, so that a new one misses."""

from __future__ import annotations

import dataclasses
import enum
import functools
import inspect
import logging
import os
import re
import sys
import traceback
from collections.abc import Iterator, Mapping
from types import FrameType
from typing import Any

from tenure.plugins import digest, log

# Where a process runs and what it reports. Kubernetes adds such variables for a service named like the stack.
_HARMLESS_VARIABLES = """
    *_PORT *_PORT_* *_HOST *_HOSTNAME *_IP *_IPS *_ADDR *_URL *_ENDPOINT *_DP_RANK* *_LOCAL_RANK *_API_KEY
    *_CACHE_DIR *_SO_PATH *_TIMEOUT* *_LOG_* *_LOGGING* *_PROFILER_* *_TRACE_* *_METRICS* *DUMP_*
    *_USE_MODELSCOPE *_ALLOW_*LONG*_LEN
"""
# These give a checkpoint's own weights.
_PLAIN_LOAD_FORMATS = "auto hf pt safetensors fastsafetensors instanttensor npcache runai_streamer layered"
PLAIN_LOADING = " ".join(f"load_format={name}" for name in _PLAIN_LOAD_FORMATS.split())
_LISTS_OF_FIELDS = ("__slots__", "__struct_fields__")  # the second is msgspec's


class Harmless:
    """Settings that change neither the KV of a prompt, beyond rounding, nor the order of its bytes.

    Each section has names, or NAME=VALUE, between spaces. A `*` stands for any part of one name. A section
    may lie at any depth, as a draft model's config does, but that of "" is the top.
    """

    def __init__(self, sections: Mapping[str, str]) -> None:
        patterns = (
            (r"(.*\.)?" + _pattern(section + ".") if section else "") + _pattern(name)
            for section, names in sections.items()
            for name in names.split()
        )
        self._matches = re.compile("|".join(patterns)).fullmatch

    def others_in(self, thing: object) -> dict[str, str]:
        """Every other setting in `thing`, by its path. None counts as absent."""
        return {path: value for path, value in self._walk(thing, "", {}) if path}

    def _walk(
        self, thing: object, path: str, seen: dict[int, tuple[object, str]]
    ) -> Iterator[tuple[str, str]]:
        if thing is None or self._matches(path):
            return
        if isinstance(thing, str) and self._matches(f"{path}={getattr(thing, 'value', thing)}"):
            return
        if isinstance(thing, set | frozenset):  # whose order differs between processes
            thing = sorted(str(dict(self._walk(each, path, dict(seen)))) for each in thing)
        if (parts := parts_of(thing)) is None:
            yield path, _text(thing)
        elif id(thing) in seen:  # configs refer to each other
            yield path, f"as {seen[id(thing)][1]}"
        else:
            if not isinstance(thing, tuple):  # of which equal ones may be one
                seen[id(thing)] = thing, path
            yield path, type(thing).__name__
            for name, part in parts.items():
                yield from self._walk(part, f"{path}.{name}" if path else str(name), seen)


def variables(prefixes: tuple[str, ...], harmless: str) -> dict[str, str]:
    """A stack's part of the environment."""
    own = {name: value for name, value in os.environ.items() if name.startswith(prefixes)}
    return Harmless({"": f"{_HARMLESS_VARIABLES} {harmless}"}).others_in(own)


def name_of(settings: dict[str, str]) -> str:
    name = digest(settings)
    log.info("this server shares pages with those whose settings are %s", name[:16])
    if log.isEnabledFor(logging.DEBUG):
        for path, value in sorted(settings.items()):
            log.debug("setting %s is %s", path, digest(value)[:8])  # an unknown one may be a secret
    return name


def is_called_by(*functions: str) -> bool:
    return any(frame.f_code.co_name in functions for frame in _callers())


def of_callers(variable: str, having: str = "__class__") -> Any:
    """A plug-in is told little of its server, so it looks at who calls it. None if no caller has that."""
    values = (frame.f_locals.get(variable) for frame in _callers())
    return next((value for value in values if value is not None and hasattr(value, having)), None)


def _callers() -> Iterator[FrameType]:
    return (frame for frame, _ in traceback.walk_stack(sys._getframe()))


def _pattern(name: str) -> str:
    return re.escape(name).replace(r"\*", "[^.]*")


def parts_of(thing: Any) -> Mapping[Any, object] | None:
    """None for a plain value."""
    if isinstance(thing, str | bytes | int | float | enum.Enum | os.PathLike) or _is_code(thing):
        return None
    if isinstance(thing, Mapping):
        return thing
    if isinstance(thing, list | tuple):
        return dict(enumerate(thing))
    if isinstance(thing, functools.partial):
        return {"func": thing.func, "args": thing.args, "keywords": thing.keywords}
    if hasattr(type(thing), "tolist"):  # an array, whose text leaves out the middle
        return {"values": thing.tolist()}
    slots = (vars(kind).get(each, ()) for kind in type(thing).__mro__ for each in _LISTS_OF_FIELDS)
    names = [name for some in slots for name in ([some] if isinstance(some, str) else some)]
    names = [name for name in [*names, *getattr(thing, "__dict__", ())] if not name.startswith("__")]
    if dataclasses.is_dataclass(thing):  # whose other private attributes are derived from its fields
        names = [field.name for field in dataclasses.fields(thing)] + [n for n in names if n[0] != "_"]
    return {name: getattr(thing, name, None) for name in names} or None


def _is_code(thing: object) -> bool:
    return inspect.isclass(thing) or inspect.isroutine(thing) or inspect.ismodule(thing)


def _text(thing: object) -> str:
    if _is_code(thing):
        return str([getattr(thing, name, None) for name in ("__module__", "__qualname__", "__name__")])
    return repr(thing) if isinstance(thing, str | bytes) else re.sub(r" at 0x\w+", "", repr(thing))
