"""A signer does a proposer's work under Gloas. That fork's specs draw the messages, and verify the signatures."""

import json
import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from eth_consensus_specs.debug.random_value import RandomizationMode, get_random_ssz_object
from eth_consensus_specs.gloas import mainnet as gloas
from eth_consensus_specs.utils import bls
from faulty_beacon_nodes import EPOCH, Rig
from made_up_chain import ELECTRA, root
from network import free_ports, wait_for
from oracle import public_key
from test_gloas import GLOAS
from test_signing_api import Client

# Preferences are signed before their fork begins, and nothing else here depends on the time.
FORK_EPOCH = 1000
SLOT = FORK_EPOCH * EPOCH
FORK = {"previous_version": ELECTRA, "current_version": GLOAS, "epoch": str(FORK_EPOCH)}


class BuilderRequestAuth(gloas.Container):
    data: gloas.ByteList[4096]
    slot: gloas.Slot


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with Rig(tmp_path_factory.mktemp("gloas"), free_ports(3)) as rig:
        [beacon_node], port = rig.beacon_nodes("main"), rig.ports.pop()
        beacon_node.forks = {"GLOAS_FORK_EPOCH": FORK_EPOCH, "GLOAS_FORK_VERSION": GLOAS}
        rig.node(beacon_node, more=["--signing-api", f"127.0.0.1:{port}"])
        client = Client(port, None)
        wait_for("the keys", lambda: client.get("/api/v1/eth2/publicKeys").json())
        yield client


def to_json(value):
    if hasattr(value, "fields"):
        return {name: to_json(getattr(value, name)) for name in value.fields()}
    if isinstance(value, int):
        return bool(value) if isinstance(value, gloas.Boolean) else str(int(value))
    if isinstance(value, (bytes, gloas.Transaction, gloas.BlockAccessList)):
        return "0x" + value.encode_bytes().hex()
    return [to_json(item) for item in value]


def drawn(kind, seed):
    return get_random_ssz_object(random.Random(seed), kind, 700, 23, RandomizationMode.mode_random, chaos=False)


def request(name, data):
    fork_info = {"fork": FORK, "genesis_validators_root": root()}
    return {"type": name.upper(), "fork_info": fork_info, name: {"version": "GLOAS", "data": data}}


def envelope(seed):
    message = drawn(gloas.ExecutionPayloadEnvelope, seed)
    message.payload.slot_number = SLOT
    return message


def assert_signs(reply, message, domain):
    assert reply.ok, reply.text
    signature = bytes.fromhex(reply.json()["signature"][2:])
    assert bls.Verify(public_key(0), gloas.compute_signing_root(message, domain), signature)


@pytest.mark.parametrize("seed", range(3))
def test_the_specs_verify_a_payload_a_vote_on_one_and_preferences(client, seed):
    vote, preferences = drawn(gloas.PayloadAttestationData, seed), drawn(gloas.ProposerPreferences, seed)
    vote.slot = preferences.proposal_slot = SLOT
    for name, message, kind in [
        ("execution_payload_envelope", envelope(seed), gloas.DOMAIN_BEACON_BUILDER),
        ("payload_attestation_message", vote, gloas.DOMAIN_PTC_ATTESTER),
        ("proposer_preferences", preferences, gloas.DOMAIN_PROPOSER_PREFERENCES),
    ]:
        domain = gloas.compute_domain(kind, gloas.Version(GLOAS), gloas.Root(root()))
        assert_signs(client.ask(0, request(name, to_json(message))), message, domain)


def test_a_request_to_a_builder_is_signed_under_genesis_and_needs_no_fork(client):
    message = BuilderRequestAuth(data=b"builder.example", slot=SLOT)
    body = request("builder_request_auth", to_json(message))
    del body["fork_info"]
    domain = gloas.compute_domain(gloas.DomainType("0x0B000001"), gloas.Version("0x00000009"))
    assert_signs(client.ask(0, body), message, domain)


def test_the_largest_payloads_are_signed_side_by_side_and_a_longer_body_is_told_why_not(client):
    def with_transactions(count):
        body = request("execution_payload_envelope", to_json(envelope(0)))
        body["execution_payload_envelope"]["data"]["payload"]["transactions"] = ["0x" + "ab" * 1024] * count
        return body

    largest = with_transactions(10 << 10)
    assert len(json.dumps(largest)) > 2 * gloas.config.MAX_PAYLOAD_SIZE
    with ThreadPoolExecutor(4) as threads:
        replies = list(threads.map(lambda _: client.ask(0, largest), range(4)))
    assert len({it.json()["signature"] for it in replies}) == 1
    refusal = client.ask(0, with_transactions(16 << 10))
    assert refusal.status_code == 400 and f"is over {24 << 20} bytes" in refusal.json()["message"]


def test_a_builders_bid_is_not_signed(client):
    bid = to_json(drawn(gloas.ExecutionPayloadBid, 0)) | {"slot": str(SLOT)}
    refusal = client.ask(0, request("execution_payload_bid", bid))
    assert refusal.status_code == 400 and "is not signed here" in refusal.json()["message"]
