"""Promise 1. Like every clause, each function yields one result for each case: None, or what was wrong."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

import eth
from world import APART, BUILDER, COMMITTEES, OPERATOR, at, is_client

from .facts import Facts, Undecided, moment, overlaps, some

MERGES_A_LINK = 48


def aggregates_verify(facts):
    distinct = {(a["aggregation_bits"], a["signature"], str(a["data"])): (n, t, a) for n, t, a in facts.served}
    for number, (node, time, aggregate) in enumerate(distinct.values()):
        good = facts.genuine(aggregate) and facts.head(aggregate["data"]) is not None
        if good and number % 50 == 0:
            message = facts.chain.messages.vote(aggregate["data"])
            good = eth.verify_by_pairing(facts.members(aggregate), message, aggregate["signature"])
        yield None if good else f"node {node} at {moment(time)} served {aggregate}"


def only_valid_votes_count(facts):
    sent = defaultdict(set)
    for posted in facts.posted:
        if posted.valid:
            sent[posted.key] |= posted.members
    for entry in facts.of["wired"]:
        sent[entry["slot"], entry["committee"], 0] |= set(entry["validators"])
    for key, counted in facts.counted.items():
        wrong = {v for v in counted - sent[key] if is_client(v) or OPERATOR[v] in APART}
        yield f"{key} counts {some(wrong)}, who were in no valid single or batch" if wrong else None


def invalid_is_refused(facts):
    """A 200 for a forgery is right only if its votes are counted anyway, as they then cost no check."""
    for posted in facts.posted:
        if not posted.valid and posted.entry["status"]:
            wrong = posted.accepted and not posted.members <= facts.counted.get(posted.key, set())
            yield str(posted) if wrong else None


def never_counted(facts, case):
    for entry in (entry for entry in facts.of["pushed"] if entry["case"] == case):
        counted = facts.counted.get((entry["slot"], entry["committee"], 0), set()) & set(entry["validators"])
        yield f"node {entry['node']}, slot {entry['slot']}: {some(counted)} were counted" if counted else None


def strangers_merges_do_not_count(facts):
    return never_counted(facts, "guest's merge")


def strangers_answers_do_not_count(facts):
    """Not even if the node asked for one of the seats."""
    return never_counted(facts, "stranger's answer")


def values_go_by_their_whole_root(facts):
    return never_counted(facts, "misnamed")


def merges_keep_to_turn_and_shape(facts):
    """From a roster node: for a committee that it does not merge, across subtrees, and as an answer to nothing."""
    return never_counted(facts, "against the rules")


def connecting_again_renews_no_quota(facts):
    """The quota is tried only if the first connection used it up."""
    for entry in facts.of["merged"]:
        counted = facts.counted.get((entry["slot"], entry["committee"], 0), set())
        taken = sum(not counted.isdisjoint(merge) for merge in entry["merges"])
        where = f"node {entry['node']}, slot {entry['slot']}: {taken} of {len(entry['merges'])} merges from one peer"
        yield where if taken > MERGES_A_LINK else None if taken == MERGES_A_LINK else Undecided(where)


def never_loses_a_vote(facts):
    for (node, _), reads in facts.reads.items():
        for (a, before), (b, after) in pairwise(reads):
            if a["at"] <= b["sent"] and facts.life(f"node-{node}", a["sent"], b["at"]):
                lost = [key for key in before if not before[key] <= after.get(key, set())]
                yield f"node {node} lost votes of {lost} by {moment(b['at'])}" if lost else None
    last = {}
    for entry in facts.of["aggregate event"]:
        [(key, members)] = facts.held([entry["reply"]]).items()
        if key in last and facts.life(f"node-{BUILDER}", last[key][0] - 0.1, entry["at"]):
            yield None if last[key][1] <= members else f"the builder's event at {moment(entry['at'])} shrank {key}"
        last[key] = entry["at"], members


def served_on_this_disk(facts: Facts) -> Iterator[tuple[dict, set]]:
    """Each reading after a restart, with the votes of its slot that earlier lives on the same disk had served."""
    for (node, _), reads in list(facts.reads.items()):
        lives = facts.lives[f"node-{node}"]
        for entry, _ in reads:
            if (life := facts.life_of(entry)) and life.disk == "own":
                since = max(it.start for it in lives if it.disk != "own" and it.start < life.start)
                failing = facts.spans(f"node-{node}", "disk may fail", "disk works")
                earlier = ((e, held) for e, held in reads if since <= e["sent"] and e["at"] <= life.start)
                saved = (held for e, held in earlier if not overlaps(failing, e["sent"], e["at"]))
                if before := {(key, v) for held in saved for key in held for v in held[key]}:
                    yield entry, before


def a_restart_loses_no_served_vote(facts: Facts) -> Iterator[str | None]:
    """Of running and ended slots. That a node does answer is demanded by `ended_slots_are_kept_across_a_restart`."""
    for entry, before in served_on_this_disk(facts):
        held = facts.held(entry["reply"]["data"])
        lost = {v for key, v in before if v not in held.get(key, ())}
        where = f"node {entry['node']}, {moment(entry['at'])}"
        yield f"{where}: slot {entry['slot']} lacks {some(lost)} that an earlier life served" if lost else None


def accepted_is_counted(facts):
    for posted in facts.posted:
        if posted.accepted:
            later = ((e, held) for e, held in facts.reads[posted.node, posted.slot] if e["sent"] >= posted.entry["at"])
            read, held = next(later, (None, None))
            if read and facts.life(f"node-{posted.node}", posted.entry["sent"], read["at"]):
                good = posted.members <= held.get(posted.key, set())
                yield None if good else f"{posted}, yet not served at {moment(read['at'])}"


def packed_forms_agree(facts):
    for entry in facts.answered("packed") + facts.answered("one aggregate"):
        slot, data, unpacked = entry["slot"], entry["reply"]["data"], {}
        good, sizes = True, []
        for attestation in data if entry["kind"] == "packed" else [data]:
            chosen = int.from_bytes(eth.from_hex(attestation["committee_bits"]), "little")
            (mask, size), voters = eth.parse_bitlist(attestation["aggregation_bits"]), set()
            for committee in (c for c in range(COMMITTEES) if chosen >> c & 1):
                seats = facts.chain.committees(slot)[committee]
                members = {v for place, v in enumerate(seats) if mask >> place & 1}
                unpacked[slot, committee, facts.head(attestation["data"])] = members
                mask, size, voters = mask >> len(seats), size - len(seats), voters | members
            signature = eth.sign(voters, facts.chain.messages.vote(attestation["data"]))
            good, sizes = good and size == 0 and attestation["signature"] == signature, [*sizes, len(voters)]
        life = facts.life_of(entry)
        if reads := [read for read in facts.reads[entry["node"], slot] if life and facts.life_of(read[0]) is life]:
            final = reads[-1][1] if entry["kind"] == "packed" else {key: reads[-1][1].get(key) for key in unpacked}
            agrees = unpacked == final
            if entry["sent"] + facts.clock_ahead(f"node-{entry['node']}", entry["sent"]) < at(slot + 1):
                # The slot is still running there, so the reply lies between the readings before and after it.
                before = next((held for read, held in reversed(reads) if read["at"] <= entry["sent"]), {})
                after = next((held for read, held in reads if read["sent"] >= entry["at"]), final)
                keys = {*unpacked, *final}
                agrees = all(before.get(k, set()) <= unpacked.get(k, set()) <= (after.get(k) or set()) for k in keys)
            good = good and agrees and sizes == sorted(sizes, reverse=True)
            yield None if good else f"node {entry['node']}: {entry['path']} differs from its aggregates"


CLAUSES = [
    aggregates_verify,
    only_valid_votes_count,
    invalid_is_refused,
    strangers_merges_do_not_count,
    strangers_answers_do_not_count,
    values_go_by_their_whole_root,
    merges_keep_to_turn_and_shape,
    connecting_again_renews_no_quota,
    never_loses_a_vote,
    a_restart_loses_no_served_vote,
    accepted_is_counted,
    packed_forms_agree,
]
