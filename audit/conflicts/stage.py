"""Three nodes on chains that disagree, their signers, and clients that ask those for rivals. All that is released is recorded.

Node `n2` has a signer inside, whose votes show in aggregates and in replies. Signers `s0` and `s1` run apart, behind taps.
"""

import asyncio
import contextlib
import functools
import json
import random
import struct
import time
import tomllib
from argparse import Namespace
from collections.abc import Coroutine
from typing import Any

import aiohttp
import eth
import tap
from aiohttp import web

from .judge import BLOCK_ROOTS, Json
from .processes import Processes
from .store import URLS

VALIDATORS, COMMITTEES, TOKEN = 32, 2, "0123456789abcdef0123456789abcdef"
NODES, SIGNERS = ["n0", "n1", "n2"], ["s0", "s1", "n2"]
API, TAP, SIGNING = 5100, 5200, 5300
# Signers with slightly different keys would choose different batchers and memberships.
SAME_KEYS = {"s0": range(32), "s1": range(3, 32), "n2": range(29)}
OWN_KEYS = {"s0": range(11), "s1": range(11, 22), "n2": range(22, 32)}
FAILURES = (aiohttp.ClientError, OSError, TimeoutError)

shuffled = functools.cache(eth.shuffled)


def root(*names: object) -> str:
    return eth.to_hex(eth.digest(repr(names).encode()))


@functools.cache
def name_of(key: int) -> str:
    return eth.to_hex(bytes(eth.public_key(key).to_compressed_bytes()))


class Stage:
    def __init__(self, processes: Processes, http: aiohttp.ClientSession, options: Namespace) -> None:
        self.processes, self.http, self.options = processes, http, options
        self.length, self.epoch = options.slot_ms / 1000, options.slots_per_epoch
        self.genesis = int(time.time()) + 4
        self.keys = OWN_KEYS if options.record == "local" else SAME_KEYS
        self.shared = ["--shared-record", URLS] if options.record == "shared" else []
        self.chain: Json = {}
        self.record: list[Json] = []
        self.noted: set[tuple[str, str]] = set()
        self.tasks: set[asyncio.Task[None]] = set()
        self.errors: list[BaseException] = []
        # The node behind each tap.
        self.tapped = {"s0": 0, "s1": 1}

    def now(self) -> float:
        return (time.time() - self.genesis) / self.length

    async def wait(self, slots: float) -> None:
        await asyncio.sleep(max(0, slots * self.length))

    def go(self, work: Coroutine[Any, Any, None]) -> None:
        def finish(task: asyncio.Task[None]) -> None:
            self.tasks.discard(task)
            if not task.cancelled() and (error := task.exception()):
                self.errors.append(error)

        self.tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(finish)

    def note(self, kind: str, by: str, **fields: object) -> None:
        """A signature is noted once for each that shows it."""
        if signature := fields.get("signature"):
            if (by, str(signature)) in self.noted:
                return
            self.noted.add((by, str(signature)))
        self.record.append({"kind": kind, "by": by, "at": round(self.now(), 2), **fields})

    async def sealcast(self, *words: object) -> str:
        return (await self.processes.run(self.options.binary, *words)).stdout.strip()

    async def start(self) -> None:
        shape = ["--interop", VALIDATORS, "--committees", COMMITTEES, "--slots-per-epoch", self.epoch]
        times = ["--slot-ms", self.options.slot_ms, "--genesis-time", self.genesis]
        await self.sealcast("network", "new", "network.toml", "--external-feed", *shape, *times)
        for at, name in enumerate(NODES):
            entry = ["--peer-id", await self.sealcast("identity", "new", f"{name}.key")]
            entry += ["--address", f"/ip4/127.0.0.1/udp/{9000 + at}"]
            await self.sealcast("network", "add-node", "network.toml", "--before-start", *entry)
        folder = self.processes.folder
        self.chain = tomllib.loads((folder / "network.toml").read_text())["chain"]
        (folder / "token").touch(0o600)
        (folder / "token").write_text(TOKEN)
        for at, name in enumerate(NODES):
            flags = ["--identity", f"{name}.key", "--api", f"127.0.0.1:{API + at}", "--chain-token-file", "token"]
            flags += ["--signer-endpoints", *self.signer_flags(name)] if name in SIGNERS else []
            self.processes.start(name, self.options.binary, "node", "--data-dir", name, "--no-boot-service", *flags)
            self.go(self.feed(at))
        for at, name in enumerate(self.tapped):
            runner = web.ServerRunner(web.Server(functools.partial(self.relay, name), access_log=None))
            await runner.setup()
            await web.TCPSite(runner, "127.0.0.1", TAP + at).start()
            flags = ["--node", f"http://127.0.0.1:{TAP + at}", *self.signer_flags(name)]
            self.processes.start(name, self.options.binary, "signer", "--data-dir", name, *flags)
        self.go(self.keep_asking())

    def signer_flags(self, name: str) -> list[str]:
        keys, port = self.keys[name], SIGNING + SIGNERS.index(name)
        return ["--interop-keys", f"{keys[0]}-{keys[-1]}", "--signing-api", f"127.0.0.1:{port}", *self.shared]

    async def call(self, port: int, path: str, body: Json | None = None) -> Json | None:
        """None unless it is answered with a 200."""
        headers = {"Accept": "application/json"} | ({"Authorization": f"Bearer {TOKEN}"} if "/chain" in path else {})
        # Longer than any pause, so that a signature which leaves late is heard.
        limit = aiohttp.ClientTimeout(total=2 if "/chain" in path else 60)
        with contextlib.suppress(*FAILURES):
            method, url = "GET" if body is None else "POST", f"http://127.0.0.1:{port}{path}"
            async with self.http.request(method, url, json=body, headers=headers, timeout=limit) as reply:
                return await reply.json() if reply.status == 200 else None
        return None

    def seed(self, epoch: int, node: int) -> str:
        """In a quarter of the epochs, each node has other committees."""
        is_split = random.Random(f"{self.options.seed} {epoch}").random() < 0.25
        return root("seed", epoch, is_split and node)

    def members(self, slot: int, committee: int, node: int) -> list[int]:
        order = shuffled(VALIDATORS, eth.from_hex(self.seed(slot // self.epoch, node)))
        count, at = COMMITTEES * self.epoch, slot % self.epoch * COMMITTEES + committee
        return order[VALIDATORS * at // count : VALIDATORS * (at + 1) // count]

    def value(self, slot: int, *who: object) -> Json:
        """Nobody else has it. Now and then its source is old, so that a vote for it would surround earlier ones."""
        draw, epoch = random.Random(f"{self.options.seed} {slot} {who}"), slot // self.epoch
        if draw.random() < {"own": 1, "both": 0.5, "ethereum": 0}[self.options.form]:
            return {"slot": str(slot), "value": root(slot, who)}
        source = max(0, epoch - draw.choice([1, 1, 1, 1, 1, 1, 2, 3, 4, 6]))
        ends = {end: {"epoch": str(it), "root": root(it)} for end, it in [("source", source), ("target", epoch)]}
        return {"slot": str(slot), "index": "0", "beacon_block_root": root(slot, who), **ends}

    async def feed(self, node: int) -> None:
        """A node that restarts within a slot is given another head."""
        for turn in range(1 << 60):
            state, slot = await self.call(API + node, "/sealcast/v1/chain"), int(self.now() // 1)
            if state and state["data"]["slot"] != str(slot):
                running = max(slot, 0) // self.epoch
                for epoch in range(max(running, int(state["data"]["epoch"] or -1) + 1), running + 3):
                    body: Json = {"epoch": str(epoch), "changes_before": "0", "seed": self.seed(epoch, node)}
                    await self.call(API + node, "/sealcast/v1/chain/epochs", body)
                value = self.value(max(slot, 0), node, turn)
                body = {"nonce": state["data"]["nonce"], "slot": value["slot"], "values": [value.get("value", value)]}
                if slot >= 0:
                    await self.call(API + node, "/sealcast/v1/chain/slots", body)
            await self.wait(min(0.25, 1.01 - self.now() % 1))

    def note_item(self, by: str, item: Json) -> None:
        """A single, a batch, a membership or an aggregate. Its bits may be of any node's committees."""
        data = item.get("data")
        if data and data.get("index") == str(2**64 - 1):
            data = {"slot": data["slot"], "value": data["beacon_block_root"]}
        slot, committee = int((data or item)["slot"]), int(item["committee_index"])
        if "attester_index" in item:
            voters = [[int(item["attester_index"])]]
        else:
            mask, _ = eth.parse_bitlist(item["aggregation_bits"])
            drawings = {tuple(self.members(slot, committee, node)) for node in range(len(NODES))}
            voters = [[key for at, key in enumerate(members) if mask >> at & 1] for members in drawings]
        if data:
            self.note("vote", by, data=data, maybe_by=voters, signature=item["signature"])
        if "batcher" in item:
            duty, batcher = {"slot": slot, "committee": committee}, int(item["batcher"])
            self.note("seal", by, **duty, batcher=batcher, maybe_by=voters, signature=item["batch_seal"])
            signed = {"maybe_by": [[batcher]], "signature": item["batcher_signature"]}
            self.note("membership", by, **duty, bits=item["aggregation_bits"], **signed)

    async def relay(self, signer: str, request: web.BaseRequest) -> web.StreamResponse:
        response = web.StreamResponse(status=503)
        try:
            body = await request.read()
            if request.path in tap.FIELDS:
                is_json = "json" in request.content_type
                for item in json.loads(body) if is_json else tap.decode_list(request.path, body):
                    self.note_item(signer, item)
            headers = {k: v for k, v in request.headers.items() if k.lower() not in ("host", "content-length")}
            url = f"http://127.0.0.1:{API + self.tapped[signer]}{request.path_qs}"
            async with self.http.request(request.method, url, data=body or None, headers=headers) as answer:
                response = tap.passed_on(answer)
                await response.prepare(request)
                async for chunk in answer.content.iter_any():
                    await response.write(chunk)
        except FAILURES:
            if request.transport:
                request.transport.abort()
        except (ValueError, KeyError, struct.error) as error:
            self.errors.append(error)
        return response

    async def keep_asking(self) -> None:
        """At any moment of a slot, and for that slot or one of the last few."""
        draw = random.Random(self.options.seed)
        for slot in range(1, 1 << 60):
            await self.wait(slot - self.now())
            self.go(self.read_aggregates(slot - 1))
            for signer in SIGNERS * 2:
                for ask in (self.ask_for_block, self.ask_for_vote, *[self.ask_for_seal] * (signer == "n2")):
                    self.go(ask(signer, max(1, slot - draw.choice([0, 0, 0, 1, 2, 4, 8])), draw.random()))

    async def read_aggregates(self, slot: int) -> None:
        reply = await self.call(API + 2, f"/sealcast/v1/aggregates/{slot}")
        for item in reply["data"] if reply else []:
            self.note_item("aggregate", item)

    async def ask_for(self, signer: str, key: int, request: Json) -> str | None:
        version = self.chain["fork_version"]
        fork = {"epoch": "0", "previous_version": version, "current_version": version}
        request["fork_info"] = {"fork": fork, "genesis_validators_root": self.chain["genesis_validators_root"]}
        reply = await self.call(SIGNING + SIGNERS.index(signer), f"/api/v1/eth2/sign/{name_of(key)}", request)
        return reply["signature"] if reply else None

    async def ask_for_block(self, signer: str, slot: int, moment: float) -> None:
        await self.wait(moment)
        keys = [it for it in self.keys[signer] if it in (5, 15, 25)]
        key = keys[slot % len(keys)]
        header = {"slot": str(slot), "proposer_index": str(key)} | {it: root(signer, moment) for it in BLOCK_ROOTS}
        if signature := await self.ask_for(signer, key, {"type": "BLOCK_V2", "beacon_block": {"block_header": header}}):
            self.note("block", signer, header=header, maybe_by=[[key]], signature=signature)

    def note_replies(self, kind: str, reply: Json | None, **fields: object) -> None:
        for it in reply["data"] if reply else []:
            if "signature" in it:
                self.note(kind, "n2", **fields, maybe_by=[[int(it["validator_index"])]], signature=it["signature"])

    async def ask_for_vote(self, signer: str, slot: int, moment: float) -> None:
        await self.wait(moment)
        data, keys = self.value(slot, signer, moment), self.members(slot, 0, SIGNERS.index(signer))
        if signer == "n2":
            body = {"validators": [str(it) for it in keys if it in self.keys[signer]], "data": data}
            self.note_replies("vote", await self.call(API + 2, "/sealcast/v1/signer/vote", body), data=data)
        elif signature := await self.ask_for(signer, keys[0], {"type": "ATTESTATION", "attestation": data}):
            self.note("vote", signer, data=data, maybe_by=[keys[:1]], signature=signature)

    async def ask_for_seal(self, signer: str, slot: int, moment: float) -> None:
        await self.wait(moment)
        keys = [it for it in self.members(slot + 1, 0, 2) if it in self.keys[signer]][-2:]
        if keys:
            batcher = keys[int(moment * 1000) % len(keys)]
            duty = {"slot": str(slot + 1), "committee_index": "0", "batcher": str(batcher)}
            reply = await self.call(API + 2, "/sealcast/v1/signer/seal", duty | {"validators": list(map(str, keys))})
            self.note_replies("seal", reply, slot=slot + 1, committee=0, batcher=batcher)
