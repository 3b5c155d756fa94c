"""Lighthouse's validator client votes through real nodes with no beacon chain. `interop/clients` runs this.

Its preset is compiled in, so an epoch must have 32 slots. real_blocks.py runs it beside a chain.
"""

import shutil
from pathlib import Path
from urllib.parse import urlparse

import pytest
from network import Network, wait_for
from programs import Programs
from real_validators import VOTES, count
from tap import Tap

SLOTS, VALIDATORS = 32, range(64)


@pytest.mark.skipif(not shutil.which("lighthouse"), reason="there is no `lighthouse` on the path")
def test_it_votes_on_time(tmp_path: Path) -> None:
    flags = ["--committees", 1, "--slot-ms", 2000, "--slots-per-epoch", SLOTS]
    with Network(tmp_path, len(VALIDATORS), *flags) as network, Programs(tmp_path) as programs:
        node, genesis = network.nodes[0], int(network.genesis["genesis_time"])
        tap = programs.enter_context(Tap(urlparse(node.url).port, genesis, network.slot_seconds))
        signer_url = programs.web3signer("signer", VALIDATORS, node)
        programs.lighthouse_through("lighthouse", node, signer_url, url=tap.url)
        wait_for("its first vote", lambda: tap.exchanges(VOTES), 60)
        network.sleep_until(2 * SLOTS + 0.05)

        assert sum(count(network.builder, slot) for slot in range(SLOTS, 2 * SLOTS)) == len(VALIDATORS)
        times = [line["at"] % 1 for line in tap.exchanges(VOTES) if line["at"] >= SLOTS]
        print(f"it voted from {min(times):.3f} to {max(times):.3f} of the slot")
        assert {(it["path"], it["status"]) for it in tap.lines if it.get("status", 200) != 200} == set()
        assert max(times) < 1 / 3
