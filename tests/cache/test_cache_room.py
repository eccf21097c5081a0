"""The keeper wipes the room of deleted values, and says why a set got none."""

from harness import BLOCK, wait_until
from keepers import first_block


def test_a_deleted_value_cannot_be_loaded_by_its_address_for_long(one_cluster, open_cache):
    cache, worker = open_cache(one_cluster), one_cluster.connect(0)
    assert cache.set("deleted", b"a secret") and cache.set("kept", b"value") and cache.delete("deleted")
    wait_until(lambda: b"a secret" not in worker.load(first_block(one_cluster) * BLOCK, BLOCK))
    assert cache.get("kept") == b"value"


def test_the_keepers_log_says_once_why_a_set_was_refused(one_cluster, open_cache):
    cache = open_cache(one_cluster, capacity=BLOCK)
    assert not any(cache.set("large", bytes(2 * BLOCK)) for _ in range(2))
    assert (one_cluster.runtime / "host-0.cache.log").read_text().count("its namespace's capacity") == 1
