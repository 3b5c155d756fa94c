"""A beacon chain that does in twelve slots what a real one cannot be made to do on demand, and beacon nodes that serve it.

Slots last a second, and an epoch has two. The consensus specs judge the aggregates that it is handed.

| slot | |
| --- | --- |
| 1 | has no block |
| 2 | has two: a rival replaces the first before the votes are due |
| 3 | a reorg gives the next epoch other committees than were listed in slot 2 |
| 6 | four validators have joined, and slots have two committees in place of one |
| 8, 9 | have no blocks, so the head's state is too old to list the next epoch's committees |
| 10 | Fulu begins, for those beacon nodes that are upgraded |
| 11 | has its block late, and beacon nodes tell of it later still |
"""

import json
import random
import time
from hashlib import sha256
from urllib.parse import parse_qsl, urlparse

from eth_consensus_specs.utils import bls

import tap
from oracle import from_json, public_key, spec

SLOTS, EMPTY, RIVALLED, FORK_EPOCH = 12, {1, 8, 9}, 2, 5
ELECTRA, FULU = "0x05000009", "0x06000009"
FIRST_BLOCK_AT, RIVAL_AT = 0.05, 0.2
LATE, LATE_BLOCK_AT, LATE_EVENT_AT = 11, 0.4, 0.6
KEYS = ["0x" + public_key(validator).hex() for validator in range(12)]


def root(*names):
    return "0x" + sha256(repr(names).encode()).hexdigest()


class Chain:
    def __init__(self, name="made-up"):
        self.genesis_time, self.genesis_root = int(time.time()) + 3, root(name)
        self.blocks = [(slot + (LATE_BLOCK_AT if slot == LATE else FIRST_BLOCK_AT), root(slot)) for slot in range(2 * SLOTS) if slot not in EMPTY]
        self.blocks = sorted([(-10, root("genesis")), (RIVALLED + RIVAL_AT, root("rival")), *self.blocks])

    def now(self):
        return time.time() - self.genesis_time

    def sleep_until(self, slot):
        time.sleep(max(0, slot - self.now()))

    def head(self, when):
        """When the head came, and its root."""
        return [block for block in self.blocks if block[0] <= when][-1]

    def value(self, slot, block):
        checkpoint = lambda epoch: {"epoch": str(epoch), "root": root("checkpoint", epoch)}
        value = {"slot": str(slot), "index": "0", "beacon_block_root": block}
        return value | {"source": checkpoint(0), "target": checkpoint(slot // 2)}

    def dependent_root(self, epoch):
        return root("shuffling", epoch, epoch == 2 and self.now() >= 3)

    def committees(self, epoch):
        """Members by slot and index."""
        count, per_slot = (8, 1) if epoch < 3 else (12, 2)
        order, size = random.Random(self.dependent_root(epoch)).sample(range(count), count), count // 2 // per_slot
        return {(2 * epoch + at // per_slot, at % per_slot): order[at * size :][:size] for at in range(2 * per_slot)}

    def voters(self, signed, fork):
        """The slot, block and voters of a `SignedAggregateAndProof`, which must be valid."""
        signed = from_json(spec.SignedAggregateAndProof, signed)
        message, aggregate = signed.message, signed.message.aggregate
        slot, [index] = int(aggregate.data.slot), spec.get_committee_indices(aggregate.committee_bits)
        members = self.committees(slot // 2)[slot, index]
        name, version = ("fulu", FULU) if slot // 2 >= FORK_EPOCH else ("electra", ELECTRA)

        def holds(validators, container, kind, signature):
            domain = spec.compute_domain(kind, spec.Version(version), spec.Root(self.genesis_root))
            keys = [public_key(int(validator)) for validator in validators]
            return bls.FastAggregateVerify(keys, spec.compute_signing_root(container, domain), signature)

        voters = [member for member, bit in zip(members, aggregate.aggregation_bits, strict=True) if bit]
        assert fork == name and message.aggregator_index in members
        assert holds([message.aggregator_index], aggregate.data.slot, spec.DOMAIN_SELECTION_PROOF, message.selection_proof)
        assert holds([message.aggregator_index], message, spec.DOMAIN_AGGREGATE_AND_PROOF, signed.signature)
        assert holds(voters, aggregate.data, spec.DOMAIN_BEACON_ATTESTER, aggregate.signature)
        return slot, "0x" + bytes(aggregate.data.beacon_block_root).hex(), voters


class BeaconNode(tap.Server):
    def __init__(self, chain):
        super().__init__()
        self.chain, self.is_up, self.is_upgraded, self.stuck_at = chain, True, False, float("inf")
        self.aggregates, self.authorizations = [], set()

    def answer(self, request):
        self.check_up()
        url = urlparse(request.path)
        self.authorizations.add(request.headers["Authorization"])
        if url.path == "/eth/v1/events":
            return self.send_heads(request)
        status, reply = 200, self.reply(url.path.split("/")[3:], dict(parse_qsl(url.query)), request)
        if reply is None:
            status, reply = 400, {"code": 400, "message": f"cannot answer {request.path}"}
        request.reply(status, {"Content-Type": "application/json"}, json.dumps(reply).encode())

    def head(self):
        return self.chain.head(min(self.chain.now(), self.stuck_at))

    def check_up(self):
        if not self.is_up:
            raise ConnectionResetError

    def reply(self, path, query, request):
        chain, body = self.chain, json.loads(request.body or "null")
        head_slot = max(0, int(self.head()[0]))
        match path:
            case ["beacon", "genesis"]:
                genesis = {"genesis_time": str(chain.genesis_time), "genesis_validators_root": chain.genesis_root}
                return {"data": genesis | {"genesis_fork_version": "0x00000009"}}
            case ["config", "spec"]:
                constants = {"SECONDS_PER_SLOT": 1, "SLOTS_PER_EPOCH": 2, "MAX_COMMITTEES_PER_SLOT": 64}
                constants |= {"MAX_VALIDATORS_PER_COMMITTEE": 2048, "ELECTRA_FORK_EPOCH": 0, "ELECTRA_FORK_VERSION": ELECTRA}
                constants |= {"FULU_FORK_EPOCH": FORK_EPOCH if self.is_upgraded else 2**64 - 1, "FULU_FORK_VERSION": FULU}
                return {"data": {name: str(it) for name, it in constants.items()}}
            case ["node", "syncing"]:
                return {"data": {"head_slot": str(head_slot), "is_syncing": False, "is_optimistic": False}}
            case ["beacon", "states", "head", "validators"]:
                known = enumerate(KEYS[: 8 if chain.now() < 3 else 12])
                listed = [{"index": str(index), "validator": {"pubkey": key}} for index, key in known]
                return {"data": [it for it in listed if {it["index"], it["validator"]["pubkey"]} & set(body["ids"])]}
            case ["beacon", "states", state, "committees"]:
                epoch, state_slot = int(query["epoch"]), head_slot if state == "head" else int(state)
                listed = chain.committees(epoch).items()
                listed = [{"slot": str(slot), "index": str(index), "validators": list(map(str, it))} for (slot, index), it in listed]
                return {"data": listed} if abs(epoch - state_slot // 2) <= 1 else None
            case ["validator", "duties", "attester", epoch]:
                duties = [
                    {"validator_index": member, "slot": slot, "committee_index": index}
                    | {"committee_length": len(members), "validator_committee_index": position}
                    for (slot, index), members in chain.committees(int(epoch)).items()
                    for position, member in enumerate(members)
                    if str(member) in body
                ]
                duties = [{name: str(it) for name, it in duty.items()} for duty in duties]
                return {"dependent_root": chain.dependent_root(int(epoch)), "data": duties}
            case ["validator", "attestation_data"]:
                return {"data": chain.value(int(query["slot"]), self.head()[1])}
            case ["validator", "aggregate_and_proofs"]:
                self.aggregates += [(signed, request.headers["Eth-Consensus-Version"]) for signed in body]
                return {}

    def send_heads(self, request):
        request.reply(200, {"Content-Type": tap.EVENT_STREAM})
        told = self.head()
        while self.chain.now() < 2 * SLOTS:
            time.sleep(0.01)
            self.check_up()
            if (head := self.head()) != told and not LATE <= self.chain.now() < LATE + LATE_EVENT_AT:
                roots = {f"{name}_duty_dependent_root": self.chain.dependent_root(int(head[0]) // 2 + at) for at, name in enumerate(["previous", "current"])}
                told, data = head, json.dumps({"slot": str(int(head[0])), "block": head[1]} | roots)
                request.wfile.write(f"event: head\ndata: {data}\n\n".encode())
