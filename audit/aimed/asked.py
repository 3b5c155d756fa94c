"""`--aimed asked`: a vote that only one node has seen is never denied, and what a node has served stays."""

import contextlib
import signal
from collections.abc import Callable, Iterator

import hosts
from workload import BATCHES, SINGLES

from .restored import Machines, Verdicts
from .unseen import cut, denials

NODES = 7
OPERATOR = 6  # it merges nothing
SHORTEST_VOTE = 140  # bytes; a datagram with a signature, a value's root and its own headers has more


@contextlib.contextmanager
def lossy(net: Machines, node: int, percent: int, longer_than: int = 0) -> Iterator[None]:
    """Both ways."""
    which = f"udp length > {longer_than} numgen random mod 100 <= {percent - 1}"
    rules = (f"udp {end} {net.port + node} {which} drop; " for end in ("sport", "dport"))
    hosts.shell(
        f"nft 'table ip loss{net.port} {{ chain in {{ type filter hook input priority 0; {''.join(rules)}}}; }}'"
    )
    try:
        yield
    finally:
        hosts.shell(f"nft delete table ip loss{net.port}")


def network(make: Callable, forked: int | None = None) -> tuple[Machines, int, Iterator[int]]:
    """Returns it, its first whole slot, and the operator's keys. Each votes once, since an earlier vote leaves a doubt."""
    net = make(NODES, kind=Machines)
    net.forked.add(forked)
    for node in range(NODES):
        net.boot(node, f"--interop-keys {net.keys[node][0]}" * (node != OPERATOR))
    return net, net.slot() + 3, iter(net.keys[OPERATOR])


def vote(net: Machines, node: int, slot: int, key: int) -> str | None:
    net.until(slot + 0.02)
    status, reply = net.post(node, slot, range(key, key + 1), 2 if node in net.forked else 0)
    return None if status == 200 else f"not tried: node {node} refused the vote: {str(reply)[:200]}"


def is_idle(net: Machines, node: int, slot: int, key: int) -> str | None:
    status, reply = net.call(net.api(node), f"/eth/v1/validator/liveness/{slot}", [str(key)])
    is_told = status == 200 and not reply["data"][0]["is_live"]
    return None if is_told else f"node {node} does not call key {key} idle in slot {slot}: {str(reply)[:200]}"


def a_key_on_a_forked_spare_is_not_denied_under_loss(make: Callable) -> Verdicts:
    """The spare is on no roster, and loses a fifth of its packets. An idle key is still called so."""
    net, first, keys = network(make, forked=NODES)
    net.boot(NODES)
    with lossy(net, NODES, 20):
        for slot, key in zip(range(first + 1, first + 9), keys):
            yield vote(net, NODES, slot, key)
            net.until(slot + 1.01)
            yield from denials(net, range(NODES), slot, [key])
            yield is_idle(net, 2, slot, key + 50)


def a_key_on_a_forked_operator_is_not_denied_under_loss(make: Callable) -> Verdicts:
    net, first, keys = network(make, forked=OPERATOR)
    with lossy(net, OPERATOR, 70):
        for slot, key in zip(range(first, first + 12, 3), keys):
            yield vote(net, OPERATOR, slot, key)
            net.until(slot + 1.01)
            yield from denials(net, net.rng.sample(range(OPERATOR), 3), slot, [key])


def restarted(make: Callable, lives: list[tuple[str, float]]) -> Verdicts:
    """The operator is cut off for the slot, is killed once it has taken a vote, and is back at once."""
    net, slot, keys = network(make)
    for (disk, behind), key in zip(lives, keys):
        net.until(slot - 0.1)
        with cut(net, [OPERATOR], range(OPERATOR)):
            yield vote(net, OPERATOR, slot, key)
            net.kill(f"node-{OPERATOR}", disk)
            net.boot(OPERATOR, behind=behind)
            net.until(slot + 1.35)
        for denial in denials(net, [0, 2, 3], slot, [key]):
            yield denial and f"back on its {disk} disk, {behind} s behind: {denial}"
        if behind:
            net.kill(f"node-{OPERATOR}")
            net.boot(OPERATOR)
        slot = net.slot() + 2
    net.until(slot + 1.2)
    yield is_idle(net, 2, slot, next(keys))


def an_operator_that_restarts_in_the_epoch_denies_no_vote(make: Callable) -> Verdicts:
    yield from restarted(make, [("own", 0), ("empty", 0)])


def an_operator_that_restarts_with_a_slow_clock_denies_no_vote(make: Callable) -> Verdicts:
    yield from restarted(make, [("empty", 0.24), ("empty", 1.2), ("own", 1.2)])


def a_paused_operator_denies_no_vote(make: Callable) -> Verdicts:
    net, first, keys = network(make, forked=OPERATOR)
    child = net.children[f"node-{OPERATOR}"]
    for slot, key in zip([first, first + 4], keys):
        yield vote(net, OPERATOR, slot, key)
        child.send_signal(signal.SIGSTOP)
        net.until(slot + 1.05)
        yield from denials(net, [0, 3], slot, [key])
        child.send_signal(signal.SIGCONT)
        yield from denials(net, range(OPERATOR), slot, [key])


def served_votes_outlive_restarts(make: Callable) -> Verdicts:
    """A node serves a batch from a peer. It restarts twice, cut off, and is given a rival batch."""
    net = make(3, kind=Machines)
    for node in range(3):
        net.boot(node)
    for victim in 0, 2, 1:
        slot, others = net.slot() + 3, [node for node in range(3) if node != victim]
        value, name = net.chain.value(slot, 0), f"node-{victim}"
        served, rival = (net.chain.batch(0, list(members), value) for members in (range(1, 6), range(5, 20)))
        net.until(slot + 0.05)
        net.call(net.api(others[0]), BATCHES, [served])
        while not (before := net.held(victim, slot)) and net.now() < slot + 0.5:
            net.until(net.now() + 0.002)
        with cut(net, [victim], others):
            for _ in range(2):
                net.kill(name)
                net.boot(victim)
                net.until(net.now() + 0.04)
                net.call(net.api(victim), BATCHES, [rival])
            yield None if before else "not tried: nothing was served"
        for moment in 0.95, 1.3, 1.6:
            net.until(slot + moment)
            status, held = net.reading(victim, slot)[0], net.held(victim, slot)
            is_kept = before <= held or (status == 503 and moment < 1)
            yield None if is_kept else f"node {victim} at {moment}: {status}, without {sorted(before - held)}"
            if moment == 1.3:
                net.kill(name)
                net.boot(victim)


def confirmed_votes_outlive_a_restart_beside_a_rival(make: Callable) -> Verdicts:
    """A node that is cut off takes a batch, serves it and restarts. Its peers hold a batch that shares one key with it."""
    net = make(3, kind=Machines)
    for node in range(3):
        net.boot(node)
    slot = net.slot() + 2
    net.until(slot + 0.05)
    with cut(net, [0], [1, 2]):
        for node, members in enumerate([range(50), range(49, 100)]):
            net.call(net.api(node), BATCHES, [net.chain.batch(0, list(members), net.chain.value(slot, 0))])
        net.until(slot + 0.3)
        before = net.held(0, slot)
        net.kill("node-0")
        net.boot(0)
    yield None if before else "not tried: nothing was served"
    net.until(slot + 1.3)
    lost = before - net.held(0, slot)
    yield f"it answers {net.reading(0, slot)[0]}, without {len(lost)} votes that it had confirmed" if lost else None


def a_restarted_node_that_is_merely_behind_serves_no_part(make: Callable) -> Verdicts:
    """It restarts late with a confirmed batch, and its peers hold others. It hears their digests, but no packet with votes."""
    net = make(3, kind=Machines)
    for node in range(3):
        net.boot(node)
    for victim in 0, 2:
        slot = net.slot() + 2
        net.until(slot + 0.05)
        with lossy(net, victim, 100, longer_than=SHORTEST_VOTE):
            for node, members in (victim, range(50)), (1, range(50, 100)):
                net.call(net.api(node), BATCHES, [net.chain.batch(0, list(members), net.chain.value(slot, 0))])
            net.until(slot + 0.3)
            net.kill(f"node-{victim}")
            net.boot(victim)
            for moment in 0.95, 1.1:
                net.until(slot + moment)
                status, held = net.reading(victim, slot)
                yield None if status == 503 else f"node {victim} at {moment}: {status}, with {len(held)} of 100 votes"
            yield None if net.metric(victim, "received_frames_total") else "not tried: it heard nothing"


def a_rival_excuses_a_restarted_node_no_other_vote(make: Callable) -> Verdicts:
    """Its peers have summed the rival with other batches. If it serves the slot, it must have fetched those."""
    net = make(3, kind=Machines)
    for node in range(3):
        net.boot(node)
    addable = [range(50), range(80, 90), range(60, 80), range(110, 200)]
    for victim, moment in (0, 0.3), (2, 0.3), (0, 0.55), (2, 0.55):
        slot = net.slot() + 2
        net.until(slot + 0.05)
        with cut(net, [victim], [1, 2 - victim]):
            for node, members in (1, range(49, 60)), *zip([victim, victim, 1, 1], addable):
                net.call(net.api(node), BATCHES, [net.chain.batch(0, list(members), net.chain.value(slot, 0))])
            net.until(slot + moment)
            net.kill(f"node-{victim}")
            net.boot(victim)
        net.until(slot + 1.2)
        status, held = net.reading(victim, slot)
        lacking = set().union(*addable) - held
        yield f"node {victim}, back at {moment}, answers {status} without {len(lacking)} votes" if lacking else None


def a_spare_that_restarts_denies_no_confirmed_vote(make: Callable) -> Verdicts:
    """A node other than the key's operator takes a vote on its fork while it is cut off, and restarts after the slot."""
    net, slot, keys = network(make, forked=4)
    net.until(slot - 0.1)
    with cut(net, [4], [node for node in range(NODES) if node != 4]):
        yield vote(net, 4, slot, key := next(keys))
        net.kill("node-4")
        net.until(slot + 1.02)
    net.boot(4)
    net.until(slot + 1.4)
    yield from denials(net, [0, 2, OPERATOR], slot, [key])
    yield is_idle(net, 2, slot, next(keys))


def a_vote_that_was_refused_or_late_is_not_denied(make: Callable) -> Verdicts:
    """Each goes to its operator, to another roster node, and to an operator that is then paused, cut off or restarted."""
    net, slot, keys = network(make)
    for node, fault in (OPERATOR, None), (4, None), (OPERATOR, "pause"), (OPERATOR, "cut"), (OPERATOR, "empty"):
        wrong = [(0, net.chain.value(slot - 1, 0)), (0, net.chain.value(slot, 2)), (9, net.chain.value(slot, 0))]
        voters, child = [next(keys) for _ in range(5)], net.children[f"node-{node}"]
        net.until(slot + 0.4)
        posts = [(SINGLES, net.chain.single(committee, key, value)) for (committee, value), key in zip(wrong, voters)]
        for path, item in [*posts, (BATCHES, net.chain.batch(0, voters[3:], net.chain.value(slot - 1, 0)))]:
            status = net.call(net.api(node), path, [item])[0]
            yield None if status == 400 else f"not tried: a vote that should be refused got {status}"
        if fault == "pause":
            child.send_signal(signal.SIGSTOP)
        elif fault == "empty":
            net.kill(f"node-{node}", fault)
            net.boot(node)
        with cut(net, [node], range(OPERATOR)) if fault == "cut" else contextlib.nullcontext():
            net.until(slot + 1.05)
            for key in voters:  # one that is in doubt would hide the answer for the others
                yield from denials(net, [key % 4], slot, [key])
        child.send_signal(signal.SIGCONT)
        yield from [] if fault else [is_idle(net, 2, slot, next(keys))]
        slot = net.slot() + 2


CLAUSES = [
    a_vote_that_was_refused_or_late_is_not_denied,
    an_operator_that_restarts_with_a_slow_clock_denies_no_vote,
    a_key_on_a_forked_operator_is_not_denied_under_loss,
    a_key_on_a_forked_spare_is_not_denied_under_loss,
    an_operator_that_restarts_in_the_epoch_denies_no_vote,
    a_paused_operator_denies_no_vote,
    served_votes_outlive_restarts,
    confirmed_votes_outlive_a_restart_beside_a_rival,
    a_restarted_node_that_is_merely_behind_serves_no_part,
    a_rival_excuses_a_restarted_node_no_other_vote,
    a_spare_that_restarts_denies_no_confirmed_vote,
]
