"""`--aimed behind`: nodes that come back among new votes, or whose clocks, suppliers or paths make them late."""

import asyncio
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from peer import ANSWER, MERGE
from workload import BATCHES

from .asked import NODES, OPERATOR, SHORTEST_VOTE, is_idle, lossy, network, vote
from .honest import HEALTH
from .restored import Machines, Verdicts
from .rosters import Voting
from .stage import EMBEDDED, Stage
from .unseen import cut, denials


def its_own_votes_hide_none_that_a_restarted_node_lacks(make: Callable) -> Verdicts:
    """Merger 0 comes back on an empty disk, and is at once given 60 votes. Its peers' digests show 50 others, but no
    packet with votes passes between them. Once they pass again, it must be ready by the next deadline."""
    net = make(3, kind=Machines)
    for node in net.honest:
        net.boot(node)

    def give(node: int, slot: int, members: range) -> int:
        return net.call(net.api(node), BATCHES, [net.chain.batch(0, list(members), net.chain.value(slot, 0))])[0]

    for moment in 0.1, 0.26, 0.4:
        slot = net.slot() + 2
        net.until(slot + 0.05)
        with lossy(net, 0, 100, SHORTEST_VOTE):
            status = give(1, slot, range(100, 150))
            yield None if status == 200 else f"not tried: the peer's votes got {status}"
            net.until(slot + moment)
            net.kill("node-0", "empty")
            net.boot(0)
            while (status := give(0, slot, range(60))) != 200 and net.now() < slot + 0.5:
                time.sleep(0.01)
            yield None if status == 200 else f"not tried: the new votes got {status}"
            net.until(slot + 0.97)
            health, held = net.call(net.api(0), HEALTH)[0], net.held(0, slot)
            is_shown = net.held(1, slot) == set(range(100, 150)) and net.metric(0, "received_frames_total")
        yield None if is_shown and held <= set(range(60)) else "not tried: it heard no peer that had more"
        yield None if health == 206 else f"back at {moment}, its health is {health} with {len(held)} votes of 110"
        net.until(slot + 1 + 2 / 3)
        health = net.call(net.api(0), HEALTH)[0]
        yield None if health == 200 else f"back at {moment}, its health is still {health} at the next slot's deadline"


def a_spare_that_restarts_twice_denies_no_vote(make: Callable) -> Verdicts:
    """It is on a fork and cut off. Its own signer votes, and a client does in five slots. A write is torn in the kill."""
    net, slot, keys = network(make, forked=4)
    own, voters = next(keys), {slot + later: next(keys) for later in range(5)}
    net.kill("node-4")
    net.boot(4, f"--interop-keys {own}")
    with cut(net, [4], set(range(NODES)) - {4}):
        yield from (vote(net, 4, *case) for case in voters.items())
        yield None if net.has_signed(4, slot, own) else "not tried: its signer did not vote"
        for later in 5, 6:
            net.kill("node-4")
            for file in net.folder.glob("node-4/recent/*/names-*"):
                file.write_bytes(file.read_bytes() + file.read_bytes()[: net.rng.randrange(1, 60)])
            net.boot(4)
            voters[slot + later] = next(keys)
            net.until(slot + later + 0.1)
            yield vote(net, 4, slot + later, voters[slot + later])
    net.until(slot + 8.4)
    for epoch, key in (slot, own), *voters.items():
        yield from denials(net, [2, OPERATOR], epoch, [key])
    yield is_idle(net, 2, slot, next(keys))


def stepped(make: Callable, nodes: int) -> Verdicts:
    """Every client's vote must be taken. One whose reply came after T is owed only by the end, but most must be timely."""
    net = make(nodes, kind=Voting)
    for node in net.honest:
        keys = f"--interop-keys {net.keys[node][0]}-{net.keys[node][EMBEDDED - 1]}"
        net.behind[node] = 0
        net.node(node, f"--chain-token-file token {keys}", before=net.set_clock(node, 0))
    first, cast, timely = net.slot() + 3, {node: net.keys[node][-1:] for node in net.honest}, 0

    def post(slot: int, node: int) -> tuple[int, int, float]:
        return node, net.post(node, slot, cast[node])[0], net.now()

    for slot in range(first, first + 10):
        for keys_cast in cast.values():
            net.singles(slot, keys_cast, 0)
        net.until(slot + net.rng.uniform(0.13, 0.28))
        for node in net.honest:
            net.set_clock(node, net.rng.choice([-0.24, 0, 0, 0.24]))
        net.until(slot + 0.31)
        with ThreadPoolExecutor(nodes) as pool:
            posts = list(pool.map(partial(post, slot), cast))
        yield from (None if got == 200 else f"node {it} gave {got} in slot {slot}" for it, got, _ in posts)
        owed = [cast[node][0] for node, _, when in posts if when < slot + 1 / 3]
        timely += len(owed)
        yield from net.agree(slot, net.honest, "after the clocks were stepped", owed)
    net.until(first + 10.1)
    for slot in range(first, first + 10):
        yield from net.agree(slot, net.honest, "at its end", [keys[0] for keys in cast.values()])
    yield None if 2 * timely > 10 * nodes else f"not tried: only {timely} votes of {10 * nodes} were taken by T"


def clocks_that_are_stepped_in_a_slot_cost_nine_nodes_no_vote(make: Callable) -> Verdicts:
    return stepped(make, 9)


def clocks_that_are_stepped_in_a_slot_cost_four_nodes_no_vote(make: Callable) -> Verdicts:
    return stepped(make, 4)


def thin_early_totals_stop_no_vote(make: Callable) -> Verdicts:
    """Merger 0 is hostile. Before T it sends each node a sum of that node's own batch and a vote that nobody else has."""
    stage = make(7, {0: 8}, kind=Stage)

    async def attack(first: int, slots: int) -> list[str | None]:
        await stage.at(first - 0.1)
        async with stage.connected([0], stage.honest) as peers:
            for slot in range(first, first + slots):
                await stage.at(slot + 0.1)
                for peer in peers:
                    peer.link.send(peer.frame(slot, MERGE | ANSWER, 0, [peer.node, *stage.keys[peer.node][:EMBEDDED]]))
                    await asyncio.sleep(0)
            await stage.at(first + slots + 0.1)
        ends = [await stage.everywhere(stage.held, slot) for slot in range(first, first + slots)]
        takers = [[node for node in stage.honest if node in held[node]] for held in ends]
        stage.record.add("took a thin total", nodes=takers)
        return [None if any(takers) else "not tried: no node took a thin total"]

    return stage.play(attack)


def votes_cross_many_go_betweens(make: Callable) -> Verdicts:
    """Two groups of three cannot reach each other, and ten other nodes reach both. There are four rows."""
    net = make(16, kind=Voting)
    net.set_protocol(row_size=4)
    for node in net.honest:
        net.launch(node)
    first = net.slot() + 3
    for slot in range(first, first + 12, 3):
        apart = net.rng.sample(range(8 if slot < first + 6 else 16), 6)  # the first eight merge
        net.until(slot + net.rng.uniform(0, 0.3))
        with cut(net, apart[:3], apart[3:]):
            for later in range(3):
                yield from net.agree(slot + later, net.honest, f"with {apart[:3]} cut from {apart[3:]}")


CLAUSES = [
    votes_cross_many_go_betweens,
    a_spare_that_restarts_twice_denies_no_vote,
    clocks_that_are_stepped_in_a_slot_cost_nine_nodes_no_vote,
    clocks_that_are_stepped_in_a_slot_cost_four_nodes_no_vote,
    its_own_votes_hide_none_that_a_restarted_node_lacks,
    thin_early_totals_stop_no_vote,
]
