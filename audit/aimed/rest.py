"""`--aimed rest`: five promises of the guides that no other run plays, and bridges in a network of twelve rows."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from beside import chain as made_up
from workload import SINGLES
from world import SLOT, at

from .beacons import Branch
from .honest import HEALTH, singles
from .spares import FIRST, beside, started, votes_reach
from .unseen import cut

EVERY_KEY = f"0-{made_up.VALIDATORS - 1}"


def serve(beacon, more):
    """`more(path, body, now)` answers first, unless it gives None."""
    answer = beacon.answer

    def served(path, query, body, now):
        reply = more(path, body, now)
        return answer(path, query, body, now) if reply is None else reply

    beacon.answer = served


def slow_duties_cost_no_vote(make, slots=3, with_spare=True):
    """The first takes three slots over each question about attesters' duties."""
    net, asked = started(make), []
    first, spare = net.beacons
    spare.up = with_spare
    net.until(FIRST - 1.5)
    first.delay = lambda path: slots * SLOT if "duties/attester" in path and not asked.append(path) else 0
    yield from votes_reach(net, first, range(FIRST, FIRST + 3 * made_up.EPOCH), "duties are slow")
    yield None if asked else "not tried: it was never asked for duties"


def slow_duties_with_no_spare_cost_no_vote(make):
    """The node needs an answer for each new epoch, so here it comes after 1.2 slots."""
    return slow_duties_cost_no_vote(make, 1.2, False)


def a_refused_block_goes_to_the_next(make):
    """The first refuses it in three ways, and then hangs over it."""
    net, blocks, path = started(make), [], "/eth/v2/beacon/blocks"
    first, spare = net.beacons
    serve(spare, lambda asked, body, _: blocks.append(body) or {} if asked == path else None)
    for slot, how in enumerate([400, 429, 503, "no answer"], FIRST):
        first.refusal, first.refuses = how, lambda asked, how=how: asked == path and how != "no answer"
        first.delay = lambda asked: 2 * SLOT * (asked == path)
        net.until(slot + 0.1)
        block = {"signed_block": {"message": {"slot": str(slot)}}}
        status, _ = net.call(net.api(0), path, block, timeout=SLOT / 3)
        yield None if status == 200 and block in blocks else f"after {how}: {status}, and the spare has {blocks}"


def a_watch_reads_the_chains_blocks(make):
    """`liveness` calls nobody live. Each block has one vote of the slot before, so those keys vote elsewhere."""
    net = beside(make, [EVERY_KEY])
    beacon, epochs = net.beacons[0], 5
    chain = beacon.chain
    twins = {chain.committees(slot, at(slot))[0][0] for slot in range(made_up.EPOCH, 2 * made_up.EPOCH)}

    def chain_with_twins(path, body, now):
        if "/liveness/" in path:
            return {"data": [{"index": index, "is_live": False} for index in body]}
        if "/blocks/" not in path or not (header := beacon.header(path.split("/")[-2], now)):
            return None
        slot = max(int(header["data"]["header"]["message"]["slot"]) - 1, 0)
        votes = [
            {
                "aggregation_bits": "0x" + (1 << seat | 1 << len(seats)).to_bytes(len(seats) // 8 + 1, "little").hex(),
                "committee_bits": "0x" + (1 << index).to_bytes(8, "little").hex(),
                "data": chain.value(slot, at(slot, 0.5)),
                "signature": "0xc0" + "00" * 95,
            }
            for index, seats in enumerate(chain.committees(slot, now))
            for seat, validator in enumerate(seats)
            if validator in twins
        ]
        return {"version": "electra", "data": votes}

    serve(beacon, chain_with_twins)
    net.node(0, f"--beacon-node http://127.0.0.1:{beacon.port}")
    lone = sorted(set(range(made_up.VALIDATORS)) - twins)[:2]
    for key in [*twins, *lone]:  # a signer for each, so that no key is withheld for another's sake
        net.spawn(f"signer-{key}", f"signer --interop-keys {key} --watch-epochs 1 --node http://127.0.0.1:{net.api(0)}")
    net.until(epochs * made_up.EPOCH)
    signed = {int(item["attester_index"]) for entry in net.given for item in entry["items"]}
    for key in twins:
        good = key not in signed and "RISK OF SLASHING" in net.log(f"signer-{key}")
        yield None if good else f"key {key} votes in the chain's blocks, and it signed or no warning was given"
    yield from (None if key in signed else f"key {key} votes nowhere else, and never signed" for key in lone)


def a_signer_apart_leaves_a_stuck_node(make):
    """Each of its two nodes has its own beacon node. The first of those gets no more blocks, and says it is synced."""
    net = beside(make, [EVERY_KEY, ""])
    first, second = net.beacons
    first.chain = Branch(first.chain, lambda _: False)
    for node, beacon in enumerate(net.beacons):
        net.node(node, f"--beacon-node http://127.0.0.1:{beacon.port}")
    nodes = " ".join(f"--node http://127.0.0.1:{net.api(node)}" for node in (0, 1))
    net.spawn("signer", f"signer --interop-keys {EVERY_KEY} {nodes}")
    yield from votes_reach(net, second, range(FIRST, FIRST + 8), "the first node is stuck")


def a_node_that_is_stopping_is_not_well(make):
    """It has just been given late votes, and its peers are paused, so its stop takes a while."""
    net = make(["0-63", "", ""], slot_ms=4000)
    for node in range(3):
        net.node(node)
    for _ in range(3):
        slot, peers = net.slot() + 3, [net.children[f"node-{node}"] for node in (1, 2)]
        net.until(slot + 0.1)
        votes, before = singles(net, slot, range(8)), net.call(net.api(0), HEALTH)[0]
        for peer in peers:
            peer.send_signal(signal.SIGSTOP)
        net.call(net.api(0), SINGLES, votes, timeout=0.2)
        net.children["node-0"].terminate()
        said = set()
        time.sleep(0.1)
        while net.children["node-0"].poll() is None:
            said.add(net.call(net.api(0), HEALTH)[0])
            time.sleep(0.02)
        yield None if before == 200 and said - {0} == {503} else f"it said {before} before its stop, and then {said}"
        for peer in peers:
            peer.send_signal(signal.SIGCONT)
        net.node(0)


def votes_cross_a_bridge_in_twelve_rows(make):
    """24 nodes in rows of two. Three drawn splits last three slots each, with one or two nodes as the bridge."""
    nodes, each = range(24), 16
    keys = [f"{each * node}-{each * (node + 1) - 1}" for node in nodes]
    net = make(keys, validators=each * len(nodes), committees=4, slot_ms=4000)
    with (net.folder / "network.toml").open("a") as file:
        file.write("\n[protocol]\nrow_size = 2\n")
    for node in nodes:
        net.node(node, f"--interop-keys {keys[node]}")
    first = net.slot() + 3
    net.until(first - 1)
    homes = net.call(net.api(0), "/sealcast/v1/homes?id=" + ",".join(str(each * node) for node in nodes))[1]["data"]
    yield None if len({one["home"] for one in homes}) == 12 else f"not tried: the homes are {homes}"
    for begins, bridges in zip(range(first, first + 12, 4), (1, 2, 1)):
        order, side = net.rng.sample(nodes, len(nodes)), net.rng.randrange(4, 13)
        net.until(begins - 0.2)
        with cut(net, order[:side], order[side + bridges :]), ThreadPoolExecutor(len(nodes)) as pool:
            for slot in range(begins, begins + 3):
                net.until(slot + 2 / 3)
                for node, held in enumerate(pool.map(net.voters, nodes, [slot] * len(nodes))):
                    lack = each * len(nodes) - len(held)
                    yield f"node {node} lacks {lack} in slot {slot}; {side} and {bridges} of {order}" if lack else None


CLAUSES = [
    votes_cross_a_bridge_in_twelve_rows,
    a_watch_reads_the_chains_blocks,
    slow_duties_cost_no_vote,
    slow_duties_with_no_spare_cost_no_vote,
    a_refused_block_goes_to_the_next,
    a_signer_apart_leaves_a_stuck_node,
    a_node_that_is_stopping_is_not_well,
]
