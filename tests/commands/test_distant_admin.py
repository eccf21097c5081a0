"""Commands from an admin folder whose round trips to the device take 300 ms."""

import asyncio
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults import paused
from harness import TENURE, run, wait_until

ONE_WAY = 0.15


class Delay(asyncio.Protocol):
    """One end of a connection through the proxy."""

    def __init__(self, port=None, other=None):
        self.port, self.other = port, other

    def connection_made(self, transport):
        if self.other is None:
            transport.pause_reading()
            self.dialling = asyncio.create_task(self.dial(transport))

    async def dial(self, client):
        loop = asyncio.get_running_loop()
        self.other, _ = await loop.create_connection(lambda: Delay(other=client), "127.0.0.1", self.port)
        client.resume_reading()

    def data_received(self, data):
        asyncio.get_running_loop().call_later(ONE_WAY, lambda: self.other.write(data))

    def connection_lost(self, error):
        asyncio.get_running_loop().call_later(ONE_WAY, lambda: self.other.close())


@pytest.fixture
def from_afar(one_cluster, tmp_path):
    address = one_cluster.config["device"][0]["address"]
    loop = asyncio.new_event_loop()
    server = loop.run_until_complete(
        loop.create_server(lambda: Delay(int(address.split(":")[1])), "127.0.0.1", 0)
    )
    thread = threading.Thread(target=loop.run_forever)
    far = tmp_path / "far"
    shutil.copytree(one_cluster.dir / "keys", far / "keys")
    text = (one_cluster.dir / "cluster.toml").read_text()
    (far / "cluster.toml").write_text(
        text.replace(address, f"127.0.0.1:{server.sockets[0].getsockname()[1]}")
    )
    thread.start()
    yield lambda command, **options: run(TENURE, *command.split(), "--dir", far, **options)
    loop.call_soon_threadsafe(loop.stop)
    thread.join()
    server.close()
    loop.close()


@pytest.mark.parametrize(
    "commands",
    [
        "host drain 1",
        "host remove 1",
        "quota 1 1GiB",
        "ban 1; unban 1",
        "fence 1; silence 5s",
        "device drain 0; device undrain 0",
        "extent add --head 0 --size 8MiB --tag t; extent list; extent reclaim --head 0",
        "status; health; check; who 0; events",
    ],
)
def test_commands_succeed_over_a_distant_link(from_afar, commands):
    for command in commands.split("; "):
        assert from_afar(command).returncode == 0


@pytest.mark.long
def test_commands_do_not_call_a_very_distant_device_silent(one_cluster, from_afar, monkeypatch):
    monkeypatch.setitem(globals(), "ONE_WAY", 0.4)
    one_cluster.connect(0)
    for command in (
        "status",
        "extent add --head 0 --size 8MiB --tag t",
        "extent list",
        "extent release --head 0 --tag t",
    ):
        assert from_afar(command).returncode == 0


@pytest.mark.release_only
@pytest.mark.xfail(reason="a link that is quiet for 1 s is taken for dead", raises=pytest.fail.Exception)
def test_a_round_trip_of_3_s_is_no_silence(from_afar, monkeypatch):
    monkeypatch.setitem(globals(), "ONE_WAY", 1.5)
    if from_afar("status", check=False).returncode != 0:
        pytest.fail("the device is taken for silent")


def test_a_missing_manager_is_still_named_over_a_distant_link(one_cluster, from_afar):
    for manager in one_cluster.managers:
        manager.kill()
    done = from_afar("ban 1", check=False)
    assert done.returncode != 0 and "manager" in done.stderr


@pytest.mark.release_only
def test_a_change_that_is_past_its_timeout_outlasts_a_managers_short_stall(one_cluster, from_afar):
    with ThreadPoolExecutor() as threads:
        change = threads.submit(from_afar, "quota 1 1GiB")
        wait_until(lambda: one_cluster.host(1)["quota"] or change.done())
        with paused(one_cluster.managers[0]):
            time.sleep(4)  # the command asks the managers only after 2 s of these
        change.result()
