"""Reads one host's share of a run: its plan, its nodes' traces and its samples."""

import array
import bisect
import collections
import dataclasses
import hashlib
import json
import math
import subprocess
import tomllib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from .common import JOBS, Json, load

STOPPING_FAULTS = ("crash", "power-loss", "wipe-disk", "old-disk", "pause")


@dataclasses.dataclass
class Plan:
    """One slot's planned votes. Sets of seats are integers, with a bit for each seat."""

    asked: list[list[float]]  # By committee and seat: when the first signer that holds the key is asked.
    source: list[list[int]]  # That signer's node.
    seats: dict[str, list[int]]  # By job and committee.
    homes: list[dict[int, int]]  # By committee and row.
    votes: dict[tuple[int, float], int]  # How many each source is asked for, and when.


@dataclasses.dataclass
class Counted:
    """A message that gave a node votes which it lacked."""

    committee: int
    new: int
    sender: int | str  # A node, `signer` or `api`.
    is_sum: bool
    is_answer: bool
    arrived: float
    checking: float
    accepted: float


@dataclasses.dataclass
class Trace:
    """One node's slot. The lists by committee hold (time, seats or peer, ...), in order of time."""

    counted: list[Counted] = dataclasses.field(default_factory=list)
    came: dict[int, list[Any]] = dataclasses.field(default_factory=lambda: collections.defaultdict(list))
    sent: dict[int, list[Any]] = dataclasses.field(default_factory=lambda: collections.defaultdict(list))
    requests: dict[int, list[Any]] = dataclasses.field(default_factory=lambda: collections.defaultdict(list))
    checks: dict[float, float] = dataclasses.field(
        default_factory=dict
    )  # When each job of the checker began and ended.
    cost: dict[str, int] = dataclasses.field(default_factory=dict)


def shuffled(count: int, seed: bytes) -> array.array:
    """Ethereum's swap-or-not shuffle of a whole list. Each round swaps all its pairs at once, as one long integer."""
    order = array.array("I", range(count))
    widened = [array.array("I", [0xFFFFFFFF * (byte >> bit & 1) for bit in range(8)]).tobytes() for byte in range(256)]
    for turn in reversed(range(90)):
        salt = seed + bytes([turn])
        pivot = int.from_bytes(hashlib.sha256(salt).digest()[:8], "little") % count
        coins = b"".join(hashlib.sha256(salt + it.to_bytes(4, "little")).digest() for it in range(count // 256 + 1))
        swaps = array.array("I", b"".join(map(widened.__getitem__, coins)))
        for first, end in ((0, pivot + 1), (pivot + 1, count)):
            half = (end - first) // 2
            parts = order[first : first + half][::-1], order[end - half : end], swaps[end - half : end]
            low, high, swap = (int.from_bytes(part.tobytes(), "little") for part in parts)
            change = (low ^ high) & swap
            order[first : first + half] = array.array("I", (low ^ change).to_bytes(4 * half, "little"))[::-1]
            order[end - half : end] = array.array("I", (high ^ change).to_bytes(4 * half, "little"))
    return order


def members(runs: Json) -> Iterator[int]:
    return (it for first, end in runs for it in range(first, end))


def bits(flags: Iterable[bool]) -> int:
    return int("0" + "".join("01"[it] for it in flags)[::-1], 2)


class Run:
    """The description that all hosts share."""

    def __init__(self, described: Json, scenario: str) -> None:
        self.described, self.scenario = described, tomllib.loads(scenario)
        self.chain, self.nodes, self.grid = described["chain"], described["nodes"], described["grid"]
        self.slot_ms, first = self.chain["slot_ms"], described["first_slot"] + described["warmup_slots"]
        self.slots = range(first, first + described["slots"])

    def ms(self, slot: int, micros: float) -> float:
        return float(round((micros - self.chain["genesis"]) / 1000 - slot * self.slot_ms, 1))

    def faults(self, slot: int) -> dict[int, dict[str, Json]]:
        """By node and kind. A node needs 2 s to come back."""
        found: dict[int, dict[str, Json]] = collections.defaultdict(dict)
        for fault in self.described["faults"]:
            kind = fault["kind"] if isinstance(fault["kind"], dict) else {fault["kind"]: {}}
            recovery = 2000 if next(iter(kind)) in STOPPING_FAULTS else 0
            if self.ms(slot, fault["from"]) < self.slot_ms and self.ms(slot, fault["until"]) + recovery > 0:
                for node in fault["nodes"]:
                    # Two skews of one clock add up.
                    skew = found[node].get("clock-skew", {}).get("ms", 0)
                    found[node] |= (
                        {"clock-skew": {"ms": skew + kind["clock-skew"]["ms"]}} if "clock-skew" in kind else kind
                    )
        return found

    def stopped(self, slot: int) -> set[int]:
        return {node for node, kinds in self.faults(slot).items() if kinds.keys() & STOPPING_FAULTS}

    def distance(self, one: str, other: str) -> float:
        trips = self.scenario.get("network", {}).get("rtt_ms", {})
        return float(trips.get(f"{one}-{other}", trips.get(f"{other}-{one}", 0))) / 2


class Host(Run):
    def __init__(self, folder: Path) -> None:
        description, self.folder = json.loads((folder / "run.json").read_text()), folder
        self.scenario_text = json.loads((folder / "devnet.json").read_text())["scenario"]
        super().__init__(description["run"], self.scenario_text)
        self.planned = {it["slot"]: it for it in description["slots"]}
        sampled, rows = load(folder / "samples.json.xz"), array.array("q", (folder / "samples.bin").read_bytes())
        self.samples = {name: rows[place :: len(sampled["columns"])] for place, name in enumerate(sampled["columns"])}
        self.own, self.cores = sampled["nodes"], sampled["cores"]
        self.index = self.nodes[self.own[0]]["host"]

    def around(self, slot: int, first: float, last: float) -> tuple[int, int]:
        """The samples just outside this span."""
        at, start = self.samples["at"], self.chain["genesis"] + slot * self.slot_ms * 1000
        before = min(len(at) - 2, max(0, bisect.bisect(at, start + first * 1000) - 1))
        return before, min(len(at) - 1, max(before + 1, bisect.bisect(at, start + last * 1000)))

    def grew(self, column: str, span: tuple[int, int]) -> float:
        return (self.samples[column][span[1]] - self.samples[column][span[0]]) / 1000

    def stolen(self, slot: int, first: float, last: float) -> float:
        span = self.around(slot, first, last)
        return round(self.grew("stolen", span) / self.grew("at", span) / self.cores, 2)

    def plan(self, slot: int) -> Plan:
        count, committees, epoch = (self.chain[key] for key in ("validators", "committees", "slots_per_epoch"))
        faults, stopped = self.faults(slot), self.stopped(slot)
        first_asks = [(math.inf, -1)] * count
        for ballot in self.planned[slot]["ballots"]:
            node = ballot["node"]
            ask = (self.ms(slot, ballot["at"]) - faults[node].get("clock-skew", {}).get("ms", 0), node)
            if node not in stopped:
                for validator in set(members(self.nodes[node]["validators"])).difference(members(ballot["absent"])):
                    first_asks[validator] = min(first_asks[validator], ask)
        places = [(0, 0)] * count
        for entry in self.chain["registry"]:
            for validator in members(entry["validators"]):
                places[validator] = (entry["home"], entry["operator"])
        order = shuffled(count, bytes.fromhex(self.planned[slot]["seed"][2:]))
        plan = Plan([], [], {job: [] for job in JOBS}, [], collections.Counter())
        for index in range(slot % epoch * committees, (slot % epoch + 1) * committees):
            seated = sorted(order[count * index // (committees * epoch) : count * (index + 1) // (committees * epoch)])
            seated.sort(key=places.__getitem__)
            plan.asked.append([first_asks[it][0] for it in seated])
            plan.source.append([first_asks[it][1] for it in seated])
            for name, job in JOBS.items():
                plan.seats[name].append(bits(job.after < at / self.slot_ms <= job.by for at in plan.asked[-1]))
            homes = [places[it][0] for it in seated]
            plan.homes.append(
                {it: (1 << bisect.bisect(homes, it)) - (1 << bisect.bisect_left(homes, it)) for it in set(homes)}
            )
            for ask in zip(plan.source[-1], plan.asked[-1], strict=True):
                plan.votes[ask] += 1
        return plan

    def merges(self, node: int, slot: int) -> tuple[int, set[int]]:
        """The node's row, and the committees that it merges."""
        mergers, columns = self.grid["mergers"], self.grid["columns"]
        for home, row in enumerate(self.planned[slot].get("placed") or self.grid["rows"]):
            if node in row:
                committees = range(self.chain["committees"])
                return home, {
                    it for it in committees if (row.index(node) - mergers * (it % columns)) % len(row) < mergers
                }
        return -1, set()

    def traces(self, node: int) -> dict[int, Trace]:
        traces = {slot: Trace() for slot in self.slots if node not in self.stopped(slot)}
        files = sorted((self.folder / "records" / str(node)).glob("trace-*.jsonl.zst"))
        lines = subprocess.run(["zstd", "-dcq", *files], capture_output=True, check=True).stdout.splitlines()
        seats_of: dict[str, int] = {}
        steps: dict[Any, float] = {}
        held: dict[tuple[int, int], int] = collections.defaultdict(int)
        for line in lines:
            if b'{"duty"' not in line[:60] and b'{"cost"' not in line[:60] or b'"asked_by"' in line[:130]:
                continue
            record = json.loads(line)
            ((kind, entry),) = record["entry"].items()
            if (trace := traces.get(slot := entry["slot"])) is None:
                continue
            if kind == "cost":
                trace.cost = entry
                continue
            at, committee, ((step, event),) = self.ms(slot, record["at"]), entry["committee"], entry["event"].items()
            if step == "asked":
                trace.requests[committee].append((at, event["to"]))
            if step in ("asked", "evidence"):
                continue
            name = event["message"]["signature"]
            if name not in seats_of:
                seats_of[name] = sum((1 << end) - (1 << first) for first, end in event["message"]["members"])
            seats = seats_of[name]
            if step in ("forwarded", "answered"):
                trace.sent[committee].append((at, seats, event["to"] if step == "forwarded" else [event["to"]]))
                continue
            sender = event["from"]["peer"] if isinstance(event["from"], dict) else event["from"]
            steps.setdefault((step, name, sender), at)
            if step == "arrived":
                trace.came[committee].append((at, seats))
            checking = steps.get(("checking", name, sender), at)
            if step in ("accepted", "kept") and checking < at:
                trace.checks.setdefault(checking, at)
            if step == "accepted" and (new := seats & ~held[slot, committee]):
                held[slot, committee] |= new
                # A sum that the node made of two messages never arrived as such.
                arrived = steps.get(("arrived", name, sender)) or max(
                    (it for it, had in trace.came[committee] if had & new and it <= checking), default=checking
                )
                is_sum = event["message"]["form"] == "merge"
                trace.counted.append(Counted(committee, new, sender, is_sum, event["answer"], arrived, checking, at))
        return traces
