"""Promise 3."""

from collections import defaultdict
from itertools import pairwise, permutations

from world import APART, COMMITTEES, EMBEDDED, NODES, ROSTER, at, held_keys, is_client, signer_of, witnesses

from .facts import IN_FLIGHT, Undecided, moment, overlaps, some


def arrived_by(posted, deadline):
    """Arrival counts, not the end of the node's queue."""
    left = posted.entry.get("left", deadline)
    in_time = posted.entry["at"] <= deadline or left <= deadline - IN_FLIGHT
    return posted.valid and in_time and (posted.accepted or posted.reason == "overlap")


def equivocators(posts):
    heads = defaultdict(set)
    for posted in (posted for posted in posts if posted.valid):
        for validator in posted.members:
            heads[validator].add(posted.head)
    return {validator for validator in heads if len(heads[validator]) > 1}


def inseparable(facts, slot, group, deadline, posts):
    """Pairs of partly overlapping batches that nobody in the group can split, each in both orders.

    Our client is their signer, and splits a batch for the node that it gave it to. So a pair is separable if that node
    is in the group, for either batch, and has run since, or if both nodes are. It is also if by the deadline a node of
    the group was given or served any other part of the two than one whole batch."""

    def is_inside(posted):
        return posted.node in group and facts.life(f"node-{posted.node}", posted.entry["sent"], deadline)

    pieces = [(p.key, p.members) for p in posts if is_inside(p) and arrived_by(p, deadline)]
    for node in group:
        lasting = (read for read in facts.reads[node, slot] if facts.life(f"node-{node}", read[0]["sent"], deadline))
        pieces += [pair for entry, held in lasting if entry["at"] <= deadline for pair in held.items()]
    for a, b in permutations([posted for posted in posts if posted.entry["case"] == "overlapping"], 2):
        apart = not is_inside(a) and not is_inside(b) and not {a.node, b.node} <= group
        if a.key == b.key and a.members & b.members and apart:
            parts = {members & (a.members | b.members) for key, members in pieces if key == a.key}
            if parts <= {frozenset(), a.members, b.members}:
                yield a, b


def kept_out(pairs, held):
    """The votes that a node cannot add: the rest of one inseparable batch, where it holds just the other."""
    holding = ((a, b) for a, b in pairs if held.get(a.key, set()) & (a.members | b.members) == a.members)
    return {(b.key, validator) for a, b in holding for validator in b.members - a.members}


def outlives_its_faults(facts, entry, deadline, due):
    """Whether a released vote is still at its node: in the life that took it, or in a signer that kept its record."""
    node, signer, since = f"node-{entry['node']}", signer_of(entry["node"]), entry.get("sent", entry["at"] - IN_FLIGHT)
    if entry["kind"] == "vote" and facts.life(node, since, deadline):
        return True
    kept = all(life.disk == "own" for life in facts.lives[signer] if since < life.start <= deadline)
    failing = overlaps(facts.spans(signer, "disk may fail", "disk works"), since, due)
    return kept and not failing and facts.running(signer, deadline, due)


def owed_votes(facts, slot, group, deadline, due, posts):
    """What had reached the group by the deadline: what its signers released, what we gave its nodes by HTTP or on a
    link, and what they already served."""
    owed = defaultdict(set)
    for entry, key, validators in facts.released_votes[slot]:
        if entry["node"] in group and entry["at"] <= deadline and outlives_its_faults(facts, entry, deadline, due):
            owed[key] |= validators - set(witnesses(entry["node"]))
    for entry in (entry for entry in facts.of["wired"] if entry["slot"] == slot and entry["node"] in group):
        if entry["at"] <= deadline - IN_FLIGHT and facts.life(
            f"node-{entry['node']}", entry["at"] - IN_FLIGHT, deadline
        ):
            owed[slot, entry["committee"], 0] |= set(entry["validators"])
    for node in group:
        for entry, held in facts.reads[node, slot]:
            if entry["at"] <= deadline and facts.life(f"node-{node}", entry["sent"], deadline):
                for key, members in held.items():
                    owed[key] |= members
    for posted in posts:
        in_this_life = facts.life(f"node-{posted.node}", posted.entry["sent"], deadline)
        if posted.node in group and in_this_life and arrived_by(posted, deadline):
            owed[posted.key] |= posted.members
    hostile = [entry["merges"] for entry in facts.of["merged"] if entry["slot"] == slot]
    excused = equivocators(posts) | {v for merges in hostile for merge in merges for v in merge}
    return {key: members - excused for key, members in owed.items()}


def perhaps_unmergeable(facts, group, posts, node, time):
    """Votes that the promise's excuse for overlaps may cover: a batch and a member's single both entered elsewhere.

    If at `time` some nodes hold that member with the batch and others without, the two sums cut across each other.
    Those without may be unable to add the batch, and those with it the others' votes that entered outside the group.
    Whether some node could split either sum does not show from outside, so such a lack is undecided, never held.
    """
    inside = {v for posted in posts if posted.node in group and posted.valid for v in posted.members}
    inside |= {v for member in group & set(EMBEDDED) for v in held_keys(member, facts.shared)}
    nested = [posted for posted in posts if posted.entry["case"] == "nested" and not posted.members & inside]
    excused = defaultdict(set)
    for batch, single in ((a, b) for a in nested for b in nested if b.members < a.members):
        firsts = {n: next((h for e, h in facts.reads[n, batch.slot] if e["sent"] >= time), {}) for n in group}
        totals = {n: held.get(batch.key, set()) for n, held in firsts.items()}
        without = [n for n in group if totals[n] & batch.members == single.members]
        if node in without:
            excused[batch.key] |= batch.members
        elif batch.members <= totals[node]:
            excused[batch.key] |= set().union(*(totals[n] for n in without)) - inside
    return excused


def deliveries(facts, reach, due):
    """Yields a verdict for each node and duty."""
    by_slot = defaultdict(list)
    for posted in facts.posted:
        by_slot[posted.slot].append(posted)
    for slot in range(facts.slots):
        for group in facts.groups(slot, at(slot, 1 / 3), at(slot, due)):
            owed = owed_votes(facts, slot, group, at(slot, reach), at(slot, due), by_slot[slot])
            pairs = list(inseparable(facts, slot, group, at(slot, reach), by_slot[slot]))
            for node in sorted(group):
                name = f"node-{node}"
                if not facts.life(name, at(slot) - 2, at(slot, due)) or not facts.knows(node, slot, at(slot, 1 / 3)):
                    continue
                reads = [(e, held) for e, held in facts.reads[node, slot] if facts.life(name, at(slot), e["sent"])]
                early = [held for entry, held in reads if entry["at"] <= at(slot, due)][-1:]
                entry, late = next(((e, held) for e, held in reads if e["sent"] >= at(slot, due)), (None, None))
                for committee in range(COMMITTEES):

                    def lacking(held, owed=owed, committee=committee, pairs=pairs):
                        absent = {(k, v) for k in owed if k[1] == committee for v in owed[k] - held.get(k, set())}
                        return absent - kept_out(pairs, held)

                    where = f"node {node}, slot {slot}, committee {committee}, connected to {sorted(group)}"
                    if early and not lacking(early[0]):
                        yield None
                    elif entry and (missing := lacking(late)):
                        stuck = perhaps_unmergeable(facts, group, by_slot[slot], node, at(slot, due))
                        verdict = Undecided if all(v in stuck[key] for key, v in missing) else str
                        what = f"lacks {some({v for _, v in missing})} at {moment(entry['sent'])}"
                        yield verdict(f"{where}, {what}, and {len(lacking(reads[-1][1]))} at the end")
                    elif entry and due == 1:
                        yield None  # nothing changes after the end, so a later reading proves it
                    else:
                        yield Undecided(f"{where}: no reading before the deadline shows all, and none after it a lack")


def delivered_by_two_thirds(facts):
    return deliveries(facts, 1 / 3, 2 / 3)


def late_votes_spread(facts):
    """What comes by three-quarters slot is everywhere by its end."""
    return deliveries(facts, 3 / 4, 1)


def late_votes_leave_their_node(facts):
    """The least that "spread" can mean: what came by three-quarters slot is at one other connected node by the end."""
    groups = [facts.groups(slot, at(slot, 1 / 3), at(slot + 1)) for slot in range(facts.slots)]
    for posted in facts.posted:
        if posted.entry["case"] == "late" and arrived_by(posted, at(posted.slot, 3 / 4)):
            others = [n for group in groups[posted.slot] if posted.node in group for n in group - {posted.node}]
            finals = [facts.reads[n, posted.slot][-1:] for n in others]
            finals = [held for last in finals for entry, held in last if entry["sent"] >= at(posted.slot + 1)]
            if finals:
                spread = any(posted.members <= held.get(posted.key, set()) for held in finals)
                yield None if spread else f"{posted}; none of {others} got it"


def counted_under_another_value(facts, posted):
    """Promise 2 lets a node accept only unseen votes, and the API calls this refusal `nothing_new`."""
    later = (held for entry, held in facts.reads[posted.node, posted.slot] if entry["sent"] >= posted.entry["at"])
    other = posted.slot, posted.committee, 1 - posted.head
    return posted.reason == "nothing_new" and posted.members <= next(later, facts.counted).get(other, set())


def valid_is_accepted(facts):
    for posted in facts.posted:
        entry = posted.entry
        in_slot = facts.knows(posted.node, posted.slot, entry["sent"]) and entry["at"] < at(posted.slot + 1)
        settled = facts.life(f"node-{posted.node}", at(posted.slot) - 2, entry["at"] + 0.1)
        settled = settled and facts.clock_right(f"node-{posted.node}", at(posted.slot), entry["at"])
        if posted.valid and in_slot and settled:
            good = posted.accepted or posted.reason == "overlap" or counted_under_another_value(facts, posted)
            yield None if good else str(posted)


def refused_after_the_end(facts):
    for posted in facts.posted:
        over = posted.entry["sent"] >= at(posted.slot + 1)
        over = over and facts.clock_right(f"node-{posted.node}", posted.entry["sent"], posted.entry["at"])
        if posted.valid and over and posted.entry["status"]:
            counted = is_client(min(posted.members)) and posted.members & facts.counted.get(posted.key, set())
            fresh = posted.entry["case"] != "split"
            yield None if posted.reason == "slot_over" and not (counted and fresh) else str(posted)


def final_after_the_end(facts):
    """And kept: the last readings are of slots up to 63 back."""
    reads = defaultdict(list)
    for entry in facts.of["read"]:
        over = entry["sent"] >= at(entry["slot"] + 1)
        if entry["status"] and over and facts.clock_right(f"node-{entry['node']}", entry["sent"], entry["at"]):
            reads[entry["node"], entry["slot"]].append(entry)
    for (node, slot), entries in reads.items():
        for a, b in pairwise(entries):
            if a["status"] == 200 and facts.life(f"node-{node}", a["sent"], b["at"]):
                yield None if a["reply"] == b["reply"] else f"node {node}: slot {slot} changed by {moment(b['at'])}"


def first_that_it_hears_of(facts, node, slot):
    """A signer may sit that slot out. It is slot 0, or follows a start in a slot that a slow clock made it refuse."""
    life = facts.life(f"node-{node}", at(slot), at(slot))
    refusals = (e for e in facts.of["feed"] if e["node"] == node and e["status"] == 400 and "slot" in e["body"])
    steps = (e for e in facts.of["process"] if e["name"] == f"node-{node}" and e["event"] == "clock wrong")
    slow = [span for step, span in zip(steps, facts.wrong_clocks[f"node-{node}"]) if step["ahead"] < 0]
    refused = (facts.life_of(entry) is life and overlaps(slow, entry["sent"], entry["at"]) for entry in refusals)
    return slot == 0 or (life.start > at(slot - 1) and any(refused))


def signers_vote(facts):
    """A signer that started before a slot, and not in the last 500 ms, votes in it. Else delivery could be empty."""
    for slot in range(facts.slots):
        for node in ROSTER:
            signer, span = signer_of(node), (at(slot) - (2 if node in APART else 0.7), at(slot, 0.7))
            broken = overlaps(facts.spans(signer, "disk may fail", "disk works"), at(slot - 1), span[1])
            broken = broken or facts.clock_had_shown(signer, span[0])
            if facts.running(signer, *span) and facts.running(f"node-{node}", *span) and not broken:
                held = [held for entry, held in facts.reads[node, slot] if entry["sent"] < span[1]][-1:]
                keys = set(held_keys(node, facts.shared)) - set(witnesses(node))
                absent = keys.difference(*(members for last in held for members in last.values()))
                if absent >= keys - facts.shared and first_that_it_hears_of(facts, node, slot):
                    continue
                yield f"node {node} lacks its own {some(absent)} at two-thirds of slot {slot}" if absent else None


def readers_for(facts, node, slot):
    """The node itself. But one that started in the slot may refuse to serve it, and then all that are connected to it."""
    answers = any(entry["sent"] >= at(slot, 2 / 3) for entry, _ in facts.reads[node, slot])
    if answers or facts.life(f"node-{node}", at(slot), at(slot, 2 / 3)):
        return [node]
    group = next((group for group in facts.groups(slot, at(slot, 1 / 3), at(slot, 2 / 3)) if node in group), set())
    return [other for other in sorted(group) if facts.life(f"node-{other}", at(slot) - 2, at(slot, 0.7))]


def votes_given_to_callers_count(facts):
    """The promise says of any vote that a node's signer releases that it has reached the node."""
    for slot in range(facts.slots):
        for entry, key, [validator] in (vote for vote in facts.released_votes[slot] if vote[0]["kind"] == "vote"):
            node, name = entry["node"], f"node-{entry['node']}"
            timely = validator in witnesses(node) and entry["at"] <= at(slot, 1 / 3)
            timely = timely and facts.clock_right(name, at(slot), entry["at"])
            if (
                timely
                and facts.running(name, entry["sent"], at(slot, 0.7))
                and facts.knows(node, slot, at(slot, 1 / 3))
            ):
                for reader in readers_for(facts, node, slot):
                    held = next((held for e, held in facts.reads[reader, slot] if e["sent"] >= at(slot, 2 / 3)), {})
                    good = validator in held.get(key, set())
                    yield None if good else f"node {node} gave a vote of {validator} for {key}, and {reader} lacks it"


def every_node_was_read(facts):
    """A missing record must fail the run."""
    yield None if facts.entries[-1]["kind"] == "end" else "the record is cut short"
    for slot in range(facts.slots):
        for node in NODES:
            if facts.running(f"node-{node}", at(slot) - 2, at(slot, 1.3)):
                times = [entry["sent"] for entry, _ in facts.reads[node, slot]]
                spans = [(0, 1 / 3), (2 / 3, 0.75), (1, 1.1)]
                good = all(any(at(slot, a) <= time <= at(slot, b) for time in times) for a, b in spans)
                good = good and facts.knows(node, slot, at(slot, 1 / 3))
                yield None if good else f"node {node} was not told or read in time in slot {slot}"


CLAUSES = [
    delivered_by_two_thirds,
    late_votes_spread,
    late_votes_leave_their_node,
    valid_is_accepted,
    refused_after_the_end,
    final_after_the_end,
    signers_vote,
    votes_given_to_callers_count,
    every_node_was_read,
]
