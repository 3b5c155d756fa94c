"""Promise 2, as far as nodes' counters show it."""

from itertools import pairwise

from world import NODES, SLOT

from .facts import moment


def forwards_within_votes(facts):
    """Each forward holds a validator that no earlier one did, so there are no more forwards than votes."""
    for node in NODES:
        for a, b in pairwise(entry for entry in facts.answered("metrics") if entry["node"] == node):
            if facts.life(f"node-{node}", a["sent"], b["at"]):
                slots = range(int(a["sent"] // SLOT), int(b["at"] // SLOT) + 1)
                votes = max(sum(len(v) for key, v in facts.counted.items() if key[0] == slot) for slot in slots)
                forwards = b["reply"]["forwards"] - a["reply"]["forwards"]
                good = forwards <= votes * (len(slots) - 1)
                yield None if good else f"node {node} made {forwards} forwards by {moment(b['at'])}, of {votes} votes"


def repeats_cost_nothing(facts):
    for entry in facts.of["replay"]:
        before, after, control = entry["counts"]
        where = f"node {entry['node']}, slot {entry['slot']}: {entry['counts']}"
        if control["checked_signatures"] == after["checked_signatures"]:
            yield f"the counter did not show a new vote's check, so it proves nothing: {where}"
        else:
            yield None if before == after else f"counted votes were checked, accepted or forwarded again: {where}"


CLAUSES = [forwards_within_votes, repeats_cost_nothing]
