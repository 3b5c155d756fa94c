"""One beacon node of the made-up chain, by the standard Beacon API. It records every vote that it is given."""

import asyncio
import contextlib
import json
import re
import time
from email.utils import formatdate

from aiohttp import web

import tap
from workload import SINGLES
from world import SLOT

from .chain import COMMITTEES, CONSTANTS, EPOCH, FORK_VERSION, VALIDATORS, public_key

NEVER, ZERO = str(2**64 - 1), "0x" + "00" * 32
FORKS = ["ALTAIR", "BELLATRIX", "CAPELLA", "DENEB", "ELECTRA"]
SPEC = {
    "CONFIG_NAME": "audit",
    "PRESET_BASE": "mainnet",
    "SECONDS_PER_SLOT": int(SLOT),
    "SLOT_DURATION_MS": int(SLOT * 1000),
    "SLOTS_PER_EPOCH": EPOCH,
    "MAX_COMMITTEES_PER_SLOT": COMMITTEES,
    "TARGET_COMMITTEE_SIZE": 4,
    "MAX_VALIDATORS_PER_COMMITTEE": CONSTANTS["max_validators_per_committee"],
    "SHUFFLE_ROUND_COUNT": 90,
    "TARGET_AGGREGATORS_PER_COMMITTEE": 16,
    "GENESIS_FORK_VERSION": "0x00000000",
    **{f"{fork}_FORK_VERSION": f"0x0{number + 1}000000" for number, fork in enumerate(FORKS)},
    **{f"{fork}_FORK_EPOCH": 0 for fork in FORKS},
}


class Beacon:
    def __init__(self, chain, record, port):
        self.chain, self.record, self.port = chain, record, port
        self.up, self.justified = True, None  # the epoch, if it has fallen behind
        self.ahead, self.hangs = 0, False  # seconds by which its `Date` is wrong
        self.refuses, self.refusal = lambda _path: False, 500
        self.delay = lambda _path: 0  # seconds

    async def serve(self):
        runner = web.ServerRunner(web.Server(self.handle, access_log=None))
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", self.port).start()

    async def handle(self, request):
        body = await request.read()
        if self.refuses(request.path):
            return web.json_response({"code": self.refusal, "message": "refused"}, status=self.refusal)
        if delay := self.delay(request.path):
            await asyncio.sleep(delay)
        if request.path == SINGLES and request.method == "POST":  # one that is down has still seen them leave
            items = json.loads(body) if "json" in request.content_type else tap.decode_list(SINGLES, body)
            self.record.add("given", port=self.port, taken=self.up, items=items)
        while self.hangs:
            await asyncio.sleep(0.05)
        if not self.up:
            return web.json_response({"code": 503, "message": "down"}, status=503)
        if request.path == "/eth/v1/events":
            return await self.events(request)
        is_json = body and "json" in request.content_type
        reply = self.answer(request.path, request.query, json.loads(body) if is_json else None, self.record.now())
        if reply is None:
            self.record.add("not served", path=request.path_qs)
            return web.json_response({"code": 404, "message": "not found"}, status=404)
        date = {"Date": formatdate(time.time() + self.ahead, usegmt=True)}
        return web.json_response({"execution_optimistic": False, "finalized": False} | reply, headers=date)

    async def events(self, request):
        response, last = web.StreamResponse(headers={"Content-Type": "text/event-stream"}), None
        with contextlib.suppress(ConnectionError):
            await response.prepare(request)
            while self.up:
                head = self.head(self.record.now())
                if last and head != last and not self.hangs:
                    await response.write(f"event: head\ndata: {json.dumps(head)}\n\n".encode())
                last = head
                await asyncio.sleep(0.01)
        return response

    def head(self, now):
        slot = self.chain.head(now)
        return {
            "slot": str(slot),
            "block": self.chain.root(slot, now),
            "state": ZERO,
            "epoch_transition": slot % EPOCH == 0,
            "previous_duty_dependent_root": self.chain.dependent_root(slot // EPOCH, now),
            "current_duty_dependent_root": self.chain.dependent_root(slot // EPOCH + 1, now),
            "execution_optimistic": False,
        }

    def committees(self, epoch, now):
        for slot in range(epoch * EPOCH, (epoch + 1) * EPOCH):
            for index, members in enumerate(self.chain.committees(slot, now)):
                yield {"index": str(index), "slot": str(slot), "validators": [str(v) for v in members]}

    def duties(self, epoch, now, indices):
        for committee in self.committees(epoch, now):
            for seat, v in ((seat, v) for seat, v in enumerate(committee["validators"]) if v in indices):
                place = {"committee_length": str(len(committee["validators"])), "validator_committee_index": str(seat)}
                duty = {"committee_index": committee["index"], "committees_at_slot": str(COMMITTEES), **place}
                yield {"pubkey": public_key(int(v)), "validator_index": v, "slot": committee["slot"], **duty}

    def validators(self, ids):
        life = {"activation_eligibility_epoch": "0", "activation_epoch": "0", "exit_epoch": NEVER}
        stake = {"withdrawal_credentials": ZERO, "effective_balance": "32000000000", "withdrawable_epoch": NEVER}
        for v in (v for v in range(VALIDATORS) if not ids or str(v) in ids or public_key(v) in ids):
            validator = {"pubkey": public_key(v), "slashed": False, **life, **stake}
            yield {"index": str(v), "balance": "32000000000", "status": "active_ongoing", "validator": validator}

    def header(self, name, now):
        roots = {self.chain.root(slot, now): slot for slot in range(self.chain.head(now), -1, -1)}
        slot = self.chain.head(now) if name == "head" else int(name) if name.isdigit() else roots.get(name)
        if slot not in roots.values():
            return None
        message = {"slot": str(slot), "proposer_index": "0", "parent_root": self.chain.root(slot - 1, now)}
        header = {"message": message | {"state_root": ZERO, "body_root": ZERO}, "signature": "0xc0" + "00" * 95}
        return {"data": {"root": self.chain.root(slot, now), "canonical": True, "header": header}}

    def answer(self, path, query, body, now):
        slot, head = max(int(now // SLOT), 0), self.chain.head(now)
        match re.sub(r"^/eth/v\d/", "", path).split("/"):
            case ["node", "version"]:
                return {"data": {"version": "audit"}}
            case ["node", "syncing"]:
                flags = dict.fromkeys(["is_syncing", "is_optimistic", "el_offline"], False)
                return {"data": {"head_slot": str(head), "sync_distance": str(slot - head), **flags}}
            case ["config", "spec"]:
                return {"data": {name: str(value) for name, value in SPEC.items()}}
            case ["config", "fork_schedule"]:
                versions = [f"0x0{number}000000" for number in range(len(FORKS) + 1)]
                pairs = zip(versions[:1] + versions, versions)
                return {"data": [{"previous_version": a, "current_version": b, "epoch": "0"} for a, b in pairs]}
            case ["beacon", "genesis"]:
                fixed = {"genesis_validators_root": CONSTANTS["genesis_validators_root"]}
                return {
                    "data": {"genesis_time": str(self.record.genesis), "genesis_fork_version": "0x00000000", **fixed}
                }
            case ["beacon", "states", _, "fork"]:
                return {"data": {"previous_version": "0x04000000", "current_version": FORK_VERSION, "epoch": "0"}}
            case ["beacon", "states", _, "validators"]:
                ids = (body or {}).get("ids") or [one for some in query.getall("id", []) for one in some.split(",")]
                return {"data": list(self.validators(ids))}
            case ["beacon", "states", _, "committees"]:
                epoch = int(query.get("epoch", int(query.get("slot", slot)) // EPOCH))
                return {"data": [c for c in self.committees(epoch, now) if query.get("slot", c["slot"]) == c["slot"]]}
            case ["beacon", "headers", name]:
                return self.header(name, now)
            case ["validator", "duties", "attester", epoch]:
                root = self.chain.dependent_root(int(epoch), now)
                return {"dependent_root": root, "data": list(self.duties(int(epoch), now, body))}
            case ["validator", "attestation_data"]:
                return {"data": self.chain.value(int(query["slot"]), now, self.justified)}
            case ["beacon", "pool", "attestations"] | [
                "validator",
                "aggregate_and_proofs" | "beacon_committee_subscriptions",
            ]:
                return {}
        return None
