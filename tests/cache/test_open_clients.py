"""Open bugs of the cache's calls. Each test asks for the right behaviour, and so fails."""

import time

import pytest

from faults import paused
from harness import wait_until
from sharing import start_members
from tenure.cache import Cache
from values import MIB, forks, program

pytestmark = pytest.mark.release_only


@pytest.mark.long
@pytest.mark.xfail(reason="only a batch's last page has a home", raises=pytest.fail.Exception)
def test_a_prompt_that_branches_inside_a_batch_stays_on_its_device(configure, open_cache):
    cluster, page = start_members(configure, hosts=1, devices=4, size="4GiB"), bytes(MIB)
    cache, hasty = open_cache(cluster), open_cache(cluster, 0, 0.5)
    prompts = [[f"{user} {at}" for at in range(10)] for user in range(24)]
    for keys in prompts:
        assert cache.set_prefix([*keys[:6], f"{keys[0]} edited", f"{keys[0]} away"], [page] * 8) == 8
    for keys in prompts:
        assert cache.set_prefix(keys[6:], [page] * 4, before=keys[:6]) == 4
    for device in cluster.devices:
        with paused(device):
            time.sleep(1.2)  # after which its values miss
            divided = sum(len({*hasty.exists_many(keys)}) > 1 for keys in prompts)
        if divided:
            pytest.fail(f"{divided} prompts lie on two devices")
        wait_until(lambda: all(all(hasty.exists_many(keys)) for keys in prompts))


@forks
@pytest.mark.long
@pytest.mark.xfail(reason="a child states its capacity only at its first call", raises=pytest.fail.Exception)
def test_the_capacity_of_a_program_stands_after_it_forks_into_a_daemon(configure):
    cluster = configure().up()
    source = """
import os
cache, keys = Cache(sys.argv[1], 0, capacity="32MiB", timeout=20), [*map(str, range(10))]
assert all(cache.set_many((key, bytes(2 << 20)) for key in keys))
if os.fork():
    os._exit(0)
if input():
    print(sum(cache.exists_many(keys)))
"""
    with program(source, str(cluster.dir)) as server:
        assert server.wait() == 0
        time.sleep(3)  # in which the keeper sees the parent go
        Cache(cluster.dir, 0, capacity=4 * MIB, timeout=20).close()
        print("count", file=server.stdin, flush=True)
        if (left := int(server.stdout.readline())) < 10:
            pytest.fail(f"the daemon finds {left} of its 10 values")


@pytest.mark.xfail(reason="each page that was loaded counts as a hit", raises=pytest.fail.Exception)
def test_pages_behind_a_miss_count_as_no_hits(one_cluster, open_cache):
    cache = open_cache(one_cluster, namespace="behind a miss")
    assert cache.set_prefix([*"bc"], [b"page"] * 2) == 2
    assert cache.get_prefix_into([*"abc"], [bytearray(4) for _ in range(3)]) == 0
    if hits := cache.stats().namespace.hits:
        pytest.fail(f"{hits} hits are counted")
