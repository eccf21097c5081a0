"""What the tests of metrics, the live page and `tenure check` share."""

import contextlib
import json
import mmap
import shutil
import struct
import urllib.error
import urllib.request

from harness import TENURE, run, wait_until

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
HOSTILE = '<img src=x onerror="document.title=1">\\ "é\n'


def address(cluster, section, index=0):
    return cluster.config[section][index]["http"]


def get(where, path):
    """The status and the body; (None, "") if nothing listens."""
    try:
        with OPENER.open(f"http://{where}{path}", timeout=30) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except (urllib.error.URLError, ConnectionError):
        return None, ""


def wait_ready(where):
    wait_until(lambda: get(where, "/readyz")[0] == 200, what=f"{where} is ready")
    return where


def get_json(where, path):
    return json.loads(get(where, path)[1])


def elsewhere(cluster, folder, key):
    """Runs commands as on another machine, which has the addresses and one key, but no socket and no log."""
    (folder / "keys").mkdir(parents=True)
    cluster.other_folders.append(folder)
    shutil.copy(cluster.dir / "cluster.toml", folder)
    shutil.copy(cluster.dir / "keys" / key, folder / "keys")
    return lambda *arguments: run(TENURE, *arguments, "--dir", folder, check=False)


def scatter(worker, blocks):
    """Returns claims of that many blocks in all, a multiple of 25,000, of which few are adjacent."""
    claims = [worker.claim(blocks=50_000) for _ in range(blocks // 25_000)]
    for claim in claims:
        claim.release_blocks(sorted(claim.blocks)[::2])
    return claims


def leak(cluster, claim, blocks):
    """Gives free blocks of device 0 to the claim's worker behind its back, by editing the device's memory.

    The claim must be the first on the device, so that its words are the only ones in the table.
    """
    device = cluster.devices[0]
    device.stop()
    owner = cluster.log("--block", claim.blocks[0])[0]["after"]
    word = struct.pack("<II", 2 | owner["head"] << 2 | owner["slot"] << 12 | owner["incarnation"] << 17, 1)
    with device.memory.open("r+b") as file, contextlib.closing(mmap.mmap(file.fileno(), 32 << 20)) as memory:
        table = memory.find(word * len(claim.blocks)) - 8 * claim.blocks[0]
        assert table % 4096 == 0
        for block in blocks:
            assert memory[table + 8 * block : table + 8 * block + 8] == bytes(8)
            memory[table + 8 * block : table + 8 * block + 8] = word
    device.start()
    cluster.wait_attached()


def beside(claim, *distances):
    """Blocks in the claim's half of a 4 GiB pool or the other, and clear of it."""
    return [(claim.blocks[0] + 1024) % 2048 // 512 * 512 + distance for distance in distances]


def problems(cluster):
    done = cluster.tenure("health", "--json", check=False)
    found = {(each["kind"], each["subject"]) for each in json.loads(done.stdout)["problems"]}
    assert done.returncode == (1 if found else 0)
    return found


def has_problems(cluster, *expected):
    wait_until(lambda: problems(cluster) == set(expected), what=f"the problems are {expected}")
