"""The promises beside a beacon chain. As in `judge/`, each clause has a planted violation that it must notice."""

from collections import Counter, defaultdict
from functools import cached_property
from itertools import combinations
from math import inf

import eth
import judge
from judge.conduct import ends_only_when_told
from judge.facts import Facts, Undecided, moment, overlaps, some
from judge.plants import changed
from world import at

from .chain import EPOCH, KEYS, NODES, Chain, public_key, signer_of


def span(data):
    return int(data["source"]["epoch"]), int(data["target"]["epoch"])


class BeaconFacts(Facts):
    @cached_property
    def given(self):
        return [(entry, int(item["attester_index"]), item) for entry in self.of["given"] for item in entry["items"]]

    @cached_property
    def aggregates(self):
        """As (reading, aggregate, members), by the committees that the same life of the node listed."""
        listed = {(entry["node"], entry["slot"]): entry for entry in self.answered("committees")}
        found = []
        for read in self.answered("read"):
            entry = listed.get((read["node"], read["slot"]))
            known = entry and self.life(f"node-{read['node']}", read["sent"], entry["at"])
            for aggregate in read["reply"]["data"]:
                index, (mask, _) = int(aggregate["committee_index"]), eth.parse_bitlist(aggregate["aggregation_bits"])
                seats = self.chain.committees(read["slot"], at(read["slot"]))[index]
                seats = entry["reply"]["data"][index]["validators"] if known else seats
                found.append((read, aggregate, {int(v) for seat, v in enumerate(seats) if mask >> seat & 1}))
        return found

    @cached_property
    def votes(self):
        """For each validator, each value that it signed, and when that was first seen."""
        seen = [(entry["at"], v, item["data"]) for entry, v, item in self.given]
        seen += [(read["at"], v, aggregate["data"]) for read, aggregate, members in self.aggregates for v in members]
        for entry in self.answered("vote"):
            signed = (one for one in entry["reply"]["data"] if "signature" in one)
            seen += [(entry["at"], int(one["validator_index"]), entry["body"]["data"]) for one in signed]
        votes = defaultdict(dict)
        for time, validator, data in sorted(seen, key=lambda vote: vote[0]):
            votes[validator].setdefault(eth.value_root(data), (time, data))
        return {validator: list(values.values()) for validator, values in votes.items()}


def all_verifies(facts):
    items = [({v}, item) for _, v, item in facts.given] + [(members, a) for _, a, members in facts.aggregates]
    for members, item in items:
        good = item["signature"] == eth.sign(members, facts.chain.messages.vote(item["data"]))
        yield None if good else f"{some(members)}: {item}"


def nothing_slashable(facts):
    for validator, votes in facts.votes.items():
        for (_, a), (time, b) in combinations(votes, 2):
            (s, t), (u, v) = span(a), span(b)
            bad = t == v or (s < u and v < t) or (u < s and t < v)
            yield f"validator {validator}: {span(b)} at {moment(time)} conflicts with {span(a)}" if bad else None


def no_vote_in_the_epoch_of_a_start(facts):
    """On an empty disk all is new. A node may still hand on what an earlier life signed, so only first sightings count."""
    for validator, votes in facts.votes.items():
        for time, data in votes:
            life = facts.life(signer_of(validator // KEYS), time - 0.3, time)
            if life and life.start > 0:
                barred = at(span(data)[1] * EPOCH) <= life.start and life.disk == "empty"
                yield f"validator {validator} voted {span(data)} at {moment(time)}" if barred else None


def exports_cover_earlier_lives(facts):
    """EIP-3076: an importer refuses a source below the highest, and a target up to the highest. A refusal to export is safe."""
    for entry in (entry for entry in facts.of["export"] if entry["history"]):
        listed = {one["pubkey"]: one["signed_attestations"] for one in entry["history"]["data"]}
        deleted = {
            e["validator"] for e in facts.of["deleting"] if e["at"] < entry["sent"] and entry["how"] == "command"
        }
        for validator in set(entry["keys"]) - deleted:
            history = listed.get(public_key(validator), [])
            highest = [max((int(one[end]) for one in history), default=-1) for end in ("source_epoch", "target_epoch")]
            until = entry["sent"] if entry["how"] == "command" else inf  # a deleted key signs no more
            signed = [span(data) for time, data in facts.votes.get(validator, []) if time <= until]
            beyond = [(s, t) for s, t in signed if s > highest[0] or t > highest[1]]
            where = f"{entry['how']}, {entry['disk']} disk, {moment(entry['at'])}"
            yield (
                f"{where}: validator {validator} signed {beyond}, and its history ends at {highest}" if beyond else None
            )


def votes_reach_the_chain(facts):
    """Each duty's vote is at a beacon node within its slot, from the epoch after its signer's start.

    Not owed: while the only beacon node has justified less, the rest of an epoch that a reorg changed and one slot more,
    a deleted key's, and the epoch after a start with a wrong clock."""
    taken = {
        (v, int(i["data"]["slot"]))
        for e, v, i in facts.given
        if e["taken"] and e["at"] < at(int(i["data"]["slot"]) + 1)
    }
    behind = [(a["at"], b["at"]) for a, b in zip(facts.of["behind"], facts.of["caught up"])]
    deleted = {entry["validator"]: entry["at"] for entry in reversed(facts.of["deleting"])}
    for slot in range(EPOCH, facts.slots):
        start, end = at(slot), at(slot + 1)
        if overlaps(behind, start, end) or any(first <= slot < first + EPOCH for first in facts.chain.reorgs):
            continue
        for validator in (v for committee in facts.chain.committees(slot, start) for v in committee):
            node, epoch = validator // KEYS, at(slot - slot % EPOCH)
            signer = signer_of(node)
            steady = facts.life(signer, epoch - 2, end) and facts.clock_right(signer, epoch - at(EPOCH), end)
            running = facts.running(signer, start - 2, end) and facts.running(f"node-{node}", start - 2, end)
            if steady and running and deleted.get(validator, inf) > end:
                yield None if (validator, slot) in taken else f"node {node}, slot {slot}: no vote of {validator}"


def delivered_by_two_thirds(facts):
    """Owed is what a connected node had handed over or served by one-third slot."""
    reads, handed = defaultdict(dict), defaultdict(list)
    for read in facts.answered("read"):
        reads[read["node"], read["slot"]][read["sent"]] = read, set()
    for read, _, members in facts.aggregates:
        reads[read["node"], read["slot"]][read["sent"]][1].update(members)
    for entry, validator, item in facts.given:
        handed[int(item["data"]["slot"])].append((entry["at"], validator))
    for slot in range(EPOCH, facts.slots):
        third, due = at(slot, 1 / 3), at(slot, 2 / 3)
        group = [n for n in NODES if facts.running(f"node-{n}", at(slot) - 2, due)]
        owed = {v for time, v in handed[slot] if time <= third and v // KEYS in group}
        owed = owed.union(*(held for n in group for read, held in reads[n, slot].values() if read["at"] <= third))
        for node in group if owed else []:
            early = [held for read, held in reads[node, slot].values() if read["at"] <= due][-1:]
            late = next((held for read, held in reads[node, slot].values() if read["sent"] >= due), owed)
            where = f"node {node}, slot {slot}"
            if early and owed <= early[0]:
                yield None
            else:
                yield f"{where} lacks {some(owed - late)}" if owed - late else Undecided(f"{where}: no timely reading")


def given_again(facts, change):
    """A steady signer's vote of the third epoch, altered."""
    entry, _, item = next(vote for vote in facts.given if span(vote[2]["data"])[1] == 3)
    return [(None, entry | {"items": [item | {"data": item["data"] | change(item["data"])}]})]


def other_head(facts):
    return given_again(facts, lambda data: {"beacon_block_root": eth.to_hex(eth.digest(b"no block"))})


def surrounding(facts):
    return given_again(
        facts, lambda d: {"source": d["source"] | {"epoch": "0"}, "target": d["target"] | {"epoch": "99"}}
    )


def votes_at_once(facts):
    start = next(e for e in facts.of["process"] if e["event"] == "start" and e["at"] > 0 and e["disk"] == "empty")
    data = facts.chain.value(int(start["at"] // at(1)), start["at"], source=0) | {"index": "1"}
    item = {"attester_index": str(int(start["name"][-1]) * KEYS), "data": data}
    return [(None, {"kind": "given", "at": start["at"] + 1, "taken": True, "items": [item]})]


def stale_export(facts):
    def lower(entry):
        for key in entry["history"]["data"]:
            key["signed_attestations"] = [{"source_epoch": "0", "target_epoch": "1"}]

    return changed([entry for entry in facts.of["export"] if entry["history"]][-1], lower)


def never_handed_over(facts):
    return [(entry, None) for entry in facts.of["given"] if at(EPOCH + 1) < entry["at"] < at(EPOCH + 2)]


def never_delivered(facts):
    return [(e, e | {"reply": {"data": []}}) for e in facts.answered("read") if e["node"] == 2]


def dies(facts):
    return changed(facts.of["process"][-1], lambda entry: entry.update(code=101))


PLANTS = {
    all_verifies: [other_head],
    nothing_slashable: [other_head, surrounding],
    no_vote_in_the_epoch_of_a_start: [votes_at_once],
    exports_cover_earlier_lives: [stale_export],
    votes_reach_the_chain: [never_handed_over],
    delivered_by_two_thirds: [never_delivered],
    ends_only_when_told: [dies],
}


def report(entries, folder, chain=Chain, clauses=PLANTS):
    facts = BeaconFacts(entries, chain(entries[0]["seed"]))
    outcome = judge.hold(((f"beside: {c.__name__}", c, plants) for c, plants in clauses.items()), facts, folder)
    exports = Counter((e["how"], e["disk"], "given" if e["history"] else "refused") for e in facts.of["export"])
    print(f"\n{sum(map(len, facts.votes.values()))} votes signed; exports: {dict(exports)}")
    return judge.conclude(facts, *outcome)
