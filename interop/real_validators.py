"""Lodestar's validator client and Vero vote through real nodes. `interop/clients` runs this."""

import re
from urllib.parse import urlparse

import pytest

from network import Network, wait_for
from programs import RECORD, Programs
from tap import Tap

VOTES = "/eth/v2/beacon/pool/attestations"
CLIENTS = {"lodestar": range(0, 4), "vero": range(4, 8)}
SLOTS_JUDGED = 12


def start(programs, client, url, node):
    """With its doppelganger protection on."""
    if client == "vero":
        return programs.vero(client, url, CLIENTS[client], node, "--enable-doppelganger-detection")
    constants = programs.constants(node, "constants.yaml")
    flags = ["--preset", "mainnet", "--presetFile", constants, "--paramsFile", constants, "--doppelgangerProtection"]
    return programs.lodestar(client, url, CLIENTS[client], *flags)


def count(node, slot):
    """How many votes a node holds for a slot."""
    bits = (bytes.fromhex(it["aggregation_bits"][2:]) for it in node.data(f"/sealcast/v1/aggregates/{slot}"))
    return sum(int.from_bytes(it).bit_count() - 1 for it in bits)


@pytest.mark.parametrize("client", CLIENTS)
@pytest.mark.parametrize("slots_per_epoch", [1, 4])
def test_it_votes_on_time(tmp_path, client, slots_per_epoch):
    flags = ["--committees", 1, "--slot-ms", 2000, "--slots-per-epoch", slots_per_epoch]
    with Network(tmp_path, 8, *flags) as network, Programs(tmp_path) as programs:
        node, genesis = network.nodes[0], network.genesis
        tap = programs.enter_context(Tap(urlparse(node.url).port, int(genesis["genesis_time"]), network.slot_seconds))
        # Lodestar does not look for its keys in epoch 0, and then asks about the epoch before its own.
        network.sleep_until(2 * slots_per_epoch)
        start(programs, client, tap.url, node)
        began = int(wait_for("its first vote", lambda: tap.exchanges(VOTES), 90)[0]["at"])
        first = (began // slots_per_epoch + 1) * slots_per_epoch
        network.sleep_until(first + SLOTS_JUDGED + 0.1)

        held = sum(count(network.builder, slot) for slot in range(first, first + SLOTS_JUDGED))
        assert held == len(CLIENTS[client]) * SLOTS_JUDGED // slots_per_epoch
        times = [line["at"] % 1 for line in tap.exchanges(VOTES) if line["at"] >= first]
        print(f"{client} voted from {min(times):.3f} to {max(times):.3f} of the slot")
        assert max(times) < 1 / 3
        assert [line for line in tap.lines if line.get("status", 200) != 200] == []
        assert len(tap.exchanges("/eth/v1/events")) == 1
        assert tap.exchanges("/eth/v1/validator/liveness")
        if RECORD and slots_per_epoch == 1:
            tap.save(client, began + 2, genesis_validators_root=genesis["genesis_validators_root"])


@pytest.mark.parametrize("client", CLIENTS)
def test_it_stops_if_its_keys_vote_through_another_node(tmp_path, client):
    with Network(tmp_path, 8, "--committees", 1, "--slot-ms", 2000, signing=2) as network, Programs(tmp_path) as programs:
        process = start(programs, client, network.builder.url, network.builder)
        process.wait(timeout=60)
        assert re.search(r"Doppelganger\S* detected", programs.log(client))
