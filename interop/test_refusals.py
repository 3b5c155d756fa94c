"""A client whose validly signed votes are refused is told why, and how to get them counted."""

import pytest

from network import Network, wait_for
from oracle import Oracle, from_json, to_json, value
from test_consensus_specs import BATCHES, SINGLES


@pytest.fixture(scope="module")
def running(tmp_path_factory):
    folder, flags = tmp_path_factory.mktemp("rows"), ["--committees", 2, "--slot-ms", 3000]
    with Network(folder, 128, *flags, operators=4, protocol="row_size = 2") as network:
        yield network, Oracle(network.genesis, 128, 2)


def prepare(network, oracle):
    """The next slot, its value, and its first committee's members by home."""
    entry, slot = network.nodes[0], network.next_slot()
    homes = {}
    for it in entry.data("/sealcast/v1/homes", id=oracle.committee(slot, 0)):
        homes.setdefault(it["home"], []).append(int(it["validator_index"]))
    assert len(homes) == 2
    return entry, slot, value(entry, slot), list(homes.values())


def counted(network, oracle, slot):
    network.sleep_until(slot + 2 / 3)
    [aggregate] = network.builder.data(f"/sealcast/v1/aggregates/{slot}")
    return oracle.voters(from_json(oracle.CommitteeAggregate, aggregate))


def send_again_as_singles(entry, oracle, data, failure):
    singles = [to_json(oracle.single(data, 0, int(member))) for group in failure["resend"] for member in group]
    assert entry.post(SINGLES, singles).status_code == 200


def test_a_batch_that_spans_homes_comes_back_sorted_by_home(running):
    network, oracle = running
    entry, slot, data, (here, there) = prepare(network, oracle)
    batches = [oracle.batch(data, 0, here[2:4]), oracle.batch(data, 0, here[:2] + there[:3])]
    network.sleep_until(slot + 0.02)
    [failure] = entry.post(BATCHES, list(map(to_json, batches))).json()["failures"]
    assert (failure["index"], failure["reason"]) == (1, "spans_homes")
    assert {frozenset(map(int, group)) for group in failure["resend"]} == {frozenset(here[:2]), frozenset(there[:3])}
    send_again_as_singles(entry, oracle, data, failure)
    assert counted(network, oracle, slot) == {*here[:4], *there[:3]}


def test_a_batch_that_overlaps_names_the_members_still_to_send(running):
    network, oracle = running
    entry, slot, data, (here, _) = prepare(network, oracle)
    first, crossing = oracle.batch(data, 0, here[:3]), oracle.batch(data, 0, here[2:5])
    network.sleep_until(slot + 0.02)
    assert entry.post(BATCHES, [to_json(first)]).status_code == 200
    [failure] = entry.post(BATCHES, [to_json(crossing)]).json()["failures"]
    assert failure["reason"] == "overlap"
    assert sorted(failure["resend"]) == sorted([str(member)] for member in here[3:5])
    send_again_as_singles(entry, oracle, data, failure)
    assert counted(network, oracle, slot) == set(here[:5])


def test_a_vote_is_taken_until_its_slot_ends_and_then_refused(running):
    network, oracle = running
    entry, slot, data, (here, _) = prepare(network, oracle)
    in_time, late = (to_json(oracle.single(data, 0, member)) for member in here[:2])
    network.sleep_until(slot + 0.7)
    assert entry.post(SINGLES, [in_time]).status_code == 200
    network.sleep_until(slot + 1.001)
    [failure] = entry.post(SINGLES, [late]).json()["failures"]
    assert failure["reason"] == "slot_over" and f"slot {slot} has ended" in failure["message"]
    assert counted(network, oracle, slot) == {here[0]}


def test_a_vote_for_a_value_that_the_chain_does_not_know_is_refused(running):
    network, oracle = running
    entry, slot, data, (here, _) = prepare(network, oracle)
    invented = data.copy()
    invented.beacon_block_root = b"\x01" * 32
    votes = [to_json(oracle.single(invented, 0, here[0])), to_json(oracle.single(data, 0, here[1]))]
    network.sleep_until(slot + 0.02)
    [failure] = entry.post(SINGLES, votes).json()["failures"]
    assert (failure["index"], failure["reason"]) == (0, "unknown_value")
    assert counted(network, oracle, slot) == {here[1]}


def test_a_double_vote_is_served_as_evidence_that_verifies(running):
    network, oracle = running
    entry, slot, data, (here, _) = prepare(network, oracle)
    votes = [to_json(oracle.single(it, 0, here[0])) for it in (data, oracle.rival(data))]
    network.sleep_until(slot + 0.02)
    for vote in votes:
        entry.post(SINGLES, [vote])
    [evidence] = wait_for(
        "evidence", lambda: [it for it in entry.data("/sealcast/v1/evidence") if it["kind"] == "double_vote"], seconds=5
    )
    assert evidence["validators"] == [str(here[0])]
    first, second = (from_json(oracle.CommitteeAggregate, evidence[side]) for side in ("first", "second"))
    assert oracle.voters(first) == oracle.voters(second) == {here[0]} and first.data != second.data
