"""What real Lodestar and Vero sent to a node is sent again, at the same points of the same slots, and gets the same replies.

`RECORD=1 interop/clients` makes the recordings. Signatures do not depend on the time of genesis or the length of a slot, so here
genesis is moved, and slots are shorter.
"""

import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests

import tap
from network import Network, events

CLIENTS = ["lodestar", "vero"]
VOTES = "/eth/v2/beacon/pool/attestations"
# What these say depends on the moment or the build, so only their fields are compared.
CHANGING = ["/eth/v1/beacon/genesis", "/eth/v1/config/spec", "/eth/v1/node/syncing", "/eth/v1/node/version"]


def replay(folder, client):
    """Each recorded exchange with the reply that it gets now, the recorded and new events, and the builder's aggregates."""
    facts, lines = tap.load(client)
    # Clients ask about the slot before their first, so the node must have seen it.
    genesis = int(time.time()) + 3 - int(lines[0]["at"])
    network = Network(folder, 8, "--committees", 1, "--slot-ms", 1000, "--genesis-time", genesis)
    root = f'genesis_validators_root = "{facts["genesis_validators_root"]}"'
    network.file.write_text(re.sub(r"genesis_validators_root = .*", root, network.file.read_text()))
    with network, requests.Session() as http:
        http.trust_env, exchanges, stream = False, [], None
        for line in (line for line in lines if "path" in line):
            network.sleep_until(line["at"])
            options = {"headers": line["headers"], "data": tap.encode(line["body"]), "stream": True, "timeout": 10}
            reply = http.request(line["method"], network.nodes[0].url + line["path"], **options)
            if line["path"].startswith("/eth/v1/events") and reply.ok:
                stream = reply
            else:
                exchanges.append((line, reply.status_code, tap.decode(reply.content, tap.meaningful(reply.headers))))
        recorded, heard = [(line["event"], line["data"]) for line in lines if "event" in line], []
        for name, data in events(stream) if stream else []:
            heard += [(name, data)] if name else []
            if name and int(data["slot"]) >= int(recorded[-1][1]["slot"]):
                break
        slots = {int(line["at"]) for line in lines if line.get("path") == VOTES}
        network.sleep_until(max(slots) + 1)
        return exchanges, (recorded, heard), [network.builder.data(f"/sealcast/v1/aggregates/{slot}") for slot in slots]


@pytest.fixture(scope="module")
def replays(tmp_path_factory):
    folders = [tmp_path_factory.mktemp(client) for client in CLIENTS]
    with ThreadPoolExecutor() as threads:
        return dict(zip(CLIENTS, threads.map(replay, folders, CLIENTS)))


@pytest.mark.parametrize("client", CLIENTS)
def test_every_request_gets_the_reply_that_satisfied_it(replays, client):
    for line, status, reply in replays[client][0]:
        assert status == line["status"] == 200, (line["path"], reply)
        if line["path"] in CHANGING and isinstance(reply, dict):
            assert reply["data"].keys() >= line["reply"]["data"].keys()
        elif line["path"] not in CHANGING:
            assert reply == line["reply"], line["path"]


@pytest.mark.parametrize("client", CLIENTS)
def test_it_hears_the_same_heads(replays, client):
    recorded, heard = replays[client][1]
    assert len(recorded) >= 3 and heard[-3:] == recorded[-3:]


@pytest.mark.parametrize("client", CLIENTS)
def test_its_four_votes_reach_another_node(replays, client):
    held = replays[client][2]
    assert len(held) >= 2
    for [aggregate] in held:
        assert int(aggregate["aggregation_bits"], 16).bit_count() - 1 == 4
