"""One peer of one node, written from docs/frames.md: frames out, and frames in."""

import asyncio
import contextlib
import io
import time

import eth
import hosts
from link import Link, public_key

NAME_BYTES = 32
VALUE, SINGLE, BATCH, MERGE, MEMBERSHIP, OFFER = range(6)
SEATING, DIGEST, BETWEEN, UNREACHED, LAG, WANT, PROBE, ACK, GOT, CLOCK = 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
# Details, as they lie in an item's first byte: of a value's kind, of votes, and of a request.
EXTENSION = 1 << 4
ANSWER, WAVE, LATE_ANSWER = 2 << 4, 3 << 4, 4 << 4
FOLLOW, REST, ONLY, FINE = 0, 1 << 4, 2 << 4, 3 << 4
LOST = OSError  # which a timeout is too


def number(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + number(value >> 7)


def short(value):
    return (value % 65536).to_bytes(2, "little")


def milliseconds():
    return time.time_ns() // 10**6


def header(chain, slot):
    """What every frame begins with."""
    return number(slot)


def unpack_seats(packed: bytes) -> list[int]:
    bits, seats, end = int.from_bytes(packed[1:], "little"), list[int](), -1

    def exp_golomb(order: int) -> int:
        nonlocal bits
        zeros = (bits & -bits).bit_length() - 1
        bits, low = divmod(bits >> zeros + 1, 1 << zeros + order)
        return low + (1 << zeros + order) - (1 << order)

    while bits:
        start = end + 1 + exp_golomb(packed[0] & 0x0F)
        end = start + 1 + exp_golomb(packed[0] >> 4)
        seats += range(start, end)
    return seats


class Reader(io.BytesIO):
    def number(self):
        [byte] = self.read(1)
        return byte if byte < 128 else byte & 127 | self.number() << 7

    def header(self):
        """Gives the slot."""
        return self.number()

    def short(self):
        low, high = self.read(2)
        return low | high << 8

    def seats(self):
        header, seats, end = self.number(), [], 0
        if header == 1:
            return unpack_seats(self.read(self.number()))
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
    """It answers probes, records the votes that it hears, and remembers what it was asked for."""

    def __init__(self, chain, record, folder, node, secret, address=None):
        self.chain, self.record, self.node, self.secret = chain, record, node, secret
        self.address = address or (hosts.address(node), hosts.PEER_PORT)
        self.node_key = public_key(hosts.secret(folder, node))
        self.link, self.name, self.asked = None, public_key(secret)[:4].hex(), set()
        self.acked, self.requests = asyncio.Event(), []

    def note(self, kind, **fields):
        self.record.add(kind, node=self.node, peer=self.name, **fields)

    @contextlib.asynccontextmanager
    async def connected(self):
        """Gives the task that listens, which ends only at a frame that cannot be read."""
        link = Link(self.secret, self.node_key, self.address)
        listening = asyncio.create_task(self.listen(link))
        try:
            await link.opened()
            self.link = link
            yield listening
        finally:
            self.link = None
            await link.close()
            if not listening.cancel():
                listening.result()  # that fails the run

    async def listen(self, link):
        while True:
            self.hear(link, Reader(await link.receive()))

    def hear(self, link, frame):
        slot, names = frame.header(), []
        while first := frame.read(1):
            kind, detail = first[0] & 0x0F, first[0] & 0xF0
            if (kind, detail) == (VALUE, EXTENSION):
                frame.number(), frame.read(frame.number())
            elif kind == VALUE:
                names.append(frame.read(NAME_BYTES))
            elif kind in (SINGLE, BATCH, MERGE, OFFER):
                name, committee, seats = names[frame.number()], frame.number(), frame.seats()
                if kind != OFFER:
                    signature, proof = eth.to_hex(frame.read(96)), frame.proof() if kind == BATCH else None
                    self.hear_votes(detail, slot, name, committee, seats, signature, proof)
            elif kind == MEMBERSHIP:
                frame.number(), frame.seats(), frame.proof()
            elif kind == SEATING:
                frame.read(4)
            elif kind == DIGEST:
                salt, marks = frame.short(), [(frame.number(), frame.short()) for _ in range(frame.number())]
                self.note("marks", slot=slot, salt=salt, marks=marks)
            elif kind in (BETWEEN, UNREACHED):
                self.note("named", slot=slot, item=kind, nodes=[frame.number() for _ in range(frame.number())])
            elif kind == WANT:
                order, wanted, _ = self.chain.seating(slot, frame.number()), frame.seats(), frame.seats()
                self.asked |= {(slot, order[seat]) for seat in wanted}
                self.requests.append((slot, len(wanted)))
            elif kind == PROBE:
                ack = bytes([ACK]) + frame.read(2) + bytes([CLOCK]) + short(milliseconds())
                link.send(header(self.chain, slot) + ack)
            elif kind == ACK:
                self.note("ack", slot=slot, number=frame.short())
                self.acked.set()
            elif kind == CLOCK:
                self.note("clock", slot=slot, behind=(milliseconds() - frame.short() + 32768) % 65536 - 32768)
            elif kind == LAG:
                pass
            elif kind == GOT:
                self.note("got", slot=slot, committee=frame.number(), seat=frame.number())
            else:
                raise ValueError(f"node {self.node} sent an item of kind {kind}")

    def hear_votes(self, detail, slot, name, committee, seats, signature, proof):
        order = self.chain.seating(slot, committee)
        head = [*(self.root(slot, head)[:NAME_BYTES] for head in (0, 1)), name].index(name)
        item = {"committee_index": str(committee), "data": self.chain.value(slot, head), "signature": signature}
        item["aggregation_bits"] = self.chain.bits(slot, committee, [order[seat] for seat in seats])
        if proof:
            batcher, item["batch_seal"], item["batcher_signature"] = proof
            item["batcher"] = str(order[batcher])
        self.note("heard", answer=detail in (ANSWER, LATE_ANSWER), item=item)

    def root(self, slot, head=0):
        return eth.value_root(self.chain.value(slot, head))

    def signature(self, slot, validators):
        return eth.from_hex(eth.sign(validators, self.chain.messages.vote(self.chain.value(slot, 0))))

    def seats(self, slot, committee, validators):
        seats = [seat for seat, v in enumerate(self.chain.seating(slot, committee)) if v in validators]
        if not seats:
            return number(0)
        bitmap = sum(1 << seat - seats[0] for seat in seats).to_bytes((seats[-1] - seats[0]) // 8 + 1, "little")
        return number(2 * len(bitmap) + 1) + number(seats[0]) + bitmap

    def ask(self, slot, kind, committee, wanted, own=()):
        """`own` are the validators whose singles or batches it claims to have."""
        self.note("asked", slot=slot, committee=committee, bits=self.chain.bits(slot, committee, wanted))
        sets = self.seats(slot, committee, set(wanted)) + self.seats(slot, committee, own)
        self.link.send(header(self.chain, slot) + bytes([WANT | kind]) + number(committee) + sets)

    def frame(self, slot, kind, committee, validators, root=None):
        """One item about head 0, signed if it is of a kind that carries votes."""
        subject = number(0) + number(committee) + self.seats(slot, committee, validators)
        signature = self.signature(slot, validators) if kind & 0x0F in (SINGLE, MERGE) else b""
        name = (root or self.root(slot))[:NAME_BYTES]
        return header(self.chain, slot) + bytes([VALUE]) + name + bytes([kind]) + subject + signature

    def push(self, case, slot, kind, committee, validators, root=None):
        """Sends validly signed votes that must not be counted."""
        self.note("pushed", case=case, slot=slot, committee=committee, validators=validators)
        self.link.send(self.frame(slot, kind, committee, validators, root))
