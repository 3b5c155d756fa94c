"""`--aimed beacons`: as `spares`, with a beacon node that answers, but wrongly. Each vote must be for the well one's value."""

from world import SLOT

from .reorgs import OneReorg
from .spares import FIRST, started, votes_reach


class Branch(OneReorg):
    """After slot `FIRST` it has only the blocks that `has` allows, so two of them are two forks."""

    def __init__(self, chain, has):
        super().__init__(chain.seed, 0)
        self.reorgs, self.has = [], has

    def _block_time(self, slot):
        return super()._block_time(slot) if slot <= FIRST or self.has(slot) else None


def amend(beacon, ending, change):
    """`change(reply, query)` gives its replies to the path that ends so."""
    answer = beacon.answer

    def amended(path, query, *more):
        reply = answer(path, query, *more)
        return change(reply, query) if path.endswith(ending) else reply

    beacon.answer = amended


def a_spare_on_another_fork_takes_no_vote(make):
    """Each has every other block. The first has the first of them, so that none of the spare's builds on its head."""
    net = started(make)
    for side, beacon in enumerate(net.beacons):
        beacon.chain = Branch(beacon.chain, lambda slot, side=side: slot % 2 != side)
    yield from votes_reach(net, net.beacons[0], range(FIRST, FIRST + 10), "beside another fork")


def a_stale_beacon_node_costs_no_vote(make):
    """The first gets no more blocks, and says that it is synced."""
    net = started(make)
    first, spare = net.beacons
    first.chain = Branch(first.chain, lambda _: False)
    yield from votes_reach(net, spare, range(FIRST, FIRST + 8), "the first is stale")


def an_optimistic_beacon_node_costs_no_vote(make):
    """From late in a slot on the first is optimistic, and its values are for a block that is not valid."""
    net = started(make)
    first, spare = net.beacons
    yield from votes_reach(net, first, [FIRST], "before any fault")
    net.until(FIRST + 1.9)
    amend(first, "syncing", lambda reply, _: {"data": reply["data"] | {"is_optimistic": True}})
    amend(first, "attestation_data", lambda reply, _: {"data": reply["data"] | {"beacon_block_root": "0x" + "ba" * 32}})
    yield from votes_reach(net, spare, range(FIRST + 2, FIRST + 8), "the first is optimistic")


def one_failed_request_costs_no_vote(make):
    """In each slot the first refuses one request of one kind. The votes must reach that same node."""
    net, refused = started(make), set()
    first = net.beacons[0]
    kinds = dict(enumerate(["syncing", "attestation_data", "pool/attestations", "/headers/"] * 2, FIRST + 1))

    def refuses(path):
        slot = int(net.record.now() // SLOT)
        if slot in kinds and kinds[slot] in path and slot not in refused:
            refused.add(slot)
            return True

    first.refuses = refuses
    yield from votes_reach(net, first, [FIRST, *kinds], "after one refusal")
    yield None if len(refused) >= 6 else f"not tried: it refused only in {refused}"


def a_beacon_node_that_keeps_its_first_answer_costs_no_vote(make):
    """The spare is down."""
    net, kept = started(make), {}
    net.beacons[1].up = False
    amend(net.beacons[0], "attestation_data", lambda reply, query: kept.setdefault(query["slot"], reply))
    yield from votes_reach(net, net.beacons[0], range(FIRST, FIRST + 6), "it keeps its first answer")


CLAUSES = [
    a_spare_on_another_fork_takes_no_vote,
    a_stale_beacon_node_costs_no_vote,
    an_optimistic_beacon_node_costs_no_vote,
    one_failed_request_costs_no_vote,
    a_beacon_node_that_keeps_its_first_answer_costs_no_vote,
]
