#!/usr/bin/env python3
"""A block builder in miniature. It takes each slot's attestation as soon as one value has two thirds of the stake.

Usage: builder.py [NODE_URL] [HOW_MANY_SLOTS]
"""

import json
import sys
from urllib.error import HTTPError
from urllib.request import urlopen

node = sys.argv[1] if len(sys.argv) > 1 else "http://127.0.0.1:5052"
slots_left = int(sys.argv[2]) if len(sys.argv) > 2 else float("inf")

for line in urlopen(f"{node}/sealcast/v1/events?topics=quorum"):
    if not line.startswith(b"data:"):
        continue
    quorum = json.loads(line.removeprefix(b"data:"))
    slot, head = quorum["slot"], (quorum["data"].get("value") or quorum["data"]["beacon_block_root"])[:10]
    try:
        with urlopen(f"{node}/sealcast/v1/attestations/{slot}") as reply:
            attestations = json.load(reply)["data"]
    except HTTPError as error:
        print(f"slot {slot}: {json.load(error)['message']}", file=sys.stderr)
        continue

    # The value with the most votes comes first, but another may have the stake.
    best = next(it for it in attestations if it["data"] == quorum["data"])
    # SSZ marks a bitlist's length with one more set bit.
    votes = int(best["aggregation_bits"], 16).bit_count() - 1
    stake = f"{quorum['stake']} of {quorum['total_stake']} stake"
    print(f"slot {slot}: {stake} for {head}, {votes} votes in one attestation", flush=True)
    slots_left -= 1
    if slots_left == 0:
        break
else:
    sys.exit("the node closed the stream")
