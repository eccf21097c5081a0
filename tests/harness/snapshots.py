"""Copies of a device's memory and disk, as a machine's snapshot has them."""

import contextlib
import os
import shutil
import tempfile
import time

from faults import dead, paused


def written_parts(path):
    parts, end = [], 0
    with path.open("rb") as file, contextlib.suppress(OSError):
        while True:
            start = os.lseek(file.fileno(), end, os.SEEK_DATA)
            end = os.lseek(file.fileno(), start, os.SEEK_HOLE)
            parts.append((start, os.pread(file.fileno(), end - start, start)))
    return parts


class Snapshot:
    """Take it, and put it back, while the device is paused or dead."""

    def __init__(self, device):
        self.device = device
        self.memory = written_parts(device.memory)
        self.disk = tempfile.mkdtemp(dir=device.disk.parent)
        shutil.copytree(device.disk, self.disk, dirs_exist_ok=True)

    def put_back(self):
        zeros = [(start, bytes(len(data))) for start, data in written_parts(self.device.memory)]
        with self.device.memory.open("r+b") as memory:
            for start, data in zeros + self.memory:
                os.pwrite(memory.fileno(), data, start)
        self.device.wipe_disk()
        shutil.copytree(self.disk, self.device.disk)


@contextlib.contextmanager
def lost_past(cluster):
    """What the device does in the block is undone after it. Restarted agents forget their milestones."""
    time.sleep(0.5)
    with paused(cluster.devices[0]):
        snapshot = Snapshot(cluster.devices[0])
    yield
    with dead(cluster.devices[0], *cluster.agents):
        snapshot.put_back()
