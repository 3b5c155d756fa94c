"""Quorums and certificates of real nodes, checked by docs/certificates.md on the specs' SSZ and BLS libraries."""

import json
import subprocess
from hashlib import sha256

import made_up_chain
import pytest
from eth_consensus_specs.utils import bls
from eth_consensus_specs.utils.ssz.ssz_typing import BitList, Container, List, Uint64, Uint128, Union
from network import REPO, SEALCAST, Network, events, free_ports, sealcast, wait_for
from oracle import Oracle, from_json, list_of, public_key, spec, to_json, value
from programs import Programs
from test_beacon_node import start_node

DEPTH = 22
Bits = BitList[1 << DEPTH]
# The total does not fit 64 bits. Validators 9, 10 and 11 are large.
LARGE = 2**63 - 1
STAKES = [1] * 9 + [LARGE] * 3


class Leaf(Container):
    pubkey: spec.BLSPubkey
    stake: Uint64


class Member(Container):
    index: Uint64
    pubkey: spec.BLSPubkey
    stake: Uint64


class Proof(Container):
    domain: spec.Root
    aggregate_pubkey: spec.BLSPubkey
    on_duty_root: spec.Root
    members: List[Member, 1 << DEPTH]
    hashes: List[spec.Root, 1 << DEPTH]


class Certificate(Container):
    data: spec.AttestationData
    signers: Bits
    signature: spec.BLSSignature
    stake: Uint128
    total_stake: Uint128
    proof: Union[None, Proof]


class ValidatorSet(Container):
    """With the roots of its last two fields, which gives the same root."""

    slot: Uint64
    domain: spec.Root
    total_stake: Uint128
    aggregate_pubkey: spec.BLSPubkey
    on_duty: spec.Root
    members: spec.Root


def members_root(members, sibling):
    level = {int(it.index): Leaf(pubkey=it.pubkey, stake=it.stake).hash_tree_root() for it in members}
    for height in range(DEPTH):
        parents = sorted({at // 2 for at in level})
        children = {at: [bytes(level.get(2 * at + side) or sibling(height)) for side in (0, 1)] for at in parents}
        level = {at: sha256(b"".join(pair)).digest() for at, pair in children.items()}
    return level.get(0) or sibling(DEPTH)


def empty(height):
    return sha256(2 * empty(height - 1)).digest() if height else bytes(32)


def true_root(slot, domain, stakes):
    members = [Member(index=index, pubkey=public_key(index), stake=stake) for index, stake in stakes.items()]
    return ValidatorSet(
        slot=slot,
        domain=domain,
        total_stake=sum(stakes.values()),
        aggregate_pubkey=bls.AggregatePKs([it.pubkey for it in members]),
        on_duty=Bits(*(it in stakes for it in range(max(stakes) + 1))).hash_tree_root(),
        members=members_root(members, empty),
    ).hash_tree_root()


def verified_signers(certificate, root):
    """It uses nothing but its arguments."""
    proof, signers = certificate.proof.value(), [at for at, bit in enumerate(certificate.signers) if bit]
    listed, hashes = [int(it.index) for it in proof.members], iter(list(proof.hashes))
    committed = ValidatorSet(
        slot=certificate.data.slot,
        domain=proof.domain,
        total_stake=certificate.total_stake,
        aggregate_pubkey=proof.aggregate_pubkey,
        on_duty=proof.on_duty_root,
        members=members_root(proof.members, lambda _: next(hashes)),
    )
    assert committed.hash_tree_root() == root and not list(hashes) and listed == sorted(set(listed))
    stake, keys = sum(int(it.stake) for it in proof.members), [it.pubkey for it in proof.members]
    if listed != signers:
        on_duty = Bits(*(bit or at in listed for at, bit in enumerate(certificate.signers)))
        assert on_duty.hash_tree_root() == proof.on_duty_root and not set(listed) & set(signers)
        stake = int(certificate.total_stake) - stake
        keys = [proof.aggregate_pubkey, *(bls.G1_to_bytes48(bls.neg(bls.bytes48_to_G1(key))) for key in keys)]
    message = spec.compute_signing_root(certificate.data, proof.domain)
    assert stake == int(certificate.stake) and bls.FastAggregateVerify(keys, message, certificate.signature)
    return signers


def certificates(node, slot):
    return list_of(Certificate).decode_bytes(node.ssz(f"/sealcast/v1/certificates/{slot}", proofs="true"))


def quorums(node, **headers):
    reply = node.get("/sealcast/v1/events", params={"topics": "quorum"}, headers=headers, stream=True)
    return (body for name, body in events(reply) if name)


@pytest.fixture(scope="module")
def story(tmp_path_factory):
    """In the first slot most validators vote, with almost no stake. In the second, the large ones outweigh them
    on a rival value. In the third, all vote."""
    network = Network(tmp_path_factory.mktemp("stake"), 12, "--committees", 3, "--slot-ms", 2000, operators=1)
    network.file.write_text(network.file.read_text().replace("[registry]", f"[registry]\nstake = [[9, 3, {LARGE}]]"))
    with network:
        node, oracle, first = network.nodes[0], Oracle(network.genesis, 12, 3), network.next_slot()
        builder = subprocess.Popen([REPO / "examples" / "builder.py", node.url, "1"], stdout=subprocess.PIPE, text=True)
        for slot, (ours, rivals) in enumerate([(range(9), []), (range(9), [9, 10, 11]), (range(12), [])], first):
            network.sleep_until(slot - 0.5)
            data = value(node, slot)
            committee = {member: index for index in range(3) for member in oracle.committee(slot, index)}
            votes = [(data, it) for it in ours] + [(oracle.rival(data), it) for it in rivals]
            singles = [to_json(oracle.single(data, committee[it], it)) for data, it in votes]
            network.sleep_until(slot + 0.02)
            assert node.post("/eth/v2/beacon/pool/attestations", singles).status_code == 200
        yield network, oracle, first, builder.communicate(timeout=30)[0]


def test_the_example_builder_goes_by_stake_and_not_by_votes(story):
    network, oracle, first, printed = story
    head = to_json(oracle.rival(value(network.nodes[0], first + 1)))["beacon_block_root"][:10]
    assert printed == f"slot {first + 1}: {3 * LARGE} of {sum(STAKES)} stake for {head}, 3 votes in one attestation\n"


def test_another_library_agrees_with_roots_and_certificates(story):
    network, oracle, first, _ = story
    node = network.nodes[0]
    domain = spec.compute_domain(spec.DOMAIN_BEACON_ATTESTER, oracle.fork_version, oracle.genesis_root)
    small = list(range(9))
    for slot, expected in enumerate([[small], [[9, 10, 11], small], [list(range(12))]], first):
        root = true_root(slot, domain, dict(enumerate(STAKES)))
        assert node.data(f"/sealcast/v1/validator_sets/{slot}")["root"] == "0x" + root.hex()
        assert [verified_signers(it, root) for it in certificates(node, slot)] == expected
        for as_json, as_ssz in zip(node.data(f"/sealcast/v1/certificates/{slot}"), certificates(node, slot), strict=True):
            assert as_json == {name: to_json(getattr(as_ssz, name)) for name in as_ssz.fields() if name != "proof"}


def test_our_verifier_passes_only_a_true_quorum_under_its_own_root(story, tmp_path):
    network, _, first, _ = story
    node, file = network.nodes[0], tmp_path / "certificates.json"

    def exit_code(slot, root_of, **forged):
        [best, *others] = node.data(f"/sealcast/v1/certificates/{slot}", proofs="true")
        file.write_text(json.dumps({"data": [best | forged, *others]}), encoding="utf-16")
        root = node.data(f"/sealcast/v1/validator_sets/{root_of}")["root"]
        return subprocess.run([SEALCAST, "certificate", "verify", file, "--root", root], check=False).returncode

    assert [exit_code(slot, slot) for slot in range(first, first + 3)] == [1, 0, 0]
    assert [exit_code(first + 1, first + 2), exit_code(first, first, total_stake="9")] == [1, 1]
    assert exit_code(first, first, signers="all") == 2


def balance(validator, epoch):
    return (32 + 100 * validator + epoch) * 10**9


class BeaconNode(made_up_chain.BeaconNode):
    """Balances change in every epoch, and with the reorg in slot 3.

    It does not keep the state of slot 6, nor at first that of slot 8."""

    def reply(self, path, query, request):
        head_slot = max(0, int(self.head()[0]))
        match path:
            case ["beacon", "states", state, "validators"]:
                if state == "6" or (state == "8" and self.chain.now() < 9):
                    return None
                reply = super().reply(["beacon", "states", "head", "validators"], query, request)
                epoch = (head_slot if state == "head" else int(state)) // 2
                old_fork = int(self.chain.now() < 3)
                for it in reply["data"]:
                    it["validator"]["effective_balance"] = str(balance(int(it["index"]), epoch) + old_fork)
                return reply
            case ["beacon", "headers", "head"]:
                message = {"slot": str(head_slot), "parent_root": made_up_chain.root("parent")}
                return {"data": {"root": self.head()[1], "header": {"message": message}}}
        return super().reply(path, query, request)


def test_beside_a_beacon_chain_the_weights_are_the_effective_balances_of_the_slots_own_epoch(tmp_path):
    chain = made_up_chain.Chain()
    with Programs(tmp_path) as programs, BeaconNode(chain) as beacon_node:
        file, peer = tmp_path / "network.toml", sealcast("identity", "new", tmp_path / "a.key")
        sealcast("network", "new", file, "--beacon-node", beacon_node.url)
        address = f"/ip4/127.0.0.1/udp/{free_ports(1)[0]}"
        sealcast("network", "add-node", file, "--before-start", "--peer-id", peer, "--address", address)
        flags = ["--identity", "a.key", "--beacon-node", beacon_node.url, "--interop-keys", "0-11", "--no-hand-over"]
        node = start_node(programs, "a", *flags)

        def total_stake():
            return node.get("/sealcast/v1/validator_sets/2").json().get("data", {}).get("total_stake")

        wait_for("the balances", total_stake)
        after_reorg = sum(balance(member, 1) for member in chain.committees(1)[2, 0])
        wait_for("those of the reorg", lambda: total_stake() == str(after_reorg))
        chain.sleep_until(5.5)
        told = quorums(node, **{"Last-Event-ID": "5"})
        domain = spec.compute_domain(
            spec.DOMAIN_BEACON_ATTESTER, spec.Version(made_up_chain.ELECTRA), spec.Root(chain.genesis_root)
        )
        # Slots 8 and 9 have no block, so the head's balances are then those of the epoch before.
        for slot in range(6, 10):
            members = [it for index in range(2) for it in chain.committees(slot // 2)[slot, index]]
            stakes, quorum = {member: balance(member, slot // 2) for member in members}, next(told)
            assert (quorum["slot"], quorum["total_stake"]) == (str(slot), str(sum(stakes.values())))
            [certificate] = certificates(node, slot)
            assert certificate.data == from_json(spec.AttestationData, quorum["data"])
            signers = verified_signers(certificate, true_root(slot, domain, stakes))
            assert sum(stakes[it] for it in signers) >= int(quorum["stake"])
