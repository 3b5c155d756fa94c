"""Beside a beacon chain, `liveness` does not rest on the beacon node's memory alone."""

from faulty_beacon_nodes import Rig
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
