"""A full pool: fair shares, caches that yield, and quotas that move to where they are needed."""

import collections
import contextlib
import itertools
import threading
import time

import pytest

from evicting import Evicting
from harness import wait_until
from unrefused import Stalls, Unrefused

import tenure  # isort: skip


class Hoarder(contextlib.AbstractContextManager):
    """A thread that claims for as long as it runs. It gives up its oldest claims if refused or asked."""

    def __init__(self, worker, evicts=False, answers=False, blocks=4):
        self.worker, self.evicts, self.blocks = worker, evicts, blocks
        self.claims = collections.deque()
        self.requests = []
        self.reasons = set()
        self.stopping = threading.Event()
        if answers:
            threading.Thread(target=self.listen, args=[worker.release_requests()], daemon=True).start()
        self.thread = threading.Thread(target=self.run)
        self.thread.start()

    @property
    def held(self):
        return len(self.claims) * self.blocks

    def listen(self, queue):
        """Until the worker closes."""
        with contextlib.suppress(tenure.Error):
            while request := queue.get(timeout=60):
                self.requests.append(request)
                for _ in range(0, min(request.amount, self.held), self.blocks):
                    while queue.get(timeout=0):  # a listener that stands still is asked for the same again
                        pass
                    self.release_oldest()

    def release_oldest(self):
        with contextlib.suppress(IndexError):  # the other thread took the last
            self.claims.popleft().release()

    def run(self):
        while not self.stopping.is_set():
            try:
                self.claims.append(self.worker.claim(blocks=self.blocks))
            except tenure.Refused as refusal:
                self.reasons.add(refusal.reason)
                if self.evicts and self.claims:
                    self.release_oldest()
                else:
                    time.sleep(0.005)

    def __exit__(self, *error):
        self.stopping.set()
        self.thread.join()


def granted(worker, blocks):
    with contextlib.suppress(tenure.Refused):
        return worker.claim(blocks=blocks)
    return None


def fill(worker, least=0, **habits):
    """Until it is refused with `least` blocks. On several devices, a stall may get it refused sooner."""
    with Hoarder(worker, **habits) as hoarder:
        wait_until(lambda: hoarder.held >= least)
        hoarder.reasons.clear()
        wait_until(lambda: hoarder.reasons)
    return hoarder


@pytest.mark.parametrize("habit", ["evicts", "answers"])
@pytest.mark.parametrize("devices", [1, 4])
def test_a_host_that_joins_a_full_pool_gets_its_share(configure, habit, devices):
    cluster = configure(devices=devices, managers=2).start()
    with Hoarder(cluster.connect(0), **{habit: True}) as first:
        wait_until(lambda: first.reasons)
        with Hoarder(cluster.connect(1)) as late:
            wait_until(lambda: min(first.held, late.held) >= 0.9 * 1024)
            wait_until(lambda: [host["share"] for host in cluster.json("quota")["hosts"]] == [1024, 1024])
            wait_until(lambda: "share 2 GiB, wants more" in cluster.tenure("status").stdout)
    assert "quota" not in first.reasons | late.reasons
    assert all(request.shortage for request in first.requests)
    assert cluster.log("--rejected") == []
    cluster.audit()


@pytest.mark.parametrize("devices", [1, 4])
def test_a_host_that_never_answers_gets_its_share_from_one_that_evicts(configure, devices):
    cluster = configure(devices=devices, managers=2).start()
    with Hoarder(cluster.connect(0), evicts=True) as first:
        wait_until(lambda: first.reasons)
        with Hoarder(cluster.connect(1)) as late:
            wait_until(lambda: late.held >= 1024)
    assert "quota" not in first.reasons | late.reasons
    assert cluster.log("--rejected") == []
    cluster.audit()


def test_a_host_that_keeps_asking_for_the_whole_pool_gets_it_once_it_is_free(configure):
    cluster = configure().start()
    claim, greedy = cluster.connect(0).claim(blocks=100), cluster.connect(1)
    assert not granted(greedy, 2048)
    time.sleep(0.5)
    assert claim.release()
    assert greedy.claim(blocks=2048).release()


def test_shares_follow_weights(configure):
    cluster = configure()
    cluster.set_config("host", 1, weight=3)
    cluster.start()
    with Hoarder(cluster.connect(0), answers=True) as light:
        wait_until(lambda: light.reasons)
        with Hoarder(cluster.connect(1), answers=True) as heavy:
            wait_until(lambda: heavy.held >= 0.95 * 1536 and light.held >= 0.95 * 512)


def test_nothing_is_taken_and_with_no_manager_nobody_is_limited(configure):
    cluster = configure().start()
    first = fill(cluster.connect(0))
    with Hoarder(cluster.connect(1), blocks=512) as late:
        wait_until(lambda: cluster.host(1)["wants_more"])
        time.sleep(0.5)
        assert (cluster.host(0)["blocks"], late.held) == (2048, 0)
        cluster.managers[0].kill()
        first.claims.pop().release()
        assert wait_until(lambda: granted(first.worker, 4))


@pytest.mark.parametrize(("quota", "head"), [("none", 0), ("none", 1), ("1GiB", 0)])
def test_a_cache_yields_to_a_live_claim(configure, quota, head):
    cluster = configure(devices=2).start()
    cluster.tenure("quota", 0, quota)
    cache = fill(cluster.connect(0, cache=True), 2048 if quota == "none" else 512, answers=True)
    assert cache.requests == []
    live = cluster.connect(head)
    held = [wait_until(lambda: granted(live, 100)) for _ in range(4)]
    assert cache.requests[0].shortage
    assert all(claim.release() for claim in held)


def test_a_cache_is_asked_for_what_a_lower_quota_leaves_no_room_for(configure):
    cluster = configure().start()
    cache = fill(cluster.connect(0, cache=True), answers=True)
    cluster.tenure("quota", 0, "1GiB")
    wait_until(lambda: cache.held <= 512)


def test_a_claim_that_fits_the_quota_is_granted_though_it_fits_no_part(configure):
    cluster = configure(devices=2, managers=2).start()
    cluster.tenure("quota", 0, "1GiB")
    with Stalls(cluster) as stalls:
        unrefused = Unrefused(stalls, excuses=1)
        held = [unrefused(300), unrefused(212, contiguous=True)]
        with pytest.raises(tenure.Refused) as refusal:
            unrefused.worker.claim(blocks=1)
        assert refusal.value.reason == "quota"
        assert all(claim.release() for claim in held)
        assert unrefused(512).release()


def test_the_default_quota_binds_every_host_that_has_none_of_its_own(configure):
    cluster = configure(devices=2).start()
    cluster.tenure("quota", 1, "1GiB")
    assert cluster.json("quota", "--default", "512MiB")["default_quota"] == 256
    assert [fill(cluster.connect(0), 256).held, fill(cluster.connect(1), 512).held] == [256, 512]
    assert cluster.json("quota", 1, "none")["quota"] == 256
    for daemon in cluster.devices + cluster.managers:
        daemon.kill()
    for device in cluster.devices:
        device.wipe_memory()
    for daemon in cluster.devices + cluster.managers:
        daemon.start()
    cluster.wait_attached()
    assert [host["quota"] for host in cluster.json("quota")["hosts"]] == [256, 256]
    cluster.tenure("quota", "--default", "none")
    assert cluster.connect(0).claim(blocks=1000).release()


@pytest.mark.release_only
def test_a_host_whose_file_lacks_a_device_gets_its_share(start_rack, configure):
    rack = start_rack(hosts=4, devices=2)
    port = configure().config["device"][0]["address"].split(":")[1]
    rack.tenure("device", "add", "--size=3GiB", f"--address=127.0.0.3:{port}")
    rack.start("d2")
    for name in ("d0", "d1", "m0", "h0", "h1", "h2"):
        rack.install(name)
    wait_until(
        lambda: [len(list(filter(None, h["incarnations"]))) for h in rack.status()["hosts"]][:3] == [3] * 3
    )

    turns = []

    def most_held(caches, seconds):
        """By the last of the caches, while all insert."""
        most, end = 0, time.monotonic() + seconds
        while time.monotonic() < end:
            for cache in caches:
                cache.put(2)
            turns.append(time.monotonic())
            most = max(most, 2 * len(caches[-1]))
            time.sleep(0.002)
        return most

    with contextlib.ExitStack() as stack:
        caches = [Evicting(stack.enter_context(rack.connect(f"h{head}"))) for head in range(4)]
        most_held(caches[:3], 3)
        most_held(caches, 10)
        share = 2560 // 4
        while (most := most_held(caches, 2)) < 0.9 * share - 8:
            # The share is promised after 10 s of steady demand, and a pause of 0.3 s ends that.
            pauses = [end for start, end in itertools.pairwise(turns) if end - start > 0.3]
            assert pauses and pauses[-1] > turns[-1] - 12 and turns[-1] < turns[0] + 120, most


@pytest.mark.parametrize("sizes", [(2048, 1024), (500, 400)])
def test_nobody_is_asked_for_room_for_claims_above_a_device_or_a_share(configure, sizes):
    cluster = configure(size="1GiB").start()
    holder, prober = cluster.connect(1, cache=True), cluster.connect(0)
    requests = holder.release_requests()
    with holder.claim(blocks=400):
        for _ in range(20):
            for blocks in sizes:
                with pytest.raises(tenure.Refused):
                    prober.claim(blocks=blocks)
            assert requests.get(timeout=0.1) is None


@pytest.mark.release_only
def test_nobody_is_asked_for_room_for_claims_above_the_share_between_small_ones(configure):
    cluster = configure(size="1GiB").start()
    holder, prober = cluster.connect(1, cache=True), cluster.connect(0)
    requests = holder.release_requests()
    with holder.claim(blocks=400):
        for _ in range(600):
            prober.claim(blocks=1).release()
            for blocks in 500, 400:
                with pytest.raises(tenure.Refused):
                    prober.claim(blocks=blocks)
            assert requests.get(timeout=0.1) is None
