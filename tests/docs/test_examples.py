"""The programs in examples/, under a real model."""

import pytest

from harness import BUILD, ROOT, run
from sharing import start_members

OUTPUTS = {
    "prefix_cache": [
        "first process: 0 of 16 pages hit; same logits: True",
        "second process: 16 of 16 pages hit; same logits: True",
    ],
    "prefill_and_decode": [
        "prefill on host 0: 0 of 16 pages hit",
        "decode on host 1: 16 of 16 pages hit; same logits: True",
    ],
}


@pytest.mark.long
@pytest.mark.release_only
@pytest.mark.parametrize("name", OUTPUTS)
def test_an_example_hits_and_its_logits_match_a_run_with_no_cache(configure, name):
    cluster = start_members(configure, hosts=2, devices=2)
    env = {"PYTHONPATH": str(BUILD / "python"), "OMP_NUM_THREADS": "2"}
    python = ROOT / ".tools/model/bin/python"  # `make test-long` installs it
    done = run(python, "-B", ROOT / f"examples/{name}.py", cluster.dir, env=env, timeout=600)
    assert done.stdout.splitlines() == OUTPUTS[name]
