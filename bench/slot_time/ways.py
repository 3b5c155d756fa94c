"""Steps 3 and 4: picks the votes to trace, finds their hops on each host, and joins those into ways."""

import collections
import functools
import json
import math
import multiprocessing
from collections.abc import Iterable
from pathlib import Path

from .common import Json, save
from .phases import Network
from .records import Host
from .sampling import SAMPLE_MS, THREADS

# Ways that are traced for each job and slot: evenly spaced among the nodes up to the 90%, and among the rest.
WAYS_OF_MOST, WAYS_OF_TAIL = 36, 24
MACHINE = ("busy", "idle", "iowait", "stolen", "launcher", "sampler")

# The pool's processes inherit this.
HOST: Host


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
    for slot in network.slots:
        windows.append([slot, "whole slot", 0, network.slot_ms])
        windows += [
            [slot, f"tenth {it}", it * network.slot_ms / 10, (it + 1) * network.slot_ms / 10] for it in range(10)
        ]
    picks.write_text(json.dumps({"ways": ways, "windows": windows}))


def overlap(spans: Iterable[tuple[float, float]], first: float, last: float) -> float:
    return sum(max(0, min(end, last) - max(start, first)) for start, end in spans)


def thread_time(
    node: int, slot: int, thread: str, span: tuple[float, float], jobs: Iterable[tuple[float, float]]
) -> list[float]:
    """How long a thread ran, and waited for a core, in one job. Jobs between two samples share their figures."""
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
        is_repair = it.is_answer and any(
            to == it.sender and asked < at < it.arrived for at, to in trace.requests[committee]
        )
        signed, checked = (asked, it.accepted), (it.checking, it.accepted)
        found[f"{slot} {committee} {seat} {node}"] = {
            "sender": it.sender,
            "as": "repair" if is_repair else "original" if not it.is_sum else "total" if it.is_answer else "cell",
            "times": [it.arrived, it.checking, it.accepted],
            "first came": next((at for at, seats in trace.came[committee] if seats >> seat & 1), it.arrived),
            "behind": round(overlap(trace.checks.items(), it.arrived, it.checking), 1),
            "thread": thread_time(node, slot, "signer", signed, [signed])
            if it.sender == "signer"
            else thread_time(node, slot, "checker", checked, trace.checks.items()),
            "stolen": HOST.stolen(slot, it.arrived - 100, it.accepted + 50),
            "sent": sent,
        }
    return found


def follow(folder: Path, small: Path, picks: Path) -> None:
    global HOST
    HOST, picked, spent = Host(folder), json.loads(picks.read_text()), {}
    with multiprocessing.Pool() as pool:
        found = {
            key: hop
            for some in pool.map(functools.partial(hops, picked["ways"]), HOST.own, 1)
            for key, hop in some.items()
        }
    for slot, job, first, last in picked["windows"]:
        span = HOST.around(slot, first + SAMPLE_MS / 2, last - SAMPLE_MS / 2)
        figures = {name: HOST.grew(name, span) for name in MACHINE}
        figures |= {
            f"{it} {what}": sum(HOST.grew(f"{node} {it} {what}", span) for node in HOST.own)
            for it in THREADS
            for what in ("ran", "waited")
        }
        spent[f"{slot} {job}"] = figures | {
            "cores": HOST.grew("at", span) * HOST.cores,
            "nodes": HOST.grew("at", span) * len(HOST.own),
        }
    save(small / f"ways-{HOST.index}.json.xz", {"host": HOST.index, "hops": found, "spent": spent})


# The `stage` is the kind of message that the hop carried. `stolen` is the hypervisor's share of `node`'s machine then.
Part = collections.namedtuple("Part", "stage what ms node stolen")


def parts_of(network: Network, all_hops: Json, way: Json) -> list[Part] | None:
    """A way's parts, from its job's beginning on. None if it passed a node that was left out."""
    (committee, seat, source, asked), slot, node = way["vote"], way["slot"], way["node"]
    backwards: list[Part] = []
    while len(backwards) < 200 and (hop := all_hops.get(f"{slot} {committee} {seat} {node}")):
        (arrived, checking, accepted), (ran, waited), stage, sender = (
            hop["times"],
            hop["thread"],
            hop["as"],
            hop["sender"],
        )
        if sender == "signer":
            here = {"disk, or stopped": accepted - asked - ran - waited, "computing": ran, "waiting for a core": waited}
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
