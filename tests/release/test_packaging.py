"""What `cmake --install` and the Debian package give, used from outside the checkout."""

import configparser
import re
import shlex
import shutil
import sys
from pathlib import Path

import pytest

from harness import BUILD, ROOT, Daemon, run, wait_until

pytestmark = pytest.mark.release_only

IPSEC_MB = Path("/usr/include/intel-ipsec-mb.h")
PYTHON_JOB = """
import tenure
with tenure.connect() as worker, worker.claim(blocks=1) as claim:
    claim.write(0, b"hello")
    print(claim.read(0, 5).decode(), tenure.__file__)
"""


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    folder = tmp_path_factory.mktemp("package")
    run("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", folder, timeout=500)
    (deb,) = folder.glob("tenure_*.deb")
    run("dpkg-deb", "--raw-extract", deb, folder / "root")
    return folder / "root"


@pytest.fixture(params=["cmake --install", "package"])
def prefix(request, tmp_path):
    if request.param == "package":
        return request.getfixturevalue("package") / "usr"
    run("cmake", "--install", BUILD, "--prefix", tmp_path / "staged")
    return (tmp_path / "staged").rename(tmp_path / "moved")


def test_c_cpp_and_python_workers_use_the_installed_product(prefix, configure, tmp_path):
    source = shutil.copytree(ROOT / "tests/release/outside", tmp_path / "outside")
    run("cmake", "-G", "Ninja", "-S", source, "-B", source / "build", f"-DCMAKE_PREFIX_PATH={prefix}")
    run("cmake", "--build", source / "build")
    cluster = configure()
    run(prefix / "bin/tenure", "up", "--detach", "--dir", cluster.dir)
    (modules,) = prefix.glob("lib/python3*/dist-packages")
    env = {"TENURE_SOCKET": str(cluster.runtime / "host-1.sock"), "PYTHONPATH": str(modules)}

    assert run(source / "build/from_cc", env=env).stdout == "hello full\n"
    assert run(source / "build/from_c", env=env).stdout == "3\n"
    assert run(sys.executable, "-c", PYTHON_JOB, env=env, cwd=tmp_path).stdout.startswith(f"hello {modules}")
    assert "--transport" in run(prefix / "bin/tenure-bench", "--help").stdout


def test_the_library_exports_only_its_own_names(prefix):
    (library,) = prefix.glob("lib*/**/libtenure.so")
    symbols = run("nm", "--dynamic", "--defined-only", "--demangle", library).stdout.splitlines()
    assert any("tenure::connect" in symbol for symbol in symbols)
    assert [symbol for symbol in symbols if "tenure" not in symbol] == []


@pytest.mark.skipif(not IPSEC_MB.exists(), reason="only x86-64 uses that library")
def test_it_compiles_without_the_call_that_intel_ipsec_mb_2_dropped(tmp_path):
    (tmp_path / IPSEC_MB.name).write_text(re.sub(r"\binit_mb_mgr_avx\b", "dropped", IPSEC_MB.read_text()))
    folders = ["-isystem", tmp_path, "-I", ROOT / "src", "-I", ROOT / "include"]
    run("g++", "-std=c++20", "-fsyntax-only", *folders, ROOT / "src/core/net/aead.cc", timeout=300)


def test_the_package_names_its_libraries_and_makes_its_user(package, tmp_path):
    assert "libsodium" in (package / "DEBIAN/control").read_text()
    for script in ("postinst", "prerm"):
        run("sh", "-n", package / "DEBIAN" / script)
    said = run(
        "systemd-sysusers", "--dry-run", f"--root={tmp_path}", package / "usr/lib/sysusers.d/tenure.conf"
    )
    assert "Creating user 'tenure'" in said.stderr


def test_the_units_command_lines_run_a_cluster(package, configure):
    cluster = configure(hosts=1)
    programs = {"tenure": package / "usr/bin/tenure", "python3": sys.executable}

    def start(name):
        unit = configparser.ConfigParser(interpolation=None)
        unit.read_string((package / f"usr/lib/systemd/system/tenure-{name}@.service").read_text())
        line = unit["Service"]["ExecStart"].replace("%i", "0")
        program, *arguments = shlex.split(line.replace("/var/lib/tenure", shlex.quote(str(cluster.dir))))
        cluster.others.append(Daemon([programs[program], *arguments], cluster.dir / "logs/units.log"))
        cluster.others[-1].start()

    for name in ("pool", "manager", "agent"):
        start(name)
    cluster.wait_attached()
    assert len(cluster.connect(0).claim(blocks=2).blocks) == 2
    start("cache")
    wait_until((cluster.runtime / "host-0.cache.sock").exists)
