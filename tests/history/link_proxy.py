"""A TCP proxy in front of each device, on loopback, that damages chosen connections.

Arguments: the history's folder, and FROM:TO for each device's ports. Each line of input is the list of rules
now in force. A rule has a `kind`, and may name a `head`, a `role` and a `device`.

| reset | connections break, again and again |
| lose-replies | requests arrive, replies do not, and then the connection breaks |
| hold-requests, hold-replies, cut | one way or both stand still, and go on when the rule ends |
| slow | bytes come late, and in pieces |
| stray | a request is held and its sender cut off, free to reconnect; it arrives when the rule ends |
"""

import asyncio
import contextlib
import json
import random
import socket
import struct
import sys

from tape import TICK, Tape, now

HELLO_SIZE = 88
HEAD_AND_ROLE = struct.Struct("<76xHB")  # docs/formats/wire.md
ROLES = {1: "manager", 2: "agent", 3: "worker"}
LONG_HOLD = 5.0

rules = []
rules_changed = asyncio.Event()


def reset(writer):
    with contextlib.suppress(OSError):
        writer.get_extra_info("socket").setsockopt(
            socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
        )
    writer.transport.abort()


class Link:
    def __init__(self, device, hello, client, server):
        head, role = HEAD_AND_ROLE.unpack_from(hello)
        self.identity = {"device": device, "role": ROLES[role], "head": None if role == 1 else head}
        self.client = client
        self.server = server
        self.born_under = list(rules)
        self.holding = False

    def under(self, *kinds):
        return any(
            rule["kind"] in kinds
            and all(rule.get(key) in (None, value) for key, value in self.identity.items())
            and not (rule["kind"] == "stray" and rule in self.born_under)
            for rule in rules
        )

    async def wait_out(self, *kinds):
        start = now()
        while self.under(*kinds):
            # In a long cut, abandoned connections pile up. Polling for them all would slow every other link.
            await (asyncio.sleep(TICK) if now() - start < LONG_HOLD else rules_changed.wait())

    async def pass_request(self, data):
        if self.under("stray"):
            asyncio.get_running_loop().call_later(random.uniform(0, 0.2), reset, self.client)
        self.holding = True
        await self.wait_out("hold-requests", "cut", "stray")
        self.holding = False
        await self.send(self.server, data)

    async def pass_reply(self, data):
        if self.under("lose-replies"):
            await asyncio.sleep(random.uniform(0, 0.3))
            raise ConnectionResetError
        await self.wait_out("hold-replies", "cut")
        await self.send(self.client, data)

    async def send(self, writer, data):
        if self.under("slow", "reset"):
            half = random.randrange(len(data))
            if self.under("reset") and random.random() < 0.1:
                writer.write(data[:half])
                raise ConnectionResetError
            if self.under("slow"):
                writer.write(data[:half])
                await asyncio.sleep(random.uniform(0, 0.06))
                data = data[half:]
        writer.write(data)
        await writer.drain()

    async def carry(self, reader, forward):
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 20):
                await forward(data)

    async def carry_requests(self, reader):
        await self.carry(reader, self.pass_request)
        self.server.close()

    async def carry_replies(self, reader):
        await self.carry(reader, self.pass_reply)
        reset(self.client)
        if not self.holding:
            self.server.close()


async def serve(device, port, target):
    async def accept(from_client, client):
        try:
            hello = await from_client.readexactly(HELLO_SIZE)
            from_server, server = await asyncio.open_connection("127.0.0.1", target, limit=1 << 20)
        except (OSError, EOFError):
            reset(client)
            return
        link = Link(device, hello, client, server)
        server.write(hello)
        await asyncio.gather(link.carry_requests(from_client), link.carry_replies(from_server))

    return await asyncio.start_server(accept, "127.0.0.1", port, limit=1 << 20)


async def measure_stalls(tape):
    moment = now()
    while True:
        await asyncio.sleep(TICK)
        moment = tape.tick(moment)


async def main(folder, *routes):
    meter = asyncio.create_task(measure_stalls(Tape(folder, "proxy", "machine")))
    for device, route in enumerate(routes):
        await serve(device, *map(int, route.split(":")))
    print(flush=True)
    while line := await asyncio.to_thread(sys.stdin.readline):
        rules[:] = json.loads(line)
        rules_changed.set()
        rules_changed.clear()
        print(flush=True)
    meter.cancel()


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
