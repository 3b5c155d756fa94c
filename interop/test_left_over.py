"""Confirmed votes reach the chain though no aggregator brings them there, and a reorg makes none invalid or forgotten.

The stories run side by side, as those of test_faulty_beacon_nodes.py do.
"""

from eth_consensus_specs.utils import bls
from faulty_beacon_nodes import AGGREGATES, EPOCH, SECONDS, SINGLES, VALUE, Rig, block_root, key_of, refuse
from network import free_ports, wait_for
from oracle import public_key
from test_faulty_beacon_nodes import (
    a_first_that_is_stuck,
    bits_taken,
    calling_live,
    holding,
    outcomes,  # noqa: F401
    signed_vote,
    story,
    usable,
    vote_root,
)


def voters(beacon_node, slot):
    return sorted({int(it["attester_index"]) for it in beacon_node.votes(slot)})


def kill(rig, name):
    rig.started[name].kill()
    rig.started[name].wait()


def start_again(rig, name):
    rig.start(name, *rig.started[name].args)


def refusing(*paths):
    return lambda path, *_: path in paths and refuse(503)


def confirmed_in_time(rig, node, beacon_node, count=1):
    """Has the first members of some slot vote before its aggregators' turn, and gives that slot."""
    for slot in range(int(rig.now()) + 2, 30):
        rig.until(slot + 0.12)
        votes = [signed_vote(it, beacon_node.value(slot)) for it in beacon_node.members(slot)[:count]]
        if node.post(SINGLES, votes).ok and rig.now() < slot + 0.6:
            return slot
    raise AssertionError("no vote was confirmed in time")


@story
def test_1020_a_reorg_at_the_spare_does_not_bring_a_stuck_first_back(rig):
    stuck, spare = a_first_that_is_stuck(rig, since=3)
    node = rig.node(stuck, spare)
    rig.until(5)
    wait_for("the spare", lambda: usable(node) == [False, True])
    spare.branch = "other"
    rig.assert_all_voted(spare, range(8, 11))


@story
def test_1021_clients_votes_outlast_an_outage_of_over_three_slots_and_two_crashes(rig):
    [only] = rig.beacon_nodes("main")
    only.fault = refusing(SINGLES, AGGREGATES)
    node, sure = rig.node(only, keys=None, more=["--no-hand-over"]), []
    for slot in range(4, 9):
        rig.until(slot + 0.12)
        sure += [slot] * node.post(SINGLES, [signed_vote(only.members(slot)[0], only.value(slot))]).ok
    assert {4, 5} & set(sure)
    kill(rig, "a")
    start_again(rig, "a")
    rig.until(9.1)
    kill(rig, "a")
    only.fault = refusing()
    start_again(rig, "a")
    wait_for("the votes", lambda: all(voters(only, it) == only.members(it)[:1] for it in sure), seconds=5 * SECONDS)


@story
def test_1022_a_vote_that_comes_after_the_aggregators_is_at_the_beacon_node_when_it_is_confirmed(rig):
    [only] = rig.beacon_nodes("main")
    node = rig.node(only, keys=None, more=["--no-hand-over"])
    for slot in range(3, 12):
        rig.until(slot + 0.7)
        if node.post(SINGLES, [signed_vote(only.members(slot)[0], only.value(slot))]).ok:
            break
    assert voters(only, slot) == only.members(slot)[:1]


@story
def test_1023_of_votes_with_no_aggregator_just_those_that_the_next_block_lacks_are_handed_over(rig):
    [only] = rig.beacon_nodes("main")
    slot = confirmed_in_time(rig, rig.node(only, keys=None, more=["--no-hand-over"]), only, count=2)
    holding(only, block=slot + 1, slot=slot)
    assert wait_for("a vote", lambda: voters(only, slot), seconds=4 * SECONDS) == only.members(slot)[1:2]
    rig.until(slot + 4)
    assert len(only.votes(slot)) == 1


@story
def test_1023_they_are_handed_over_though_no_block_comes(rig):
    [only] = rig.beacon_nodes("main")
    slot = confirmed_in_time(rig, rig.node(only, keys=None, more=["--no-hand-over"]), only)
    only.empty = set(range(slot + 1, 99))
    wait_for("the vote", lambda: voters(only, slot), seconds=5 * SECONDS)


@story
def test_1023_only_an_aggregators_first_aggregate_stands_in_for_its_votes(rig):
    """A beacon node says 200 to the second, and drops it."""
    [only] = rig.beacon_nodes("main")
    node, junk = rig.node(only, keys=None, more=["--no-hand-over"]), "0xc0" + "00" * 95
    slot = confirmed_in_time(rig, node, only, count=2)
    for bits in ("0x0101", "0x0301"):
        aggregate = {"aggregation_bits": bits, "data": only.value(slot), "committee_bits": "0x01" + "00" * 7}
        message = {"aggregator_index": "0", "aggregate": aggregate | {"signature": junk}, "selection_proof": junk}
        assert node.post(AGGREGATES, [{"message": message, "signature": junk}]).ok
        rig.until(rig.now() + 0.05)
    is_in_its_slot = rig.now() < slot + 0.95
    handed = wait_for("a vote", lambda: voters(only, slot), seconds=4 * SECONDS)
    assert handed == only.members(slot)[1:2] or not is_in_its_slot


def beside_a_peer(rig):
    [only] = rig.beacon_nodes("main")
    rig.network(only, "ab")
    node, _ = (rig.node(only, name=name, keys=None, more=["--no-hand-over"]) for name in "ab")
    rig.until(4)
    return only, node


@story
def test_1152_a_vote_that_no_peer_has_is_at_the_beacon_node_when_it_is_confirmed(rig):
    only, node = beside_a_peer(rig)
    kill(rig, "b")
    for _ in ("as the peer has just gone", "a slot later"):
        slot = confirmed_in_time(rig, node, only)
        assert voters(only, slot) == only.members(slot)[:1]


@story
def test_1152_one_that_a_peer_has_is_not(rig):
    only, node = beside_a_peer(rig)
    assert voters(only, confirmed_in_time(rig, node, only)) == []


@story
def test_1152_one_that_neither_has_is_not_confirmed(rig):
    only, node = beside_a_peer(rig)
    kill(rig, "b")
    only.fault = refusing(SINGLES)
    rig.until(6.12)
    reply = node.post(SINGLES, [signed_vote(only.members(6)[0], only.value(6))])
    assert [it["reason"] for it in reply.json()["failures"]] == ["not_handed_over"]


def assert_batches_go_as_singles_if_their_aggregates_fail(rig, is_remote):
    """Only those of slots 5 and 6 do. No block holds any vote."""
    [only] = rig.beacon_nodes("main")
    is_lost = lambda it: it["message"]["aggregate"]["data"]["slot"] in ("5", "6")
    only.fault = lambda path, _, body: path == AGGREGATES and any(map(is_lost, body)) and refuse(400)
    if is_remote:
        rig.signer(rig.node(only, keys=None), flags=["--batches"])
    else:
        rig.node(only, more=["--batches"])
    rig.until(7)
    wait_for("the votes", lambda: all(voters(only, it) == only.members(it) for it in (5, 6)), seconds=4 * SECONDS)
    for it in only.votes(6):
        key, signature = public_key(int(it["attester_index"])), bytes.fromhex(it["signature"][2:])
        assert bls.Verify(key, vote_root(it["data"]), signature)
    rig.until(12)
    assert [("0xff01" in bits_taken(only, it), only.votes(it)) for it in range(7, 10)] == [(True, [])] * 3


@story
def test_1023_batched_votes_are_handed_over_if_no_aggregate_or_block_holds_them(rig):
    assert_batches_go_as_singles_if_their_aggregates_fail(rig, is_remote=False)


@story
def test_1023_so_are_a_remote_signers(rig):
    assert_batches_go_as_singles_if_their_aggregates_fail(rig, is_remote=True)


def stop(rig, name):
    rig.started[name].terminate()
    assert rig.started[name].wait() == 0


@story
def test_1293_a_clean_stop_hands_over_the_singles_that_were_waiting(rig):
    only, node = beside_a_peer(rig)
    slot = confirmed_in_time(rig, node, only, count=3)
    stop(rig, "a")
    assert voters(only, slot) == only.members(slot)[:3]


def counted_in_a_running_slot(rig, node):
    """Gives a slot in whose first two thirds the node holds all votes."""

    def has_all(slot):
        held = node.get(f"/sealcast/v1/aggregates/{slot}")
        return held.ok and [it["aggregation_bits"] for it in held.json()["data"]] == ["0xff01"]

    rig.until(5)
    return wait_for("a slot's votes", lambda: has_all(slot := int(rig.now())) and rig.now() < slot + 0.6 and slot)


def assert_a_clean_stop_hands_over_batched_votes(rig, is_remote):
    [only] = rig.beacon_nodes("main")
    only.fault = refusing(AGGREGATES)
    node = rig.node(only, keys=None) if is_remote else rig.node(only, more=["--batches"])
    if is_remote:
        rig.signer(node, flags=["--batches"])
    slot = counted_in_a_running_slot(rig, node)
    stop(rig, "signer" if is_remote else "a")
    wait_for("the votes", lambda: voters(only, slot) == only.members(slot), seconds=4 * SECONDS)


@story
def test_1293_and_a_signers_batched_votes(rig):
    assert_a_clean_stop_hands_over_batched_votes(rig, is_remote=False)


@story
def test_1293_and_a_remote_signers(rig):
    assert_a_clean_stop_hands_over_batched_votes(rig, is_remote=True)


@story
def test_1295_a_remote_signers_votes_go_through_its_second_node_if_the_firsts_beacon_node_takes_none(rig):
    failing, well = rig.beacon_nodes("main", "main")
    failing.fault, well.fault = refusing(SINGLES, AGGREGATES), refusing(AGGREGATES)
    rig.network(well, "ab")
    rig.signer(rig.node(failing, keys=None), rig.node(well, name="b", keys=None), flags=["--batches"])
    rig.until(7)
    wait_for("the votes", lambda: all(voters(well, it) == well.members(it) for it in (5, 6)), seconds=4 * SECONDS)


@story
def test_1296_a_late_vote_that_a_sealcast_fallback_has_handed_over_is_not_posted_again(rig):
    first, other = rig.beacon_nodes("main", "main")
    first.fault = refusing(SINGLES)
    rig.network(first, "ab")
    node = rig.node(first, rig.node(other, name="b", keys=None), keys=None)
    rig.until(5)
    wait_for("the fallback", lambda: usable(node) == [True, True])
    node.post(SINGLES, [signed_vote(first.members(4)[0], first.value(4))])
    wait_for("the vote", lambda: other.votes(4))
    rig.until(rig.now() + 3)
    assert len(other.votes(4)) == 1


@story
def test_1025_a_vote_is_not_denied_once_its_block_is_an_orphan(rig):
    [only] = rig.beacon_nodes("main")
    only.fault = calling_live(lambda *_: False)
    node = rig.node(only, keys=None)

    def is_live():
        reply = node.post("/eth/v1/validator/liveness/1", ["0"])
        return reply.json()["data"][0]["is_live"] if reply.ok else None

    rig.until(5)
    holding(only, block=5, slot=4)
    wait_for("its sign of life", is_live)
    only.empty = {5}
    rig.until(8.5)
    assert is_live() in (True, None)


def with_branches(beacon_node):
    """Gives it true deciding blocks. From the slot `parts_at` on its blocks are another branch's, and it knows both."""
    node, plain = beacon_node, beacon_node.members
    node.parts_at = 99

    def block(slot, parts_at):
        return block_root("genesis" if slot == 0 else "main" if slot < parts_at else "other", slot)

    def header(path, *_):
        if "/headers/0x" in path:
            places = ((slot, at) for at in (99, node.parts_at) for slot in range(99) if block(slot, at) in path)
            slot, at = next(places, None) or refuse(404)
            message = {"slot": str(slot), "parent_root": block(max(slot - 1, 0), at)}
            return {"data": {"root": block(slot, at), "header": {"message": message}}}

    node.block = lambda slot: block(slot, node.parts_at)
    node.dependent_root = lambda epoch: node.block(max((epoch - 1) * EPOCH - 1, 0))
    node.members = lambda slot: plain(slot)[:: -1 if node.parts_at < (slot // EPOCH - 1) * EPOCH else 1]
    return header


def after_a_reorg(rig, parts_at, is_remote, later_fault=lambda path: None):
    """The votes of slots 8 and 9 die with their node, and the chain then leaves their branch."""
    [only] = rig.beacon_nodes("main")
    header, refused = with_branches(only), set()

    def fault(path, query, body):
        if only.parts_at == 99 and rig.now() > 8 and path in (SINGLES, AGGREGATES):
            refused.update(it["data"]["slot"] for it in body if path == SINGLES)
            refuse(503)
        return only.parts_at < 99 and later_fault(path) or header(path)

    only.fault, keys = fault, "0-3,8-11"
    rig.signer(rig.node(only, keys=None), keys=keys) if is_remote else rig.node(only, keys=keys)
    rig.until(9)
    wait_for("the votes", lambda: {"8", "9"} <= refused)
    names = ["a", "signer"] if is_remote else ["a"]
    for name in names:
        kill(rig, name)
    only.parts_at = parts_at
    for name in names:
        start_again(rig, name)
    return only


def assert_no_vote_is_seated_anew(rig, is_remote):
    only = after_a_reorg(rig, 2, is_remote)
    rig.until(13.5)
    assert [only.votes(it) + bits_taken(only, it) for it in (8, 9)] == [[], []]
    assert only.votes(12)


@story
def test_926_votes_of_a_branch_with_other_committees_are_not_sent_again_under_the_new_seats(rig):
    assert_no_vote_is_seated_anew(rig, is_remote=False)


@story
def test_926_nor_by_a_remote_signer(rig):
    assert_no_vote_is_seated_anew(rig, is_remote=True)


@story
def test_926_those_of_an_orphaned_target_are_sent_again_if_the_committees_are_the_same(rig):
    only = after_a_reorg(rig, 7, is_remote=False)
    wait_for("the votes", lambda: (voters(only, 8), bits_taken(only, 8)) == ([0, 1, 2, 3], ["0x0f01"]))


def assert_no_aggregate_is_seated_anew(rig, is_remote):
    """The chain leaves the branch of slot 9's votes before their aggregators' turn, and then is slow to give values and headers."""
    [only] = rig.beacon_nodes("main")
    header, keys = with_branches(only), "0-3,8-11"

    def fault(path, *_):
        if only.parts_at < 99 and (path == VALUE or "/headers/" in path):
            rig.until(10)
        return header(path)

    only.fault = fault
    rig.signer(rig.node(only, keys=None), keys=keys) if is_remote else rig.node(only, keys=keys)
    rig.until(9)
    wait_for("the votes", lambda: voters(only, 9))
    only.parts_at = 2
    rig.until(11.5)
    assert set(bits_taken(only, 9)) <= {"0x0f01"} and bits_taken(only, 8)


@story
def test_1141_votes_are_not_aggregated_under_the_new_seats_while_the_new_branch_is_unread(rig):
    assert_no_aggregate_is_seated_anew(rig, is_remote=False)


@story
def test_1141_nor_by_a_remote_signer(rig):
    assert_no_aggregate_is_seated_anew(rig, is_remote=True)


@story
def test_1154_a_node_that_has_just_started_gives_no_head_to_be_voted_for_by_the_old_duties(rig):
    """While it is away, a reorg moves each duty of epoch 2 a slot on. It is then slow to read the committees."""
    [only] = rig.beacon_nodes("main")
    rig.signer(rig.node(only, keys=None))
    rig.until(8.9)
    kill(rig, "a")
    only.shuffling = lambda epoch: int(epoch == 2)
    only.fault = lambda path, *_: "committees" in path and rig.until(9.9)
    start_again(rig, "a")
    rig.until(11)
    assert [voters(only, it) for it in (9, 10)] == [[], only.members(10)]


@story
def test_1154_a_vote_for_the_new_branch_is_not_aggregated_under_the_old_seats(rig):
    """The reorg comes after our votes of slot 9, and a client's vote is counted before the new committees are read."""
    [only] = rig.beacon_nodes("main")
    header = with_branches(only)
    only.fault = lambda path, *_: only.parts_at < 99 and "committees" in path and rig.until(10) or header(path)
    node = rig.node(only, keys="0-3,8-11")
    rig.until(9)
    wait_for("the votes", lambda: voters(only, 9))
    only.parts_at = 2
    assert node.post(SINGLES, [signed_vote(12, only.value(9))]).ok
    rig.until(11.5)
    assert set(bits_taken(only, 9)) <= {"0x0f01"}


def assert_no_vote_is_repeated_in_doubt(rig, is_remote):
    """After the restart, the beacon node gives no header for over a slot. The votes of the running slot go all the same."""
    only = after_a_reorg(rig, 2, is_remote, lambda path: "/headers/" in path and rig.now() < 11 and refuse(503))
    rig.until(13.5)
    assert only.votes(8) + bits_taken(only, 8) == []


@story
def test_1154_votes_are_not_sent_again_while_their_branch_cannot_be_traced(rig):
    assert_no_vote_is_repeated_in_doubt(rig, is_remote=False)


@story
def test_1154_nor_by_a_remote_signer(rig):
    assert_no_vote_is_repeated_in_doubt(rig, is_remote=True)


@story
def test_1154_but_they_are_before_the_last_block_that_could_hold_them(rig):
    only = after_a_reorg(rig, 7, False, lambda path: "/headers/" in path and refuse(503))
    wait_for("the votes", lambda: voters(only, 8) == [0, 1, 2, 3], seconds=7 * SECONDS)
    assert max(it["at"] for it in only.votes(8)) < 15


def test_1024_all_votes_of_a_large_signer_outlast_an_outage_and_a_crash(tmp_path):
    size, refused = 2048, {}
    listed = [{"index": str(it), "validator": {"pubkey": key_of(it)}} for it in range(size * EPOCH)]
    by_id = {it["index"]: it for it in listed} | {it["validator"]["pubkey"]: it for it in listed}

    def validators(path, body):
        return path.endswith("/validators") and {"data": [by_id[it] for it in body["ids"] if it in by_id]}

    def outage(path, _, body):
        for it in body if path == SINGLES else []:
            refused.setdefault(int(it["data"]["slot"]), set()).add(int(it["attester_index"]))
        return refusing(SINGLES, AGGREGATES)(path) or validators(path, body)

    with Rig(tmp_path, free_ports(2)) as rig:
        rig.size, [only] = size, rig.beacon_nodes("main")
        only.fault = outage
        rig.node(only, keys=f"0-{size * EPOCH - 1}")
        rig.until(9.5)
        kill(rig, "a")
        only.fault = lambda path, _, body: validators(path, body)
        start_again(rig, "a")
        owed = {slot: refused[slot] for slot in range(4, 10) if slot in refused}
        assert sum(map(len, owed.values())) > 8192
        wait_for("the votes", lambda: all(set(voters(only, it)) >= owed[it] for it in owed), seconds=10 * SECONDS)
