"""`--aimed rosters`: mergers that are drawn by stake, nodes that list themselves or move, and a new wire."""

import contextlib
import json
import re
import signal
import struct
import urllib.request
from collections.abc import Callable, Collection, Iterator
from itertools import accumulate
from pathlib import Path

import eth

from .honest import HEALTH
from .members import nat
from .net import Net
from .restored import Machines, Verdicts
from .stage import EMBEDDED
from .unseen import cut

ROW_SIZE, ROWS, REACHABLE = 4, 2, 12
STAKES = [0, 0, 40, 40, 100, 100, 300, 300, 900, 900, 0, 2700, 10**6]  # the last node has no inbound port


class Voting(Machines):
    """Each roster node has its own keys. `changes` are what the chain says beside the seed, by epoch."""

    def __init__(self, folder: Path, port: int, seed: int, nodes: int) -> None:
        self.changes: dict[int, dict] = {}
        super().__init__(folder, port, seed, nodes)

    def epochs(self, slot: int) -> list[dict]:
        changes, plain = dict(self.changes), super().epochs
        due = sorted({*(epoch for epoch in changes if epoch < slot), *range(slot, slot + 3)})
        return [
            plain(epoch)[0] | {"changes_before": str(sum(it < epoch for it in changes))} | changes.get(epoch, {})
            for epoch in due
        ]

    def set_protocol(self, **constants: int) -> None:
        with (self.folder / "network.toml").open("a") as file:
            file.writelines(["\n[protocol]\n", *(f"{name} = {value}\n" for name, value in constants.items())])

    def launch(self, node: int, more: str = "") -> None:
        self.boot(node, f"--interop-keys {self.keys[node][0]}-{self.keys[node][EMBEDDED - 1]} {more}")

    def agree(self, slot: int, nodes: Collection[int], when: str, more: Collection[int] = ()) -> Verdicts:
        """Each of these has the votes of all of them, and `more`, by two-thirds slot."""
        owed = {vote for node in nodes for vote in self.keys[node][:EMBEDDED]} | set(more)
        self.until(slot + 2 / 3)
        for node in nodes:
            lack = len(owed - self.held(node, slot))
            yield f"node {node} lacks {lack} votes of slot {slot}, {when}" if lack else None


def placed(net: Voting, epoch: int, row: int) -> list[int]:
    """The draw, as docs/frames.md gives it."""
    seed = eth.digest(struct.pack("<Q256I", epoch, *net.chain.order[:256]))
    nodes = list(range(row, REACHABLE, ROWS))
    for place in range(ROW_SIZE):
        lot = eth.digest(seed + struct.pack("<HI", row, place))
        a, b = int.from_bytes(lot[:16], "little"), int.from_bytes(lot[16:], "little")
        sums = list(accumulate(STAKES[node] + len(net.keys[node]) for node in nodes[place:]))
        for other in place + sum(total <= a % sums[-1] for total in sums), b % (place + 1):
            nodes[place], nodes[other] = nodes[other], nodes[place]
    return nodes[:ROW_SIZE]


@contextlib.contextmanager
def killed(net: Voting, nodes: list[int]) -> Iterator[None]:
    for node in nodes:
        net.kill(f"node-{node}", net.rng.choice(["own", "empty"]))
    yield
    for node in nodes:
        net.launch(node)


@contextlib.contextmanager
def paused(net: Voting, nodes: list[int]) -> Iterator[None]:
    for node in nodes:
        net.children[f"node-{node}"].send_signal(signal.SIGSTOP)
    yield
    for node in nodes:
        net.children[f"node-{node}"].send_signal(signal.SIGCONT)


def cut_off(net: Voting, nodes: list[int]) -> contextlib.AbstractContextManager:
    return cut(net, nodes, set(net.honest) - set(nodes))


def drawn_mergers_are_not_needed(make: Callable) -> Verdicts:
    """The nodes that say that they were drawn are those of the manual's draw. All four mergers then fail before T."""
    net = make(len(STAKES), kind=Voting)
    net.set_protocol(row_size=ROW_SIZE, max_rows=ROWS)
    for node, stake in enumerate(STAKES):
        net.add_node(node, f"--stake {stake} --reachable {json.dumps(node < REACHABLE)} --before-start")
    for node in net.honest:
        net.launch(node, "--no-inbound-port" * (node >= REACHABLE))
    first = net.slot() + 2
    for slot in range(first, first + 4):
        yield from net.agree(slot, net.honest, "with no fault")
        drawn = {node for row in range(ROWS) for node in placed(net, slot, row)}
        said = {node for node in net.honest if re.search(rf"drawn to merge.*epoch={slot}\b", net.log(f"node-{node}"))}
        yield None if said == drawn else f"epoch {slot} draws {sorted(drawn)}, but {sorted(said)} say so"
    for turn, fault in enumerate([killed, paused, cut_off] * 2):
        slot = first + 4 + 3 * turn
        mergers = [node for row in range(ROWS) for node in placed(net, slot, row)[:2]]
        net.until(slot + net.rng.uniform(0, 0.33))
        with fault(net, mergers):
            yield from net.agree(slot, set(net.honest) - set(mergers), f"with {mergers} {fault.__name__}")
        yield from net.agree(slot + 2, net.honest, f"after {mergers} were {fault.__name__}")


def upgrading(make: Callable) -> tuple[Voting, int, int]:
    """Gives the present wire, and the epoch in which one begins that no node has. All have been told of it."""
    net = make(3, kind=Voting)
    wire, told = int(re.findall(r"wire (\d+)", net.run("--version").stdout)[0]), net.slot() + 3
    net.changes[told] = {"upgrade": {"epoch": str(told + 5), "wire": str(wire + 1)}}
    for node in net.honest:
        net.launch(node)
    net.until(told + 0.1)
    return net, wire, told + 5


def deadlines(net: Voting, due: float, when: str) -> Verdicts:
    for node in net.honest:
        shown = net.metric(node, "upgrade_deadline_timestamp_seconds")
        yield None if shown == due else f"node {node} has the deadline {shown:.0f} {when}, and not {due:.0f}"


def an_outdated_node_votes_until_the_new_wire_and_no_longer(make: Callable) -> Verdicts:
    """Node 1 restarts before that epoch, and node 2 in it."""
    net, _, epoch = upgrading(make)
    with killed(net, [1]):
        pass
    for slot in range(epoch - 3, epoch):
        yield from net.agree(slot, net.honest, "before the upgrade")
    yield from deadlines(net, net.genesis + epoch * net.slot_s, "before the upgrade")
    net.until(epoch + 0.5)
    net.kill("node-2")
    net.launch(2)
    net.until(epoch + 2.8)
    for node in net.honest:
        log = net.log(f"node-{node}")
        kept = {
            "warns beforehand": "an upgrade is due" in log,
            "says that it is out of date": "this release is out of date" in log,
            "is not well": net.call(net.api(node), HEALTH)[0] in (206, 503),
            "takes no vote": net.post(node, epoch + 2, net.keys[node][-1:])[0] >= 400,
            "signs none": not any(net.has_signed(node, epoch + later, net.keys[node][0]) for later in range(3)),
            "refuses new slots": {net.reading(node, epoch + later)[0] for later in range(3)} == {503},
            "serves the last slot": len(net.held(node, epoch - 1)) == 3 * EMBEDDED,
        }
        yield from (None if is_so else f"it is not true that node {node} {what}" for what, is_so in kept.items())


def an_upgrade_that_is_called_off_costs_no_vote(make: Callable) -> Verdicts:
    """That is said with the last epoch before it. Node 1 is down meanwhile."""
    net, wire, epoch = upgrading(make)
    yield from deadlines(net, net.genesis + epoch * net.slot_s, "before the upgrade")
    with killed(net, [1]):
        net.changes[epoch - 1] = {"upgrade": {"epoch": str(epoch), "wire": str(wire)}}
        net.until(epoch - 1.9)
    for slot in range(epoch, epoch + 3):
        yield from net.agree(slot, net.honest, "after the upgrade was called off")
    yield from deadlines(net, 0, "after the upgrade was called off")


def only_its_own_record_lists_a_node(make: Callable) -> Verdicts:
    """While they run, node 1 moves and node 2 joins, by records among false ones. Node 0 then dies."""
    keys = ["0-15", "16-39", "40-63"]
    net: Net = make(keys[:2], slot_ms=4000)
    net.run("network new other.toml --interop 65")

    def record(node: int, port: int, network: str = "network.toml") -> str:
        net.identity(node)
        where = f"--address /ip4/127.0.0.1/udp/{net.port + port}"
        return net.run(f"network record {network} --identity {node}.key {where}").stdout.strip()

    outdated, true, spoilt = record(1, 10), [record(1, 11), f"{record(2, 2)} 32"], record(3, 13)
    false = {
        "an older one": outdated,
        "a falsely signed one": spoilt[:20] + "AB"[spoilt[20] == "A"] + spoilt[21:],
        "another network's": record(4, 14, "other.toml"),
        "one with another node's address": record(5, 0),
        "one with too much stake": f"{record(6, 16)} {2**63}",
        "half of one": record(7, 17)[:100],
    }
    (net.folder / "records.txt").write_text("\n".join([true[0], *false.values(), true[1]]))
    for node in range(3):
        api = f"--api 127.0.0.1:{net.api(node)}"
        net.spawn(f"node-{node}", f"node --identity {node}.key {api} --interop-keys {keys[node]}")
    first = net.slot() + 2
    net.until(first + 0.1)
    done = net.run(f"network admit network.toml records.txt --from-epoch {first + 3}", check=False)
    yield None if done.returncode == 2 else f"`admit` exits with {done.returncode}"
    for line, what in enumerate(false, 2):
        yield None if re.search(rf"line {line}\b", done.stderr) else f"{what} is not named: {done.stderr}"
    listed = {int(port) - net.port for port in re.findall(r"/udp/(\d+)", (net.folder / "network.toml").read_text())}
    yield None if listed == {0, 1, 2, 11} else f"the file has the ports {sorted(listed)}"
    yield "a node took another's address" if net.identity(5) in (net.folder / "network.toml").read_text() else None
    for slot in range(first, first + 7):
        nodes = range(3) if slot < first + 5 else [1, 2]
        if slot == first + 5:
            net.kill("node-0")
        net.until(slot + 2 / 3)
        for node in nodes:
            lack = set(range(0 if 0 in nodes else 16, 64)) - net.voters(node, slot)
            yield f"node {node} lacks {len(lack)} votes in slot {slot - first - 3:+} of the change" if lack else None


def a_roster_node_whose_address_changes_loses_no_vote(make: Callable) -> Verdicts:
    """It is a merger, and comes back at an address that the roster does not have."""
    net = make(4, kind=Voting)
    for node in net.honest:
        net.launch(node)
    slot = net.slot() + 2
    yield from net.agree(slot, net.honest, "before the move")
    net.kill("node-0")
    at = f"--listen 127.0.0.8:{net.port + 10} --api 127.0.0.1:{net.api(0)}"
    net.spawn("node-0", f"node --identity 0.key {at} --chain-token-file token --interop-keys 0-{EMBEDDED - 1}")
    for later in range(2, 5):
        yield from net.agree(slot + later, net.honest, "after the move")


def mergers_with_no_inbound_port_lose_no_vote(make: Callable) -> Verdicts:
    """Both are behind NAT. The nodes that can relay for them fail in turn."""
    net = make(4, kind=Voting)
    for node in 0, 1:
        nat(net, node)
    for node in net.honest:
        net.launch(node, "--no-inbound-port" * (node < 2))
    first = net.slot() + 2
    for slot, relay in (first, 2), (first + 3, 3):
        yield from net.agree(slot, net.honest, "with both relays")
        with killed(net, [relay]):
            yield from net.agree(slot + 1, set(net.honest) - {relay}, f"without relay {relay}")


def the_small_side_of_a_partition_says_so(make: Callable) -> Verdicts:
    """Two nodes of seven are ready, and mark that as not witnessed. Before and afterwards, no node does."""
    net = make(7, kind=Voting)

    def marks(slot: int, nodes: Collection[int], due: str) -> Verdicts:
        net.until(slot + 0.8)
        for node in nodes:
            with urllib.request.urlopen(f"http://127.0.0.1:{net.api(node)}{HEALTH}") as reply:
                said = reply.status, reply.headers["Sealcast-Witnessed"]
            yield None if said == (200, due) else f"in slot {slot} the health of node {node} is {said}, and not {due}"

    for node in net.honest:
        net.launch(node)
    slot = net.slot() + 3
    yield from marks(slot, net.honest, "true")
    small = net.rng.sample(net.honest, 2)
    with cut_off(net, small):
        for later in 2, 3:
            yield from marks(slot + later, small, "false")
    yield from marks(slot + 6, net.honest, "true")


CLAUSES = [
    drawn_mergers_are_not_needed,
    an_outdated_node_votes_until_the_new_wire_and_no_longer,
    an_upgrade_that_is_called_off_costs_no_vote,
    only_its_own_record_lists_a_node,
    a_roster_node_whose_address_changes_loses_no_vote,
    mergers_with_no_inbound_port_lose_no_vote,
    the_small_side_of_a_partition_says_so,
]
