import platform

import pytest

from harness import TENURE, run

pytestmark = [
    pytest.mark.release_only,
    pytest.mark.skipif(platform.machine() != "x86_64", reason="it is of AVX"),
]


@pytest.mark.parametrize(
    "model", ["Haswell", "Haswell,-xsave", "Haswell,-bmi2", "SandyBridge,-xsave", "Nehalem"]
)
def test_an_encrypted_link_works_whatever_the_kernel_has_turned_on(configure, model):
    cluster = configure(hosts=1, transport="tcp")
    toml = cluster.dir / "cluster.toml"
    toml.write_text("encrypt_loopback = true\n" + toml.read_text())
    cluster.start()
    assert "live" in run("qemu-x86_64", "-cpu", model, TENURE, "status", "--dir", cluster.dir).stdout
