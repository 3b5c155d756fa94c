"""`--aimed large`: delivery in the smallest networks that have a plan for faults, standbys and patrons.

Only the outcome is judged: nothing outside a node tells which rule brought a vote."""

import signal
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor

from .net import Net
from .restored import Verdicts
from .unseen import cut

EACH, ROWS = 8, 12


class Many(Net):
    """Each node has `EACH` keys."""

    def api(self, node: int) -> int:
        return self.port + 50 + node

    def launch(self, node: int) -> None:
        self.identity(node)
        self.node(node, f"--interop-keys {keys(node)}")

    def agree(self, slot: int, nodes: Collection[int], when: str) -> Verdicts:
        owed = {EACH * node + nth for node in nodes for nth in range(EACH)}
        self.until(slot + 2 / 3)
        with ThreadPoolExecutor(len(nodes)) as pool:
            for node, held in zip(nodes, pool.map(self.voters, nodes, [slot] * len(nodes))):
                yield f"node {node} lacks {len(owed - held)} in slot {slot}, {when}" if owed - held else None


def keys(node: int) -> str:
    return f"{EACH * node}-{EACH * (node + 1) - 1}"


def started(make: Callable, listed: int, nodes: int, row_size: int, committees: int) -> Many:
    owned = [*map(keys, range(listed))]
    net = make(owned, kind=Many, validators=EACH * nodes, committees=committees, slot_ms=4000)
    with (net.folder / "network.toml").open("a") as file:
        file.write(f"\n[protocol]\nrow_size = {row_size}\n")
    for node in range(nodes):
        net.launch(node)
    return net


def twelve_rows_outlive_a_split_a_lost_column_and_a_mass_crash(make: Callable) -> Verdicts:
    """48 nodes in rows of four. Each fault begins before T and lasts two slots. The column is paused."""
    nodes = range(4 * ROWS)
    net = started(make, len(nodes), len(nodes), 4, 2)
    slot = net.slot() + 3
    yield from net.agree(slot, nodes, "with no fault")
    homes = net.call(net.api(0), "/sealcast/v1/homes?id=" + ",".join(str(EACH * node) for node in nodes))[1]["data"]
    yield None if [int(one["home"]) for one in homes] == [node % ROWS for node in nodes] else f"not tried: {homes}"

    order, size = net.rng.sample(nodes, len(nodes)), net.rng.randrange(12, 25)
    net.until(slot + 1 + net.rng.uniform(-0.1, 0.3))
    with cut(net, order[:size], order[size:]):
        for later in 1, 2:
            for side in order[:size], order[size:]:
                yield from net.agree(slot + later, side, f"on the side {side}")
    yield from net.agree(slot + 3, nodes, "after the split")

    column = nodes[: 2 * ROWS]
    net.until(slot + 5 + net.rng.uniform(-0.1, 0.3))
    for node in column:
        net.children[f"node-{node}"].send_signal(signal.SIGSTOP)
    for later in 5, 6:
        yield from net.agree(slot + later, nodes[2 * ROWS :], "with all mergers of committee 0 paused")
    for node in column:
        net.children[f"node-{node}"].send_signal(signal.SIGCONT)
    yield from net.agree(slot + 8, nodes, "after the pause")

    order = net.rng.sample(nodes, len(nodes))
    net.until(slot + 9 + net.rng.uniform(-0.1, 0.25))
    for node in order[:24]:
        net.children[f"node-{node}"].kill()
    for later in 9, 10:
        yield from net.agree(slot + later, order[24:], f"with {order[:24]} killed")


def members_that_outnumber_the_roster_outlive_half_of_it(make: Callable) -> Verdicts:
    """A row of 16 has 24 members. Two of its nodes are killed in each of four slots."""
    net = started(make, 16, 40, 16, 8)
    first, alive = net.slot() + 3, set(range(40))
    for slot in range(first, first + 3):
        yield from net.agree(slot, alive, "with no fault")
    victims = net.rng.sample(range(16), 8)
    for slot in range(first + 3, first + 7):
        net.until(slot + net.rng.uniform(-0.1, 0.3))
        for node in victims.pop(), victims.pop():
            net.kill(f"node-{node}")
            alive.remove(node)
        yield from net.agree(slot, alive, f"with {set(range(16)) - alive} killed")


CLAUSES = [
    twelve_rows_outlive_a_split_a_lost_column_and_a_mass_crash,
    members_that_outnumber_the_roster_outlive_half_of_it,
]
