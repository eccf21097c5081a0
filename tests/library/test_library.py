"""The C++ worker library under threads, timeouts and close(). The cases are in tests/library."""

import re

import pytest

from faults import Cuts
from harness import BUILD, ROOT, run

SOURCE = "".join(file.read_text() for file in sorted((ROOT / "tests/library").glob("*.cc")))
CASES = re.findall(r"^TEST\(Library, (\w+)\)", SOURCE, re.M)


@pytest.mark.parametrize("case", CASES)
def test_library(configure, transport, case):
    cluster = configure(transport=transport)
    cuts = Cuts(cluster)
    cluster.start()
    env = {"TENURE_DIR": str(cluster.dir), "TENURE_CUTS": str(cuts.file)}
    done = run(BUILD / "test" / "library_test", f"--gtest_filter=Library.{case}", env=env, timeout=300)
    assert "[  PASSED  ] 1 test" in done.stdout
    cluster.audit()
