"""Options as people type them, often into a serving stack's JSON or YAML. Each error names its option."""

from __future__ import annotations

import contextlib
import math
import operator
import os
from typing import Any

from tenure import _native
from tenure._types import StrPath

_FLAGS = dict.fromkeys(["true", "yes", "on", "1"], True) | dict.fromkeys(["false", "no", "off", "0"], False)


def integer(name: str, given: Any, least: int = 0, most: float = math.inf) -> int:
    with contextlib.suppress(TypeError, ValueError):
        is_written_out = isinstance(given, str) or (isinstance(given, float) and given.is_integer())
        number = int(given) if is_written_out else operator.index(given)
        if least <= number <= most and not isinstance(given, bool):
            return number
    span = f"from {least} to {most}" if most < math.inf else f"of {least} or more"
    raise _refusal(name, f"a whole number {span}", given)


def size(name: str, given: Any) -> int:
    if not isinstance(given, str):
        return integer(f'{name}, which is in bytes unless it is like "64GiB",', given)
    try:
        return _native.parse_size(given.encode(errors="replace"))
    except ValueError as error:
        raise ValueError(f"{name}: {error}") from None


def seconds(name: str, given: Any) -> float:
    with contextlib.suppress(TypeError, ValueError, OverflowError):
        with_unit = isinstance(given, str) and _native.parse_duration(given)
        is_no_count = type(given).__name__ in ("bool", "timedelta64")  # though `float` takes them
        if 0 < (time := with_unit or float(given)) < math.inf and not is_no_count:
            return time
    raise _refusal(name, 'a positive number of seconds, or a time like "500ms"', given)


def flag(name: str, given: Any) -> bool:
    if (meaning := _FLAGS.get(str(given).strip().lower())) is None:
        raise _refusal(name, "true or false", given)
    return meaning


def text(name: str, given: Any) -> str | None:
    if given is None or isinstance(given, str):
        return given
    raise TypeError(f"{name} must be text, not {given!r}")


def path(name: str, given: StrPath | None) -> StrPath | None:
    if given is None or isinstance(given, str | bytes | os.PathLike):
        return given
    raise TypeError(f"{name} must be a path, not {given!r}")


def _refusal(name: str, wanted: str, given: object) -> Exception:
    kind = ValueError if isinstance(given, str | int | float) else TypeError
    return kind(f"{name} must be {wanted}, not {given!r}")
