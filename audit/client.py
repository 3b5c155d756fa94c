"""The audit's HTTP client: the chain beside each node, the voter, the reader, and the tempter of signers."""

import asyncio
import contextlib
import json
import os
from itertools import count

import aiohttp

import eth
import hosts
from workload import BATCHES, SINGLES
from world import EMBEDDED, FLOODED, NODES, OPERATOR, SLOT, VALIDATORS, at, is_client, sample, signer_of, witnesses

FAILURES = (aiohttp.ClientError, TimeoutError, ConnectionError)
# Just before each deadline, to prove that a vote was there; and just after, to prove that it was not.
READINGS = [0.2, 0.32, 0.5, 0.64, 2 / 3, 0.9, 1.0, 1.4]
METRICS = ("forwards", "checked_signatures", "bans", "accepted_messages")


def url(node, path):
    return f"http://{hosts.address(node)}:{hosts.API_PORT}{path}"


class Client:
    def __init__(self, chain, record, processes, tasks):
        self.chain, self.record, self.processes, self.spawn = chain, record, processes, tasks.create_task
        self.heads = {}  # for each node and slot, the head that it was last told to prefer
        self.http = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), trace_configs=[self.stopwatch()])

    def stopwatch(self):
        """Notes when a request really left, which on a busy machine can be well after it was made."""

        async def left(_session, context, _event):
            if context.trace_request_ctx is not None:
                context.trace_request_ctx["left"] = self.record.now()

        trace = aiohttp.TraceConfig()
        trace.on_request_headers_sent.append(left)
        trace.on_request_chunk_sent.append(left)
        return trace

    async def call(self, kind, node, path, body=None, token=hosts.API_TOKEN, parse=json.loads, **notes):
        """The node got the request after `sent`, and had answered by `at`. Status 0 is no answer."""
        times, status, text = {"sent": self.record.now()}, 0, ""
        options = {"headers": {"Authorization": f"Bearer {token}"}, "timeout": aiohttp.ClientTimeout(total=3 * SLOT)}
        with contextlib.suppress(*FAILURES):
            method = "GET" if body is None else "POST"
            async with self.http.request(method, url(node, path), json=body, trace_request_ctx=times, **options) as r:
                text, status = await r.text(), r.status
        reply = parse(text) if text else None
        return self.record.add(kind, node=node, path=path, body=body, status=status, reply=reply, **times, **notes)

    async def feed(self, node):
        """Is this node's chain. A signer that comes back is offered the other head first, to tempt it."""
        process, signer = self.processes[f"node-{node}"], self.processes[signer_of(node)]
        epochs, told, life, running = set(), None, 0, None
        while True:
            now = self.record.now()
            slot = max(int(now // SLOT), 0)
            if process.life != life:
                epochs, told, life = set(), None, process.life
            rng = self.chain.draw("feed", slot, node)
            head_time, first = self.chain.head_time(slot) + rng.uniform(0, 0.04), rng.random() < 0.2
            if running != slot:
                running, first_life = slot, signer.life
            first = (first + signer.life - first_life if now >= head_time else 0) % 2
            heads = [first, 1 - first] if now >= head_time else []
            if missing := [epoch for epoch in range(slot, slot + 3) if epoch not in epochs]:
                body = {"epoch": str(missing[0]), "seed": self.chain.root("seed", missing[0]), "changes_before": "0"}
                if await self.tell(node, "epochs", body):
                    epochs.add(missing[0])
            elif now >= 0 and told != (slot, heads):
                body = {"slot": str(slot), "values": [self.chain.value(slot, head) for head in heads]}
                told = (slot, heads) if await self.tell(node, "slots", body) else (slot, None)
                if told[1]:
                    self.heads[node, slot] = heads[0]
            else:
                await asyncio.sleep(min(0.03, at(slot + 1) - now, head_time - now if now < head_time else 1))

    async def tell(self, node, what, body):
        process = self.processes[f"node-{node}"]
        is_due = process.up and self.record.now() >= process.fed_from
        if is_due and what == "slots":
            told = await self.call("nonce", node, "/sealcast/v1/chain", token=hosts.CHAIN_TOKEN)
            is_due = told["status"] == 200 and int(body["slot"]) == self.record.now() // SLOT
            body = body | {"nonce": told["reply"]["data"]["nonce"]} if is_due else body
        if is_due:
            entry = await self.call("feed", node, f"/sealcast/v1/chain/{what}", body, hosts.CHAIN_TOKEN)
            if entry["status"] == 200:
                return True
        await asyncio.sleep(0.02)
        return False

    async def post(self, node, path, items, case):
        entry = await self.call("post", node, path, items, case=case)
        for failure in (entry["reply"] or {}).get("failures", []):
            if failure["reason"] == "overlap":
                item = items[failure["index"]]
                await self.split(node, item | {"validators": [v for group in failure["resend"] for v in group]})

    async def split(self, node, asked):
        """Sends its votes again as singles, as a signer must. It is only ever asked for votes that it has cast."""
        mine = [int(v) for v in asked["validators"] if is_client(int(v))]
        if singles := [self.chain.single(int(asked["committee_index"]), v, asked["data"]) for v in mine]:
            await self.call("post", node, SINGLES, singles, case="split")

    async def follow(self, node, topic):
        # A node off the roster tells only a client with the token which of its validators to split.
        headers = {"Authorization": f"Bearer {hosts.API_TOKEN}"} if topic == "split" else {}
        while True:
            with contextlib.suppress(*FAILURES):
                path = f"/sealcast/v1/events?topics={topic}"
                async with self.http.get(url(node, path), headers=headers, timeout=aiohttp.ClientTimeout()) as stream:
                    async for line in stream.content:
                        if line.startswith(b"data:"):
                            entry = self.record.add(f"{topic} event", node=node, reply=json.loads(line[5:]))
                            if topic == "split":
                                self.spawn(self.split(node, entry["reply"]))
            await asyncio.sleep(0.05)

    async def vote(self, posts):
        for post in sorted(posts, key=lambda post: post["at"]):
            await self.record.until(post["at"])
            self.spawn(self.post(post["node"], post["path"], post["items"], post["case"]))

    def read(self, node, slot):
        return self.call("read", node, f"/sealcast/v1/aggregates/{slot}", slot=slot)

    def metrics(self, node, kind="metrics"):
        def parse(text):
            values = dict(line.rsplit(" ", 1) for line in text.splitlines() if line[0] != "#")
            return {name: int(values[f"sealcast_{name}_total"]) for name in METRICS}

        return self.call(kind, node, "/metrics", parse=parse)

    async def watch(self, slot):
        for fraction in READINGS:
            await self.record.until(at(slot, fraction))
            for node in NODES:
                self.spawn(self.read(node, slot))
                if fraction == 0.9:
                    self.spawn(self.metrics(node))
                    self.spawn(self.call("status", node, "/sealcast/v1/status", slot=slot))
        self.record.add("load", load=os.getloadavg()[0])
        node, data = NODES[slot % len(NODES)], self.chain.value(slot, 0)
        query = f"slot={slot}&committee_index=1&attestation_data_root={eth.to_hex(eth.value_root(data))}"
        await self.call("packed", node, f"/sealcast/v1/attestations/{slot}", slot=slot)
        await self.call("one aggregate", node, f"/eth/v2/validator/aggregate_attestation?{query}", slot=slot)
        await self.call("committees", node, f"/eth/v1/beacon/states/head/committees?slot={slot + 1}", slot=slot + 1)
        await self.call("homes", node, "/sealcast/v1/homes", {"ids": [str(v) for v in range(slot, VALIDATORS, 97)]})
        await self.call("evidence", node, "/sealcast/v1/evidence")
        await self.call("bad request", node, SINGLES, [], token="wrong")
        await self.call("bad request", node, "/sealcast/v1/chain/slots", {"slot": str(slot + 1)})
        await self.call("bad request", node, BATCHES, [{"aggregation_bits": "0x"}])

    async def weigh(self):
        def over_share(text):
            return sum(int(line.split()[-1]) for line in text.splitlines() if 'reason="over_share"' in line)

        for slot in count():
            await self.record.until(at(slot, 0.85))
            nodes = {}
            for node in (node for node in NODES if self.processes[f"node-{node}"].up):
                with contextlib.suppress(OSError):  # one that died by itself is another clause's
                    nodes[node] = self.processes[f"node-{node}"].usage()
            self.record.add("usage", nodes=nodes)
            for node in FLOODED:
                self.spawn(self.call("over share", node, "/metrics", parse=over_share))

    async def replay(self, slot, posts, committee, spare):
        """In a settled slot, repeats counted votes. A new vote then shows that the counters do move."""
        await self.record.until(at(slot, 0.72))
        node = self.chain.draw("replay", slot).choice(NODES)
        counts = [await self.metrics(node, "replay metrics")]
        for path, case in (SINGLES, "singles"), (BATCHES, "batch"):
            await self.post(node, path, [i for p in posts if p["case"] == case for i in p["items"]] * 5, "replay")
        await asyncio.sleep(0.15)
        counts.append(await self.metrics(node, "replay metrics"))
        await self.post(node, SINGLES, [self.chain.single(committee, spare, self.chain.value(slot, 0))], "late")
        await asyncio.sleep(0.15)
        counts.append(await self.metrics(node, "replay metrics"))
        self.record.add("replay", node=node, slot=slot, counts=[entry["reply"] for entry in counts])

    def ask_vote(self, node, data, validators=None):
        body = {"validators": [str(v) for v in validators or witnesses(node)], "data": data}
        return self.call("vote", node, "/sealcast/v1/signer/vote", body)

    async def sample_votes(self, slot):
        """What an embedded signer releases cannot be overheard, but it must give the same again if asked."""
        await self.record.until(self.chain.head_time(slot) + 0.08)
        for node in (node for node in EMBEDDED if (node, slot) in self.heads):
            self.spawn(self.ask_vote(node, self.chain.value(slot, self.heads[node, slot]), sample(node, slot)))

    async def ask_seals(self, node, slot, rng):
        """Asks one witness to seal several batchers. The likeliest come first, so that a seal is usually released."""
        validator = witnesses(node)[0]
        committee = self.chain.committee_of(slot, validator)
        members = self.chain.committees(slot)[committee]
        mates = [v for v in members if OPERATOR[v] == node and not is_client(v)]
        for batcher in [rng.choice(members), min(mates), mates[0], max(mates), *rng.sample(mates, min(len(mates), 6))]:
            body = {"validators": [validator], "slot": slot, "committee_index": committee, "batcher": batcher}
            body = {key: [str(v) for v in x] if key == "validators" else str(x) for key, x in body.items()}
            await self.call("seal", node, "/sealcast/v1/signer/seal", body)

    async def tempt(self, node, slot, votes, seals):
        """Asks for everything that would conflict: a surrounding vote, both heads, and many batchers."""
        rng = self.chain.draw("tempt", node, self.record.now())
        for target in (slot + offset for offset in votes if slot + offset >= 0):
            await self.ask_vote(node, self.chain.value(target, 0, source=max(target - 3, 0)))
            for head in rng.sample([0, 1], 2):
                await self.ask_vote(node, self.chain.value(target, head))
        for offset in seals:
            await self.ask_seals(node, slot + offset, rng)

    async def tempt_each_slot(self, slot):
        for fraction, votes, seals in (self.chain.draw("ask", slot).uniform(0, 0.3), [0], []), (0.7, [1], [1]):
            await self.record.until(at(slot, fraction))
            for node in EMBEDDED:
                self.spawn(self.tempt(node, slot, votes, seals))

    async def tempt_after_restarts(self, node):
        process, life = self.processes[f"node-{node}"], 1
        while True:
            await asyncio.sleep(0.02)
            if process.life > life and (await self.call("health", node, "/eth/v1/node/health"))["status"]:
                life = process.life
                for wait in 0, 0.1, 0.5:
                    await asyncio.sleep(wait)
                    await self.tempt(node, int(self.record.now() // SLOT), [0, -1, 1], [1, 0])
