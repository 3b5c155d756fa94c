"""`--aimed homes`: a stated home is no other signature, cannot be replayed, and gets no signer to sign twice."""

import base64
import contextlib
import itertools
import json
import socket
import socketserver
import struct
import threading
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from pathlib import Path

import eth
import hosts
import tap
from beside import chain as made_up
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from workload import BATCHES, SINGLES
from world import at

from .features import ByIndex, mix
from .members import CREDENTIAL, credential, refusals
from .net import TOKEN, Net
from .play import public_key
from .restored import Verdicts
from .spares import beside
from .stage import POSSESSION, deposit

EPOCHS = "/sealcast/v1/chain/epochs"
HOME = bytes.fromhex("53480001")
BLOCK, DEPOSIT, OWN_VALUE = (bytes.fromhex(it) for it in ("00000000", "03000000", "53560001"))


@dataclass(frozen=True)
class Statement:
    """As docs/guides/homes.md gives it."""

    seq: int
    first: int
    count: int = 1
    node: bytes = b""
    region: str = ""
    is_withdrawal: bool = False
    signature: str = eth.IDENTITY
    consent: bytes = b""

    def content(self) -> bytes:
        region = self.region.encode()
        offsets = 21, 21 + len(self.node), 21 + len(self.node) + len(region)
        fixed = struct.pack("<Q?3I", self.seq, self.is_withdrawal, *offsets)
        return fixed + self.node + region + struct.pack("<2I", self.first, self.count)

    def root(self, fork: bytes, domain: bytes = HOME) -> bytes:
        return eth.digest(eth.digest(self.content()) + domain + fork)

    def signed(self, fork: bytes, domain: bytes = HOME) -> "Statement":
        return replace(self, signature=eth.sign(range(self.first, self.first + self.count), self.root(fork, domain)))

    def agreed_by(self, identity: Ed25519PrivateKey) -> "Statement":
        message = b"sealcast stated home" + eth.digest(self.content()) + eth.from_hex(self.signature)
        return replace(self, consent=identity.sign(message))

    def __str__(self) -> str:
        fixed = struct.pack("<I96sI", 104, eth.from_hex(self.signature), 104 + len(self.content()))
        return "home:" + base64.urlsafe_b64encode(fixed + self.content() + self.consent).decode().rstrip("=")


def admits(net: Net, line: object, file: str = "network.toml", epoch: int | str = "+3") -> bool:
    (net.folder / "homes.txt").write_text(f"{line}\n")
    net.run(f"network admit {file} homes.txt --from-epoch {epoch}", check=False)
    return str(line) in (net.folder / file).read_text()


def homes_at(net: Net, node: int, slot: int, size: int) -> list[int]:
    told = net.call(net.api(node), "/sealcast/v1/homes", {"ids": [*map(str, range(size))], "slot": str(slot)})[1]
    return [int(it["home"]) for it in told["data"]]


def false_statements(net: ByIndex, slot: int) -> dict[str, Statement]:
    """Each differs in one thing from a true one for validator 1."""
    fork, messages, plain = net.chain.messages.fork, net.chain.messages, Statement(1, 1)
    owner, other = (Ed25519PrivateKey.from_private_bytes(hosts.secret(net.folder, node)) for node in (0, 1))
    true, naming = plain.signed(fork), replace(plain, node=owner.public_key().public_bytes_raw()).signed(fork)
    proof = eth.G2Point.hash_to_curve(plain.root(fork), POSSESSION) * eth.Scalar(eth.secret(1))
    signatures = {
        "a vote": eth.sign([1], messages.vote(net.chain.value(slot, 0))),
        "a seal": eth.sign([1], messages.seal(slot, 0, 1)),
        "a membership": eth.sign([1], messages.membership(slot, 0, net.chain.bits(slot, 0, [1, 2]))),
        "its deposit's proof": deposit(eth.secret(1))["proof_of_possession"],
        "a proof over the same root": eth.to_hex(proof.to_compressed_bytes()),
        "the identity point": eth.IDENTITY,
        "another validator's": eth.sign([2], plain.root(fork)),
    }
    domains = eth.VOTE, eth.SEAL, eth.MEMBERSHIP, BLOCK, DEPOSIT, OWN_VALUE, CREDENTIAL
    wider = replace(plain, count=2)
    return {
        **{f"signed with {what}": replace(plain, signature=it) for what, it in signatures.items()},
        **{f"in the domain {it.hex()}": plain.signed(fork, it) for it in domains},
        "of another network": plain.signed(bytes(28)),
        "with a later number": replace(true, seq=2),
        "turned into a withdrawal": replace(true, is_withdrawal=True),
        "for one more validator": replace(wider, signature=eth.sign([1], wider.root(fork))),
        "with no consent": naming,
        "with another node's consent": naming.agreed_by(other),
        "with the consent to another": replace(
            naming, consent=replace(naming, seq=2).signed(fork).agreed_by(owner).consent
        ),
    }


def a_statement_is_no_other_signature_and_none_is_a_statement(make: Callable) -> Verdicts:
    """Node 0 has validator 0 alone. Each way of showing its signature is also tried with a true one."""
    net = make(2, kind=ByIndex)
    net.boot(0, f"--interop-keys 0-0 --signing-api 127.0.0.1:{net.port + 40}")
    net.boot(1)
    slot, fork = net.slot() + 2, net.chain.messages.fork
    net.until(slot - 0.5)
    line = net.state(0, f"--region= --after {2**50}")
    stated = Statement(2**50 + 1, 0).signed(fork)
    yield None if line == str(stated) else f"the command gives {line}, and the manual {stated}"

    net.until(slot + 0.05)
    value = net.chain.value(slot, 0)
    alike = Statement(1, 3, 2).signed(fork).signature  # by the batch's two members
    single, batch = net.singles(slot, (2,))[0], net.chain.batch(0, [3, 4], value)
    for what, path, body, due in [
        ("as a vote", SINGLES, single | {"signature": Statement(1, 2).signed(fork).signature}, 400),
        ("as a batch's votes", BATCHES, batch | {"signature": alike}, 400),
        ("as its seals", BATCHES, batch | {"batch_seal": alike}, 400),
        ("as its membership", BATCHES, batch | {"batcher_signature": Statement(1, 3).signed(fork).signature}, 400),
        ("a true vote", SINGLES, single, 200),
        ("a true batch", BATCHES, batch, 200),
    ]:
        status, reply = net.call(net.api(1), path, [body])
        yield None if status == due else f"{what}: {status} {reply}"
    secret = net.rng.randbytes(32)
    heard = refusals(net, secret, credential(net, secret, 0)[:16] + eth.from_hex(stated.signature))
    yield None if heard == {"bad_signature"} else f"as a credential it gets {heard}"
    for proof, due in (stated.signature, 2), (deposit(eth.secret(0))["proof_of_possession"], 0):
        (net.folder / "one.json").write_text(json.dumps([{"pubkey": public_key(0), "proof_of_possession": proof}]))
        code = net.run("network new other.toml --deposits one.json --committees 1", check=False).returncode
        yield None if code == due else f"a deposit with the proof {proof} exits with {code}"

    version = net.constants["fork_version"]
    about = {"fork": {"previous_version": version, "current_version": version, "epoch": "0"}}
    about["genesis_validators_root"] = net.constants["genesis_validators_root"]
    message = {"slot": str(net.slot()), "beacon_block_root": eth.to_hex(eth.digest(stated.content()))}
    asked = {"type": "SYNC_COMMITTEE_MESSAGE", "fork_info": about, "sync_committee_message": message}
    for more, due in ({}, 200), ({"signingRoot": eth.to_hex(stated.root(fork))}, 400):
        status, reply = net.call(net.port + 40, f"/api/v1/eth2/sign/{public_key(0)}", asked | more)
        yield None if status == due and stated.signature not in str(reply) else f"the signing API: {status} {reply}"

    false, epoch = false_statements(net, slot), net.slot() + 4
    owner = Ed25519PrivateKey.from_private_bytes(hosts.secret(net.folder, 0))
    true = Statement(1, 1, node=owner.public_key().public_bytes_raw()).signed(fork).agreed_by(owner)
    net.changes[epoch] = {"homes": [*map(str, [*false.values(), true])]}
    for told in net.epochs(epoch - 2):
        reply = net.call(net.api(1), EPOCHS, told, token=TOKEN)[1]
    refused = {it["field"] for it in reply["data"]["refused"]}
    yield None if f"homes[{len(false)}]" not in refused else "an epoch refuses a true statement"
    # An external feed's file takes no statement. This one has the same signing domains.
    net.run(f"network new twin.toml --interop {net.size} --genesis-time {net.genesis} --homes index")
    net.run(
        f"network add-node twin.toml --peer-id {net.identity(0)} --address /ip4/127.0.0.1/udp/{net.port} --before-start"
    )
    for nth, (what, statement) in enumerate(false.items()):
        yield None if f"homes[{nth}]" in refused else f"an epoch takes a statement {what}"
        yield f"the file takes a statement {what}" if admits(net, statement, "twin.toml") else None
    yield None if admits(net, true, "twin.toml") else "the file refuses a true statement"


class Regional(Net):
    """Nodes 0 and 1 are row 0, in Asia, and the others two rows in Europe. The file records validator 0's operator."""

    SIZE = 60

    def __init__(self, folder: Path, port: int, seed: int) -> None:
        super().__init__(folder, port, seed, [], self.SIZE, 2000, 2, "--homes operator")
        for node in range(6):
            self.add_node(
                node, f"--region {'asia' if node < 2 else 'eu'} --before-start" + " --validators 0-0" * (node == 1)
            )
        with (folder / "network.toml").open("a") as file:
            file.write("\n[protocol]\nrow_size = 2\n")

    def launch(self, node: int) -> None:
        self.node(node, f"--interop-keys {10 * node}-{10 * node + 9}")

    def state(self, node: int, where: str) -> str:
        return self.run(f"keys state-home --data-dir node-{node} {where}").stdout.strip()

    def all_have(self, slot: int, wanted: list[int], when: str) -> Verdicts:
        self.until(slot + 2 / 3)
        for node in range(6):
            yield None if len(self.voters(node, slot)) == self.SIZE else f"node {node} lacks votes {when}"
        for node in range(6):
            homes = homes_at(self, node, slot, self.SIZE)
            yield None if homes == wanted else f"node {node} has the homes {homes} {when}"


def a_line_counts_in_one_network_and_until_it_is_withdrawn(make: Callable) -> Verdicts:
    """By region, through the file. Its keeper at last writes an old line and a forgery into it by hand."""
    net = make(kind=Regional)
    for node in range(6):
        net.launch(node)
    by_index = [validator // 20 for validator in range(net.SIZE)]
    yield from net.all_have(slot := net.slot() + 3, by_index, "with no statement")
    to_europe, to_asia = net.state(0, "--region eu"), net.state(5, "--region asia")
    for name, how in ("named", f"--name other --genesis-time {net.genesis}"), ("later", ""):
        net.run(f"network new {name}.toml --interop {net.SIZE} --homes index {how}")
        where = f"--peer-id {net.identity(0)} --address /ip4/127.0.0.1/udp/{net.port}"
        net.run(f"network add-node {name}.toml {where} --region eu --before-start")
        yield f"the same keys' network `{name}` takes it" if admits(net, to_europe, f"{name}.toml") else None

    slot += 5
    yield None if admits(net, to_europe, epoch=slot) and admits(net, to_asia, epoch=slot) else "a true line is refused"
    row = min((1, 2), key=lambda row: mix(mix(1, 0), row))
    yield from net.all_have(slot, [0, *[row] * 9, *by_index[10:50], *[0] * 10], "once stated")
    slot += 4
    withdrawal = net.state(0, "--withdraw")
    yield None if admits(net, withdrawal, epoch=slot) else "a withdrawal is refused"
    yield from net.all_have(slot, withdrawn := [*by_index[:50], *[0] * 10], "once withdrawn")

    file = net.folder / "network.toml"
    before = file.read_text()
    admits(net, to_europe)
    yield None if file.read_text() == before else "an old line is admitted again"
    slot += 4
    lines = [to_europe, str(Statement(2**60, 50, 10, is_withdrawal=True).signed(bytes(28)))]
    file.with_suffix(".new").write_text(f"{before}\n[[change]]\nepoch = {slot}\nhomes = {json.dumps(lines)}\n")
    file.with_suffix(".new").replace(file)
    for node, disk in zip(net.rng.sample(range(6), 2), ("own", "empty")):
        net.kill(f"node-{node}", disk)
        net.launch(node)
    yield from net.all_have(slot, withdrawn, "after an old line and a forgery")
    for node in range(6):
        yield None if "stated homes are false" in net.log(f"node-{node}") else f"node {node} logs no forgery"


def homes_are_stated_beside_a_beacon_chain(make: Callable) -> Verdicts:
    """Each signer names a node of the other row. One node loses its disk just after the change."""
    nodes, each, epoch = range(4), made_up.VALIDATORS // 4, 4
    net = beside(make, [""] * len(nodes))
    with (net.folder / "network.toml").open("a") as file:
        file.write("\n[protocol]\nrow_size = 2\n")

    def launch(node: int) -> None:
        keys = f"{each * node}-{each * (node + 1) - 1}"
        net.node(node, f"--interop-keys {keys} --beacon-node http://127.0.0.1:{net.port + 40}")

    for node in nodes:
        launch(node)
    net.until(made_up.EPOCH + 0.5)
    for node in nodes:
        line = net.run(f"keys state-home --data-dir node-{node} --identity {1 - node // 2}.key").stdout.strip()
        yield None if admits(net, line, epoch=epoch) else f"node {node}'s line is refused"
    first, struck = epoch * made_up.EPOCH, net.rng.choice(nodes)
    for slot in range(first - 2, first + 3):
        if slot == first + 1:
            net.kill(f"node-{struck}", "empty")
            launch(struck)
        net.until(slot + 2 / 3)
        steady = [node for node in nodes if slot <= first or node != struck]
        due = {it for committee in net.chains[0].committees(slot, at(slot)) for it in committee if it // each in steady}
        for node in steady:
            yield f"node {node} lacks votes of slot {slot}" if due - net.voters(node, slot) else None
        wanted = [it // (2 * each) ^ (slot >= first) for it in range(made_up.VALIDATORS)]
        for node in nodes:
            is_right = homes_at(net, node, slot, made_up.VALIDATORS) == wanted
            yield None if is_right else f"node {node} has other homes in slot {slot}"


@contextlib.contextmanager
def tapped(port: int, node_port: int, released: list[dict]) -> Iterator[None]:
    """Passes a signer's connections on to its node, and notes all that it has signed."""

    class Relay(socketserver.StreamRequestHandler):
        def handle(self) -> None:
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", node_port)) as node:
                threading.Thread(target=self.reply, args=[node], daemon=True).start()
                while head := b"".join(iter(lambda: self.rfile.readline().removeprefix(b"\r\n"), b"")):
                    request, *lines = head.decode().lower().splitlines()
                    fields, path = dict(line.split(": ", 1) for line in lines), request.split()[1]
                    body = self.rfile.read(int(fields.get("content-length", 0)))
                    if path in tap.FIELDS:
                        is_json = "json" in fields["content-type"]
                        released.extend(json.loads(body) if is_json else tap.decode_list(path, body))
                    node.sendall(head + b"\r\n" + body)

        def reply(self, node: socket.socket) -> None:
            with contextlib.suppress(OSError):
                while data := node.recv(65536):
                    self.connection.sendall(data)
                self.connection.shutdown(socket.SHUT_RDWR)

    with socketserver.ThreadingTCPServer(("127.0.0.1", port), Relay) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()


def conflicts(net: ByIndex, released: list[dict]) -> Verdicts:
    """One case for each slot and kind of signature."""
    signed: dict[tuple, dict] = defaultdict(lambda: defaultdict(set))
    for item in released:
        slot = int(item.get("data", item)["slot"])
        for validator in net.members(item) if "batcher" in item else [int(item["attester_index"])]:
            if "data" in item:
                signed[slot, "values"][validator].add(eth.value_root(item["data"]))
            if "batcher" in item:
                signed[slot, "batchers"][validator].add(item["batcher"])
        if "batcher" in item:
            signed[slot, "memberships"][item["batcher"]].add(item["aggregation_bits"])
    for (slot, kind), by_key in signed.items():
        twice = [key for key, all_of_them in by_key.items() if len(all_of_them) > 1]
        yield f"{len(twice)} keys signed two {kind} in slot {slot}" if twice else None


def homes_that_are_replaced_get_no_second_signature(make: Callable, slots: int = 16) -> Verdicts:
    """Each slot's homes are taken back and told otherwise, before or after its seals and again after its votes.

    The signer is often killed then, and the head changes."""
    net = make(4, kind=ByIndex)
    net.set_protocol(row_size=2)
    keys, numbers = range(170, 270), itertools.count(1)
    released: list[dict] = []
    identities = [Ed25519PrivateKey.from_private_bytes(hosts.secret(net.folder, node)) for node in (0, 1)]

    def start() -> None:
        flags = f"--node http://127.0.0.1:{net.port + 40} --interop-keys {keys[0]}-{keys[-1]}"
        net.spawn("signer", f"signer {flags}")

    def tell(slot: int) -> None:
        """All go to one row, but for a run of them that goes to the other."""
        first, lines = net.rng.choice(keys[:50]), []
        for run, identity in zip([(keys[0], len(keys)), (first, 50)], net.rng.sample(identities, 2)):
            unsigned = Statement(next(numbers), *run, identity.public_key().public_bytes_raw())
            lines.append(str(unsigned.signed(net.chain.messages.fork).agreed_by(identity)))
        net.changes[slot] = {"homes": lines}
        for node in net.honest:
            net.call(net.api(node), f"{EPOCHS}/{slot}", method="DELETE", token=TOKEN)
            for epoch in net.epochs(slot)[-3:]:
                net.call(net.api(node), EPOCHS, epoch, token=TOKEN)

    def strike() -> None:
        net.kill("signer", net.rng.choice(["own", "own", "empty"]))
        start()

    for node in net.honest:
        net.boot(node)
    with tapped(net.port + 40, net.api(0), released):
        start()
        first = net.slot() + 3
        for slot in range(first, first + slots):
            net.until(slot - 0.5)
            tell(slot)
            net.until(slot + net.rng.uniform(-0.3, -0.02))
            if slot % 4 == 0:
                strike()
            tell(slot)
            net.until(slot + net.rng.uniform(0.05, 0.25))
            net.post_slot(net.api(0), slot, [net.chain.value(slot, 1)], TOKEN)
            tell(slot)
            if slot % 4 == 1:
                strike()
        net.until(first + slots + 2 / 3)
        told = [homes_at(net, node, first + slots, net.size) for node in net.honest]
        yield None if all(it == told[0] for it in told) else "the nodes end with different homes"
    for item in released:
        net.record.add("released", body=item)
    yield None if len({"batcher" in item for item in released}) == 2 else "not tried: no singles, or no batches"
    yield from conflicts(net, released)
    sealed = next(item for item in released if "batcher" in item)
    yield None if any(conflicts(net, [sealed, sealed | {"batcher": "0"}])) else "a planted conflict is not caught"


CLAUSES = [
    homes_that_are_replaced_get_no_second_signature,
    homes_are_stated_beside_a_beacon_chain,
    a_line_counts_in_one_network_and_until_it_is_withdrawn,
    a_statement_is_no_other_signature_and_none_is_a_statement,
]
