"""A pool of more than 16 devices."""

import sys
from datetime import datetime

import pytest

import tenure
from harness import is_kept, kept_claim, run, wait_until
from releases import V0_4, build, programs_of

BLOCKS = 512  # of each device


def configured(configure, devices, **options):
    cluster = configure(devices=devices, size=f"{devices}GiB", **options)
    for index in range(devices):
        cluster.set_config("device", index, log_size="4MiB")
    return cluster


def connect_to_all(cluster, head):
    worker = cluster.connect(head)
    wait_until(lambda: all(worker.incarnations))
    return worker


def test_a_late_device_is_drained_and_removed_and_stays_so(configure):
    cluster = configured(configure, 34).up()
    worker = connect_to_all(cluster, 0)
    cluster.tenure("device", "drain", 33)
    claims = [worker.claim(BLOCKS, wait=True, timeout=30) for _ in range(33)]
    assert {claim.blocks[0] // BLOCKS for claim in claims} == set(range(33))
    with pytest.raises(tenure.Refused):
        worker.claim(1)
    cluster.tenure("device", "remove", 33)
    assert [each["state"] for each in cluster.status()["devices"]] == ["serving"] * 33 + ["removed"]
    assert all(claim.release() for claim in claims)
    cluster.audit()


def test_a_full_pool_is_shared_with_a_newcomer(configure):
    cluster = configured(configure, 34).start()
    workers = [connect_to_all(cluster, head) for head in (0, 1)]
    caches = [[workers[0].claim(64, wait=True, timeout=30) for _ in range(34 * BLOCKS // 64)], []]

    def is_even():
        for worker, cache in zip(workers * 10, caches * 10, strict=True):
            try:
                cache.append(worker.claim(64, evict=lambda cache=cache: cache.pop(0) if cache else None))
            except tenure.Refused:
                continue
        return len(caches[1]) >= 0.9 * len(caches[0])

    wait_until(is_even)
    cluster.audit()


def seconds_between_beats(cluster, head, device):
    log = cluster.log("--head", head, "--device", device)
    times = [datetime.fromisoformat(each["time"]) for each in log if each["op"] == "store"][-2:]
    return (times[-1] - times[0]).total_seconds() if times else 0


def test_a_host_is_watched_on_a_device_where_its_agent_rested(configure):
    cluster = configured(configure, 8, hosts=4).start()
    worker = connect_to_all(cluster, 0)
    before = cluster.host(0)["incarnations"]
    wait_until(lambda: all(seconds_between_beats(cluster, head, 1) > 1 for head in (0, 2)))
    cluster.tenure("health")
    cluster.devices[1].restart()
    claims = [worker.claim(BLOCKS, wait=True, timeout=20) for _ in range(8)]
    wait_until(lambda: seconds_between_beats(cluster, 0, 1) < 1)
    assert cluster.host(0)["incarnations"] == before
    assert cluster.host(0)["blocks"] == len(claims) * BLOCKS

    for head in (0, 2):
        cluster.agents[head].kill()
    wait_until(lambda: [cluster.host(head)["state"] for head in range(4)] == ["fenced", "live"] * 2)
    wait_until(lambda: cluster.status()["free"] == 8 * BLOCKS)
    cluster.audit()


@pytest.mark.release_only
@pytest.mark.timeout(1800)  # it may have to build that release
def test_a_pool_outgrows_the_previous_release_only_once_none_of_its_programs_runs(configure, tmp_path):
    previous = build(V0_4)
    cluster = configured(configure, 16).up()
    kept = kept_claim(cluster.connect(0))
    with programs_of(previous):
        old = cluster.spawn_worker(1)
    assert old.claim(1)
    refused = cluster.tenure("device", "add", "--size=1GiB", check=False)
    assert "first upgrade workers of head 1" in refused.stderr
    assert len(cluster.status()["devices"]) == 16

    sixteen = (cluster.dir / "cluster.toml").read_text()
    old.kill()
    wait_until(lambda: cluster.host(1)["workers"] == [])
    cluster.tenure("device", "add", "--size=1GiB")
    assert cluster.status()["total"] == 17 * BLOCKS
    assert is_kept(kept)

    stale = tmp_path / "stale"
    stale.mkdir()
    (stale / "cluster.toml").write_text(f'runtime = "{cluster.runtime}"\n{sixteen}')
    (stale / "keys").symlink_to(cluster.dir / "keys")
    said = run(previous / "bin" / "tenure", "status", "--dir", stale, check=False)
    assert said.returncode != 0
    assert "upgrade the older one" in said.stdout + said.stderr
    with programs_of(previous):
        said = run(sys.executable, "-c", f"import tenure; tenure.connect('{stale}', head=1)", check=False)
    assert "16 at most; upgrade the library" in said.stderr


@pytest.mark.release_only
@pytest.mark.timeout(1800)
def test_a_pool_does_not_outgrow_an_old_worker_that_was_paused_while_its_devices_restarted(configure):
    previous = build(V0_4)
    cluster = configured(configure, 16, transport="tcp").start()
    with programs_of(previous):
        old = cluster.spawn_worker(1)
    assert old.claim(1)
    old.pause()
    for device in cluster.devices:
        device.restart()
    cluster.wait_attached()
    refused = cluster.tenure("device", "add", "--size=1GiB", check=False)
    old.resume()
    assert "first upgrade workers of head 1" in refused.stderr
