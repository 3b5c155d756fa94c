"""One end of a link, written from docs/protocol.md: frames out, and frames in."""

import asyncio
import contextlib
import io

import eth
import hosts
from link import Link
from world import OPERATOR, home

VERSION, NAME_BYTES = 2, 32
VALUE, SINGLE, BATCH, MERGE, MEMBERSHIP, OFFER, ASK, DIGEST, FOLLOW, PING, PONG = range(11)
ANSWER, CELLS, TOTAL = 2 << 4, 1 << 4, 2 << 4  # details, as they lie in an item's first byte
LOST = (OSError, EOFError)


def number(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + number(value >> 7)


def seating(chain, slot, committee):
    return sorted(chain.committees(slot)[committee], key=lambda v: (home(v), OPERATOR[v], v))


class Reader(io.BytesIO):
    def number(self):
        [byte] = self.read(1)
        return byte if byte < 128 else byte & 127 | self.number() << 7

    def seats(self):
        header, seats, end = self.number(), [], 0
        if header % 2:
            first, bits = self.number(), int.from_bytes(self.read(header // 2), "little")
            return [first + bit for bit in range(bits.bit_length()) if bits >> bit & 1]
        for _ in range(header // 2):
            start = end + self.number()
            end = start + self.number()
            seats += range(start, end)
        return seats

    def proof(self):
        return self.number(), eth.to_hex(self.read(96)), eth.to_hex(self.read(96))


class Peer:
    """It answers pings, and remembers what it was asked for."""

    def __init__(self, chain, record, constants, node, identity):
        self.chain, self.record, self.node, self.identity = chain, record, node, identity
        network = eth.from_hex(constants["genesis_validators_root"]) + eth.from_hex(constants["fork_version"])
        network = eth.digest(network + record.genesis.to_bytes(8))[:4].hex()
        self.protocol = f"/sealcast/{network}/grid/{VERSION}".encode()
        self.link, self.connection, self.asked = None, 0, set()

    def note(self, kind, **fields):
        self.record.add(kind, node=self.node, connection=self.connection, **fields)

    @contextlib.asynccontextmanager
    async def connected(self, life=1):
        """Gives the task that listens, which ends when the link does."""
        self.connection += 1
        reader, writer = await asyncio.open_connection(hosts.address(self.node), hosts.PEER_PORT)
        with contextlib.closing(writer):
            link = Link()
            await link.open(reader, writer, self.identity, self.protocol, life, self.connection)
            self.link, listening = link, asyncio.create_task(self.listen(link))
            try:
                yield listening
            finally:
                self.link = None
                if not listening.cancel():
                    listening.result()  # a frame that cannot be read fails the run

    async def listen(self, link):
        with contextlib.suppress(*LOST):
            while True:
                self.hear(Reader(await link.receive()))

    def hear(self, frame):
        slot, names = frame.number(), []
        while first := frame.read(1):
            kind, detail = first[0] & 0x0F, first[0] & 0xF0
            if kind == VALUE:
                names.append(frame.read(NAME_BYTES))
            elif kind in (SINGLE, BATCH, MERGE, OFFER, ASK):
                name, committee, seats = names[frame.number()], frame.number(), frame.seats()
                if kind == ASK:
                    order = seating(self.chain, slot, committee)
                    self.asked |= {(slot, order[seat]) for seat in seats}
                elif kind != OFFER:
                    signature, proof = eth.to_hex(frame.read(96)), frame.proof() if kind == BATCH else None
                    self.hear_votes(detail, slot, name, committee, seats, signature, proof)
            elif kind == MEMBERSHIP:
                frame.number(), frame.seats(), frame.proof()
            elif kind == DIGEST:
                frame.read(2)
                for _ in range(frame.number()):
                    frame.number(), frame.read(2)
            elif kind == PING:
                self.link.send(number(slot) + bytes([PONG]))
            elif kind not in (FOLLOW, PONG):
                raise ValueError(f"node {self.node} sent an item of kind {kind}")

    def hear_votes(self, detail, slot, name, committee, seats, signature, proof):
        pass

    def root(self, slot, head=0):
        return eth.value_root(self.chain.value(slot, head))

    def signature(self, slot, validators):
        return eth.from_hex(eth.sign(validators, self.chain.messages.vote(self.chain.value(slot, 0))))

    def frame(self, slot, kind, committee, validators, root=None):
        """One item about head 0, signed if it is of a kind that carries votes."""
        seats = [seat for seat, v in enumerate(seating(self.chain, slot, committee)) if v in validators]
        bitmap = sum(1 << seat - seats[0] for seat in seats).to_bytes((seats[-1] - seats[0]) // 8 + 1, "little")
        subject = number(0) + number(committee) + number(2 * len(bitmap) + 1) + number(seats[0]) + bitmap
        signature = self.signature(slot, validators) if kind & 0x0F in (SINGLE, MERGE) else b""
        name = (root or self.root(slot))[:NAME_BYTES]
        return number(slot) + bytes([VALUE]) + name + bytes([kind]) + subject + signature

    def push(self, case, slot, kind, committee, validators, root=None):
        """Sends validly signed votes that must not be counted."""
        self.note("pushed", case=case, slot=slot, committee=committee, validators=validators)
        self.link.send(self.frame(slot, kind, committee, validators, root))
