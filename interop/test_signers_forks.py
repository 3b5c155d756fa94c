"""A remote signer with two nodes, of which only the spare's beacon node has the chain's schedule of forks."""

import pytest
from eth_consensus_specs.utils import bls
from faulty_beacon_nodes import SECONDS, Rig
from made_up_chain import FULU, root
from network import free_ports
from oracle import from_json, public_key, spec


@pytest.fixture
def rig(tmp_path):
    with Rig(tmp_path, free_ports(4)) as rig:
        yield rig


def assert_votes_under_the_new_fork(rig, old_blocks, fork_epoch, slots, branch, flags=()):
    first, spare = rig.beacon_nodes(branch, "main")
    first.empty = set(range(99)) - old_blocks
    spare.forks = {"FULU_FORK_EPOCH": fork_epoch, "FULU_FORK_VERSION": FULU}
    rig.network(first, "ab")
    rig.signer(rig.node(first, keys=None), rig.node(spare, name="b", keys=None), flags=flags)
    rig.assert_all_voted(spare, slots)
    domain = spec.compute_domain(spec.DOMAIN_BEACON_ATTESTER, spec.Version(FULU), spec.Root(root()))
    for slot in slots:
        vote = spare.votes(slot)[0]
        signed = spec.compute_signing_root(from_json(spec.AttestationData, vote["data"]), domain)
        assert bls.Verify(public_key(int(vote["attester_index"])), signed, bytes.fromhex(vote["signature"][2:])), slot


def test_511_a_spare_nodes_head_is_signed_under_that_nodes_fork(rig):
    assert_votes_under_the_new_fork(rig, set(range(8)), 2, range(8, 10), "main")


def test_511_a_batch_that_was_sealed_under_the_other_fork_goes_as_singles(rig):
    assert_votes_under_the_new_fork(rig, set(range(8)), 2, range(8, 9), "main", ["--batches"])


def test_511_a_rare_block_under_the_old_rules_does_not_bring_the_first_node_back(rig):
    rig.genesis -= 20 * SECONDS
    assert_votes_under_the_new_fork(rig, {0, 1, 2, 3, 26}, 1, range(28, 30), "old rules")
