#!/usr/bin/env python3
"""Shows where a slot's time goes in a devnet, on one host or many. It makes the tables of journal/where-the-time-goes.md.

    bench/time_goes.py all DIR scenarios/box-160-day.toml      # one host: all five steps

    bench/time_goes.py run DIR SCENARIO --hosts ...   # each host: `sealcast devnet --out DIR`, while sampling /proc
    bench/time_goes.py reduce DIR SMALL               # each host: when its nodes finished each phase, into SMALL
    bench/time_goes.py pick picks.json ALL            # once, with all hosts' SMALL under ALL: which votes to trace
    bench/time_goes.py trace DIR SMALL picks.json     # each host: its nodes' part in those votes' ways, into SMALL
    bench/time_goes.py table picks.json ALL           # once: prints the tables

A slot has three jobs: to count the `owed` votes, which signers were asked for by one-third slot; the `late` ones, asked
for by three quarters; and a `quorum`. A job begins when the last signer that it needs is asked. A node's *way* is that
of the vote which finished the job there, hop by hop from its signer, so its parts add up to that node's time.
Nodes that a fault stops in a slot are left out of it, with their votes.

Needs `zstd`. SEALCAST names the binary. All times are milliseconds from the slot's start, in true time.
"""

import array
import bisect
import collections
import contextlib
import dataclasses
import functools
import hashlib
import json
import lzma
import math
import multiprocessing
import os
import pathlib
import statistics
import subprocess
import sys
import time
import tomllib
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

Json = Any
Path = pathlib.Path

BINARY = os.environ.get("SEALCAST", "target/release/sealcast")
SAMPLE_MS = 25
THREADS = ("checker", "network", "signer", "calendar", "shaper", "recorder", "other")
MACHINE = ("busy", "idle", "iowait", "stolen", "launcher", "sampler")
PHASES = ("signed", "originals at mergers", "cells in the column", "totals at everybody", "checked")
JOBS = ("owed", "late", "quorum")
STOPPING_FAULTS = ("crash", "power-loss", "wipe-disk", "old-disk", "pause")
# Ways that are traced for each job and slot: evenly spaced among the nodes up to the 90%, and among the rest.
WAYS_OF_MOST, WAYS_OF_TAIL = 36, 24
# A machine counts as stalled while its hypervisor takes this share of its time.
STALLED = 0.3
# The limit's prices, on a core that nobody shares: see lab/sim/costs/quiet.toml.
SIGN_MS, CHECK_MS, SIGNATURE_MS = 0.443 + 0.212 + 0.205, 0.692 + 0.237, 0.0241 + 0.0227


def save(path: Path, value: Json) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(lzma.compress(json.dumps(value, separators=(",", ":")).encode(), preset=2))


def load(path: Path) -> Json:
    return json.loads(lzma.decompress(path.read_bytes()))


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, math.ceil(share * len(ordered)) - 1)]


# Step 1: run, and sample what the kernel knows of each thread.


class Sampler:
    """Running totals in microseconds: the machine's, and for each node and kind of thread, `ran` and `waited` for a core."""

    def __init__(self, folder: Path, launcher: int) -> None:
        self.folder, self.launcher = folder, launcher
        self.nodes = [int(path.name.removeprefix("node-")) for path in folder.glob("node-*")]
        self.columns = [f"{node} {thread} {what}" for node in self.nodes for thread in THREADS for what in ("ran", "waited")]
        self.columns += ["launcher", "launcher waited", "at", "busy", "idle", "iowait", "stolen", "sampler"]
        self.totals, self.rows = [0] * len(self.columns), array.array("q")
        self.threads: dict[Path, list[int]] = {}  # Its open `schedstat`, its column, and its last two figures.
        self.stat = os.open("/proc/stat", os.O_RDONLY)

    def find_threads(self) -> None:
        """Also those of nodes that were started again."""
        pids = [(self.folder / f"node-{node}/pid").read_text().partition(" ")[0] for node in self.nodes]
        for place, pid in enumerate([*pids, str(self.launcher)]):
            with contextlib.suppress(OSError):
                for task in set(Path(f"/proc/{pid}/task").iterdir()) - self.threads.keys():
                    name = (task / "comm").read_text().strip()
                    kind = THREADS.index(name if name in THREADS else "other") if place < len(pids) else 0
                    file = os.open(task / "schedstat", os.O_RDONLY)
                    ran, waited, _ = os.pread(file, 99, 0).split()
                    self.threads[task] = [file, 2 * (place * len(THREADS) + kind), int(ran) // 1000, int(waited) // 1000]

    def sample(self) -> None:
        at, totals = time.time_ns() // 1000, self.totals
        for task, thread in list(self.threads.items()):
            file, column, ran, waited = thread
            try:
                figures = os.pread(file, 99, 0).split()
            except OSError:
                os.close(self.threads.pop(task)[0])
                continue
            thread[2:] = int(figures[0]) // 1000, int(figures[1]) // 1000
            totals[column] += thread[2] - ran
            totals[column + 1] += thread[3] - waited
        tick = 1_000_000 // os.sysconf("SC_CLK_TCK")
        user, nice, system, idle, iowait, irq, soft, stolen = (int(it) * tick for it in os.pread(self.stat, 200, 0).split()[1:9])
        totals[-6:] = at, user + nice + system + irq + soft, idle, iowait, stolen, time.process_time_ns() // 1000
        self.rows.extend(totals)


def run(folder: Path, devnet: Sequence[str]) -> int:
    folder.mkdir(parents=True)
    launcher = subprocess.Popen([BINARY, "devnet", *devnet, "--out", folder])
    while not (folder / "nodes.json").exists():
        if launcher.poll() is not None:
            raise SystemExit("the devnet did not start")
        time.sleep(0.2)
    with contextlib.suppress(PermissionError):
        os.nice(-10)  # So that samples are on time on a busy machine.
    manifest = json.loads((folder / "devnet.json").read_text())
    scenario, sampler = tomllib.loads(manifest["scenario"]), Sampler(folder, launcher.pid)
    slot_s, first = scenario["chain"]["slot_ms"] / 1000, scenario["warmup_slots"]
    for slot in range(first, first + scenario["slots"]):
        start = manifest["start"] + slot * slot_s
        time.sleep(max(0, start - time.time()))
        sampler.find_threads()
        while time.time() < start + slot_s:
            sampler.sample()
            time.sleep(SAMPLE_MS / 1000 - time.time() % (SAMPLE_MS / 1000))
    sampler.sample()
    (folder / "samples.bin").write_bytes(sampler.rows.tobytes())
    save(folder / "samples.json.xz", {"columns": sampler.columns, "nodes": sampler.nodes, "cores": os.cpu_count()})
    return launcher.wait()


# What a host knows after its run.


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
    checks: dict[float, float] = dataclasses.field(default_factory=dict)  # When each job of the checker began and ended.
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
        self.due = {"owed": self.slot_ms * 2 / 3, "late": self.slot_ms, "quorum": self.slot_ms}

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
                    found[node] |= kind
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
        faults, stopped, third = self.faults(slot), self.stopped(slot), self.slot_ms / 3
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
            plan.seats["owed"].append(bits(at <= third for at in plan.asked[-1]))
            plan.seats["late"].append(bits(third < at <= self.slot_ms * 0.75 for at in plan.asked[-1]))
            plan.seats["quorum"].append((1 << len(seated)) - 1)
            homes = [places[it][0] for it in seated]
            plan.homes.append({it: (1 << bisect.bisect(homes, it)) - (1 << bisect.bisect_left(homes, it)) for it in set(homes)})
            for ask in zip(plan.source[-1], plan.asked[-1], strict=True):
                plan.votes[ask] += 1
        return plan

    def merges(self, node: int, slot: int) -> tuple[int, set[int]]:
        """The node's row, and the committees that it merges."""
        mergers, columns = self.grid["mergers"], self.grid["columns"]
        for home, row in enumerate(self.planned[slot].get("placed") or self.grid["rows"]):
            if node in row:
                committees = range(self.chain["committees"])
                return home, {it for it in committees if (row.index(node) - mergers * (it % columns)) % len(row) < mergers}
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
                arrived = steps.get(("arrived", name, sender)) or max((it for it, had in trace.came[committee] if had & new and it <= checking), default=checking)
                is_sum = event["message"]["form"] == "merge"
                trace.counted.append(Counted(committee, new, sender, is_sum, event["answer"], arrived, checking, at))
        return traces


# Step 2: reduce. The pools' processes inherit these.

HOST: Host
PLANS: dict[int, Plan] = {}


def plan_of(slot: int) -> Plan:
    return HOST.plan(slot)


def finishes(node: int) -> Json:
    """For each slot and job: when the node ended each phase, and which vote came last."""
    found: Json = {}
    for slot, trace in HOST.traces(node).items():
        plan, (home, merged) = PLANS[slot], HOST.merges(node, slot)
        found[slot] = {"cost": trace.cost, "jobs": {}}
        # If our seats were not the nodes', votes would seem to be counted before their signers were asked.
        found[slot]["too early"] = sum(
            it.accepted + 20 < plan.asked[it.committee][it.new.bit_length() - 1] < math.inf for it in trace.counted
        )
        for job in JOBS:
            counted = [(it, new) for it in trace.counted if (new := it.new & plan.seats[job][it.committee])]
            if job == "quorum":
                lacking = math.ceil(sum(plan.votes.values()) * 2 / 3)
                needed = next((place + 1 for place, it in enumerate(counted) if (lacking := lacking - it[1].bit_count()) <= 0), 0)
                counted = counted[:needed]
            held, in_time = [0] * len(plan.asked), [0] * len(plan.asked)
            for message, new in counted:
                held[message.committee] += new.bit_count()
                in_time[message.committee] += new.bit_count() * (message.accepted <= HOST.due[job])
            done = found[slot]["jobs"][job] = {"held": held, "in time": in_time} if job != "quorum" else {}
            if not counted:
                continue
            last, new = counted[-1]
            seats = [seat for seat, flag in enumerate(reversed(bin(new))) if flag == "1" and plan.source[last.committee][seat] >= 0]
            seat = max(seats, key=plan.asked[last.committee].__getitem__, default=None)
            if seat is not None:
                done["vote"] = [last.committee, seat, plan.source[last.committee][seat], plan.asked[last.committee][seat]]
            own = [(it, new) for it, new in counted if it.sender == "signer"]
            times = (
                [it.accepted for it, _ in own],
                [it.accepted for it, new in counted if it.committee in merged and new & plan.homes[it.committee].get(home, 0)],
                [it.accepted for it, _ in counted if it.committee in merged],
                [it.arrived for it, _ in counted],
                [last.accepted],
            )
            done |= {phase: max(ends) for phase, ends in zip(PHASES, times, strict=True) if ends and (job != "quorum" or phase == "checked")}
            if own and job != "quorum":
                message, seat = own[-1][0], own[-1][1].bit_length() - 1
                done["signing"] = round(message.accepted - plan.asked[message.committee][seat], 1)
    return found


def reduce(folder: Path, small: Path) -> None:
    global HOST
    HOST = Host(folder)
    with multiprocessing.Pool() as pool:
        PLANS.update(zip(HOST.slots, pool.map(plan_of, HOST.slots, 1), strict=True))
    with multiprocessing.Pool() as pool:
        nodes = dict(zip(HOST.own, pool.map(finishes, HOST.own, 1), strict=True))
    save(small / f"phases-{HOST.index}.json.xz", {"nodes": nodes, "cores": HOST.cores})
    if HOST.index == 0:
        described = HOST.described | {"chain": HOST.chain | {"registry": []}}
        described["nodes"] = [{"region": it["region"], "host": it["host"], "keys": sum(end - first for first, end in it["validators"])} for it in HOST.nodes]
        asks = {slot: [[*ask, votes] for ask, votes in plan.votes.items() if ask[0] >= 0] for slot, plan in PLANS.items()}
        quorum = {slot: math.ceil(sum(plan.votes.values()) * 2 / 3) for slot, plan in PLANS.items()}
        save(small / "run.json.xz", {"run": described, "scenario": HOST.scenario_text, "asks": asks, "quorum": quorum})


# Step 3: pick the ways to trace.


class Network(Run):
    """All hosts' phases."""

    def __init__(self, folder: Path) -> None:
        self.shared = load(next(folder.rglob("run.json.xz")))
        super().__init__(self.shared["run"], self.shared["scenario"])
        hosts = {path.name: load(path) for path in folder.rglob("phases-*.json.xz")}.values()
        self.cores, self.hosts = sum(it["cores"] for it in hosts), len(hosts)
        self.by_slot: dict[int, dict[int, Json]] = collections.defaultdict(dict)
        for host in hosts:
            for node, slots in host["nodes"].items():
                for slot, found in slots.items():
                    self.by_slot[int(slot)][int(node)] = found
        self.jobs = {(slot, job): self.job(slot, job) for slot in self.slots for job in JOBS if self.begins(slot, job) is not None}

    def begins(self, slot: int, job: str, region: str | None = None) -> Json:
        """When the last signer that the job needs is asked, or when word of that can have come to a region."""
        first, last = {"owed": (-math.inf, 1 / 3), "late": (1 / 3, 0.75), "quorum": (-math.inf, 1)}[job]
        asks = [it for it in self.shared["asks"][str(slot)] if first < it[1] / self.slot_ms <= last]
        times = sorted((at + (self.distance(self.nodes[node]["region"], region) if region else 0), votes) for node, at, votes in asks)
        lacking = self.shared["quorum"][str(slot)] if job == "quorum" else sum(votes for _, votes in times)
        return next((at for at, votes in times if (lacking := lacking - votes) <= 0), None)

    def job(self, slot: int, job: str) -> dict[int, Json]:
        """By node, in the order in which they finished. One that lacks a vote which half of them have never does."""
        done = {node: it["jobs"][job] for node, it in self.by_slot[slot].items()}
        if job != "quorum":
            usual = [statistics.median_high(counts) for counts in zip(*(it["held"] for it in done.values()), strict=True)]
            for it in done.values():
                it["misses"] = sum(held < most for held, most in zip(it["in time"], usual, strict=True))
                if any(held < most for held, most in zip(it["held"], usual, strict=True)):
                    it["checked"] = math.inf
        return dict(sorted(done.items(), key=lambda it: it[1].setdefault("checked", math.inf)))

    def limit(self, slot: int, job: str) -> float:
        """When 90% of the nodes could have finished, had each vote gone straight there and been checked once."""
        regions = [self.nodes[node]["region"] for node in self.jobs[slot, job]]
        comes = {region: self.begins(slot, job, region) for region in set(regions)}
        check = (CHECK_MS + self.chain["committees"] * SIGNATURE_MS) * max(1, len(self.nodes) / self.cores)
        return float(quantile((comes[it] for it in regions), 0.9) + SIGN_MS + check)


def pick(picks: Path, folder: Path) -> None:
    network, ways, windows = Network(folder), [], []
    for (slot, job), done in network.jobs.items():
        nodes, most = list(done), math.ceil(0.9 * len(done))
        places = {most * (2 * it + 1) // (2 * WAYS_OF_MOST) for it in range(WAYS_OF_MOST)}
        places |= {len(nodes) - 1 - (len(nodes) - most) * it // WAYS_OF_TAIL for it in range(WAYS_OF_TAIL)}
        for place in sorted(places):
            if "vote" in (it := done[nodes[place]]) and it["checked"] < math.inf:
                ways.append({"slot": slot, "job": job, "node": nodes[place], "tail": place >= most, "vote": it["vote"]})
        windows.append([slot, job, network.begins(slot, job), min(done[nodes[most - 1]]["checked"], network.slot_ms)])
    picks.write_text(json.dumps({"ways": ways, "windows": windows + [[it, "whole slot", 0, network.slot_ms] for it in network.slots]}))


# Step 4: trace.


def overlap(spans: Iterable[tuple[float, float]], first: float, last: float) -> float:
    return sum(max(0, min(end, last) - max(start, first)) for start, end in spans)


def thread_time(node: int, slot: int, thread: str, span: tuple[float, float], jobs: Iterable[tuple[float, float]]) -> list[float]:
    """How long a thread ran, and waited for a core, in one of its jobs. Jobs between two samples share their figures."""
    samples, length = HOST.around(slot, *span), span[1] - span[0]
    busy = overlap(jobs, *(HOST.ms(slot, HOST.samples["at"][it]) for it in samples))
    figures = [HOST.grew(f"{node} {thread} {what}", samples) for what in ("ran", "waited")]
    return [round(it * length / max(busy, sum(figures), length, 1e-9), 1) for it in figures]


def hops(ways: Json, node: int) -> Json:
    """How the node came by each picked vote that it passed on or finished with."""
    found, traces = {}, HOST.traces(node)
    for way in ways:
        (committee, seat, _, asked), slot = way["vote"], way["slot"]
        if (trace := traces.get(slot)) is None:
            continue
        sent = [[at, to] for at, seats, to in trace.sent[committee] if seats >> seat & 1]
        if not sent and way["node"] != node:
            continue
        if (it := next((it for it in trace.counted if it.committee == committee and it.new >> seat & 1), None)) is None:
            continue
        is_repair = it.is_answer and any(to == it.sender and asked < at < it.arrived for at, to in trace.requests[committee])
        signed, checked = (asked, it.accepted), (it.checking, it.accepted)
        found[f"{slot} {committee} {seat} {node}"] = {
            "sender": it.sender,
            "as": "repair" if is_repair else "original" if not it.is_sum else "total" if it.is_answer else "cell",
            "times": [it.arrived, it.checking, it.accepted],
            "first came": next((at for at, seats in trace.came[committee] if seats >> seat & 1), it.arrived),
            "behind": round(overlap(trace.checks.items(), it.arrived, it.checking), 1),
            "thread": thread_time(node, slot, "signer", signed, [signed]) if it.sender == "signer" else thread_time(node, slot, "checker", checked, trace.checks.items()),
            "stolen": HOST.stolen(slot, it.arrived - 100, it.accepted + 50),
            "sent": sent,
        }
    return found


def follow(folder: Path, small: Path, picks: Path) -> None:
    global HOST
    HOST, picked, spent = Host(folder), json.loads(picks.read_text()), {}
    with multiprocessing.Pool() as pool:
        found = {key: hop for some in pool.map(functools.partial(hops, picked["ways"]), HOST.own, 1) for key, hop in some.items()}
    for slot, job, first, last in picked["windows"]:
        span = HOST.around(slot, first + SAMPLE_MS / 2, last - SAMPLE_MS / 2)
        figures = {name: HOST.grew(name, span) for name in MACHINE}
        figures |= {f"{it} {what}": sum(HOST.grew(f"{node} {it} {what}", span) for node in HOST.own) for it in THREADS for what in ("ran", "waited")}
        spent[f"{slot} {job}"] = figures | {"cores": HOST.grew("at", span) * HOST.cores, "nodes": HOST.grew("at", span) * len(HOST.own)}
    save(small / f"ways-{HOST.index}.json.xz", {"hops": found, "spent": spent})


# Step 5: the tables.

Part = collections.namedtuple("Part", "stage what ms node stolen")


def parts_of(network: Network, all_hops: Json, way: Json) -> list[Part] | None:
    """A way's parts, from its job's beginning on. None if it passed a node that was left out."""
    (committee, seat, source, asked), slot, node = way["vote"], way["slot"], way["node"]
    backwards: list[Part] = []
    while len(backwards) < 200 and (hop := all_hops.get(f"{slot} {committee} {seat} {node}")):
        (arrived, checking, accepted), (ran, waited), stage, sender = hop["times"], hop["thread"], hop["as"], hop["sender"]
        if sender == "signer":
            here = {"disk": accepted - asked - ran - waited, "computing": ran, "waiting for a core": waited}
            backwards += [Part("signing", what, ms, node, hop["stolen"]) for what, ms in here.items()]
            break
        here = {"computing": ran, "waiting for a core": accepted - checking - ran, "behind other checks": hop["behind"]}
        here["held before its check"] = checking - arrived - hop["behind"]
        backwards += [Part(stage, what, ms, node, hop["stolen"]) for what, ms in here.items()]
        if sender == "api":
            backwards.append(Part("signing", "in transit beyond that", arrived - asked, source, 0))
            break
        if not (before := all_hops.get(f"{slot} {committee} {seat} {sender}")):
            return None
        distance = network.distance(network.nodes[sender]["region"], network.nodes[node]["region"])
        sends = [at for at, to in before["sent"] if node in to and at < arrived + 10] or [arrived - distance]
        sent = max([at for at in sends if at + distance < arrived + 10], default=sends[0])
        stolen, whose = max((hop["stolen"], node), (before["stolen"], sender))
        backwards.append(Part(stage, "in transit beyond that", arrived - sent - distance, whose, stolen))
        backwards.append(Part(stage, "distance", distance, node, 0))
        backwards.append(Part(stage, "sent again", sent - sends[0], node, hop["stolen"]))
        backwards.append(Part(stage, "held by its sender", sends[0] - before["times"][2], sender, before["stolen"]))
        node = sender
    else:
        return None
    # What happened before the job began cost it nothing.
    parts, early = [], network.begins(slot, way["job"]) - asked
    for part in reversed(backwards):
        cut = max(0, min(early, part.ms))
        parts.append(part._replace(ms=part.ms - cut))
        early -= cut
    return parts if early >= 0 else [Part("signing", "not yet asked", -early, source, 0), *parts]


def show(title: str, heads: Sequence[str], rows: Iterable[Sequence[Any]]) -> None:
    def cell(it: Any) -> str:
        return str(it) if isinstance(it, str) else "never" if it == math.inf else f"{round(it):,}"

    print(f"\n**{title}**\n")
    for row in (heads, ["---"] * len(heads), *rows):
        print("|", " | ".join(map(cell, row)), "|")


def show_slots(network: Network) -> None:
    rows = []
    for (slot, job), done in sorted(network.jobs.items(), key=lambda it: JOBS.index(it[0][1])):
        begins = network.begins(slot, job)
        half, most, last = (quantile((it["checked"] for it in done.values()), share) - begins for share in (0.5, 0.9, 1))
        limit, misses = network.limit(slot, job) - begins, sum(it.get("misses", 0) for it in done.values())
        rows.append([job, slot - network.slots[0], begins, limit, half, most, last, f"{most / limit:.1f}", "" if job == "quorum" else misses])
    show("Each job: ms from its beginning", ["job", "slot", "begins at", "limit", "half", "90%", "last", "90% over limit", "misses"], rows)


def show_phases(network: Network, slots: list[int]) -> None:
    rows: list[list[Any]] = []
    for job in JOBS:
        jobs = [(network.begins(slot, job), network.jobs[slot, job].values()) for slot in slots if (slot, job) in network.jobs]
        for phase in PHASES:
            ends = [times for begins, done in jobs if (times := [it[phase] - begins for it in done if phase in it])]
            if ends:
                middles = [statistics.median(quantile(it, share) for it in ends) for share in (0.5, 0.9, 1)]
                rows.append([job, phase, *middles, max(map(max, ends))])
    show("Phases: ms from the job's beginning, in the median slot", ["job", "phase", "half", "90%", "last", "last in any slot"], rows)
    signing = [it["signing"] for (slot, _), done in network.jobs.items() if slot in slots for it in done.values() if "signing" in it]
    print(f"\nOne request to sign took {quantile(signing, 0.5):.0f} ms as a rule, and {quantile(signing, 0.99):.0f} at the slowest 1%.")
    costs = [it["cost"] for slot in slots for it in network.by_slot[slot].values() if it["cost"]]
    cpu, frames, sent, checked = (statistics.mean(it[key] for it in costs) for key in ("cpu_us", "frames_sent", "bytes_sent", "signatures_checked"))
    print(f"A node's slot cost {cpu / 1000:.0f} ms of CPU, {frames:.0f} frames, {sent / 1000:.0f} kB and {checked:.0f} signatures checked.")


def show_machines(spent: list[Json], slots: list[int]) -> None:
    columns = {}
    for job in (*JOBS, "whole slot"):
        if windows := [host[key] for host in spent for slot in slots if (key := f"{slot} {job}") in host]:
            total = {name: sum(it[name] for it in windows) for name in windows[0]}
            ran = {f"running: {it}": total[f"{it} ran"] for it in THREADS} | {f"running: {it}": total[it] for it in ("launcher", "sampler")}
            rest = {"waiting for a disk": total["iowait"], "stolen by the hypervisor": total["stolen"], "idle": total["idle"]}
            cores = ran | {"outside the nodes: kernel and tunnels": total["cores"] - sum(ran.values()) - sum(rest.values())} | rest
            columns[job] = {f"cores {name}": f"{100 * ms / total['cores']:.1f}" for name, ms in cores.items()}
            columns[job] |= {f"a node's {it}: running; waiting for a core": "; ".join(f"{100 * total[f'{it} {what}'] / total['nodes']:.1f}" for what in ("ran", "waited")) for it in THREADS[:5]}
    show("Machines: % of the time from the job's beginning to its 90%", ["", *columns], ([name, *(it[name] for it in columns.values())] for name in columns["whole slot"]))


def show_ways(network: Network, ways: list[tuple[Json, list[Part]]]) -> None:
    means: dict[str, collections.Counter] = {}
    for job in JOBS:
        for tail in (False, True):
            if chosen := [parts for way, parts in ways if (way["job"], way["tail"]) == (job, tail)]:
                mean = means[f"{job}, {'last 10%' if tail else 'to 90%'} ({len(chosen)} ways)"] = collections.Counter()
                for part in (part for parts in chosen for part in parts):
                    for name in ((part.stage, part.what), ("all stages", part.what), ("all stages", "all")):
                        mean[name] += part.ms / len(chosen)
    stages = ("signing", "original", "cell", "total", "repair", "all stages")
    names = sorted(dict.fromkeys(name for mean in means.values() for name in mean), key=lambda it: (stages.index(it[0]), it[1] == "all"))
    rows = [[*name, *(mean[name] for mean in means.values())] for name in names]
    show("The way of the vote that came last: mean ms", ["stage", "part", *means], (row for row in rows if max(row[2:]) >= 1.5))

    causes: dict[str, collections.Counter] = collections.defaultdict(collections.Counter)
    for way, parts in ways:
        if way["tail"]:
            usual = next((mean for name, mean in means.items() if name.startswith(f"{way['job']}, to")), collections.Counter())
            part = max(parts, key=lambda it: it.ms - usual[it.stage, it.what])
            causes[f"{part.stage}: {part.what}{condition(network, way['slot'], part)}"][way["job"]] += 1
    totals = sum(causes.values(), collections.Counter())
    rows = [[name, *(100 * it[job] / totals[job] for job in totals)] for name, it in sorted(causes.items(), key=lambda it: -it[1].total())]
    show("Why the last 10% were last: % of their ways, by the part that most exceeded the usual", ["part", *totals], (row for row in rows if max(row[1:]) >= 2))


def condition(network: Network, slot: int, part: Part) -> str:
    """What was wrong with the node at which this part was spent, if that can have lengthened it."""
    faults = network.faults(slot)[part.node]
    if part.what == "distance":
        return ""
    if part.what == "disk" and "slow-disk" in faults:
        return ", with a slow disk"
    if "slow-cpu" in faults:
        return ", with a slow CPU"
    if part.stolen >= STALLED:
        return ", on a stalled machine"
    if part.what.startswith("held") and "clock-skew" in faults:
        return ", with a wrong clock"
    return ", of 1,000 keys or more" if part.stage == "signing" and network.nodes[part.node]["keys"] >= 1000 else ""


def table(picks: Path, folder: Path) -> None:
    network, picked = Network(folder), json.loads(picks.read_text())["ways"]
    hosts = {path.name: load(path) for path in folder.rglob("ways-*.json.xz")}.values()
    all_hops = {key: hop for host in hosts for key, hop in host["hops"].items()}
    ways = [(way, parts) for way in picked if (parts := parts_of(network, all_hops, way))]
    print(f"## {network.described['scenario']}, seed {network.described['seed']}\n")
    print(f"{len(network.nodes):,} nodes and {network.chain['validators']:,} validators. Phases are from {network.hosts} machines with {network.cores:,} cores,")
    print(f"of the run's {max(1, len(network.described['hosts']))}, and ways from {len(hosts)}. Of {len(picked):,} ways, {len(ways):,} could be followed to their signers.")
    if early := sum(it["too early"] for nodes in network.by_slot.values() for it in nodes.values()):
        print(f"**{early:,} messages were counted before the plan asks for their votes,** so seats or clocks may be wrong.")
    show_slots(network)
    groups = collections.defaultdict(list)
    for place, slot in enumerate(network.slots):
        is_special = any(it["at"] <= place < it["at"] + it["for"] for it in network.scenario.get("phase", []))
        groups[f"Slot {place}" if is_special else "Ordinary slots"].append(slot)
    for name, slots in groups.items():
        print(f"\n### {name}")
        show_phases(network, slots)
        show_machines([host["spent"] for host in hosts], slots)
        show_ways(network, [it for it in ways if it[0]["slot"] in slots])
    rows = []
    for way, parts in {(it["slot"], it["job"]): (it, parts) for it, parts in ways if it["job"] == "owed"}.values():
        longest = [it for it in parts if it in sorted(parts, key=lambda it: -it.ms)[:3]]
        told = "; ".join(f"{it.stage}: {it.what} {it.ms:.0f} (node {it.node}{condition(network, way['slot'], it)})" for it in longest)
        rows.append([way["slot"] - network.slots[0], str(way["node"]), sum(it.ms for it in parts), told])
    print("\n### The very last")
    show("The last node to count the owed votes, and the longest parts of its way", ["slot", "node", "ms", "parts"], rows)


def main() -> None:
    match sys.argv[1:]:
        case ["run", folder, *devnet]:
            raise SystemExit(run(Path(folder), devnet))
        case ["reduce", folder, small]:
            reduce(Path(folder), Path(small))
        case ["pick", picks, collected]:
            pick(Path(picks), Path(collected))
        case ["trace", folder, small, picks]:
            follow(Path(folder), Path(small), Path(picks))
        case ["table", picks, collected]:
            table(Path(picks), Path(collected))
        case ["all", folder, *devnet]:
            records = Path(folder)
            verdict, reduced, picked = run(records, devnet), records / "small", records / "picks.json"
            reduce(records, reduced)
            pick(picked, reduced)
            follow(records, reduced, picked)
            table(picked, reduced)
            raise SystemExit(verdict)
        case _:
            raise SystemExit(__doc__)


if __name__ == "__main__":
    main()
