"""pip's build backend: has CMake build the package and the `tenure` command, and zips them as a wheel.

Run as `tenure_wheel.py BUILD FOLDER`, it zips a finished build, for `make wheel`.
"""

import base64
import hashlib
import os
import re
import shutil
import stat
import subprocess
import sys
import sysconfig
import tarfile
import tempfile
import tomllib
import zipfile
from pathlib import Path

PROJECT = tomllib.loads(Path("pyproject.toml").read_text())["project"]
(VERSION,) = re.findall(r"project\(tenure VERSION (\S+)", Path("CMakeLists.txt").read_text())
STEM = f"{PROJECT['name']}-{VERSION}"
METADATA = f"""Metadata-Version: 2.1
Name: {PROJECT["name"]}
Version: {VERSION}
Summary: {PROJECT["description"]}
Requires-Python: {PROJECT["requires-python"]}
"""
# What CMake needs to build the package.
SOURCES = [
    "CMakeLists.txt",
    "README.md",
    "pyproject.toml",
    "cmake",
    "include",
    "packaging",
    "python",
    "src",
    "bench",
]
COMMAND = f"{STEM}.data/scripts/tenure"
EDITABLE_BUILD = Path("build-editable").absolute()


def prepare_metadata_for_build_wheel(metadata_directory: str, config_settings: object = None) -> str:
    """Without this, pip would compile everything while it says that it prepares metadata."""
    info = Path(metadata_directory, f"{STEM}.dist-info")
    info.mkdir()
    (info / "METADATA").write_text(METADATA)
    return info.name


def build_wheel(
    wheel_directory: str, config_settings: object = None, metadata_directory: object = None
) -> str:
    with tempfile.TemporaryDirectory() as build:
        return _write_wheel(wheel_directory, _files_of(_build(Path(build))))


def build_editable(
    wheel_directory: str, config_settings: object = None, metadata_directory: object = None
) -> str:
    """Python reads the package from its sources. After a change to the C++, install again."""
    source = Path("python/tenure").absolute()
    for module in _build(EDITABLE_BUILD).glob("python/tenure/*.so"):
        (source / module.name).unlink(missing_ok=True)  # a running program may have the old one mapped
        shutil.copy(module, source)
    # A folder that holds the package alone, since python/ holds others that should not become importable.
    link = EDITABLE_BUILD / "path" / "tenure"
    link.parent.mkdir(exist_ok=True)
    link.unlink(missing_ok=True)
    link.symlink_to(source)
    files = {"tenure.pth": os.fsencode(link.parent) + b"\n"}
    return _write_wheel(wheel_directory, files | _command_of(EDITABLE_BUILD))


def _command_of(build: Path) -> dict[str, bytes]:
    return {COMMAND: (build / "bin/tenure").read_bytes()}


def _files_of(build: Path) -> dict[str, bytes]:
    kinds = (".py", ".pyi", "py.typed", sysconfig.get_config_var("EXT_SUFFIX"))
    paths = [path for path in sorted(build.glob("python/tenure/**/*")) if path.name.endswith(kinds)]
    return {str(path.relative_to(build / "python")): path.read_bytes() for path in paths} | _command_of(build)


def _write_wheel(wheel_directory: str, files: dict[str, bytes]) -> str:
    python = f"cp{sysconfig.get_config_var('py_version_nodot')}"
    tag = f"{python}-{python}-{re.sub('[-.]', '_', sysconfig.get_platform())}"
    info = f"{STEM}.dist-info"
    files[f"{info}/METADATA"] = METADATA.encode()
    files[f"{info}/WHEEL"] = (
        f"Wheel-Version: 1.0\nGenerator: tenure\nRoot-Is-Purelib: false\nTag: {tag}\n".encode()
    )
    record = [f"{name},sha256={_digest(data)},{len(data)}\n" for name, data in files.items()]
    files[f"{info}/RECORD"] = "".join([*record, f"{info}/RECORD,,\n"]).encode()

    path = Path(wheel_directory, f"{STEM}-{tag}.whl")
    with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED) as wheel:
        for name, data in files.items():
            wheel.writestr(name, data)
            wheel.getinfo(name).external_attr = (stat.S_IFREG | (0o755 if name == COMMAND else 0o644)) << 16
    return path.name


def build_sdist(sdist_directory: str, config_settings: object = None) -> str:
    path = Path(sdist_directory, f"{STEM}.tar.gz")
    with tarfile.open(path, "w:gz") as archive, tempfile.NamedTemporaryFile("w") as metadata:
        print(METADATA, file=metadata, flush=True)
        archive.add(metadata.name, f"{STEM}/PKG-INFO")
        for name in SOURCES:
            archive.add(name, f"{STEM}/{name}", filter=_unless_built)
    return path.name


def _unless_built(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
    return None if member.name.endswith(("__pycache__", ".so")) else member


def _build(build: Path) -> Path:
    jobs = os.environ.get("CMAKE_BUILD_PARALLEL_LEVEL", str(len(os.sched_getaffinity(0))))
    options = ["-DTENURE_WHEEL=ON", f"-DPython3_EXECUTABLE={sys.executable}"]
    subprocess.run(["cmake", "-S", ".", "-B", build, *options], check=True)
    subprocess.run(
        ["cmake", "--build", build, "--target", "tenure_python", "tenure_cli", "-j", jobs], check=True
    )
    return build


def _digest(data: bytes) -> str:
    return base64.urlsafe_b64encode(hashlib.sha256(data).digest()).decode().rstrip("=")


if __name__ == "__main__":
    _write_wheel(sys.argv[2], _files_of(Path(sys.argv[1])))
