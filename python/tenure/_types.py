"""Names for annotations."""

import os
from typing import Any, TypeAlias

# Anything with the buffer protocol or DLPack. Python 3.11 has no type for those.
# A claim's `write` and `read_into` also take a list or tuple of them.
Buffer: TypeAlias = Any
StrPath: TypeAlias = str | os.PathLike[str]
