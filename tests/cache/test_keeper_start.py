"""The first user starts a keeper from wherever Python and the package lie."""

import os
import sys

from harness import BUILD, run


def test_a_keeper_starts_from_paths_with_an_equals_sign_and_a_colon(one_cluster, open_cache, tmp_path):
    (odd := tmp_path / "lr=0.1:b").mkdir()
    (odd / "python3").symlink_to(sys.executable)
    (odd / "tenure").symlink_to(BUILD / "python/tenure")
    program = f"""
import os, sys
del os.environ["PYTHONPATH"]
sys.path.insert(0, {str(odd)!r})
from tenure.cache import Cache
assert Cache({str(one_cluster.dir)!r}, 0, timeout=20).set("key", b"value")
"""
    run(odd / "python3", "-c", program, env=os.environ)  # with any sanitizer
    assert open_cache(one_cluster).get("key") == b"value"
