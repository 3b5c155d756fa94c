"""Nodes follow a made-up chain into Gloas. The consensus specs of each fork judge the aggregates that it is handed.

Slots last a second, and an epoch has two. Each of two operators has a beacon node of its own.

| slot | |
| --- | --- |
| 2 | Gloas begins. The network file was made before it was scheduled |
| 3 | has no block, and the head's payload has come: `data.index` is 1 |
| 4 | has no block, and only the first beacon node has the head's payload |
| 5 | has a block again |
"""

from collections import defaultdict

import pytest
from eth_consensus_specs.gloas import mainnet as gloas
from eth_consensus_specs.utils import bls

from made_up_chain import ELECTRA, FIRST_BLOCK_AT, BeaconNode, Chain, root
from network import SEALCAST, free_ports, sealcast
from oracle import from_json, public_key, spec
from programs import Programs
from test_beacon_node import start_node

SLOTS, FORK_SLOT, FULL, SPLIT = 6, 2, 3, 4
GLOAS = "0x07000009"


class GloasChain(Chain):
    def __init__(self):
        super().__init__()
        self.is_scheduled = False
        self.blocks = [(-10, root("genesis"))]
        self.blocks += [(slot + FIRST_BLOCK_AT, root(slot)) for slot in range(SLOTS) if slot not in (FULL, SPLIT)]

    def dependent_root(self, epoch):
        return root("shuffling", epoch)

    def committees(self, epoch):
        """Each has two validators of each operator."""
        return {(2 * epoch, 0): [0, 4, 5, 1], (2 * epoch + 1, 0): [6, 2, 3, 7]}

    def voters(self, signed, fork):
        """The slot, payload status and voters of a `SignedAggregateAndProof`, which must be valid in its fork."""
        slot = int(signed["message"]["aggregate"]["data"]["slot"])
        name, version, rules = ("gloas", GLOAS, gloas) if slot >= FORK_SLOT else ("electra", ELECTRA, spec)
        signed = from_json(rules.SignedAggregateAndProof, signed)
        message, aggregate = signed.message, signed.message.aggregate
        members = self.committees(slot // 2)[slot, 0]
        voters = [member for member, bit in zip(members, aggregate.aggregation_bits, strict=True) if bit]
        for validators, container, kind, signature in [
            ([int(message.aggregator_index)], message, rules.DOMAIN_AGGREGATE_AND_PROOF, signed.signature),
            (voters, aggregate.data, rules.DOMAIN_BEACON_ATTESTER, aggregate.signature),
        ]:
            domain = rules.compute_domain(kind, rules.Version(version), rules.Root(self.genesis_root))
            assert bls.FastAggregateVerify(list(map(public_key, validators)), rules.compute_signing_root(container, domain), signature)
        assert fork == name
        return slot, int(aggregate.data.index), voters


class GloasNode(BeaconNode):
    def __init__(self, chain, full_in):
        super().__init__(chain)
        self.full_in, self.handed_at = full_in, []

    def reply(self, path, query, request):
        reply = super().reply(path, query, request)
        if path == ["config", "spec"]:
            names = ["ATTESTATION_DUE_BPS", "AGGREGATE_DUE_BPS", "ATTESTATION_DUE_BPS_GLOAS", "AGGREGATE_DUE_BPS_GLOAS"]
            reply["data"] |= {name: str(int(getattr(gloas.config, name))) for name in names}
            reply["data"] |= {"GLOAS_FORK_EPOCH": str(FORK_SLOT // 2 if self.chain.is_scheduled else 2**64 - 1), "GLOAS_FORK_VERSION": GLOAS}
        elif path == ["validator", "attestation_data"] and int(query["slot"]) in self.full_in:
            reply["data"]["index"] = "1"
        elif path == ["validator", "aggregate_and_proofs"]:
            self.handed_at.append(self.chain.now())
        return reply


@pytest.fixture(scope="module")
def story(tmp_path_factory):
    """Validators 0 to 3 are in one node's signer, and 4 to 7 in a signer apart from the other node."""
    with Programs(tmp_path_factory.mktemp("gloas")) as programs:
        chain, file = GloasChain(), programs.folder / "network.toml"
        first, second = beacon_nodes = [programs.enter_context(GloasNode(chain, it)) for it in ({FULL, SPLIT}, {FULL})]
        sealcast("network", "new", file, "--beacon-node", first.url)
        chain.is_scheduled = True
        for name, port, validators in zip("ab", free_ports(2), ["0-3", "4-7"]):
            entry = ["--peer-id", sealcast("identity", "new", programs.folder / f"{name}.key"), "--validators", validators]
            sealcast("network", "add-node", file, *entry, "--address", f"/ip4/127.0.0.1/udp/{port}", "--before-start")
        nodes = [
            start_node(programs, "a", "--identity", "a.key", "--beacon-node", first.url, "--interop-keys", "0-3"),
            start_node(programs, "b", "--identity", "b.key", "--beacon-node", second.url),
        ]
        programs.start("signer", SEALCAST, "signer", "--node", nodes[1].url, "--interop-keys", "4-7")
        chain.sleep_until(SLOTS)
        for name in ["a", "b", "signer"]:
            print(f"--- {name}\n{programs.log(name)}")
        yield chain, beacon_nodes, nodes


def test_each_beacon_node_is_handed_every_vote_with_its_payload_status(story):
    chain, beacon_nodes, _ = story
    expected = {(slot, int(slot == FULL)): set(chain.committees(slot // 2)[slot, 0]) for slot in range(SLOTS)}
    expected |= {(SPLIT, 1): {0, 1}, (SPLIT, 0): {4, 5}}
    for beacon_node in beacon_nodes:
        handed = defaultdict(set)
        for slot, status, voters in (chain.voters(*it) for it in beacon_node.aggregates):
            handed[slot, status].update(voters)
        assert {key: voters for key, voters in handed.items() if key[0] < SLOTS} == expected


def test_aggregates_are_due_at_two_thirds_before_the_fork_and_at_half_after_it(story):
    _, beacon_nodes, nodes = story
    for beacon_node in beacon_nodes:
        earliest = lambda slots: min(at % 1 for at in beacon_node.handed_at if int(at) in slots)
        assert 0.5 <= earliest(range(FORK_SLOT, SLOTS)) < 2 / 3 - 0.001 <= earliest(range(FORK_SLOT))
    assert nodes[0].data("/sealcast/v1/status")["deadlines_ms"] == [250, 500]


def test_a_payload_status_that_the_fork_does_not_have_is_refused(story):
    chain, _, [node, _] = story
    slot = int(chain.now()) + 1
    chain.sleep_until(slot)
    data = chain.value(slot, root(5)) | {"index": "2"}
    vote = {"committee_index": "0", "attester_index": str(chain.committees(slot // 2)[slot, 0][0]), "data": data, "signature": "0x" + "00" * 96}
    reply = node.http.post(node.url + "/eth/v2/beacon/pool/attestations", json=[vote], headers={"Eth-Consensus-Version": "gloas"})
    assert reply.status_code == 400 and "data.index is 2; it must be 0, or 1 if" in reply.json()["failures"][0]["message"]
