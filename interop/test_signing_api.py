"""A small validator client signs through a node's signer and a signer apart, beside the chain of made_up_chain.py.

The consensus specs verify its signatures, and docs/signing-api.yaml every request and reply. It proposes slot after slot, and
asks for a rival block too. In slot 4 both signers are killed, and the one apart comes back on an empty disk.
"""

import json
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
import yaml
from eth_consensus_specs.utils import bls
from jsonschema import Draft202012Validator
from openapi_spec_validator import validate

from made_up_chain import ELECTRA, FORK_EPOCH, FULU, KEYS, LATE, SLOTS, BeaconNode, Chain, root
from network import REPO, SEALCAST, Node, free_ports, sealcast, wait_for
from oracle import from_json, public_key, spec
from programs import Programs
from web3signer import containers, signable

DOCUMENT = yaml.safe_load((REPO / "docs" / "signing-api.yaml").read_text())
SIGN = "/api/v1/eth2/sign/{identifier}"
CONTAINERS = containers({"MAX_COMMITTEES_PER_SLOT": 64, "MAX_VALIDATORS_PER_COMMITTEE": 2048, "SYNC_COMMITTEE_SIZE": 512})
VALIDATORS = {"embedded": range(0, 6), "apart": range(6, 12)}
# The client lacks one key of each signer.
LEFT_OUT = {1, 7}
# The client sits out the rest of that epoch, which leaves time for the restart.
KILLED_IN, BACK_IN = 4, 6
SOME_SIGNATURE = "0xc0" + "00" * 95


def check(body, schema):
    Draft202012Validator(schema | {"components": DOCUMENT["components"]}).validate(body)


class JustifyingChain(Chain):
    """A restarted signer votes only once the chain has justified. And no slot has two blocks, so that a vote is for the head."""

    def __init__(self):
        super().__init__()
        # A signer that starts under 1.5 s before genesis rightly sits out the first epoch.
        self.genesis_time += 3
        self.blocks = [it for it in self.blocks if it[1] != root("rival")]

    def value(self, slot, block):
        return super().value(slot, block) | {"source": super().value(max(0, slot - 2), block)["target"]}


class PoolingNode(BeaconNode):
    """Notes the singles that it is handed, by slot and validator. Each block holds all votes since the one before, so none is left over."""

    def __init__(self, chain):
        super().__init__(chain)
        self.is_upgraded, self.handed = True, set()

    def reply(self, path, query, request):
        blocks = [(max(0, int(at)), it) for at, it in self.chain.blocks if at <= self.chain.now()]
        links = {it: (slot, *parent) for (slot, it), parent in zip(blocks, [(0, "0x" + "00" * 32), *blocks])}
        match path:
            case ["beacon", "pool", "attestations"]:
                self.handed |= {(int(it["data"]["slot"]), int(it["attester_index"])) for it in json.loads(request.body)}
                return {}
            case ["beacon", "headers", name] if (name := blocks[-1][1] if name == "head" else name) in links:
                slot, _, parent = links[name]
                return {"data": {"root": name, "header": {"message": {"slot": str(slot), "parent_root": parent}}}}
            case ["beacon", "blocks", name, "attestations"] if name in links:
                slot, since, parent = links[name]
                return {"data": [it for at in range(since, slot) for it in self.all_votes(at, parent)]}
        return super().reply(path, query, request)

    def all_votes(self, slot, head):
        for (at, index), members in self.chain.committees(slot // 2).items():
            if at == slot:
                bits = {"aggregation_bits": f"0x{(2 << len(members)) - 1:02x}", "committee_bits": f"0x{1 << index:02x}" + "00" * 7}
                yield bits | {"data": self.chain.value(slot, head), "signature": SOME_SIGNATURE}


class Client(Node):
    def __init__(self, port, chain):
        super().__init__(port)
        self.chain, self.put_off = chain, None

    def judge(self, test, *args):
        if self.put_off is None:
            test(*args)
        else:
            self.put_off.append((test, args))

    @contextmanager
    def judging_afterwards(self):
        """Checks hold Python's lock, and so would hold up both clients and the beacon node within their slot."""
        self.put_off = []
        yield
        put_off, self.put_off = self.put_off, None
        for test, args in put_off:
            test(*args)

    def request(self, kind, **fields):
        fork = {"previous_version": ELECTRA, "current_version": FULU, "epoch": str(FORK_EPOCH)}
        return {"type": kind, "fork_info": {"fork": fork, "genesis_validators_root": self.chain.genesis_root}} | fields

    def ask(self, validator, request, **headers):
        operation = DOCUMENT["paths"][SIGN]["post"]
        reply = self.post(SIGN.format(identifier=KEYS[validator]), request, headers={"Accept": "application/json"} | headers)
        self.judge(check, reply.json(), operation["responses"][str(reply.status_code)]["content"]["application/json"]["schema"])
        if reply.ok:
            self.judge(check, request, operation["requestBody"]["content"]["application/json"]["schema"])
        return reply

    def sign(self, validator, slot, kind, **fields):
        """A signature that the specs have verified, or the reason for a refusal."""
        reply = self.ask(validator, request := self.request(kind, **fields))
        if not reply.ok:
            assert reply.status_code == 412, reply.text
            return reply.json()["message"].partition(":")[0]
        version = FULU if slot // 2 >= FORK_EPOCH else ELECTRA
        self.judge(lambda: self.verify(validator, reply, *signable(request, *CONTAINERS), version, self.chain.genesis_root))
        return reply.json()["signature"]

    def verify(self, validator, reply, message, domain, version, genesis_root):
        signing_root = spec.compute_signing_root(message, spec.compute_domain(domain, spec.Version(version), spec.Root(genesis_root)))
        assert bls.Verify(public_key(validator), signing_root, bytes.fromhex(reply.json()["signature"][2:]))

    def propose(self, validator, slot, rival=0):
        return self.sign(validator, slot, "BLOCK_V2", beacon_block=block(validator, slot, rival))


def block(validator, slot, rival=0):
    header = {"slot": str(slot), "proposer_index": str(validator), "parent_root": root("parent"), "state_root": root("state")}
    return {"version": "ELECTRA", "block_header": header | {"body_root": root("body", rival)}}


class Operator:
    """A signer, its node, and what its client was answered."""

    def __init__(self, programs, name, chain, beacon_node):
        api, signing, metrics = free_ports(3)
        self.programs, self.name, self.chain, self.node = programs, name, chain, Node(api)
        self.validators, self.client, self.metrics = VALIDATORS[name], Client(signing, chain), self.node
        command = ["node", "--api", f"127.0.0.1:{api}", "--identity", f"{name}.key", "--beacon-node", beacon_node.url]
        if name == "apart":
            programs.start("keyless", SEALCAST, *command, "--data-dir", "keyless")
            command, self.metrics = ["signer", "--node", self.node.url, "--metrics", f"127.0.0.1:{metrics}", "--sign-exits"], Node(metrics)
        keys = ["--interop-keys", f"{self.validators[0]}-{self.validators[-1]}", "--signing-api", f"127.0.0.1:{signing}", "--batches"]
        self.command = [SEALCAST, *command, *keys, "--data-dir", name]
        self.beacon_node, self.blocks, self.votes, self.in_batch = beacon_node, {}, {}, {}
        self.start()

    def start(self):
        self.process = self.programs.start(self.name, *self.command)
        wait_for("the signer", lambda: self.client.get("/upcheck").text == "OK")

    def play(self):
        proposer = self.validators[0]
        for slot in [*range(1, KILLED_IN + 1), *range(BACK_IN, SLOTS)]:
            # As a client whose clock is a little fast.
            self.chain.sleep_until(slot - 0.05)
            self.blocks[slot] = [self.client.propose(proposer, slot, rival) for rival in (0, 1, 0)]
            self.vote(slot)
            if slot == KILLED_IN:
                self.process.kill()
                self.process.wait()
                if self.name == "apart":
                    shutil.rmtree(self.programs.folder / self.name)
                self.start()
                self.after_restart = [self.client.propose(proposer, slot, rival) for rival in (0, 1)]
        self.chain.sleep_until(SLOTS + 0.4)
        # Now, since from the next epoch on no key has a client.
        self.last_metrics, self.last_log = self.metrics.get("/metrics").text, self.programs.log(self.name)

    def vote(self, slot):
        """It asks before the signer has a head, and for another one first."""
        seats = {it: index for (at, index), some in self.chain.committees(slot // 2).items() if at == slot for it in some}
        # The signer votes before the late block, after which the node rightly names that one.
        voted_for = self.chain.head(slot + 0.1)[1] if slot == LATE else None

        def vote_of(validator):
            value = lambda head: {"attestation": self.chain.value(slot, head)}
            rival = self.client.sign(validator, slot, "ATTESTATION", **value(root("no such block")))
            head = voted_for or self.node.get("/eth/v1/validator/attestation_data", params={"slot": slot}).json()["data"]["beacon_block_root"]
            self.votes[slot, validator] = rival, signature = rival, self.client.sign(validator, slot, "ATTESTATION", **value(head))
            assert signature.startswith("0x"), signature
            single = {"committee_index": str(seats[validator]), "attester_index": str(validator), "signature": signature}
            posted = self.node.post("/eth/v2/beacon/pool/attestations", [single | {"data": value(head)["attestation"]}])
            assert posted.ok, (slot, self.chain.now(), posted.text)
            self.in_batch[slot, validator] = self.node.data(f"/sealcast/v1/votes/{slot}", id=validator)[0]["in_batch"]

        # All at once, as a real client does. One after another, they need 25 round trips in what an empty slot leaves.
        with ThreadPoolExecutor(len(self.validators)) as threads:
            list(threads.map(vote_of, seats.keys() & set(self.validators) - LEFT_OUT))


@pytest.fixture(scope="module")
def story(tmp_path_factory):
    with Programs(tmp_path_factory.mktemp("signing")) as programs:
        chain, file = JustifyingChain(), programs.folder / "network.toml"
        beacon_node = programs.enter_context(PoolingNode(chain))
        sealcast("network", "new", file, "--beacon-node", beacon_node.url)
        for name, port, validators in zip(VALIDATORS, free_ports(2), ["0-5", "6-7"]):
            peer = sealcast("identity", "new", programs.folder / f"{name}.key")
            sealcast("network", "add-node", file, "--peer-id", peer, "--address", f"/ip4/127.0.0.1/udp/{port}", "--validators", validators)
        operators = {name: Operator(programs, name, chain, beacon_node) for name in VALIDATORS}
        try:
            first, second = (it.client for it in operators.values())
            with first.judging_afterwards(), second.judging_afterwards(), ThreadPoolExecutor() as threads:
                list(threads.map(Operator.play, operators.values()))
        finally:
            for name in VALIDATORS:
                print(f"--- {name}\n{programs.log(name)}")
        yield operators


@pytest.fixture(params=VALIDATORS)
def operator(story, request):
    return story[request.param]


def test_each_slot_gets_one_block(operator):
    for slot, (first, rival, again) in operator.blocks.items():
        assert first.startswith("0x") and (rival, again) == ("double_block", first), slot


def test_after_a_kill_only_a_signer_with_its_disk_repeats_the_slots_block_and_none_signs_another(story):
    assert story["embedded"].after_restart == [story["embedded"].blocks[KILLED_IN][0], "double_block"]
    assert story["apart"].after_restart == ["barred", "barred"]


def test_a_client_is_given_the_signers_vote_and_no_other(operator):
    assert operator.votes
    for duty, (rival, same) in operator.votes.items():
        assert rival == "double_vote" and same.startswith("0x"), duty


def test_a_clients_copy_of_a_vote_breaks_no_batch_and_goes_to_the_beacon_node_only_if_there_is_none(operator):
    # Only a signer that is back on its own disk within the slot of the kill may vote in the next, and so seal the one after.
    has_resumed = any((KILLED_IN + 1, it) in operator.beacon_node.handed for it in operator.validators)
    assert not (has_resumed and operator.name == "apart")
    for (slot, validator), in_batch in operator.in_batch.items():
        [committee] = [it for (at, _), it in operator.chain.committees(slot // 2).items() if at == slot and validator in it]
        # Otherwise an earlier life could have sealed the first slot of the next epoch.
        assert in_batch == (len(set(committee) & set(operator.validators)) > 1 and (has_resumed or slot != BACK_IN)), (slot, validator)
        assert ((slot, validator) in operator.beacon_node.handed) == (not in_batch), (slot, validator)
    assert set(operator.in_batch.values()) == {True, False}


def test_a_key_that_no_client_uses_is_warned_of(operator):
    [left_out] = LEFT_OUT & set(operator.validators)
    assert "sealcast_signer_keys_without_client 1\n" in operator.last_metrics
    warning = [line for line in operator.last_log.splitlines() if "no validator client uses these keys" in line][-1]
    assert KEYS[left_out] in warning


@pytest.mark.parametrize("slot", [2 * FORK_EPOCH - 1, 2 * FORK_EPOCH])
def test_the_other_duties_are_signed_under_the_fork_of_their_slot(operator, slot):
    at, head = {"slot": str(slot)}, {"beacon_block_root": root("head")}
    proof = {"aggregator_index": "3", "selection_proof": SOME_SIGNATURE}
    sums = {"signature": SOME_SIGNATURE, "aggregation_bits": "0x" + "a7" * 16}
    aggregate = sums | {"data": operator.chain.value(slot, root("head")), "committee_bits": "0x02" + "00" * 7}
    for kind, fields in {
        "RANDAO_REVEAL": {"randao_reveal": {"epoch": str(slot // 2)}},
        "AGGREGATION_SLOT": {"aggregation_slot": at},
        "AGGREGATE_AND_PROOF_V2": {"aggregate_and_proof": proof | {"aggregate": aggregate}},
        "AGGREGATE_AND_PROOF": {"aggregate_and_proof": proof | {"aggregate": aggregate}},
        "SYNC_COMMITTEE_MESSAGE": {"sync_committee_message": at | head},
        "SYNC_COMMITTEE_SELECTION_PROOF": {"sync_aggregator_selection_data": at | {"subcommittee_index": "2"}},
        "SYNC_COMMITTEE_CONTRIBUTION_AND_PROOF": {"contribution_and_proof": proof | {"contribution": at | head | sums | {"subcommittee_index": "2"}}},
    }.items():
        assert operator.client.sign(operator.validators[0], slot, kind, **fields).startswith("0x"), kind


def test_an_exit_is_signed_only_where_that_is_switched_on(story):
    client, message = story["apart"].client, {"epoch": "11", "validator_index": "6"}
    request = client.request("VOLUNTARY_EXIT", voluntary_exit=message)
    # This chain lists no Capella, so an exit has the version of its genesis.
    signed = from_json(spec.VoluntaryExit, message), spec.DOMAIN_VOLUNTARY_EXIT, "0x00000009", client.chain.genesis_root
    client.verify(6, client.ask(6, request), *signed)
    refusal = story["embedded"].client.ask(0, request)
    assert refusal.status_code == 403 and "--sign-exits" in refusal.text


def test_a_bad_request_is_refused_with_its_fault(story):
    client = story["embedded"].client
    good = client.request("RANDAO_REVEAL", randao_reveal={"epoch": "7"})
    fork_info = lambda **changes: {"fork_info": good["fork_info"] | changes}
    stale = {"previous_version": ELECTRA, "current_version": ELECTRA, "epoch": "0"}
    for change, words in [
        ({"signingRoot": root("a block in disguise")}, "`signingRoot` is not the message's"),
        ({"signing_root": root("a block in disguise")}, "`signing_root` is not the message's"),
        ({"type": "DEPOSIT"}, "is not signed here; these are"),
        ({"type": "BLOCK_V2"}, "`beacon_block.block_header.slot` is missing"),
        ({"randao_reveal": {"epoch": "seven"}}, "`randao_reveal.epoch` is wrong"),
        (fork_info(genesis_validators_root=root("another chain")), "settings of one chain"),
        (fork_info(fork=stale), f"has version {ELECTRA} in epoch 7"),
        ({"padding": "x" * 70_000}, "is over 65536 bytes"),
    ]:
        reply = client.ask(0, good | change)
        assert reply.status_code == 400 and words in reply.json()["message"], reply.text
    assert client.ask(0, good, Origin="https://example.org").status_code == 403
    assert client.ask(6, good).status_code == 404
    bare = client.post(SIGN.format(identifier=KEYS[0]), good, headers={"Accept": "text/plain"}).text
    for accepted in ["application/json", "*/*", "text/html, Application/JSON;q=0.9"]:
        assert client.ask(0, good, Accept=accepted).json() == {"signature": bare}


def test_the_document_is_valid_and_describes_the_other_routes(operator):
    validate(DOCUMENT)
    for path in DOCUMENT["paths"].keys() - {SIGN}:
        reply = operator.client.get(path, headers={"Accept": "application/json"})
        check(reply.json(), DOCUMENT["paths"][path]["get"]["responses"][str(reply.status_code)]["content"]["application/json"]["schema"])
    assert operator.client.get("/api/v1/eth2/publicKeys").json() == [KEYS[it] for it in operator.validators]


def test_a_signer_without_the_api_warns_at_its_start_and_none_serves_it_to_other_machines(story):
    programs = story["apart"].programs
    command = [SEALCAST, "signer", "--interop-keys", "0", "--data-dir", "lone", "--node", f"http://127.0.0.1:{free_ports(1)[0]}"]
    refused = subprocess.run([*command, "--signing-api", "0.0.0.0:9001"], cwd=programs.folder, capture_output=True, text=True)
    assert refused.returncode == 2 and "give 127.0.0.1:9001" in refused.stderr
    programs.start("lone", *command)
    wait_for("the warning", lambda: "will propose no blocks" in programs.log("lone"))
    assert "will propose no blocks" not in programs.log("apart")
