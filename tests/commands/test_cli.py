"""What all commands have in common."""

import re

import pytest

from harness import TENURE, run


def commands(*path):
    listing = run(TENURE, *path, "--help").stdout.partition("Subcommands:")[2]
    for name in re.findall(r"^  (\S+)", listing, re.MULTILINE):
        yield from list(commands(*path, name)) or [(*path, name)]


def test_every_command_has_help_with_dir_and_json():
    paths = list(commands())
    assert {("up",), ("status",), ("host", "add")} <= set(paths)
    for path in paths:
        text = run(TENURE, *path, "--help").stdout
        assert "--dir" in text
        assert "--json" in text


def test_version():
    assert re.fullmatch(r"tenure \d+\.\d+\.\d+\n", run(TENURE, "--version").stdout)


def test_a_mistyped_command_gets_a_suggestion():
    done = run(TENURE, "stauts", check=False)
    assert done.returncode == 2
    assert 'did you mean "status"?' in done.stderr
    assert 'did you mean "drain"?' in run(TENURE, "host", "drian", check=False).stderr


def test_a_folder_with_no_cluster_is_named(tmp_path):
    for command in ("status", "down", "pool"):
        done = run(TENURE, command, "--dir", tmp_path, check=False)
        assert done.returncode == 2
        assert f"{tmp_path} has no cluster.toml" in done.stderr


def test_a_mistake_in_the_configuration_is_reported_with_its_line(configure):
    cluster = configure()
    cluster.set_config("device", 0, thread=2)
    line = (cluster.dir / "cluster.toml").read_text().splitlines().index("thread = 2") + 1
    complaint = f'{cluster.dir}/cluster.toml:{line}: device.thread: unknown key; did you mean "threads"?'
    for command in ("up", "status", "pool", "manager"):
        assert cluster.tenure(command, check=False).stderr == f"tenure: {complaint}\n"


INIT = ["init", "--size", "1GiB", "--manager", "b", "--host", "c"]


@pytest.mark.parametrize(
    ("arguments", "complaint"),
    [
        (["--device", "a", "--http-host", "0.0.0.0:9000"], "with no port"),
        (["--device", "a", "--http-host", "[::]:9000"], "with no port"),
        (["--device", "a", "--http-host", "9000"], "not an IP address"),
        (["--device", "pool-a,POOL-A:7400"], "already used"),
        (["--device", "localhost,127.0.0.1"], "already used"),
        (["--device", "010.0.0.5"], "would be read as 8.0.0.5"),
    ],
)
def test_init_refuses_what_it_would_misread_and_writes_nothing(tmp_path, arguments, complaint):
    done = run(TENURE, *INIT, *arguments, "--dir", tmp_path / "rack", check=False)
    assert (done.returncode, complaint in done.stderr) == (2, True), done.stderr
    assert not (tmp_path / "rack").exists()


def test_a_value_that_would_be_misread_is_refused_with_exit_code_2(configure):
    cluster = configure(devices=2)
    for arguments, complaint in [
        (["log", "--since", "@1799994600000"], "not milliseconds"),
        (["events", "--since", "2072-01-05"], "in the future"),
        (["log", "--block", 0, "--device", 1], "is on device 0"),
        (["who", 0, "--last", 0], "1 or more"),
        (["pool", "--index", "0x1"], "not a whole number"),
        (["quota", 0, 512], "less than one"),
        (["silence", "3 weeks"], "not a time"),
        (["fence", "nobody"], "has no host"),
    ]:
        done = cluster.tenure(*arguments, check=False, timeout=20)
        assert (done.returncode, complaint in done.stderr) == (2, True), (arguments, done.stderr)
    assert "empty" in run(TENURE, "down", "--dir", "", check=False, cwd=cluster.dir).stderr


def test_status_does_not_round_what_is_free_up_to_the_total(configure):
    cluster = configure().up()
    with cluster.connect(0).claim(blocks=1):
        text = cluster.tenure("status").stdout
    assert "3.99 GiB free, 2 MiB owned" in text
    assert "3.99 GiB of 4 GiB free" in text
