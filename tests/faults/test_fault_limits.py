"""The largest pool, the last head and the last slot work together, and one more of each is refused."""

import pytest

import tenure
from faults import Load, is_swept, measure, settles_at
from harness import BLOCK, TENURE, run, wait_until

BLOCKS = (128 << 40) // BLOCK


def test_32_workers_of_the_last_head_reach_the_last_block_of_128_tib(configure, transport):
    cluster = configure(transport=transport, hosts=1024, size="128TiB")
    cluster.set_config("device", 0, log_size="64MiB", threads=2)
    for daemon in (cluster.devices[0], cluster.managers[0], cluster.agents[0], cluster.agents[1023]):
        daemon.start()
    workers = [cluster.connect(1023, timeout=120) for _ in range(32)]
    assert sorted(worker.slot for worker in workers) == list(range(32))
    with pytest.raises(tenure.Error, match="32 workers"):
        cluster.connect(1023)
    with pytest.raises(ValueError, match="65536"):
        workers[0].claim(65537)

    tenure.Fabric(cluster.dir).add(1023, "end", ranges=[range(BLOCKS - 1, BLOCKS)], timeout=60)
    end = workers[-1].accept("end", timeout=60)
    end.write(BLOCK - 4, b"last")
    assert workers[0].load(BLOCKS * BLOCK - 4, 4) == b"last"
    with pytest.raises(ValueError, match="within"):
        workers[0].load(BLOCKS * BLOCK - 4, 5)

    load = Load(cluster, 0)
    claims = [worker.claim(4096, timeout=60) for worker in workers]
    assert len({block for claim in claims for block in claim.blocks}) == 32 * 4096
    cluster.tenure("fence", 1023, "--timeout", "60s")
    measure("a host is swept on 128 TiB", lambda: is_swept(cluster, 1023))
    load.finish_unharmed()


@pytest.mark.parametrize("devices", [16, pytest.param(64, marks=pytest.mark.heavy)])
def test_many_devices_are_one_pool(configure, transport, devices):
    cluster = configure(transport=transport, devices=devices, size=f"{devices}GiB")
    for index in range(devices):
        cluster.set_config("device", index, log_size="4MiB")
    worker = cluster.start().connect(0)
    wait_until(lambda: all(worker.incarnations))
    claims = [worker.claim(512, wait=True) for _ in range(devices)]
    assert sorted(block for claim in claims for block in claim.blocks) == list(range(devices * 512))
    worker.close()
    settles_at(cluster, 0)
    cluster.audit()


@pytest.mark.parametrize(
    ("flag", "limit"), [("--hosts=1025", "1024"), ("--devices=65", "64"), ("--size=131073GiB", "128 TiB")]
)
def test_one_more_is_refused_with_the_limit(tmp_path, flag, limit):
    done = run(TENURE, "up", "--configure-only", "--dir", tmp_path / "pool", flag, check=False)
    assert done.returncode != 0
    assert limit in done.stderr.replace(",", "")
    assert not (tmp_path / "pool").exists()
