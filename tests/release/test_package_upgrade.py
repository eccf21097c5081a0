"""What dpkg makes of the Debian package's scripts."""

import shutil

import pytest

from harness import ROOT, is_running, run, wait_until
from tenure.cache import Cache

LIB = "usr/lib/x86_64-linux-gnu"


def make_package(folder, version):
    """One with the real scripts, and a stand-in for the library."""
    top = folder / version
    shutil.copytree(ROOT / "packaging" / "debian", top / "DEBIAN", ignore=shutil.ignore_patterns("triggers"))
    (top / "DEBIAN").chmod(0o755)
    for script in (top / "DEBIAN").iterdir():
        script.chmod(0o755)
    fields = (
        f"Package: tenure\nVersion: {version}\nArchitecture: all\nMaintainer: nobody\nDescription: a test\n"
    )
    (top / "DEBIAN" / "control").write_text(fields)
    (top / LIB).mkdir(parents=True)
    (top / LIB / f"libtenure.so.{version}").write_text(version)
    (top / LIB / f"libtenure.so.{version.rpartition('.')[0]}").symlink_to(f"libtenure.so.{version}")
    (top / "usr/lib/sysusers.d").mkdir()
    (top / "usr/lib/sysusers.d/tenure.conf").touch()
    run("dpkg-deb", "--root-owner-group", "--build", top)
    return folder / f"{version}.deb"


@pytest.fixture
def root(tmp_path):
    root = tmp_path / "root"
    for folder in ("info", "updates"):
        (root / "var/lib/dpkg" / folder).mkdir(parents=True)
    (root / "var/lib/dpkg/status").touch()
    (root / "etc").mkdir()
    return root


def dpkg(root, *arguments, language="en"):
    options = [f"--root={root}", f"--log={root.parent}/log", "--force-not-root,script-chrootless,bad-path"]
    return run("dpkg", *options, *arguments, env={"LC_ALL": "C.UTF-8", "LANGUAGE": language}).stdout


@pytest.mark.release_only
def test_the_package_makes_its_folder_names_the_memory_that_it_leaves_and_purges_its_links(tmp_path, root):
    dpkg(root, "--install", make_package(tmp_path, "0.6.0"))
    assert (root / "var/lib/tenure").is_dir()
    memory = root / "dev/shm/tenure-0123/device-0.memory"
    wants = root / "etc/systemd/system/multi-user.target.wants"
    for file in (memory, wants / "tenure-pool@0.service", wants / "ssh.service"):
        file.parent.mkdir(parents=True, exist_ok=True)
        file.touch()
    assert str(memory) in dpkg(root, "--remove", "tenure")
    assert len([*wants.iterdir()]) == 2
    dpkg(root, "--purge", "tenure")
    assert memory.exists() and [*wants.iterdir()] == [wants / "ssh.service"]


@pytest.mark.release_only
@pytest.mark.parametrize("language", ["en", "zh_CN", "ko", "ru"])
def test_an_upgrade_keeps_the_library_that_old_workers_need_until_the_package_is_removed(
    tmp_path, root, language
):
    def libraries_after(*arguments):
        dpkg(root, *arguments, language=language)
        return {file.name.removeprefix("libtenure.so."): file.read_text() for file in root.glob(f"{LIB}/*")}

    libraries_after("--install", make_package(tmp_path, "0.3.0"))
    old = {"0.3": "0.3.0", "0.3.0": "0.3.0"}
    for version in ("0.4.0", "0.4.1"):
        assert libraries_after("--install", make_package(tmp_path, version)) == old | {
            "0.4": version,
            version: version,
        }
    assert libraries_after("--remove", "tenure") == {}


@pytest.mark.release_only
def test_removing_the_package_ends_a_keeper_that_the_agent_has_started(configure, tmp_path):
    unshare = ["unshare", "--user", "--map-root-user", "--mount"]
    if run(*unshare, "true", check=False).returncode != 0:
        pytest.skip("it needs namespaces")
    cluster = configure(hosts=1).start()
    with Cache(cluster.dir, 0, timeout=60) as cache:
        assert cache.set("key", b"value")
        keeper = cache.stats().keeper_pid
    cluster.agents[0].stop()  # all that systemd does under the unit's KillMode=process
    (tmp_path / "systemctl").symlink_to(shutil.which("true"))
    script = f"""
        mount -t tmpfs none /run && mkdir -p /run/systemd/system && ln -s {cluster.runtime} /run/tenure &&
        PATH={tmp_path}:$PATH sh {ROOT}/packaging/debian/prerm "$0"
    """
    run(*unshare, "sh", "-c", script, "upgrade")
    assert is_running(keeper) and (cluster.runtime / "host-0.cache.sock").exists()
    run(*unshare, "sh", "-c", script, "remove")
    wait_until(lambda: not is_running(keeper))
