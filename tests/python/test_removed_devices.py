"""What a worker says of a pool that a device has left."""

from harness import wait_until


def test_a_removed_device_counts_in_neither_the_size_nor_the_incarnation(configure):
    cluster = configure(devices=2, transport="tcp").up()
    worker = cluster.connect()
    assert worker.pool_blocks == 2048
    cluster.tenure("device", "drain", 0)
    cluster.tenure("device", "remove", 0)
    wait_until(lambda: worker.pool_blocks == 1024)
    for each in worker, cluster.connect():
        assert (each.pool_blocks, each.incarnations) == (1024, [0, each.incarnation])
        assert each.incarnation > 0
