"""Membership of the pool-wide cache is a host's and not its head's. Commands change it, and files seed it."""

import ast
import contextlib
import json
import os
import re
import shutil

import pytest

import tenure
from fixtures import PATIENT
from harness import TENURE, is_kept, kept_claim, run, wait_until, watch
from monitoring import has_problems, problems
from releases import V0_5_1, build, programs_of
from tenure.cache import Cache
from values import program


def shared_cache(rack, name, head):
    rack.run(f"{name}-keeper", "cache", "--head", head, at=name)
    wait_until(lambda: "serving head" in rack.daemons[f"{name}-keeper"].said())
    return Cache(rack.top / name, head, shared=True, timeout=PATIENT)


def admit(rack, heads):
    toml = rack.admin / "cluster.toml"
    toml.write_text(re.sub(rf"(?m)^head = [{heads}]$", r"\g<0>\nshare_cache = true", toml.read_text()))
    (rack.folder_for("d0") / "cluster.toml").write_text(toml.read_text())
    rack.renew("d0")
    rack.wait_live(0, 1)


@pytest.fixture
def rack(start_rack):
    rack = start_rack(hosts=3)
    admit(rack, "01")
    with shared_cache(rack, "h0", 0) as member:
        assert member.set("page", b"for members")
        yield rack
        assert member.get("page") == b"for members"


def test_the_next_host_on_a_members_head_is_no_member_until_it_is_made_one(rack):
    rack.tenure("host", "remove", "h1")
    rack.power_off("h1")
    assert "as head 1" in rack.tenure("host", "add", "h9").stdout
    rack.start("h9", 1)
    rack.wait_live(1)
    with pytest.raises(tenure.Error, match="member"):
        shared_cache(rack, "h9", 1)

    admit(rack, "1")
    with Cache(rack.top / "h9", 1, shared=True, timeout=10 * PATIENT) as admitted:
        assert wait_until(lambda: admitted.get("page")) == b"for members"


def test_a_replaced_member_stays_one(rack):
    rack.tenure("host", "replace", "h1", "--name", "h9")
    rack.power_off("h1")
    rack.start("h9", 1)
    rack.wait_live(1)
    with shared_cache(rack, "h9", 1) as replaced:
        assert replaced.get("page") == b"for members"


@pytest.mark.parametrize("is_member", [True, False])
def test_a_replacement_after_an_unfinished_removal_keeps_the_membership_as_it_was(rack, is_member):
    if not is_member:
        command(rack, "unshare")
    folder = {
        path: path.read_bytes() for path in (rack.admin / "cluster.toml", rack.admin / "keys/head-1.key")
    }
    rack.tenure("host", "remove", "h1")
    for path, contents in folder.items():  # as if it had failed after the revocation
        path.write_bytes(contents)
    rack.tenure("host", "replace", "h1", "--name", "h9")
    rack.power_off("h1")
    rack.start("h9", 1)
    if not is_member:
        rack.renew("d0")  # whose new file says `true`
    rack.wait_live(0, 1)
    with (
        contextlib.nullcontext() if is_member else pytest.raises(tenure.Unavailable, match="no member"),
        shared_cache(rack, "h9", 1) as replaced,
    ):
        assert wait_until(lambda: replaced.get("page")) == b"for members"


def edit(rack, member, *machines):
    """Sets h1's `share_cache` by hand, so that the copies under machines/ stay as they were."""
    file = rack.admin / "cluster.toml"
    file.write_text(re.sub(r"(head = 1\nshare_cache = )\w+", rf"\g<1>{json.dumps(member)}", file.read_text()))
    for machine in machines:
        shutil.copy(file, rack.top / machine)


def wait_saved(rack, machine, name, member):
    def is_saved():
        files = (json.loads(file.read_text()) for file in (rack.top / machine).rglob(name))
        return any((e["head"], e["share_cache"]) == (1, member) for f in files for e in f.get("members", []))

    wait_until(is_saved)


OPENS = """
import tenure
try:
    print(Cache(sys.argv[1], int(sys.argv[2]), shared=True, timeout=100).set("probe", b"value"))
except tenure.Unavailable as error:
    assert "no member" in str(error)
    print(None)
"""


def opens(rack, head):
    if str(TENURE) not in map(str, rack.daemons["d0"].argv):
        with program(OPENS, rack.top / f"h{head}", str(head), release=V0_5_1) as user:
            return ast.literal_eval(user.stdout.readline())
    try:
        with Cache(rack.top / f"h{head}", head, shared=True, timeout=10 * PATIENT) as cache:
            return cache.set("probe", b"value")
    except tenure.Unavailable as error:
        assert "no member" in str(error)
        return None


def wait_member(rack, member):
    """Of h1, while h0 is one."""
    wait_until(lambda: opens(rack, 0))
    wait_until(lambda: opens(rack, 1) is (True if member else None))


def command(rack, verb, host="h1"):
    return rack.tenure("host", verb, host, "--timeout", "60s").stdout


def start_keepers(rack):
    for head in 0, 1:
        rack.run(f"h{head}-keeper", "cache", "--head", head, at=f"h{head}")
        wait_until(lambda: "serving head" in rack.daemons[f"h{head}-keeper"].said())  # noqa: B023


def set_up_afresh(rack, name):
    """From its copy under machines/, with a new disk and new memory."""
    rack.power_off(name)
    shutil.rmtree(rack.top / name)
    rack.install(name)
    (rack.top / name / "cluster.toml").touch()
    rack.start(name)


@pytest.fixture
def pair(start_rack):
    rack = start_rack(hosts=2, managers=1)
    admit(rack, "01")
    wait_saved(rack, "m0", "policy.json", True)
    start_keepers(rack)
    return rack


def test_commands_begin_and_end_a_membership_with_no_file_edited(start_rack):
    rack = start_rack(hosts=2, devices=2, managers=3)
    start_keepers(rack)
    assert "h0 (head 0) is a member" in command(rack, "share", "h0")
    for verb in "share", "share", "unshare", "unshare", "share":
        command(rack, verb)
        wait_member(rack, verb == "share")
        assert [host["share_cache"] for host in rack.status()["hosts"]] == [True, verb == "share"]
        assert rack.tenure("status").stdout.count("shares its cache") == 1 + (verb == "share")
    has_problems(rack)


def test_a_host_reads_nothing_once_unshare_has_returned(pair):
    with shared_by(pair, 0) as member, shared_by(pair, 1) as leaver:
        wait_until(lambda: member.set("page", b"for members") and leaver.get("page"))
        command(pair, "unshare")
        assert leaver.get("page") is None
    has_problems(pair)  # though every file says `true`


def shared_by(rack, head):
    return Cache(rack.top / f"h{head}", head, shared=True, timeout=PATIENT)


def test_with_no_manager_an_end_binds_at_once_and_nobody_is_let_in(pair):
    pair.daemons["m0"].stop()
    for verb in "unshare", "share":
        assert "not complete" in pair.tenure("host", verb, "h1", "--timeout", "2s", check=False).stderr
        assert not opens(pair, 1)


def test_a_folder_that_has_a_heads_former_host_cannot_share_it(start_rack):
    rack = start_rack(hosts=2)
    rack.back_up()
    rack.tenure("host", "remove", "h1")
    rack.restore()
    assert "has left the pool" in rack.tenure("host", "share", "h1", check=False).stderr


def test_a_new_host_is_no_member_once_the_operator_has_left_one_out(pair):
    command(pair, "unshare")
    assert "it is a member" not in pair.tenure("host", "add", "h2").stdout
    assert (pair.admin / "cluster.toml").read_text().count("share_cache") == 2


def test_a_new_host_is_a_member_if_commands_have_made_all_others_so(start_rack):
    rack = start_rack(hosts=1)
    command(rack, "share", "h0")
    assert "it is a member" in rack.tenure("host", "add", "h1").stdout


def test_a_folder_that_has_a_heads_former_host_takes_nothing_from_the_next(start_rack):
    rack = start_rack(hosts=2)
    rack.back_up()
    rack.tenure("host", "remove", "h1")
    rack.power_off("h1")
    rack.tenure("host", "add", "h9")
    rack.start("h9", 1)
    rack.wait_live(1)
    claim = kept_claim(tenure.connect(rack.top / "h9", head=1, timeout=60))
    rack.restore()
    for words in (
        "fence h1",
        "ban h1",
        "quota h1 0",
        "host drain h1",
        "host replace h1",
        "host remove h1 --force",
    ):
        done = rack.tenure(*words.split(), check=False)
        assert (done.returncode, "folder" in done.stderr) == (1, True), words
    assert ("config-differs", "Host 1") in problems(rack)
    assert is_kept(claim)


@pytest.mark.parametrize("end", ["command", "running", "stopped"])
def test_a_replacement_with_an_old_file_admits_no_former_member(pair, end):
    if end == "stopped":
        pair.power_off("d0")
    command(pair, "unshare") if end == "command" else edit(pair, False, "d0")
    if end == "stopped":
        pair.start("d0")
    wait_saved(pair, "m0", "policy.json", False)
    pair.power_off("m0")
    set_up_afresh(pair, "d0")
    pair.start("m0")
    pair.wait_live(0, 1)
    wait_until(lambda: opens(pair, 0))
    assert not opens(pair, 1)
    wait_member(pair, False)

    edit(pair, True, "d0", "m0")
    if end != "command":
        wait_until(lambda: ("config-differs", "Host h1") in problems(pair))
    command(pair, "share")
    wait_member(pair, True)
    has_problems(pair)


def test_the_end_of_a_membership_reaches_a_device_that_keeps_its_old_file(pair):
    edit(pair, False, "m0")
    wait_member(pair, False)
    command(pair, "share")
    wait_member(pair, True)
    command(pair, "unshare")  # a second end, while the manager's file still has the first
    wait_member(pair, False)


@pytest.mark.parametrize(
    ("machine", "problem"),
    [
        ("admin", ("config-differs", "Host h1")),
        ("d0", ("config-differs", "Device 0")),
        ("m0", ("not-ready", "Manager 0")),
    ],
)
def test_health_fails_where_a_file_says_false_of_a_member(pair, machine, problem):
    command(pair, "share")
    file = pair.top / machine / "cluster.toml"
    text = (pair.admin / "cluster.toml").read_text()
    file.write_text(text.replace("head = 1\nshare_cache = true", "head = 1\nshare_cache = false"))
    has_problems(pair, problem)
    assert "tenure host unshare" in pair.tenure("health", check=False).stdout
    wait_member(pair, True)
    command(pair, "unshare")
    has_problems(pair)


def test_health_fails_where_a_seeded_members_line_was_only_deleted(pair):
    file = pair.admin / "cluster.toml"
    file.write_text(file.read_text().replace("head = 1\nshare_cache = true", "head = 1"))
    has_problems(pair, ("config-differs", "Host h1"))


HANGING_SYNCS = """
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
  while (access(HUNG, F_OK) == 0) usleep(10000);
  return syscall(SYS_fsync, file);
}
"""


@pytest.mark.release_only
def test_a_device_follows_its_file_while_its_disk_hangs(pair, tmp_path):
    hung, disk = tmp_path / "hung", tmp_path / "disk.so"
    run("cc", "-shared", "-fPIC", f'-DHUNG="{hung}"', "-xc", "-", "-o", disk, input=HANGING_SYNCS)
    pair.daemons["d0"].argv[:0] = ["env", f"LD_PRELOAD={disk}"]
    pair.daemons["d0"].restart()
    wait_until(lambda: opens(pair, 1))
    hung.touch()
    edit(pair, False, "d0")
    wait_saved(pair, "m0", "policy.json", False)
    wait_until(lambda: opens(pair, 1) is None)
    hung.unlink()


def test_under_up_a_command_undoes_the_end_that_an_edit_made(configure):
    cluster = configure(hosts=1)
    cluster.set_config("host", 0, share_cache=True)
    cluster.up()
    file = cluster.dir / "cluster.toml"
    earlier = shutil.copy2(file, cluster.dir / "earlier")
    file.write_text(file.read_text().replace("share_cache = true", "share_cache = false"))
    wait_until(lambda: '"share_cache": false' in (cluster.dir / "manager-0/policy.json").read_text())
    earlier.replace(file)
    has_problems(cluster, ("config-differs", "Host host-0"))
    cluster.tenure("host", "share", 0, "--timeout", "60s")
    has_problems(cluster)
    with Cache(cluster.dir, 0, shared=True, timeout=10 * PATIENT) as cache:
        assert cache.set("probe", b"value")


def test_an_old_file_that_is_copied_over_a_newer_one_readmits_nobody(pair):
    old = shutil.copy2(pair.top / "d0/cluster.toml", pair.top / "old.toml")
    edit(pair, False, "d0")
    wait_saved(pair, "m0", "policy.json", False)
    wait_until(lambda: opens(pair, 1) is None)
    shutil.copy(old, pair.top / "d0/cluster.toml")
    assert not watch(lambda: opens(pair, 1), 120)


def test_a_files_time_does_not_weaken_its_false(pair):
    edit(pair, False)
    os.utime(pair.admin / "cluster.toml", (1, 1))
    shutil.copy2(pair.admin / "cluster.toml", pair.top / "d0")
    wait_member(pair, False)


@pytest.fixture
def old_pair(start_rack):
    """Its daemons are of 0.5.1, and an edit there has made both hosts members."""
    with programs_of(build(V0_5_1)), pytest.MonkeyPatch.context() as old:
        old.setattr("racks.TENURE", build(V0_5_1) / "bin" / "tenure")
        rack = start_rack(hosts=2, managers=1)
        admit(rack, "01")
        start_keepers(rack)
    edit(rack, True, "m0")
    for machine in "d0", "m0":
        wait_saved(rack, machine, "members.json", True)
    return rack


def upgrade(rack, *names):
    """The keepers follow the device, since the two releases share no cache."""
    for name in names + ("h0-keeper", "h1-keeper") * ("d0" in names):
        daemon = rack.daemons[name]
        daemon.kill()
        daemon.argv[0] = str(TENURE)
        daemon.start()
    rack.wait_live(0, 1)


@pytest.mark.release_only
@pytest.mark.parametrize("order", [("m0", "d0"), ("d0", "m0")], ids="-".join)
@pytest.mark.parametrize("readmitted", [True, False], ids=["readmitted", "ended"])
def test_memberships_and_ends_survive_the_upgrade_beside_stale_files(old_pair, order, readmitted):
    edit(old_pair, False, "m0")  # the device's file stays at `true`
    wait_saved(old_pair, "m0", "members.json", False)
    if readmitted:  # or the manager's at `false`
        edit(old_pair, False, "d0")
        wait_saved(old_pair, "d0", "members.json", False)
        edit(old_pair, True, "d0")
    wait_saved(old_pair, "m0", "policy.json", readmitted)
    for name in order:
        upgrade(old_pair, name)
        wait_member(old_pair, readmitted)
    assert not watch(lambda: bool(opens(old_pair, 1)) != readmitted, 3)
    if readmitted:
        edit(old_pair, False, "d0")
        wait_member(old_pair, False)


@pytest.mark.release_only
@pytest.mark.parametrize("machine", ["d0", "m0"])
def test_an_end_that_only_members_json_has_survives_the_upgrade(old_pair, machine):
    other = "m0" if machine == "d0" else "d0"
    old_pair.power_off(other)
    file = old_pair.top / machine / "cluster.toml"
    file.write_text(file.read_text().replace("head = 1\nshare_cache = true", "head = 1"))
    wait_saved(old_pair, machine, "members.json", False)
    old_pair.power_off(machine)
    for policy in (old_pair.top / "m0").rglob("policy.json"):
        policy.unlink()
    upgrade(old_pair, "d0", "m0")
    wait_saved(old_pair, "m0", "policy.json", False)
    wait_member(old_pair, False)


@pytest.mark.release_only
@pytest.mark.parametrize("upgraded", ["d0", "m0"])
def test_commands_bind_a_half_upgraded_pool_and_its_old_manager_saves_them(old_pair, upgraded):
    upgrade(old_pair, upgraded)
    command(old_pair, "unshare")
    wait_member(old_pair, False)
    for member in False, True:  # which the previous release would take for a readmission
        edit(old_pair, member, "d0", "m0")
        wait_saved(old_pair, "m0" if upgraded == "d0" else "d0", "members.json", member)
    set_up_afresh(old_pair, "d0")
    old_pair.wait_live(0, 1)
    wait_member(old_pair, False)
    assert ("Until device 0 is upgraded" in command(old_pair, "share")) == (upgraded != "d0")
    wait_member(old_pair, True)
