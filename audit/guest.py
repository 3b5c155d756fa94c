"""A peer off the roster, written from docs/protocol.md. It follows a node, asks it for votes, and tries a merge."""

import asyncio
import contextlib
import io
import itertools

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

import eth
import hosts
from link import Link
from world import COMMITTEES, OPERATOR, SLOT, at, home

VALUE, SINGLE, BATCH, MERGE, MEMBERSHIP, OFFER, ASK, DIGEST, FOLLOW, PING, PONG = range(11)
ANSWER, CELLS, TOTAL = 2, 1, 2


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


class Guest:
    def __init__(self, chain, record, constants, node):
        self.chain, self.record, self.node = chain, record, node
        network = eth.from_hex(constants["genesis_validators_root"]) + eth.from_hex(constants["fork_version"])
        self.protocol = f"/sealcast/{eth.digest(network + record.genesis.to_bytes(8))[:4].hex()}/grid/2".encode()
        self.identity, self.link, self.connection = Ed25519PrivateKey.generate(), None, 0

    def name(self, slot, head):
        return eth.value_root(self.chain.value(slot, head))

    def note(self, kind, **fields):
        self.record.add(kind, node=self.node, connection=self.connection, **fields)

    async def follow(self):
        for self.connection in itertools.count(1):
            with contextlib.suppress(OSError, EOFError):
                reader, writer = await asyncio.open_connection(hosts.address(self.node), hosts.PEER_PORT)
                with contextlib.closing(writer):
                    link = Link()
                    await link.open(reader, writer, self.identity, self.protocol, self.connection)
                    self.link = link
                    link.send(number(max(int(self.record.now() // SLOT), 0)) + bytes([FOLLOW]))
                    while True:
                        self.hear(Reader(await link.receive()))
            self.link = None
            await asyncio.sleep(0.3)

    def hear(self, frame):
        slot, names = frame.number(), []
        while first := frame.read(1):
            detail, kind = divmod(first[0], 16)
            if kind == VALUE:
                names.append(frame.read(32))
            elif kind in (SINGLE, BATCH, MERGE, OFFER, ASK):
                name, committee, seats = names[frame.number()], frame.number(), frame.seats()
                if kind in (SINGLE, BATCH, MERGE):
                    self.hear_votes(frame, kind, detail, slot, name, committee, seats)
            elif kind == MEMBERSHIP:
                frame.number(), frame.seats(), frame.proof()
            elif kind == DIGEST:
                frame.read(2)
                for _ in range(frame.number()):
                    frame.number(), frame.read(2)
            elif kind == PING:
                self.link.send(number(slot) + bytes([PONG]))

    def hear_votes(self, frame, kind, detail, slot, name, committee, seats):
        order, head = seating(self.chain, slot, committee), [self.name(slot, 0), self.name(slot, 1), name].index(name)
        item = {"committee_index": str(committee), "data": self.chain.value(slot, head)}
        item["aggregation_bits"] = self.chain.bits(slot, committee, [order[seat] for seat in seats])
        item["signature"] = eth.to_hex(frame.read(96))
        if kind == BATCH:
            batcher, item["batch_seal"], item["batcher_signature"] = frame.proof()
            item["batcher"] = str(order[batcher])
        self.note("heard", answer=detail == ANSWER, item=item)

    def send(self, slot, kind, committee, validators, signature=b""):
        seats = [seat for seat, v in enumerate(seating(self.chain, slot, committee)) if v in validators]
        bitmap = sum(1 << seat - seats[0] for seat in seats).to_bytes((seats[-1] - seats[0]) // 8 + 1, "little")
        subject = number(0) + number(committee) + number(2 * len(bitmap) + 1) + number(seats[0]) + bitmap
        self.link.send(number(slot) + bytes([VALUE]) + self.name(slot, 0) + bytes([kind]) + subject + signature)

    async def act(self, slot, bundle):
        """Pushes a validly signed but unsealed bundle, as a merge and as an answer. Then asks the same thing twice."""
        committee, members = bundle
        signature = eth.from_hex(eth.sign(members, self.chain.messages.vote(self.chain.value(slot, 0))))
        await self.record.until(at(slot, 0.31))
        for detail in (0, ANSWER) if self.link else ():
            self.note("pushed", slot=slot, committee=committee, validators=members)
            self.send(slot, MERGE | detail << 4, committee, members, signature)
        committee = (slot + self.node) % COMMITTEES
        wanted = {v for v in self.chain.committees(slot)[committee] if slot % 2 or home(v) == 0}
        for fraction in 0.55, 0.6:
            await self.record.until(at(slot, fraction))
            if self.link:
                self.note("asked", slot=slot, committee=committee, bits=self.chain.bits(slot, committee, wanted))
                self.send(slot, ASK | (TOTAL if slot % 2 else CELLS) << 4, committee, wanted)
