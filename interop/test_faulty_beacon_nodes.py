"""A spare never overrides a followed beacon node that is well, and a node does no worse than a stock client would.

Each story has a chain of its own, from faulty_beacon_nodes.py. They mostly wait, so they run side by side.
Votes are judged from slot 4 on, since a signer that starts after genesis sits out that epoch.
"""

import json
import select
import shutil
import signal
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256
from pathlib import Path
from tempfile import TemporaryDirectory
from types import SimpleNamespace

import pytest
import requests
from eth_consensus_specs.utils import bls

import tap
from faulty_beacon_nodes import AGGREGATES, ALL, EVENTS, KEYS, SECONDS, SINGLES, SYNCING, VALUE, BeaconNode, Rig, key_of, refuse
from made_up_chain import root
from network import SEALCAST, Node, doctor, events, free_ports, sealcast, wait_for
from oracle import from_json, public_key, secret_key, spec

AT_ONCE, STORIES = 12, {}
FEE_RECIPIENTS = "/eth/v1/validator/prepare_beacon_proposer"
REGISTRATIONS = "/eth/v1/validator/register_validator"
COMMITTEES = "/eth/v1/beacon/states/head/committees"
PRODUCE = "/eth/v3/validator/blocks"


def story(tell):
    STORIES[tell.__name__] = tell

    def test(outcomes):
        outcomes[tell.__name__].result()

    return test


@pytest.fixture(scope="module")
def outcomes(request):
    def tell(name):
        with TemporaryDirectory() as folder, Rig(Path(folder), ports) as rig:
            try:
                STORIES[name](rig)
            except Exception as error:
                error.add_note("".join(f"--- {it}\n{rig.log(it)}" for it in rig.started))
                raise

    names = [it.name for it in request.session.items if it.module is request.module]
    ports = free_ports(4 * len(names) + 2)
    with ThreadPoolExecutor(AT_ONCE) as pool:
        yield {name: pool.submit(tell, name) for name in names}


def fulu_at(epoch):
    return {"FULU_FORK_EPOCH": epoch, "FULU_FORK_VERSION": "0x06000009"}


def unsigned_vote(beacon_node, slot):
    return {"committee_index": "0", "attester_index": str(beacon_node.members(slot)[0]), "data": beacon_node.value(slot), "signature": "0xc0" + "00" * 95}


def usable(node):
    return [it["usable"] for it in node.data("/sealcast/v1/beacon")["nodes"]]


def votes_for_two_heads(rig, prompt, late, moment):
    """Node a follows `prompt`, and node b `late`, which lacks the block of slot 4. Gives a's bits of that slot, by head."""
    late.empty = {4}
    rig.network(prompt, "ab")
    node = rig.node(prompt, keys="0-3")
    rig.node(late, name="b", keys="4-7")
    rig.until(moment)
    return {it["data"]["beacon_block_root"]: it["aggregation_bits"] for it in node.data("/sealcast/v1/aggregates/4")}


def own_liveness_after_a_reorg(rig, validator):
    """Validators 0 to 7 vote in slot 4. The next block moves their duty to slot 7, and that of 8 to 15 to slot 4."""
    [only] = rig.beacon_nodes("main")
    only.shuffling = lambda epoch: 3 * (epoch == 1 and rig.now() >= 5.1)
    node = rig.node(only)
    rig.until(5.1)
    listed = lambda: node.get("/eth/v1/beacon/states/head/committees?epoch=1").json().get("data", [])
    wait_for("the new committees", lambda: any(it["slot"] == "7" and "0" in it["validators"] for it in listed()))
    # A plain number would be relayed to the beacon node.
    return node.post("/eth/v1/validator/liveness/+1", [str(validator)])


@story
def test_01_after_a_reorg_liveness_does_not_read_a_slots_bits_by_the_new_committees(rig):
    assert own_liveness_after_a_reorg(rig, 8).status_code == 503


@story
def test_01_a_validator_that_voted_before_a_reorg_moved_its_duty_is_still_live(rig):
    reply = own_liveness_after_a_reorg(rig, 0)
    assert reply.status_code == 503 or reply.json()["data"][0]["is_live"], "it has voted, and is called not live"


def members_listed(node, slot):
    reply = node.get(f"/eth/v1/beacon/states/head/committees?slot={slot}")
    return reply.ok and [int(it) for it in reply.json()["data"][0]["validators"]]


@story
def test_90_aggregates_of_an_earlier_life_are_served_only_with_their_own_committees(rig):
    [only] = rig.beacon_nodes("main")
    node = rig.node(only)
    rig.until(5.5)
    before, voters = node.data("/sealcast/v1/aggregates/4"), only.members(4)
    assert before
    for shuffling in (0, 1):
        rig.started["a"].terminate()
        rig.started["a"].wait()
        only.shuffling = lambda epoch: shuffling * (epoch == 1)
        node = rig.node(only, keys=None)
        wait_for("committees", lambda: members_listed(node, int(rig.now())))
        if shuffling == 0:
            wait_for("the kept slot", lambda: node.get("/sealcast/v1/aggregates/4").json().get("data") == before)
    is_served = node.get("/sealcast/v1/aggregates/4").ok
    assert not is_served or members_listed(node, 4) in (voters, False), "it names validators who signed nothing"


@story
def test_90_nothing_is_offered_for_a_block_while_a_reorgs_committees_are_unread_or_once_they_are_dropped(rig):
    [only] = rig.beacon_nodes("main")
    node, asked = rig.node(only), []
    status = lambda: node.get("/sealcast/v1/attestations/4").status_code
    rig.until(5)
    assert status() == 200
    only.fault = lambda path, query, _: path.endswith("/committees") and query["epoch"] == "1" and (asked.append(path) or refuse(503))
    only.shuffling = lambda epoch: int(epoch == 1)
    wait_for("a try to read them", lambda: asked)
    rig.until(int(rig.now()) + 1.6)
    assert status() == 503
    only.fault = lambda *_: None
    wait_for("the new committees", lambda: status() == 404)
    rig.until(13)
    assert status() == 404


@story
def test_91_a_slot_in_which_its_chain_told_it_nothing_is_not_served_as_empty(rig):
    [only] = rig.beacon_nodes("main")
    only.fault = lambda *_: 4.8 <= rig.now() < 7.2 and refuse(503)
    node = rig.node(only)
    status = lambda slot: node.get(f"/sealcast/v1/aggregates/{slot}").status_code
    rig.until(5.8)
    assert status(5) == 503
    rig.until(9.1)
    assert [status(slot) for slot in (4, 5, 6, 8)] == [200, 503, 503, 200]


@story
def test_92_the_committees_of_every_kept_slot_are_listed(rig):
    [only] = rig.beacon_nodes("main")
    node = rig.node(only)
    rig.until(13)
    assert [members_listed(node, slot) for slot in range(3, 13)] == [only.members(slot) for slot in range(3, 13)]


@story
def test_26_a_post_of_votes_is_answered_before_any_committees_are_read(rig):
    [only] = rig.beacon_nodes("main")
    only.fault = lambda path, *_: path.endswith("/committees") and refuse(500)
    node = rig.node(only, keys=None)
    rig.until(0.2)
    assert node.post(SINGLES, [unsigned_vote(only, int(rig.now()))]).status_code == 400
    wait_for("the hand-over", lambda: only.singles)


@story
def test_31_a_spare_on_another_fork_gets_no_vote_and_is_not_followed(rig):
    first, spare = rig.beacon_nodes("main", "minority")
    first.empty, spare.empty = {4, 5, 6, 7}, {3}
    node = rig.node(first, spare)
    rig.until(7.4)
    assert node.data(VALUE, slot=7) == first.value(7)
    assert usable(node) == [True, True]
    rig.assert_all_voted(first)


@story
def test_31_a_spare_that_is_only_ahead_gives_its_block_and_is_then_followed(rig):
    first, spare = rig.beacon_nodes("main", "main")
    first.empty = set(range(5, 99))
    node = rig.node(first, spare)
    rig.assert_all_voted(first, value_of=spare)
    assert usable(node) == [False, True]


@story
def test_31_a_spare_on_another_fork_does_not_give_its_committees_when_the_followed_node_fails_to(rig):
    first, spare = rig.beacon_nodes("main", "minority")
    spare.shuffling = lambda epoch: 1
    first.fault = lambda path, *_: "/duties/" in path and rig.now() > 3 and refuse(500)
    rig.node(first, spare)
    rig.assert_all_voted(first)


@story
def test_31_one_slow_answer_does_not_give_the_next_slots_votes_to_another_fork_or_its_duties(rig):
    """The spare's answers always come a moment before the first one's."""
    first, spare = rig.beacon_nodes("main", "minority")
    spare.shuffling = lambda epoch: 1
    first.fault = lambda path, query, _: path == VALUE and time.sleep(SECONDS * (0.3 if query["slot"] == "3" else 0.02))
    rig.node(first, spare)
    rig.assert_all_voted(first, range(4, 6))
    assert {int(it["attester_index"]) for it in first.votes(4)} == set(first.members(4))


@story
def test_31_a_client_that_asks_once_is_given_the_block_of_a_spare_on_another_fork_if_the_first_stays_away(rig):
    first, spare = rig.beacon_nodes("main", "minority")
    first.fault = lambda *_: rig.now() >= 4 and refuse(503)
    node = rig.node(first, spare, keys=None)
    rig.until(4.11)
    assert node.data(VALUE, slot=4) == spare.value(4)


@story
def test_32_a_spare_whose_clock_is_ahead_stops_neither_kind_of_signer(rig):
    first, spare = rig.beacon_nodes("main", "main")
    spare.clock_ahead = 1.5
    rig.signer(rig.node(first, spare, keys="0-3,8-11,16-19,24-27"), keys="4-7,12-15,20-23,28-31")
    rig.assert_all_voted(first, range(8, 10))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the latest clock sets a starting signer's floor")
@story
def test_known_issue_32_a_signer_that_starts_beside_a_spare_an_hour_ahead_votes(rig):
    first, spare = rig.beacon_nodes("main", "main")
    spare.clock_ahead = 3600 / SECONDS
    rig.node(first, spare)
    rig.assert_all_voted(first, range(4, 6))


@story
def test_33_a_spare_with_a_forks_old_date_changes_nothing(rig):
    first, syncing, synced = rig.beacon_nodes("main", "main", "main")
    first.forks, syncing.forks, synced.forks, syncing.is_syncing = fulu_at(100), fulu_at(1), fulu_at(1), True
    node = rig.node(first, syncing, synced)
    rig.assert_all_voted(first, range(4, 6))
    assert usable(node) == [True, False, False]
    assert [it["epoch"] for it in node.data("/sealcast/v1/beacon")["forks"]] == [0, 100]


@story
def test_33_a_node_starts_after_the_network_files_date_of_a_fork_that_was_put_off_or_called_off(rig):
    put_off, called_off = rig.beacon_nodes("main", "main")
    rig.genesis -= 6 * SECONDS
    put_off.forks = fulu_at(1)
    rig.network(put_off, "ab")
    put_off.forks = fulu_at(100)
    for node in [rig.node(put_off, keys=None), rig.node(called_off, name="b", keys=None)]:
        wait_for("a value", lambda: node.get(VALUE, params={"slot": int(rig.now())}).ok, seconds=15)


@story
def test_33_a_short_failure_of_the_first_does_not_let_a_spare_with_a_forks_old_date_decide(rig):
    first, spare = rig.beacon_nodes("main", "minority")
    first.forks, spare.forks = fulu_at(100), fulu_at(1)
    first.fault = lambda path, *_: path == SYNCING and 4 <= rig.now() < 4.2 and refuse(500)
    rig.node(first, spare)
    rig.assert_all_voted(first, range(4, 6))


@story
def test_34_a_reorg_that_no_event_tells_of_is_noticed_before_the_vote(rig):
    [only] = rig.beacon_nodes("main")
    only.silent_streams, only.shuffling = 99, lambda epoch: int(epoch == 1 and rig.now() >= 4.1)
    rig.node(only)
    rig.assert_all_voted(only, range(4, 6))
    assert {int(it["attester_index"]) for it in only.votes(4)} == set(only.members(4))


@story
def test_34_after_a_reorg_nobody_votes_until_the_new_duties_are_read(rig):
    """The block of slot 4 moves its epoch's duties, and for a fifth of a slot nothing can be read of them."""
    [only] = rig.beacon_nodes("main")
    only.shuffling = lambda epoch: int(epoch == 1 and rig.now() >= 4.1)
    only.fault = lambda path, *_: path.endswith(("/committees", "/attester/1")) and 4.1 <= rig.now() < 4.3 and refuse(503)
    rig.signer(rig.node(only, keys="0-3,8-11,16-19,24-27"), keys="4-7,12-15,20-23,28-31")
    rig.assert_all_voted(only, range(4, 6))
    assert {int(it["attester_index"]) for it in only.votes(4)} == set(only.members(4))


@story
def test_35_a_beacon_node_that_keeps_its_first_answer_is_not_asked_before_the_block(rig):
    [only], kept = rig.beacon_nodes("main"), {}
    only.fault = lambda path, query, _: path == VALUE and kept.setdefault(query["slot"], {"data": only.value(int(query["slot"]))})
    rig.signer(rig.node(only, keys="0-3,8-11"), keys="4-7,12-15")
    rig.assert_all_voted(only, range(4, 6))


@story
def test_35_votes_for_the_old_head_are_still_counted(rig):
    """Node b's beacon node never gets the block of slot 4, which begins an epoch."""
    prompt, late = rig.beacon_nodes("main", "main")
    held = votes_for_two_heads(rig, prompt, late, 5.1)
    assert held == {prompt.block(4): "0x0f01", prompt.block(3): "0xf001"}


@story
def test_35_votes_for_the_old_head_are_counted_after_a_slot_without_values(rig):
    """As above, but node a's beacon node gives no value in slot 3."""
    prompt, late = rig.beacon_nodes("main", "main")
    prompt.fault = lambda path, query, _: path == VALUE and query["slot"] == "3" and refuse(503)
    held = votes_for_two_heads(rig, prompt, late, 5.1)
    assert held == {prompt.block(4): "0x0f01", prompt.block(3): "0xf001"}


@story
def test_66_votes_for_the_old_head_are_counted_in_time_if_the_blocks_parent_is_told_after_they_are_due(rig):
    """Node a's beacon node is away from slot 3 until the votes of slot 4 are nearly due."""
    prompt, late = rig.beacon_nodes("main", "main")
    prompt.fault = lambda path, *_: refuse(503) if 2.9 <= rig.now() < 4.32 else "/headers/" in path and time.sleep(0.2)
    held = votes_for_two_heads(rig, prompt, late, 4.67)
    assert held.get(prompt.block(3)) == "0xf001"


@story
def test_35_a_beacon_node_that_is_slow_from_the_start_gets_its_votes(rig):
    [only] = rig.beacon_nodes("main")
    rig.network(only)
    only.fault = lambda path, *_: path in (VALUE, "/eth/v1/config/spec") and time.sleep(0.27 * SECONDS)
    node = rig.node(only)
    rig.until(4.11)
    assert node.data(VALUE, slot=4) == only.value(4), "a client asks once, on hearing of the block"
    rig.assert_all_voted(only, range(4, 6))


@story
def test_35_a_signer_votes_beside_a_beacon_node_that_has_never_been_prompt(rig):
    [only] = rig.beacon_nodes("main")
    only.fault = lambda path, *_: path == SYNCING and time.sleep(0.27 * SECONDS)
    rig.node(only)
    rig.assert_all_voted(only, range(4, 6))


@story
def test_35_neither_kind_of_signer_waits_for_two_slow_answers_in_a_row(rig):
    [only] = rig.beacon_nodes("main")
    only.fault = lambda path, *_: path == SYNCING and time.sleep(0.34 * SECONDS)
    rig.signer(rig.node(only, keys="0-3,8-11,16-19"), keys="4-7,12-15,20-23")
    rig.assert_all_voted(only, range(8, 10))


@story
def test_35_a_slow_answer_about_syncing_does_not_make_an_old_value_the_last_word(rig):
    [only] = rig.beacon_nodes("main")

    def fault(path, *_):
        if path == SYNCING and rig.now() >= 4 and rig.now() % 1 < 0.05:
            rig.until(int(rig.now()) + 0.35)
        time.sleep(0.03 * (path == VALUE))

    only.fault = fault
    rig.node(only)
    rig.assert_all_voted(only, range(4, 6))


@story
def test_35_a_beacon_node_that_catches_up_by_twenty_blocks_gets_votes_for_the_last(rig):
    [only] = rig.beacon_nodes("main")
    rig.genesis -= 18 * SECONDS
    only.head = lambda limit=1e9: int(min(limit, rig.now() - 0.1, 1 + max(0, rig.now() - 21.02) * 100))
    node = rig.node(only)
    rig.assert_all_voted(only, range(21, 22))
    assert usable(node) == [True]


@story
def test_35_no_old_value_is_served_or_signed_once_the_beacon_node_is_optimistic(rig):
    [only] = rig.beacon_nodes("main")
    optimistic = {"data": {"head_slot": "5", "is_syncing": False, "is_optimistic": True}}
    only.fault = lambda path, *_: rig.now() >= 5.1 and (path == SYNCING and optimistic or path == VALUE and refuse(503))
    node = rig.node(only)
    rig.assert_all_voted(only, range(4, 5))
    rig.until(5.5)
    assert node.get(VALUE, params={"slot": 5}).status_code == 503
    rig.until(6)
    assert only.votes(5) == []


@story
def test_36_a_refused_value_is_asked_for_again_and_shuts_out_no_proposer(rig):
    """In each slot it refuses values for a tenth of the slot after its block, and before that block too."""
    [only] = rig.beacon_nodes("main")
    only.fault = lambda path, *_: path == VALUE and rig.now() % 1 < 0.2 and refuse(400)
    node = rig.node(only)
    for at in (4.03, 4.15, 5.03, 5.15):
        rig.until(at)
        assert node.get(f"/eth/v3/validator/blocks/{int(at)}").ok
    rig.assert_all_voted(only, range(4, 6))


@story
def test_36_single_failures_do_not_hand_the_votes_to_a_spare_on_another_fork(rig):
    """Every other question about syncing, and about the value, fails."""
    first, spare = rig.beacon_nodes("main", "minority")
    first.fault = lambda path, *_: path in (SYNCING, VALUE) and first.asked.count(path) % 2 and refuse(500)
    rig.node(first, spare)
    rig.assert_all_voted(first, range(4, 6))


@story
def test_36_without_events_it_votes_by_its_timer(rig):
    [only] = rig.beacon_nodes("main")
    only.fault = lambda path, *_: refuse(503) if path == EVENTS else time.sleep(0.005)
    node = rig.node(only)
    rig.assert_all_voted(only, range(4, 6))
    assert all(node.post("/eth/v1/validator/duties/attester/1", ["0"]).ok for _ in range(10))


@story
def test_36_a_client_is_given_a_block_that_the_nodes_stream_has_not_told_of_and_that_is_opened_again(rig):
    [only] = rig.beacon_nodes("main")
    only.silent_streams = 99
    node = rig.node(only, keys=None)
    for slot in (2, 3):
        rig.until(slot + 0.11)
        assert node.data(VALUE, slot=slot) == only.value(slot)
    wait_for("another stream", lambda: only.streams > 1, seconds=10)


@story
def test_36_a_beacon_node_that_is_syncing_is_still_relayed_to_but_never_asked_who_is_live(rig):
    ours, other = rig.beacon_nodes("main", "main")
    rig.network(ours)
    ours.is_syncing, other.forks = True, {"SLOTS_PER_EPOCH": 8}
    rig.until(0)
    node = rig.node(other, ours, keys=None)
    wait_for("the relay", lambda: node.get("/eth/v3/validator/blocks/1").ok, seconds=10)
    assert node.post("/eth/v1/validator/liveness/0", ["0"]).status_code == 503
    assert not any("/validator/" in path for path in other.asked)


@story
def test_37_the_relay_turns_to_the_spare_on_a_servers_error(rig):
    first, spare = rig.beacon_nodes("main", "main")
    first.fault = lambda path, *_: ("/duties/" in path or "/blocks/8" in path) and refuse(500) or "/beacon/blocks/7" in path and refuse(400)
    rig.signer(node := rig.node(first, spare, keys=None))
    rig.assert_all_voted(spare, range(4, 6))
    assert node.get("/eth/v2/beacon/blocks/7").status_code == 400
    assert node.get("/eth/v3/validator/blocks/8").status_code == 200, "unlike duties, only the spare can give this"
    spare.fault = lambda path, *_: "/duties/" in path and refuse(502)
    assert node.post("/eth/v1/validator/duties/attester/99", ["0"]).status_code == 500, "the node holds no duties of that epoch"


@story
def test_37_every_beacon_node_is_told_what_it_needs_to_take_over(rig):
    both = rig.beacon_nodes("main", "main")
    node = rig.node(*both, keys=None)
    wait_for("both", lambda: all(usable(node)))
    for name in ["prepare_beacon_proposer", "register_validator", "sync_committee_subscriptions"]:
        assert node.post(path := f"/eth/v1/validator/{name}", []).ok
        wait_for(name, lambda: all(path in it.asked for it in both), seconds=10)


@story
def test_37_votes_and_aggregates_are_posted_again(rig):
    """It refuses votes until a quarter into each slot, and each slot's first aggregates."""
    [only], seen = rig.beacon_nodes("main"), set()

    def fault(path, _, body):
        if path == SINGLES and rig.now() % 1 < 0.25:
            refuse(503)
        if path == AGGREGATES and (slot := body[0]["message"]["aggregate"]["data"]["slot"]) not in seen:
            seen.add(slot)
            refuse(500)

    only.fault = fault
    rig.signer(rig.node(only, keys="0-7"), keys="8-15")
    rig.assert_all_voted(only, range(4, 6))
    wait_for("aggregates", lambda: {"4", "5"} <= {it["aggregate"]["data"]["slot"] for it in only.aggregates}, seconds=10)


@story
def test_37_a_spare_that_stumbles_over_a_block_is_given_it_again_and_then_the_aggregates_that_it_refused(rig):
    first, spare = rig.beacon_nodes("main", "main")
    spare.empty = set(range(2, 99))

    def fault(path, *_):
        if path == "/eth/v2/beacon/blocks":
            spare.empty = set() if AGGREGATES in spare.asked else refuse(500)
        if path == AGGREGATES and spare.empty:
            refuse(400)

    spare.fault = fault
    node = rig.node(first, spare, keys=None)
    rig.until(2.1)
    assert node.post("/eth/v2/beacon/blocks", {"a": "block"}).ok
    rig.until(2.4)
    assert node.post(AGGREGATES, [{"message": "an aggregate"}]).ok
    wait_for("the block and the aggregate", lambda: spare.aggregates, seconds=10)


@story
def test_37_a_signer_apart_publishes_through_the_node_that_has_a_chain(rig):
    dying, well = rig.beacon_nodes("main", "main")
    dying.fault = lambda *_: rig.now() > 2 and refuse(503)
    rig.network(well, "ab")
    rig.signer(rig.node(dying, keys=None), rig.node(well, name="b", keys=None), flags=["--batches"])
    rig.until(7)
    assert {"4", "5", "6"} <= {it["aggregate"]["data"]["slot"] for it in well.aggregates}


@story
def test_38_the_beacon_nodes_lag_is_passed_on(rig):
    [only] = rig.beacon_nodes("main")
    rig.genesis -= 10 * SECONDS
    only.empty = set(range(2, 99))
    node = rig.node(only, keys=None)
    # Until it has heard its beacon node, its head is 0 and its own lag would pass for that node's.
    wait_for("the chain's time", lambda: node.data(SYNCING)["head_slot"] != "0", seconds=10)
    progress = node.data(SYNCING)
    assert int(progress["sync_distance"]) >= 7
    assert int(progress["head_slot"]) >= 8, "a signer apart takes that for the present"


@story
def test_38_doctor_tells_of_votes_that_no_beacon_node_takes_and_blocks_that_cannot_be_read(rig):
    [only] = rig.beacon_nodes("main")
    only.fault = lambda path, *_: path.endswith(("/attestations", "/aggregate_and_proofs")) and refuse(403)
    node = rig.node(only)
    rig.until(6.5)
    report = doctor(rig.folder, "a", node, "--identity", "a.key")
    assert "did not arrive: no beacon node took the vote" in report
    assert "WARN  chain         it cannot read the chain's blocks" in report
    assert node.data("/sealcast/v1/votes/4", id=0)[0]["reason"] == "not_handed_over"


@story
def test_38_a_block_is_read_by_its_own_forks_committees(rig):
    """In slot 8 a reorg replaces every block and moves every duty. Block 7 then holds all votes of slot 6: not ours."""
    [only] = rig.beacon_nodes("main")
    node = rig.node(only, keys="16-23")
    rig.until(8.05)
    only.shuffling, only.branch = lambda epoch: 1, "other"
    whole = {"aggregation_bits": "0xff01", "committee_bits": "0x01" + "00" * 7, "signature": "0xc0" + "00" * 95}
    only.held_by = lambda block: [whole | {"data": only.value(6)}] * (block == 7)
    rig.until(10.5)
    assert node.data("/sealcast/v1/votes/6", id=16)[0]["reason"] == "not_in_block"


@story
def test_38_a_signer_apart_publishes_nothing_of_a_slot_that_was_reshuffled_after_its_votes(rig):
    [only] = rig.beacon_nodes("main")
    only.shuffling = lambda epoch: int(epoch == 1 and rig.now() >= 5.35)
    rig.signer(rig.node(only, keys=None))
    rig.until(6)
    assert only.votes(5)
    assert {"4", "5"} & {it["aggregate"]["data"]["slot"] for it in only.aggregates} == {"4"}


def two_nodes_and_a_signer(rig, first, spare, flags=()):
    rig.network(first, "ab")
    rig.signer(rig.node(first, keys=None), rig.node(spare, name="b", keys=None), flags=flags)


@story
def test_81_a_signers_spare_node_on_another_fork_gets_no_vote(rig):
    first, spare = rig.beacon_nodes("main", "minority")
    first.empty, spare.empty, spare.shuffling = {5, 7}, {4, 6}, lambda epoch: int(epoch > 0)
    two_nodes_and_a_signer(rig, first, spare)
    rig.assert_all_voted(first)


@story
def test_81_a_signers_spare_node_takes_over_when_the_first_has_no_chain(rig):
    first, spare = rig.beacon_nodes("main", "minority")
    first.fault = lambda *_: rig.now() >= 4.7 and refuse(503)
    two_nodes_and_a_signer(rig, first, spare)
    rig.assert_all_voted(spare, range(5, 9))


@story
def test_82_one_request_about_duties_that_is_never_answered_costs_no_vote(rig):
    [only], lost = rig.beacon_nodes("main"), iter([True])
    only.fault = lambda path, *_: "/duties/" in path and rig.now() >= 3.3 and next(lost, False) and rig.until(11)
    rig.node(only)
    rig.assert_all_voted(only, range(7, 10))


@story
def test_82_a_spare_lists_the_committees_while_the_first_hangs_on_them(rig):
    first, spare = rig.beacon_nodes("main", "main")
    first.fault = lambda path, *_: path.endswith("/committees") and rig.now() >= 3.3 and rig.until(11)
    rig.node(first, spare)
    rig.assert_all_voted(first, range(7, 10))


@story
def test_83_a_beacon_node_that_comes_back_ends_with_the_last_fee_recipient(rig):
    (first, spare), told = rig.beacon_nodes("main", "main"), []
    node = rig.node(first, spare, keys=None)
    first.fault = lambda *_: refuse(503)
    rig.until(0.5)
    wait_for("the fault", lambda: usable(node) == [False, True])
    for recipient in "old", "new":
        assert node.post(FEE_RECIPIENTS, [recipient]).ok
    first.fault = lambda path, _, body: path == FEE_RECIPIENTS and told.extend(body)
    wait_for("both", lambda: len(told) == 2)
    assert told == ["old", "new"]


@story
def test_83_a_post_that_fails_before_its_beacon_node_is_known_to_be_away_is_given_to_it_later(rig):
    (first, spare), told = rig.beacon_nodes("main", "main"), []
    node = rig.node(first, spare, keys=None)
    rig.until(0.5)
    wait_for("both beacon nodes", lambda: usable(node) == [True, True])
    first.fault = lambda *_: refuse(503)
    assert node.post(FEE_RECIPIENTS, ["new"]).ok
    rig.until(rig.now() + 1.5)
    first.fault = lambda path, _, body: path == FEE_RECIPIENTS and told.extend(body)
    wait_for("the post", lambda: told)


@story
def test_201_a_setting_whose_replay_fails_is_replayed_again(rig):
    (first, spare), told, refused = rig.beacon_nodes("main", "main"), [], []
    node = rig.node(first, spare, keys=None)
    first.fault = lambda *_: refuse(503)
    rig.until(0.5)
    wait_for("the fault", lambda: usable(node) == [False, True])
    for recipient in "old", "new":
        assert node.post(FEE_RECIPIENTS, [recipient]).ok

    def fail_once(path, _, body):
        if path == FEE_RECIPIENTS:
            if body == ["new"] and not refused:
                refused.append(body)
                refuse(503)
            told.extend(body)

    first.fault = fail_once
    wait_for("both", lambda: len(told) == 2)
    assert told == ["old", "new"]


def assert_aggregated_although(rig, fail):
    """The first node fails in slot 7, an epoch's last, as its aggregators ask its beacon node."""
    first, spare = rig.beacon_nodes("main", "main")
    first.fault = lambda path, query, _: path.endswith("/aggregate_attestation") and query["slot"] == "7" and rig.started["a"].send_signal(fail)
    two_nodes_and_a_signer(rig, first, spare, ["--batches"])
    rig.until(8.5)
    assert "0xff01" in [it["aggregate"]["aggregation_bits"] for it in spare.aggregates if it["aggregate"]["data"]["slot"] == "7"]


@story
def test_84_aggregates_go_through_the_spare_node_if_the_first_hangs_over_them(rig):
    assert_aggregated_although(rig, signal.SIGSTOP)


@story
def test_84_aggregates_go_through_the_spare_node_if_the_first_dies_over_them(rig):
    assert_aggregated_although(rig, signal.SIGKILL)


@story
def test_85_a_signer_apart_takes_no_duties_from_a_spare_beacon_node_on_another_fork(rig):
    first, spare = rig.beacon_nodes("main", "minority")
    spare.shuffling = lambda epoch: 1
    first.fault = lambda path, _, body: path.endswith("/attester/2") and len(body) > 1 and rig.now() < 7.8 and refuse(500)
    rig.signer(rig.node(first, spare, keys=None))
    rig.assert_all_voted(first, range(8, 10))


@story
def test_87_keys_that_cannot_be_looked_up_hold_up_no_other_and_vote_once_they_can(rig):
    """Validators 16 to 23, whose duty is in slot 10, join in slot 5."""
    [only] = rig.beacon_nodes("main")
    rig.network(only)

    def fault(path, query, body):
        if path.endswith("/validators") and rig.now() < 8.7:
            listed = only.reply(path, query, body)["data"]
            return refuse(500) if rig.now() >= 5 else {"data": [it for it in listed if int(it["index"]) not in range(16, 24)]}

    only.fault = fault
    rig.signer(rig.node(only, keys=None))
    rig.assert_all_voted(only, range(8, 11))


def assert_aggregated_after_a_restart(rig, name):
    """It is restarted at half of slot 6, and learns of the duties only after aggregates are due. A peer holds the votes meanwhile."""
    [only] = rig.beacon_nodes("main")
    rig.network(only, "ab")
    rig.node(only, name="b", keys=None)
    node = rig.node(only, keys=None if name == "signer" else ALL)
    if name == "signer":
        rig.signer(node)
    rig.until(6.5)
    rig.started[name].terminate()
    rig.started[name].wait()
    only.fault = lambda path, *_: "/duties/" in path and rig.until(6.7)
    rig.start(name, *rig.started[name].args)
    rig.until(7.5)
    assert "0xff01" in [it["aggregate"]["aggregation_bits"] for it in only.aggregates if it["aggregate"]["data"]["slot"] == "6"]


@story
def test_88_a_node_that_is_back_late_in_a_slot_publishes_its_aggregates(rig):
    assert_aggregated_after_a_restart(rig, "a")


@story
def test_88_a_signer_apart_that_is_back_late_in_a_slot_publishes_its_aggregates(rig):
    assert_aggregated_after_a_restart(rig, "signer")


@story
def test_155_a_signer_apart_gets_its_duties_while_the_first_beacon_node_hangs_on_them(rig):
    first, spare = rig.beacon_nodes("main", "main")
    first.fault = lambda path, *_: "/duties/" in path and rig.until(11)
    rig.signer(rig.node(first, spare, keys=None))
    rig.assert_all_voted(first, range(4, 6))


@story
def test_155_a_signer_apart_gets_the_duties_that_the_node_holds_and_not_those_of_a_spare_on_another_fork(rig):
    first, spare = rig.beacon_nodes("main", "minority")
    spare.shuffling = lambda epoch: 1
    first.fault = lambda path, _, body: "/duties/" in path and len(body) > 1 and refuse(500)
    rig.signer(rig.node(first, spare, keys=None))
    rig.assert_all_voted(first)


@story
def test_155_slow_checks_of_the_epochs_that_are_held_do_not_make_the_next_late(rig):
    """A check that begins in slot 3 is answered when epoch 2 is a slot old. All other answers are prompt."""
    [only] = rig.beacon_nodes("main")
    only.fault = lambda path, *_: path.endswith("/attester/0") and rig.now() >= 3 and rig.until(9)
    rig.node(only)
    rig.assert_all_voted(only, range(8, 10))


@story
def test_155_votes_go_on_beside_a_lone_beacon_node_that_takes_three_slots_over_duties(rig):
    """It is slow from slot 3 on, and two such answers take longer than an epoch."""
    [only] = rig.beacon_nodes("main")
    only.fault = lambda path, *_: "/duties/" in path and rig.now() >= 3 and time.sleep(3 * SECONDS)
    rig.node(only)
    rig.assert_all_voted(only, range(12, 16))


@story
def test_151_a_signer_apart_votes_for_the_blocks_that_its_first_node_is_stuck_without(rig):
    """The first has not seen the block that decides the duties of epoch 2."""
    first, spare = rig.beacon_nodes("main", "main")
    first.empty, spare.shuffling = set(range(3, 99)), lambda epoch: int(epoch > 1)
    two_nodes_and_a_signer(rig, first, spare)
    rig.assert_all_voted(spare, range(4, 10))


@story
def test_151_a_beacon_node_that_is_stuck_and_says_that_it_lags_by_nothing_is_not_believed(rig):
    [only] = rig.beacon_nodes("main")
    rig.genesis -= 12 * SECONDS
    only.empty = set(range(2, 99))
    only.fault = lambda path, *rest: path == SYNCING and {"data": only.reply(path, *rest)["data"] | {"sync_distance": "0"}}
    node = rig.node(only, keys=None)
    wait_for("the chain's time", lambda: node.data(SYNCING)["head_slot"] != "0")
    assert int(node.data(SYNCING)["sync_distance"]) >= 8


@story
def test_152_a_spare_on_another_fork_does_not_list_the_next_epoch_while_the_first_has_no_blocks(rig):
    first, spare = rig.beacon_nodes("main", "minority")
    first.empty, spare.shuffling = set(range(4, 99)), lambda epoch: int(epoch > 1)
    first.fault = lambda path, *_: path.endswith("/attester/2") and rig.now() < 6 and refuse(500)
    node, listed = rig.node(first, spare, keys=None), "/eth/v1/beacon/states/head/committees?slot=8"
    wait_for("epoch 2", lambda: rig.now() >= 4 and node.get(listed).ok, seconds=12 * SECONDS)
    assert node.data(listed)[0]["validators"] == list(map(str, first.members(8)))


@story
def test_160_no_forks_are_listed_until_a_beacon_node_has_told_of_them(rig):
    [only], schedule = rig.beacon_nodes("main"), "/eth/v1/config/fork_schedule"
    rig.network(only)
    only.forks, only.fault = fulu_at(5), lambda *_: refuse(503)
    node = rig.node(only, keys=None)
    assert node.get(schedule).status_code == 503
    only.fault = lambda *_: None
    wait_for("the forks", lambda: node.get(schedule).ok)
    assert node.data(schedule)[-1]["current_version"] == "0x06000009"


@story
def test_161_a_beacon_node_without_its_execution_client_is_left_or_else_told_of(rig):
    first, spare = rig.beacon_nodes("main", "main")
    offline = lambda of: lambda path, *rest: path == SYNCING and {"data": of.reply(path, *rest)["data"] | {"el_offline": True}}
    first.fault = offline(first)
    node = rig.node(first, spare, keys=None)
    rig.until(1)
    wait_for("the spare", lambda: usable(node) == [False, True] and not node.data(SYNCING)["el_offline"], seconds=20)
    spare.fault = offline(spare)
    wait_for("the first", lambda: usable(node) == [True, True] and node.data(SYNCING)["el_offline"], seconds=20)


@story
def test_162_a_block_that_the_first_beacon_node_refuses_or_hangs_over_goes_to_the_spare(rig):
    (first, spare), blocks, taken = rig.beacon_nodes("main", "main"), "/eth/v2/beacon/blocks", []
    first.fault = lambda path, _, body: path == blocks and (time.sleep(4 * SECONDS) if body == "slow" else refuse(400))
    spare.fault = lambda path, _, body: path == blocks and (refuse(415) if body == "bad" else taken.append(body))
    node = rig.node(first, spare, keys=None)
    rig.until(1.2)
    wait_for("both beacon nodes", lambda: usable(node) == [True, True])
    assert node.post(blocks + "?broadcast_validation=consensus_and_equivocation", "second").status_code == 400
    assert [node.post(blocks, it).status_code for it in ("bad", "refused", "slow")] == [400, 200, 200]
    assert set(taken) == {"refused", "slow"}


def calling_live(is_live):
    """A fault that serves `liveness` by `is_live(epoch, validator)`."""
    answer = lambda epoch, body: {"data": [{"index": it, "is_live": is_live(epoch, int(it))} for it in body]}
    return lambda path, _, body: "/liveness/" in path and answer(int(path.split("/")[-1]), body)


def holding(beacon_node, block, slot):
    """That block holds the vote of the first member of that slot's committee."""
    vote = {"aggregation_bits": "0x0101", "data": beacon_node.value(slot), "signature": "0xc0" + "00" * 95, "committee_bits": "0x01" + "00" * 7}
    beacon_node.held_by = lambda at: [vote] * (at == block)


def verdict_of_a_watch(rig, beacon_nodes, key):
    """It begins with epoch 1."""
    node = rig.node(*beacon_nodes, keys=None)
    rig.until(0.2)
    rig.signer(node, keys=str(key), flags=["--watch-epochs", 1])
    return verdict(rig)


def verdict(rig):
    return wait_for("a verdict", lambda: [it for it in ("RISK OF SLASHING", "begin to sign") if it in rig.log("signer")], seconds=24 * SECONDS)


@story
def test_165_a_watch_sees_a_key_whose_vote_in_an_epochs_last_slot_is_only_in_a_later_block(rig):
    [only] = rig.beacon_nodes("main")
    only.empty, only.fault = {8}, calling_live(lambda *_: False)
    holding(only, block=9, slot=7)
    assert verdict_of_a_watch(rig, [only], 24) == ["RISK OF SLASHING"]


@story
def test_165_a_watch_sees_a_key_that_only_a_spare_beacon_node_has_heard(rig):
    first, spare = rig.beacon_nodes("main", "main")
    first.fault, spare.fault = calling_live(lambda *_: False), calling_live(lambda *_: True)
    assert verdict_of_a_watch(rig, [first, spare], 16) == ["RISK OF SLASHING"]


@story
def test_165_a_watch_does_not_take_a_keys_last_own_vote_for_anothers(rig):
    """Lodestar calls a validator live in the epoch of the block that holds its vote."""
    [only] = rig.beacon_nodes("main")
    only.fault = calling_live(lambda epoch, _: epoch == 1)
    holding(only, block=4, slot=3)
    assert verdict_of_a_watch(rig, [only], 24) == ["begin to sign"]


@story
def test_270_a_watch_does_not_pass_a_key_while_a_spare_that_has_heard_it_is_slow_or_fails(rig):
    """The spare hangs over the question, then fails, then is busy, and answers only once epoch 2 is over."""
    first, spare = rig.beacon_nodes("main", "main")
    first.fault, heard = calling_live(lambda *_: False), calling_live(lambda *_: True)

    def fault(path, *rest):
        if path.endswith(("/liveness/1", "/liveness/2")):
            time.sleep(SECONDS * (rig.now() < 9))
            refuse(500 if path.endswith("1") else 429)
        time.sleep(0.3 * SECONDS * ("/liveness/" in path))
        return heard(path, *rest)

    spare.fault = fault
    assert verdict_of_a_watch(rig, [first, spare], 0) == ["RISK OF SLASHING"]
    assert "has not answered about liveness" in rig.log("signer")


@story
def test_270_a_spare_that_does_not_serve_liveness_holds_up_no_key(rig):
    first, spare = rig.beacon_nodes("main", "main")
    first.fault, spare.fault = calling_live(lambda *_: False), lambda path, *_: "/liveness/" in path and refuse(404)
    assert verdict_of_a_watch(rig, [first, spare], 0) == ["begin to sign"]
    assert "does not serve liveness" in rig.log("a")


@story
def test_271_a_block_that_cannot_be_read_does_not_make_a_keys_last_own_vote_anothers(rig):
    [only] = rig.beacon_nodes("main")
    live, unread = calling_live(lambda epoch, _: epoch == 1), only.block(6) + "/attestations"
    only.fault = lambda path, *rest: refuse(500) if unread in path and rig.now() < 10 else live(path, *rest)
    holding(only, block=4, slot=3)
    assert verdict_of_a_watch(rig, [only], 24) == ["begin to sign"]


@story
def test_272_a_signer_apart_passes_its_watch_though_the_blocks_take_over_a_slot_to_read(rig):
    """Seven blocks are needed, at two requests each."""
    [only], live = rig.beacon_nodes("main"), calling_live(lambda *_: False)
    only.fault = lambda path, *rest: time.sleep(0.1 * SECONDS) if "/0x" in path else live(path, *rest)
    assert verdict_of_a_watch(rig, [only], 24) == ["begin to sign"]


@story
def test_273_a_stuck_spare_is_left_for_a_beacon_node_without_its_execution_client(rig):
    first, spare = rig.beacon_nodes("main", "main")
    first.fault = lambda path, *rest: path == SYNCING and {"data": first.reply(path, *rest)["data"] | {"el_offline": True}}
    spare.empty = set(range(5, 99))
    node = rig.node(first, spare, keys=None)
    rig.until(5)
    wait_for("the first", lambda: usable(node) == [True, False], seconds=8 * SECONDS)
    assert int(node.data("/eth/v1/beacon/headers/head")["header"]["message"]["slot"]) > 4


def verdict_of_a_watch_through_two_nodes(rig, fault):
    """Each has a beacon node of its own. The second's has heard nothing, and `fault` is the first's."""
    ours, other = rig.beacon_nodes("main", "main")
    ours.fault, other.fault = fault, calling_live(lambda *_: False)
    rig.network(ours, "ab")
    nodes = rig.node(ours, keys=None), rig.node(other, name="b", keys=None)
    rig.until(0.2)
    rig.signer(*nodes, keys="0", flags=["--watch-epochs", 1])
    return verdict(rig)


@story
def test_290_one_nodes_none_does_not_pass_a_key_while_another_is_in_doubt(rig):
    heard = calling_live(lambda *_: True)
    fault = lambda path, *rest: refuse(500) if "/liveness/" in path and rig.now() < 11 else heard(path, *rest)
    assert verdict_of_a_watch_through_two_nodes(rig, fault) == ["RISK OF SLASHING"]


@story
def test_290_a_node_that_cannot_know_holds_up_no_key(rig):
    assert verdict_of_a_watch_through_two_nodes(rig, lambda path, *_: "/liveness/" in path and refuse(404)) == ["begin to sign"]


@story
def test_291_a_watch_waits_for_a_spare_that_fails_over_everything(rig):
    first, spare = rig.beacon_nodes("main", "main")
    first.fault, heard = calling_live(lambda *_: False), calling_live(lambda *_: True)
    spare.fault = lambda *request: refuse(429) if 6 < rig.now() < 11 else heard(*request)
    assert verdict_of_a_watch(rig, [first, spare], 0) == ["RISK OF SLASHING"]


@story
def test_291_a_watch_believes_a_spare_that_lacks_blocks(rig):
    first, spare = rig.beacon_nodes("main", "main")
    first.fault, spare.fault, spare.empty = calling_live(lambda *_: False), calling_live(lambda *_: True), set(range(5, 99))
    assert verdict_of_a_watch(rig, [first, spare], 0) == ["RISK OF SLASHING"]


@story
def test_291_spares_that_are_syncing_or_not_running_hold_up_no_key(rig):
    first, syncing = rig.beacon_nodes("main", "main")
    first.fault, syncing.is_syncing = calling_live(lambda *_: False), True
    syncing.fault = lambda path, *_: "/liveness/" in path and refuse(503)
    assert verdict_of_a_watch(rig, [first, syncing, SimpleNamespace(url="http://127.0.0.1:1")], 0) == ["begin to sign"]


@story
def test_292_a_stuck_beacon_node_is_left_for_one_that_is_slow_to_say_how_far_it_has_come(rig):
    stuck, spare = rig.beacon_nodes("main", "main")
    stuck.empty = set(range(3, 99))
    spare.fault = lambda path, *_: time.sleep(0.28 * SECONDS * (path == SYNCING and rig.now() > 4))
    rig.node(stuck, spare)
    rig.until(8)
    is_for_the_head = lambda vote: int(vote["data"]["slot"]) >= 8 and vote["data"] == spare.value(int(vote["data"]["slot"]))
    wait_for("votes for the head", lambda: any(map(is_for_the_head, spare.singles)), seconds=8 * SECONDS)


@story
def test_300_a_watch_waits_for_a_node_whose_optimistic_beacon_node_may_have_heard_the_key(rig):
    """Node b is off the roster, so that a can vouch alone."""
    ours, other = rig.beacon_nodes("main", "main")
    ours.fault, heard = calling_live(lambda *_: False), calling_live(lambda _, validator: validator == 1)
    optimistic = lambda *request: {"data": other.reply(*request)["data"] | {"is_optimistic": True}}
    other.fault = lambda path, *rest: (optimistic if path == SYNCING and rig.now() < 10 else heard)(path, *rest)
    rig.network(ours)
    sealcast("identity", "new", rig.folder / "b.key")
    nodes = rig.node(ours, keys=None), rig.node(other, name="b", keys=None)
    rig.until(0.2)
    rig.signer(*nodes, keys="1", flags=["--watch-epochs", 1])
    assert verdict(rig) == ["RISK OF SLASHING"]


@story
def test_301_a_watch_waits_for_a_spare_that_refuses_every_question_for_a_while(rig):
    first, spare = rig.beacon_nodes("main", "main")
    first.fault, heard = calling_live(lambda *_: False), calling_live(lambda *_: True)
    spare.fault = lambda *request: refuse(401) if 6 < rig.now() < 11 else heard(*request)
    assert verdict_of_a_watch(rig, [first, spare], 0) == ["RISK OF SLASHING"]


@story
def test_301_a_watch_waits_for_the_blocks_of_a_beacon_node_that_does_not_serve_liveness(rig):
    """Only its blocks hold the twin's votes."""
    ours, other = rig.beacon_nodes("main", "main")
    ours.fault = calling_live(lambda *_: False)
    other.fault = lambda path, *_: "/liveness/" in path and refuse(404) or "/blocks/" in path and rig.now() < 10 and refuse(500)
    vote = {"aggregation_bits": "0x0101", "signature": "0xc0" + "00" * 95, "committee_bits": "0x01" + "00" * 7}
    other.held_by = lambda block: [vote | {"data": other.value(block - 1)}] if block % 4 == 1 else []
    rig.network(ours, "ab")
    nodes = rig.node(ours, keys=None), rig.node(other, name="b", keys=None)
    rig.until(0.2)
    rig.signer(*nodes, keys="0", flags=["--watch-epochs", 1])
    assert verdict(rig) == ["RISK OF SLASHING"]


@story
def test_302_a_spare_on_another_chain_is_not_believed_once_it_fails_over_its_constants(rig):
    first, spare = rig.beacon_nodes("main", "main")
    first.fault, heard = calling_live(lambda *_: False), calling_live(lambda *_: True)

    def fault(path, *rest):
        if path.endswith("/genesis"):
            return {"data": spare.reply(path, *rest)["data"] | {"genesis_validators_root": root("other")}}
        return refuse(429) if path.endswith("/spec") and spare.asked.count(path) > 20 else heard(path, *rest)

    spare.fault = fault
    assert verdict_of_a_watch(rig, [first, spare], 0) == ["begin to sign"]


class SlowToTell(tap.Server):
    """A node that is in doubt when it is first asked about an epoch, and then blind. It sends all else on to `node`."""

    def __init__(self, node):
        super().__init__()
        self.node, self.asked = node, set()

    def answer(self, request):
        if "/voted/" not in request.path:
            return request.reply(307, {"Location": self.node.url + request.path}, b"{}")
        headers = {"sealcast-blind": "true"} if request.path in self.asked else {}
        self.asked.add(request.path)
        request.reply(503, headers, b'{"code": 503, "message": "it cannot tell"}')


@story
def test_303_without_a_beacon_chain_a_watch_asks_again_after_a_doubt(rig):
    sealcast("network", "new", file := rig.folder / "network.toml", "--interop", 32, "--slot-ms", 1000 * SECONDS, "--slots-per-epoch", 2)
    entry = ["--peer-id", sealcast("identity", "new", rig.folder / "a.key"), "--address", f"/ip4/127.0.0.1/udp/{rig.ports.pop()}"]
    sealcast("network", "add-node", file, "--before-start", *entry)
    node = Node(port := rig.ports.pop())
    rig.start("a", SEALCAST, "node", "--identity", "a.key", "--data-dir", "a", "--api", f"127.0.0.1:{port}")
    wait_for("the node", lambda: node.get("/eth/v1/node/version").ok)
    rig.signer(node, rig.enter_context(SlowToTell(node)), keys="0", flags=["--watch-epochs", 1])
    assert verdict(rig) == ["begin to sign"]


@story
def test_304_a_slot_has_votes_though_the_spare_of_a_stuck_beacon_node_gives_no_value(rig):
    stuck, spare = rig.beacon_nodes("main", "main")
    stuck.empty = set(range(3, 99))
    spare.fault = lambda path, query, _: path == VALUE and query["slot"] in ("7", "9", "11") and refuse(503)
    rig.node(stuck, spare)
    rig.until(12)
    assert all(stuck.votes(slot) or spare.votes(slot) for slot in (7, 9, 11))
    rig.assert_all_voted(spare, slots=(8, 10))


@story
def test_304_a_stuck_beacon_nodes_value_does_not_beat_one_that_is_on_its_way(rig):
    """From slot 7 on, the spare gives each value only after half the slot."""
    stuck, spare = rig.beacon_nodes("main", "main")
    stuck.empty = set(range(3, 99))
    spare.fault = lambda path, query, _: rig.until(int(query["slot"]) + 0.5) if path == VALUE and int(query["slot"]) >= 7 else None
    rig.node(stuck, spare)
    rig.until(10)
    assert all(spare.votes(slot) and all(it["data"] == spare.value(slot) for it in spare.votes(slot)) for slot in (7, 8, 9))


@story
def test_304_a_beacon_node_that_is_stuck_on_another_fork_is_no_last_resort(rig):
    first, stuck = rig.beacon_nodes("main", "other")
    stuck.empty = set(range(2, 99))
    first.fault = lambda path, query, _: path == VALUE and query["slot"] == "21" and refuse(503)
    rig.node(first, stuck)
    rig.assert_all_voted(first, slots=(20, 22))
    assert not first.votes(21)


def assert_aggregated(rig, beacon_node, slot):
    of_slot = lambda: [it["aggregate"]["aggregation_bits"] for it in beacon_node.aggregates if it["aggregate"]["data"]["slot"] == str(slot)]
    rig.until(slot + 2.5)
    assert "0xff01" in of_slot(), f"slot {slot} has {of_slot()}"


def assert_aggregated_after_a_stall(rig, is_apart):
    """The only beacon node gives slot 6's value just after aggregates are due."""
    [only] = rig.beacon_nodes("main")
    only.fault = lambda path, query, _: path == VALUE and query["slot"] == "6" and rig.until(6.7)
    node = rig.node(only, keys=None if is_apart else ALL)
    if is_apart:
        rig.signer(node)
    assert_aggregated(rig, only, 6)


@story
def test_307_a_node_aggregates_votes_that_it_casts_after_aggregates_are_due(rig):
    assert_aggregated_after_a_stall(rig, is_apart=False)


@story
def test_307_a_signer_apart_aggregates_votes_that_it_casts_after_aggregates_are_due(rig):
    assert_aggregated_after_a_stall(rig, is_apart=True)


@story
def test_307_a_node_that_is_paused_until_after_a_slots_end_publishes_its_aggregates(rig):
    [only] = rig.beacon_nodes("main")
    rig.node(only)
    wait_for("the votes", lambda: len(only.votes(6)) >= 8, seconds=10 * SECONDS)
    rig.started["a"].send_signal(signal.SIGSTOP)
    rig.until(7.05)
    rig.started["a"].send_signal(signal.SIGCONT)
    assert_aggregated(rig, only, 6)


@story
def test_308_a_client_with_a_spare_of_its_own_has_its_votes_signed_while_our_beacon_node_is_down(rig):
    """The chain justifies as slots 8 and 12 begin, and the node has no committees from slot 12 on."""
    [only], api = rig.beacon_nodes("main"), Node(port := rig.ports.pop())
    only.fault = lambda *_: rig.now() > 5.5 and refuse(503)
    rig.signer(rig.node(only, keys=None), flags=["--signing-api", f"127.0.0.1:{port}"])
    fork = {"genesis_validators_root": root(), "fork": {"epoch": "0", "previous_version": "0x05000009", "current_version": "0x05000009"}}
    for slot in (8, 13):
        rig.until(slot + 0.3)
        vote = {"type": "ATTESTATION", "fork_info": fork, "attestation": only.value(slot)}
        reply = api.post(f"/api/v1/eth2/sign/{KEYS[only.members(slot)[0]]}", vote)
        assert reply.ok, reply.text


def verdict_beside_a_spare(rig, fault):
    """Only the spare hears the twin. `fault` is given the spare, and then each request."""
    first, spare = rig.beacon_nodes("main", "main")
    first.fault, heard = calling_live(lambda *_: False), calling_live(lambda *_: rig.now() > 2)
    spare.fault = lambda *request: fault(spare, *request) or heard(*request)
    return verdict_of_a_watch(rig, [first, spare], 0)


@story
def test_310_a_watch_waits_for_a_spare_that_was_syncing_before_it_began_to_fail(rig):
    def fault(spare, *_):
        spare.is_syncing = rig.now() < 2
        return 2 <= rig.now() < 11 and refuse(502)

    assert verdict_beside_a_spare(rig, fault) == ["RISK OF SLASHING"]


@story
def test_310_a_watch_asks_a_spare_that_has_come_to_our_chain_and_fails_over_its_constants(rig):
    def fault(spare, path, *rest):
        if path.endswith("/genesis") and rig.now() < 2:
            return {"data": spare.reply(path, *rest)["data"] | {"genesis_validators_root": root("other")}}
        return path.endswith("/spec") and rig.now() > 1.9 and refuse(429)

    assert verdict_beside_a_spare(rig, fault) == ["RISK OF SLASHING"]


def have_signed(api, validator, kind, **subject):
    fork = {"genesis_validators_root": root(), "fork": {"epoch": "0", "previous_version": "0x05000009", "current_version": "0x05000009"}}
    return api.post(f"/api/v1/eth2/sign/{KEYS[validator]}", {"type": kind, "fork_info": fork} | subject)


class Front(tap.Server):
    """Sends all on to `node`. Once it `has_news`, it says that all other clocks may be an hour slow."""

    def __init__(self, rig, node):
        super().__init__()
        self.rig, self.node, self.has_news = rig, node, False

    def answer(self, request):
        if request.path != SYNCING or not self.has_news:
            return request.reply(307, {"Location": self.node.url + request.path}, b"{}")
        now = int(1000 * time.time())
        times = {"sealcast-time-bounds": f"{now}-{now + 3_600_000}", "sealcast-peers-time": "none"}
        request.reply(200, times, b'{"data": {"head_slot": "%d"}}' % self.rig.now())


@story
def test_313_a_signer_apart_asks_the_time_before_it_signs_for_a_client(rig):
    [only], api = rig.beacon_nodes("main"), Node(port := rig.ports.pop())
    front = rig.enter_context(Front(rig, rig.node(only, keys=None)))
    rig.signer(front, flags=["--signing-api", f"127.0.0.1:{port}"])
    header = {"slot": "6", "proposer_index": "0", "parent_root": root(), "state_root": root(), "body_root": root()}
    block = {"version": "ELECTRA", "block_header": header}
    rig.until(6.4)
    assert (reply := have_signed(api, 0, "BLOCK_V2", beacon_block=block)).ok, reply.text
    time.sleep(0.2)
    front.has_news = True
    assert have_signed(api, 1, "BLOCK_V2", beacon_block=block).status_code == 412


@story
def test_313_a_vote_that_the_record_has_does_not_wait_for_a_node_that_hangs(rig):
    [only], api = rig.beacon_nodes("main"), Node(port := rig.ports.pop())
    rig.signer(rig.node(only, keys=None), flags=["--signing-api", f"127.0.0.1:{port}"])
    [vote, *_] = wait_for("a vote", lambda: only.votes(6), seconds=10 * SECONDS)
    rig.started["a"].send_signal(signal.SIGSTOP)

    def timed(value):
        time.sleep(0.2)
        began = time.monotonic()
        status = have_signed(api, int(vote["attester_index"]), "ATTESTATION", attestation=value).status_code
        return status, time.monotonic() - began

    repeats = [timed(vote["data"]) for _ in range(10)]
    status, took = timed(vote["data"] | {"beacon_block_root": root("another")})
    rig.started["a"].send_signal(signal.SIGCONT)
    assert {it for it, _ in repeats} == {200} and min(it for _, it in repeats) < SECONDS / 4, repeats
    assert status == 412 and took >= SECONDS / 4, "any other vote waits for the time"


class SilentFront(Front):
    """It does not tell its news, but gives this status after so many seconds."""

    def answer(self, request):
        if request.path != SYNCING or not self.has_news:
            return super().answer(request)
        status, seconds = self.has_news
        time.sleep(seconds)
        request.reply(status, {}, b"{}")


def signer_that_signs_in_slot_6(rig, behind):
    """Gives what `behind` has made of its node, and a way to ask for a key's block or vote."""
    [only], api = rig.beacon_nodes("main"), Node(port := rig.ports.pop())
    only.fault = lambda path, query, _: path == VALUE and int(query["slot"]) >= 6 and refuse(503)
    rig.signer(front := behind(rig.node(only, keys=None)), flags=["--signing-api", f"127.0.0.1:{port}"])
    header = {"slot": "6", "proposer_index": "0", "parent_root": root(), "state_root": root(), "body_root": root()}
    subjects = {"BLOCK_V2": {"beacon_block": {"version": "ELECTRA", "block_header": header}}, "ATTESTATION": {"attestation": only.value(6)}}
    ask = lambda key, kind="BLOCK_V2": have_signed(api, key, kind, **subjects[kind]).status_code
    rig.until(6.1)
    wait_for("a first block", lambda: ask(0) == 200)
    return front, ask


@story
def test_313_a_signer_apart_signs_nothing_new_for_a_client_while_no_node_tells_it_the_time(rig):
    front, ask = signer_that_signs_in_slot_6(rig, lambda node: rig.enter_context(SilentFront(rig, node)))
    for silence in (503, 0), (502, 0), (504, SECONDS):
        front.has_news = silence
        time.sleep(0.2)
        assert [ask(24, "ATTESTATION"), ask(1), ask(0)] == [412, 412, 200], silence
    front.has_news = False
    wait_for("the block", lambda: ask(1) == 200)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the node may have learnt of a later time")
@story
def test_known_issue_313_a_client_gets_its_block_in_the_slot_in_which_the_signers_only_node_dies(rig):
    _, ask = signer_that_signs_in_slot_6(rig, lambda node: node)
    rig.started["a"].kill()
    rig.started["a"].wait()
    time.sleep(0.2)
    assert ask(1) == 200


@story
def test_314_a_clients_vote_does_not_end_the_aggregators_wait_for_the_signers_own(rig):
    [only], api = rig.beacon_nodes("main"), Node(port := rig.ports.pop())
    only.fault = lambda path, query, _: path == VALUE and query["slot"] == "6" and rig.until(6.82)
    rig.signer(rig.node(only, keys=None), flags=["--signing-api", f"127.0.0.1:{port}"])
    rig.until(6.3)
    assert have_signed(api, only.members(6)[0], "ATTESTATION", attestation=only.value(6)).ok
    assert_aggregated(rig, only, 6)


def assert_aggregated_after_a_pause_of_the_node(rig, slot, until):
    [only] = rig.beacon_nodes("main")
    rig.signer(rig.node(only, keys=None))
    wait_for("the votes", lambda: len(only.votes(slot)) >= 8, seconds=10 * SECONDS)
    rig.started["a"].send_signal(signal.SIGSTOP)
    rig.until(until)
    rig.started["a"].send_signal(signal.SIGCONT)
    rig.until(until + 1.5)
    assert_aggregated(rig, only, slot)


@story
def test_314_a_signer_apart_publishes_a_slots_aggregates_after_its_only_node_was_paused(rig):
    assert_aggregated_after_a_pause_of_the_node(rig, 6, until=8.5)


@story
def test_314_it_does_so_though_the_duties_of_four_later_slots_have_come(rig):
    assert_aggregated_after_a_pause_of_the_node(rig, 4, until=8.05)


@story
def test_376_a_slow_beacon_node_costs_no_slot_its_aggregates(rig):
    """It takes 0.6 of a slot to give an aggregate, and as long to take one."""
    [only] = rig.beacon_nodes("main")
    only.fault = lambda path, *_: "/aggregate_" in path and time.sleep(0.6 * SECONDS)
    rig.node(only)
    rig.until(11.5)
    missing = set(range(4, 9)) - {int(it["aggregate"]["data"]["slot"]) for it in only.aggregates}
    assert not missing, f"slots {missing} have no aggregate"


@story
def test_315_a_value_whose_source_the_chain_has_passed_does_not_keep_out_a_clients_vote(rig):
    (stuck, spare), api = rig.beacon_nodes("main", "main"), Node(port := rig.ports.pop())
    stuck.empty, value = set(range(3, 99)), stuck.value
    stuck.value = lambda slot: value(slot) | {"source": value(0)["source"]}
    spare.fault = lambda path, query, _: path == VALUE and query["slot"] in ("10", "12") and refuse(503)
    rig.signer(rig.node(stuck, spare, keys=None), flags=["--signing-api", f"127.0.0.1:{port}"])
    for slot in (10, 12):
        rig.until(slot + 0.6)
        assert (reply := have_signed(api, spare.members(slot)[0], "ATTESTATION", attestation=spare.value(slot))).ok, reply.text


def rivals_as_the_chain_justifies(rig):
    """In each epoch's first slot only the stuck one gives a value, and its source is the last epoch's."""
    stuck, spare = rig.beacon_nodes("main", "main")
    stuck.empty, value = set(range(3, 99)), stuck.value
    stuck.value = lambda slot: value(slot) | {"source": value(max(slot - 1, 0))["source"]}
    spare.fault = lambda path, query, _: path == VALUE and query["slot"] in ("8", "12", "16") and refuse(503)
    return stuck, spare


@story
def test_365_a_client_has_its_turn_before_a_last_resort_whose_source_may_be_old(rig):
    """It has a tenth of a slot, which a busy machine may miss, so one slot of three will do."""
    (stuck, spare), api = rivals_as_the_chain_justifies(rig), Node(port := rig.ports.pop())
    rig.signer(rig.node(stuck, spare, keys=None), flags=["--signing-api", f"127.0.0.1:{port}"])

    def is_signed(slot):
        rig.until(slot + 1 / 3)
        return have_signed(api, spare.members(slot)[0], "ATTESTATION", attestation=spare.value(slot)).ok

    assert any(map(is_signed, (8, 12, 16)))


@story
def test_365_with_no_client_that_last_resort_is_still_cast_and_aggregated(rig):
    stuck, spare = rivals_as_the_chain_justifies(rig)
    rig.signer(rig.node(stuck, spare, keys=None))
    assert_aggregated(rig, spare, 8)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the last resort has been cast at 0.6 of the slot")
@story
def test_known_issue_365_a_client_that_asks_late_in_the_slot_still_gets_its_right_vote(rig):
    """A busy machine may hold up the last resort until the client has asked, so all three slots must do."""
    (stuck, spare), port = rivals_as_the_chain_justifies(rig), rig.ports.pop()
    rig.signer(rig.node(stuck, spare, keys=None), flags=["--signing-api", f"127.0.0.1:{port}"])
    for slot in (8, 12, 16):
        rig.until(slot + 0.9)
        assert (reply := have_signed(Node(port), spare.members(slot)[0], "ATTESTATION", attestation=spare.value(slot))).ok, reply.text


def assert_aggregated_after_a_kill_of_the_node(rig, back_at):
    """The node dies as soon as it holds slot 6's batch, and loses its disk."""
    [only] = rig.beacon_nodes("main")
    node = rig.node(only, keys=None)
    rig.signer(node, flags=["--batches"])
    rig.until(6)
    wait_for("the votes", lambda: node.get("/sealcast/v1/aggregates/6").json().get("data"))
    rig.started["a"].kill()
    rig.started["a"].wait()
    shutil.rmtree(rig.folder / "a")
    rig.until(back_at)
    rig.start("a", *rig.started["a"].args)
    of_slot = lambda: [it["aggregate"] for it in only.aggregates if it["aggregate"]["data"]["slot"] == "6"]
    aggregate = wait_for("slot 6's aggregate", of_slot, seconds=4 * SECONDS)[0]
    assert (aggregate["data"], aggregate["aggregation_bits"]) == (only.value(6), "0xff01")
    keys, signature = [public_key(it) for it in only.members(6)], bytes.fromhex(aggregate["signature"][2:])
    assert bls.FastAggregateVerify(keys, vote_root(only.value(6)), signature)
    assert_aggregated(rig, only, int(back_at) + 3)


def vote_root(value, version="0x05000009"):
    as_bytes = lambda text: bytes.fromhex(text[2:])
    ends = {it: spec.Checkpoint(epoch=int(value[it]["epoch"]), root=as_bytes(value[it]["root"])) for it in ("source", "target")}
    data = spec.AttestationData(slot=int(value["slot"]), beacon_block_root=as_bytes(value["beacon_block_root"]), **ends)
    return spec.compute_signing_root(data, spec.compute_domain(spec.DOMAIN_BEACON_ATTESTER, spec.Version(version), spec.Root(root())))


@story
def test_366_a_signer_apart_publishes_its_own_votes_though_its_only_node_died_with_them(rig):
    assert_aggregated_after_a_kill_of_the_node(rig, back_at=7.1)


@story
def test_366_it_does_so_though_the_node_is_back_only_in_the_next_epoch(rig):
    assert_aggregated_after_a_kill_of_the_node(rig, back_at=9.1)


@story
def test_367_votes_by_a_reorgs_duties_are_counted_though_the_node_reads_its_committees_later(rig):
    """Block 8 changes its epoch's committees, and listing them takes longer than a question for the value is held."""
    [only] = rig.beacon_nodes("main")
    only.shuffling = lambda epoch: int(epoch == 2 and rig.now() >= 8.1)
    only.fault = lambda path, query, _: rig.until(8.45) if path.endswith("/committees") and rig.now() >= 8.1 else None
    node = rig.node(only, keys=None)
    rig.signer(node)
    rig.until(9.1)
    assert [it["aggregation_bits"] for it in node.data("/sealcast/v1/aggregates/8")] == ["0xff01"]


def bits_taken(beacon_node, slot):
    return [it["aggregate"]["aggregation_bits"] for it in beacon_node.aggregates if it["aggregate"]["data"]["slot"] == str(slot)]


@story
def test_366_it_does_so_though_the_node_is_back_within_the_slot_and_its_beacon_node_is_not(rig):
    [only] = rig.beacon_nodes("main")
    node = rig.node(only, keys=None)
    rig.signer(node, flags=["--batches"])
    rig.until(6)
    wait_for("the votes", lambda: node.get("/sealcast/v1/aggregates/6").json().get("data"))

    def fault(*_):
        if rig.now() < 7.5:
            raise ConnectionResetError

    only.fault = fault
    rig.started["a"].kill()
    rig.started["a"].wait()
    rig.start("a", *rig.started["a"].args)
    assert wait_for("slot 6's aggregate", lambda: bits_taken(only, 6), seconds=5 * SECONDS)[0] == "0xff01"


@story
def test_366_a_signer_apart_publishes_no_invalid_aggregate_if_its_node_restarts_in_a_reshuffled_slot(rig):
    """Each slot's block comes after the votes and moves every duty. A busy machine may hide that once, so all five must do."""
    [only], slots, reshuffled = rig.beacon_nodes("main"), (8, 12, 16, 20, 24), set()
    head, held_back = only.head, lambda: min(set(slots) - reshuffled, default=99)
    only.head = lambda limit=1e9: head(min(limit, held_back() - 1))
    only.shuffling = lambda epoch: int(4 * epoch in reshuffled)
    rig.signer(rig.node(only, keys=None))
    for slot in slots:
        while len(only.votes(slot)) < 8:
            assert rig.now() < slot + 3, "no votes"
            time.sleep(0.05)
        reshuffled.add(slot)
        time.sleep(0.05 * SECONDS)
        rig.started["a"].kill()
        rig.started["a"].wait()
        rig.start("a", *rig.started["a"].args)
        rig.until(slot + 3)
        for aggregate in [it["aggregate"] for it in only.aggregates if it["aggregate"]["data"]["slot"] == str(slot)]:
            bits = bytes.fromhex(aggregate["aggregation_bits"][2:])[0]
            keys = [public_key(it) for at, it in enumerate(only.members(slot)) if bits >> at & 1]
            signature = bytes.fromhex(aggregate["signature"][2:])
            assert bls.FastAggregateVerify(keys, vote_root(aggregate["data"]), signature), f"slot {slot}'s aggregate is invalid"


def assert_its_votes_are_placed_anew(rig, is_node_down):
    """After the votes, a reorg turns slot 6's committee round. The signer has its first five members."""
    [only], is_reshuffled = rig.beacon_nodes("main"), []
    head = only.head
    only.head = lambda limit=1e9: head(limit if is_reshuffled else min(limit, 5))
    members, dependent_root = only.members, only.dependent_root
    only.members = lambda slot: members(slot)[:: -1 if is_reshuffled and slot == 6 else 1]
    only.dependent_root = lambda epoch: root("turned") if is_reshuffled and epoch == 1 else dependent_root(epoch)
    node = rig.node(only, keys=None)
    rig.signer(node, keys="16-20", flags=["--batches"])
    rig.until(6)
    wait_for("the votes", lambda: node.get("/sealcast/v1/aggregates/6").json().get("data"))
    value = only.value(6)
    if is_node_down:
        rig.started["a"].kill()
        rig.started["a"].wait()
    is_reshuffled.append(True)
    if is_node_down:
        rig.until(7.1)
        rig.start("a", *rig.started["a"].args)
    assert wait_for("slot 6's aggregate", lambda: bits_taken(only, 6), seconds=4 * SECONDS) == ["0xf801"]
    [signature] = [it["aggregate"]["signature"] for it in only.aggregates if it["aggregate"]["data"]["slot"] == "6"]
    assert bls.FastAggregateVerify([public_key(it) for it in range(16, 21)], vote_root(value), bytes.fromhex(signature[2:]))


@story
def test_366_it_places_its_votes_by_the_committee_that_a_reorg_has_given_them_while_its_node_was_down(rig):
    assert_its_votes_are_placed_anew(rig, is_node_down=True)


@story
def test_30_it_does_so_beside_a_node_that_has_kept_the_old_committee(rig):
    assert_its_votes_are_placed_anew(rig, is_node_down=False)


@story
def test_367_a_batch_by_a_reorgs_duties_reaches_the_chain_though_the_node_lacks_its_committees(rig):
    """Block 8 changes its epoch's committees, and they are listed only once slot 9 is over."""
    [only] = rig.beacon_nodes("main")
    only.shuffling = lambda epoch: 2 * (epoch == 2 and rig.now() >= 8.1)
    only.fault = lambda path, *_: rig.until(10) if path.endswith("/committees") and rig.now() >= 8.1 else None
    rig.signer(rig.node(only, keys=None), keys="8-31", flags=["--batches"])
    rig.until(10.5)
    assert sorted({int(it["attester_index"]) for it in only.votes(9)}) == only.members(9)


@story
def test_367_so_it_does_through_a_node_that_hands_no_vote_over(rig):
    [only] = rig.beacon_nodes("main")
    only.shuffling = lambda epoch: 2 * (epoch == 2 and rig.now() >= 8.1)
    only.fault = lambda path, *_: rig.until(11) if path.endswith("/committees") and rig.now() >= 8.1 else None
    rig.signer(rig.node(only, keys=None, more=["--no-hand-over"]), keys="8-31", flags=["--batches"])
    rig.until(12)
    assert only.votes(9) or bits_taken(only, 9)


@story
def test_30_votes_under_a_reorgs_committees_reach_the_chain_through_a_node_that_has_kept_the_old(rig):
    """Validator 8 votes in slot 5, and a reorg then gives that slot to the first eight. Only their vote is handed over."""
    [only], is_reshuffled = rig.beacon_nodes("main"), []
    only.shuffling = lambda epoch: int(epoch == 1 and bool(is_reshuffled))
    node = rig.node(only, keys="8", more=["--no-hand-over"])
    rig.until(5)
    wait_for("the first vote", lambda: node.get("/sealcast/v1/aggregates/5").json().get("data"))
    is_reshuffled.append(True)
    vote = {"committee_index": "0", "attester_index": "0", "data": only.value(5), "signature": "0x" + bls.Sign(secret_key(0), vote_root(only.value(5))).hex()}
    assert node.post(SINGLES, [vote]).status_code == 400
    assert wait_for("the vote", lambda: [it["attester_index"] for it in only.votes(5)]) == ["0"]


@story
def test_318_an_aggregate_refused_at_its_first_offer_is_offered_again_after_two_slots(rig):
    [only], offers = rig.beacon_nodes("main"), []

    def fault(path, _, body):
        if path == AGGREGATES and body[0]["message"]["aggregate"]["data"]["slot"] == "6":
            offers.append(rig.now())
            if offers[-1] < offers[0] + 2.1:
                refuse(400)

    only.fault = fault
    rig.node(only, more=["--batches", "--no-hand-over"])
    rig.until(9)
    assert wait_for("slot 6's aggregate", lambda: bits_taken(only, 6), seconds=4 * SECONDS)[0] == "0xff01"


def assert_a_clients_aggregate_waits(rig, flags):
    """On a busy machine the wait may run out first."""
    [only], api = rig.beacon_nodes("main"), Node(port := rig.ports.pop())
    node = rig.node(only, keys=None)
    rig.signer(node, flags=[*flags, "--signing-api", f"127.0.0.1:{port}"])
    rig.until(6)
    wait_for("the votes", lambda: node.get("/sealcast/v1/aggregates/6").json().get("data"))
    junk, first = "0xc0" + "00" * 95, only.members(6)[0]
    aggregate = {"aggregation_bits": "0x0101", "data": only.value(6), "signature": junk, "committee_bits": "0x01" + "00" * 7}
    message = {"aggregator_index": str(first), "aggregate": aggregate, "selection_proof": junk}
    reply = have_signed(api, first, "AGGREGATE_AND_PROOF_V2", aggregate_and_proof={"version": "ELECTRA", "data": message})
    assert reply.ok, reply.text
    assert rig.now() > 6.86 or "6" in [it["aggregate"]["data"]["slot"] for it in only.aggregates]


@story
def test_369_a_clients_aggregate_that_lacks_the_signers_batch_is_signed_after_the_signers_own_has_left(rig):
    assert_a_clients_aggregate_waits(rig, ["--batches"])


@story
def test_660_so_is_one_that_lacks_its_singles(rig):
    assert_a_clients_aggregate_waits(rig, [])


@story
def test_167_a_validator_is_live_whose_vote_only_the_node_has(rig):
    [only] = rig.beacon_nodes("main")
    only.fault = calling_live(lambda _, validator: validator == 17)
    node = rig.node(only, keys="8")
    wait_for("the vote", lambda: only.votes(5), seconds=12 * SECONDS)
    rig.until(6.1)
    listed = node.post("/eth/v1/validator/liveness/1", ["8", "9", "17"]).json()["data"]
    assert [it["is_live"] for it in listed] == [True, False, True]


@story
def test_356_a_restarted_node_denies_no_vote_that_it_had_counted(rig):
    [only] = rig.beacon_nodes("main")
    only.fault = calling_live(lambda *_: False)
    rig.node(only, keys="0,8")
    wait_for("the votes", lambda: only.votes(5) and only.votes(8), seconds=16 * SECONDS)
    rig.until(9.3)
    rig.started["a"].terminate()
    rig.started["a"].wait()
    node = rig.node(only, keys=None)
    ask = lambda epoch, index: node.post(f"/eth/v1/validator/liveness/{epoch}", [index])
    wait_for("the saved slots", lambda: node.get("/sealcast/v1/aggregates/5").ok)
    for reply in ask(1, "8"), ask(2, "0"):
        assert reply.status_code == 503 or reply.json()["data"][0]["is_live"]
    # It reads no epoch that has ended, so on a slow machine it may never be able to tell.
    wait_for("an answer", lambda: all(ask(2, it).ok for it in "01") or rig.now() >= 12, seconds=4 * SECONDS)
    assert rig.now() >= 12 or [ask(2, it).json()["data"][0]["is_live"] for it in "01"] == [True, False]


def unread_committees_after_a_reorg(rig, more=()):
    """Once the node has epoch 2, a reorg changes it, and the beacon node will not list its new committees."""
    [only] = rig.beacon_nodes("main")
    node = rig.node(only, keys="0,8,16,24", more=more)
    wait_for("the committees", lambda: node.get(f"{COMMITTEES}?epoch=2").ok, seconds=8 * SECONDS)
    rig.until(8)
    only.fault = lambda path, query, _: path.endswith("/committees") and query["epoch"] == "2" and refuse(500)
    only.shuffling = lambda epoch: int(epoch == 2)
    return only, node


@story
def test_317_a_node_answers_nothing_by_committees_that_a_reorg_has_replaced(rig):
    only, node = unread_committees_after_a_reorg(rig)
    fate = lambda validator: node.data(f"/sealcast/v1/votes/9?id={validator}")[0]
    rig.until(10.5)
    assert node.get(f"{COMMITTEES}?slot=11").status_code == 503
    assert not any(node.get(f"/sealcast/v1/aggregates/{slot}").json().get("witnessed") for slot in (9, 10))
    # By the old committees, 8 to 15 had a duty in that slot. By the chain's, 0 to 7 had.
    assert [fate(it)["outcome"] for it in (1, 9)] == ["unknown"] * 2
    assert fate(8)["reason"] == "no_head"
    wait_for("its health", lambda: node.get("/eth/v1/node/health").status_code == 206)
    assert not node.data(SYNCING)["is_syncing"], "a client's votes still reach the beacon node"
    only.fault = lambda *_: None
    wait_for("its health", lambda: node.get("/eth/v1/node/health").status_code == 200)
    assert fate(1)["outcome"] == "unknown"


@story
def test_317_a_node_that_hands_no_vote_over_is_unwell_while_it_lacks_the_committees(rig):
    _, node = unread_committees_after_a_reorg(rig, ["--no-hand-over"])
    wait_for("its health", lambda: node.get("/eth/v1/node/health").status_code == 503 and node.data(SYNCING)["is_syncing"])


@story
def test_319_a_node_denies_no_vote_that_went_over_sealcast_alone_while_it_was_paused(rig):
    [only] = rig.beacon_nodes("main")
    only.fault = calling_live(lambda *_: False)
    rig.network(only, "ab")
    paused, _ = (rig.node(only, name=name, keys=keys, more=["--no-hand-over"]) for name, keys in [("a", None), ("b", "8")])
    ask = lambda epoch, index: paused.post(f"/eth/v1/validator/liveness/{epoch}", [index])
    rig.until(4.3)
    rig.started["a"].send_signal(signal.SIGSTOP)
    rig.until(7.2)
    rig.started["a"].send_signal(signal.SIGCONT)
    rig.until(8.5)
    reply = ask(1, "8")
    assert reply.status_code == 503 or reply.json()["data"][0]["is_live"]
    is_denied = lambda reply: reply.ok and not reply.json()["data"][0]["is_live"]
    wait_for("a no, of an epoch that it has seen", lambda: rig.now() > 12 and is_denied(ask(int(rig.now()) // 4 - 1, "17")), seconds=24 * SECONDS)


@story
def test_319_a_node_denies_no_vote_by_committees_that_a_reorg_has_put_in_doubt(rig):
    only, node = unread_committees_after_a_reorg(rig, more=["--no-hand-over"])
    fault, denying = only.fault, calling_live(lambda *_: False)
    only.fault = lambda *request: denying(*request) or fault(*request)
    wait_for("the doubt", lambda: node.get(f"{COMMITTEES}?slot=11").status_code == 503, seconds=4 * SECONDS)
    assert node.post("/eth/v1/validator/liveness/2", ["25"]).status_code == 503


@story
def test_319_a_node_that_hands_over_denies_no_vote_that_another_kept_on_sealcast(rig):
    [only] = rig.beacon_nodes("main")
    only.fault = calling_live(lambda *_: False)
    rig.network(only, "ab")
    paused = rig.node(only, keys=None)
    rig.node(only, name="b", keys="8", more=["--no-hand-over"])
    wait_for("the committees", lambda: paused.get(f"{COMMITTEES}?epoch=1").ok, seconds=8 * SECONDS)
    rig.started["a"].send_signal(signal.SIGSTOP)
    rig.until(7.2)
    rig.started["a"].send_signal(signal.SIGCONT)
    for _ in range(20):
        reply = paused.post("/eth/v1/validator/liveness/1", ["8"])
        assert reply.status_code == 503 or reply.json()["data"][0]["is_live"]
        time.sleep(SECONDS / 10)


@story
def test_356_nor_one_of_the_slot_that_its_stop_cut_short(rig):
    [only] = rig.beacon_nodes("main")
    only.fault = calling_live(lambda *_: False)
    rig.node(only, keys="8")
    wait_for("the vote", lambda: only.votes(9), seconds=16 * SECONDS)
    rig.started["a"].kill()
    rig.until(10)
    node = rig.node(only, keys=None)
    wait_for("the saved slots", lambda: node.get("/sealcast/v1/aggregates/7").ok)
    while rig.now() < 12:
        reply = node.post("/eth/v1/validator/liveness/2", ["8"])
        assert reply.status_code == 503 or reply.json()["data"][0]["is_live"]
        time.sleep(0.1)


@story
def test_358_a_refused_item_does_not_hide_that_no_beacon_node_has_the_others(rig):
    [only] = rig.beacon_nodes("main")
    node = rig.node(only, keys="0,8,16,24")

    def reasons():
        if not (votes := only.votes(slot := int(rig.now()))):
            return None
        only.fault = lambda path, *_: path == SINGLES and refuse(503)
        vote = {name: it for name, it in votes[0].items() if name != "at"}
        failures = node.post(SINGLES, [vote, unsigned_vote(only, slot - 1)]).json()["failures"]
        only.fault = lambda *_: None
        return int(rig.now()) == slot and [it["reason"] for it in failures]

    rig.until(4)
    assert wait_for("an answer within the slot", reasons, seconds=16 * SECONDS) == ["not_handed_over", "slot_over"]


@story
def test_170_the_relay_turns_to_the_spare_if_the_first_beacon_node_is_busy(rig):
    (first, spare), asked = rig.beacon_nodes("main", "main"), "/eth/v1/beacon/blinded_blocks/"
    first.fault = lambda path, *_: path.startswith(asked) and refuse(int(path.removeprefix(asked)))
    node = rig.node(first, spare, keys=None)
    rig.until(0.5)
    wait_for("both beacon nodes", lambda: usable(node) == [True, True])
    assert [node.get(asked + status).status_code for status in ("408", "429", "400")] == [200, 200, 400]


@story
def test_171_a_failed_question_about_the_next_epoch_costs_a_signer_apart_no_aggregate(rig):
    [only] = rig.beacon_nodes("main")

    def fault(path, query, body):
        if path.endswith("/aggregate_attestation"):
            time.sleep(0.15)
        # The node cannot read that epoch either, and so passes on the error.
        if query.get("epoch") == "2" or path.endswith("/attester/2") and len(body) > 1:
            refuse(500)

    only.fault = fault
    rig.signer(rig.node(only, keys=None), flags=["--batches"])
    rig.until(8.5)
    assert "0xff01" in [it["aggregate"]["aggregation_bits"] for it in only.aggregates if it["aggregate"]["data"]["slot"] == "7"]


@story
def test_166_a_node_that_has_just_started_counts_votes_for_a_block_from_before_its_time(rig):
    well, lagging = rig.beacon_nodes("main", "main")
    lagging.empty = set(range(5, 99))
    rig.network(well, "ab")
    rig.node(lagging, name="b")
    rig.until(6.2)
    node = rig.node(well, keys=None)
    rig.until(9)
    counted = [(it["data"], it["aggregation_bits"]) for it in node.data("/sealcast/v1/aggregates/8")]
    assert counted == [(lagging.value(8), "0xff01")]


def note_posts(beacon_node, wanted):
    posted = []
    beacon_node.fault = lambda path, _, body: path == wanted and posted.append(body)
    return posted


@story
def test_every_beacon_node_gets_a_proposers_preferences_and_gets_them_again_after_a_restart(rig):
    path, (first, spare) = "/eth/v1/validator/proposer_preferences", rig.beacon_nodes("main", "main")
    of_first, of_spare = note_posts(first, path), note_posts(spare, path)
    node = rig.node(first, spare, keys=None)
    wait_for("both", lambda: all(usable(node)))
    assert node.post(path, ["preferences"]).ok
    wait_for("the posts", lambda: of_first and of_spare)
    spare.is_syncing = True
    wait_for("the outage", lambda: usable(node) == [True, False])
    spare.is_syncing = False
    wait_for("the second post", lambda: len(of_spare) == 2)
    rig.until(rig.now() + 1.5)
    assert (of_first, of_spare) == ([["preferences"]], [["preferences"]] * 2)


@story
def test_a_payload_is_fetched_from_and_published_at_the_beacon_node_that_built_it(rig):
    first, spare = rig.beacon_nodes("main", "main")
    first.fault = lambda path, _, body: "execution_payload_envelopes" in path and refuse(400 if body else 404)
    published = note_posts(spare, path := "/eth/v1/beacon/execution_payload_envelopes")
    node = rig.node(first, spare, keys=None)
    wait_for("both", lambda: all(usable(node)))
    assert node.get(f"/eth/v1/validator/execution_payload_envelopes/1/{root()}").ok
    assert node.post(path, {"blobs": []}).ok and {"blobs": []} in published


@story
def test_a_refusal_of_some_aggregates_lists_them(rig):
    [only] = rig.beacon_nodes("main")
    node, answer = rig.node(only, keys=None), only.answer
    refusal = b'{"code": 400, "message": "some failed", "failures": [{"index": "2", "message": "late"}, {"index": 0, "message": "known"}]}'
    only.answer = lambda it: it.reply(400, {"Content-Type": "application/json"}, refusal) if it.path == AGGREGATES else answer(it)
    wait_for("the beacon node", lambda: all(usable(node)))
    reply = node.post(AGGREGATES, [{}] * 3)
    assert (reply.status_code, [(it["index"], it["message"]) for it in reply.json()["failures"]]) == (400, [(0, "known"), (2, "late")])


@story
def test_a_node_without_peers_is_healthy_only_if_it_hands_votes_over(rig):
    [only] = rig.beacon_nodes("main")
    rig.network(only, "ab")
    for flags, status in [([], 200), (["--no-hand-over"], 206)]:
        node = rig.node(only, more=flags)
        rig.until(max(0, rig.now()) + 2)
        assert (node.get("/eth/v1/node/health").status_code, node.data("/sealcast/v1/status")["ready"]) == (status, False)
        rig.started["a"].kill()
        rig.started["a"].wait()


@story
def test_a_late_vote_under_any_fork_of_the_chain_is_told_whether_a_beacon_node_took_it(rig):
    [only] = rig.beacon_nodes("main")
    only.forks = {"HEZE_FORK_EPOCH": 0, "HEZE_FORK_VERSION": "0x08000009", "DENEB_FORK_EPOCH": 0, "DENEB_FORK_VERSION": "0x04000009"}
    node = rig.node(only, keys=None)
    rig.until(2)
    post = lambda fork: node.post(SINGLES, [unsigned_vote(only, 1)], headers={"Eth-Consensus-Version": fork}).json()
    assert all("send `electra` or `fulu` or `gloas` or `heze`" in post(fork)["message"] for fork in ["deneb", "other"])
    [failure] = wait_for("the beacon node's word", lambda: [it for it in post("HEZE")["failures"] if "a beacon node took it" in it["message"]])
    assert failure["reason"] == "slot_over" and only.votes(1)
    only.fault = lambda path, *_: path == SINGLES and refuse(400)
    assert "took it" not in post("heze")["message"]


@story
def test_each_validator_is_subscribed_at_a_hosted_beacon_node_that_has_only_the_new_event(rig):
    [only], subscribed = rig.beacon_nodes("main"), []

    def fault(path, query, body):
        if query.get("key") != "secret" or query.get("topics") == "head":
            refuse(400)
        subscribed.extend(body if path.endswith("subscriptions") else [])

    only.fault, only.url = fault, only.url + "/?key=secret"
    rig.node(only)
    rig.assert_all_voted(only)
    assert min(it["at"] % 1 for it in only.singles if it["at"] > 4) < 0.3, "every vote waited for the deadline"
    of_slot = [it for it in subscribed if it["slot"] == "7"]
    assert sorted({int(it["validator_index"]) for it in of_slot}) == only.members(7)
    assert any(it["is_aggregator"] for it in of_slot) and "secret" not in rig.log("a")


@story
def test_a_block_that_cannot_be_read_hides_no_other_and_no_vote_that_it_may_hold_is_called_missing(rig):
    """Block 6 holds the votes of slot 5, and block 9 those of slot 8. The others' lists are `null`."""
    [only], reads = rig.beacon_nodes("main"), []
    whole = {"aggregation_bits": "0xff01", "committee_bits": "0x01" + "00" * 7, "signature": "0xc0" + "00" * 95}
    only.held_by = lambda slot: [whole | {"data": only.value(slot - 1)}] if slot in (6, 9) else None
    of_block = lambda slot: f"/eth/v2/beacon/blocks/{only.block(slot)}/attestations"
    only.fault = lambda path, *_: reads.append(path) or path == of_block(6) and refuse(500)
    node = rig.node(only)
    fates = lambda: [node.data(f"/sealcast/v1/votes/{slot}", id=only.members(slot)[0])[0]["block"]["state"] for slot in (4, 5, 6, 8)]
    rig.until(11.5)
    assert fates() == ["waiting", "waiting", "missing", "included"]
    assert reads.count(of_block(7)) == 1
    only.fault = lambda *_: None
    wait_for("the block", lambda: fates() == ["missing", "included", "missing", "included"])


def with_a_spare(rig, keys=None):
    first, spare = rig.beacon_nodes("main", "main")
    node = rig.node(first, spare, keys=keys)
    rig.until(0.5)
    wait_for("both beacon nodes", lambda: all(usable(node)))
    return first, spare, node


def total_stake(node, slot):
    """Waits until the node knows it."""
    return int(wait_for("the stakes", lambda: node.get(f"/sealcast/v1/validator_sets/{slot}"), seconds=6 * SECONDS).json()["data"]["total_stake"])


@story
def test_550_an_epochs_stake_is_not_taken_from_a_state_that_has_not_reached_it(rig):
    [only] = rig.beacon_nodes("main")
    only.advances_states, only.empty = False, {4, 5}
    rig.balance = lambda validator, epoch: 2048 if validator == 7 and epoch >= 1 else 32
    node = rig.node(only, keys=None)
    rig.until(4.05)
    node.get("/sealcast/v1/validator_sets/4")
    assert [total_stake(node, slot) for slot in (3, 4)] == [8 * 32, 7 * 32 + 2048]


@story
def test_551_a_client_is_told_of_a_key_that_only_a_spare_has_heard_and_of_no_idle_one_while_that_fails(rig):
    first, spare, node = with_a_spare(rig)
    first.fault, spare.fault = (calling_live(lambda _, validator, heard=heard: validator == heard) for heard in (1, 2))
    ask = lambda *indices: node.post("/eth/v1/validator/liveness/1", indices)
    rig.until(8.5)
    assert [it["is_live"] for it in wait_for("an answer", lambda: ask("1", "2")).json()["data"]] == [True, True]
    assert wait_for("an answer", lambda: ask("3")).json()["data"] == [{"index": "3", "is_live": False}]
    spare.fault = lambda path, *_: "/liveness/" in path and refuse(500)
    assert ask("2").status_code == 503
    assert ask("1", "2").json()["data"] == [{"index": "1", "is_live": True}]
    spare.fault = lambda path, *_: "/liveness/" in path and {"data": [{"index": "2", "is_live": True}]}
    assert ask("2", "3").json()["data"] == [{"index": "2", "is_live": True}]
    assert node.post(f"/eth/v1/validator/liveness/{2**64 - 1}", ["1"]).status_code == 400


@story
def test_552_a_node_that_starts_reads_the_epoch_before_and_has_its_certificates(rig):
    [only] = rig.beacon_nodes("main")
    node = rig.node(only)
    rig.until(7)
    before = wait_for("a certificate", lambda: node.get("/sealcast/v1/certificates/6")).json()["data"]
    rig.started["a"].terminate()
    rig.started["a"].wait()
    rig.until(8)
    node = rig.node(only)
    assert before and wait_for("it again", lambda: node.get("/sealcast/v1/certificates/6"), seconds=4 * SECONDS).json()["data"] == before


@story
def test_553_a_client_is_asked_for_json_unless_every_beacon_node_takes_its_ssz(rig):
    first, spare, node = with_a_spare(rig)
    status = lambda body: node.post("/eth/v1/validator/register_validator", body).status_code
    wait_for("both to take it", lambda: status(bytes(180)) == 200)
    first.fault = lambda _, __, body: isinstance(body, bytes) and refuse(415)
    assert [status(bytes(180)), status([])] == [415, 200]
    first.is_syncing = True
    wait_for("its outage", lambda: usable(node) == [False, True])
    posted = note_posts(spare, "/eth/v1/validator/register_validator")
    assert [status(bytes(360)), status([])] == [415, 200]
    wait_for("the post all the same", lambda: bytes(360) in posted)


def not_handed_over(rig, node, beacon_node):
    """The places of those among two good votes that the node says no beacon node took."""

    def attempt():
        slot = int(rig.now()) + 1
        rig.until(slot + 0.12)
        value = beacon_node.value(slot)
        sign = lambda it: {"attester_index": str(it), "signature": "0x" + bls.Sign(secret_key(it), vote_root(value)).hex()}
        reply = node.post(SINGLES, [unsigned_vote(beacon_node, slot) | sign(it) for it in beacon_node.members(slot)[:2]])
        failures = [] if reply.ok else reply.json().get("failures", [{"reason": None}])
        return all(it["reason"] == "not_handed_over" for it in failures) and [[it["index"] for it in failures]]

    return wait_for("votes that are counted", attempt, seconds=10 * SECONDS)[0]


@story
def test_554_a_vote_is_not_handed_over_by_a_redirect_or_to_what_is_no_beacon_node(rig):
    first, moved, behind, other = rig.beacon_nodes(*["main"] * 4)
    first.fault = lambda path, *_: path == SINGLES and refuse(503)
    moved.fault = lambda path, *_: path == SINGLES and refuse(301, headers={"Location": behind.url + "/"})
    other.answer = lambda request: request.reply(200, {}, b"")
    node = rig.node(first, moved, other, keys=None)
    assert not_handed_over(rig, node, first) == [0, 1]
    moved.fault = lambda path, *_: path == SINGLES and {"jsonrpc": "2.0", "error": {"code": -32600}}
    assert not_handed_over(rig, node, first) == [0, 1]
    moved.fault = lambda path, *_: path == SINGLES and refuse(308, headers={"Location": behind.url + path})
    assert not_handed_over(rig, node, first) == [] and behind.singles


@story
def test_555_only_a_400_that_names_items_of_the_list_shows_that_the_others_were_taken(rig):
    [only] = rig.beacon_nodes("main")
    node = rig.node(only, keys=None)
    rig.until(2)

    def taken(status, *named):
        only.fault = lambda path, *_: path == SINGLES and refuse(status, failures=[{"index": it} for it in named])
        return ["took it" in it["message"] for it in node.post(SINGLES, [unsigned_vote(only, 1)] * 2).json()["failures"]]

    wait_for("the beacon node's word", lambda: taken(400, 0) == [False, True])
    assert [taken(500, 0), taken(400, 2), taken(400, 0, None)] == [[False, False]] * 3


@story
def test_556_a_validators_request_goes_to_the_spare_if_the_first_hangs_stalls_or_refuses(rig):
    first, _, node = with_a_spare(rig)
    answer = first.answer

    def fail(request):
        match request.path.partition("?fail=")[2]:
            case "":
                return answer(request)
            case "refuse":
                return request.reply(400, {}, b"{}")
            case "stall":
                request.reply(200, {})
        wait_for("the story's end", lambda: rig.has_ended, seconds=600)

    first.answer = fail
    for how in "hang", "stall", "refuse":
        for path in "/eth/v3/validator/blocks/2", "/eth/v1/validator/duties/proposer/0":
            assert node.get(f"{path}?fail={how}").ok
        assert node.post(f"/eth/v1/beacon/pool/sync_committees?fail={how}", []).ok


@story
def test_557_a_request_for_balances_that_is_never_answered_holds_up_no_quorum(rig):
    [only], lost = rig.beacon_nodes("main"), iter([True])
    node = rig.node(only)
    rig.until(4.2)
    only.fault = lambda path, *_: path.endswith("/validators") and next(lost, False) and rig.until(12)
    assert total_stake(node, 4) == 8 * 32
    told = events(node.get("/sealcast/v1/events?topics=quorum", headers={"Last-Event-ID": "3"}, stream=True))
    assert next(body["slot"] for name, body in told if name) == "4"


def assert_no_circle(rig, upstream, singles=4 * 8):
    """Each node names the one that `upstream` gives it first, and then a real beacon node."""
    [real], ports = rig.beacon_nodes("main"), {name: rig.ports.pop() for name in upstream}
    rig.network(real, upstream)
    for name, port in ports.items():
        first = f"{Node(ports[upstream[name]]).url}," if upstream[name] else ""
        flags = ["--identity", f"{name}.key", "--data-dir", name, "--api", f"127.0.0.1:{port}", "--beacon-node", first + real.url]
        rig.start(name, SEALCAST, "node", *flags, *(["--interop-keys", ALL] if name == "a" else []))
    rig.assert_all_voted(real, range(4, 6))
    assert len(real.votes(4)) <= singles
    return Node(ports["a"])


@story
def test_558_a_node_does_not_follow_itself(rig):
    assert usable(assert_no_circle(rig, {"a": "a"})) == [False, True]
    assert "follows itself" in rig.log("a")


@story
def test_558_two_nodes_do_not_follow_each_other(rig):
    assert usable(assert_no_circle(rig, {"a": "b", "b": "a"})) == [False, True]


@story
def test_558_a_node_may_follow_others_in_a_row(rig):
    node = assert_no_circle(rig, {"a": "b", "b": "c", "c": None}, singles=3 * 4 * 8)
    wait_for("both", lambda: all(usable(node)))


@story
def test_559_a_key_in_the_address_is_not_shown_though_an_error_repeats_it(rig):
    first, refusing, babbling = rig.beacon_nodes("main", "main", "main")
    first.fault = lambda path, query, _: "/blocks/" in path and refuse(404, f"nothing at {query}")
    refusing.fault, babbling.fault = lambda _, query, __: refuse(404, f"nothing at {query}"), lambda _, query, __: {"data": f"nothing at {query}"}
    for it in first, refusing, babbling:
        it.url += "/?apikey=s3cr3t"
    node = rig.node(first, refusing, babbling, keys=None)
    wait_for("both warnings", lambda: rig.log("a").count("nothing at") >= 2 and usable(node)[0])
    for text in rig.log("a"), node.get("/sealcast/v1/node").text, node.get("/eth/v2/beacon/blocks/1").text:
        assert "nothing at" in text and "s3cr3t" not in text


@story
def test_560_a_header_that_cannot_be_read_hides_no_later_block_and_no_earlier_vote_is_called_missing(rig):
    """Block 6 holds the votes of slot 5, and block 9 those of slot 8."""
    [only] = rig.beacon_nodes("main")
    whole = {"aggregation_bits": "0xff01", "committee_bits": "0x01" + "00" * 7, "signature": "0xc0" + "00" * 95}
    only.held_by = lambda slot: [whole | {"data": only.value(slot - 1)}] * (slot in (6, 9))
    is_of_6 = lambda path: path.endswith(f"/headers/{only.block(6)}") or path.endswith("/headers/head") and only.head() == 6
    only.fault = lambda path, *_: is_of_6(path) and refuse(500)
    node = rig.node(only)
    fates = lambda: [node.data(f"/sealcast/v1/votes/{slot}", id=only.members(slot)[0])[0]["block"]["state"] for slot in (4, 5, 7, 8)]
    rig.until(9)
    wait_for("the later blocks", lambda: fates() == ["waiting", "waiting", "missing", "included"])
    only.fault = lambda *_: None
    wait_for("the header", lambda: fates() == ["missing", "included", "missing", "included"])


@story
def test_561_a_first_beacon_node_that_missed_a_fork_is_left_though_it_got_a_block_under_the_old_rules(rig):
    first, spare = rig.beacon_nodes("old rules", "main")
    rig.genesis -= 20 * SECONDS
    first.empty, spare.forks = set(range(5, 99)), fulu_at(1)
    spare.is_syncing = True
    node = rig.node(first, spare)
    wait_for("the first to be heard first", lambda: usable(node)[0])
    spare.is_syncing = False
    rig.assert_all_voted(spare, range(28, 30))
    assert usable(node) == [False, True]


@story
def test_561_so_is_one_that_has_a_forks_old_date(rig):
    first, spare = rig.beacon_nodes("main", "main")
    rig.genesis -= 20 * SECONDS
    first.empty, first.forks, spare.forks = set(range(4, 99)), fulu_at(1), fulu_at(100)
    node = rig.node(first, spare)
    rig.assert_all_voted(spare, range(28, 30))
    assert usable(node) == [False, True]


@story
def test_562_a_fork_that_is_put_off_with_no_new_date_costs_no_vote_at_the_old(rig):
    [only] = rig.beacon_nodes("main")
    only.forks, only.empty = fulu_at(2), {8, 9}
    node = rig.node(only)
    rig.until(0.5)
    wait_for("the beacon node", lambda: all(usable(node)))
    only.forks, only.is_syncing = fulu_at(2**64 - 1), True
    wait_for("its restart", lambda: not any(usable(node)))
    only.is_syncing = False
    rig.assert_all_voted(only, range(8, 10))


@story
def test_562_a_proposer_gets_its_block_though_only_the_network_file_still_has_the_fork(rig):
    [only] = rig.beacon_nodes("main")
    only.forks, only.empty = fulu_at(1), set(range(4, 99))
    rig.network(only)
    only.forks = {}
    node = rig.node(only, keys=None)
    rig.until(4.5)
    assert node.get("/eth/v3/validator/blocks/4").ok


@story
def test_562_empty_slots_have_votes_though_only_the_network_file_still_has_the_fork(rig):
    [only] = rig.beacon_nodes("main")
    only.forks, only.empty = fulu_at(1), {4, 5}
    rig.network(only)
    only.forks = {}
    rig.node(only)
    rig.assert_all_voted(only, range(4, 6))


def assert_offered_again(rig, fault):
    """From its vote in slot 5 until slot 7, the only key meets this fault. Like most on a real chain, it does not aggregate."""
    rig.size = 32
    domain = spec.compute_domain(spec.DOMAIN_SELECTION_PROOF, spec.Version("0x05000009"), spec.Root(root()))
    proof = lambda it: bls.Sign(secret_key(it), spec.compute_signing_root(spec.Slot(5), domain))
    voter = next(it for it in range(32, 64) if sha256(proof(it)).digest()[0] % 2)
    assert all(map(key_of, range(128)))
    rig.genesis, [only], offers = int(time.time()) + 4, rig.beacon_nodes("main"), []
    only.fault = lambda path, *_: path == SINGLES and rig.now() > 5 and offers.append(path) or offers and rig.now() < 7 and fault(path)
    node = rig.node(only, keys=str(voter))
    rig.until(7)
    wait_for("the vote", lambda: only.votes(5), seconds=4 * SECONDS)
    wait_for("its record", lambda: node.data("/sealcast/v1/votes/5", id=voter)[0].get("reason") != "not_handed_over")
    assert not bits_taken(only, 5)


@story
def test_563_a_vote_is_offered_again_to_a_beacon_node_that_was_away_for_over_a_slot(rig):
    assert_offered_again(rig, lambda _: refuse(503))


@story
def test_563_and_to_one_that_lacked_its_block(rig):
    assert_offered_again(rig, lambda path: path == SINGLES and refuse(400))


def assert_a_stop_outlasts(rig, refusals):
    """The signal comes with the first offer of slot 4's votes."""
    [only], tries = rig.beacon_nodes("main"), []

    def fault(path, *_):
        if path == SINGLES and rig.now() > 4 and len(tries) < len(refusals):
            tries.append(tries or rig.started["a"].terminate())
            refuse(refusals[len(tries) - 1])

    only.fault = fault
    rig.node(only)
    assert rig.started["a"].wait(20 * SECONDS) == 0
    assert len({it["attester_index"] for it in only.votes(4)}) == 8


@story
def test_564_a_stop_waits_for_votes_that_no_beacon_node_has_taken_yet(rig):
    assert_a_stop_outlasts(rig, [503, 404, 503, 503])


@story
def test_575_and_for_those_that_one_has_refused_for_want_of_their_block(rig):
    assert_a_stop_outlasts(rig, [400, 400, 400])


@story
def test_565_votes_go_on_after_an_epoch_with_no_block_though_no_state_is_brought_forward(rig):
    [only] = rig.beacon_nodes("main")
    only.advances_states, only.empty, only.shuffling = False, set(range(4, 99)), lambda epoch: epoch
    node = rig.node(only)
    rig.assert_all_voted(only, range(8, 10))
    assert node.get("/eth/v1/node/health").status_code == 200


@story
def test_566_a_client_that_asks_once_and_early_in_an_empty_slot_is_given_a_value(rig):
    [only] = rig.beacon_nodes("main")
    only.empty = set(range(2, 99))
    node = rig.node(only, keys=None)
    for slot in 2, 3, 4:
        rig.until(slot + 0.05)
        assert node.data(VALUE, slot=slot) == only.value(slot)


@story
def test_567_a_refused_value_does_not_leave_the_node_unwell_before_the_next_slots_block(rig):
    """Every other slot has no block. A busy machine may miss the start of one."""
    [only] = rig.beacon_nodes("main")
    only.empty = set(range(2, 99, 2))
    only.fault = lambda path, query, _: path == VALUE and int(query["slot"]) % 2 and refuse(500)
    node = rig.node(only, keys=None)

    def recovers(slot):
        health = [rig.until(at) or node.get("/eth/v1/node/health").status_code for at in (slot - 0.3, slot + 0.15)]
        return health == [503, 200] and rig.now() < slot + 0.33

    assert any(map(recovers, range(2, 12, 2)))


@story
def test_568_an_empty_committee_may_be_null(rig):
    [only] = rig.beacon_nodes("main")
    only.members = lambda slot: [slot % 4] * (slot % 4 > 0)
    as_prysm = lambda listed: {"data": [it | {"validators": it["validators"] or None} for it in listed["data"]]}
    only.fault = lambda path, *rest: path.endswith("/committees") and as_prysm(only.reply(path, *rest))
    rig.node(only)
    rig.assert_all_voted(only, range(5, 7))


@story
def test_569_a_slow_reading_of_the_next_epoch_does_not_hold_up_the_running_one_after_a_reorg(rig):
    [only] = rig.beacon_nodes("main")
    only.shuffling = lambda epoch: int(epoch == 1 and rig.now() >= 5.1)
    only.fault = lambda path, query, _: path.endswith("/committees") and query["epoch"] == "2" and rig.until(8)
    rig.node(only, keys="8-31")
    rig.assert_all_voted(only, range(6, 8))


@story
def test_565_clients_are_not_sent_away_for_want_of_committees_while_their_votes_are_handed_over(rig):
    [only] = rig.beacon_nodes("main")
    only.fault = lambda path, query, _: path.endswith("/committees") and query["epoch"] != "0" and refuse(500)
    node = rig.node(only, keys=None)
    rig.until(5)
    wait_for("its health", lambda: node.get("/eth/v1/node/health").status_code == 206 and not node.data(SYNCING)["is_syncing"])


@story
def test_570_a_spare_is_given_a_clients_payload_until_it_takes_it(rig):
    (first, spare, node), path, offers = with_a_spare(rig), "/eth/v1/beacon/execution_payload_envelopes", []
    of_first = note_posts(first, path)
    spare.fault = lambda asked, _, body: asked == path and (offers.append(body) or len(offers) < 2 and refuse(400))
    assert node.post(path, "payload").ok
    wait_for("a second offer", lambda: offers[:2] == ["payload"] * 2)
    assert of_first == ["payload"]


@story
def test_571_under_gloas_a_last_resort_is_cast_before_aggregates_are_due(rig):
    """That leaves a twentieth of a slot, which a busy machine may miss, so one epoch of five will do."""
    (stuck, spare), slots = rivals_as_the_chain_justifies(rig), range(8, 28, 4)
    spare.fault = lambda path, query, _: path == VALUE and int(query["slot"]) in slots and refuse(503)
    deadlines = {"ATTESTATION_DUE_BPS_GLOAS": 2500, "AGGREGATE_DUE_BPS_GLOAS": 5000}
    stuck.forks = spare.forks = {"GLOAS_FORK_EPOCH": 0, "GLOAS_FORK_VERSION": "0x07000009"} | deadlines
    rig.node(stuck, spare)
    assert any(rig.until(slot + 0.5) or any(it["at"] < slot + 0.5 for it in spare.votes(slot)) for slot in slots)


@story
def test_572_a_beacon_node_whose_restart_shows_only_as_timeouts_is_told_the_fee_recipients_again(rig):
    _, spare, node = with_a_spare(rig)
    paths, told = [FEE_RECIPIENTS, "/eth/v1/validator/proposer_preferences"], set()
    assert all(node.post(path, []).ok for path in paths)
    wait_for("the posts", lambda: set(paths) <= set(spare.asked))
    back_at = rig.now() + 3
    spare.fault = lambda path, *_: told.add(path) if rig.now() >= back_at else rig.until(back_at)
    wait_for("them again", lambda: set(paths) <= told)


@story
def test_556_a_slow_answer_is_beaten_neither_by_a_spare_on_another_fork_nor_by_a_spares_refusal(rig):
    first, forked, refusing = rig.beacon_nodes("main", "minority", "main")
    first.fault = lambda path, *_: path.endswith("/blocks/7") and (time.sleep(SECONDS / 2) or {"data": "first"})
    refusing.fault = lambda path, *_: path.endswith("/blocks/7") and refuse(404)
    node = rig.node(first, forked, refusing, keys=None)

    def answer_to(path):
        """None if a stall of the machine has made the node turn to another beacon node."""
        turns = rig.log("a").count("following")
        answer = all(usable(node)) and [node.get(path).json().get("data")]
        return rig.log("a").count("following") == turns and answer

    rig.until(3)
    for path in "/eth/v3/validator/blocks/7", "/eth/v2/beacon/blocks/7":
        assert wait_for("an answer while the first is followed", lambda path=path: answer_to(path)) == ["first"]


@story
def test_550_the_first_of_two_epochs_with_no_block_gets_its_certificates(rig):
    [only] = rig.beacon_nodes("main")
    only.advances_states, only.empty = False, set(range(4, 13))
    node = rig.node(only)
    rig.until(6)
    wait_for("a certificate", lambda: node.get("/sealcast/v1/certificates/5"), seconds=9 * SECONDS)


def quorums_after(node, last, until):
    """The total stake of each, by slot, up to the first from `until` on."""
    found = {}
    with node.http.get(f"{node.url}/sealcast/v1/events?topics=quorum", headers={"Last-Event-ID": str(last)}, stream=True, timeout=60) as stream:
        give_up_at = time.time() + 30 * SECONDS
        for name, body in events(stream):
            found |= {int(body["slot"]): int(body["total_stake"])} if name else {}
            if max(found, default=0) >= until or time.time() > give_up_at:
                return found


def node_through_empty_epochs(rig):
    """Slots 4 to 16 have no block, and each epoch has other stakes. Also gives the total of each slot up to 17."""
    [only] = rig.beacon_nodes("main")
    only.advances_states, only.empty, rig.balance = False, set(range(4, 17)), lambda _, epoch: 32 + epoch
    return rig.node(only), {slot: 8 * (32 + slot // 4) for slot in range(4, 18)}


@story
def test_550_the_quorum_stream_passes_over_no_slot_of_several_empty_epochs(rig):
    node, totals = node_through_empty_epochs(rig)
    assert quorums_after(node, 3, until=17) == totals


@story
def test_550_nor_for_a_reader_that_is_away_until_their_committees_are_dropped(rig):
    node, totals = node_through_empty_epochs(rig)
    rig.until(2)
    with node.get("/sealcast/v1/events?topics=quorum", stream=True):
        rig.until(3)
    rig.until(24)
    wait_for("their end", lambda: node.get("/sealcast/v1/validator_sets/5").status_code != 200)
    assert quorums_after(node, 3, until=17) == totals


@story
def test_550_nor_at_a_node_that_restarts_before_their_end(rig):
    node, totals = node_through_empty_epochs(rig)
    rig.until(12.5)
    rig.started["a"].terminate()
    rig.started["a"].wait()
    rig.start("a", *rig.started["a"].args)
    wait_for("the chain", lambda: members_listed(node, int(rig.now())))
    assert quorums_after(node, 3, until=11) == {slot: totals[slot] for slot in range(4, 12)}


@story
def test_557_balances_that_are_only_slow_to_come_are_not_asked_for_twice(rig):
    """A busy machine may make one read last a slot, so one of four will do."""
    [only], reads = rig.beacon_nodes("main"), []
    node = rig.node(only, keys=None)
    rig.until(4.2)
    only.fault = lambda path, _, body: path.endswith("/validators") and (reads.append(int(body["ids"][0])) or time.sleep(SECONDS / 2))
    assert any(total_stake(node, slot) and reads.count(only.members(slot)[0]) == 1 for slot in range(4, 8))


@story
def test_574_a_success_that_repeats_the_address_is_passed_on_with_its_data_and_without_the_key(rig):
    [only] = rig.beacon_nodes("main")
    only.fault = lambda path, query, _: "/blocks/" in path and {"data": {"name": "mainnet"}, "note": f"served for {query}"}
    only.url += "/?apikey=s3cr3t&chain=mainnet"
    node, answer = rig.node(only, keys=None), only.answer
    reply = wait_for("the relay", lambda: node.get("/eth/v2/beacon/blocks/1"))
    assert reply.json()["data"] == {"name": "mainnet"} and "served for" in reply.text and "s3cr3t" not in reply.text
    for kind in "text/html", tap.EVENT_STREAM:
        only.answer = lambda it, kind=kind: it.reply(200, {"Content-Type": kind}, f": {it.path}\n\n".encode()) if "=block" in it.path else answer(it)
        text = wait_for("the relay", lambda: node.get(f"{EVENTS}?topics=block")).text
        assert "apikey" in text and "s3cr3t" not in text


@story
def test_576_lists_that_are_too_long_for_a_beacon_node_reach_it_in_lots(rig):
    """It hangs up on over a megabyte, and gives a 413 for over 100 kB."""
    [only] = rig.beacon_nodes("main")
    node, answer = rig.node(only, keys=None), only.answer

    def limited(request):
        if len(request.body) > 1 << 20:
            raise ConnectionResetError
        return request.reply(413, {}, b"") if len(request.body) > 100_000 else answer(request)

    only.answer = limited
    rig.until(2)
    wait_for("the beacon node", lambda: all(usable(node)))
    node.post(SINGLES, [unsigned_vote(only, 1) | {"attester_index": str(it)} for it in range(2000)])
    wait_for("all votes", lambda: len({it["attester_index"] for it in only.singles}) == 2000)
    only.fault = lambda path, _, body: path == FEE_RECIPIENTS and "bad" in body and refuse(400, failures=[{"index": body.index("bad")}])
    settings = ["x" * 100] * 2000 + ["bad"] + ["x" * 100] * 1000
    assert [it["index"] for it in wait_for("a verdict", lambda: node.post(FEE_RECIPIENTS, settings).json().get("failures"))] == [2000]


@story
def test_577_registrations_may_take_a_beacon_node_over_a_slot(rig):
    [only] = rig.beacon_nodes("main")
    only.fault = lambda path, *_: path == REGISTRATIONS and time.sleep(1.1 * SECONDS)
    node = rig.node(only, keys=None)
    wait_for("the beacon node", lambda: all(usable(node)))
    assert node.post(REGISTRATIONS, []).ok


@story
def test_577_missed_aggregates_do_not_wait_for_missed_registrations(rig):
    (first, _, node), open_posts = with_a_spare(rig), []
    first.is_syncing = True
    wait_for("its outage", lambda: usable(node) == [False, True])
    assert node.post(REGISTRATIONS, []).ok and node.post(AGGREGATES, [{"message": "missed"}]).ok
    answer = first.answer

    def hang(request):
        """Notes whether the node is still waiting for its answer when the aggregates have come."""
        wait_for("the aggregates", lambda: first.aggregates)
        open_posts.append(not select.select([request.connection], [], [], 0)[0])
        answer(request)

    first.answer, first.is_syncing = lambda it: hang(it) if it.path == REGISTRATIONS else answer(it), False
    assert all(wait_for("both", lambda: open_posts))


@story
def test_578_two_nodes_may_be_each_others_fallback(rig):
    """Each has a beacon node of its own. The first's fails, then the second's too, and then the first's is back."""
    own, ports = dict(zip("ab", rig.beacon_nodes("main", "main"), strict=True)), {name: rig.ports.pop() for name in "ab"}
    a, b = map(Node, ports.values())
    rig.network(own["a"], "ab")
    for name, other, keys in ("a", b, ["--interop-keys", ALL]), ("b", a, []):
        own[name].fault = lambda path, *rest: refuse(500) if path.endswith("/blocks/7") else calling_live(lambda *_: True)(path, *rest)
        flags = ["--identity", f"{name}.key", "--data-dir", name, "--api", f"127.0.0.1:{ports[name]}"]
        rig.start(name, SEALCAST, "node", *flags, "--beacon-node", f"{own[name].url},{other.url}", *keys)
    rig.assert_all_voted(own["a"], range(4, 6))
    wait_for("both fallbacks", lambda: all(usable(a) + usable(b)))
    assert a.get("/eth/v3/validator/blocks/7").status_code == 500
    assert a.post("/eth/v1/validator/liveness/1", ["0"]).ok
    for it in own.values():
        assert len(it.votes(4)) <= 4 * 8 and it.asked.count("/eth/v3/validator/blocks/7") <= 1 and it.asked.count("/eth/v1/validator/liveness/1") <= 1
    own["a"].fault = lambda *_: refuse(503)
    rig.assert_all_voted(own["b"], range(first := int(rig.now()) + 2, first + 2))
    own["b"].fault = lambda *_: refuse(503)
    wait_for("both to give up", lambda: not any(usable(a) + usable(b)))
    own["a"].fault = lambda *_: None
    wait_for("the other way round", lambda: (usable(a), usable(b)) == ([True, False], [False, True]))


def assert_valid_votes(rig, beacon_node, slots, version):
    rig.assert_all_voted(beacon_node, slots)
    assert_valid([it for slot in slots for it in beacon_node.votes(slot)], version)


def assert_valid(votes, version):
    for vote in list(votes):
        assert bls.Verify(public_key(int(vote["attester_index"])), vote_root(vote["data"], version), bytes.fromhex(vote["signature"][2:]))


def one_missed_the_fork(rig):
    """It begins in slot 8, and is not in the network file. A spare that a node heard before the first would have told it of the fork."""
    first, spare = rig.beacon_nodes("main", "main")
    rig.network(first, "ab")
    first.empty, spare.forks = set(range(8, 99)), fulu_at(2)
    spare.fault = lambda *_: VALUE not in first.asked and refuse(503)
    return first, spare


@story
def test_670_a_forks_first_slot_has_its_votes_though_the_first_beacon_node_has_missed_the_upgrade(rig):
    first, spare = one_missed_the_fork(rig)
    rig.node(spare, name="b", keys=None)
    rig.signer(rig.node(first, spare, keys="0-3,8-11"), keys="4-7,12-15")
    assert_valid_votes(rig, spare, range(8, 10), "0x06000009")


@story
def test_670_a_client_that_has_the_fork_gets_one_first_block_signed_under_it(rig):
    (first, spare), api = one_missed_the_fork(rig), Node(port := rig.ports.pop())
    spare.empty = first.empty
    rig.node(spare, name="b", keys=None)
    rig.signer(rig.node(first, spare, keys=None), flags=["--signing-api", f"127.0.0.1:{port}"])
    header = {"slot": "8", "proposer_index": "0", "parent_root": root(), "state_root": root(), "body_root": root()}
    subjects = {"beacon_block": {"version": "FULU", "block_header": header}, "randao_reveal": {"epoch": "2"}, "attestation": spare.value(8)}

    def ask(kind, **other):
        fork = {"epoch": "2", "previous_version": "0x05000009", "current_version": "0x06000009"} | other
        return have_signed(api, 0, kind, **subjects, fork_info={"genesis_validators_root": root(), "fork": fork})

    rig.until(8)
    wait_for("the reveal", lambda: ask("RANDAO_REVEAL"))
    signature = wait_for("the block", lambda: ask("BLOCK_V2")).text
    domain = spec.compute_domain(spec.DOMAIN_BEACON_PROPOSER, spec.Version("0x06000009"), spec.Root(root()))
    assert bls.Sign(secret_key(0), spec.compute_signing_root(from_json(spec.BeaconBlockHeader, header), domain)).hex() in signature
    others = ask("BLOCK_V2", current_version="0x05000009"), ask("BLOCK_V2", epoch="1"), ask("BLOCK_V2", previous_version="0x04000009"), ask("ATTESTATION")
    assert [it.status_code for it in others] == [412, 400, 400, 400]


@story
def test_553_aggregates_in_ssz_need_only_the_beacon_nodes_that_are_there(rig):
    first, spare, node = with_a_spare(rig)
    first.is_syncing, spare.fault = True, lambda path, *_: path == AGGREGATES and {"data": None}
    wait_for("its outage", lambda: usable(node) == [False, True])
    assert node.post(REGISTRATIONS, bytes(180)).status_code == 415
    wait_for("a 200", lambda: node.post(AGGREGATES, bytes(180)))


@story
def test_554_a_web_page_has_taken_no_vote(rig):
    [only] = rig.beacon_nodes("main")
    node, answer = rig.node(only, keys=None), only.answer
    only.answer = lambda it: it.reply(200, {}, b"<html>Sign in</html>") if it.path == SINGLES else answer(it)
    assert not_handed_over(rig, node, only) == [0, 1]


@story
def test_557_a_spare_gives_balances_only_if_the_same_block_decides_them(rig):
    first, forked, spare = rig.beacon_nodes("main", "minority", "main")
    node = rig.node(first, forked, spare, keys=None)
    rig.until(4.2)
    first.fault = lambda path, *_: path.endswith("/validators") and rig.until(12)
    forked.shuffling = lambda epoch: int(epoch > 1)
    forked.fault = lambda path, _, body: path.endswith("/validators") and {"data": [{"index": it, "validator": {"effective_balance": "1"}} for it in body["ids"]]}
    assert total_stake(node, 4) == 8 * 32


@story
def test_557_balances_that_cannot_be_read_hold_up_no_other_epochs(rig):
    [only], hung = rig.beacon_nodes("main"), []
    node = rig.node(only, keys=None)
    rig.until(4.2)
    only.fault = lambda path, *_: path.endswith("/states/4/validators") and (hung.append(path) or rig.until(12))
    wait_for("the read", lambda: not node.get("/sealcast/v1/validator_sets/4") and hung)
    assert total_stake(node, 3) == 8 * 32


@story
def test_559_nor_though_a_redirect_away_from_https_repeats_it(rig):
    marks = "-subj /CN=beacon -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE"
    assert rig.start("openssl", *f"openssl req -x509 -newkey ed25519 -nodes -keyout key.pem -out cert.pem {marks}".split()).wait() == 0
    moved, tls = BeaconNode(rig, "main"), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(rig.folder / "cert.pem", rig.folder / "key.pem")
    moved.socket = tls.wrap_socket(moved.socket, server_side=True)
    moved.fault = lambda *_: refuse(307, headers={"Location": moved.url + "/?apikey=s3cr3t"})
    url = rig.enter_context(moved).url.replace("http", "https") + "/?apikey=s3cr3t"
    assert rig.start("new", "env", "SSL_CERT_FILE=cert.pem", SEALCAST, "network", "new", "network.toml", "--beacon-node", url).wait() == 2
    assert "redirect" in rig.log("new") and "s3cr3t" not in rig.log("new")


@story
def test_667_an_aggregator_gets_a_spares_votes_while_the_first_hangs_over_its_own(rig):
    """A busy machine may make one answer late, so one slot of four will do."""
    first, spare = rig.beacon_nodes("main", "main")
    theirs = {"aggregation_bits": "0x0401", "signature": "0x" + bytes(bls.Sign(1, bytes(32))).hex(), "committee_bits": "0x01" + "00" * 7}
    first.fault = lambda path, *_: path.endswith("/aggregate_attestation") and time.sleep(SECONDS)
    spare.fault = lambda path, query, _: path.endswith("/aggregate_attestation") and {"data": theirs | {"data": spare.value(int(query["slot"]))}}
    rig.node(first, spare, keys="0,8,16,24", more=["--no-hand-over"])
    wait_for("four slots", lambda: bits_taken(spare, 7), seconds=12 * SECONDS)
    assert any("0x0501" in bits_taken(spare, slot) for slot in range(4, 8))


@story
def test_671_a_slot_from_before_a_restart_is_offered_for_a_block_once_the_chain_has_confirmed_its_committees(rig):
    [only] = rig.beacon_nodes("main")
    node = rig.node(only)
    ask = lambda: node.get("/sealcast/v1/attestations/7")
    rig.until(8.2)
    before = wait_for("the votes", ask).json()["data"]
    rig.started["a"].terminate()
    rig.started["a"].wait()
    only.fault = lambda path, query, _: path.endswith("/committees") and query["epoch"] == "1" and refuse(503)
    node = rig.node(only, keys=None)
    wait_for("the kept slot", lambda: node.get("/sealcast/v1/aggregates/7"))
    assert ask().status_code == 503
    only.fault = lambda *_: None
    assert before and wait_for("them again", ask).json()["data"] == before
    only.shuffling = lambda epoch: 1
    refusal = wait_for("the refusal", lambda: not (reply := ask()).ok and reply.text)
    assert "has restarted" not in refusal, "it was offered until its epoch was dropped"


@story
def test_576_every_lot_is_posted_though_the_first_gets_no_answer_in_time(rig):
    [only] = rig.beacon_nodes("main")
    only.fault = lambda path, *_: path == SINGLES and time.sleep(SECONDS)
    node = rig.node(only, keys=None)
    rig.until(2)
    node.post(SINGLES, [unsigned_vote(only, 1) | {"attester_index": str(it)} for it in range(1000)])
    wait_for("all votes", lambda: len({it["attester_index"] for it in only.singles}) == 1000)


def spare_with_a_fork_that_was_called_off(rig, branch):
    first, spare = one_missed_the_fork(rig)
    first.empty, spare.empty, spare.branch = {8}, set(range(8, 99)), branch
    return first, spare


@story
def test_670_one_block_on_a_fork_that_was_called_off_does_not_keep_the_node_there(rig):
    first, spare = spare_with_a_fork_that_was_called_off(rig, "called off")
    spare.empty.remove(8)
    node = rig.node(first, spare)
    wait_for("the first to be heard first", lambda: usable(node)[0])
    rig.node(first, name="b", keys=None)
    assert_valid_votes(rig, first, range(12, 14), "0x05000009")


@story
def test_670_a_fallback_that_is_a_sealcast_node_wins_no_fork_without_a_block(rig):
    first, spare = spare_with_a_fork_that_was_called_off(rig, "main")
    rig.node(first, rig.node(spare, name="b", keys=None))
    assert_valid_votes(rig, first, range(8, 11), "0x05000009")


def assert_restarts_end_a_wrong_time(rig, is_followed):
    own, ports = dict(zip("ab", rig.beacon_nodes("main", "main"), strict=True)), {name: rig.ports.pop() for name in "ab"}
    rig.network(own["a"], "ab")
    slot_at = lambda name: int(Node(ports[name]).data(SYNCING)["head_slot"])
    for name, other in "ab", "ba":
        flags = ["--identity", f"{name}.key", "--data-dir", name, "--api", f"127.0.0.1:{ports[name]}"]
        rig.start(name, SEALCAST, "node", *flags, "--beacon-node", f"{own[name].url},{Node(ports[other]).url}")
    wait_for("both fallbacks", lambda: all(all(usable(Node(port))) for port in ports.values()))
    own["b"].clock_ahead = 1200
    wait_for("the wrong time", lambda: slot_at("a") > 1000)
    if is_followed:
        own["a"].is_syncing = True
        wait_for("the failover", lambda: usable(Node(ports["a"])) == [False, True])
        rig.until(rig.now() + 1.2)
        own["a"].is_syncing = False
        wait_for("its own", lambda: all(usable(Node(ports["a"]))))
    own["b"].clock_ahead = 0
    for name in "ba":
        rig.started[name].kill()
        rig.started[name].wait()
        rig.start(name, *rig.started[name].args)
        wait_for("its fallback", lambda name=name: all(usable(Node(ports[name]))))
    assert slot_at("a") < 1000 and slot_at("b") < 1000


@story
def test_674_restarts_in_turn_end_a_wrong_time_at_nodes_that_are_each_others_fallback(rig):
    assert_restarts_end_a_wrong_time(rig, is_followed=False)


@story
def test_674_though_one_has_followed_the_other_meanwhile(rig):
    assert_restarts_end_a_wrong_time(rig, is_followed=True)


@story
def test_674_a_third_node_is_still_told_the_latest_slot_though_its_source_has_gone(rig):
    own, ahead = rig.beacon_nodes("main", "main")
    rig.network(own, "ab")
    ahead.clock_ahead = 1200
    node = rig.node(rig.node(ahead, name="b", keys=None), own, keys=None)
    told = lambda: int(requests.get(node.url + SYNCING, headers={"Sealcast-Node": "7"}, timeout=10).json()["data"]["head_slot"])
    wait_for("the later time", lambda: told() > 1000)
    rig.started["b"].kill()
    wait_for("the failover", lambda: usable(node) == [False, True])
    assert told() > 1000


@story
def test_675_a_fallback_that_hands_none_of_its_own_votes_over_passes_on_those_of_another_node(rig):
    first, other = rig.beacon_nodes("main", "main")
    first.fault = lambda path, *_: path == SINGLES and refuse(400)
    rig.network(first, "ab")
    node = rig.node(first, rig.node(other, name="b", keys=None, more=["--no-hand-over"]), keys=None)
    rig.until(2)
    wait_for("a 200", lambda: not_handed_over(rig, node, first) == [])
    assert other.singles


@story
def test_676_votes_go_on_beside_a_first_beacon_node_that_missed_a_postponement(rig):
    first, spare = rig.beacon_nodes("main", "main")
    first.forks, first.empty, spare.forks = fulu_at(1), set(range(4, 99)), fulu_at(100)
    rig.network(spare)
    rig.node(first, spare)
    rig.assert_all_voted(spare, range(5, 7))


@story
def test_676_they_are_valid_from_the_old_date_on_and_across_the_new(rig):
    first, spare = rig.beacon_nodes("main", "main")
    first.forks, first.empty, spare.forks = fulu_at(2), set(range(8, 99)), fulu_at(3)
    rig.signer(node := rig.node(first, spare, keys="0-3,8-11"), keys="4-7,12-31")
    assert_valid_votes(rig, spare, range(8, 10), "0x05000009")
    assert_valid_votes(rig, spare, range(12, 14), "0x06000009")
    assert usable(node) == [False, True]


@story
def test_676_one_block_under_the_old_date_costs_only_two_slots(rig):
    first, spare = rig.beacon_nodes("old date", "main")
    first.forks, first.empty, spare.forks = fulu_at(2), set(range(9, 99)), fulu_at(100)
    spare.empty = {8}
    rig.node(first, spare)
    assert_valid_votes(rig, spare, range(10, 12), "0x05000009")


def only_the_file_has_the_fork(rig, empty):
    """It begins in slot 8."""
    [only] = rig.beacon_nodes("main")
    only.forks, only.empty = fulu_at(2), set(empty)
    rig.network(only, "ab")
    only.forks = {}
    return only


@story
def test_562_so_they_have_at_a_remote_signer_and_clients_are_sent_to_another_node(rig):
    only = only_the_file_has_the_fork(rig, {8, 9})
    rig.node(only, name="b", keys=None)
    rig.signer(node := rig.node(only, keys=None))
    rig.until(8.5)
    assert node.get("/eth/v1/node/health").status_code == 503
    for slot in 8, 9, 10:
        wait_for("the votes", lambda slot=slot: len({it["attester_index"] for it in only.votes(slot)}) == 8)
    assert_valid(only.votes(8) + only.votes(9) + only.votes(10), "0x05000009")


@story
def test_562_if_the_upgrade_was_missed_a_signer_votes_through_its_node_that_has_it(rig):
    first, [spare] = only_the_file_has_the_fork(rig, range(8, 99)), rig.beacon_nodes("main")
    spare.forks = fulu_at(2)
    rig.signer(rig.node(first, keys=None), rig.node(spare, name="b", keys=None))
    assert_valid_votes(rig, spare, range(8, 13), "0x06000009")


def assert_a_client_with_the_fork_is_served(rig, start):
    only, [its_own], api = only_the_file_has_the_fork(rig, range(8, 99)), rig.beacon_nodes("main"), Node(port := rig.ports.pop())
    rig.node(only, name="b", keys=None)
    start(only, ["--signing-api", f"127.0.0.1:{port}"])
    fork = {"genesis_validators_root": root(), "fork": {"epoch": "2", "previous_version": "0x05000009", "current_version": "0x06000009"}}
    votes = []
    for slot in range(8, 13):
        rig.until(slot + 1 / 3)
        voter, value = its_own.members(slot)[0], its_own.value(slot)
        subjects = {"attestation": value, "sync_committee_message": value, "aggregation_slot": {"slot": str(slot + 4)}}
        replies = [have_signed(api, voter, kind, fork_info=fork, **subjects) for kind in ("ATTESTATION", "SYNC_COMMITTEE_MESSAGE", "AGGREGATION_SLOT")]
        assert all(replies[1:]), [it.text for it in replies]
        votes += [{"attester_index": voter, "data": value, "signature": it.json()["signature"]} for it in replies[:1] if it.ok]
    assert len(votes) >= 3, "a vote has a tenth of a slot, which a busy machine may miss, but not so often"
    assert_valid(votes, "0x06000009")


@story
def test_562_and_a_client_with_a_good_beacon_node_of_its_own_gets_its_signatures(rig):
    assert_a_client_with_the_fork_is_served(rig, lambda only, flags: rig.node(only, more=flags))


@story
def test_562_from_a_remote_signer_too(rig):
    assert_a_client_with_the_fork_is_served(rig, lambda only, flags: rig.signer(rig.node(only, keys=None), flags=flags))


def assert_a_stop_offers_old_votes(rig, status):
    """Slot 4's are refused until the signal comes, over three slots later."""
    [only] = rig.beacon_nodes("main")
    only.fault = lambda path, *_: path == SINGLES and refuse(status)
    rig.node(only, keys="0-7")
    rig.until(7.5)
    only.fault = lambda *_: None
    rig.started["a"].terminate()
    assert rig.started["a"].wait(30) == 0 and len({it["attester_index"] for it in only.votes(4)}) == 8


@story
def test_750_a_stop_offers_the_votes_that_a_beacon_node_has_missed_for_over_two_slots(rig):
    assert_a_stop_offers_old_votes(rig, 503)


@story
def test_750_and_those_that_it_has_refused(rig):
    assert_a_stop_offers_old_votes(rig, 400)


@story
def test_574_nor_with_a_key_that_looks_like_data_or_comes_late_or_in_pieces(rig):
    [only], keys = rig.beacon_nodes("main"), {"name": "hunter", "number": "8675309", "hex": "0xc0ffee", "token": "s3cr3t"}
    only.url += "/?" + "&".join(map("=".join, keys.items()))
    data = {"slot": "8675309", "root": "0xc0ffee"}
    replies = {"1": {"data": data, "query": keys}, "2": {"data": ["0" * 1000] * 34_000, "query": "token=s3cr3t"}}
    only.fault = lambda path, *_: replies.get(path.removeprefix("/eth/v2/beacon/blocks/"))
    node, answer = rig.node(only, keys=None), only.answer
    assert wait_for("the relay", lambda: node.get("/eth/v2/beacon/blocks/1")).json() == {"data": data, "query": dict.fromkeys(keys, "***")}
    assert wait_for("the relay", lambda: node.get("/eth/v2/beacon/blocks/2")).content.endswith(b'"token=***"}')

    def in_pieces(request):
        request.reply(200, {"Content-Type": tap.EVENT_STREAM})
        for byte in f": hunter\n\nevent: block\ndata: {json.dumps(data | {'for': 's3cr3t'})}\n\n".encode():
            request.wfile.write(bytes([byte]))
            time.sleep(0.002)

    only.answer = lambda it: in_pieces(it) if "=block" in it.path else answer(it)
    text = wait_for("the relay", lambda: node.get(f"{EVENTS}?topics=block")).text
    assert text == f": ***\n\nevent: block\ndata: {json.dumps(data | {'for': '***'})}\n\n"


@story
def test_751_a_client_can_look_for_its_validators_in_the_heads_state(rig):
    [only], state = rig.beacon_nodes("main"), {"data": {"validators": [{"pubkey": it} for it in KEYS]}}
    only.fault = lambda path, *_: "/debug/" in path and state
    node = rig.node(only, keys=None)
    wait_for("the beacon node", lambda: all(usable(node)))
    assert node.get("/eth/v2/debug/beacon/states/head").json() == state
    assert node.get("/eth/v2/debug/beacon/states/0").status_code == 404


def signed_vote(voter, value):
    signature = "0x" + bytes(bls.Sign(secret_key(voter), vote_root(value, "0x05000009"))).hex()
    return {"committee_index": "0", "attester_index": str(voter), "data": value, "signature": signature}


def assert_a_stuck_validator_is_heard(rig, node, block):
    """It votes for that block, from that block's source."""
    [stuck] = rig.beacon_nodes("main")
    stuck.empty = set(range(block + 1, 99))
    vote = lambda slot: signed_vote(stuck.members(slot)[0], stuck.value(slot) | {"source": stuck.value(block)["source"]})
    wait_for("a 200", lambda: node.post(SINGLES, [vote(int(rig.now()))]), seconds=15)


@story
def test_752_a_vote_is_counted_for_a_block_that_came_together_with_later_ones(rig):
    [only] = rig.beacon_nodes("main")
    only.empty = set(range(2, 99))
    node = rig.node(only, keys=None)
    rig.until(5.5)
    only.empty = set()
    assert_a_stuck_validator_is_heard(rig, node, 3)


@story
def test_752_and_from_the_old_source_of_a_block_from_before_the_start(rig):
    [only] = rig.beacon_nodes("main")
    rig.genesis -= 24 * SECONDS
    assert_a_stuck_validator_is_heard(rig, rig.node(only, keys=None), 14)


@story
def test_753_a_confirmed_vote_outlives_a_restart_though_its_head_has_become_an_orphan(rig):
    """The restart must end within the slot, which a busy machine may miss, so one slot of three will do."""
    [only] = rig.beacon_nodes("main")
    only.empty = {3, 6, 9}
    node = rig.node(only, keys=None, more=["--no-hand-over"])

    def outlives(slot):
        rig.until(slot + 0.05)
        is_confirmed = node.post(SINGLES, [signed_vote(only.members(slot)[0], value := only.value(slot))]).ok
        rig.started["a"].kill()
        rig.started["a"].wait()
        only.empty ^= {slot - 1, slot}
        rig.start("a", *rig.started["a"].args)
        rig.until(slot + 1.1)
        served = wait_for("the node", lambda: node.get(f"/sealcast/v1/aggregates/{slot}").json())
        return is_confirmed and [it["data"] for it in served.get("data", [])] == [value]

    assert any(map(outlives, (3, 6, 9)))


@story
def test_754_a_spares_block_is_voted_for_though_it_has_justified_more_than_the_stuck_first(rig):
    stuck, spare = rivals_as_the_chain_justifies(rig)
    stuck.empty, spare.fault = set(range(7, 99)), lambda *_: None
    rig.node(stuck, spare)
    rig.assert_all_voted(spare, range(8, 9))


@story
def test_562_votes_go_on_after_a_whole_empty_epoch_from_a_date_that_was_called_off(rig):
    only = only_the_file_has_the_fork(rig, range(8, 99))
    rig.node(only, name="b", keys=None)
    rig.node(only)
    rig.until(13)
    assert_valid(wait_for("votes", lambda: only.votes(13) + only.votes(14)), "0x05000009")


@story
def test_750_and_those_whose_two_slots_end_while_it_waits(rig):
    """Nothing shows when the node gives up, so a busy machine can only make this pass."""
    [only] = rig.beacon_nodes("main")
    only.fault = lambda path, *_: path == SINGLES and rig.now() < 6.3 and refuse(503)
    rig.node(only, keys="0-7")
    rig.until(5.9)
    rig.started["a"].terminate()
    assert rig.started["a"].wait(30) == 0 and len({it["attester_index"] for it in only.votes(4)}) == 8


@story
def test_756_a_turn_of_the_schedule_within_a_slot_sums_no_votes_of_two_forks(rig):
    first, spare = rig.beacon_nodes("main", "main")
    first.forks, first.empty, spare.forks, spare.empty = fulu_at(2), set(range(8, 99)), fulu_at(100), {8}
    node = rig.node(first, spare, keys="0-2")
    rig.until(8)
    value = wait_for("the votes", lambda: first.votes(8))[0]["data"]
    spare.empty = set()
    wait_for("the turn", lambda: usable(node)[1])
    node.post(SINGLES, [signed_vote(7, value)])
    wait_for("its hand-over", lambda: any(it["attester_index"] == "7" for it in spare.votes(8)))
    rig.until(9.1)
    assert not node.get("/sealcast/v1/attestations/8").ok
    assert "0x8701" not in bits_taken(spare, 8) and "0x8701" not in node.get("/sealcast/v1/aggregates/8").text


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a slot keeps its fork, and no sum holds signatures under two")
@story
def test_known_issue_756_a_vote_under_the_fork_that_a_slot_has_turned_to_is_counted(rig):
    first, spare, node = a_first_with_an_old_date(rig, keys="0-2")
    rig.until(8)
    value = wait_for("the votes", lambda: first.votes(8))[0]["data"]
    spare.empty = set()
    wait_for("the turn", lambda: usable(node)[1])
    assert node.post(SINGLES, [signed_vote(7, value)]).ok


@story
def test_1278_a_vote_under_the_fork_that_a_slot_has_turned_to_is_not_called_false(rig):
    first, spare, node = a_first_with_an_old_date(rig, keys="0-2")
    rig.until(8)
    value = wait_for("the votes", lambda: first.votes(8))[0]["data"]
    spare.empty = set()
    wait_for("the turn", lambda: usable(node)[1])
    [failure] = node.post(SINGLES, [signed_vote(7, value)]).json()["failures"]
    # A busy machine may be too late for the slot.
    assert failure["reason"] in ("other_committees", "slot_over"), failure


@story
def test_756_a_slot_that_is_prepared_and_has_not_begun_follows_a_turn(rig):
    """Both nodes turn after the next slot is prepared and sealed. A busy machine may be too late for one slot, so it has eight."""
    [only] = rig.beacon_nodes("main")
    rig.network(only, "ab")
    nodes = [rig.node(only, keys="0-3,8-11,16-19,24-27", more=["--batches"]), rig.node(only, name="b", keys=None)]
    rig.signer(nodes[1], keys="4-7,12-15,20-23,28-31", flags=["--batches"])

    def is_whole(slot, forks):
        rig.until(slot - 0.29)
        only.forks, only.streams_from = forks, time.time()
        rig.until(slot + 1.2)
        offered = [it.get(f"/sealcast/v1/attestations/{slot}").json().get("data", []) for it in nodes]
        return all([it["aggregation_bits"] for it in each] == ["0xff01"] for each in offered)

    assert any(map(is_whole, range(6, 22, 2), [fulu_at(1), {}] * 4))
    assert all("sealcast_bans_total 0" in it.get("/metrics").text for it in nodes)


def a_first_with_an_old_date(rig, keys=ALL):
    """Its schedule holds from slot 8 on, until the spare is given blocks."""
    first, spare = rig.beacon_nodes("main", "main")
    first.forks, spare.forks = fulu_at(2), fulu_at(100)
    first.empty, spare.empty = set(range(8, 99)), set(range(8, 99))
    return first, spare, rig.node(first, spare, keys=keys)


def is_offered(node, slot):
    reply = node.get(f"/sealcast/v1/attestations/{slot}")
    return reply.ok and bool(reply.json()["data"])


def stop_after_an_offered_slot(rig, node):
    """The slot is early in its epoch, so its committees stay known for long."""
    slot = next(it for it in (9, 12, 13, 16) if rig.until(it + 1.2) or is_offered(node, it))
    rig.started["a"].terminate()
    rig.started["a"].wait()
    return slot


@story
def test_758_a_stored_slot_is_offered_for_no_block_once_its_fork_has_lost(rig):
    _, spare, node = a_first_with_an_old_date(rig)
    slot = stop_after_an_offered_slot(rig, node)
    rig.start("a", *rig.started["a"].args)
    wait_for("the stored slot", lambda: is_offered(node, slot))
    spare.empty = set()
    wait_for("the turn", lambda: node.data("/eth/v1/config/fork_schedule")[-1]["epoch"] == "100")
    assert not is_offered(node, slot)


@story
def test_759_and_is_served_again_once_its_fork_is_back(rig):
    """From a folder as earlier releases wrote it, with no forks."""
    _, spare, node = a_first_with_an_old_date(rig)
    spare.empty = set()
    slot = stop_after_an_offered_slot(rig, node)
    spare.fault = lambda *_: refuse(503)
    for file in rig.folder.glob("a/recent/*/forks-*"):
        file.unlink()
    rig.start("a", *rig.started["a"].args)
    wait_for("its check", lambda: not is_offered(node, slot) and any("a stored aggregate" in it and f"slot={slot}" in it for it in rig.log("a").splitlines()))
    spare.fault = lambda *_: None
    wait_for("the stored slot", lambda: is_offered(node, slot))


@story
def test_759_so_is_the_slot_of_the_restart_itself(rig):
    """A busy machine may restart in the next slot, and so can only make this pass."""
    _, spare, node = a_first_with_an_old_date(rig)
    spare.empty = set()
    rig.until(12)
    slot = wait_for("a slot's votes", lambda: is_offered(node, now := int(rig.now())) and now)
    served = node.data(f"/sealcast/v1/attestations/{slot}")
    rig.started["a"].kill()
    rig.started["a"].wait()
    spare.fault = lambda *_: refuse(503)
    rig.start("a", *rig.started["a"].args)
    rig.until(slot + 1.2)
    spare.fault = lambda *_: None
    wait_for("the slot", lambda: is_offered(node, slot))
    [before], [after] = served, node.data(f"/sealcast/v1/attestations/{slot}")
    assert int(before["aggregation_bits"], 16) & ~int(after["aggregation_bits"], 16) == 0


@story
def test_759_a_stored_slot_is_not_lost_though_another_fork_holds_until_its_committees_are_gone(rig):
    first, spare, node = a_first_with_an_old_date(rig)
    spare.empty = set()
    slot = stop_after_an_offered_slot(rig, node)
    spare.fault = lambda *_: refuse(503)
    rig.start("a", *rig.started["a"].args)
    wait_for("its committees", lambda: members_listed(node, int(rig.now())))
    rig.until(slot + 3)
    assert not is_offered(node, slot)
    first.empty = set()
    rig.until(slot // 4 * 4 + 13)
    assert node.get(f"/sealcast/v1/aggregates/{slot}").json().get("data")


def assert_a_reorg_ends_the_verdict(rig, at, fault):
    """Blocks 5 to 7 leave out the votes of slot 4. A reorg replaces them, and the new block 5 holds those."""
    [only] = rig.beacon_nodes("main")
    node, before = rig.node(only), only.block
    state = lambda: node.data("/sealcast/v1/votes/4", id=0)[0]["block"]["state"]
    rig.until(at)
    wait_for("the verdict", lambda: state() == "missing")
    whole = {"aggregation_bits": "0xff01", "committee_bits": "0x01" + "00" * 7, "signature": "0xc0" + "00" * 95}
    only.fault, only.held_by = fault, lambda slot: [whole | {"data": only.value(4)}] * (slot == 5)
    only.block = lambda slot: before(slot) if slot < 5 else root("rival", slot)
    wait_for("its end", lambda: state() == "waiting")
    only.fault = lambda *_: None
    wait_for("the new block", lambda: state() == "included")


@story
def test_776_a_vote_that_only_orphans_left_out_is_not_missing_while_a_new_block_cannot_be_read(rig):
    assert_a_reorg_ends_the_verdict(rig, 8, lambda path, *_: path.endswith(f"{root('rival', 5)}/attestations") and refuse(500))


@story
def test_776_nor_while_its_header_cannot_after_a_reorg_that_comes_epochs_later(rig):
    assert_a_reorg_ends_the_verdict(rig, 17, lambda path, *_: path.endswith(root("rival", 5)) and refuse(500))


@story
def test_845_a_404_for_what_every_chain_has_is_tried_at_the_spare(rig):
    first, spare, node = with_a_spare(rig)
    unserved = ["/eth/v2/debug/beacon/states/head", "/eth/v1/beacon/states/head/fork", "/eth/v1/config/deposit_contract"]
    absent = ["/eth/v2/beacon/blocks/7", "/eth/v1/beacon/states/head/validators/99"]
    first.fault = lambda path, *_: path in unserved + absent and refuse(404)
    spare.fault = lambda path, *_: path in unserved + absent and {"data": "spare"}
    wait_for("the spare's answers", lambda: [node.get(it).status_code for it in absent + unserved + absent] == [404] * 2 + [200] * 3 + [404] * 2)


def a_first_that_missed_the_upgrade(rig):
    """It gets no block from the fork on, which begins in slot 8."""
    first, spare = rig.beacon_nodes("main", "main")
    first.empty, spare.forks = set(range(8, 99)), fulu_at(2)
    return first, spare


def assert_a_member_on_another_fork_is_not_called_idle(rig, rosters_forks, members_forks):
    rosters, members = rig.beacon_nodes("main", "other")
    rig.network(rosters)
    rosters.forks, members.forks, rosters.fault = rosters_forks, members_forks, calling_live(lambda *_: False)
    sealcast("identity", "new", rig.folder / "m.key")
    node = rig.node(rosters, keys="4-31")
    rig.node(members, name="m", keys="0-3")
    rig.until(13.5)
    reply = node.post("/eth/v1/validator/liveness/2", ["0"])
    assert members.votes(8) and (reply.status_code == 503 or reply.json()["data"][0]["is_live"])


@story
def test_846_a_key_that_votes_off_the_roster_under_the_last_fork_is_not_called_idle(rig):
    assert_a_member_on_another_fork_is_not_called_idle(rig, fulu_at(1), {})


@story
def test_846_nor_under_one_that_the_roster_has_never_heard_of(rig):
    assert_a_member_on_another_fork_is_not_called_idle(rig, {}, fulu_at(1))


@story
def test_847_a_client_that_waits_for_a_value_gets_it_though_the_schedule_turns_meanwhile(rig):
    first, spare = a_first_that_missed_the_upgrade(rig)
    spare.fault = lambda path, *_: path.endswith("/config/spec") and rig.now() > 8.25 and rig.until(8.38)
    node = rig.node(first, spare, keys=None)
    rig.until(8.15)
    assert node.get(f"{VALUE}?slot=8&committee_index=0").ok


@story
def test_847_also_if_the_turn_comes_just_as_the_head_is_due(rig):
    first, spare = a_first_that_missed_the_upgrade(rig)
    spare.fault = lambda path, *_: path.endswith("/config/spec") and rig.now() > 8.2 and rig.until(8.32)
    node = rig.node(first, spare, keys=None, more=["--no-hand-over"])
    rig.until(8.1)
    assert node.get(f"{VALUE}?slot=8&committee_index=0").ok


def assert_votes_are_signed_again(rig, flags=(), nodes_flags=()):
    first, spare = a_first_that_missed_the_upgrade(rig)
    spare.empty = {8}
    rig.signer(rig.node(first, spare, keys="0-3", more=[*flags, *nodes_flags]), keys="4-7", flags=flags)
    rig.until(9)
    message = vote_root(spare.value(8), "0x06000009")
    owed = {"0x" + bytes(bls.Sign(secret_key(it), message)).hex() for it in spare.members(8)}
    wait_for("the votes", lambda: owed <= {it["signature"] for it in spare.votes(8)})
    assert all(it["data"] == spare.value(8) for it in spare.votes(8))


@story
def test_848_votes_of_a_forks_empty_first_slot_are_signed_again_once_a_block_shows_the_fork(rig):
    assert_votes_are_signed_again(rig)


@story
def test_848_though_they_were_batched(rig):
    assert_votes_are_signed_again(rig, ["--batches"])


@story
def test_848_though_no_others_are_handed_over(rig):
    assert_votes_are_signed_again(rig, nodes_flags=["--no-hand-over"])


def has_valid_aggregate(beacon_node, slot, version):
    """With all eight votes."""
    keys, message = [public_key(it) for it in beacon_node.members(slot)], vote_root(beacon_node.value(slot), version)
    whole = [it["aggregate"] for it in beacon_node.aggregates if it["aggregate"]["data"] == beacon_node.value(slot)]
    return any(bls.FastAggregateVerify(keys, message, bytes.fromhex(it["signature"][2:])) for it in whole)


@story
def test_848_and_they_are_aggregated_again(rig):
    first, spare = a_first_that_missed_the_upgrade(rig)
    spare.empty = {8}
    rig.node(first, spare, more=["--no-hand-over"])
    rig.until(9)
    wait_for("the aggregate", lambda: has_valid_aggregate(spare, 8, "0x06000009"))


@story
def test_920_votes_of_a_turn_that_is_undone_at_once_are_signed_again(rig):
    """The only beacon node has a fork just for as long as it takes to vote. A busy machine can only make this pass."""
    [only] = rig.beacon_nodes("main")
    rig.node(only, keys="0-7")

    def restart_with(forks):
        only.forks = forks
        only.streams_from = time.time()

    only.empty = {4}
    rig.until(4.2)
    restart_with(fulu_at(1))
    wait_for("the votes", lambda: only.votes(4))
    restart_with({})
    owed = {signed_vote(it, only.value(4))["signature"] for it in only.members(4)}
    wait_for("valid ones", lambda: owed <= {it["signature"] for it in only.votes(4)})


@story
def test_921_batches_of_all_slots_of_an_outage_are_aggregated_again_after_a_crash(rig):
    [only] = rig.beacon_nodes("main")
    only.fault = lambda path, *_: path in (SINGLES, AGGREGATES) and refuse(503)
    rig.node(only, more=["--batches"])
    rig.until(7.5)
    rig.started["a"].kill()
    rig.started["a"].wait()
    only.fault = lambda *_: None
    rig.start("a", *rig.started["a"].args)
    wait_for("the aggregates", lambda: all(has_valid_aggregate(only, slot, "0x05000009") for slot in (5, 6)))


def restart_on_an_earlier_releases_folder(rig):
    for kind in ("forks", "quorum"):
        for file in rig.folder.glob(f"a/recent/*/{kind}-*"):
            file.unlink()
    rig.start("a", *rig.started["a"].args)


@story
def test_849_a_true_quorum_in_an_earlier_releases_folder_waits_for_the_spare(rig):
    _, spare, node = a_first_with_an_old_date(rig)
    spare.empty = set()
    slot = stop_after_an_offered_slot(rig, node)
    back_at = rig.now() + 1
    spare.fault = lambda *_: rig.now() < back_at and refuse(503)
    restart_on_an_earlier_releases_folder(rig)
    assert slot in wait_for("the quorums", lambda: quorums_after(node, slot - 1, until=slot))


@story
def test_849_and_one_there_is_announced_no_more_once_its_fork_has_lost(rig):
    _, spare, node = a_first_with_an_old_date(rig)
    slot = stop_after_an_offered_slot(rig, node)
    restart_on_an_earlier_releases_folder(rig)
    assert slot in wait_for("the quorums", lambda: quorums_after(node, slot - 1, until=slot))
    spare.empty = set()
    wait_for("the turn", lambda: usable(node)[1])
    assert slot not in quorums_after(node, slot - 1, until=slot)


@story
def test_849_a_quorum_of_a_fork_that_lost_is_not_announced_after_a_restart(rig):
    _, spare, node = a_first_with_an_old_date(rig)
    lost = max(quorums_after(node, 7, until=9))
    rig.until(lost + 1)
    spare.empty = set()
    wait_for("the turn", lambda: usable(node)[1])
    rig.started["a"].terminate()
    rig.started["a"].wait()
    rig.start("a", *rig.started["a"].args)
    assert lost not in wait_for("the quorums", lambda: quorums_after(node, 7, until=lost))


@story
def test_849_nor_is_a_true_one_passed_over_while_the_spare_is_yet_to_answer(rig):
    _, spare, node = a_first_with_an_old_date(rig)
    spare.empty = set()
    slot = stop_after_an_offered_slot(rig, node)
    back_at = rig.now() + 1
    spare.fault = lambda *_: rig.now() < back_at and refuse(503)
    rig.start("a", *rig.started["a"].args)
    assert slot in wait_for("the quorums", lambda: quorums_after(node, slot - 1, until=slot))


@story
def test_850_a_forks_first_block_is_made_and_published_at_the_only_node_that_has_the_fork(rig):
    first, spare = a_first_that_missed_the_upgrade(rig)
    first.fault, spare.empty = lambda path, *_: "/blocks" in path and refuse(400), set(range(8, 99))
    node = rig.node(first, spare, keys=None)
    statuses = lambda: [node.get("/eth/v3/validator/blocks/8").status_code, node.post("/eth/v2/beacon/blocks", {}).status_code]
    rig.until(8)
    wait_for("the parting", lambda: usable(node) == [True, False])
    assert statuses() == [200, 200] and "/eth/v2/beacon/blocks" in spare.asked
    first.empty = set()
    wait_for("a block to decide against the spare", lambda: statuses() == [400, 400])


@story
def test_850_so_it_is_if_the_first_hangs_or_the_client_asks_for_a_check_of_equivocation(rig):
    first, spare = a_first_that_missed_the_upgrade(rig)
    first.fault = lambda path, *_: "/blocks/8" in path and rig.until(20) or path.endswith("/blocks") and refuse(400)
    spare.empty, node = set(range(8, 99)), rig.node(first, spare, keys=None)
    rig.until(8)
    wait_for("the parting", lambda: usable(node) == [True, False])
    assert node.get("/eth/v3/validator/blocks/8").ok and rig.now() < 10
    assert node.post("/eth/v2/beacon/blocks?broadcast_validation=consensus_and_equivocation", {}).ok


@story
def test_853_a_client_that_votes_under_the_last_fork_is_not_called_idle_and_a_forger_names_nobody(rig):
    [only] = rig.beacon_nodes("main")
    only.forks, only.fault = fulu_at(1), calling_live(lambda *_: False)
    node = rig.node(only, keys="4-31")
    rig.until(8.3)
    vote = signed_vote(0, only.value(8))
    assert not any(node.post(SINGLES, [it]).ok for it in (vote, vote | {"attester_index": "1"}))
    rig.until(13.5)
    assert [node.post("/eth/v1/validator/liveness/2", [it]).status_code for it in "01"] == [503, 200]


@story
def test_849_nor_are_those_lost_that_come_after_a_slot_at_which_the_stream_waits(rig):
    first, spare = a_first_that_missed_the_upgrade(rig)
    spare.empty, node = {8}, rig.node(first, spare)
    rig.until(13.2)
    first.fault = lambda *_: refuse(503)
    rig.started["a"].terminate()
    rig.started["a"].wait()
    rig.start("a", *rig.started["a"].args)
    assert {10, 11} & set(wait_for("the quorums", lambda: quorums_after(node, 7, until=11)))


@story
def test_854_a_beacon_node_with_no_block_for_an_epoch_calls_no_key_idle(rig):
    [only] = rig.beacon_nodes("main")
    only.empty, only.fault = set(range(8, 14)), calling_live(lambda *_: False)
    node = rig.node(only, keys="4-31")
    rig.until(12.9)
    assert node.post("/eth/v1/validator/liveness/2", ["0"]).status_code == 503
    wait_for("a block to bear it out", lambda: node.post("/eth/v1/validator/liveness/2", ["0"]))


@story
def test_854_nor_does_one_that_lacks_a_fork_which_is_in_doubt(rig):
    [only] = rig.beacon_nodes("main")
    only.forks, only.empty, only.fault = fulu_at(2), set(range(8, 99)), calling_live(lambda *_: False)
    rig.network(only)
    only.forks = {}
    node = rig.node(only, keys="4-31")
    rig.until(10.9)
    assert node.post("/eth/v1/validator/liveness/2", ["0"]).status_code == 503


def two_sides_of_a_fork(rig):
    """From slot 4 on, the one that has missed the upgrade gets every fourth block, and the other the rest."""
    old, upgraded = rig.beacon_nodes("old rules", "main")
    upgraded.forks, upgraded.empty = fulu_at(1), set(range(7, 99, 4))
    old.empty = set(range(4, 99)) - upgraded.empty
    return old, upgraded


@story
def test_851_a_spare_that_is_back_after_an_epoch_is_followed_for_the_blocks_that_it_got_meanwhile(rig):
    old, upgraded = two_sides_of_a_fork(rig)
    upgraded.fault = lambda *_: 12 < rig.now() < 19.5 and refuse(503)
    rig.node(old, upgraded)
    assert_valid_votes(rig, upgraded, range(21, 23), "0x06000009")


@story
def test_851_after_a_restart_three_blocks_do_not_bring_the_node_to_the_smaller_side(rig):
    old, upgraded = two_sides_of_a_fork(rig)
    old.empty, upgraded.empty = set(range(4, 99)) - {11, 12, 13}, {11, 12, 13}
    rig.signer(rig.node(upgraded, old, keys=None))
    rig.until(10.8)
    rig.started["a"].terminate()
    rig.started["a"].wait()
    rig.start("a", *rig.started["a"].args)
    assert_valid_votes(rig, upgraded, range(13, 15), "0x06000009")


def assert_a_restart_keeps_to_the_larger_side(rig, slots, spares_delay=0):
    """The smaller side has the block of each of these slots. A busy machine may cost some, so one will do."""
    old, upgraded = two_sides_of_a_fork(rig)
    rig.signer(rig.node(old, upgraded, keys=None))

    def is_kept(slot):
        rig.until(slot - 0.2)
        rig.started["a"].kill()
        rig.started["a"].wait()
        upgraded.fault = lambda *_: rig.until(slot + spares_delay)
        rig.until(slot + 0.11)
        rig.start("a", *rig.started["a"].args)
        rig.until(slot + 1.5)
        return any(it["data"] == upgraded.value(slot) for it in upgraded.votes(slot))

    assert any(map(is_kept, slots))


@story
def test_851_nor_does_the_block_of_the_restarts_own_slot(rig):
    assert_a_restart_keeps_to_the_larger_side(rig, (11, 15, 19))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a spare that is slow at a start may as well be one that hangs")
@story
def test_known_issue_851_though_the_larger_side_answers_late(rig):
    assert_a_restart_keeps_to_the_larger_side(rig, [7], spares_delay=1.2)


@story
def test_760_a_vote_that_only_the_beacon_nodes_got_is_not_called_unsigned(rig):
    """A busy machine may turn before slot 9 is prepared, or too late for its votes, and so can only make this pass."""
    _, spare, node = a_first_with_an_old_date(rig)
    rig.until(8.8)
    spare.empty = set()
    rig.until(10.5)
    if any(it["attester_index"] == "8" and it["at"] < 9.7 for it in spare.votes(9)):
        assert node.data("/sealcast/v1/votes/9?id=8")[0]["outcome"] != "not_signed"


@story
def test_756_nor_makes_a_node_ban_the_peers_that_have_kept_to_the_fork(rig):
    first, [upgraded] = only_the_file_has_the_fork(rig, range(8, 99)), rig.beacon_nodes("main")
    upgraded.forks, upgraded.empty = fulu_at(2), {8}
    node = rig.node(first, keys=None)
    rig.node(upgraded, name="b")
    rig.assert_all_voted(upgraded, range(8, 10))
    assert "sealcast_bans_total 0" in node.get("/metrics").text


@story
def test_562_while_gloas_is_in_doubt_a_clients_vote_may_have_the_payloads_status(rig):
    [only], api = rig.beacon_nodes("main"), Node(port := rig.ports.pop())
    only.forks, only.empty = {"GLOAS_FORK_EPOCH": 2, "GLOAS_FORK_VERSION": "0x07000009"}, set(range(8, 99))
    rig.network(only)
    only.forks = {}
    rig.node(only, more=["--signing-api", f"127.0.0.1:{port}"])
    fork = {"genesis_validators_root": root(), "fork": {"epoch": "2", "previous_version": "0x05000009", "current_version": "0x07000009"}}
    ask = lambda slot: have_signed(api, only.members(slot)[0], "ATTESTATION", fork_info=fork, attestation=only.value(slot) | {"index": "1"})
    assert any(rig.until(slot + 1 / 3) or ask(slot).ok for slot in (9, 10, 11))


def parent_for(node, slot):
    return node.get(f"{PRODUCE}/{slot}?randao_reveal=0x00").json().get("data")


def a_first_that_is_stuck(rig, since):
    """Each tells a proposer the slot of its head."""
    stuck, spare = rig.beacon_nodes("main", "main")
    stuck.empty = set(range(since, 99))
    for it in (stuck, spare):
        it.fault = lambda path, *_, it=it: path.startswith(PRODUCE) and {"version": "electra", "data": it.head()}
    return stuck, spare


@story
def test_922_a_node_that_starts_does_not_follow_a_stuck_first(rig):
    stuck, spare = a_first_that_is_stuck(rig, since=2)
    rig.network(spare)
    rig.until(5.1)
    node = rig.node(stuck, spare, keys=None)
    wait_for("the spare", lambda: usable(node)[1])
    rig.until(int(rig.now()) + 1)
    assert parent_for(node, int(rig.now())) > 1


@story
def test_923_a_spares_block_is_not_forgotten_in_the_next_slot(rig):
    stuck, spare = a_first_that_is_stuck(rig, since=4)
    spare.empty = {5}
    node = rig.node(stuck, spare)
    rig.assert_all_voted(spare, range(5, 6))
    assert parent_for(node, 5) == 4


@story
def test_924_no_vote_is_cast_by_the_duties_from_before_a_beacon_nodes_outage(rig):
    [only] = rig.beacon_nodes("main")
    only.shuffling = lambda epoch: int(epoch == 1 and rig.now() >= 4)
    only.fault = lambda path, *_: path.endswith("/attester/1") and time.sleep(0.05)
    rig.node(only)
    rig.until(3.7)
    only.is_syncing = True
    rig.until(4.15)
    only.is_syncing = False
    rig.until(5.5)
    assert {int(it["attester_index"]) for it in only.votes(4)} == set(only.members(4))


@story
def test_924_nor_in_an_empty_slot_after_a_reorg_that_no_event_tells_of(rig):
    [only] = rig.beacon_nodes("main")
    only.silent_streams, only.empty, only.shuffling = 99, {4}, lambda epoch: int(epoch == 1 and rig.now() >= 3.9)
    rig.node(only)
    rig.until(5.5)
    assert {int(it["attester_index"]) for it in only.votes(4)} == set(only.members(4))


@story
def test_925_the_last_epoch_is_in_doubt_while_the_running_ones_committees_are_unread(rig):
    [only] = rig.beacon_nodes("main")
    node = rig.node(only)
    wait_for("a slot's votes", lambda: rig.until(8.7) or is_offered(node, 7))
    only.fault = lambda path, query, _: path.endswith("/committees") and query["epoch"] == "2" and refuse(500)
    only.shuffling = lambda epoch: 1
    wait_for("the doubt", lambda: not is_offered(node, 8))
    assert not is_offered(node, 7)


@story
def test_926_votes_are_not_published_under_the_seats_that_a_reorg_has_given_them(rig):
    """A reorg turns each committee round, so that the same voters have other bits."""
    [only] = rig.beacon_nodes("main")
    rig.node(only, keys="0-3")
    members = only.members
    rig.until(4)
    wait_for("the votes", lambda: only.votes(4))
    only.branch, only.members, only.shuffling = "other", lambda slot: members(slot)[::-1], lambda epoch: 4
    rig.started["a"].kill()
    rig.started["a"].wait()
    rig.start("a", *rig.started["a"].args)
    rig.until(7)
    assert "0xf001" not in bits_taken(only, 4)


@story
def test_927_a_stuck_beacon_node_makes_no_vote_missing(rig):
    [only] = rig.beacon_nodes("main")
    only.empty = set(range(5, 99))
    node = rig.node(only)
    rig.until(13.2)
    assert node.data("/sealcast/v1/votes/4", id=0)[0]["block"]["state"] == "waiting"


@story
def test_928_a_beacon_node_that_has_lost_all_its_blocks_calls_no_key_idle(rig):
    [only] = rig.beacon_nodes("main")
    only.fault = calling_live(lambda *_: False)
    node = rig.node(only, keys="4-31")
    rig.until(3)
    only.empty = set(range(1, 99))
    rig.until(8.9)
    assert node.post("/eth/v1/validator/liveness/1", ["0"]).status_code == 503


@story
def test_929_a_fork_that_had_lost_is_not_back_while_only_its_beacon_node_has_answered(rig):
    _, spare, node = a_first_with_an_old_date(rig)
    lost = max(quorums_after(node, 7, until=8))
    rig.until(lost + 1)
    spare.empty = set()
    wait_for("the turn", lambda: usable(node)[1])
    rig.until(rig.now() + 1.2)
    rig.started["a"].terminate()
    rig.started["a"].wait()
    back_at = rig.now() + 1
    spare.fault = lambda *_: rig.until(back_at)
    rig.start("a", *rig.started["a"].args)
    assert lost not in wait_for("the quorums", lambda: quorums_after(node, 7, until=lost))


def assert_an_orphaned_quorum_stays_withdrawn(rig, away_for):
    [only] = rig.beacon_nodes("main")
    node = rig.node(only)
    slot = max(quorums_after(node, 3, until=4))
    only.shuffling = lambda epoch: 1
    wait_for("the reorg", lambda: not is_offered(node, slot))
    rig.until(rig.now() + 1)
    rig.started["a"].terminate()
    rig.started["a"].wait()
    rig.until(rig.now() + away_for)
    back_at = rig.now() + 0.5
    only.fault = lambda *_: rig.until(back_at)
    rig.start("a", *rig.started["a"].args)
    assert slot not in wait_for("the quorums", lambda: quorums_after(node, 3, until=slot))


@story
def test_929_a_quorum_of_orphaned_committees_is_not_announced_after_a_restart(rig):
    assert_an_orphaned_quorum_stays_withdrawn(rig, away_for=0)


@story
def test_929_nor_once_the_chain_no_longer_tells_of_its_epoch(rig):
    assert_an_orphaned_quorum_stays_withdrawn(rig, away_for=6)


@story
def test_930_votes_by_a_reorgs_seats_in_a_slot_that_has_kept_the_old_are_not_called_unsigned(rig):
    """The client's vote has the seat that validator 24 then gets."""
    [only] = rig.beacon_nodes("main")
    only.empty = {4}
    node = rig.node(only, keys="24-31")
    rig.until(4)
    wait_for("a counted vote", lambda: node.post(SINGLES, [signed_vote(0, only.value(4))]).ok)
    only.shuffling, only.empty = lambda epoch: int(epoch == 1), set()
    rig.until(5.5)
    assert any(it["attester_index"] == "24" for it in only.votes(4))
    assert [it["outcome"] for it in node.data("/sealcast/v1/votes/4?id=24,25")] == ["unknown"] * 2


@story
def test_931_a_clients_stream_ends_once_the_spare_that_serves_it_is_stuck(rig):
    first, spare = rig.beacon_nodes("main", "main")
    node = rig.node(first, spare, keys=None)
    wait_for("both", lambda: all(usable(node)) and first.streams)
    first.fault = lambda path, *_: path == EVENTS and refuse(503)
    with node.http.get(f"{node.url}{EVENTS}?topics=head", stream=True, timeout=8 * SECONDS) as stream:
        assert stream.ok
        spare.empty = set(range(int(max(rig.now(), 0)) + 1, 99))
        # If it does not end, this times out.
        list(events(stream))


@story
def test_931_and_after_an_epoch_in_any_case(rig):
    first, spare = rig.beacon_nodes("main", "other")
    node = rig.node(first, spare, keys=None)
    wait_for("both", lambda: all(usable(node)) and first.streams)
    first.fault = lambda path, *_: path == EVENTS and refuse(503)
    with node.http.get(f"{node.url}{EVENTS}?topics=head", stream=True, timeout=8 * SECONDS) as stream:
        opened_at = rig.now()
        assert stream.ok and all(rig.now() < opened_at + 7 for _ in events(stream))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a third node is told the latest slot, whatever its source")
@story
def test_known_issue_674_restarts_in_turn_end_a_wrong_time_at_three_nodes(rig):
    """Node c has followed the wrong one, and b restarts before c does."""
    own, ahead = rig.beacon_nodes("main", "main")
    rig.network(own, "abc")
    ahead.clock_ahead = 1200
    wrong = rig.node(ahead, keys=None)
    third = rig.node(wrong, own, name="c", keys=None)
    slot_at = lambda node: int(node.data(SYNCING)["head_slot"])
    wait_for("the later time", lambda: slot_at(third) > 1000)
    rig.started["a"].kill()
    wait_for("the failover", lambda: usable(third) == [False, True])
    node = rig.node(own, third, name="b", keys=None)
    wait_for("both", lambda: all(usable(node)))
    assert slot_at(node) < 1000


@story
def test_924_a_reorg_is_found_by_its_blocks_while_duties_are_slow(rig):
    [only] = rig.beacon_nodes("main")
    only.silent_streams, only.shuffling = 99, lambda epoch: int(only.branch == "other")
    only.dependent_root = lambda epoch: only.block(max(4 * epoch - 5, 0))
    rig.node(only)
    rig.until(7.9)
    only.branch, only.fault = "other", lambda path, *_: "/duties/" in path and time.sleep(0.2 * SECONDS)
    rig.until(9.5)
    assert {int(it["attester_index"]) for it in only.votes(8)} <= set(only.members(8))
    assert only.votes(8) + only.votes(9)


@story
def test_924_an_outage_with_no_reorg_puts_nothing_in_doubt_though_duties_are_refused(rig):
    [only] = rig.beacon_nodes("main")
    node = rig.node(only)
    wait_for("a slot's votes", lambda: rig.until(4.7) or is_offered(node, 4))
    only.is_syncing, only.fault = True, lambda path, *_: "/duties/" in path and refuse(503)
    rig.until(5.8)
    assert is_offered(node, 4)
    only.is_syncing = False
    rig.assert_all_voted(only, range(7, 8))


@story
def test_923_a_sealcast_fallbacks_old_block_leaves_no_first_behind(rig):
    [only] = rig.beacon_nodes("main")
    only.empty = {3}
    rig.network(only, "ab")
    fallback = rig.node(only, name="b", keys=None)
    rig.until(3.02)
    rig.node(only, fallback, keys=None)
    rig.until(5)
    assert "lacks a block" not in rig.log("a")


@story
def test_929_no_quorum_waits_for_an_ended_epoch_that_the_beacon_node_will_not_list(rig):
    [only] = rig.beacon_nodes("main")
    slot = max(quorums_after(node := rig.node(only), 5, until=6))
    rig.until(8)
    rig.started["a"].terminate()
    rig.started["a"].wait()
    only.fault = lambda path, query, _: path.endswith("/committees") and query["epoch"] == "1" and refuse(400)
    rig.start("a", *rig.started["a"].args)
    assert slot in wait_for("the quorums", lambda: quorums_after(node, 5, until=slot)) and rig.now() < 11.5
