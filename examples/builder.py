#!/usr/bin/env python3
"""A block builder in miniature. It follows a node's event stream, and takes a slot's attestations as soon as they
hold two thirds of the votes.

Usage: builder.py [NODE_URL] [HOW_MANY_SLOTS]
"""

import json
import sys
from collections import defaultdict
from urllib.request import urlopen

node = sys.argv[1] if len(sys.argv) > 1 else "http://127.0.0.1:5052"
slots_left = int(sys.argv[2]) if len(sys.argv) > 2 else float("inf")


def get(path):
    with urlopen(node + path) as reply:
        return json.load(reply)["data"]


def count(bitlist):
    # SSZ marks a bitlist's length with one more set bit.
    return int(bitlist, 16).bit_count() - 1


def voters(slot):
    return sum(len(it["validators"]) for it in get(f"/eth/v1/beacon/states/head/committees?slot={slot}"))


slot, built = -1, False
for line in urlopen(node + "/sealcast/v1/events"):
    if not line.startswith(b"data:"):
        continue
    aggregate = json.loads(line.removeprefix(b"data:"))
    if int(aggregate["data"]["slot"]) > slot:
        slot, built, votes = int(aggregate["data"]["slot"]), False, defaultdict(dict)
        everyone = voters(slot)
    if built or int(aggregate["data"]["slot"]) < slot:
        continue

    # Each event is a running total, and replaces the last for its value and committee.
    by_committee = votes[json.dumps(aggregate["data"])]
    by_committee[aggregate["committee_index"]] = count(aggregate["aggregation_bits"])
    if 3 * sum(by_committee.values()) >= 2 * everyone:
        best = get(f"/sealcast/v1/attestations/{slot}")[0]
        head = best["data"]["beacon_block_root"][:10]
        print(f"slot {slot}: {count(best['aggregation_bits'])} of {everyone} votes for {head} in one attestation", flush=True)
        built, slots_left = True, slots_left - 1
        if slots_left == 0:
            break
else:
    sys.exit("the node closed the stream")
