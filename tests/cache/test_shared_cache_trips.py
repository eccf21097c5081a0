"""What a shared get sends, counted on the wire."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import wiretap
from harness import wait_until
from values import value_of

LOAD, LETTER = 1, 16  # two ops, as in docs/formats/wire.md
KEYS = [f"key-{number}" for number in range(256)]


@pytest.fixture
def tapped(configure, monkeypatch):
    """A cluster, its taps, and the device, head and op of each load and letter of the shared cache."""
    cluster = configure(hosts=2, devices=3, transport="tcp")
    for head in range(2):
        cluster.set_config("host", head, share_cache=True)
    taps, sent, forward = [wiretap.Wiretap(cluster, device) for device in range(3)], [], wiretap.Link._forward

    def count(link, frame):
        if link.purpose == wiretap.LETTERS and frame[4] in (LOAD, LETTER):
            sent.append((taps.index(link.tap), link.head, frame[4]))
        forward(link, frame)

    monkeypatch.setattr(wiretap.Link, "_forward", count)
    cluster.start().tenure("silence", "--suspend", "1h", "--timeout", "60s")
    yield cluster, taps, sent
    for tap in taps:
        tap.close()


def accesses_to_hints(cluster, op):
    return sum((line["op"], line.get("area")) == (op, "cache-hints") for line in cluster.log("--head", 1))


def open_asker(cluster, open_cache):
    """Returns once its keeper has said that its hints are in place."""
    asker = open_cache(cluster, 1, shared=True, timeout=600)
    wait_until(lambda: accesses_to_hints(cluster, "cas"))
    return asker


def test_a_miss_of_256_keys_is_one_round_trip_to_each_device(tapped, open_cache):
    cluster, taps, sent = tapped
    asker = open_asker(cluster, open_cache)
    earlier = accesses_to_hints(cluster, "load")
    sent.clear()
    with ThreadPoolExecutor(1) as thread:
        with (
            taps[0].condition("no replies", "worker"),
            taps[1].condition("no replies", "worker"),
            taps[2].condition("no replies", "worker"),
        ):
            sizes = thread.submit(asker.get_many_into, KEYS, [bytearray(1) for _ in KEYS])
            wait_until(lambda: accesses_to_hints(cluster, "load") == earlier + len(KEYS))
            before_any_reply = sorted(sent)
        assert sizes.result() == [None] * len(KEYS)
    assert sorted(sent) == before_any_reply
    assert {device for device, _, _ in sent} == {0, 1, 2} and len(sent) <= 3 + 2  # hints, and epochs


def test_the_first_miss_of_a_new_keepers_user_takes_no_more_trips(tapped, open_cache, monkeypatch):
    cluster, frames, forward = tapped[0], [], wiretap.Link._forward
    asker = open_cache(cluster, 1, shared=True, timeout=600)

    def note(link, frame):
        frames.append((link, frame))
        forward(link, frame)

    monkeypatch.setattr(wiretap.Link, "_forward", note)
    assert asker.get_many_into(KEYS, [bytearray(1) for _ in KEYS]) == [None] * len(KEYS)
    # The keeper is starting on links of its own, and loads no list of hints.
    own = {
        link
        for link, frame in frames
        if (link.purpose, frame[4]) == (wiretap.LETTERS, LOAD) and len(frame) > 512
    }
    assert len(own) == 3 and sum(link in own for link, _ in frames) <= 3 + 2


@pytest.mark.parametrize(("size", "answers"), [(300, 1), (1000, 3), (20_000, 1)])
def test_a_remote_hit_adds_one_ask_and_its_answers(tapped, open_cache, monkeypatch, size, answers):
    """Small values come in letters of 96 KiB, and only larger ones are loaded by the asker."""
    cluster, _, sent = tapped
    holder, asker = open_cache(cluster, shared=True, timeout=600), open_asker(cluster, open_cache)
    values = {key: value_of(key, size) for key in KEYS}
    assert all(holder.set_many(values))
    buffers = [bytearray(size) for _ in KEYS]
    data_loads, forward = [], wiretap.Link._forward

    def note_load(link, frame):
        if (link.role, link.head, frame[4], len(frame)) == ("worker", 1, LOAD, 32) and frame[24] & 3 == 3:
            data_loads.append(frame)  # its word is a pass
        forward(link, frame)

    monkeypatch.setattr(wiretap.Link, "_forward", note_load)
    sent.clear()
    assert all(asker.get_many_into(KEYS, buffers)) and buffers == [*values.values()]
    asked = [op for _, head, op in sent if head == 1]
    assert len(asked) <= 3 + 2 + 1 and asked == [LOAD] * (len(asked) - 1) + [LETTER]
    assert [op for _, head, op in sent if head == 0].count(LETTER) == answers
    assert len(data_loads) == 0 if size <= 1000 else len(data_loads) >= len(KEYS)


def test_a_long_get_uses_its_keys_in_order(tapped, open_cache, monkeypatch):
    asks, forward = [], wiretap.Link._forward

    def note_keys(link, frame):
        if (link.purpose, link.head, frame[4]) == (wiretap.LETTERS, 1, LETTER):
            asks.append([frame[at : at + 16] for at in range(48, len(frame), 32)])
        forward(link, frame)

    holder, asker = (open_cache(tapped[0], head, shared=True, timeout=600) for head in range(2))
    keys, buffers = KEYS[:8], [bytearray(1 << 20) for _ in range(8)]
    assert all(holder.set_many(dict.fromkeys(keys, b"value")))
    monkeypatch.setattr(wiretap.Link, "_forward", note_keys)
    assert all(asker.touch_many(keys)) and all(asker.get_many_into(keys, buffers))
    wait_until(lambda: asks[-1] == asks[0])


def test_a_get_gives_its_own_hosts_copy_the_whole_timeout(tapped, open_cache, monkeypatch):
    """Or it would never hit on a device whose round trip takes over half of that."""

    def delay_loads_of_the_value(link, frame):
        if frame[4] == LOAD and len(value).to_bytes(4, "little") in frame[8:]:
            time.sleep(1.1)
        forward(link, frame)

    value, forward = value_of("key", 54321), wiretap.Link._forward
    cache = open_cache(tapped[0], shared=True, timeout=2)
    wait_until(lambda: cache.set("key", value))
    monkeypatch.setattr(wiretap.Link, "_forward", delay_loads_of_the_value)
    wait_until(lambda: cache.get("key") == value)
