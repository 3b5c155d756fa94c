"""For each clause, a violation to plant in a copy of the real record. A clause that does not notice fails the run.

A plant has its clause's name, and returns the entries to replace, as (old, new). None for either adds or removes one.
"""

from copy import deepcopy

import eth
from digests import REPLY
from workload import BATCHES, SINGLES
from world import APART, FLOODED, NODES, SLOT, at, held_keys, sample, signer_keys, signer_of

from .counting import served_on_this_disk
from .facts import Facts
from .signing import releases


def changed(entry, change):
    copy = deepcopy(entry)
    change(copy)
    return [(entry, copy)]


def post(facts, case, accepted):
    return next(p for p in facts.posted if p.entry["case"] == case and p.accepted == accepted and p.entry["status"])


def readings(facts, start=0.0, slot=1):
    """Node 0's. Slot 1 is before any fault."""
    return [entry for entry, _ in facts.reads[0, slot] if entry["sent"] >= at(slot, start)]


def without_a_vote(facts, entries, validators=None, slot=1, held_in=None):
    """Takes one vote that was there by one-third slot out of these readings, and leaves them validly signed."""
    validators = validators or set(signer_keys(2)[10:])
    final = (held_in or readings(facts, slot=slot)[-1])["reply"]["data"]
    victim = min(v for aggregate in final for v in facts.members(aggregate) & validators)

    def remove(entry):
        for aggregate in entry["reply"]["data"]:
            members = facts.members(aggregate) - {victim}
            aggregate["aggregation_bits"] = facts.chain.bits(slot, int(aggregate["committee_index"]), members)
            aggregate["signature"] = eth.sign(members, facts.chain.messages.vote(aggregate["data"]))

    return [pair for entry in entries for pair in changed(entry, remove)]


def signed_again(facts, kind, change):
    entry = next(e for e, signed, slot, _, _ in releases(facts) if e["kind"] == signed == kind and slot > 4)
    return [(None, changed(entry, change)[0][1])]


def released(facts, node, slot, time):
    single = facts.chain.single(0, signer_keys(node)[0], facts.chain.value(slot, 0))
    return [(None, {"kind": "released", "at": time, "node": node, "path": SINGLES, "body": [single]})]


def aggregates_verify(facts):
    def count_twice(entry):
        aggregate = entry["reply"]["data"][0]
        members = [*facts.members(aggregate), min(facts.members(aggregate))]
        aggregate["signature"] = eth.sign(members, facts.chain.messages.vote(aggregate["data"]))

    return changed(readings(facts)[-1], count_twice)


def only_valid_votes_count(facts):
    """Spoils a batch whose members were not sent again as singles, which would make counting them right."""
    again = {(p.key, v) for p in facts.posted if p.entry["case"] == "split" for v in p.members}
    batches = (p for p in facts.posted if p.entry["case"] == "batch" and p.accepted)
    batch = next(p for p in batches if not any((p.key, v) in again for v in p.members))
    return changed(batch.entry, lambda e: e["body"][0].update(batch_seal=eth.IDENTITY))


def invalid_is_refused(facts):
    return changed(post(facts, "a member did not seal", False).entry, lambda e: e.update(status=200, reply=None))


def served(facts, entry, validators):
    batch = facts.chain.batch(entry["committee"], validators, facts.chain.value(entry["slot"], 0))
    return [(None, {"kind": "aggregate event", "at": entry["at"], "reply": batch})]


def counts_a_push(case):
    def plant(facts):
        entry = next(entry for entry in facts.of["pushed"] if entry["case"] == case)
        return served(facts, entry, entry["validators"])

    return plant


strangers_merges_do_not_count = counts_a_push("guest's merge")
strangers_answers_do_not_count = counts_a_push("stranger's answer")
values_go_by_their_whole_root = counts_a_push("misnamed")
merges_keep_to_turn_and_shape = counts_a_push("against the rules")


def connecting_again_renews_no_quota(facts):
    entry = facts.of["merged"][0]
    return served(facts, entry, entry["merges"][-1])


def never_loses_a_vote(facts):
    return without_a_vote(facts, readings(facts)[-2:-1])


def a_restart_loses_no_served_vote(facts: Facts) -> list[tuple[dict, dict]]:
    """One vote is missing from one reading."""
    entry, before = next(served_on_this_disk(facts))
    return without_a_vote(facts, [entry], {v for _, v in before}, entry["slot"], entry)


def accepted_is_counted(facts):
    return changed(post(facts, "too late", False).entry, lambda e: e.update(status=200, reply=None))


def packed_forms_agree(facts):
    return changed(facts.answered("packed")[0], lambda entry: entry["reply"]["data"].pop())


def each_forward_adds_a_vote(facts):
    """A sum, and both of its halves."""
    entry = next(entry for entry in facts.of["heard"] if not entry["answer"] and len(facts.members(entry["item"])) > 2)
    item, members = entry["item"], sorted(facts.members(entry["item"]))
    duty = int(item["data"]["slot"]), int(item["committee_index"])
    halves = [item | {"aggregation_bits": facts.chain.bits(*duty, half)} for half in (members[:1], members[1:])]
    return [(None, entry | {"item": half}) for half in halves]


def pushed_merges_have_their_shape(facts):
    """A merger pushes its whole committee as one sum."""
    pushes = (entry for entry in facts.of["heard"] if not entry["answer"] and "batcher" not in entry["item"])
    entry = next(entry for entry in pushes if len(facts.members(entry["item"])) > 1)
    slot, committee = int(entry["item"]["data"]["slot"]), int(entry["item"]["committee_index"])
    everyone = facts.chain.bits(slot, committee, facts.chain.committees(slot)[committee])
    return changed(entry, lambda entry: entry["item"].update(aggregation_bits=everyone))


def answers_are_asked_for_and_not_repeated(facts):
    """An answer comes again, more often than any guest asks."""
    return [(None, next(entry for entry in facts.of["heard"] if entry["answer"]))] * 3


def forwards_within_votes(facts):
    return changed(facts.answered("metrics")[20], lambda entry: entry["reply"].update(forwards=5000))


def checks_stay_under_the_ceiling(facts):
    return changed(facts.answered("metrics")[20], lambda entry: entry["reply"].update(checked_signatures=10**6))


def repeats_cost_nothing(facts):
    return changed(facts.of["replay"][0], lambda entry: entry["counts"][0].update(checked_signatures=0))


def in_a_whole_slot(facts, find):
    """The first that `find(slot)` yields in a slot with no fault, in which every node was told and node 0 read in time.

    Slot 1 will not always do: after a late block, it may have no vote of some kind that came by one-third slot."""
    for slot in range(1, facts.slots):
        whole = facts.groups(slot, at(slot) - 2, at(slot + 1)) == [set(NODES)]
        told = all(facts.knows(node, slot, at(slot, 1 / 3)) for node in NODES)
        read = any(entry["sent"] < at(slot, 0.8) for entry in readings(facts, 2 / 3, slot))
        if whole and told and read and (found := next(find(slot), None)):
            return slot, found
    raise StopIteration


def timely_posts(facts, slot, case):
    posts = (p for p in facts.posted if p.slot == slot and p.entry["case"] == case and p.accepted)
    return (posted for posted in posts if posted.entry["at"] < at(slot, 1 / 3))


def delivered_by_two_thirds(facts):
    """The vote comes, but only after the deadline."""
    slot, timely = in_a_whole_slot(facts, lambda slot: timely_posts(facts, slot, "singles"))
    early = [entry for entry in readings(facts, slot=slot) if entry["sent"] < at(slot, 0.8)]
    return without_a_vote(facts, early, timely.members, slot)


def lost_before_any_node_served_it(facts):
    """A signer releases a vote in time, and no node ever counts it."""

    def sampled(slot):
        timely = (vote for entry, _, vote in facts.released_votes[slot] if entry["at"] <= at(slot, 1 / 3))
        return (vote for vote in timely if vote <= set(sample(0, slot)))

    slot, victim = in_a_whole_slot(facts, sampled)
    everywhere = [entry for node in NODES for entry, _ in facts.reads[node, slot]]
    return without_a_vote(facts, everywhere, victim, slot)


def lost_to_an_overlap_outside(facts):
    """A timely batch misses a vote, and one that overlaps it was given to a node that is not connected."""
    slot, batch = in_a_whole_slot(facts, lambda slot: timely_posts(facts, slot, "batch"))
    other = next(v for v in facts.chain.committees(slot)[batch.committee] if v not in batch.members)
    rival = facts.chain.batch(batch.committee, [max(batch.members), other], batch.item["data"])
    inside = batch.entry | {"case": "overlapping"}
    outside = inside | {"node": len(NODES), "body": [rival]}
    lacking = without_a_vote(facts, readings(facts, slot=slot), batch.members, slot)
    return [(batch.entry, inside), (None, outside), *lacking]


def late_votes_spread(facts):
    late = [p for p in facts.posted if p.slot == 1 and p.entry["case"] == "late" and p.entry["at"] < at(1, 0.75)]
    return without_a_vote(facts, readings(facts), set().union(*(posted.members for posted in late)))


def late_votes_leave_their_node(facts):
    times = {"sent": at(1, 0.5), "left": at(1, 0.5), "at": at(1, 0.6)}
    refused = next(p for p in facts.posted if p.entry["case"] == "too late" and p.slot == 1)
    return [(refused.entry, refused.entry | times | {"case": "late", "status": 200, "reply": None})]


def valid_is_accepted(facts):
    refusal = {"failures": [{"index": 0, "reason": "over_quota"}]}
    return changed(post(facts, "late", True).entry, lambda entry: entry.update(status=400, reply=refusal))


refused_after_the_end = accepted_is_counted


def final_after_the_end(facts):
    return without_a_vote(facts, readings(facts, 1)[:1])


def signers_vote(facts):
    return without_a_vote(facts, readings(facts), set(signer_keys(0)[10:]))


def votes_given_to_callers_count(facts):
    """Node 0 gives out a vote for the head that it did not count."""
    validator, held = signer_keys(0)[0], facts.reads[0, 1][-1][1]
    head = next(h for h in (0, 1) if validator not in held.get((1, facts.chain.committee_of(1, validator), h), ()))
    reply = {"data": [{"validator_index": str(validator), "signature": eth.IDENTITY}]}
    vote = {"kind": "vote", "node": 0, "sent": at(1, 0.3), "at": at(1, 0.31), "status": 200, "reply": reply}
    return [(None, vote | {"body": {"data": facts.chain.value(1, head)}})]


def every_node_was_read(facts):
    return [(entry, None) for entry in readings(facts, 2 / 3) if entry["sent"] <= at(1, 0.75)]


def one_value_a_slot(facts):
    return signed_again(facts, "vote", lambda entry: entry["body"]["data"].update(beacon_block_root="0x"))


def one_batcher_a_slot(facts):
    return signed_again(facts, "seal", lambda entry: entry["body"].update(batcher="-1"))


def one_membership_a_duty(facts):
    entry = next(entry for entry, kind, *_ in releases(facts) if kind == "membership")
    return [(None, changed(entry, lambda entry: entry["body"][0].update(aggregation_bits="0x03"))[0][1])]


def no_surrounding_vote(facts):
    return signed_again(facts, "vote", lambda entry: entry["body"]["data"]["source"].update(epoch="0"))


def same_bytes_again(facts):
    return signed_again(facts, "seal", lambda entry: entry["reply"]["data"][0].update(signature=eth.IDENTITY))


def record_survives_a_kill(facts):
    seal = next(entry for entry, kind, *_ in releases(facts) if kind == entry["kind"] == "seal")
    start = {
        "kind": "process",
        "at": seal["at"] + 1e-6,
        "name": f"node-{seal['node']}",
        "event": "start",
        "disk": "own",
    }
    refusal = {"data": [{"validator_index": seal["body"]["validators"][0], "reason": "barred"}]}
    return [(None, start), (None, seal | {"at": seal["at"] + 2e-6, "reply": refusal})]


def nothing_new_after_a_lost_disk(facts):
    name = signer_of(APART[0])
    start = [e for e in facts.of["process"] if e["name"] == name and e["event"] == "start"][-1]
    emptied = changed(start, lambda entry: entry.update(disk="empty"))
    return emptied + released(facts, APART[0], int(start["at"] // SLOT), start["at"] + 0.1)


def nothing_before_its_slot(facts):
    return released(facts, APART[0], 2, at(2) - 0.01)


def nothing_new_while_the_disk_fails(facts):
    failure = next(entry for entry in facts.of["process"] if entry["event"] == "disk fails")
    slot = next(slot for slot in range(facts.slots) if facts.chain.head_time(slot) > failure["at"] + 0.1)
    return released(facts, int(failure["name"].split("-")[1]), slot, facts.chain.head_time(slot) + 0.01)


def signers_batch(facts):
    return [(entry, None) for entry in facts.of["released"] if entry["path"] == BATCHES]


def warnings_name_shared_keys(facts):
    return changed(facts.of["warned"][0], lambda entry: entry["validators"].append(str(signer_keys(APART[0])[0])))


def shared_keys_are_batched_apart(facts):
    """Every batch takes in all its signer's keys."""

    def mix(entry):
        for item in entry["body"]:
            duty = int(item["data"]["slot"]), int(item["committee_index"])
            item["aggregation_bits"] = facts.chain.bits(*duty, held_keys(entry["node"], True))

    return [pair for entry in facts.of["released"] if entry["path"] == BATCHES for pair in changed(entry, mix)]


def nobody_honest_is_banned(facts):
    return changed(facts.answered("metrics")[0], lambda entry: entry["reply"].update(bans=1))


def evidence_is_true(facts):
    entry = next(entry for entry in facts.answered("evidence") if entry["reply"]["data"])
    return changed(entry, lambda entry: entry["reply"]["data"][0]["validators"].append("0"))


def committees_and_homes_agree(facts):
    return changed(facts.answered("committees")[0], lambda entry: entry["reply"]["data"][0]["validators"].reverse())


def refusals_say_what_to_resend(facts):
    return changed(post(facts, "spans homes", False).entry, lambda entry: entry["reply"]["failures"][0]["resend"].pop())


def bad_requests_get_an_error(facts):
    return changed(facts.of["bad request"][0], lambda entry: entry.update(status=200))


def ends_only_when_told(facts):
    return changed(facts.of["process"][-1], lambda entry: entry.update(code=101))


def probes_are_acked(facts):
    return [(entry, None) for entry in facts.of["ack"] if entry["slot"] == 1]


def digests_are_as_documented(facts):
    return [(e, e | {"marks": [[count, mark ^ 1] for count, mark in e["marks"]]}) for e in facts.of["marks"]]


def agrees_with_anything(facts):
    return [(entry, entry | {"marks": []}) for entry in facts.of["marks"]]


def never_says_that_it_agrees(facts):
    return [(entry, None) for entry in facts.of["marks"] if not entry["marks"]]


def gives_its_marks_where_it_agrees(facts):
    ours = {(e["node"], e["slot"], e["salt"] | REPLY): e["marks"] for e in facts.of["digest"]}
    return [(e, e | {"marks": ours[e["node"], e["slot"], e["salt"]]}) for e in facts.of["marks"] if not e["marks"]][::2]


def originals_get_a_got(facts):
    return [(entry, None) for entry in facts.of["got"]]


def a_flood_costs_a_fixed_share(facts):
    return changed(facts.of["usage"][2], lambda entry: entry["nodes"][str(FLOODED[0])].update(mb=1000))


def the_flood_was_beyond_the_share(facts):
    return [(entry, None) for entry in facts.of["over share"]]


# Further violations that a clause must notice too.
MORE = {
    "delivered_by_two_thirds": [lost_before_any_node_served_it, lost_to_an_overlap_outside],
    "digests_are_as_documented": [agrees_with_anything, never_says_that_it_agrees, gives_its_marks_where_it_agrees],
}
