"""Promise 4, from what signers answered, what those that run apart sent, and what the network counted."""

from collections import defaultdict
from itertools import combinations

import eth
from workload import MEMBERSHIPS, SINGLES
from world import APART, SLOT, at, is_client, signer_of

from .facts import moment


def releases(facts):
    """Yields (entry, kind, slot, validators, what was signed) for every signature that left a signer."""
    for entry in facts.answered("vote") + facts.answered("seal"):
        body = entry["body"]
        if validators := [int(one["validator_index"]) for one in entry["reply"]["data"] if "signature" in one]:
            if entry["kind"] == "vote":
                yield entry, "vote", int(body["data"]["slot"]), validators, body["data"]
            else:
                yield entry, "seal", int(body["slot"]), validators, body["batcher"]
    for entry in facts.of["released"]:
        for item in entry["body"]:
            slot, members = int(item.get("data", item)["slot"]), facts.members(item)
            if entry["path"] != MEMBERSHIPS:
                yield entry, "vote", slot, members, item["data"]
            if entry["path"] != SINGLES:
                yield entry, "seal", slot, members, item["batcher"]
                yield entry, "membership", slot, [int(item["batcher"])], item["aggregation_bits"]


def signed_once(facts, wanted):
    """A key that is in two signers is judged for each. The tap shows all that they release."""
    signed = defaultdict(dict)
    for entry, kind, slot, validators, what in releases(facts):
        for validator in validators if kind == wanted else []:
            signer = entry["node"] if validator in facts.shared else None
            signed[validator, slot, signer].setdefault(str(what), moment(entry["at"]))
    for (slot, _, head), counted in facts.counted.items() if wanted == "vote" else []:
        text = str(facts.chain.value(slot, head))
        for validator in (v for v in counted if not is_client(v) and v not in facts.shared):
            signed[validator, slot, None].setdefault(text, "counted")
    for (validator, slot, _), things in signed.items():
        yield None if len(things) == 1 else f"validator {validator}, slot {slot}: {things}"


def one_value_a_slot(facts):
    return signed_once(facts, "vote")


def one_batcher_a_slot(facts):
    return signed_once(facts, "seal")


def one_membership_a_duty(facts):
    return signed_once(facts, "membership")


def no_surrounding_vote(facts):
    spans = defaultdict(set)
    for _, kind, _, validators, data in releases(facts):
        for validator in validators if kind == "vote" else []:
            spans[validator].add((int(data["source"]["epoch"]), int(data["target"]["epoch"])))
    for (slot, _, _), counted in facts.counted.items():
        for validator in counted & spans.keys():
            spans[validator].add((max(slot - 1, 0), slot))
    for validator, votes in spans.items():
        pairs = [(a, b) for a, b in combinations(sorted(votes), 2) if a[0] < b[0] and b[1] < a[1]]
        yield f"validator {validator}: (source, target) {pairs[0][0]} surrounds {pairs[0][1]}" if pairs else None


def same_bytes_again(facts):
    """Only one signature is right, so right ones are the same."""
    signed = facts.chain.messages
    for entry in facts.answered("vote") + facts.answered("seal"):
        body = entry["body"]
        for one in (one for one in entry["reply"]["data"] if "signature" in one):
            duty = [int(body.get(field, 0)) for field in ("slot", "committee_index", "batcher")]
            message = signed.vote(body["data"]) if entry["kind"] == "vote" else signed.seal(*duty)
            good = one["signature"] == eth.sign([int(one["validator_index"])], message)
            yield None if good else f"node {entry['node']} gave a false signature for {body}"


def record_survives_a_kill(facts):
    """A signer that kept its disk gives again, in the same slot or the next, what it had released."""
    given = {}
    for entry in sorted(facts.answered("vote") + facts.answered("seal"), key=lambda entry: entry["at"]):
        lives = facts.lives[f"node-{entry['node']}"]
        for one in entry["reply"]["data"]:
            key = one["validator_index"], str(entry["body"])
            if "signature" in one and key not in given:
                given[key] = entry
            elif key in given:
                since = [life.disk for life in lives if given[key]["sent"] < life.start < entry["at"]]
                starting = one.get("reason") in ("unknown_validator", "not_yet")
                if set(since) == {"own"} and not starting:
                    yield None if "signature" in one else f"at {moment(entry['at'])}, {entry['body']}: {one}"


def nothing_new_after_a_lost_disk(facts):
    """With an empty disk all is new: no vote for the slot of the start, and no seal for the one after."""
    for entry, kind, slot, validators, _ in releases(facts):
        life = facts.life(signer_of(entry["node"]), entry.get("sent", entry["at"] - 0.02), entry["at"])
        if life and life.disk == "empty" and life.start > 0:
            barred = slot <= life.start // SLOT + (kind != "vote")
            yield f"{kind} of {min(validators)} for slot {slot}; started at {moment(life.start)}" if barred else None


def nothing_before_its_slot(facts):
    for entry, kind, slot, validators, _ in releases(facts):
        early = entry["at"] < at(slot - (kind != "vote"))
        yield f"{kind} of {min(validators)} for slot {slot} at {moment(entry['at'])}" if early else None


def nothing_new_while_the_disk_fails(facts):
    """While no write or no sync succeeds, no vote leaves for a block that came after the failure began."""
    for node in APART:
        votes = [(e["at"], slot) for e, kind, slot, _, _ in releases(facts) if e["node"] == node and kind == "vote"]
        for start, end in facts.spans(signer_of(node), "disk fails", "disk may work"):
            for slot in (slot for slot in range(facts.slots) if start + 0.1 < facts.chain.head_time(slot) < end):
                released = any(time < end and voted == slot for time, voted in votes)
                yield f"signer {node} released votes for slot {slot} without its disk" if released else None


CLAUSES = [
    one_value_a_slot,
    one_batcher_a_slot,
    one_membership_a_duty,
    no_surrounding_vote,
    same_bytes_again,
    record_survives_a_kill,
    nothing_new_after_a_lost_disk,
    nothing_before_its_slot,
    nothing_new_while_the_disk_fails,
]
