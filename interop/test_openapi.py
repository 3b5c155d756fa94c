"""docs/openapi.yaml is valid, lists exactly the node's routes, and describes what a running node takes and gives."""

import re
import subprocess
import time

import pytest
import yaml
from jsonschema import Draft202012Validator
from openapi_spec_validator import validate

from network import REPO, SEALCAST, SSZ, Network, Node, events, free_ports, sealcast, wait_for
from made_up_chain import BeaconNode, Chain
from oracle import Oracle, spec, to_json, value
from programs import Programs

DOCUMENT = yaml.safe_load((REPO / "docs" / "openapi.yaml").read_text())
OPERATIONS = {(method, path) for path, methods in DOCUMENT["paths"].items() for method in methods}
CHAIN_OPERATIONS = {(method, path) for method, path in OPERATIONS if path.startswith("/sealcast/v1/chain")}
BEACON_OPERATIONS = {("get", "/sealcast/v1/beacon"), ("post", "/sealcast/v1/beacon/outstanding")}


def closed(schema):
    """With this, a field that the document does not list is an error."""
    if isinstance(schema, list):
        return [closed(item) for item in schema]
    if not isinstance(schema, dict):
        return schema
    return {key: closed(item) for key, item in schema.items()} | ({"additionalProperties": False} if "properties" in schema else {})


def check(body, schema):
    Draft202012Validator(closed(schema | {"components": DOCUMENT["components"]})).validate(body)


class Client:
    """Holds each request and reply against the document, and notes which operations have succeeded."""

    def __init__(self):
        self.succeeded = set()

    def call(self, node, method, path, body=None, status=200, **params):
        operation = DOCUMENT["paths"][path][method]
        places = {it["name"]: it["in"] for it in operation.get("parameters", [])}
        url, query = path.format(**params), {name: it for name, it in params.items() if places[name] == "query"}
        if status == 200 and "requestBody" in operation:
            check(body, operation["requestBody"]["content"]["application/json"]["schema"])
        reply = node.http.request(method, node.url + url, params=query, json=body, stream=True, timeout=30)
        assert reply.status_code == status, reply.text

        described = operation["responses"].get(str(status)) or DOCUMENT["components"]["responses"]["Error"]
        if status == 200:
            self.succeeded.add((method, path))
        if "content" not in described:
            assert reply.content == b""
            return None
        kind = reply.headers["Content-Type"].split(";")[0]
        media = described["content"][kind]
        if SSZ in described["content"]:
            node.ssz(url, **query)
        if kind == "text/event-stream":
            return self.checked_events(reply, described["x-events"])
        if kind == "application/json":
            check(reply.json(), media["schema"])
            return reply.json()
        return reply.text

    @staticmethod
    def checked_events(reply, schemas):
        with reply:
            for name, body in events(reply):
                assert name or body is None
                if name:
                    check(body, schemas[name])
                yield name


def test_the_document_is_valid_and_lists_exactly_the_routes():
    validate(DOCUMENT)
    source = "".join((REPO / "crates" / "node" / "src" / "api" / name).read_text() for name in ("mod.rs", "feed.rs"))
    routes = re.findall(r'\.route\(\s*"([^"]+)",\s*(.*)', source)
    routed = {(method, path) for path, handlers in routes for method in re.findall(r"\b(get|post|delete)\(", handlers)}
    assert routed | {("get", "/")} == OPERATIONS


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    """Node 0 votes for validators 0 to 31 by itself, and leaves the rest to the test."""
    with Network(tmp_path_factory.mktemp("openapi"), 64, "--committees", 1, signing=1) as network:
        votes = lambda: network.builder.get(f"/sealcast/v1/aggregates/{network.slot() - 1}").json().get("data")
        wait_for("the signer's first votes", votes)
        yield network


def test_every_operation_is_as_described(network):
    oracle, client, node = Oracle(network.genesis, 64, 1), Client(), network.nodes[0]
    get = lambda path, **params: client.call(node, "get", path, **params)
    post = lambda path, body, **params: client.call(node, "post", path, body, **params)

    slot = network.next_slot()
    data = value(node, slot)
    batch = to_json(oracle.batch(data, 0, [40, 41, 42]))
    membership = {name: it for name, it in batch.items() if name not in ("data", "signature")} | {"slot": str(slot)}
    single, rival = (to_json(oracle.single(it, 0, 50)) for it in (data, oracle.rival(data)))
    to_quorum = [to_json(oracle.single(data, 0, it)) for it in range(32, 40)]
    network.sleep_until(slot + 0.02)
    post("/sealcast/v1/memberships", [membership])
    post("/sealcast/v1/batches", [batch])
    post("/eth/v2/beacon/pool/attestations", [single, *to_quorum])
    node.post("/eth/v2/beacon/pool/attestations", [rival])
    assert post("/eth/v2/beacon/pool/attestations", [single | {"committee_index": "9"}], status=400)["failures"]

    # The signer gives the outside library's bytes, and will not sign a second value or batcher.
    [signed, unknown] = post("/sealcast/v1/signer/vote", {"validators": ["3", "60"], "data": to_json(data)})["data"]
    assert signed["signature"] == to_json(oracle.single(data, 0, 3))["signature"]
    assert unknown["reason"] == "unknown_validator"
    [refused] = post("/sealcast/v1/signer/vote", {"validators": ["3"], "data": to_json(oracle.rival(data))})["data"]
    assert refused["reason"] == "double_vote"
    seal = {"validators": ["3"], "slot": str(slot + 1), "committee_index": "0", "batcher": "4"}
    [sealed] = post("/sealcast/v1/signer/seal", seal)["data"]
    assert sealed["signature"] == "0x" + bytes(oracle.seal(slot + 1, 0, [3], 4)).hex()
    assert post("/sealcast/v1/signer/seal", seal | {"batcher": "5"})["data"][0]["reason"] == "double_seal"

    for path, topics in [("/sealcast/v1/events", {"aggregate", "quorum", "progress", "head"}), ("/eth/v1/events", {"head"})]:
        stream = get(path, topics=",".join(topics))
        wait_for(f"events on {path}", lambda: topics.discard(next(stream)) or not topics)
        stream.close()

    root = to_json(spec.Root(data.hash_tree_root()))
    get("/eth/v2/validator/aggregate_attestation", slot=slot, committee_index=0, attestation_data_root=root)
    get("/sealcast/v1/aggregates/{slot}", slot=slot + 1000, status=404)
    # An empty list would fit any description.
    for reply in [
        get("/sealcast/v1/aggregates/{slot}", slot=slot),
        get("/sealcast/v1/attestations/{slot}", slot=slot),
        get("/sealcast/v1/certificates/{slot}", slot=slot, proofs="true"),
        get("/sealcast/v1/validator_sets/{slot}", slot=slot),
        get("/eth/v1/validator/attestation_data", slot=slot, committee_index=0),
        get("/eth/v1/beacon/states/head/committees", slot=slot, index=0),
        get("/eth/v1/beacon/states/head/validators", id="1"),
        post("/eth/v1/beacon/states/head/validators", {"ids": ["1"], "statuses": ["active"]}),
        post("/eth/v1/validator/duties/attester/{epoch}", ["1"], epoch=slot),
        get("/sealcast/v1/homes", id="1,2"),
        post("/sealcast/v1/homes", {"ids": ["1"]}),
        get("/sealcast/v1/evidence"),
        get("/sealcast/v1/votes/{slot}", slot=slot, id="3,40,60"),
        get("/sealcast/v1/slots", limit=8),
        get("/sealcast/v1/peers"),
        get("/sealcast/v1/node"),
        get("/eth/v1/beacon/states/head/validators/{id}", id="1"),
        post("/eth/v1/validator/liveness/{epoch}", ["3", "60"], epoch=slot),
        get("/eth/v1/config/fork_schedule"),
        get("/eth/v1/node/peers"),
    ]:
        assert reply["data"]
    assert get("/sealcast/v1/validators", limit=8)["data"]["validators"]
    get("/eth/v1/validator/duties/proposer/{epoch}", epoch=slot)
    get("/eth/v2/validator/duties/proposer/{epoch}", epoch=slot)
    get("/eth/v2/node/version")
    get("/eth/v1/node/peer_count")
    post("/eth/v1/validator/duties/ptc/{epoch}", ["1"], epoch=slot)
    post("/eth/v1/validator/duties/sync/{epoch}", ["1"], epoch=slot)
    for path in ["v2/validator/aggregate_and_proofs", "v1/validator/beacon_committee_subscriptions", "v1/validator/prepare_beacon_proposer"]:
        post(f"/eth/{path}", [])
    for path in ["beacon/genesis", "beacon/states/head/fork", "config/spec", "node/health", "node/syncing", "node/version"]:
        get(f"/eth/v1/{path}")
    for path in ["beacon/blocks/head/root", "config/deposit_contract"]:
        get(f"/eth/v1/{path}")
    for path in ["/", "/metrics", "/sealcast/v1/status"]:
        get(path)
    voter, absent = (node.data("/eth/v1/beacon/states/head/validators", id=it)[0]["validator"]["pubkey"] for it in (3, 60))
    network.sleep_until(slot + 1.1)
    assert post("/sealcast/v1/voted/{epoch}", [voter, absent], epoch=slot)["data"] == [voter]
    post("/sealcast/v1/voted/{epoch}", [absent], epoch=slot + 1000, status=503)
    assert post("/sealcast/v1/seen/{epoch}", [voter, absent], epoch=slot)["data"] == [{"sign": "voted", "keys": [voter]}]
    assert post("/sealcast/v1/seen/{epoch}", [voter], epoch=2**64 - 1)["data"] == []
    post("/sealcast/v1/skipped/{slot}", ["60"], slot=slot)
    identity, issued_ms = get("/sealcast/v1/credential")["data"]["identity"], int(time.time() * 1000)
    signature = oracle.credential(60, bytes.fromhex(identity[2:]), issued_ms)
    credential = {"validator_index": "60", "issued_ms": str(issued_ms), "signature": "0x" + signature.hex()}
    post("/sealcast/v1/credential", credential)
    post("/sealcast/v1/credential", credential | {"validator_index": "61"}, status=400)
    assert client.succeeded == OPERATIONS - CHAIN_OPERATIONS - BEACON_OPERATIONS


def test_what_stock_clients_read_is_true(network):
    """It is asked of the builder, which has had every vote from elsewhere."""
    node, slot = network.builder, network.slot() - 1
    live = lambda epoch: node.post(f"/eth/v1/validator/liveness/{epoch}", ["3", "60", "64"])
    assert [it["is_live"] for it in live(slot).json()["data"]] == [True, False, False]
    assert live(slot + 100).status_code == 400

    head = node.data("/eth/v1/beacon/blocks/head/root")["root"]
    root = lambda slot: node.data("/eth/v1/validator/attestation_data", slot=slot)["beacon_block_root"]
    assert any(head == root(it) for it in range(slot, network.slot() + 1))
    assert [node.get(f"/eth/v1/beacon/{it}").status_code for it in ["headers/head", "states/head/finality_checkpoints"]] == [404, 404]

    validator = lambda name: node.get(f"/eth/v1/beacon/states/head/validators/{name}")
    assert validator(validator(5).json()["data"]["validator"]["pubkey"]).json()["data"]["index"] == "5"
    assert [validator(name).status_code for name in ["64", "five"]] == [404, 400]
    assert node.get("/eth/v1/events", params={"topics": "head,blobs"}).status_code == 400


def test_liveness_is_not_guessed_for_an_epoch_that_the_node_did_not_see(tmp_path):
    file, [port] = tmp_path / "network.toml", free_ports(1)
    sealcast("network", "new", file, "--interop", 8, "--slot-ms", 600_000, "--genesis-time", int(time.time()) - 600)
    with Programs(tmp_path) as programs:
        programs.start("node", SEALCAST, "node", "--api", f"127.0.0.1:{port}")
        status = lambda epoch: Node(port).post(f"/eth/v1/validator/liveness/{epoch}", ["3"]).status_code
        # It began in epoch 1, and an earlier life may have had votes of that.
        assert wait_for("the node", lambda: [status(0), status(1), status(2)]) == [503, 503, 200]


def test_liveness_is_given_for_a_running_epoch_that_the_node_saw_begin(tmp_path):
    file, [port], genesis = tmp_path / "network.toml", free_ports(1), int(time.time())
    sealcast("network", "new", file, "--interop", 8, "--slot-ms", 2000, "--genesis-time", genesis)
    with Programs(tmp_path) as programs:
        programs.start("node", SEALCAST, "node", "--api", f"127.0.0.1:{port}")

        def answers_while_it_runs():
            epoch = int(time.time() - genesis) // 2
            status = Node(port).post(f"/eth/v1/validator/liveness/{epoch}", ["3"]).status_code
            return status == 200 and int(time.time() - genesis) // 2 == epoch

        wait_for("an answer", answers_while_it_runs)


def test_the_chains_operations_are_as_described(tmp_path):
    file, token, [port] = tmp_path / "network.toml", tmp_path / "chain.token", free_ports(1)
    sealcast("network", "new", file, "--interop", 8, "--external-feed", "--slot-ms", 600_000)
    token.write_text("sesame")
    client, node = Client(), Node(port)
    flags = ["--network", file, "--data-dir", tmp_path, "--api", f"127.0.0.1:{port}", "--chain-token-file", token]
    with subprocess.Popen([SEALCAST, "node", *flags]) as process:
        try:
            wait_for("the node", lambda: client.call(node, "get", "/eth/v1/node/health", status=206))
            client.call(node, "get", "/sealcast/v1/chain", status=401)
            node.http.headers["Authorization"] = "Bearer sesame"
            boot_hash = client.call(node, "get", "/sealcast/v1/chain")["data"]["boot_hash"]
            client.call(node, "post", "/sealcast/v1/chain/boot", {"boot_hash": boot_hash})
            peer = sealcast("identity", "new", tmp_path / "identity")
            epoch = {
                "epoch": "1",
                "seed": to_json(spec.Root()),
                "changes_before": "0",
                "nodes": [{"peer_id": peer, "address": "/ip4/127.0.0.1/udp/1", "region": "eu", "active": True}],
                "moves": [{"validator": "1", "operator": peer}],
                "stakes": [{"validator": "1", "stake": "2048"}],
                "exits": ["2"],
            }
            assert client.call(node, "post", "/sealcast/v1/chain/epochs", epoch)["data"]["changes"] == "1"
            client.call(node, "post", "/sealcast/v1/chain/epochs", epoch | {"exits": []}, status=409)
            assert client.call(node, "delete", "/sealcast/v1/chain/epochs/{epoch}", epoch=1)["data"]["changes"] == "0"
            nonce = client.call(node, "get", "/sealcast/v1/chain")["data"]["nonce"]
            slot = {"nonce": nonce, "slot": "0", "values": [to_json(spec.AttestationData())]}
            client.call(node, "post", "/sealcast/v1/chain/slots", slot)
        finally:
            process.kill()
    assert client.succeeded == CHAIN_OPERATIONS


def test_the_beacon_operations_are_as_described(tmp_path):
    file, [port], client = tmp_path / "network.toml", free_ports(1), Client()
    with BeaconNode(Chain()) as beacon_node:
        sealcast("network", "new", file, "--beacon-node", beacon_node.url)
        flags = ["--network", file, "--data-dir", tmp_path, "--api", f"127.0.0.1:{port}", "--beacon-node", beacon_node.url]
        with subprocess.Popen([SEALCAST, "node", *flags]) as process:
            try:
                assert wait_for("the node", lambda: client.call(Node(port), "get", "/sealcast/v1/beacon"))["data"]["forks"]
                votes = {"data": beacon_node.chain.value(0, beacon_node.head()[1]), "validators": ["3"]}
                assert client.call(Node(port), "post", "/sealcast/v1/beacon/outstanding", votes)["data"]["lacking"] == ["3"]
            finally:
                process.kill()
    assert client.succeeded == BEACON_OPERATIONS
