"""What people and their scripts type is understood, or refused with advice that works."""

import tomllib

import pytest

from harness import BENCH, TENURE, run


@pytest.mark.parametrize("words", ["host remove 1 --force=", "up --overcommit=", "host replace 1 --name= x"])
def test_an_option_with_an_empty_value_is_refused(configure, words):
    done = configure().tenure(*words.split(), check=False)
    assert (done.returncode, "is empty" in done.stderr) == (2, True)


def test_the_benchmark_refuses_it_too():
    assert "is empty" in run(BENCH, "--encrypt=", check=False).stderr


@pytest.mark.parametrize("typed", ["True", "yes  # a = b"])
def test_a_misspelt_boolean_is_told_the_spelling(tmp_path, typed):
    (tmp_path / "cluster.toml").write_text(f"overcommit = {typed}\n")
    assert "write true or false" in run(TENURE, "status", "--dir", tmp_path, check=False).stderr


def test_init_gives_each_daemon_of_a_machine_its_own_port(tmp_path):
    devices, managers = [f"node:{8000 + n}" for n in range(64)], ["node", "b", "c"]
    shape = ["--size=1TiB", "--device", *devices, "--manager", *managers, "--host", "node"]
    run(TENURE, "init", *shape, "--dir", tmp_path)
    config = tomllib.loads((tmp_path / "cluster.toml").read_text())
    assert len({entry["http"] for kind in ("device", "manager", "host") for entry in config[kind]}) == 68
