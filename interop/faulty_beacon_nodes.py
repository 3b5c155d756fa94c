"""A plain made-up chain, beacon nodes of it with one fault each, and real Sealcast processes beside them.

Slots last 3 s, so that a busy machine leaves a second to spare. An epoch has four, and each has one committee of 8,
in which everybody aggregates, unless a story sets a larger `size`. A block comes at a tenth of its slot. All times are in slots. Nothing here checks a signature.
"""

import functools
import json
import time
from urllib.parse import parse_qsl, urlparse

import tap
from made_up_chain import root
from network import SEALCAST, Node, sealcast, wait_for
from oracle import public_key
from programs import Programs

SECONDS, EPOCH, BLOCK_AT = 3, 4, 0.1
SINGLES, AGGREGATES = "/eth/v2/beacon/pool/attestations", "/eth/v2/validator/aggregate_and_proofs"
VALUE, SYNCING, EVENTS = "/eth/v1/validator/attestation_data", "/eth/v1/node/syncing", "/eth/v1/events"
KEYS, ALL = ["0x" + public_key(validator).hex() for validator in range(8 * EPOCH)], f"0-{8 * EPOCH - 1}"
key_of = functools.cache(lambda validator: "0x" + public_key(validator).hex())


class Refusal(Exception):
    pass


def refuse(status, message="refused", headers=None, **more):
    raise Refusal(status, {"code": status, "message": message} | more, headers or {})


class Rig(Programs):
    def __init__(self, folder, ports):
        super().__init__(folder)
        self.ports, self.genesis, self.has_ended = ports, int(time.time()) + 4, False
        self.size, self.balance = 8, lambda validator, epoch: 32
        self.callback(setattr, self, "has_ended", True)

    def now(self):
        return (time.time() - self.genesis) / SECONDS

    def until(self, slot):
        time.sleep(max(0, (slot - self.now()) * SECONDS))

    def beacon_nodes(self, *branches):
        return [self.enter_context(BeaconNode(self, branch)) for branch in branches]

    def network(self, beacon_node, names="a"):
        file = self.folder / "network.toml"
        sealcast("network", "new", file, "--beacon-node", beacon_node.url)
        for name in names:
            entry = ["--peer-id", sealcast("identity", "new", self.folder / f"{name}.key"), "--address", f"/ip4/127.0.0.1/udp/{self.ports.pop()}"]
            sealcast("network", "add-node", file, "--before-start", *entry)

    def node(self, *beacon_nodes, name="a", keys=ALL, more=()):
        """Makes the network file first, if there is none."""
        if not (self.folder / "network.toml").exists():
            self.network(beacon_nodes[0])
        flags = ["--identity", f"{name}.key", "--data-dir", name, "--api", f"127.0.0.1:{(port := self.ports.pop())}"]
        flags += ["--beacon-node", ",".join(it.url for it in beacon_nodes), *(["--interop-keys", keys] if keys else [])]
        self.start(name, SEALCAST, "node", *flags, *more)
        wait_for("the node", lambda: Node(port).get("/eth/v1/node/version").ok)
        return Node(port)

    def signer(self, *nodes, keys=ALL, flags=()):
        self.start("signer", SEALCAST, "signer", *(word for it in nodes for word in ("--node", it.url)), "--interop-keys", keys, *flags)

    def assert_all_voted(self, beacon_node, slots=range(4, 8), value_of=None):
        """All of each slot's committee, in time for its aggregators, for that beacon node's own value."""
        self.until(slots[-1] + 2 / 3)
        is_good = lambda it, slot: it["data"] == (value_of or beacon_node).value(slot) and it["at"] < slot + 2 / 3
        voters = {slot: sorted({int(it["attester_index"]) for it in beacon_node.votes(slot) if is_good(it, slot)}) for slot in slots}
        assert voters == {slot: beacon_node.members(slot) for slot in slots}, f"votes were lost: {voters}"


class BeaconNode(tap.Server):
    """`fault(path, query, body)` may wait, raise a `Refusal`, or give a reply of its own."""

    def __init__(self, rig, branch):
        super().__init__()
        self.rig, self.branch, self.fault = rig, branch, lambda *_: None
        self.empty, self.forks, self.clock_ahead, self.is_syncing, self.silent_streams = set(), {}, 0, False, 0
        self.singles, self.aggregates, self.asked, self.streams = [], [], [], 0
        # Event streams that were opened before this time end, as at a restart.
        self.streams_from = 0
        self.shuffling, self.held_by = lambda epoch: 0, lambda slot: []
        # Whether `states/{slot}` is brought forward to a slot after the head's. Lighthouse gives the head's state.
        self.advances_states = True
        node = self

        class Request(tap.Request):
            def date_time_string(self, _=None):
                return super().date_time_string(time.time() + node.clock_ahead * SECONDS)

        self.RequestHandlerClass = Request

    def head(self, limit=1e9):
        """The slot of its last block."""
        last = max(0, int(min(self.rig.now() - BLOCK_AT, limit)))
        return next(slot for slot in range(last, -1, -1) if slot == 0 or slot not in self.empty)

    def block(self, slot):
        return block_root(self.branch if slot else "genesis", slot)

    def value(self, slot):
        checkpoint = lambda epoch: {"epoch": str(epoch), "root": self.block(self.head(epoch * EPOCH))}
        ends = {"source": checkpoint(max(slot // EPOCH - 1, 0)), "target": checkpoint(slot // EPOCH)}
        return {"slot": str(slot), "index": "0", "beacon_block_root": self.block(self.head(slot))} | ends

    def dependent_root(self, epoch):
        return root("shuffling", epoch, self.shuffling(epoch))

    def members(self, slot):
        """Shuffling number `n` has every duty `n` slots later, within its epoch."""
        first = (slot - self.shuffling(slot // EPOCH)) % EPOCH * self.rig.size
        return list(range(first, first + self.rig.size))

    def epoch_of_state(self, name):
        is_of_head = name == "head" or not self.advances_states and int(name) > self.head()
        return (self.head() if is_of_head else int(name)) // EPOCH

    def votes(self, slot):
        return [it for it in self.singles if it["data"]["slot"] == str(slot)]

    def answer(self, request):
        url = urlparse(request.path)
        is_ssz = "octet-stream" in request.headers.get("Content-Type", "")
        question = url.path, dict(parse_qsl(url.query)), request.body if is_ssz else json.loads(request.body or "null")
        self.asked.append(url.path)
        try:
            status, reply, headers = 200, self.fault(*question), {}
            if url.path == EVENTS:
                return self.send_heads(request)
            reply = reply or self.reply(*question)
        except Refusal as refusal:
            status, reply, headers = refusal.args
        request.reply(status, {"Content-Type": "application/json"} | headers, json.dumps(reply).encode())

    def reply(self, path, query, body):
        slots = lambda epoch: range(int(epoch) * EPOCH, (int(epoch) + 1) * EPOCH)
        slot_of = lambda name: self.head() if name == "head" else next((it for it in range(99) if self.block(it) == name), 0)
        quoted = lambda fields: {name: str(it) for name, it in fields.items()}
        match path.split("/")[3:]:
            case ["beacon", "genesis"]:
                return {"data": {"genesis_time": str(self.rig.genesis), "genesis_validators_root": root(), "genesis_fork_version": "0x00000009"}}
            case ["config", "spec"]:
                constants = {"SECONDS_PER_SLOT": SECONDS, "SLOTS_PER_EPOCH": EPOCH, "MAX_COMMITTEES_PER_SLOT": 64}
                constants |= {"MAX_VALIDATORS_PER_COMMITTEE": 2048, "ELECTRA_FORK_EPOCH": 0, "ELECTRA_FORK_VERSION": "0x05000009"}
                return {"data": quoted(constants | self.forks)}
            case ["node", "syncing"]:
                progress = {"head_slot": self.head(), "sync_distance": max(0, int(self.rig.now()) - self.head())}
                return {"data": quoted(progress) | {"is_syncing": self.is_syncing, "is_optimistic": False}}
            case ["beacon", "states", state, "validators"]:
                entry = lambda it: {"pubkey": key_of(it), "effective_balance": str(self.rig.balance(it, self.epoch_of_state(state)))}
                named = [it for it in range(self.rig.size * EPOCH) if str(it) in body["ids"] or key_of(it) in body["ids"]]
                return {"data": [{"index": str(it), "validator": entry(it)} for it in named]}
            case ["beacon", "states", state, "committees"]:
                if int(query["epoch"]) > self.epoch_of_state(state) + 1:
                    refuse(400, "that epoch is too far after the state's")
                return {"data": [{"slot": str(it), "index": "0", "validators": list(map(str, self.members(it)))} for it in slots(query["epoch"])]}
            case ["validator", "duties", "attester", epoch]:
                fixed = {"committee_index": 0, "committee_length": self.rig.size, "committees_at_slot": 1}
                places = [(slot, at, it) for slot in slots(epoch) for at, it in enumerate(self.members(slot)) if str(it) in body]
                duties = [quoted(fixed | {"validator_index": it, "slot": slot, "validator_committee_index": at}) for slot, at, it in places]
                return {"dependent_root": self.dependent_root(int(epoch)), "data": duties}
            case ["validator", "attestation_data"]:
                return {"data": self.value(int(query["slot"]))}
            case ["beacon", "pool", "attestations"]:
                self.singles += [it | {"at": self.rig.now()} for it in body]
            case ["validator", "aggregate_and_proofs"]:
                self.aggregates += [it["message"] for it in body]
            case ["beacon", "headers", name]:
                message = {"slot": str(slot := slot_of(name)), "parent_root": self.block(self.head(slot - 1))}
                return {"data": {"root": self.block(slot), "header": {"message": message}}}
            case ["beacon", "blocks", name, "attestations"]:
                return {"data": self.held_by(slot_of(name))}
            case ["validator", "aggregate_attestation"]:
                refuse(404)
        return {}

    def send_heads(self, request):
        self.streams, opened_at = self.streams + 1, time.time()
        topic = "head_v2" if "head_v2" in request.path else "head"
        is_silent, told = self.streams <= self.silent_streams, self.block(self.head())
        request.reply(200, {"Content-Type": tap.EVENT_STREAM})
        while not self.rig.has_ended and opened_at >= self.streams_from:
            time.sleep(0.015)
            if (block := self.block(slot := self.head())) != told and not is_silent:
                names = ["current_epoch", "next_epoch"] if topic == "head_v2" else ["previous_duty", "current_duty"]
                roots = {f"{name}_dependent_root": self.dependent_root(slot // EPOCH + at) for at, name in enumerate(names)}
                told, head = block, {"slot": str(slot), "block": block} | roots
                data = json.dumps({"version": "electra", "data": head} if topic == "head_v2" else head)
                request.wfile.write(f"event: {topic}\ndata: {data}\n\n".encode())


block_root = functools.cache(root)
