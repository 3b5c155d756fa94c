#!/usr/bin/env python3
"""Times a chain's own values through each HTTP interface, with 1,000 validators and with 400,000.

Usage: own_values.py SEALCAST. It needs the same free ports as interfaces.py.
"""

import os
import signal
import sys
import time
from pathlib import Path

from interfaces import OPENER, PORT, ask, next_slot, node, request, show, timed

API, SLOT_SECONDS = "/sealcast/v1", 8
MOST_SINGLES = 20_000
# In the first two the signer may be barred.
SLOTS = 5


def post_slot(slot: int, count: int, port: int) -> None:
    for epoch in range(slot, slot + 3):
        ask(f"{API}/chain/epochs", {"epoch": str(epoch), "seed": f"0x{epoch:064x}", "changes_before": "0"}, port)
    values = [f"0x{it:064x}" for it in range(count)]
    body = {"nonce": ask(f"{API}/chain", port=port)["data"]["nonce"], "slot": str(slot), "values": values}
    timed(f"a post of {count} values", request(f"{API}/chain/slots", body, port))


def signed(slot: int, voters: list[str]) -> list[dict[str, object]]:
    """By the second node."""
    data, duties = {"slot": str(slot), "value": f"0x{0:064x}"}, f"/eth/v1/validator/duties/attester/{slot}"
    answers = ask(f"{API}/signer/vote", {"validators": voters, "data": data}, PORT + 1)["data"]
    return [
        {"committee_index": duty["committee_index"], "attester_index": duty["validator_index"], "data": data}
        | {"signature": answer["signature"]}
        for duty, answer in zip(ask(duties, voters)["data"], answers, strict=True)
    ]


def read(slot: int, threshold: str) -> None:
    began = time.monotonic()
    with OPENER.open(request(f"{API}/events?topics=quorum&threshold={threshold}"), timeout=SLOT_SECONDS) as lines:
        next(line for line in lines if line.startswith(b"id:"))
    show(f"a new subscriber's event at {threshold}", time.monotonic() - began)
    for name, path in (
        ("aggregates", f"aggregates/{slot}"),
        ("aggregates again", f"aggregates/{slot}"),
        ("an old slot's aggregates", f"aggregates/{slot - 2}"),
        ("the set's root", f"validator_sets/{slot}"),
        ("the set's root again", f"validator_sets/{slot + 1}"),
        ("certificates with proofs", f"certificates/{slot}?proofs=true"),
    ):
        timed(name, request(f"{API}/{path}"))


def measure(binary: str, validators: int) -> None:
    """The first node counts singles, which a second node of the same chain signs."""
    print(f"{validators} validators")
    genesis = int(time.time())
    voters = [str(it) for it in range(min(validators, MOST_SINGLES + 1))]
    chain = f"--external-feed --genesis-time {genesis} --slot-ms {SLOT_SECONDS}000"
    flags = "--chain-token-file secret"
    with (
        node(binary, 0, chain, flags, validators),
        node(binary, 1, chain, f"{flags} --signer-endpoints --interop-keys 0-{voters[-1]}", validators) as signer,
    ):
        for turn in range(SLOTS):
            slot = next_slot(genesis, SLOT_SECONDS)
            post_slot(slot, 16, PORT)
            post_slot(slot, 1, PORT + 1)
            if turn >= 2:
                votes = signed(slot, voters)
                signer.send_signal(signal.SIGSTOP)
                for some in votes[:1], votes[1:]:
                    timed(f"{len(some)} singles", request("/eth/v2/beacon/pool/attestations", some))
                signer.send_signal(signal.SIGCONT)
        read(slot, f"{len(voters)}/{validators}")


if __name__ == "__main__":
    os.umask(0o077)
    for size in 1000, 400_000:
        measure(str(Path(sys.argv[1]).resolve()), size)
