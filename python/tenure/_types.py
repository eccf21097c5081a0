"""Names for annotations."""

import os
from typing import Any, TypeAlias

# Anything with the buffer protocol. Python 3.11 has no type for that, and NumPy's stubs declare none.
Buffer: TypeAlias = Any
StrPath: TypeAlias = str | os.PathLike[str]
