"""A return path to one node, over the datagrams of docs/datagrams.md."""

import asyncio
import socket
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parent.parent / "interop"))
from datagrams import CHALLENGE, HELLO, PAYLOAD, WELCOME, Pair, public_key

__all__ = ["CHALLENGE", "HELLO", "WELCOME", "Link", "Pair", "public_key"]
HELLO_EVERY, HELLO_AGAIN = 1, 0.25
PATIENCE = 2


class Link:
    """Calls from a fresh port, and keeps the path open until it is closed."""

    def __init__(self, secret, peer, address):
        self.pair, self.cookie, self.is_welcome = Pair(secret, peer, {}), bytes(16), asyncio.Event()
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.setblocking(False)
        self.address, self.frames = address, asyncio.Queue()
        self.tasks = [asyncio.create_task(self.call()), asyncio.create_task(self.read())]

    async def opened(self):
        await asyncio.wait_for(self.is_welcome.wait(), PATIENCE)

    def stop_calling(self) -> None:
        self.tasks[0].cancel()

    async def close(self):
        for task in self.tasks:
            task.cancel()
        await asyncio.wait(self.tasks)
        self.socket.close()

    def write(self, packet):
        self.socket.sendto(packet, self.address)

    def hello(self):
        self.write(self.pair.hello(self.cookie))

    async def call(self):
        while True:
            self.hello()
            await asyncio.sleep(HELLO_EVERY if self.is_welcome.is_set() else HELLO_AGAIN)

    async def read(self):
        while True:
            packet = await asyncio.get_running_loop().sock_recv(self.socket, 1500)
            message = self.pair.receive(packet)
            if message and message.kind == CHALLENGE:
                # The audit made the network file, so it takes the node's word for that file's digest.
                self.pair.network, is_new, self.cookie = packet[1:4], message.body != self.cookie, message.body
                if is_new:
                    self.hello()
            elif message and message.kind == WELCOME:
                self.is_welcome.set()
            elif message and message.kind == PAYLOAD:
                self.frames.put_nowait(message.body)

    def send(self, frame):
        for packet in self.pair.payload(frame):
            self.write(packet)

    async def receive(self):
        return await self.frames.get()
