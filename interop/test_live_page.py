"""The live pages work in a real browser. What is looked for is in live_page.mjs."""

import re
import signal
import subprocess

from network import HERE, SEALCAST, Network
from oracle import Oracle, to_json, value


def browse(*args):
    subprocess.run(["node", HERE / "live_page.mjs", *map(str, args)], check=True, timeout=120)


def test_a_nodes_page_shows_committees_filling_and_peers_and_refusals(tmp_path):
    with Network(tmp_path, 512, "--genesis-time", 0, signing=2) as network:
        node = network.builder
        late = Oracle(network.genesis, 512, 64).single(value(node, 1), 0, 0)
        assert node.post("/eth/v2/beacon/pool/attestations", [to_json(late)]).status_code == 400
        browse("node", node.url, 64, 2, tmp_path / "page.png")


SCENARIO = """
name = "watched"
slots = 60
chain = { validators = 256, committees = 8, slot_ms = 2000 }
operators = { nodes = 3, builders = 1 }
fault = [{ kind = "crash", at = 3, for = 1, every = 5, nodes = { builders = true } }]
"""


def test_a_devnets_page_shows_every_node_and_the_one_that_is_down(tmp_path):
    (tmp_path / "watched.toml").write_text(SCENARIO)
    command = [SEALCAST, "devnet", tmp_path / "watched.toml", "--strategy", "grid", "--out", tmp_path / "run"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as devnet:
        try:
            link = next(found[0] for line in devnet.stdout if (found := re.search(r"http://\S+", line)))
            browse("network", link, 8, 4, tmp_path / "page.png")
        finally:
            devnet.send_signal(signal.SIGINT)
            devnet.communicate()


def test_a_nodes_page_says_whether_a_vote_arrived_and_why_not(tmp_path):
    with Network(tmp_path, 16, "--committees", 2, "--slot-ms", 1000, signing=2) as network:
        command = ["node", HERE / "own_votes_page.mjs", network.nodes[0].url, str(network.processes[1].pid)]
        subprocess.run([*command, tmp_path / "page.png"], check=True, timeout=120)
