"""Installing as a user would: with no network, into a fresh environment, outside the checkout."""

import os
import re
import shutil
import sys
from pathlib import Path

import pytest

from harness import BUILD, ROOT, TENURE, run

MAIN_JOB = """
import sys, tenure, tenure.cache
assert tenure.__file__.startswith(sys.prefix), tenure.__file__
with tenure.connect(sys.argv[1], head=0) as worker, worker.claim(blocks=2) as claim:
    claim.write(0, b"hello")
    cache = tenure.cache.Cache(sys.argv[1], head=0, timeout=20)
    cache.set("key", claim.read(0, 5))
    print((cache.get("key") or b"").decode())
"""
# Pip names its clone at random, and ccache knows a source by its path.
CACHED_COMPILER = """#!/usr/bin/env bash
clone=$(echo "$TMPDIR"/pip-req-build-*)
ln -sT "$clone" "$TMPDIR/clone" 2>/dev/null
CCACHE_BASEDIR=$TMPDIR exec ccache "${@//"$clone"/"$TMPDIR/clone"}"
"""


def cached_compiler(folder):
    folder.mkdir()
    launcher = folder / "launcher"
    launcher.write_text(CACHED_COMPILER)
    launcher.chmod(0o755)
    return {"CMAKE_CXX_COMPILER_LAUNCHER": str(launcher), "TMPDIR": str(folder)}


def run_on_its_own_pool(venv, job, **outside):
    """The environment's command runs the pool."""
    folder = venv.parent / "pool"
    try:
        run(
            venv / "bin/tenure",
            "up",
            "--dir",
            folder,
            "--hosts",
            "1",
            "--size",
            "1GiB",
            "--detach",
            **outside,
        )
        return run(venv / "bin/python", "-c", job, folder, **outside).stdout
    finally:
        run(TENURE, "down", "--dir", folder, check=False)


def users_machine(folder):
    """An environment on PATH has another fmt, and pkg-config knows only the libraries that a wheel needs."""
    (folder / "bin").mkdir(parents=True)
    (folder / "lib/cmake/fmt").mkdir(parents=True)
    (folder / "lib/cmake/fmt/fmt-config.cmake").write_text('message(FATAL_ERROR "the wrong fmt")')
    wanted = ["libsodium", "libxxhash", "libmicrohttpd", "prometheus-cpp-core"]
    while wanted:
        file = Path(run("pkg-config", "--path", name := wanted.pop()).stdout.split()[0])
        if not (folder / file.name).exists():
            (folder / file.name).symlink_to(file)
            needs = run("pkg-config", "--print-requires-private", name).stdout
            wanted += [line.split()[0] for line in needs.splitlines()]
    return {"PATH": f"{folder / 'bin'}:{os.environ['PATH']}", "PKG_CONFIG_LIBDIR": str(folder)}


@pytest.mark.heavy
@pytest.mark.release_only
@pytest.mark.timeout(1800)
def test_a_wheel_built_from_a_git_url_installs_runs_and_has_types(tmp_path):
    repository = tmp_path / "repository"  # of the working tree, committed or not
    git = [
        "git",
        f"--git-dir={repository}",
        f"--work-tree={ROOT}",
        "-c",
        "user.name=t",
        "-c",
        "user.email=t@t",
    ]
    run("git", "init", "--bare", repository)
    run(*git, "add", "--all", cwd=ROOT)
    run(*git, "commit", "--message", "Snapshot", cwd=ROOT)

    outside = {"cwd": tmp_path, "env": {"PYTHONPATH": "", "PIP_NO_INDEX": "1"}}
    outside["env"] |= users_machine(tmp_path / "conda") | cached_compiler(tmp_path / "tmp")
    python = tmp_path / "venv" / "bin" / "python"
    run(sys.executable, "-m", "venv", tmp_path / "venv", **outside)
    run(python, "-m", "pip", "wheel", "--no-cache-dir", f"git+file://{repository}", timeout=1500, **outside)
    (wheel,) = tmp_path.glob("tenure-*.whl")
    run(python, "-m", "pip", "install", wheel, **outside)
    assert run_on_its_own_pool(tmp_path / "venv", MAIN_JOB, **outside) == "hello\n"

    mistake = "import tenure; tenure.connect().claim().read(0, 1) + 1"
    mypy = [sys.executable, "-m", "mypy", "--strict", "--python-executable", python, "-c", MAIN_JOB + mistake]
    findings = run(*mypy, check=False, **outside).stdout
    assert 'types for + ("bytes" and "int")' in findings
    assert "Found 1 error" in findings


@pytest.mark.heavy
@pytest.mark.release_only
@pytest.mark.timeout(1800)
def test_an_sdist_is_built_outside_git_and_installs_as_editable(tmp_path):
    outside = {"env": {"PYTHONPATH": "", "PIP_NO_INDEX": "1", "GIT_DIR": str(tmp_path / "none")}}
    build = (
        "import sys; sys.path.append('python/backend'); import tenure_wheel as b; b.build_sdist(sys.argv[1])"
    )
    run(sys.executable, "-B", "-c", build, tmp_path, cwd=ROOT, **outside)
    run("tar", "-xf", *tmp_path.glob("tenure-*.tar.gz"), cwd=tmp_path)
    (source,) = filter(Path.is_dir, tmp_path.glob("tenure-*"))
    outside["env"] |= {"CMAKE_CXX_COMPILER_LAUNCHER": "ccache", "CCACHE_BASEDIR": str(source)}

    python = tmp_path / "venv" / "bin" / "python"
    run(sys.executable, "-m", "venv", tmp_path / "venv", **outside)
    run(python, "-m", "pip", "install", "-e", ".", timeout=1500, cwd=source, **outside)
    with (source / "python/tenure/__init__.py").open("a") as edited:
        edited.write("EDITED = True\n")
    job = MAIN_JOB.replace("tenure.__file__.startswith(sys.prefix)", "tenure.EDITED")
    assert run_on_its_own_pool(tmp_path / "venv", job, cwd=tmp_path, **outside) == "hello\n"


@pytest.mark.release_only
@pytest.mark.skipif(not shutil.which("auditwheel"), reason="scripts/setup wheel installs auditwheel")
@pytest.mark.timeout(600)
def test_the_whole_wheel_runs_the_readme_with_only_the_systems_run_times(tmp_path):
    run(ROOT / "scripts/wheel", BUILD, tmp_path, env={"PYTHON": sys.executable}, timeout=500)
    venv = tmp_path / "venv"
    outside = {"cwd": tmp_path, "env": {"PYTHONPATH": "", "PATH": f"{venv}/bin:/usr/bin:/bin"}}
    run(sys.executable, "-m", "venv", venv, **outside)
    run(venv / "bin/pip", "install", "--no-index", *tmp_path.glob("*.whl"), **outside)

    programs = [*venv.rglob("_native*.so"), *venv.rglob("tenure.scripts/tenure")]
    found = re.findall(r"(\S+?)\.so\S* => (\S+)", run("ldd", *programs).stdout)
    from_the_system = {name for name, path in found if not path.startswith(str(venv))}
    assert len(programs) == 2
    assert from_the_system == {"libc", "libm", "libgcc_s", "libstdc++"}

    shells = {"sh": ["bash", "-e"], "python": [venv / "bin/python"]}
    examples = re.findall(r"^```(sh|python)\n(.*?)^```$", (ROOT / "README.md").read_text(), re.M | re.S)
    assert {language for language, _ in examples} == set(shells)
    try:
        for language, code in examples:
            run(*shells[language], "-c", code, **outside)
    finally:
        run(venv / "bin/tenure", "down", "--dir", "cluster", check=False, **outside)


@pytest.mark.release_only
@pytest.mark.parametrize(("goal", "installs"), [("wheel", False), ("package", False), ("test", True)])
def test_make_installs_the_tests_packages_only_for_tests(goal, installs):
    plan = run("make", "--dry-run", goal, cwd=ROOT, env={"MAKEFLAGS": ""}).stdout.replace("\\\n", " ")
    groups = [line.split() for line in plan.splitlines() if line.startswith("scripts/setup")]
    assert groups and any("test" in each for each in groups) == installs


def test_the_stubs_name_all_that_the_module_has():
    import tenure

    stubs = (ROOT / "python" / "tenure" / "_native.pyi").read_text()
    native = tenure._native
    classes = [value for value in vars(native).values() if isinstance(value, type)]
    names = {name for space in [native, *classes] for name in vars(space) if not name.startswith("__")}
    assert not [name for name in names if not re.search(rf"^ *(def |class )?{name}[(:]", stubs, re.M)]
