"""The stream of quorums, beside a beacon node that is slow to give balances."""

import itertools
import time

import made_up_chain
from network import free_ports, sealcast, wait_for
from programs import Programs
from test_beacon_node import start_node
from test_certificates import BeaconNode, quorums


class SlowBalances(BeaconNode):
    is_slow = False

    def reply(self, path, query, request):
        if self.is_slow and path[-1] == "validators":
            time.sleep(0.15)
        return super().reply(path, query, request)


def test_a_subscriber_that_comes_back_misses_no_quorum_whose_balances_are_still_to_be_read(tmp_path):
    chain = made_up_chain.Chain()
    with Programs(tmp_path) as programs, SlowBalances(chain) as beacon_node:
        file, peer = tmp_path / "network.toml", sealcast("identity", "new", tmp_path / "a.key")
        sealcast("network", "new", file, "--beacon-node", beacon_node.url)
        sealcast("network", "add-node", file, "--before-start", "--peer-id", peer, "--address", f"/ip4/127.0.0.1/udp/{free_ports(1)[0]}")
        node = start_node(programs, "a", "--identity", "a.key", "--beacon-node", beacon_node.url, "--interop-keys", "0-11")
        chain.sleep_until(12)
        wait_for("the votes of slot 12", lambda: node.get("/sealcast/v1/aggregates/12").json().get("data"))
        beacon_node.is_slow = True
        told = quorums(node, **{"Last-Event-ID": "9"})
        assert [it["slot"] for it in itertools.islice(told, 3)] == ["10", "11", "12"]
