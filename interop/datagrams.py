"""A second implementation of docs/datagrams.md, with other libraries than the node's. It has no quotas and no pacer."""

import hashlib
import time
from dataclasses import dataclass

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCMSIV
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

PAYLOAD, PART, CONSTANTS, HELLO, CHALLENGE, WELCOME = range(0x10, 0x16)
TIME_QUESTION, TIME_ANSWER = 0x18, 0x19
PRIME = 2**255 - 19
PIECE = 1198


def unix_micros():
    return time.time_ns() // 1000


def public_key(secret):
    return Ed25519PrivateKey.from_private_bytes(secret).public_key().public_bytes_raw()


def key_between(secret, other, sender, receiver):
    y = int.from_bytes(other, "little") % 2**255
    u = (1 + y) * pow(1 - y, -1, PRIME) % PRIME
    own = X25519PrivateKey.from_private_bytes(hashlib.sha512(secret).digest()[:32])
    shared = own.exchange(X25519PublicKey.from_public_bytes(u.to_bytes(32, "little")))
    return HKDF(SHA256(), 16, b"sealcast-datagrams-1", sender + receiver).derive(shared)


@dataclass
class Message:
    kind: int
    body: bytes
    same_network: bool


class Pair:
    """One end of the traffic between two identities."""

    def __init__(self, secret, peer, constants, clock=unix_micros):
        self.public, self.peer, self.clock = public_key(secret), peer, clock
        self.sending = AESGCMSIV(key_between(secret, peer, self.public, peer))
        self.receiving = AESGCMSIV(key_between(secret, peer, peer, self.public))
        self.constants = "".join(f"{name}={value}\n" for name, value in sorted(constants.items())).encode()
        self.network = hashlib.sha256(self.constants).digest()[:3]
        self.started = time.monotonic()
        self.stamp, self.seen, self.pieces, self.hellos = 0, set(), {}, []

    def header(self, kind, stamp=None):
        self.stamp = stamp or max(self.stamp + 1, self.clock())
        return bytes([kind]) + self.network + self.public[:4] + self.stamp.to_bytes(8)

    def seal(self, kind, secret=b"", clear=b"", stamp=None):
        header = self.header(kind, stamp)
        return header + clear + self.sending.encrypt(header[4:], secret, header + clear)

    def in_parts(self, kind, body):
        pieces = [body[at : at + PIECE] for at in range(0, len(body), PIECE)]
        return [
            self.seal(kind, bytes([index, len(pieces)]) + piece, stamp=index and self.stamp + 1)
            for index, piece in enumerate(pieces)
        ]

    def payload(self, body):
        return [self.seal(PAYLOAD, body)] if len(body) <= 1200 else self.in_parts(PART, body)

    def hello(self, cookie=bytes(16)):
        hello = self.seal(HELLO, clear=self.public + cookie)
        self.hellos = [*self.hellos[-3:], hello[-16:]]
        return hello

    def time_question(self, nonce: bytes) -> bytes:
        return self.seal(TIME_QUESTION, clear=self.public + nonce)

    def time_in(self, answer: bytes, nonce: bytes) -> int | None:
        """The peer's Unix time in microseconds, if this is its answer to the question with that nonce."""
        if len(answer) != 48 or answer[0] != TIME_ANSWER or answer[16:32] != nonce:
            return None
        try:
            self.receiving.decrypt(answer[4:16], answer[32:], answer[:32])
        except InvalidTag:
            return None
        return int.from_bytes(answer[8:16])

    def challenge(self, hello, cookie):
        return self.header(CHALLENGE) + cookie + hello[-16:]

    def receive(self, packet):
        """The message that this packet is or completes, or None. The body of a hello or a challenge is its cookie."""
        if not 32 <= len(packet) <= 1232 or not PAYLOAD <= packet[0] <= WELCOME or packet[4:8] != self.peer[:4]:
            return None
        kind, same_network, stamp = packet[0], packet[1:4] == self.network, int.from_bytes(packet[8:16])
        if len(packet) != {HELLO: 80, CHALLENGE: 48, WELCOME: 40}.get(kind, len(packet)):
            return None
        if kind == CHALLENGE:
            return Message(kind, packet[16:32], same_network) if packet[32:] in self.hellos else None
        uptime = (time.monotonic() - self.started) * 1e6
        if not -2e6 <= self.clock() - stamp <= min(2e6, uptime) or stamp in self.seen:
            return None
        clear = 64 if kind == HELLO else 16
        try:
            body = self.receiving.decrypt(packet[4:16], packet[clear:], packet[:clear]) or packet[48:clear]
        except InvalidTag:
            return None
        self.seen.add(stamp)
        if kind in (PART, CONSTANTS):
            index, count = body[:2]
            pieces = self.pieces.setdefault(stamp - index, {})
            pieces[index] = body[2:]
            if len(pieces) < count:
                return None
            body = b"".join(pieces[index] for index in range(count))
        return Message(PAYLOAD if kind == PART else kind, body, same_network)
