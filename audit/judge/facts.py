"""What a record shows, before any promise is applied: who was up when, what was valid, and what was served."""

from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property
from math import inf

import eth
from record import as_judged
from workload import BATCHES, SINGLES
from world import BUILDER, NODES, SLOT, at, home, shared_keys

IN_FLIGHT = 0.03  # a request that left this long before a deadline has arrived by it


def moment(time):
    return f"slot {int(time // SLOT)} + {time % SLOT * 1000:.0f} ms"


def some(validators):
    return f"{len(validators)} ({', '.join(map(str, sorted(validators)[:6]))}{', ...' * (len(validators) > 6)})"


def overlaps(spans, start, end):
    return any(a <= end and b >= start for a, b in spans)


class Undecided(str):
    """A case that the record neither proves nor disproves. A run with one has not passed."""


@dataclass
class Life:
    disk: str
    start: float  # the process did not exist before this
    started: float = inf  # and did by this
    end: float = inf  # it was not signalled before this


@dataclass
class Posted:
    """One single or batch, and what became of it."""

    entry: dict
    item: dict
    slot: int
    committee: int
    head: int | None  # None: the chain does not know the value
    members: frozenset
    genuine: bool  # every signature is right
    failure: dict | None

    @property
    def node(self):
        return self.entry["node"]

    @property
    def key(self):
        return self.slot, self.committee, self.head

    @property
    def valid(self):
        return self.genuine and self.head is not None and len({home(v) for v in self.members}) == 1

    @property
    def reason(self):
        return self.failure and self.failure["reason"]

    @property
    def accepted(self):
        status = self.entry["status"]
        return status == 200 or (status == 400 and "failures" in self.entry["reply"] and not self.failure)

    def __str__(self):
        what = f"'{self.entry['case']}' of {some(self.members)} for {self.key}"
        return f"node {self.node}: {what}, sent at {moment(self.entry['sent'])}: {self.entry['status']} {self.reason}"


class Facts:
    def __init__(self, entries, chain):
        self.entries, self.chain, self.slots = [*map(as_judged, entries)], chain, entries[0]["slots"]
        self.shared = shared_keys(entries[0].get("sharing"))  # the keys that are in two signers
        self.of = defaultdict(list)
        for entry in self.entries:
            self.of[entry["kind"]].append(entry)

    def answered(self, kind):
        return [entry for entry in self.of[kind] if entry["status"] == 200]

    @cached_property
    def lives(self):
        lives = defaultdict(list)
        for entry in self.of["process"]:
            if entry["event"] == "start":
                lives[entry["name"]].append(Life(entry["disk"], entry["at"]))
            elif entry["event"] == "started":
                lives[entry["name"]][-1].started = entry["at"]
            elif entry["event"] in ("kill", "stop"):
                lives[entry["name"]][-1].end = entry["at"]
        return lives

    def life(self, name, start, end):
        """The life that lasted from start to end, if one did."""
        return next((life for life in self.lives[name] if life.start <= start and end <= life.end), None)

    def life_of(self, entry):
        return self.life(f"node-{entry['node']}", entry["sent"], entry["at"])

    def spans(self, name, first, last):
        events = [entry for entry in self.of["process"] if entry["name"] == name]
        return list(zip(*([e["at"] for e in events if e["event"] == event] for event in (first, last))))

    @cached_property
    def pauses(self):
        return {name: self.spans(name, "pause", "resume") for name in self.lives}

    @cached_property
    def wrong_clocks(self):
        return {name: self.spans(name, "clock wrong", "clock right") for name in self.lives}

    def clock_right(self, name, start, end):
        return not overlaps(self.wrong_clocks[name], start, end)

    def clock_ahead(self, name, time):
        steps = [e for e in self.of["process"] if e["name"] == name and e["event"] == "clock wrong"]
        return next((step["ahead"] for step, (a, b) in zip(steps, self.wrong_clocks[name]) if a <= time <= b), 0)

    def clock_had_shown(self, name, time):
        """Whether, earlier in this life, its clock was so far ahead that it had already shown this time."""
        steps = [e for e in self.of["process"] if e["name"] == name and e["event"] == "clock wrong"]
        spans = zip(steps, self.wrong_clocks[name])
        return any(self.life(name, end, time) and end <= time < end + step["ahead"] for step, (_, end) in spans)

    def running(self, name, start, end):
        """Up, unpaused, and not put below the minimum by its clock."""
        life = self.life(name, start, end)
        steady = not overlaps(self.pauses[name], start, end) and self.clock_right(name, start, end)
        return bool(life) and life.started <= start and steady

    def groups(self, slot, start, end):
        """The sets of nodes that are connected from start to end."""
        up = {node for node in NODES if self.running(f"node-{node}", start, end)}
        up = {node for node in up if self.clock_right(f"node-{node}", at(slot), end)}
        blocked = set()
        for cut, healed in zip(self.of["cut"], self.of["healed"]):
            if overlaps([(cut["at"], healed["at"])], start, end):
                blocked |= {frozenset((a, b)) for a in cut["senders"] for b in cut["receivers"]}
        links = {frozenset((a, b)) for a in up for b in up} - blocked
        groups = [{node} for node in up]
        for link in links:
            groups = [g for g in groups if not g & link] + [set().union(*(g for g in groups if g & link))]
        return groups

    @cached_property
    def values(self):
        return [[self.chain.value(slot, head) for head in (0, 1)] for slot in range(self.slots + 3)]

    def head(self, data):
        known = self.values[int(data["slot"])]
        return known.index(data) if data in known else None

    @cached_property
    def told(self):
        """For each node and slot, when the node acknowledged the slot's values."""
        told = defaultdict(list)
        for entry in self.answered("feed"):
            if entry["body"].get("values"):
                told[entry["node"], int(entry["body"]["slot"])].append(entry["at"])
        return told

    def knows(self, node, slot, time):
        return any(when <= time and self.life(f"node-{node}", when, time) for when in self.told[node, slot])

    def members(self, item):
        if "attester_index" in item:
            return frozenset([int(item["attester_index"])])
        slot = item["slot"] if "slot" in item else item["data"]["slot"]
        return self.chain.members(int(slot), int(item["committee_index"]), item["aggregation_bits"])

    def genuine(self, item):
        slot, committee, members = int(item["data"]["slot"]), int(item["committee_index"]), self.members(item)
        signed, seats = self.chain.messages, self.chain.committees(slot)[committee]
        if not members or item["signature"] != eth.sign(members, signed.vote(item["data"])):
            return False
        if "attester_index" in item:
            return int(item["attester_index"]) in seats
        if eth.parse_bitlist(item["aggregation_bits"])[1] != len(seats):
            return False
        if "batcher" not in item:
            return True
        batcher, membership = int(item["batcher"]), signed.membership(slot, committee, item["aggregation_bits"])
        return (
            batcher in members
            and item["batch_seal"] == eth.sign(members, signed.seal(slot, committee, batcher))
            and item["batcher_signature"] == eth.sign([batcher], membership)
        )

    @cached_property
    def posted(self):
        posted = []
        for entry in (entry for entry in self.of["post"] if entry["path"] in (SINGLES, BATCHES)):
            failures = {failure["index"]: failure for failure in (entry["reply"] or {}).get("failures", [])}
            for index, item in enumerate(entry["body"]):
                key = int(item["data"]["slot"]), int(item["committee_index"]), self.head(item["data"])
                posted.append(Posted(entry, item, *key, self.members(item), self.genuine(item), failures.get(index)))
        return posted

    def held(self, aggregates):
        """From (slot, committee, head) to the validators counted."""
        keys = [(int(a["data"]["slot"]), int(a["committee_index"]), self.head(a["data"])) for a in aggregates]
        return dict(zip(keys, map(self.members, aggregates)))

    @cached_property
    def released_votes(self):
        """For each slot, the votes for known values that a signer gave out, as (entry, key, validators)."""
        votes = defaultdict(list)
        for entry in self.answered("vote"):
            slot, head = int(entry["body"]["data"]["slot"]), self.head(entry["body"]["data"])
            for v in (int(one["validator_index"]) for one in entry["reply"]["data"] if "signature" in one):
                votes[slot].append((entry, (slot, self.chain.committee_of(slot, v), head), {v}))
        for entry in (entry for entry in self.of["released"] if entry["path"] in (SINGLES, BATCHES)):
            for key, members in (pair for item in entry["body"] for pair in self.held([item]).items()):
                votes[key[0]].append((entry, key, members))
        return defaultdict(list, {slot: [v for v in some if v[1][2] is not None] for slot, some in votes.items()})

    @cached_property
    def reads(self):
        """For each node and slot, its readings in order, each with what it held."""
        reads = defaultdict(list)
        for entry in sorted(self.answered("read"), key=lambda entry: entry["sent"]):
            reads[entry["node"], entry["slot"]].append((entry, self.held(entry["reply"]["data"])))
        return reads

    @cached_property
    def served(self):
        """Every aggregate that any node served or put on the wire, as (node, time, aggregate)."""
        events = [(BUILDER, entry["at"], entry["reply"]) for entry in self.of["aggregate event"]]
        events += [(entry["node"], entry["at"], entry["item"]) for entry in self.of["heard"]]
        return events + [(e["node"], e["at"], a) for e in self.answered("read") for a in e["reply"]["data"]]

    @cached_property
    def counted(self):
        """All that any node ever counted."""
        counted = defaultdict(set)
        for aggregate in {(a["aggregation_bits"], a["signature"]): a for _, _, a in self.served}.values():
            for key, members in self.held([aggregate]).items():
                counted[key] |= members
        return counted
