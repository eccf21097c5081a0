"""Commands that edit a file keep what the operator made of it: its link, its owner and its mode."""

import os
import stat
import struct

import pytest

from harness import TENURE, files_of, run

NOBODY = 65534
as_root = pytest.mark.skipif(os.geteuid() != 0, reason="it gives files away")


@pytest.fixture
def rack(start_rack):
    return start_rack()


def move_out(file, place):
    kept = file.rename(place)
    file.symlink_to(os.path.relpath(kept, file.parent))
    return kept


def test_an_edit_goes_through_links_to_the_file_that_they_name(rack):
    links = [rack.admin / "cluster.toml", rack.folder_for("h0") / "cluster.toml"]
    kept = [move_out(link, rack.top / f"kept-{number}") for number, link in enumerate(links)]
    kept[0] = move_out(kept[0], rack.top / "further")
    rack.tenure("host", "add", "newcomer")
    assert all(link.is_symlink() for link in links)
    assert all("newcomer" in file.read_text() for file in kept)


def test_a_new_key_goes_through_its_link_and_is_closed_to_other_users(rack):
    kept = move_out(rack.folder_for("h0") / "keys" / "head-0.key", rack.top / "secret")
    kept.chmod(0o644)
    before = kept.read_text()
    rack.tenure("host", "replace", "h0")
    assert kept.read_text() != before
    assert stat.S_IMODE(kept.stat().st_mode) == 0o640


@as_root
def test_an_edited_file_keeps_its_owner_its_group_and_its_mode(rack):
    toml = rack.admin / "cluster.toml"
    os.chown(toml, 1234, 4321)
    toml.chmod(0o660)
    rack.tenure("host", "add", "newcomer")
    after = toml.stat()
    assert (after.st_uid, after.st_gid, stat.S_IMODE(after.st_mode)) == (1234, 4321, 0o660)


def test_an_edited_file_keeps_its_access_list(rack):
    toml, name = rack.admin / "cluster.toml", "system.posix_acl_access"
    entries = [(1, 6, -1), (2, 6, os.geteuid()), (4, 4, -1), (16, 6, -1), (32, 0, -1)]
    listed = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    try:
        os.setxattr(toml, name, listed)
    except OSError:
        pytest.skip("this file system has no access lists")
    rack.tenure("host", "add", "newcomer")
    assert os.getxattr(toml, name) == listed


@as_root
def test_root_does_not_follow_a_users_link_to_a_file_that_is_not_that_users(rack):
    link = rack.folder_for("h0") / "cluster.toml"
    roots = move_out(link, rack.top / "roots")
    before = roots.read_text()
    os.lchown(link, NOBODY, NOBODY)
    done = rack.tenure("host", "add", "newcomer", check=False)
    assert done.returncode != 0 and "a link of another user's" in done.stderr
    assert roots.read_text() == before


def test_a_file_that_is_mounted_by_itself_is_refused_with_the_remedy(rack):
    apart = ["unshare", "--user", "--map-root-user", "--mount"]
    if run(*apart, "true", check=False).returncode != 0:
        pytest.skip("it needs a user namespace")
    script = 'mount --bind "$1/cluster.toml" "$1/cluster.toml" && "$0" host add newcomer --dir "$1"'
    done = run(*apart, "sh", "-c", script, TENURE, rack.admin, check=False)
    assert done.returncode != 0 and "mount its folder instead" in done.stderr
    assert not [file for file in files_of(rack.admin) if str(file).endswith(".new")]
    rack.tenure("host", "add", "newcomer")


@as_root
def test_up_works_for_root_without_capabilities_in_another_users_folder(configure):
    cluster = configure(hosts=1)
    cluster.dir.chmod(0o777)
    os.chown(cluster.dir, NOBODY, NOBODY)
    powerless = ["setpriv", "--bounding-set=-all", "--inh-caps=-all", TENURE]
    run(*powerless, "up", "--detach", "--dir", cluster.dir)
    run(*powerless, "keys", "rotate", "--dir", cluster.dir)
    cluster.wait_attached()
    assert cluster.host(0)["incarnation"] == 1
