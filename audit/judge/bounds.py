"""With `--flood`: nothing that a peer sends makes a node keep or compute without bound."""

from itertools import pairwise

from world import FLOODED, ROSTER, SLOT

from .facts import moment

SPARE_MB, SPARE_CORES = 32, 0.1  # the documents give strangers 2% of a core, and refusing datagrams comes on top


def a_flood_costs_a_fixed_share(facts):
    """Against the busiest roster node that is not flooded, slot by slot."""
    for before, after in pairwise(facts.of["usage"]):
        steady = [n for n in ROSTER if facts.running(f"node-{n}", before["at"] - SLOT, after["at"])]
        memory = {n: after["nodes"][str(n)]["mb"] for n in steady}
        cores = {n: (after["nodes"][str(n)]["cpu"] - before["nodes"][str(n)]["cpu"]) / SLOT for n in steady}
        calm = set(steady) - set(FLOODED)
        for node in set(steady) - calm if calm else []:
            more_mb, more_cores = (used[node] - max(used[n] for n in calm) for used in (memory, cores))
            good = more_mb <= SPARE_MB and more_cores <= SPARE_CORES
            yield None if good else f"node {node}, {moment(after['at'])}: {more_mb:+.0f} MB, {more_cores:+.2f} cores"


def the_flood_was_beyond_the_share(facts):
    for node in FLOODED:
        dropped = any(entry["reply"] for entry in facts.answered("over share") if entry["node"] == node)
        yield None if dropped else f"node {node} dropped nothing as over the share"


CLAUSES = [a_flood_costs_a_fixed_share, the_flood_was_beyond_the_share]
