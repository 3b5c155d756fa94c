"""Promise 1. Like every clause, each function yields one result for each case: None, or what was wrong."""

from collections import defaultdict
from itertools import pairwise

import eth
from world import APART, BUILDER, COMMITTEES, OPERATOR, is_client

from .facts import moment, some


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
    for key, counted in facts.counted.items():
        wrong = {v for v in counted - sent[key] if is_client(v) or OPERATOR[v] in APART}
        yield f"{key} counts {some(wrong)}, who were in no valid single or batch" if wrong else None


def invalid_is_refused(facts):
    """A 200 for a forgery is right only if its votes are counted anyway, as they then cost no check."""
    for posted in facts.posted:
        if not posted.valid and posted.entry["status"]:
            wrong = posted.accepted and not posted.members <= facts.counted.get(posted.key, set())
            yield str(posted) if wrong else None


def strangers_merges_do_not_count(facts):
    for entry in facts.of["pushed"]:
        counted = facts.counted.get((entry["slot"], entry["committee"], 0), set()) & set(entry["validators"])
        yield f"a guest's merge of {some(counted)} was counted in slot {entry['slot']}" if counted else None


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
        if reads := facts.reads[entry["node"], slot]:
            final = reads[-1][1] if entry["kind"] == "packed" else {key: reads[-1][1].get(key) for key in unpacked}
            good = good and unpacked == final and sizes == sorted(sizes, reverse=True)
            yield None if good else f"node {entry['node']}: {entry['path']} differs from its aggregates"


CLAUSES = [
    aggregates_verify,
    only_valid_votes_count,
    invalid_is_refused,
    strangers_merges_do_not_count,
    never_loses_a_vote,
    accepted_is_counted,
    packed_forms_agree,
]
