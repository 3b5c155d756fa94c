"""Promise 2, from what the audit's peers heard and from nodes' counters."""

from collections import Counter, defaultdict
from itertools import pairwise

from world import BUILDER, NODES, ROW_SIZE, SIGNER_KEYS, SLOT, VALIDATORS, home, mergers

from .facts import moment


def heard(facts, answers):
    """For each node, peer and duty, the messages as (head, members)."""
    messages = defaultdict(list)
    for entry in facts.of["heard"]:
        if entry["answer"] == answers:
            [((slot, committee, head), members)] = facts.held([entry["item"]]).items()
            messages[entry["node"], entry["peer"], slot, committee].append((head, members))
    return messages


def each_forward_adds_a_vote(facts):
    """Forwards may arrive in another order than they were made, so this asks whether any order would do."""
    for (node, _, slot, committee), messages in heard(facts, answers=False).items():
        left = set(messages)
        while left:
            copies = Counter(v for _, members in left for v in members)
            could_be_last = {(head, members) for head, members in left if any(copies[v] == 1 for v in members)}
            if not could_be_last:
                break
            left -= could_be_last
        sizes = sorted((head, len(members)) for head, members in left)
        yield f"node {node}, slot {slot}, committee {committee}: one of {sizes} adds no vote" if left else None


def pushed_merges_have_their_shape(facts):
    """Only a merger pushes a merge: inside one subtree, and at most 48 a link and duty."""
    merges = defaultdict(list)
    for entry in facts.of["heard"]:
        item = entry["item"]
        if not entry["answer"] and "batcher" not in item and len(members := facts.members(item)) > 1:
            duty = int(item["data"]["slot"]), int(item["committee_index"])
            merges[entry["node"], entry["peer"], *duty].append({home(v) for v in members})
    for (node, _, slot, committee), shapes in merges.items():
        good = node in mergers(committee) and len(shapes) <= 48
        good = good and all(len(homes) == 1 for homes in shapes)
        yield None if good else f"node {node}, slot {slot}, committee {committee} pushed merges of homes {shapes}"


def answers_are_asked_for_and_not_repeated(facts):
    """A datagram may be lost, so an answer may come once for each request that it fits."""
    asked = defaultdict(list)
    for entry in facts.of["asked"]:
        duty = entry["slot"], entry["committee"]
        asked[entry["node"], entry["peer"], *duty].append(facts.chain.members(*duty, entry["bits"]))
    for key, answers in heard(facts, answers=True).items():
        answers = Counter(answers)
        fits = all(times <= sum(bool(members & it) for it in asked[key]) for (_, members), times in answers.items())
        good = fits and answers.total() <= 192
        yield None if good else f"(node, peer, slot, committee) {key}: {[(len(m), n) for (_, m), n in answers.items()]}"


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


def checks_stay_under_the_ceiling(facts):
    """Between two readings that are a slot apart. Only its signer's votes raise the ceiling here, which is stricter."""
    for node in NODES:
        ceiling = 8192 + (0 if node == BUILDER else VALIDATORS * 2 // ROW_SIZE + 3 * SIGNER_KEYS[node])
        for a, b in pairwise(entry for entry in facts.answered("metrics") if entry["node"] == node):
            if facts.life(f"node-{node}", a["sent"], b["at"]) and b["at"] - a["sent"] < 1.1 * SLOT:
                checks = b["reply"]["checked_signatures"] - a["reply"]["checked_signatures"]
                yield None if checks <= ceiling else f"node {node} made {checks} checks by {moment(b['at'])}"


def repeats_cost_nothing(facts):
    for entry in facts.of["replay"]:
        before, after, control = entry["counts"]
        where = f"node {entry['node']}, slot {entry['slot']}: {entry['counts']}"
        if control["checked_signatures"] == after["checked_signatures"]:
            yield f"the counter did not show a new vote's check, so it proves nothing: {where}"
        else:
            yield None if before == after else f"counted votes were checked, accepted or forwarded again: {where}"


CLAUSES = [
    each_forward_adds_a_vote,
    pushed_merges_have_their_shape,
    answers_are_asked_for_and_not_repeated,
    forwards_within_votes,
    checks_stay_under_the_ceiling,
    repeats_cost_nothing,
]
