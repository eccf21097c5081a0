"""A proxy on loopback in front of a test's device. It reads the frames of docs/formats/wire.md, and so can
stop one chosen request at one chosen byte."""

import contextlib
import socket
import struct
import threading
import time

HELLO, PROOF = 88, 32 + 112 + 8  # with its greeting, and the whole offer of this release
ROLES = {1: "manager", 2: "agent", 3: "worker"}
LETTERS = 4  # a link's purpose
OPS = {"load": 1, "store": 2, "cas": 3, "attach": 4, "fence": 5, "sweep": 13, "listen": 15, "letter": 16}


class Trap:
    """Catches a request. `sent` of it reaches the device at once, and the rest at let_go(), even if its
    sender has gone by then. Its reply waits for let_go() too."""

    def __init__(self, matches, sent, skip):
        self.matches = matches
        self.sent = sent
        self.skip = skip
        self.link = None
        self.sprung = threading.Event()
        self.freed = threading.Event()
        self.delivered = threading.Event()

    def wait(self):
        assert self.sprung.wait(60), "no such request came"

    def let_go(self):
        self.freed.set()
        assert self.delivered.wait(60)


class Link:
    def __init__(self, tap, client):
        self.tap = tap
        self.client = client
        self.server = self.trap = self.role = self.head = self.purpose = None

    def reset(self):
        """On the client's side only: the device learns of it once the link has nothing more to deliver."""
        with self.tap.lock, contextlib.suppress(OSError):
            self.client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            self.client.shutdown(socket.SHUT_RDWR)

    def carry_requests(self):
        with contextlib.suppress(OSError, EOFError):
            hello = self._read(HELLO)
            self.head, role, self.purpose = struct.unpack_from("<76xHBxB", hello)
            self.role = ROLES[role]
            with socket.create_connection(self.tap.target) as self.server:
                self.server.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                replies = threading.Thread(target=self._carry_replies, daemon=True)
                replies.start()
                try:
                    self._send("requests", self.server, hello)
                    self._send("requests", self.server, self._read(PROOF))
                    while True:
                        header = self._read(8)
                        self._forward(header + self._read(struct.unpack_from("<I", header)[0]))
                finally:
                    with contextlib.suppress(OSError):
                        self.server.shutdown(socket.SHUT_RDWR)
                    replies.join()
        with self.tap.lock:
            self.client.close()

    def _forward(self, frame):
        trap = self.tap.trap_for(self, frame)
        if not trap:
            return self._send("requests", self.server, frame)
        self.trap, trap.link = trap, self
        part = int(len(frame) * trap.sent)
        try:
            self.server.sendall(frame[:part])
            trap.sprung.set()
            trap.freed.wait()
            self.server.sendall(frame[part:])
            time.sleep(0.1)  # a device need not run what arrives together with the connection's end
        finally:
            trap.delivered.set()

    def _carry_replies(self):
        with contextlib.suppress(OSError):
            while data := self.server.recv(1 << 20):
                if self.trap:
                    self.trap.freed.wait()
                self._send("replies", self.client, data)
        self.reset()

    def _send(self, direction, peer, data):
        while self.tap.suffers(self, f"no {direction}"):
            time.sleep(0.01)
        if self.tap.suffers(self, "slow"):
            peer.sendall(data[:5])
            time.sleep(self.tap.delay)
            data = data[5:]
        peer.sendall(data)

    def _read(self, size):
        data = self.client.recv(size, socket.MSG_WAITALL) if size else b""
        if len(data) < size:
            raise EOFError
        return data


class Wiretap:
    """Takes a device's address in the configuration, so make it before start()."""

    def __init__(self, cluster, index=0):
        self.links = []
        self.traps = []
        self.conditions = []
        self.delay = 0.03  # of each request, and each part of the replies, on a slow link
        self.lock = threading.Lock()
        self.listener = socket.create_server(("127.0.0.1", 0))
        device = cluster.config["device"][index]
        self.target = ("127.0.0.1", int(device["address"].rpartition(":")[2]))
        file = cluster.dir / "cluster.toml"
        address = f'"127.0.0.1:{self.listener.getsockname()[1]}"'
        file.write_text(file.read_text().replace(f'"{device["address"]}"', address))
        cluster.set_config("device", index, listen=device["address"])
        self.acceptor = threading.Thread(target=self._accept, daemon=True)
        self.acceptor.start()

    def trap(self, role, op, head=None, sent=0.0, least=0, skip=0):
        """For the next request of that kind with `least` bytes or more, after `skip` of them."""

        def matches(link, frame):
            return (
                (link.role, frame[4]) == (role, OPS[op]) and head in (None, link.head) and len(frame) >= least
            )

        self.traps.append(Trap(matches, sent, skip))
        return self.traps[-1]

    def trap_for(self, link, frame):
        with self.lock:
            for trap in self.traps:
                if trap.skip >= 0 and trap.matches(link, frame):
                    trap.skip -= 1
                    if trap.skip < 0:
                        return trap
        return None

    @contextlib.contextmanager
    def condition(self, kind, role, head=None, purpose=None):
        """Of "no requests", "no replies" and "slow". What was held up is delivered afterwards."""
        self.conditions = [(kind, role, head, purpose)]
        yield
        self.conditions = []

    def suffers(self, link, kind):
        parties = [(None, None), (link.head, None), (link.head, link.purpose)]
        return any((kind, link.role, *party) in self.conditions for party in parties)

    def reset(self, role):
        for link in self.links:
            if link.role == role:
                link.reset()

    def close(self):
        self.conditions = []
        for trap in self.traps:
            trap.freed.set()
        self.listener.shutdown(socket.SHUT_RDWR)
        self.acceptor.join()
        self.listener.close()
        for link in self.links:
            link.reset()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                client, _ = self.listener.accept()
                client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self.links.append(Link(self, client))
                threading.Thread(target=self.links[-1].carry_requests, daemon=True).start()
