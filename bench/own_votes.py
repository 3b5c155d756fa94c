#!/usr/bin/env python3
"""Holds what each node of a devnet says of its own votes against what the other roster nodes really hold.

Usage: bench/own_votes.py SEALCAST SCENARIO OUT_DIR [DEVNET_FLAG...]

A vote that is called delivered and that no other node holds is a missed alarm. One that is called left out and that
most hold is a false alarm. Slots are read soon after their end, so a node that is down just then is not asked.
"""

import json
import subprocess
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.request import ProxyHandler, build_opener


def get(node, path):
    try:
        return json.load(build_opener(ProxyHandler({})).open(node["api"] + path, timeout=0.5))["data"]
    except OSError:
        return None


def read(node, slot):
    """The node's word on each of its own votes, and the validators in its aggregates."""
    own = get(node, "/sealcast/v1/validators?limit=10000")
    aggregates = get(node, f"/sealcast/v1/aggregates/{slot}")
    committees = get(node, f"/eth/v1/beacon/states/head/committees?epoch={slot}")
    if None in (own, aggregates, committees) or (get(node, "/sealcast/v1/node") or {}).get("node") is None:
        return None
    said = {it["validator"]: vote for it in own["validators"] for vote in it["latest"] if vote["slot"] == slot}
    held = set()
    for aggregate in aggregates:
        bits = int.from_bytes(bytes.fromhex(aggregate["aggregation_bits"][2:]), "little")
        members = committees[int(aggregate["committee_index"])]["validators"]
        held |= {int(member) for position, member in enumerate(members) if bits >> position & 1}
    return said, held


def main(sealcast, scenario, out, *flags):
    listing, table = Path(out) / "nodes.json", defaultdict(Counter)
    listing.unlink(missing_ok=True)
    with subprocess.Popen([sealcast, "devnet", scenario, "--out", out, *flags]) as devnet, ThreadPoolExecutor(32) as pool:
        while devnet.poll() is None and not listing.exists():
            time.sleep(0.5)
        nodes, done = json.loads(listing.read_text()), -1
        while devnet.poll() is None:
            time.sleep(0.3)
            status = next(filter(None, (get(node, "/sealcast/v1/status") for node in nodes)), None)
            slot = (status["since_genesis_ms"] - 300) // status["slot_ms"] - 1 if status else done
            if slot <= done:
                continue
            done, readings = slot, zip(nodes, pool.map(read, nodes, [slot] * len(nodes)))
            readings = {node["id"]: reading for node, reading in readings if reading}
            holders = Counter(validator for _, held in readings.values() for validator in held)
            for node, (said, held) in readings.items():
                for validator, vote in said.items():
                    others = holders[validator] - (validator in held)
                    reach = "none" if others == 0 else "most" if 2 * others >= len(readings) else "some"
                    if (vote["outcome"], reach) == ("delivered", "none"):
                        answer = get(nodes[node], f"/sealcast/v1/votes/{slot}?id={validator}")
                        print(f"node {node}: {answer}; not read: {sorted(set(range(len(nodes))) - set(readings))}")
                    table[vote["outcome"], vote["reason"], reach][node] += 1
    for (outcome, reason, reach), by_node in sorted(table.items()):
        where = f"  at nodes {sorted(by_node)}" if len(by_node) < 8 else ""
        print(f"{by_node.total():8}  {outcome:10} {reason:14} held by {reach} of the others{where}")


if __name__ == "__main__":
    main(*sys.argv[1:])
