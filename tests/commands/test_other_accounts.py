"""Any account can make a cluster's runtime folder first. Nothing that it puts there is believed."""

import os
import shutil
import stat
import subprocess
from pathlib import Path

import pytest

import tenure
from harness import TENURE, Daemon, remove_live, wait_until
from keepers import restart_keeper
from tenure.cache import Cache
from values import spawn_user

STRANGER = 65534
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a folder away")


@pytest.fixture
def planted(configure):
    """A cluster that is down, and whose runtime folder is a stranger's."""
    cluster = configure()
    cluster.tenure("down")
    cluster.runtime.mkdir()
    os.chown(cluster.runtime, STRANGER, STRANGER)
    yield cluster
    shutil.rmtree(cluster.runtime, ignore_errors=True)


@needs_root
def test_down_signals_no_process_that_a_stranger_lists(planted):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, env={}) as bystander:
        started = int(Path(f"/proc/{bystander.pid}/stat").read_text().rpartition(")")[2].split()[19]) + 1
        (planted.runtime / "pids").write_text(f"tenure-pids-1\n3 0 {bystander.pid} {started}\n")
        done = planted.tenure("down", check=False)
        assert bystander.poll() is None
    assert done.returncode == 1 and "belongs to another user" in done.stderr
    assert (planted.runtime / "pids").exists()


@needs_root
@pytest.mark.parametrize("name", ["pids", "device-0.memory"])
def test_a_strangers_fifo_hangs_no_command(planted, name):
    os.mkfifo(planted.runtime / name)
    for command in (["down"], ["up", "--detach"]):
        assert "belongs to another user" in planted.tenure(*command, check=False, timeout=30).stderr


@needs_root
def test_nobody_joins_a_strangers_pool(configure, open_cache):
    ours = configure(hosts=1).up()
    stayed_open = open_cache(ours)
    assert stayed_open.set("first", b"value")
    worker = ours.connect(name="ours")
    ours.tenure("down")

    # Its daemons trust the owner of its folder, so they need not run as the stranger.
    theirs = configure(hosts=1)
    toml = theirs.dir / "cluster.toml"
    toml.write_text(f'runtime = "{ours.runtime}"\n{toml.read_text()}')
    draft = ours.runtime.with_suffix(".draft")
    draft.mkdir()
    for folder in (theirs.dir, draft):
        os.chown(folder, STRANGER, STRANGER)
    draft.rename(ours.runtime)
    try:
        strangers = spawn_user(theirs.up())
        assert strangers.execute("result = cache.set('planted', b'theirs')")
        for join in (tenure.connect, Cache):
            with pytest.raises(tenure.Unavailable, match="belongs to another user"):
                join(ours.dir, 0)
        with pytest.raises((tenure.Unavailable, tenure.Fenced)):
            worker.claim(1, timeout=2)
        assert not stayed_open.set("secret", b"ours")
        assert stayed_open.get("planted") is None
        stayed_open.clear()
        assert strangers.execute("result = cache.get_many(['secret', 'planted'])") == [None, b"theirs"]
        assert "belongs to another user" in ours.tenure("cache", "--head", 0, check=False).stderr
    finally:
        theirs.tenure("down")
        remove_live(ours.runtime)


def test_no_umask_lets_others_write_among_a_clusters_files(configure):
    before = os.umask(0)
    try:
        cluster = configure().up()
    finally:
        os.umask(before)
    lasting = [cluster.dir, cluster.runtime, cluster.runtime / "ports"]
    lasting += [*cluster.dir.glob("**/"), *cluster.runtime.glob("**/")]
    assert [path for path in lasting if path.stat().st_mode & stat.S_IWOTH] == []


@needs_root
@pytest.mark.parametrize("owned", ["keys", "cluster.toml"])
def test_the_account_that_made_a_cluster_in_roots_folder_is_no_stranger(configure, owned):
    cluster = configure().start()
    for path in (cluster.dir / owned, cluster.runtime):
        os.chown(path, STRANGER, STRANGER)
    assert cluster.connect().claim(1).release()


@needs_root
def test_an_inherited_index_takes_the_rights_of_the_agents_socket(configure):
    cluster = configure(hosts=1).start()
    socket = cluster.runtime / "host-0.sock"
    index = socket.with_suffix(".cache.index")
    with Cache(cluster.dir, 0, timeout=60) as cache:
        assert cache.set("key", b"value")
        os.chown(index, -1, STRANGER)
        index.chmod(0o666)
        restart_keeper(cluster, cache)
        wait_until(lambda: cache.get("key") == b"value")
    assert len({(file.stat().st_gid, stat.S_IMODE(file.stat().st_mode)) for file in (socket, index)}) == 1


@needs_root
def test_a_keeper_outside_the_agents_group_does_not_admit_its_own(configure, tmp_path):
    cluster = configure(hosts=1).start()
    socket = cluster.runtime / "host-0.sock"
    os.chown(socket, -1, STRANGER)
    powerless = ["setpriv", "--bounding-set=-all", "--inh-caps=-all", "--pdeathsig=KILL"]
    keeper = Daemon([*powerless, TENURE, "cache", "--socket", socket], tmp_path / "keeper.out")
    keeper.start()
    try:
        wait_until(lambda: "serving head" in keeper.said())
        with Cache(cluster.dir, 0, timeout=60) as cache:
            assert cache.set("key", b"value")
        files = [socket.with_suffix(f".cache.{end}") for end in ("sock", "index", "lock", "service")]
        assert [stat.S_IMODE(file.stat().st_mode) for file in files] == [0o600] * 4
    finally:
        keeper.kill()
