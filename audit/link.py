"""A libp2p link to a node, written from docs/links.md: multistream-select, Noise XX, yamux, and the greeting."""

import hmac
import struct

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305

from eth import digest

DATA, WINDOW, PING, GO_AWAY = range(4)
SYN, ACK, FIN, RST = 1, 2, 4, 8


class Layer:
    """A stream of bytes on top of another. Each kind says how to `fetch` more."""

    buffer = b""

    async def readexactly(self, count):
        while len(self.buffer) < count:
            self.buffer += await self.fetch()
        data, self.buffer = self.buffer[:count], self.buffer[count:]
        return data


async def select(reader, writer, protocol):
    proposal = b"".join(bytes([len(name) + 1]) + name + b"\n" for name in (b"/multistream/1.0.0", protocol))
    writer.write(proposal)
    if await reader.readexactly(len(proposal)) != proposal:
        raise ConnectionError(f"{protocol} was refused")


class Cipher:
    def __init__(self, key):
        self.aead, self.count = ChaCha20Poly1305(key), -1

    def nonce(self):
        self.count += 1
        return struct.pack("<4xQ", self.count)

    def seal(self, data, context=b""):
        return self.aead.encrypt(self.nonce(), data, context)

    def open(self, data, context=b""):
        return self.aead.decrypt(self.nonce(), data, context)


class Handshake:
    def __init__(self):
        self.chain = b"Noise_XX_25519_ChaChaPoly_SHA256"
        self.transcript, self.cipher = digest(self.chain), None

    def absorb(self, data):
        self.transcript = digest(self.transcript + data)
        return data

    def derive(self, material):
        key = hmac.digest(self.chain, material, "sha256")
        first = hmac.digest(key, b"\1", "sha256")
        return first, hmac.digest(key, first + b"\2", "sha256")

    def agree(self, ours, theirs):
        self.chain, key = self.derive(ours.exchange(X25519PublicKey.from_public_bytes(theirs)))
        self.cipher = Cipher(key)

    def seal(self, data):
        return self.absorb(self.cipher.seal(data, self.transcript))

    def open(self, data):
        plain = self.cipher.open(data, self.transcript)
        self.absorb(data)
        return plain


class Noise(Layer):
    def __init__(self, reader, writer):
        self.reader, self.writer = reader, writer

    def send(self, message):
        self.writer.write(struct.pack(">H", len(message)) + message)

    async def receive(self):
        return await self.reader.readexactly(int.from_bytes(await self.reader.readexactly(2)))

    async def shake_hands(self, identity):
        """Returns the peer's public identity."""
        state, ephemeral, static = Handshake(), X25519PrivateKey.generate(), X25519PrivateKey.generate()
        self.send(state.absorb(ephemeral.public_key().public_bytes_raw()))
        state.absorb(b"")
        reply = await self.receive()
        state.agree(ephemeral, state.absorb(reply[:32]))
        state.agree(ephemeral, state.open(reply[32:80]))
        payload, public = state.open(reply[80:]), static.public_key().public_bytes_raw()
        sealed_key = state.seal(public)
        state.agree(static, reply[:32])
        proof = b"\x0a\x24\x08\x01\x12\x20" + identity.public_key().public_bytes_raw()
        proof += b"\x12\x40" + identity.sign(b"noise-libp2p-static-key:" + public)
        self.send(sealed_key + state.seal(proof))
        self.outgoing, self.incoming = map(Cipher, state.derive(b""))
        return payload[6:38]

    def write(self, data):
        self.send(self.outgoing.seal(data))

    async def fetch(self):
        return self.incoming.open(await self.receive())


class Yamux(Layer):
    """Only stream 1. The audit writes too little to fill its window."""

    def __init__(self, below):
        self.below = below
        self.header(WINDOW, SYN, 1, 0)

    def header(self, kind, flags, stream, length, data=b""):
        self.below.write(struct.pack(">BBHII", 0, kind, flags, stream, length) + data)

    def write(self, data):
        self.header(DATA, 0, 1, len(data), data)

    async def fetch(self):
        _, kind, flags, stream, length = struct.unpack(">BBHII", await self.below.readexactly(12))
        data = await self.below.readexactly(length if kind == DATA else 0)
        if kind == PING and flags & SYN:
            self.header(PING, ACK, 0, length)
        if kind == GO_AWAY or (stream == 1 and flags & (FIN | RST)):
            raise ConnectionError("closed by the node")
        if stream == 1 and data:
            self.header(WINDOW, 0, 1, len(data))
        return data if stream == 1 else b""


class Link:
    async def open(self, reader, writer, identity, protocol, life, choice):
        await select(reader, writer, b"/noise")
        noise = Noise(reader, writer)
        peer = await noise.shake_hands(identity)
        await select(noise, noise, b"/yamux/1.0.0")
        self.stream = Yamux(noise)
        await select(self.stream, self.stream, protocol)
        chooser = identity.public_key().public_bytes_raw() < peer
        self.stream.write(struct.pack(">QQ", life, choice if chooser else 0))
        await self.stream.readexactly(16)

    def send(self, frame):
        self.stream.write(struct.pack(">I", len(frame)) + frame)

    async def receive(self):
        while (length := int.from_bytes(await self.stream.readexactly(4))) >> 31:
            await self.stream.readexactly(length & 0xFF)  # about the time
        return await self.stream.readexactly(length)
