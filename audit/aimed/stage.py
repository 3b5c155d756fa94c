"""A tiny network of one row and one committee, whose chain and hostile peers the audit plays."""

import asyncio
import contextlib
import json
import secrets
import threading
import time
import tomllib
from functools import cache
from itertools import accumulate, pairwise

import eth
import hosts
from peer import SINGLE, VALUE, Peer, header, number
from workload import SINGLES
from world import Chain

from .net import TOKEN, Net

EMBEDDED, CLIENTS = 100, 10  # keys of each honest node: in its signer, and at the audit's client
POSSESSION = b"BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"


def deposit(secret: int) -> dict[str, str]:
    key = (eth.G1Point() * eth.Scalar(secret)).to_compressed_bytes()
    proof = (eth.G2Point.hash_to_curve(key, POSSESSION) * eth.Scalar(secret)).to_compressed_bytes()
    return {"pubkey": eth.to_hex(key), "proof_of_possession": eth.to_hex(proof)}


class OneCommittee(Chain):
    """Every epoch has the same seed. Each node's validators follow the last one's, so a seat is a validator's index."""

    def __init__(self, seed, constants, validators):
        super().__init__(seed, constants)
        self.epoch_seed = self.root("seed")
        self.order = eth.shuffled(validators, eth.from_hex(self.epoch_seed))

    def _committees(self, _slot):
        return [self.order]

    def seating(self, _slot, _committee):
        return range(len(self.order))


class Stage(Net):
    """`hostile` gives, by node, the number of keys of those that are not started. Nodes 0 and 1 are the mergers, and
    `builder` is a named guest. The last `opposite` validators have the negatives of the secrets of those before them."""

    def __init__(self, folder, port, seed, nodes, hostile, opposite=0):
        firsts = [0, *accumulate(hostile.get(node, EMBEDDED + CLIENTS) for node in range(nodes))]
        self.keys = [range(a, b) for a, b in pairwise(firsts)]
        self.size, self.opposite, self.builder = firsts[-1], opposite, nodes
        self.honest = [node for node in range(nodes) if node not in hostile]
        self.running, self.headless, self.is_over = [*self.honest, self.builder], set(), False
        self.forked = set()  # their chains know only head 2, which no other does
        owned = [keys and f"{keys[0]}-{keys[-1]}" for keys in self.keys]
        super().__init__(folder, port, seed, owned, self.size, 4000, 1, "--external-feed")
        self.constants = tomllib.loads((folder / "network.toml").read_text())["chain"]
        self.chain, self.singles = OneCommittee(seed, self.constants, self.size), cache(self._singles)

    def api(self, node):
        return self.port + 50 + node

    def secret(self, validator):
        is_opposite = validator >= self.size - self.opposite
        return eth.ORDER - eth.secret(validator - self.opposite) if is_opposite else eth.secret(validator)

    def sign(self, validators, message):
        return eth.sign_with(sum(map(self.secret, validators)), message)

    def make_file(self, validators, more):
        if not self.opposite:
            return super().make_file(validators, more)
        deposits = [deposit(self.secret(validator)) for validator in range(validators)]
        (self.folder / "deposits.json").write_text(json.dumps(deposits))
        self.run(f"network new network.toml --deposits deposits.json --genesis-time {self.genesis} {more}")

    def start(self):
        """Returns the first slot in which all is owed, and all signers vote."""
        guest = self.identity(self.builder)
        for node in self.running:
            keys = self.keys[node][:EMBEDDED] if node in self.honest else None
            own = f"--interop-keys {keys[0]}-{keys[-1]} --guest {guest}" if keys else ""
            self.node(node, f"--chain-token-file token {own}")
            threading.Thread(target=self.feed, args=[node], daemon=True).start()
        return self.slot() + 2

    def feed(self, node):
        """The block comes as the slot begins. The chain knows two heads, and prefers head 0."""
        slot = self.slot()
        while not self.is_over:
            for epoch in slot, slot + 1, slot + 2:
                body = {"epoch": str(epoch), "seed": self.chain.epoch_seed, "changes_before": "0"}
                self.call(self.api(node), "/sealcast/v1/chain/epochs", body, token=TOKEN)
            self.until(slot + 0.002)
            heads = (2,) if node in self.forked else (0, 1)
            values = [self.chain.value(slot, head) for head in heads if node not in self.headless]
            self.post_slot(self.api(node), slot, values, TOKEN)
            slot += 1

    def _singles(self, slot, validators, head=0):
        data = self.chain.value(slot, head)
        message, about = self.chain.messages.vote(data), {"committee_index": "0", "data": data}
        return [{"attester_index": str(v), "signature": self.sign([v], message), **about} for v in validators]

    def frames(self, slot, items, head=0):
        """As few as hold these items, each in one datagram."""
        start = header(self.chain, slot) + bytes([VALUE]) + eth.value_root(self.chain.value(slot, head))
        frames = [start]
        for item in items:
            if len(frames[-1]) + len(item) > 1200:
                frames.append(start)
            frames[-1] += item
        return frames

    def item(self, kind, first, count, signature):
        """Votes of one run of seats."""
        seats = number(2) + number(first) + number(count)
        return bytes([kind]) + number(0) + number(0) + seats + eth.from_hex(signature)

    def single_frames(self, slot, validators, head=0, detail=0):
        signed = zip(validators, self.singles(slot, validators, head))
        return self.frames(slot, [self.item(SINGLE | detail, v, 1, one["signature"]) for v, one in signed], head)

    def peer(self, identity, victim):
        """With no identity it is a stranger."""
        secret = secrets.token_bytes(32) if identity is None else hosts.secret(self.folder, identity)
        return Peer(self.chain, self.record, self.folder, victim, secret, ("127.0.0.1", self.port + victim))

    @contextlib.asynccontextmanager
    async def connected(self, identities, victims):
        async with contextlib.AsyncExitStack() as stack:
            peers = [self.peer(identity, victim) for identity in identities for victim in victims]
            for peer in peers:
                await stack.enter_async_context(peer.connected())
            yield peers

    def at(self, slots):
        return self.record.until(slots * self.slot_s)

    def now(self):
        return self.record.now() / self.slot_s

    def aggregates(self, node, slot):
        status, reply = self.call(self.api(node), f"/sealcast/v1/aggregates/{slot}")
        return reply["data"] if status == 200 else []

    def members(self, aggregate):
        return self.chain.members(0, 0, aggregate["aggregation_bits"])

    def held(self, node, slot):
        return set().union(*map(self.members, self.aggregates(node, slot)))

    async def everywhere(self, ask, *arguments):
        answers = await asyncio.gather(*(asyncio.to_thread(ask, node, *arguments) for node in self.running))
        return dict(zip(self.running, answers))

    def post(self, node, slot, validators, head=0):
        return self.call(self.api(node), SINGLES, self.singles(slot, validators, head))

    async def deliver(self, slot):
        """The honest load of one slot, and a verdict for each node on its timely votes and on its late ones.

        Each honest node's client posts at 0.28 and at 0.5. Owed are those votes, and all that an honest node served
        of honest validators by one-third slot."""
        timely, late = ({n: self.keys[n][EMBEDDED:][half::2] for n in self.honest} for half in (0, 1))
        verdicts, honest = [], {v for node in self.honest for v in self.keys[node]}

        def post(votes):
            return [asyncio.create_task(asyncio.to_thread(self.post, n, slot, votes[n])) for n in self.honest]

        def judge(readings, owed, when):
            for node, held in readings.items():
                lack = f"node {node} lacks {len(owed - held)} of {len(owed)} votes {when} of slot {slot}"
                verdicts.append(lack if owed - held else None)

        for votes in (*timely.values(), *late.values()):
            self.singles(slot, votes, 0)
        await self.at(slot + 0.28)
        posts = post(timely)
        await self.at(slot + 0.3)
        served = await self.everywhere(lambda node: (self.held(node, slot), self.now()))
        owed = set().union(*timely.values(), *(held & honest for held, when in served.values() if when < slot + 1 / 3))
        await self.at(slot + 0.5)
        posts += post(late)
        await self.at(slot + 2 / 3)
        judge(await self.everywhere(self.held, slot), owed, "at two-thirds")
        await self.at(slot + 1.02)
        judge(await self.everywhere(self.held, slot), honest, "at the end")
        refused = [str(reply)[:200] for status, reply in await asyncio.gather(*posts) if status != 200]
        return [*verdicts, f"slot {slot}: valid votes were refused: {refused[0]}" if refused else None]

    def play(self, attack, slots=3):
        """A calm slot, `slots` under `attack(first slot, slots)`, and one more. The attack may return verdicts too."""

        async def main():
            first = self.start() + 1
            attacking = asyncio.create_task(attack(first, slots))
            each = await asyncio.gather(*(self.deliver(slot) for slot in range(first - 1, first + slots + 1)))
            return [verdict for some in [*each, await attacking or []] for verdict in some]

        yield from asyncio.run(main())
        for name, child in self.children.items():
            if child.poll() is not None:
                yield f"{name} ended by itself, with {child.returncode}"
            else:
                megabytes = self.usage(name)[1]
                yield f"{name} has {megabytes:.0f} MB" if megabytes > 128 + 320 * self.size / 2**20 else None

    async def cost(self, victims, start, end):
        """The share of a core that each used meanwhile."""
        await self.at(start)
        before, began = [self.usage(f"node-{node}")[0] for node in victims], time.monotonic()
        await self.at(end)
        used = [self.usage(f"node-{node}")[0] - earlier for node, earlier in zip(victims, before)]
        shares = {node: seconds / (time.monotonic() - began) for node, seconds in zip(victims, used)}
        self.record.add("cost", shares=list(shares.items()))
        return shares

    async def pour(self, peers, frames, start, end, per_second):
        """Sends each peer's victim `frames(slot)`, round and round, at that many datagrams a second."""
        await self.at(start)
        sent, frames = 0, cache(frames)
        while (now := self.now()) < end:
            some, due = frames(int(now)), int((now - start) * self.slot_s * per_second)
            for nth in range(max(sent, due - per_second // 20 - 1), due):
                for peer in peers:
                    peer.link.send(some[nth % len(some)])
            sent = due
            await asyncio.sleep(0.002)

    def close(self):
        self.is_over = True
        super().close()
