"""Finds conflicts, as the fourth promise defines them, among all that any signer of a key has released in any life.

A signature counts for the keys whose secrets reproduce it. One that no keys reproduce fails the run.
"""

import itertools
from collections import defaultdict
from collections.abc import Hashable, Iterable
from typing import Any

import eth

Json = dict[str, Any]
OWN_VALUE, BLOCK = bytes.fromhex("53560001"), bytes(4)
BLOCK_ROOTS = ("parent_root", "state_root", "body_root")


def vote_message(messages: eth.Messages, data: Json) -> bytes:
    """What a vote of either form signs."""
    if "value" not in data:
        return messages.vote(data)
    return eth.digest(eth.merkle([eth.leaf(data["slot"]), eth.from_hex(data["value"])]) + OWN_VALUE + messages.fork)


def block_message(messages: eth.Messages, header: Json) -> bytes:
    numbers = [eth.leaf(header["slot"]), eth.leaf(header["proposer_index"])]
    root = eth.merkle(numbers + [eth.from_hex(header[name]) for name in BLOCK_ROOTS])
    return eth.digest(root + BLOCK + messages.fork)


def message_of(messages: eth.Messages, it: Json) -> bytes:
    match it["kind"]:
        case "vote":
            return vote_message(messages, it["data"])
        case "block":
            return block_message(messages, it["header"])
        case "seal":
            return messages.seal(it["slot"], it["committee"], it["batcher"])
        case _:
            return messages.membership(it["slot"], it["committee"], it["bits"])


class Verdict:
    """For each clause, how many cases it has judged, and those that broke it."""

    def __init__(self, chain: Json, record: Iterable[Json]) -> None:
        self.checked: dict[str, int] = defaultdict(int)
        self.broken: dict[str, list[str]] = defaultdict(list)
        self.messages = eth.Messages(chain)
        # By clause and place, each message that was signed there, and the first entry that showed it.
        self.signed: dict[tuple[str, Hashable], dict[bytes, Json]] = defaultdict(dict)
        self.spans: dict[int, set[tuple[int, int]]] = defaultdict(set)
        self.last_target: dict[int, int] = {}
        self.slots_per_epoch: int = chain["slots_per_epoch"]
        for it in record:
            if it["kind"] == "export":
                self.judge_export(it)
            elif "signature" in it:
                self.take(it)
        for (clause, place), entries in self.signed.items():
            self.say(clause, len(entries) == 1, (place, *entries.values()))
        for key, spans in self.spans.items():
            pairs = itertools.combinations(sorted(spans), 2)
            surrounding = [(a, b) for a, b in pairs if a[0] < b[0] and b[1] < a[1]]
            self.checked["no_surround"] += len(spans) - 1
            self.say("no_surround", not surrounding, (key, surrounding))

    def say(self, clause: str, holds: bool, case: object) -> None:
        self.checked[clause] += 1
        if not holds:
            self.broken[clause].append(str(case))

    def take(self, it: Json) -> None:
        message = message_of(self.messages, it)
        keys = next((keys for keys in it["maybe_by"] if eth.sign(keys, message) == it["signature"]), None)
        self.say("signature_is_traced", keys is not None, it)
        for key in keys or []:
            for place in self.places(it, key):
                self.signed[place].setdefault(message, it)

    def places(self, it: Json, key: int) -> list[tuple[str, Hashable]]:
        """Where this key may have signed nothing else."""
        match it["kind"]:
            case "block":
                return [("one_block", (key, int(it["header"]["slot"])))]
            case "seal":
                return [("one_batcher", (key, it["slot"]))]
            case "membership":
                return [("one_membership", (key, it["slot"], it["committee"]))]
        data = it["data"]
        slot = int(data["slot"])
        target = int(data["target"]["epoch"]) if "target" in data else slot // self.slots_per_epoch
        self.last_target[key] = max(target, self.last_target.get(key, 0))
        if "value" in data:
            return [("one_value", (key, slot))]
        self.spans[key].add((int(data["source"]["epoch"]), target))
        return [("one_value", (key, slot)), ("one_target", (key, target))]

    def judge_export(self, it: Json) -> None:
        """It must rule out another vote in any epoch that the key has voted in, and one that would surround any."""
        for key in it["keys"]:
            if key in self.last_target:
                spans = it["spans"].get(str(key), [])
                source, target = (max((span[end] for span in spans), default=-1) for end in (0, 1))
                last_source = max((span[0] for span in self.spans[key]), default=0)
                self.say("export_covers", target >= self.last_target[key] and source >= last_source, (key, it["at"]))
