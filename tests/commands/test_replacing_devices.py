"""A removed device keeps its index and its block numbers, but its size no longer counts."""

import pytest

import tenure
from harness import BLOCK, kept_claim, wait_until
from values import MIB, value_of

LARGEST = 1 << 26  # blocks


def with_a_past(cluster, removed):
    """Lists so many removed devices of 128 TiB after those that the cluster has."""
    with (cluster.dir / "cluster.toml").open("a") as file:
        file.write('[[device]]\naddress = "127.0.0.1:1"\nsize = "128TiB"\nremoved = true\n' * removed)
    return cluster


def test_the_highest_block_numbers_work_everywhere(configure, open_cache, transport):
    cluster = with_a_past(configure(size="1GiB", transport=transport), 62)
    for head in 0, 1:
        cluster.set_config("host", head, share_cache=True)
    cluster.up()
    first = cluster.json("device", "add", "--size", "1GiB")["first_block"]
    assert first == 512 + 62 * LARGEST
    cluster.tenure("device", "remove", 0)
    worker, sibling = cluster.connect(0), cluster.connect(0)
    claim = kept_claim(worker)
    block = claim.blocks[0]
    assert block >= first
    permit = claim.permit()
    assert worker.load(block * BLOCK, 4) == sibling.load(0, 4, permit=permit) == b"kept"
    assert cluster.json("who", block)["history"][-1]["head"] == 0
    cluster.tenure("check")
    claim.release()
    with pytest.raises(tenure.NotOwner):
        sibling.load(0, 4, permit=permit)

    blocks = f"{first + 500}-{first + 501}"
    cluster.tenure("extent", "add", "--head", 1, "--range", blocks, "--tag", "t")
    assert list(cluster.connect(1).accept("t").blocks) == [first + 500, first + 501]

    value = value_of(1, 3 * MIB)
    setter, getter = (open_cache(cluster, head, shared=True) for head in (0, 1))
    assert setter.set("key", value) and setter.get("key") == value
    wait_until(lambda: getter.get("key") == value)
    cluster.tenure("audit")


def test_only_the_devices_in_the_pool_count_towards_its_size(configure):
    cluster = with_a_past(configure(size="127TiB"), 2)
    cluster.tenure("device", "add", "--size", "1TiB")
    done = cluster.tenure("device", "add", "--size", "2MiB", check=False)
    assert (done.returncode, "remove it first" in done.stderr) == (2, True)


def test_a_pool_that_has_used_every_index_says_what_is_left_to_do(configure):
    done = with_a_past(configure(), 63).tenure("device", "add", "--size", "1GiB", check=False)
    assert (done.returncode, "at that one's name or address" in done.stderr) == (2, True)
