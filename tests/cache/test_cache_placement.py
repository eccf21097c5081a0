"""A prompt lies on one device, so the loss of another leaves it whole."""

import pytest

from faults import dead
from harness import wait_until
from sharing import start_members
from values import KIB, value_of

PAGE = value_of(1, 643 * KIB)


def pages(prompt, rank, turn):
    return [f"{prompt}-{rank}-{turn}-{page}" for page in range(4)]


@pytest.mark.parametrize("shared", [False, True])
def test_the_loss_of_a_device_spoils_only_whole_prompts(configure, open_cache, shared):
    cluster = start_members(configure, hosts=1, devices=2)
    cache = open_cache(cluster, shared=shared)
    prompts = {prompt: [] for prompt in range(12)}
    for turn in range(2):
        for rank in range(2):
            for prompt, keys in prompts.items():
                batch = pages(prompt, rank, turn)
                place = {"group": f"{prompt}-{turn}", "after": f"{prompt}-{turn - 1}"}
                assert all(cache.set_many(dict.fromkeys(batch, PAGE), **place))
                keys += batch
    before = cache.stats().value_bytes
    with dead(cluster.devices[1]):
        cluster.devices[1].wipe_memory()
    cluster.wait_attached()
    wait_until(lambda: cache.stats().value_bytes < before)
    assert [len({*cache.exists_many(keys)}) for keys in prompts.values()] == [1] * len(prompts)


@pytest.fixture
def filled(configure, open_cache):
    cluster = start_members(configure, hosts=2, devices=3, size="3GiB")
    cache, heir = (open_cache(cluster, head, shared=True) for head in range(2))
    assert all(cache.set(str(number), PAGE) for number in range(180))
    return cluster, heir


def test_a_devices_drain_moves_values_to_one_device(filled):
    cluster, _ = filled
    fullest = min(cluster.status()["devices"], key=lambda device: device["free"])["index"]
    cluster.tenure("device", "drain", fullest)
    stores = [line for line in cluster.log() if (line["op"], line.get("area")) == ("store", "data")]
    assert len({line["device"] for line in stores if line["worker"] == "cache-keeper"}) == 1


def test_a_hosts_drain_leaves_values_on_their_devices(filled):
    cluster, heir = filled

    def blocks_of(op, head):
        lines = [line for line in cluster.log() if (line["op"], line.get("area")) == (op, "data")]
        return {line["block"] for line in lines if line["head"] == head and line["worker"] != "cache-keeper"}

    written = blocks_of("store", 0)
    cluster.tenure("host", "drain", 0)
    assert all(heir.get(str(number)) == PAGE for number in range(180))
    assert len(written) >= 57 and blocks_of("load", 1) == written
