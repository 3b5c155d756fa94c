"""Two hostile peers. All that they sign is valid, so only the rules on who may send what can stop them."""

import asyncio
import contextlib
import secrets

import hosts
from peer import ANSWER, LATE_ANSWER, LOST, MERGE, OFFER, REST, SINGLE, WAVE, Peer
from world import HIJACKED, ROWS, at, signer_keys

STRANGER_FOR = 6


class Stranger(Peer):
    """A new identity, which waits until it is a stranger no more."""

    def __init__(self, chain, record, folder, node):
        super().__init__(chain, record, folder, node, secrets.token_bytes(32))

    async def act(self, slot, unused):
        """Sends one good single, and one under a name that differs in its last bit. Then claims one seat, and
        answers with a whole unsealed bundle."""
        good, misnamed, *bundle = unused[0, self.node % ROWS]
        await self.record.until(at(slot) - STRANGER_FOR)
        with contextlib.suppress(LOST):
            async with self.connected() as listening:
                await self.record.until(at(slot, 0.28))
                self.link.hello()  # a node that has just restarted drops a stranger's payloads until it is called
                await self.record.until(at(slot, 0.3))
                if listening.done():
                    return
                self.link.send(self.frame(slot, SINGLE, 0, [good]))
                self.note("wired", slot=slot, committee=0, validators=[good])
                root = self.root(slot)
                self.push("misnamed", slot, SINGLE, 0, [misnamed], root[:-1] + bytes([root[-1] ^ 1]))
                await self.record.until(at(slot, 0.34))
                if listening.done():
                    return
                self.ask(slot, REST, 0, set(self.chain.committees(slot)[0]) - {bundle[0]}, own=bundle[:1])
                self.link.send(self.frame(slot, OFFER, 0, bundle[:1]))
                while (slot, bundle[0]) not in self.asked and self.record.now() < at(slot, 0.8):
                    await asyncio.sleep(0.005)
                self.note("offered", slot=slot, asked=(slot, bundle[0]) in self.asked)
                self.push("stranger's answer", slot, MERGE | ANSWER, 0, bundle)
                self.push("stranger's answer", slot, MERGE | LATE_ANSWER, 0, bundle)
                await self.record.until(at(slot + 1))


class Hijacker(Peer):
    """Has a merger's identity and keys while that node is down. It talks to one other merger, and answers no request.
    Of all the audit's peers, only it is pushed to."""

    def __init__(self, chain, record, folder, node):
        super().__init__(chain, record, folder, node, hosts.secret(folder, HIJACKED))

    def keys(self, slot, committee):
        return [v for v in self.chain.committees(slot)[committee] if v in signer_keys(HIJACKED)]

    async def act(self, slot, unused):
        """Pushes disjoint pairs from three ports in turn, so that each pair which is counted shows one merge taken."""
        keys, frames = self.keys(slot, 0), []
        pairs = list(zip(keys[::2], keys[1::2]))
        await self.record.until(at(slot))
        async with contextlib.AsyncExitStack() as ports:
            await self.call_from_a_new_port(ports)
            await self.record.until(at(slot, 0.35))
            for pair in pairs:
                frames.append(self.frame(slot, MERGE | WAVE, 0, pair))
                await asyncio.sleep(0)
            await self.record.until(at(slot, 0.57))  # thin sums are held back no longer
            self.note("merged", slot=slot, committee=0, merges=pairs)
            for some in frames[:50], frames[50::2], frames[51::2]:
                await self.call_from_a_new_port(ports)
                for frame in some:
                    self.link.send(frame)
                await asyncio.sleep(0.25)
            await self.call_from_a_new_port(ports)
            await self.break_the_rules(slot, unused)

    async def call_from_a_new_port(self, ports: contextlib.AsyncExitStack) -> None:
        """The earlier ports are still read, since a request that went unheard would make a due answer look unasked."""
        if self.link:
            self.link.stop_calling()
        await ports.enter_async_context(self.connected())

    async def break_the_rules(self, slot, unused):
        """It merges committees 0 and 2, but not 1."""
        a, b, c, *_ = self.keys(slot, 2)
        self.link.send(self.frame(slot, MERGE | ANSWER, 2, [a, b]))
        self.link.send(self.frame(slot, MERGE | LATE_ANSWER, 2, [a, b]))
        self.push("against the rules", slot, MERGE | WAVE, 2, [c, unused[2, (HIJACKED + 1) % ROWS][0]])
        self.push("against the rules", slot, MERGE | WAVE, 1, self.keys(slot, 1))
        await self.record.until(at(slot + 1))
        if not self.asked & {(slot, a), (slot, b)}:
            self.note("pushed", case="against the rules", slot=slot, committee=2, validators=[a, b])
