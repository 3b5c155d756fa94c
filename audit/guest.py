"""A peer off the roster. It follows a node, asks it for votes, and tries a merge."""

import asyncio
import contextlib

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from peer import ANSWER, ASK, CELLS, FOLLOW, LOST, MERGE, NAME_BYTES, TOTAL, Peer, number, seating
from world import COMMITTEES, SLOT, at, home


class Guest(Peer):
    def __init__(self, chain, record, constants, node):
        super().__init__(chain, record, constants, node, Ed25519PrivateKey.generate())

    async def follow(self):
        while True:
            with contextlib.suppress(*LOST):
                async with self.connected() as listening:
                    self.link.send(number(max(int(self.record.now() // SLOT), 0)) + bytes([FOLLOW]))
                    await asyncio.wait([listening])
            await asyncio.sleep(0.3)

    def hear_votes(self, detail, slot, name, committee, seats, signature, proof):
        order = seating(self.chain, slot, committee)
        head = [*(self.root(slot, head)[:NAME_BYTES] for head in (0, 1)), name].index(name)
        item = {"committee_index": str(committee), "data": self.chain.value(slot, head), "signature": signature}
        item["aggregation_bits"] = self.chain.bits(slot, committee, [order[seat] for seat in seats])
        if proof:
            batcher, item["batch_seal"], item["batcher_signature"] = proof
            item["batcher"] = str(order[batcher])
        self.note("heard", answer=detail == ANSWER, item=item)

    async def act(self, slot, bundle):
        """Pushes a validly signed but unsealed bundle, as a merge and as an answer. Then asks the same thing twice."""
        await self.record.until(at(slot, 0.31))
        for detail in (0, ANSWER) if self.link else ():
            self.push("guest's merge", slot, MERGE | detail, *bundle)
        committee = (slot + self.node) % COMMITTEES
        wanted = {v for v in self.chain.committees(slot)[committee] if slot % 2 or home(v) == 0}
        for fraction in 0.55, 0.6:
            await self.record.until(at(slot, fraction))
            if self.link:
                self.note("asked", slot=slot, committee=committee, bits=self.chain.bits(slot, committee, wanted))
                self.link.send(self.frame(slot, ASK | (TOTAL if slot % 2 else CELLS), committee, wanted))
