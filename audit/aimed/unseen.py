"""`--aimed unseen`: votes that a node cannot see or could lose, and what it says of them."""

import contextlib
import http.client
import json
import tomllib
from collections.abc import Callable, Iterator
from itertools import product

import hosts
from workload import SINGLES

from .beacons import amend
from .honest import HEALTH, singles, start
from .spares import FIRST, started, votes_reach
from .stage import EMBEDDED, Stage


@contextlib.contextmanager
def cut(net, senders, receivers, both_ways=True):
    ports = ["{ " + ", ".join(str(net.port + node) for node in side) + " }" for side in (senders, receivers)]
    rules = "".join(f"udp sport {a} udp dport {b} drop; " for a, b in [ports, ports[::-1]][: 1 + both_ways])
    hosts.shell(f"nft 'table ip cut{net.port} {{ chain in {{ type filter hook input priority 0; {rules}}}; }}'")
    try:
        yield
    finally:
        hosts.shell(f"nft delete table ip cut{net.port}")


def witnessed(net, node, what, slot):
    """The header, and the body's field."""
    link = http.client.HTTPConnection("127.0.0.1", net.api(node), timeout=5)
    link.request("GET", f"/sealcast/v1/{what}/{slot}")
    reply = link.getresponse()
    said = reply.getheader("Sealcast-Witnessed"), json.loads(reply.read()).get("witnessed")
    net.record.add("witnessed", node=node, what=what, slot=slot, status=reply.status, said=said)
    return said


def a_node_that_is_cut_off_says_so(make):
    """In both headers, the body and `slots`. It calls its own votes `unknown`. Before and afterwards it says neither."""
    keys = ["0-15", "16-31", "32-47", "48-63"]
    net = make(keys, slot_ms=4000)
    for node in range(4):
        start(net, node, keys)

    def says(slot, seen):
        net.until(slot + 1.2)
        (header, field), (packed, _) = (witnessed(net, 3, what, slot) for what in ("aggregates", "attestations"))
        [listed] = [one for one in net.call(net.api(3), "/sealcast/v1/slots")[1]["data"] if one["slot"] == slot]
        said = header, packed, field, listed["witnessed"]
        yield None if said == (json.dumps(seen),) * 2 + (seen,) * 2 else f"of slot {slot} it says {said}, not {seen}"
        [own] = net.call(net.api(3), f"/sealcast/v1/votes/{slot}?id=63")[1]["data"]
        yield None if own["outcome"] == ("delivered" if seen else "unknown") else f"slot {slot}, seen {seen}: {own}"

    first = net.slot() + 3
    yield from says(first, True)
    net.until(first + 1.9)
    with cut(net, [3], [0, 1, 2]):
        yield from says(first + 2, False)
        yield from says(first + 3, False)
    yield from says(first + 6, True)


def only_a_witness_calls_a_slot_empty(make: Callable) -> Iterator[str | None]:
    """Nobody votes. A node in touch with its peers says so, and one that is cut off gives a 503 from the deadline on."""
    net = make(["0-15", "16-31", "32-47", "48-63"], slot_ms=4000)
    for node in range(4):
        net.node(node)

    def says(slot: int, due: tuple) -> Iterator[str | None]:
        for moment, what in product([0.75, 1.2], ["aggregates", "attestations"]):
            net.until(slot + moment)
            status, reply = net.call(net.api(3), f"/sealcast/v1/{what}/{slot}")
            said = status, reply.get("data" if status == 200 else "witnessed")
            yield None if said == due else f"{what} at {moment} of slot {slot}: {status} {reply}"

    first = net.slot() + 3
    yield from says(first, (200, []))
    net.until(first + 1.9)
    with cut(net, [3], [0, 1, 2]):
        yield from says(first + 2, (503, False))
        yield from says(first + 3, (503, False))
    yield from says(first + 6, (200, []))


def a_node_that_nobody_hears_is_not_ready(make):
    """It hears its peers throughout. It is asked three seconds into the cut, and two slots after that has healed."""
    keys = ["0-15", "16-31", "32-47", "48-63"]
    net = make(keys, slot_ms=4000)
    for node in range(4):
        start(net, node, keys)
    first = net.slot() + 3
    for node, slot in zip([3, 0], range(first, first + 8, 4)):
        net.until(slot - 0.1)
        with cut(net, [node], set(range(4)) - {node}, both_ways=False):
            net.until(slot + 2 / 3)
            health = net.call(net.api(node), HEALTH)[0]
            yield None if health == 206 else f"nobody has heard node {node} for 3 s, and it says {health}"
        net.until(slot + 2.7)
        health = net.call(net.api(node), HEALTH)[0]
        yield None if health == 200 else f"node {node} says {health} two slots after the cut"


def a_confirmed_late_vote_outlives_a_node_that_stays_down(make):
    """A builder or a roster node is killed at its 200, and is not back within the slot."""
    stage = make(7, {}, kind=Stage)
    first = stage.start() + 1
    for turn, node in enumerate([stage.builder, 6, 5, 4, 0]):
        slot, votes = first + 2 * turn, stage.keys[node % 7][EMBEDDED:]
        stage.singles(slot, votes, 0)
        stage.until(slot + stage.rng.uniform(0.36, 0.7))
        status, reply = stage.post(node, slot, votes)
        stage.kill(f"node-{node}")
        stage.until(slot + 1.05)
        yield None if status == 200 else f"node {node} refused late votes: {str(reply)[:200]}"
        for other in 1, 2, 3:
            lost = set(votes) - stage.held(other, slot)
            yield f"node {other} lacks {len(lost)} late votes that node {node} had confirmed" if lost else None


def denials(stage, nodes, slot, validators):
    for node in nodes:
        status, reply = stage.call(stage.api(node), f"/eth/v1/validator/liveness/{slot}", [str(v) for v in validators])
        denied = [one["index"] for one in reply["data"] if not one["is_live"]] if status == 200 else []
        good = status in (200, 503) and not denied
        yield None if good else f"node {node} says {status}, and that {denied} did not vote in slot {slot}"


def votes_on_a_small_fork_are_not_denied(make):
    """One roster node's chain has a head that no other knows. It merges nothing, so most nodes get no vote from it."""
    stage = make(7, {}, kind=Stage)
    stage.forked.add(6)
    first = stage.start() + 1
    for slot in range(first, first + 4):
        stage.until(slot + 1.2)
        voters = stage.keys[6][:EMBEDDED:50]
        yield None if set(voters) <= stage.held(6, slot) else "not tried: nobody voted on the fork"
        yield from denials(stage, [*range(6), stage.builder], slot, voters)


def votes_under_another_network_file_are_not_denied(make):
    """Roster node 3's file has another genesis root. It runs keys of node 0's operator, which the others never count."""
    keys = ["0-31", "32-47", "48-63", ""]
    net = make(keys, slot_ms=4000)
    text = (net.folder / "network.toml").read_text()
    root = tomllib.loads(text)["chain"]["genesis_validators_root"]
    (net.folder / "other.toml").write_text(text.replace(root, "0x" + "ab" * 32))
    for node in 0, 1, 2, 4:
        start(net, node, ["0-15", *keys[1:]])
    net.node(3, "--interop-keys 16-31 --network other.toml")
    first = net.slot() + 3
    for slot in range(first, first + 4):
        net.until(slot + 1.2)
        yield from denials(net, [0, 1, 2, 4], slot, [16, 31])


def votes_of_tiny_committees_cross_a_bridge(make):
    """Committees of three. Two sides of four nodes meet only through a ninth."""
    keys = [f"{3 * node}-{3 * node + 2}" for node in range(8)] + [""]
    net = make(keys, validators=24, committees=8, slot_ms=4000)
    for node in range(9):
        start(net, node, keys)
    first, order = net.slot() + 3, net.rng.sample(range(9), 9)
    net.until(first - 0.5)
    with cut(net, order[:4], order[5:]):
        for slot in range(first, first + 5):
            net.until(slot + 2 / 3)
            for node in range(9):
                lack = 24 - len(net.voters(node, slot))
                yield f"node {node} lacks {lack} votes in slot {slot}, with the sides {order}" if lack else None


def staggered_votes_of_tiny_committees_cross_one_link(make):
    """Node 3 reaches only node 0. Each committee's three votes come to three nodes, at three times of the slot."""
    net = make([f"{12 * node}-{12 * node + 11}" for node in range(4)], validators=48, committees=16, slot_ms=4000)
    for node in range(4):
        net.node(node)
    first = net.slot() + 3
    net.until(first - 0.5)
    with cut(net, [3], [1, 2]):
        for slot in range(first, first + 5):
            votes = sorted(singles(net, slot, range(48)), key=lambda vote: vote["committee_index"])
            for node, fraction in enumerate([0.1, 0.41, 0.69]):
                net.until(slot + fraction)
                status, reply = net.call(net.api(node), SINGLES, votes[node::3])
                yield None if status == 200 else f"node {node} refused valid votes: {str(reply)[:200]}"
            net.until(slot + 1.01)
            for node in range(4):
                lack = 48 - len(net.voters(node, slot))
                yield f"node {node} lacks {lack} votes at the end of slot {slot}" if lack else None


def a_beacon_node_with_no_execution_client_costs_no_vote(make):
    """From late in a slot on the first says so, and its values are for a block that nobody has validated."""
    net = started(make)
    first, spare = net.beacons
    yield from votes_reach(net, first, [FIRST], "before any fault")
    net.until(FIRST + 1.9)
    amend(first, "syncing", lambda reply, _: {"data": reply["data"] | {"el_offline": True}})
    amend(first, "attestation_data", lambda reply, _: {"data": reply["data"] | {"beacon_block_root": "0x" + "ba" * 32}})
    yield from votes_reach(net, spare, range(FIRST + 2, FIRST + 6), "the first has no execution client")


CLAUSES = [
    a_node_that_is_cut_off_says_so,
    only_a_witness_calls_a_slot_empty,
    a_node_that_nobody_hears_is_not_ready,
    a_confirmed_late_vote_outlives_a_node_that_stays_down,
    votes_on_a_small_fork_are_not_denied,
    votes_under_another_network_file_are_not_denied,
    votes_of_tiny_committees_cross_a_bridge,
    staggered_votes_of_tiny_committees_cross_one_link,
    a_beacon_node_with_no_execution_client_costs_no_vote,
]
