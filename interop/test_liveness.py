"""Beside a beacon chain, `liveness` does not rest on the beacon node's memory alone."""

import time

from faulty_beacon_nodes import Rig, refuse
from network import free_ports, wait_for
from test_faulty_beacon_nodes import calling_live, holding


def test_a_key_is_live_whose_vote_is_in_a_block_though_the_beacon_node_has_forgotten_it(tmp_path):
    with Rig(tmp_path, free_ports(4)) as rig:
        [only] = rig.beacon_nodes("main")
        only.fault = calling_live(lambda *_: False)
        holding(only, block=8, slot=7)
        node = rig.node(only, keys=None)
        rig.until(9)
        [answer] = wait_for("an answer", lambda: node.post("/eth/v1/validator/liveness/1", ["24"]).json().get("data"))
        assert answer["is_live"]


def test_1153_so_is_one_in_an_epoch_before_the_last_and_no_key_is_idle_there_while_a_block_is_unread(tmp_path):
    with Rig(tmp_path, free_ports(4)) as rig:
        [only], unread = rig.beacon_nodes("main"), set()
        holding(only, block=8, slot=7)

        def fault(path, *question):
            if path.startswith("/eth/v2/beacon/blocks/") and (slot := path.split("/")[-2]).isdigit():
                return refuse(500) if int(slot) in unread else {"data": only.held_by(int(slot))}
            return calling_live(lambda *_: False)(path, *question)

        only.fault = fault
        rig.until(8.5)
        node = rig.node(only, keys=None)
        rig.until(12.3)
        ask = lambda validator: node.post("/eth/v1/validator/liveness/1", [validator])
        unread.add(9)
        assert ask("25").status_code == 503
        unread.clear()
        assert [ask(it).json()["data"][0]["is_live"] for it in ("24", "25")] == [True, False]


def test_1153_after_an_outage_no_key_is_idle_whose_vote_may_be_forgotten_and_in_no_block_yet(tmp_path):
    with Rig(tmp_path, free_ports(4)) as rig:
        [only] = rig.beacon_nodes("main")
        forgetful = only.fault = calling_live(lambda *_: False)
        holding(only, block=7, slot=5)
        node = rig.node(only, keys=None)
        [voter, idle], to_come = only.members(5)[:2], only.members(7)[0]
        ask = lambda validator: node.post("/eth/v1/validator/liveness/1", [str(validator)])
        is_live = lambda validator: wait_for("an answer", lambda: ask(validator)).json()["data"][0]["is_live"]
        rig.until(5.3)
        assert not is_live(idle)
        only.fault, only.streams_from = lambda *_: refuse(502), time.time()
        rig.until(6)
        only.fault = forgetful
        assert not is_live(to_come)
        assert ask(voter).status_code == 503 and rig.now() < 7
        assert [is_live(voter), is_live(idle)] == [True, False]


def test_1153_nor_after_the_nodes_own_start_since_its_beacon_node_may_have_restarted_too(tmp_path):
    with Rig(tmp_path, free_ports(4)) as rig:
        [only] = rig.beacon_nodes("main")
        only.fault = calling_live(lambda *_: False)
        holding(only, block=7, slot=4)
        voter = only.members(4)[0]
        rig.until(5)
        node = rig.node(only, keys=None)
        ask = lambda: node.post("/eth/v1/validator/liveness/1", [str(voter)])
        assert wait_for("an answer", ask).json()["data"][0]["is_live"]
