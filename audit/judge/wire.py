"""The replies of docs/protocol.md. The audit's peers are never cut off, and its bridge loses nothing."""

from digests import REPLY
from world import ROSTER, at

from .facts import moment


def exchanges(facts):
    """The digests that were sent to a steady node. Each went with a probe, numbered by its salt."""
    for entry in facts.of["digest"]:
        if facts.running(f"node-{entry['node']}", at(entry["slot"]) - 2, at(entry["slot"] + 1)):
            yield (entry["node"], entry["peer"], entry["slot"]), entry


def probes_are_acked(facts):
    acks = {(e["node"], e["peer"], e["slot"], e["number"]) for e in facts.of["ack"]}
    clocks = {(e["node"], e["peer"], e["slot"]) for e in facts.of["clock"] if -250 <= e["behind"] <= 1000}
    for link, entry in exchanges(facts):
        good = (*link, entry["salt"]) in acks and link in clocks
        yield None if good else f"node {link[0]}, {moment(entry['at'])}: no Ack or no true Clock for {entry['salt']}"


def must_be_ready(facts, node, slot):
    """It has run since before the last slot began, and been connected to a roster node."""
    groups = facts.groups(slot - 1, at(slot - 1), at(slot + 1))
    return any(node in group and group & set(ROSTER) - {node} for group in groups)


def has_gained_votes(facts, digest):
    """Whether the node's next reading has more votes than the one that this digest was made of."""
    readings = (e for e in facts.answered("holdings") if (e["node"], e["slot"]) == (digest["node"], digest["slot"]))
    after = next((facts.held(e["reply"]["data"]) for e in readings if e["sent"] >= digest["at"]), {})
    return len(set().union(*after.values())) > sum(count for count, _ in digest["marks"])


def digests_are_as_documented(facts):
    """Each gets a reply: with the node's marks if it differs, and with none if it is the same and the node is ready.

    A holding may lag what is served or have grown since, so hashes are compared where both have the final size. A
    node that was seen to gain votes during an exchange need not have agreed. It is asked again, and must agree at times."""
    replies = {(e["node"], e["peer"], e["slot"], e["salt"]): e["marks"] for e in facts.of["marks"]}
    for link, entry in exchanges(facts):
        ours, theirs = entry["marks"], replies.get((*link, entry["salt"] | REPLY))
        if not theirs:
            good = entry["true"] and theirs is not None
        elif theirs == ours:
            good = not entry["true"] or has_gained_votes(facts, entry) or not must_be_ready(facts, link[0], link[2])
        else:
            last = facts.reads[link[0], link[2]][-1][1]
            ends = [len(set().union(*(v for key, v in last.items() if key[1] == c))) for c in range(len(ours))]
            agree = (b[0] <= end and (a == b or not a[0] == b[0] == end) for a, b, end in zip(ours, theirs, ends))
            good = len(theirs) == len(ours) and all(agree)
        yield None if good else f"node {link[0]}, {moment(entry['at'])}: marks {theirs} for {ours}"
    agreed = {node for (node, *_), marks in replies.items() if not marks}
    for node in {link[0] for link, _ in exchanges(facts)}:
        yield None if node in agreed else f"node {node} has never agreed"


def originals_get_a_got(facts):
    got = {(e["node"], e["peer"], e["slot"], e["committee"]) for e in facts.of["got"]}
    for entry in facts.of["wired"]:
        node, slot = entry["node"], entry["slot"]
        if facts.running(f"node-{node}", at(slot) - 2, at(slot + 1)):
            yield None if (node, entry["peer"], slot, entry["committee"]) in got else f"node {node}, slot {slot}"


CLAUSES = [probes_are_acked, digests_are_as_documented, originals_get_a_got]
