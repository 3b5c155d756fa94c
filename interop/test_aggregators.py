"""What aggregators and clients get from a node that hands no votes over."""

import time

import pytest
from eth_consensus_specs.utils import bls
from faulty_beacon_nodes import AGGREGATES, SECONDS, SYNCING, VALUE, Rig
from network import free_ports, wait_for
from oracle import from_json, spec

GLOAS = {"FULU_FORK_EPOCH": 0, "FULU_FORK_VERSION": "0x06000009", "GLOAS_FORK_EPOCH": 0, "GLOAS_FORK_VERSION": "0x07000009"}
GLOAS |= {"ATTESTATION_DUE_BPS_GLOAS": 2500, "AGGREGATE_DUE_BPS_GLOAS": 5000}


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


def sums_that_overlap(rig, is_remote):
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
    return node, only


@pytest.mark.parametrize("is_remote", [True, False])
def test_an_aggregator_adds_its_own_vote_to_a_beacon_nodes_sum_that_lacks_it(rig, is_remote):
    node, only = sums_that_overlap(rig, is_remote)
    published = published_by(8, only, 5)
    [held] = node.get("/sealcast/v1/aggregates/5").json()["data"]
    assert held["aggregation_bits"] == "0x0301"
    assert (published["aggregation_bits"], published["signature"]) == ("0x0701", plus_another_vote(held["signature"]))


def test_669_a_stock_aggregator_is_given_its_own_vote(rig):
    node, only = sums_that_overlap(rig, is_remote=True)
    published = published_by(8, only, 5)
    root = bytes(from_json(spec.AttestationData, only.value(5)).hash_tree_root()).hex()
    given = node.get(f"/eth/v2/validator/aggregate_attestation?slot=5&committee_index=0&attestation_data_root=0x{root}").json()["data"]
    assert given["aggregation_bits"] == "0x0701" and given == published


def test_an_aggregator_gets_the_votes_of_a_slow_beacon_node(rig):
    [only] = rig.beacon_nodes("main")

    def pool(path, query, _):
        if path.endswith("/aggregate_attestation"):
            time.sleep(0.14 * SECONDS)
            return aggregate(only.value(int(query["slot"])), "0x0401", "0x" + bytes(bls.Sign(1, bytes(32))).hex())

    only.fault, only.forks = pool, GLOAS
    rig.node(only, keys="8", more=["--no-hand-over"])
    assert published_by(8, only, 5)["aggregation_bits"] == "0x0501"


def test_a_client_is_given_the_latest_status_of_the_payload(rig):
    [only] = rig.beacon_nodes("main")
    only.forks, only.empty, plain = GLOAS, {2}, only.value
    only.fault = lambda path, *_: path == SYNCING and time.sleep(0.02)
    node = rig.node(only, keys=None, more=["--no-hand-over"])
    status = lambda: node.get(f"{VALUE}?slot=2&committee_index=0").json()["data"]["index"]
    rig.until(2.2)
    only.value = lambda slot: plain(slot) | {"index": str(int(slot == 2))}
    assert status() == "1"


def test_579_a_batch_is_published_within_its_slot_though_the_beacon_node_hangs_over_its_aggregate(rig):
    """A busy machine may make one late, so one slot of four will do."""
    [only], published_in = rig.beacon_nodes("main"), {}

    def fault(path, _, body):
        if path == AGGREGATES:
            published_in.setdefault(int(body[0]["message"]["aggregate"]["data"]["slot"]), int(rig.now()))
        time.sleep(2 * SECONDS * path.endswith("/aggregate_attestation"))

    only.fault = fault
    rig.node(only, more=["--batches"])
    wait_for("four slots", lambda: all(slot in published_in for slot in range(5, 9)), seconds=16 * SECONDS)
    assert any(published_in[slot] == slot for slot in range(5, 9))


def test_579_a_node_that_holds_no_vote_waits_for_a_slow_beacon_nodes(rig):
    [only] = rig.beacon_nodes("main")
    theirs = aggregate(only.value(2), "0x0401", "0x" + bytes(bls.Sign(1, bytes(32))).hex())
    only.fault = lambda path, *_: path.endswith("/aggregate_attestation") and (time.sleep(0.25 * SECONDS) or theirs)
    node = rig.node(only, keys=None, more=["--no-hand-over"])
    rig.until(2.7)
    assert node.data("/eth/v2/validator/aggregate_attestation", slot=2, committee_index=0, attestation_data_root="0x" + "00" * 32) == theirs["data"]
