"""A peer off the roster. It follows a node, asks it for votes, and tries a merge."""

import asyncio
import contextlib
import secrets

from peer import ANSWER, FOLLOW, LOST, MERGE, ONLY, REST, Peer
from world import COMMITTEES, at, home, mergers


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
        for detail in (0, ANSWER) if self.link else ():
            self.push("guest's merge", slot, MERGE | detail, *bundle)
        committee = (slot + self.node) % COMMITTEES
        wanted = {v for v in self.chain.committees(slot)[committee] if slot // 2 % 2 or home(v) == 0}
        for fraction in 0.55, 0.6:
            await self.record.until(at(slot, fraction))
            if self.link:
                self.ask(slot, REST if slot // 2 % 2 else ONLY, committee, wanted)
