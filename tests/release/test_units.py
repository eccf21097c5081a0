"""The package's units under a real systemd, in an emulated machine."""

import re
import shutil

import pytest

from guest import OUTSIDE, Guest
from harness import BUILD, ROOT, TENURE, run
from sharing import WAITS_FOR_HOLDERS

pytestmark = [pytest.mark.long, pytest.mark.release_only, pytest.mark.timeout(3000)]

USE_CACHE = """python3 - <<'END'
from tenure.cache import Cache
cache, keys = Cache("/var/lib/tenure", 0, shared=True, timeout=120), [str(number) for number in range(100)]
assert {}
END
"""
FILL = USE_CACHE.format("all(cache.set_many((key, key.encode() * 9999) for key in keys))")
HAS_ALL_ITSELF = USE_CACHE.format("cache.stats().values == 100 and all(cache.get_many(keys))")
AWAIT = "timeout 300 sh -c 'until {}; do sleep 1; done'\n"
AWAIT_AGENT = AWAIT.format('python3 -c "import tenure; tenure.connect(\\"/var/lib/tenure\\", 0).claim()"')


@pytest.fixture
def guest(tmp_path):
    guest = Guest(tmp_path / "guest")
    run("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", tmp_path / "package", timeout=500)
    shutil.copy(*(tmp_path / "package").glob("tenure_*.deb"), guest.share)
    return guest


def install(folder):
    return f"dpkg -i tenure_*.deb\ncp -rpT {folder} /var/lib/tenure\nchown -R tenure: /var/lib/tenure\n"


@pytest.mark.parametrize("units", ["tenure-agent@0", "tenure-agent@0 tenure-cache@0"])
def test_a_machine_that_stops_passes_its_values_on_and_restarted_units_do_not(
    guest, configure, open_cache, units
):
    cluster = configure(hosts=2, transport="tcp")
    for head in range(2):
        cluster.set_config("host", head, share_cache=True)
    shutil.copytree(cluster.dir, guest.share / "folder")
    file = guest.share / "folder/cluster.toml"
    text = re.sub(r"(?m)^(socket|http) = .*\n", "", file.read_text()).replace("127.0.0.1", OUTSIDE)
    file.write_text(text.replace("[[host]]\n", '[[host]]\nsocket = "/run/tenure/agent.sock"\n', 1))
    cluster.start().tenure("silence", "--suspend", "2h", "--timeout", "60s")
    cluster.agents[0].stop()
    heir = open_cache(cluster, 1, shared=True, timeout=WAITS_FOR_HOLDERS)
    assert heir.set("own", b"value")

    restart = f"systemctl restart 'tenure-*'\nsleep 10\n{AWAIT_AGENT}"
    guest.boot(
        f"{install('folder')}systemctl enable --now {units}\n{AWAIT_AGENT}{FILL}{restart}{HAS_ALL_ITSELF}"
    )
    keys = [str(number) for number in range(100)]
    assert heir.get_many(keys) == [key.encode() * 9999 for key in keys]
    guest.boot(AWAIT_AGENT + USE_CACHE.format("cache.set('again', b'value')"))  # with no further step
    assert heir.get("again") == b"value"
    cluster.audit()


def test_a_machine_with_a_whole_pool_on_huge_pages_reboots_promptly(guest):
    """Its agent starts the keeper, which so belongs to no unit."""
    machines = [word for kind in ("device", "manager", "host") for word in (f"--{kind}", "guest")]
    run(TENURE, "init", "--dir", guest.share / "rack", "--size", "1GiB", "--share-cache", *machines)
    manual = (ROOT / "docs/reference/memory.md").read_text().partition("## Huge pages")[2]
    reserve, settings = re.findall(r"(?s)```.*?\n(.*?)```", manual)[:2]
    file = guest.share / "rack/machines/guest/cluster.toml"
    file.write_text(file.read_text().replace("[[device]]\n", settings.replace("64GiB", "128MiB")))
    start = "systemctl enable --now tenure-pool@0 tenure-manager@0 tenure-agent@0\n"
    start += AWAIT.format("tenure silence 5m --dir rack")
    use = f"{AWAIT_AGENT}{FILL}test $(du -k /dev/hugepages/tenure-device-0 | cut -f 1) -gt 0\n"
    assert guest.boot(install("rack/machines/guest") + reserve.replace("33000", "128") + start + use) < 45
    assert guest.boot(use) < 45
