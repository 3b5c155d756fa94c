"""`--aimed features`: stated homes, a chain's own values and a shared record cost no vote under faults."""

import asyncio
import base64
import re
import signal
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from conflicts.judge import vote_message
from conflicts.processes import Processes
from conflicts.store import MEMBERS, URLS, Store

from .restored import Verdicts
from .rosters import Voting, cut_off, killed
from .stage import EMBEDDED

NODES, ROWS = 9, 3
# Where a statement's `seq` has its most significant byte: after two offsets and the signature.
TOP_OF_SEQ = 4 + 96 + 4 + 7


class ByIndex(Voting):
    """The chain records no operators."""

    def make_file(self, validators: int, more: str) -> None:
        super().make_file(validators, f"{more} --homes index")

    def add_node(self, node: int, _more: str) -> None:
        super().add_node(node, "--before-start")

    def state(self, node: int, where: str) -> str:
        return self.run(f"keys state-home --data-dir node-{node} {where}").stdout.strip()


def mix(a: int, b: int) -> int:
    x = (a ^ b) * 0x9E3779B97F4A7C15 % 2**64
    return (x ^ x >> 32) * 0x9E3779B97F4A7C15 % 2**64


def homes(net: ByIndex, named: dict[int, int]) -> dict[int, int]:
    """As docs/protocol.md gives them. `named` has, in the order of publication, the node that each signer names."""
    stated = {validator for node in named for validator in net.keys[node][:EMBEDDED]}
    rows = {it: it * ROWS // net.size for it in range(net.size) if it not in stated}
    filled, room = Counter(rows.values()), 2 * net.size // ROWS
    for node, other in named.items():
        keys = net.keys[node][:EMBEDDED]
        order = [other % ROWS, *sorted(range(ROWS), key=lambda row: mix(mix(1, keys[0]), row))]
        for validator in keys:
            rows[validator] = next(row for row in order if filled[row] < room)
            filled[rows[validator]] += 1
    return rows


def forged(line: str) -> str:
    """Dated later, by someone who lacks the keys."""
    data = bytearray(base64.urlsafe_b64decode(line.removeprefix("home:") + "=="))
    data[TOP_OF_SEQ] += 1
    return "home:" + base64.urlsafe_b64encode(data).decode().rstrip("=")


def stated_homes_are_as_documented_and_cost_no_vote(make: Callable) -> Verdicts:
    """Eight signers crowd one row. One then withdraws and one moves, and at last old lines and a forgery are published.

    Two nodes fail in each slot in which homes change."""
    net = make(NODES, kind=ByIndex)
    net.set_protocol(row_size=NODES // ROWS)
    for node in net.honest:
        net.launch(node)
    yield from net.agree(net.slot() + 2, net.honest, "with no statement")
    crowd = dict.fromkeys(range(1, NODES), 0)
    first = [net.state(node, "--identity 0.key") for node in crowd]
    second = [net.state(1, "--withdraw"), net.state(2, "--identity 4.key")]
    third = [*first[:2], forged(net.state(3, "--withdraw"))]
    moved = dict.fromkeys(range(3, NODES), 0) | {2: 4}
    faults = net.rng.sample([killed, killed, cut_off], 3)
    begin = net.slot() + 3
    net.changes = {begin + 3 * turn: {"homes": lines} for turn, lines in enumerate([first, second, third])}
    for slot, named, fault in zip(net.changes, [crowd, moved, moved], faults):
        struck = net.rng.sample(net.honest, 2)
        net.until(slot + net.rng.uniform(-0.2, 0.3))
        with fault(net, struck):
            yield from net.agree(slot, set(net.honest) - set(struck), f"with {struck} {fault.__name__}")
        yield from net.agree(slot + 2, net.honest, f"after {struck} were {fault.__name__}")
        wanted, asked = homes(net, named), {"ids": [*map(str, range(net.size))], "slot": str(slot + 2)}
        for node in net.honest:
            told = net.call(net.api(node), "/sealcast/v1/homes", asked)[1]["data"]
            wrong = wanted.items() - {(int(it["validator_index"]), int(it["home"])) for it in told}
            yield f"node {node} has {len(wrong)} other homes in slot {slot + 2}, as {min(wrong)}" if wrong else None
    for node in net.honest:
        is_told = re.search(r"records of an epoch are refused.* count=3 ", net.log(f"node-{node}"))
        yield None if is_told else f"node {node} does not log the two old lines and the forgery"


class OnOwnValues(Voting):
    """The chain justifies nothing."""

    def __init__(self, folder: Path, port: int, seed: int, nodes: int) -> None:
        super().__init__(folder, port, seed, nodes)
        self.chain.value = lambda slot, head, _source=None: self.chain.root("own", slot, head)


def a_chain_on_its_own_values_outlives_the_loss_of_all_nodes(make: Callable) -> Verdicts:
    """All are killed at once, and each comes back on its own disk or an empty one. No operator helps."""
    net = make(4, kind=OnOwnValues)
    for node in net.honest:
        net.launch(node)
    first = net.slot() + 2
    for slot in range(first, first + 15, 3):
        yield from net.agree(slot, net.honest, "on own values")
        message = vote_message(net.chain.messages, {"slot": slot, "value": net.chain.value(slot, 0)})
        for node in net.honest:
            for one in net.aggregates(node, slot):
                is_true = one["signature"] == net.sign(net.members(one), message)
                yield None if is_true else f"node {node} serves a false aggregate of slot {slot}"
        net.until(slot + 1 + net.rng.random())
        with killed(net, net.honest):
            pass


def two_signers_lose_no_vote_with_one_or_with_a_member(make: Callable) -> Verdicts:
    """Each has a node of its own, and both have the keys of node 0. The faults come as the head does."""
    net = make(3, kind=Voting)
    processes, keys = Processes(net.folder), net.keys[0][:EMBEDDED]
    store = Store(processes)

    def signer(node: int) -> None:
        flags = f"--interop-keys {keys[0]}-{keys[-1]} --shared-record {URLS}"
        net.spawn(f"signer-{node}", f"signer --node http://127.0.0.1:{net.api(node)} {flags}")

    store.start(MEMBERS)
    try:
        net.boot(0)
        for node in 1, 2:
            net.launch(node)
        for node in 0, 1:
            signer(node)
        first = net.slot() + 3
        for turn, member in enumerate(MEMBERS * 2):
            slot, node, how = first + 3 * turn, turn % 2, signal.SIGKILL if turn < 3 else signal.SIGSTOP
            net.until(slot + net.rng.uniform(-0.01, 0.02))
            net.children[f"signer-{node}"].send_signal(how)
            processes.send(member, how)
            yield from net.agree(slot, [1, 2], f"after {how.name} to signer {node} and {member}", keys)
            net.kill(f"signer-{node}", net.rng.choice(["own", "empty"]))
            asyncio.run(processes.stop(member))
            store.start([member])
            signer(node)
            for later in 1, 2:
                yield from net.agree(slot + later, [1, 2], f"as signer {node} and {member} return", keys)
    finally:
        asyncio.run(processes.stop(*MEMBERS))


CLAUSES = [
    stated_homes_are_as_documented_and_cost_no_vote,
    a_chain_on_its_own_values_outlives_the_loss_of_all_nodes,
    two_signers_lose_no_vote_with_one_or_with_a_member,
]
