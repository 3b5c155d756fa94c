"""Ethereum's Python specs agree with running nodes, under Larchmont's constants and under Ethereum's."""

import time

import pytest

from network import Network
from oracle import Oracle, from_json, list_of, public_key, spec, to_json, to_ssz, value

SINGLES, BATCHES = "/eth/v2/beacon/pool/attestations", "/sealcast/v1/batches"

# preset: validators, committees in a slot, slots in an epoch, the bitlist's limit
PRESETS = {
    "larchmont": (1031, 64, 1, 16384),
    "ethereum": (8200, 2, int(spec.SLOTS_PER_EPOCH), int(spec.MAX_VALIDATORS_PER_COMMITTEE)),
}


@pytest.fixture(scope="module", params=PRESETS)
def running(request, tmp_path_factory):
    preset = request.param
    flags = ["--preset", preset, "--genesis-time", int(time.time()) - 1000]
    with Network(tmp_path_factory.mktemp(preset), PRESETS[preset][0], *flags) as network:
        oracle = Oracle(network.genesis, *PRESETS[preset])
        # Shuffling is slow in Python, so an epoch's is done here, before any test is in a hurry.
        oracle.committee(network.slot() + 1, 0)
        yield network, oracle


def test_committees_and_duties_are_the_same(running):
    network, oracle = running
    node, epoch = network.nodes[0], network.slot() // oracle.slots_per_epoch
    served = node.data("/eth/v1/beacon/states/head/committees", epoch=epoch)
    assert len(served) == oracle.committees * oracle.slots_per_epoch
    for committee in served:
        assert list(map(int, committee["validators"])) == oracle.committee(committee["slot"], committee["index"])

    asked = list(range(0, oracle.validators, 97))
    duties = node.post(f"/eth/v1/validator/duties/attester/{epoch}", list(map(str, asked))).json()["data"]
    for validator, duty in zip(asked, duties, strict=True):
        committee = oracle.committee(duty["slot"], duty["committee_index"])
        assert committee[int(duty["validator_committee_index"])] == validator
        assert int(duty["committee_length"]) == len(committee)
        assert duty["pubkey"] == "0x" + bytes(public_key(validator)).hex()


def test_batches_built_outside_are_served_by_other_nodes_and_verify_outside(running):
    network, oracle = running
    entry, slot = network.nodes[0], network.next_slot()
    data = value(entry, slot)
    assert entry.ssz("/eth/v1/validator/attestation_data", slot=slot, committee_index=0) == data.encode_bytes()
    first, second = oracle.committee(slot, 0), oracle.committee(slot, 1)
    by_json, by_ssz = oracle.batch(data, 0, first[1:6]), oracle.batch(data, 1, second[2:9])
    single, other = oracle.single(data, 0, first[-1]), oracle.single(data, 1, second[0])
    expected = {0: {*first[1:6], first[-1]}, 1: {*second[2:9], second[0]}}

    network.sleep_until(slot + 0.02)
    for path, body in [
        (BATCHES, [to_json(by_json)]),
        (BATCHES, to_ssz([by_ssz])),
        (SINGLES, [to_json(single)]),
        (SINGLES, to_ssz([other])),
    ]:
        reply = entry.post(path, body)
        assert reply.status_code == 200, reply.text

    network.sleep_until(slot + 2 / 3)
    for node in network.nodes[1:]:
        served = [from_json(oracle.CommitteeAggregate, it) for it in node.data(f"/sealcast/v1/aggregates/{slot}")]
        assert {int(it.committee_index): oracle.voters(it) for it in served} == expected
        assert node.ssz(f"/sealcast/v1/aggregates/{slot}") == to_ssz(served)

        query = dict(slot=slot, committee_index=1, attestation_data_root=to_json(spec.Root(data.hash_tree_root())))
        one = from_json(oracle.Attestation, node.data("/eth/v2/validator/aggregate_attestation", **query))
        assert oracle.voters(one) == expected[1]
        assert node.ssz("/eth/v2/validator/aggregate_attestation", **query) == one.encode_bytes()

        [packed] = list_of(oracle.Attestation).decode_bytes(node.ssz(f"/sealcast/v1/attestations/{slot}"))
        assert oracle.voters(packed) == expected[0] | expected[1]
        assert node.data(f"/sealcast/v1/attestations/{slot}") == [to_json(packed)]


def test_each_of_a_batchs_three_signatures_is_checked(running):
    network, oracle = running
    entry, slot = network.nodes[0], network.next_slot()
    data, members = value(entry, slot), oracle.committee(slot, 0)
    good, another = oracle.batch(data, 0, members[:3]), oracle.batch(data, 0, members[3:6])
    false = [to_json(good) | {field: to_json(another)[field]} for field in ("signature", "batch_seal", "batcher_signature")]

    network.sleep_until(slot + 0.02)
    failures = entry.post(BATCHES, false).json()["failures"]
    assert [(it["index"], it["reason"]) for it in failures] == [(index, "bad_signature") for index in range(3)]
    assert entry.data(f"/sealcast/v1/aggregates/{slot}") == []
    assert entry.post(BATCHES, [to_json(good)]).status_code == 200


def test_a_committee_of_larchmonts_full_size_has_the_same_bits_and_roots(tmp_path):
    size, slot = 6250, 100
    # The shuffle takes seconds, so it is done first, and genesis is put where the slot is still to come.
    members = Oracle(dict(genesis_fork_version=bytes(4), genesis_validators_root=bytes(32)), size, 1).committee(slot, 0)
    genesis_time = int(time.time()) - 4 * slot + 15
    with Network(tmp_path, size, "--committees", 1, "--genesis-time", genesis_time) as network:
        oracle, entry = Oracle(network.genesis, size, 1), network.nodes[0]
        voters = [members[position] for position in (0, 255, 256, 2047, 2048, 4100, size - 1)]
        network.sleep_until(slot - 0.99)
        batch = oracle.batch(value(entry, slot), 0, voters)
        network.sleep_until(slot + 0.02)
        assert entry.post(BATCHES, to_ssz([batch])).status_code == 200
        network.sleep_until(slot + 2 / 3)
        [served] = network.builder.data(f"/sealcast/v1/aggregates/{slot}")
        assert oracle.voters(from_json(oracle.CommitteeAggregate, served)) == set(voters)
