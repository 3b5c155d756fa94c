"""Step 2: when each node finished each phase. `reduce` finds that on a host, and `Network` joins the hosts' files."""

import collections
import math
import multiprocessing
import statistics
from pathlib import Path

from .common import JOBS, PHASES, Json, collected, quantile, reaching, save
from .records import Host, Plan, Run

# The limit's prices, on a core that nobody shares: see lab/sim/costs/quiet.toml.
SIGN_MS, CHECK_MS, SIGNATURE_MS = 0.443 + 0.212 + 0.205, 0.692 + 0.237, 0.0241 + 0.0227

# The pool's processes inherit these.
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
        for name, job in JOBS.items():
            seats = plan.seats[name]
            counted = [(it, new) for it in trace.counted if (new := it.new & seats[it.committee])]
            done: Json = found[slot]["jobs"].setdefault(name, {})
            if job.share == 1:
                done["held"], done["in time"] = [0] * len(seats), [0] * len(seats)
                for message, new in counted:
                    done["held"][message.committee] += new.bit_count()
                    done["in time"][message.committee] += new.bit_count() * (message.accepted <= job.due * HOST.slot_ms)
            # A whole job ends with the node's last vote. Whether it then had all is told from the other nodes' counts.
            wanted = sum(it.bit_count() for it in (seats if job.share < 1 else (new for _, new in counted)))
            if not (last := reaching((((it, new), new.bit_count()) for it, new in counted), job.share * wanted)):
                continue
            message, new = last
            asked, source = plan.asked[message.committee], plan.source[message.committee]
            planned = (it for it in range(new.bit_length()) if new >> it & 1 and source[it] >= 0)
            done["checked"] = message.accepted
            if (seat := max(planned, key=asked.__getitem__, default=None)) is not None:
                done["vote"] = [message.committee, seat, source[seat], asked[seat]]
            own = [(it, new) for it, new in counted if it.sender == "signer"]
            column = [(it, new) for it, new in counted if it.committee in merged]
            row = [(it, new & plan.homes[it.committee].get(home, 0)) for it, new in column]
            for phase, messages in zip(PHASES, (own, row, column), strict=False):
                votes = [(it.accepted, new.bit_count()) for it, new in messages if new]
                if votes:
                    done[phase] = reaching(votes, job.share * sum(count for _, count in votes))
            arrivals = sorted((it.arrived, new.bit_count()) for it, new in counted)
            done["totals at everybody"] = reaching(arrivals, job.share * wanted)
            if own and job.share == 1:
                message, new = own[-1]
                done["signing"] = round(message.accepted - plan.asked[message.committee][new.bit_length() - 1], 1)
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
        described["nodes"] = [
            {"region": it["region"], "host": it["host"], "keys": sum(end - first for first, end in it["validators"])}
            for it in HOST.nodes
        ]
        asks = {slot: [[*ask, votes] for ask, votes in plan.votes.items()] for slot, plan in PLANS.items()}
        save(small / "run.json.xz", {"run": described, "scenario": HOST.scenario_text, "asks": asks})


class Network(Run):
    """All hosts' phases."""

    def __init__(self, folder: Path) -> None:
        self.shared = collected(folder, "run.json.xz", "reduce")[0]
        super().__init__(self.shared["run"], self.shared["scenario"])
        hosts = collected(folder, "phases-*.json.xz", "reduce")
        self.cores, self.hosts = sum(it["cores"] for it in hosts), len(hosts)
        self.by_slot: dict[int, dict[int, Json]] = collections.defaultdict(dict)
        for host in hosts:
            for node, slots in host["nodes"].items():
                for slot, found in slots.items():
                    self.by_slot[int(slot)][int(node)] = found
        self.jobs = {
            (slot, job): self.job(slot, job)
            for slot in self.slots
            for job in JOBS
            if self.begins(slot, job) is not None
        }

    def begins(self, slot: int, job: str, region: str | None = None) -> Json:
        """When the last signer that the job needs is asked, or when word of that can have come to a region."""
        asks = [it for it in self.shared["asks"][str(slot)] if JOBS[job].after < it[1] / self.slot_ms <= JOBS[job].by]
        times = sorted(
            (at + (self.distance(self.nodes[node]["region"], region) if region else 0), votes)
            for node, at, votes in asks
        )
        return reaching(times, JOBS[job].share * sum(votes for _, votes in times))

    def job(self, slot: int, job: str) -> dict[int, Json]:
        """By node, in the order in which they finished. One that lacks a vote which half of them have never does."""
        done = {node: it["jobs"][job] for node, it in self.by_slot[slot].items()}
        if JOBS[job].share == 1:
            usual = [
                statistics.median_high(counts) for counts in zip(*(it["held"] for it in done.values()), strict=True)
            ]
            for it in done.values():
                it["short"] = sum(held < most for held, most in zip(it["in time"], usual, strict=True))
                if any(held < most for held, most in zip(it["held"], usual, strict=True)):
                    it["checked"] = math.inf
        return dict(sorted(done.items(), key=lambda it: it[1].setdefault("checked", math.inf)))

    def limit(self, slot: int, job: str) -> float:
        """When 90% of the nodes could have finished, had each vote gone straight there and been checked once."""
        regions = [self.nodes[node]["region"] for node in self.jobs[slot, job]]
        comes = {region: self.begins(slot, job, region) for region in set(regions)}
        check = (CHECK_MS + self.chain["committees"] * SIGNATURE_MS) * max(1, len(self.nodes) / self.cores)
        return float(quantile((comes[it] for it in regions), 0.9) + SIGN_MS + check)
