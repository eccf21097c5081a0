"""What all commands have in common."""

import re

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
        assert done.returncode == 1
        assert f"{tmp_path} has no cluster.toml" in done.stderr


def test_a_mistake_in_the_configuration_is_reported_with_its_line(configure):
    cluster = configure()
    cluster.set_config("device", 0, thread=2)
    line = (cluster.dir / "cluster.toml").read_text().splitlines().index("thread = 2") + 1
    complaint = f'{cluster.dir}/cluster.toml:{line}: device.thread: unknown key; did you mean "threads"?'
    for command in ("up", "status", "pool", "manager"):
        assert cluster.tenure(command, check=False).stderr == f"tenure: {complaint}\n"


def test_status_does_not_round_what_is_free_up_to_the_total(configure):
    cluster = configure().up()
    with cluster.connect(0).claim(blocks=1):
        text = cluster.tenure("status").stdout
    assert "3.99 GiB free, 2 MiB owned" in text
    assert "3.99 GiB of 4 GiB free" in text
