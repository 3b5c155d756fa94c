"""Beside a beacon chain, a signer's votes outlast its node, and a wrong clock at a spare."""

import threading

import pytest
from faulty_beacon_nodes import SECONDS, SINGLES, Rig
from network import free_ports, wait_for


@pytest.fixture
def rig(tmp_path):
    with Rig(tmp_path, free_ports(4)) as rig:
        yield rig


def voters(beacon_node, slot):
    return sorted({int(it["attester_index"]) for it in beacon_node.votes(slot)})


@pytest.mark.parametrize("is_remote", [True, False])
def test_votes_that_died_with_a_node_are_handed_over_when_it_is_back_in_a_later_slot(rig, is_remote):
    [only], lost, has_died = rig.beacon_nodes("main"), [], threading.Event()

    def kill_the_node(path, _, body):
        if path == SINGLES and not has_died.is_set():
            lost.append(int(body[0]["data"]["slot"]))
            rig.started["a"].kill()
            rig.started["a"].wait()
            raise ConnectionResetError

    only.fault = kill_the_node
    rig.signer(rig.node(only, keys=None)) if is_remote else rig.node(only)
    slot = wait_for("the first votes", lambda: lost, seconds=20 * SECONDS)[0]
    rig.until(slot + 1)
    has_died.set()
    rig.start("a", *rig.started["a"].args)
    wait_for("those votes", lambda: voters(only, slot) == sorted(only.members(slot)), seconds=6 * SECONDS)


def test_a_spare_that_is_ahead_by_less_than_the_signers_have_run_costs_no_vote(rig):
    first, spare = rig.beacon_nodes("main", "main")
    rig.signer(rig.node(first, spare, keys="0-3,8-11,16-19,24-27"), keys="4-7,12-15,20-23,28-31")
    rig.until(10.5)
    spare.clock_ahead = 7
    rig.assert_all_voted(first, range(12, 14))


def test_773_an_old_slot_is_not_offered_for_a_block_after_a_reorg_that_may_reach_it(rig):
    [only] = rig.beacon_nodes("main")
    node = rig.node(only)
    status = lambda slot: node.get(f"/sealcast/v1/attestations/{slot}").status_code
    rig.until(17)
    slot = next(slot for slot in range(4, 8) if status(slot) == 200)
    only.shuffling = lambda epoch: int(epoch >= 1)
    wait_for("the slot to be withdrawn", lambda: status(slot) == 404)
