"""Peers off the roster. One follows a node, asks it for votes, and tries a merge. One compares digests."""

import asyncio
import contextlib
import secrets

import digests
from peer import ANSWER, DIGEST, FINE, FOLLOW, LATE_ANSWER, LOST, MERGE, ONLY, PROBE, REST, Peer, header, number, short
from record import as_judged
from world import COMMITTEES, at, home, mergers

COMPARISONS = 0.7, 0.73, 0.83, 0.86  # between the waves of late votes


class Guest(Peer):
    def __init__(self, chain, record, folder, node):
        super().__init__(chain, record, folder, node, secrets.token_bytes(32))

    async def follow(self):
        while True:
            with contextlib.suppress(LOST):
                async with self.connected() as listening:
                    await asyncio.wait([listening])

    async def act(self, slot, bundle):
        """Follows what its node merges. Pushes a validly signed but unsealed bundle, as a merge and as an answer.
        Then asks the same thing twice."""
        await self.record.until(at(slot, 0.05))
        for committee in range(COMMITTEES) if self.link else ():
            if self.node in mergers(committee):
                self.ask(slot, FOLLOW, committee, self.chain.committees(slot)[committee])
        await self.record.until(at(slot, 0.31))
        for detail in (0, ANSWER, LATE_ANSWER) if self.link else ():
            self.push("guest's merge", slot, MERGE | detail, *bundle)
        committee = (slot + self.node) % COMMITTEES
        wanted = {v for v in self.chain.committees(slot)[committee] if slot // 2 % 2 or home(v) == 0}
        for fraction in 0.55, 0.6:
            await self.record.until(at(slot, fraction))
            if self.link:
                self.ask(slot, REST if slot // 2 % 2 else ONLY, committee, wanted)


class Examiner(Guest):
    """It has an identity of its own, so that its requests excuse no repeated answer to the other guest."""

    async def examine(self, slot, client):
        """Asks for pieces. Then compares digests, and does so again if the node has gained votes meanwhile."""
        await self.record.until(at(slot, 0.52))
        committee = slot // 3 % COMMITTEES
        if self.link:
            self.ask(slot, FINE, committee, self.chain.committees(slot)[committee])
        for salt, fraction in zip(range(8 * slot, 8 * slot + 8, 2), COMPARISONS):
            await self.record.until(at(slot, fraction))
            if not await self.compare(slot, client, salt):
                break

    async def compare(self, slot, client, first_salt):
        """Sends the digest of what the node serves, and one that differs. Says whether it then serves more."""
        reading = as_judged(await client.call("holdings", self.node, f"/sealcast/v1/aggregates/{slot}", slot=slot))
        if reading["status"] != 200 or not self.link:
            return False
        held = set()
        for aggregate in reading["reply"]["data"]:
            held |= self.chain.members(slot, int(aggregate["committee_index"]), aggregate["aggregation_bits"])
        orders = (self.chain.seating(slot, committee) for committee in range(COMMITTEES))
        holdings = [[seat for seat, v in enumerate(order) if v in held] for order in orders]
        for error in 0, 1:
            salt = digests.WITH_LATE | first_salt + error  # what is served holds late votes too
            count, hashed = digests.one_mark(salt, holdings)
            self.note("digest", slot=slot, salt=salt, true=not error, marks=[digests.mark(salt, h) for h in holdings])
            digest = bytes([DIGEST]) + short(salt) + number(1) + number(count) + short(hashed ^ error)
            self.acked.clear()
            self.link.send(header(self.chain, slot) + digest + bytes([PROBE]) + short(salt))
            with contextlib.suppress(TimeoutError):  # of several probes that wait, only the latest is answered
                await asyncio.wait_for(self.acked.wait(), 0.5)
        after = as_judged(await client.call("holdings", self.node, f"/sealcast/v1/aggregates/{slot}", slot=slot))
        return after["status"] == 200 and after["reply"] != reading["reply"]
