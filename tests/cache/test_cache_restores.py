"""The cache on a device that is put back to an older state."""

from harness import wait_until
from snapshots import lost_past
from values import spawn_user


def kill_without_a_trace(writer, cluster):
    """As a worker of 0.4.0 leaves none. Otherwise the host is fenced, and no get reaches the digest."""
    writer.kill()
    for testimony in cluster.runtime.glob("host-0/testimony-*"):
        testimony.unlink()


def test_a_value_from_the_lost_past_is_missed_though_its_writer_has_gone(configure, open_cache):
    cluster = configure(size="16MiB")
    cluster.set_config("device", 0, log_size="4MiB")
    cluster.start().tenure("silence", "60s")
    cache, other = open_cache(cluster), open_cache(cluster, namespace="other")
    assert cache.set("first", bytes(4096)) and other.set("secret", b"S" * 4096) and other.delete("secret")
    writer = spawn_user(cluster)
    assert writer.execute("result = cache.get('first')")  # a later connection would bring it a milestone
    with lost_past(cluster):
        assert writer.execute("result = cache.set('new', b'N' * 4096)")
        kill_without_a_trace(writer, cluster)
    cluster.wait_attached()
    assert cache.get("new") is None
    wait_until(lambda: "new" not in cache)


def test_a_miss_from_the_lost_past_leaves_no_earlier_values_bytes_in_the_buffer(configure, open_cache):
    cluster = configure(size="16MiB")
    cluster.set_config("device", 0, log_size="4MiB")
    cluster.start().tenure("silence", "60s")
    cache, other = open_cache(cluster), open_cache(cluster, namespace="other")
    assert cache.set("first", bytes(4096)) and other.set("secret", b"S" * 4096) and other.delete("secret")
    writer = spawn_user(cluster)
    assert writer.execute("result = cache.get('first')")
    with lost_past(cluster):
        assert writer.execute("result = cache.set('new', b'N' * 4096)")
        kill_without_a_trace(writer, cluster)
    cluster.wait_attached()
    parts = [bytearray(b"." * 4000), bytearray(b"." * 100)]
    assert cache.get_into("new", parts) is None
    if b"".join(parts) != bytes(4096) + b"....":
        # The keeper's probe fell in the lost past, so the host is fenced and no byte came.
        assert b"".join(parts) == b"." * 4100
        assert cluster.json("status")["hosts"][0]["last_fence"] == "device-lost"
