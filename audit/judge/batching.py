"""How the signers that run apart group their keys, from the operator's guide and SECURITY.md."""

from collections import defaultdict

from workload import BATCHES
from world import APART, at, is_client, signer_keys, signer_of

from .facts import moment, overlaps, some


def batches(facts):
    for entry in facts.of["released"]:
        for item in entry["body"] if entry["path"] == BATCHES else []:
            yield entry, int(item["data"]["slot"]), facts.members(item)


def signers_batch(facts):
    """From the second slot after its start, a signer whose keys are its own sends one batch for each committee."""
    sent = defaultdict(set)
    for entry, slot, members in batches(facts):
        sent[entry["node"], slot].add(members)
    for node in APART:
        signer = signer_of(node)
        voted_at_once = any(entry["node"] == node for entry, _, _ in facts.released_votes[0])
        for slot in range(1 if voted_at_once else 2, facts.slots):
            span = at(slot - 1) - 2, at(slot, 0.7)
            broken = overlaps(facts.spans(signer, "disk may fail", "disk works"), *span)
            broken = broken or facts.clock_had_shown(signer, span[0])
            if facts.running(signer, *span) and facts.running(f"node-{node}", *span) and not broken:
                for committee in facts.chain.committees(slot):
                    if len(keys := frozenset(committee) & set(signer_keys(node))) > 1:
                        yield None if keys in sent[node, slot] else f"{signer}, slot {slot}: no batch of {some(keys)}"


def in_rival_batches(facts, validator, time):
    """The client's overlapping batches are rivals too: two memberships of one duty, each sealed by this validator."""
    memberships = defaultdict(set)
    for posted in facts.posted:
        if "batcher" in posted.item and posted.valid and validator in posted.members and posted.entry["sent"] < time:
            memberships[posted.slot].add(posted.members)
    return any(len(different) > 1 for different in memberships.values())


def warnings_name_shared_keys(facts):
    for entry in facts.of["warned"]:
        unshared = {int(v) for v in entry["validators"]} - facts.shared
        wrong = {v for v in unshared if not (is_client(v) and in_rival_batches(facts, v, entry["at"]))}
        yield f"node {entry['node']} at {moment(entry['at'])} called {some(wrong)} shared" if wrong else None


def shared_keys_are_batched_apart(facts):
    """Once warned of a key, a signer seals it into no batch with keys that it alone holds, until it restarts."""
    for entry, slot, members in batches(facts):
        warnings = [w for w in facts.of["warned"] if w["node"] == entry["node"] and w["at"] < at(slot - 1) - 0.1]
        known = [w for w in warnings if facts.life(signer_of(w["node"]), w["at"] - 0.1, entry["at"])]
        if members & {int(v) for warning in known for v in warning["validators"]}:
            mixed = members - facts.shared
            yield f"signer {entry['node']}, slot {slot}: {some(mixed)} with a shared key" if mixed else None


CLAUSES = [signers_batch, warnings_name_shared_keys, shared_keys_are_batched_apart]


def clauses(facts):
    return CLAUSES[1:] if facts.shared else CLAUSES[:1]
