"""Lodestar's own API client votes through running nodes. The story is in lodestar.mjs."""

import subprocess

import pytest

from network import HERE, Network


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with Network(tmp_path_factory.mktemp("lodestar"), 64, "--committees", 3) as network:
        yield network


@pytest.mark.parametrize("wire_format", ["json", "ssz"])
def test_lodestar_votes_and_reads_its_aggregates(network, wire_format):
    urls = [node.url for node in network.nodes[:2]]
    subprocess.run(["node", HERE / "lodestar.mjs", *urls, wire_format], check=True, timeout=60)
