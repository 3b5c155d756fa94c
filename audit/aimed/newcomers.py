"""`--aimed newcomers`: a node that boots from others gets the chain's validators and stakes, or nothing."""

import contextlib
import http.client
import threading
import time
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import eth

from .net import TOKEN
from .quorums import HEAVY, TOTAL, Staked
from .restored import STORED, Verdicts
from .stage import deposit

NEWCOMER = 3
Sending = Callable[[bytes], Iterator[bytes]]


class Changed(Staked):
    """In epoch 1 a validator joined with a stake of 7, and another's rose from 1 to 3."""

    def epochs(self, slot: int) -> list[dict]:
        change = {"deposits": [deposit(eth.secret(self.size)) | {"stake": "7"}]}
        change["stakes"] = [{"validator": "5", "stake": "3"}]
        return [super().epochs(1)[0] | change, *(epoch | {"changes_before": "1"} for epoch in super().epochs(slot))]

    def status(self, node: int) -> dict:
        return self.call(self.api(node), "/sealcast/v1/chain", token=TOKEN)[1].get("data", {})

    def address(self, node: int) -> str:
        return f"--boot /ip4/127.0.0.1/udp/{self.port + node}/p2p/{self.identity(node)}"

    def joining(self, nodes: list[int]) -> str:
        (self.folder / "home").mkdir(exist_ok=True)
        while self.status(0).get("changes") != "1":
            time.sleep(0.05)
        addresses = " ".join(map(self.address, nodes))
        return f"--network home/network.toml --boot-hash {self.status(0)['boot_hash']} {addresses}"


@contextlib.contextmanager
def boot_nodes(net: Changed, habits: list[tuple[str, Sending]]) -> Iterator[list[int]]:
    """Each passes on node 0's files, and sends the named one in its own way. Gives their numbers."""
    nodes, true_id = list(range(10, 10 + len(habits))), net.identity(0)

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            parts, (file, send) = self.path.split("/"), habits[self.connection.getsockname()[1] - net.port - 10]
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", net.port)) as link:
                link.request("GET", "/".join([*parts[:4], true_id, *parts[5:]]))
                body = link.getresponse().read()
            self.send_response(200)
            self.end_headers()
            with contextlib.suppress(OSError):
                self.wfile.writelines(send(body) if parts[-1].startswith(file) else [body])

        def log_message(self, *_: object) -> None:
            net.record.add("boot", port=self.connection.getsockname()[1], path=self.path)

    with contextlib.ExitStack() as stack:
        for node in nodes:
            server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", net.port + node), Handler))
            threading.Thread(target=server.serve_forever, daemon=True).start()
            stack.callback(server.shutdown)
        yield nodes


def flipped(body: bytes) -> Iterator[bytes]:
    yield body[:-40] + bytes([body[-40] ^ 1]) + body[-39:]


def endless(body: bytes) -> Iterator[bytes]:
    while True:
        yield body


def halved(body: bytes) -> Iterator[bytes]:
    yield body[: len(body) // 2]


def dawdling(body: bytes) -> Iterator[bytes]:
    for at in range(0, len(body), 100):
        time.sleep(0.5)
        yield body[at : at + 100]


def with_other_stake(body: bytes) -> Iterator[bytes]:
    yield body.replace(str(2**63 - 1).encode(), b"1")


LIARS: list[tuple[str, Sending]] = [("network", with_other_stake), ("keys", endless)]
LIARS += [(file, flipped) for file in ("manifest", "keys", "changes")]


def liars_start_no_node(make: Callable) -> Verdicts:
    net = make(kind=Changed)
    with boot_nodes(net, LIARS) as liars:
        ports = f"--listen 127.0.0.1:{net.port + NEWCOMER} --api 127.0.0.1:{net.api(NEWCOMER)}"
        done = net.run(f"node {ports} --chain-token-file token {net.joining(liars)}", check=False)
    yield None if done.returncode == 2 else f"it exits with {done.returncode}"
    for liar in liars:
        lines = [line for line in done.stderr.splitlines() if net.identity(liar) in line]
        yield None if lines and "does not match" in lines[0] else f"boot node {liar} is not named as a liar"
    kept = [*net.folder.glob("home/network.toml"), *net.folder.glob("data/**/changes-1.log")]
    yield f"it has kept {kept}" if kept else None


def a_newcomer_gets_the_true_stakes_past_liars_and_a_kill(make: Callable) -> Verdicts:
    """It is killed while the first boot node dawdles. Without its key there is then no quorum."""
    net = make(kind=Changed)
    net.store(0)
    with boot_nodes(net, [("keys", dawdling), ("keys", halved), *LIARS]) as others:
        line = f"{net.joining([*others, 1])} {STORED}"
        net.boot(NEWCOMER, line)
        time.sleep(2)
        net.kill(f"node-{NEWCOMER}")
        net.boot(NEWCOMER, line)
        health = net.call(net.api(NEWCOMER), "/eth/v1/node/health")[0]
        yield None if (health, net.reading(NEWCOMER, net.slot())[0]) == (206, 503) else "it answers while it boots"
        time.sleep(15)
    yield None if "node started" in net.log(f"node-{NEWCOMER}") else "it has not started after 15 s"
    yield None if net.status(NEWCOMER)["boot_hash"] == net.status(0)["boot_hash"] else "its boot hash differs"
    slot = net.slot() + 2
    net.until(slot + 0.05)
    net.cast(1, slot, HEAVY[1:])
    net.until(slot + 0.9)
    yield None if net.root(NEWCOMER, slot) == net.root(0, slot) else "its validator set has another root"
    for node in 2, NEWCOMER:
        certificates = net.certificates(node, slot)
        is_true = [it["total_stake"] for it in certificates] == [str(TOTAL + 7 + 2)]
        yield None if is_true and net.verify(certificates, net.root(0, slot)) == 0 else f"node {node} has no quorum"


CLAUSES = [liars_start_no_node, a_newcomer_gets_the_true_stakes_past_liars_and_a_kill]
