"""Nodes follow the chain of made_up_chain.py through two beacon nodes.

The first hears of no block after slot 3, is down in slots 7 and 8, and comes back upgraded. The second is never upgraded.
"""

import base64
import subprocess

import pytest

from made_up_chain import EMPTY, LATE, LATE_BLOCK_AT, RIVALLED, SLOTS, BeaconNode, Chain, root
from network import SEALCAST, Node, free_ports, sealcast, wait_for
from programs import Programs


def start_node(programs, name, *flags):
    [port] = free_ports(1)
    programs.start(name, SEALCAST, "node", "--data-dir", name, "--api", f"127.0.0.1:{port}", *flags)
    return Node(port)


@pytest.fixture(scope="module")
def story(tmp_path_factory):
    """Validators 0 to 5 are in one node's signer, and 6 to 11 in a signer apart from the other node."""
    with Programs(tmp_path_factory.mktemp("beacon")) as programs:
        chain, file = Chain(), programs.folder / "network.toml"
        first, second = beacon_nodes = [programs.enter_context(BeaconNode(chain)) for _ in range(2)]
        sealcast("network", "new", file, "--beacon-node", first.url)
        peers = [sealcast("identity", "new", programs.folder / f"{name}.key") for name in "ab"]
        for peer, port, validators in zip(peers, free_ports(2), ["0-5", "6-7"]):
            sealcast("network", "add-node", file, "--before-start", "--peer-id", peer, "--address", f"/ip4/127.0.0.1/udp/{port}", "--validators", validators)
        sealcast("network", "add-node", file, "--peer-id", peers[1], "--validators", "8-11", "--from-epoch", 3)

        urls = f"{first.url},{second.url}"
        nodes = [
            start_node(programs, "a", "--identity", "a.key", "--beacon-node", urls, "--interop-keys", "0-5", "--batches", "--no-hand-over"),
            start_node(programs, "b", "--identity", "b.key", "--beacon-node", urls, "--no-hand-over"),
        ]
        programs.start("signer", SEALCAST, "signer", "--node", nodes[1].url, "--interop-keys", "6-11", "--batches")
        first.stuck_at = 3.9
        chain.sleep_until(6.9)
        stuck = nodes[0].data("/sealcast/v1/beacon")
        first.is_up = False
        chain.sleep_until(8.9)
        first.stuck_at, first.is_upgraded, first.is_up = SLOTS + 1, True, True
        chain.sleep_until(LATE + LATE_BLOCK_AT + 0.05)
        late = nodes[0].data("/eth/v1/validator/attestation_data", slot=LATE)
        chain.sleep_until(SLOTS)
        for name in ["a", "b", "signer"]:
            print(f"--- {name}\n{programs.log(name)}")
        yield chain, beacon_nodes, nodes, stuck, late


def test_the_chain_is_handed_every_vote_of_every_slot(story):
    chain, beacon_nodes, *_ = story
    handed = {slot: set() for slot in range(SLOTS)}
    for signed, fork in (it for beacon_node in beacon_nodes for it in beacon_node.aggregates):
        slot, block, voters = chain.voters(signed, fork)
        assert block == chain.head(slot + 0.1)[1] or (slot, block) == (RIVALLED, root("rival"))
        handed.get(slot, set()).update(voters)
    members = lambda slot: {it for (at, _), some in chain.committees(slot // 2).items() if at == slot for it in some}
    assert handed == {slot: members(slot) for slot in range(SLOTS)}


def test_a_beacon_node_that_comes_back_is_handed_what_it_missed(story):
    _, [first, _], *_ = story
    assert "8" in {signed["message"]["aggregate"]["data"]["slot"] for signed, _ in first.aggregates}


def test_a_client_that_hears_of_a_late_block_first_is_given_that_block(story):
    *_, late = story
    assert late["beacon_block_root"] == root(LATE)


def test_a_reorg_changes_the_head_and_an_empty_slot_keeps_it(story):
    _, _, nodes, *_ = story
    head = lambda slot: nodes[0].data("/eth/v1/validator/attestation_data", slot=slot)["beacon_block_root"]
    assert head(RIVALLED) == root("rival")
    assert [head(slot) for slot in sorted(EMPTY)] == [root(0), root(7), root(7)]


def test_a_beacon_node_that_is_stuck_or_lacks_the_fork_is_left(story):
    _, _, nodes, stuck, _ = story
    assert [it["usable"] for it in stuck["nodes"]] == [False, True]
    status = nodes[0].data("/sealcast/v1/beacon")
    assert [it["usable"] for it in status["nodes"]] == [True, False]
    assert [it["name"] for it in status["forks"]] == ["electra", "fulu"]
    assert "sealcast_beacon_nodes_usable 1\n" in nodes[0].get("/metrics").text


def test_only_writers_reach_the_beacon_node_and_no_secret_leaks(tmp_path):
    with Programs(tmp_path) as programs, BeaconNode(Chain()) as beacon_node:
        url = beacon_node.url.replace("//", "//me:hunter2@")
        sealcast("network", "new", tmp_path / "network.toml", "--beacon-node", url)
        (tmp_path / "token").write_text("sesame")
        node = start_node(programs, "node", "--beacon-node", url, "--api-token-file", "token")
        assert wait_for("the node", lambda: node.get("/eth/v1/config/spec").status_code) == 401
        node.http.headers["Authorization"] = "Bearer sesame"
        assert wait_for("the relay", lambda: node.get("/eth/v1/config/spec")).json()["data"]["SLOTS_PER_EPOCH"] == "2"
        assert node.get("/eth/v1/beacon/headers").json()["message"] == "cannot answer /eth/v1/beacon/headers"
        beacon_node.is_up = False
        refusal = node.get("/eth/v1/config/spec")
        assert refusal.status_code == 503
        wait_for("a warning", lambda: "cannot use this beacon node" in programs.log("node"))
        assert "hunter2" not in refusal.text + node.get("/sealcast/v1/beacon").text + programs.log("node")
        assert beacon_node.authorizations == {"Basic " + base64.b64encode(b"me:hunter2").decode()}


def test_bad_input_is_named_with_its_fix(tmp_path):
    def refusal(*args):
        done = subprocess.run([SEALCAST, *args], cwd=tmp_path, capture_output=True, text=True, timeout=30)
        assert done.returncode == 2, done.stderr
        return done.stderr

    [port] = free_ports(1)
    node, new = ["node", "--api", f"127.0.0.1:{port}"], ["network", "new", "network.toml", "--beacon-node"]
    with BeaconNode(Chain()) as ours, BeaconNode(Chain("another")) as other:
        assert "not an address like" in refusal(*new, "localhost:9596")
        assert "check that its Beacon API is on" in refusal(*new, f"http://127.0.0.1:{port}")
        assert "--slot-ms" in refusal(*new, ours.url, "--slot-ms", "500")
        assert not list(tmp_path.iterdir())

        sealcast("network", "new", tmp_path / "network.toml", "--beacon-node", ours.url)
        assert "give --beacon-node" in refusal(*node)
        assert "another chain: its genesis_validators_root is" in refusal(*node, "--beacon-node", other.url)
        sealcast("network", "new", tmp_path / "dev.toml", "--interop", 8)
        assert "network new --beacon-node" in refusal(*node, "--network", "dev.toml", "--beacon-node", ours.url)
