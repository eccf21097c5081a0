"""Known issues of a host's cache."""

import pytest

from harness import BLOCK
from keepers import first_block


@pytest.mark.xfail(reason="a delete changes only the index", raises=pytest.fail.Exception)
def test_a_deleted_value_cannot_be_loaded_by_its_address(one_cluster, open_cache):
    cache = open_cache(one_cluster)
    assert cache.set("deleted", b"a secret") and cache.set("kept", b"value") and cache.delete("deleted")
    if b"a secret" in one_cluster.connect(0).load(first_block(one_cluster) * BLOCK, BLOCK):
        pytest.fail("a worker of the same host read it")
