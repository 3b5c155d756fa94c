"""The guides' commands that need Lodestar or Vero. `interop/clients` runs this."""

import re
import sys
import time

from network import HERE, REPO, Node, wait_for
from programs import RECORD, Programs
from tap import Tap
from test_guides import run


def blocks(name, until):
    """A guide's commands before this heading, with those that the other tests leave out."""
    guide = (REPO / "docs" / "guides" / f"{name}.md").read_text()
    return re.findall(r"^```(?:ba)?sh\n(.*?)^```", guide[: guide.index(until)], re.MULTILINE | re.DOTALL)


def test_both_validator_clients(tmp_path):
    *before, clients = blocks("validator-client", "## What to expect")
    signer = f"""{sys.executable} {HERE}/web3signer.py 9001 32 63 http://127.0.0.1:5052 &
        curl -sf --retry 30 --retry-delay 1 --retry-all-errors localhost:9001/healthcheck\n"""
    assert run("".join([*before, signer, clients]), tmp_path) == 0


def test_blocks_through_the_signer(tmp_path):
    assert run("".join(blocks("blocks", "## Moving from")), tmp_path) == 0


def test_the_beacon_node(tmp_path):
    lodestar, _recording, *rest = blocks("beacon-node", "## Who signs")
    assert run("".join([lodestar, *rest]), tmp_path) == 0


def test_the_beacon_node_through_a_tap(tmp_path):
    """This makes the recording that the guide plays. It begins two slots before the signers' first epoch, which the fork ends."""
    _lodestar, _recording, *rest = blocks("beacon-node", "## Who signs")
    with Programs(tmp_path) as programs:
        flags = ["--genesisValidators", 64, "--startValidators", "0..31", "--params.SLOT_DURATION_MS", 2000]
        flags += ["--params.FULU_FORK_EPOCH", 2]
        programs.beacon_node("chain", 9595, 9000, *flags, "--beaconNodes", "http://127.0.0.1:9595")
        genesis = int(wait_for("the chain", lambda: Node(9595).data("/eth/v1/beacon/genesis"), 60)["genesis_time"])
        tap = programs.enter_context(Tap(9595, genesis, 2, port=9596))
        time.sleep(genesis + 2 * 6 - time.time())
        assert run("".join([*rest, "sleep 2"]), tmp_path, private=False) == 0
        posts = tap.exchanges("/eth/v2/validator/aggregate_and_proofs")
        assert {(line["headers"]["eth-consensus-version"], line["status"]) for line in posts} == {("electra", 200), ("fulu", 200)}
        if RECORD:
            tap.save("beacon-node", 18)
