"""What aggregators and clients get from a node that hands no votes over."""

import time

import pytest
from eth_consensus_specs.utils import bls
from faulty_beacon_nodes import SECONDS, Rig
from network import free_ports, wait_for


@pytest.fixture
def rig(tmp_path):
    with Rig(tmp_path, free_ports(4)) as rig:
        yield rig


def plus_another_vote(signature):
    """The made-up chain checks no signature, so any point will do for an outsider's vote."""
    return "0x" + bytes(bls.Aggregate([bytes.fromhex(signature[2:]), bls.Sign(1, bytes(32))])).hex()


def aggregate(value, bits, signature):
    fields = {"aggregation_bits": bits, "data": value, "signature": signature, "committee_bits": "0x01" + "00" * 7}
    return {"version": "electra", "data": fields}


def published_by(validator, beacon_node, slot):
    def look():
        return [it["aggregate"] for it in beacon_node.aggregates if (it["aggregator_index"], it["aggregate"]["data"]["slot"]) == (str(validator), str(slot))]

    return wait_for("its aggregate", look, seconds=(slot + 5) * SECONDS)[0]


@pytest.mark.parametrize("is_remote", [True, False])
def test_an_aggregator_adds_its_own_vote_to_a_beacon_nodes_sum_that_lacks_it(rig, is_remote):
    """Of validators 8, 9 and 10, the node has the first two, and the beacon node the last two."""
    [only] = rig.beacon_nodes("main")

    def pool(path, query, _):
        if path.endswith("/aggregate_attestation") and query["slot"] == "5":
            return aggregate(only.value(5), "0x0601", plus_another_vote(only.votes(5)[0]["signature"]))

    only.fault = pool
    rig.network(only, "ab")
    node = rig.node(only, keys=None if is_remote else "8", more=["--no-hand-over"])
    rig.node(only, name="b", keys="9")
    if is_remote:
        rig.signer(node, keys="8")
    published = published_by(8, only, 5)
    [held] = node.get("/sealcast/v1/aggregates/5").json()["data"]
    assert held["aggregation_bits"] == "0x0301"
    assert (published["aggregation_bits"], published["signature"]) == ("0x0701", plus_another_vote(held["signature"]))
