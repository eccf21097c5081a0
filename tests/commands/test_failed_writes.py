"""Each file that a command writes fails in turn, and running it again finishes the job."""

import pytest

from harness import command, run, wait_until

pytestmark = pytest.mark.release_only

SHIM = """
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
int rename(const char* from, const char* to) {
  static int done;
  if (done++ < atoi(getenv("RENAMES"))) return renameat(AT_FDCWD, from, AT_FDCWD, to);
  errno = EIO;
  return -1;
}
"""


@pytest.fixture
def fail_each_write(tmp_path):
    (tmp_path / "shim.c").write_text(SHIM)
    run("cc", "-shared", "-fPIC", tmp_path / "shim.c", "-o", tmp_path / "shim.so")

    def until_none_fails(folder, *words):
        for renames in range(100):
            env = {"LD_PRELOAD": str(tmp_path / "shim.so"), "RENAMES": str(renames)}
            done = command(folder, *words, env=env, check=False)
            if "Input/output error" not in done.stderr:
                assert renames > 0 and not list(folder.rglob("*.new"))
                return done
            assert done.returncode == 1 and "cannot write" in done.stderr
        raise AssertionError("it never ends")

    return until_none_fails


def files_in(folder):
    return {path.relative_to(folder) for path in folder.rglob("*")}


@pytest.mark.parametrize(
    "words", ["up --configure-only", "init --size 1GiB --device d0 d1 --manager m0 --host h0 h1"]
)
def test_making_a_folder(fail_each_write, tmp_path, words):
    try:
        command(tmp_path / "plain", *words.split())
        done = fail_each_write(tmp_path / "failing", *words.split())
        assert done.returncode == 0, done.stderr
        assert files_in(tmp_path / "failing") == files_in(tmp_path / "plain")
    finally:
        for name in "plain", "failing":
            command(tmp_path / name, "down", check=False)


@pytest.mark.parametrize(
    ("words", "hosts", "devices"),
    [
        ("host add h2", ["h0", "h1", "h2"], 2),
        ("host replace h1 --name h2", ["h0", "h2"], 2),
        ("host remove h1", ["h0"], 2),
        ("device add --size 1GiB --address 127.0.0.3:PORT", ["h0", "h1"], 3),
        ("device remove 1", ["h0", "h1"], 1),
    ],
)
def test_changing_the_members(fail_each_write, start_rack, words, hosts, devices):
    rack = start_rack(hosts=2, devices=2)
    port = rack.status()["devices"][0]["address"].split(":")[1]
    done = fail_each_write(rack.admin, *words.replace("PORT", port).split())
    assert done.returncode == 0, done.stderr
    status = rack.status()
    assert [host["name"] for host in status["hosts"]] == hosts
    assert sum(device["state"] != "removed" for device in status["devices"]) == devices
    assert len({file.read_text() for file in rack.admin.rglob("cluster.toml")}) == 1
    if "h2" in hosts:
        rack.start("h2", hosts.index("h2"))
        wait_until(lambda: rack.state_of(hosts.index("h2")) == "live", timeout=60)


def test_rotating_the_keys(fail_each_write, start_rack):
    rack = start_rack()
    old = (rack.admin / "keys/root.key").read_text()
    for step, behind in (1, ["d0"]), (2, ["m0", "h0"]), (3, ["d0"]):
        fail_each_write(rack.admin, "keys", "rotate")
        rack.asks_for(step, *behind)
        rack.renew(*behind)
        rack.wait_live(0)
    rack.asks_for(0)
    assert (rack.admin / "keys/root.key").read_text() != old
