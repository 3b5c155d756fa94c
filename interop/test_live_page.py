"""The live pages work in a real browser. What is looked for is in live_page.mjs."""

import subprocess

from network import HERE, Network
from oracle import Oracle, to_json, value


def browse(*args):
    subprocess.run(["node", HERE / "live_page.mjs", *map(str, args)], check=True, timeout=120)


def test_a_nodes_page_shows_committees_filling_and_peers_and_refusals(tmp_path):
    with Network(tmp_path, 512, "--genesis-time", 0, signing=2, strategy="grid") as network:
        node = network.builder
        late = Oracle(network.genesis, 512, 64).single(value(node, 1), 0, 0)
        assert node.post("/eth/v2/beacon/pool/attestations", [to_json(late)]).status_code == 400
        browse("node", node.url, 64, 2, tmp_path / "page.png")
