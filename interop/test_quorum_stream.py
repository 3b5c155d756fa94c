"""The stream of quorums, beside a beacon node that is slow to give balances, or gives them no more."""

import itertools
import re
import time

import made_up_chain
from faulty_beacon_nodes import Rig
from network import events, free_ports, sealcast, wait_for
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


def stream_after(node, last):
    return node.get("/sealcast/v1/events?topics=quorum", headers={"Last-Event-ID": str(last)}, stream=True)


def first_after(node, last):
    with stream_after(node, last) as stream:
        return next(int(body["slot"]) for name, body in events(stream) if name)


def test_1081_a_stream_passes_over_no_votes_that_can_no_longer_be_weighed(tmp_path):
    """Node b had a reader before it restarted, and node c never had one. Half of the votes of each epoch's first slot are missing."""
    with Rig(tmp_path, free_ports(6)) as rig:
        [chain] = rig.beacon_nodes("main")
        rig.network(chain, "abc")
        rig.node(chain, keys="4-31")
        b, c = (rig.node(chain, name=name, keys=None) for name in "bc")

        def restart_b():
            rig.started["b"].terminate()
            rig.started["b"].wait()
            rig.start("b", *rig.started["b"].args)
            wait_for("node b", lambda: b.get("/eth/v1/node/health").status_code == 200)

        rig.until(4)
        assert first_after(b, 4) == 5
        restart_b()
        rig.until(16.5)
        restart_b()
        for node in b, c:
            wait_for("the end of their stakes", lambda node=node: node.get("/sealcast/v1/validator_sets/9").status_code != 200)
            assert all(node.data(f"/sealcast/v1/aggregates/{slot}") for slot in (8, 9))
        assert first_after(b, 7) == 9

        with stream_after(c, 7) as stream:
            lines = list(itertools.islice(filter(None, stream.iter_lines(decode_unicode=True)), 3))
        assert lines[0] == ": open" and len(lines) == 2, lines
        last = int(re.fullmatch(r": gap: .* Last-Event-ID: (\d+)", lines[1])[1])
        assert last >= 11 and first_after(c, last) == last + 2
