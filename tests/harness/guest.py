"""An emulated Debian machine with a real systemd, which scripts/build-guest makes."""

import subprocess
import time

import pytest

from harness import BUILD, run, wait_until

IMAGE = BUILD / "guest"
OUTSIDE = "10.0.2.2"  # where it reaches this machine's loopback
PATIENCE = 900


class Guest:
    """Its disk lasts from one boot to the next. `share` is its working folder."""

    def __init__(self, folder):
        if not (IMAGE / "disk.img").exists():
            pytest.skip("run scripts/build-guest first")
        self.folder, self.share = folder, folder / "share"
        self.share.mkdir(parents=True)
        run("cp", "--sparse=always", IMAGE / "disk.img", folder)

    def said(self):
        """Its journal, of the latest boot."""
        return (self.folder / "console").read_text(errors="replace")

    def boot(self, steps):
        """Runs that script as root, and shuts down in order. Returns how many seconds the latter took."""
        status = self.share / "status"
        (self.share / "steps.sh").write_text(steps)
        status.unlink(missing_ok=True)
        options = f"""-accel tcg,thread=multi -cpu max -smp 2 -m 2G -display none -no-reboot
            -nic user,model=virtio-net-pci -serial file:console -kernel {IMAGE}/kernel -initrd {IMAGE}/initrd
            -drive file=disk.img,format=raw,if=virtio
            -virtfs local,path=share,mount_tag=share,security_model=none"""
        kernel = "root=/dev/vda rw console=ttyS0 panic=1 quiet systemd.journald.forward_to_console=1"
        argv = ["qemu-system-x86_64", *options.split(), "-append", kernel]
        with subprocess.Popen(argv, cwd=self.folder, stdin=subprocess.DEVNULL) as machine:
            try:
                wait_until(lambda: status.exists() or machine.poll() is not None, timeout=PATIENCE)
                stopping_since = time.monotonic()
                machine.wait(PATIENCE)
            finally:
                machine.kill()
        assert status.exists(), self.said()
        assert status.read_text() == "0\n", (self.share / "said").read_text() + self.said()
        return time.monotonic() - stopping_since
