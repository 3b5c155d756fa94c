"""The rules of a small proof-of-stake chain, and its store. Nothing here calls Sealcast.

- A validator votes for a block's hash only if that block builds on the highest certified block that it knows.
- A block is certified by two thirds of the stake, and final once a child of it is certified in the very next slot.
- A change of validators takes effect `DELAY` slots after its block, if that is final.

The first rule is the lock. Sealcast keeps a key from voting twice in a slot; keeping the lock is the chain's job.
"""

import hashlib
import json
import os
from pathlib import Path
from typing import Any, TypedDict

Json = dict[str, Any]

DELAY = 6
GENESIS = "0x" + "00" * 32


class Block(TypedDict):
    slot: int
    parent: str
    validator_set: int  # How many changes are in effect for those who vote on it.
    change: Json | None  # Fields for the post of an epoch.


class Certified(TypedDict):
    block: Block
    certificate: Json | None  # It needs none if it is the parent of a certified block of the same validator set.


def digest(thing: object) -> str:
    return "0x" + hashlib.sha256(json.dumps(thing, sort_keys=True).encode()).hexdigest()


def tips(blocks: list[Certified]) -> set[str]:
    """The hashes of those that need their certificate. So a gap of any length takes few signature checks."""
    parents = {(it["block"]["parent"], it["block"]["validator_set"]) for it in blocks}
    return {root for it in blocks if (root := digest(it["block"]), it["block"]["validator_set"]) not in parents}


def only_tips_certified(blocks: list[Certified]) -> list[Certified]:
    kept = tips(blocks)
    return [it if digest(it["block"]) in kept else Certified(block=it["block"], certificate=None) for it in blocks]


class Chain:
    """All certified blocks. Each is on the disk before it counts, so a restart keeps the lock."""

    def __init__(self, file: Path) -> None:
        self.blocks = {GENESIS: Block(slot=-1, parent=GENESIS, validator_set=0, change=None)}
        self.certified: list[Certified] = []
        self.changes_up_to = {GENESIS: 0}
        self.best = GENESIS
        self.final = [GENESIS]
        self.changes: dict[int, Json] = {}  # The final ones, by the epoch in which they take effect.
        self.set_roots: dict[int, str] = {}
        self.store = file.open("a+b")
        self.store.seek(0)
        whole = self.store.read().rpartition(b"\n")
        self.store.truncate(len(whole[0]) + len(whole[1]))  # A crash may have cut the last line short.
        for line in whole[0].splitlines():
            self._apply(json.loads(line))

    def set_in(self, slot: int) -> int:
        return sum(epoch <= slot for epoch in self.changes)

    def final_slot(self) -> int:
        return self.blocks[self.final[-1]]["slot"]

    def propose(self, slot: int, wanted: dict[int, Json]) -> Block:
        """It takes the next of the `wanted` changes, once the last is in effect."""
        count = self.set_in(slot)
        change = wanted.get(count) if self.changes_up_to[self.best] == count else None
        return Block(slot=slot, parent=self.best, validator_set=count, change=change)

    def may_vote_for(self, block: Block) -> bool:
        return block["parent"] == self.best and self.fits(block)

    def fits(self, block: Block) -> bool:
        parent = self.blocks.get(block["parent"])
        if parent is None or block["change"] and self.changes_up_to[block["parent"]] != block["validator_set"]:
            return False
        return parent["slot"] < block["slot"] and parent["validator_set"] <= block["validator_set"]

    def after(self, slot: int) -> dict[str, Certified]:
        """By hash, in order of slot."""
        later = sorted((it for it in self.certified if it["block"]["slot"] > slot), key=lambda it: it["block"]["slot"])
        return {digest(it["block"]): it for it in later}

    def add(self, blocks: list[Certified]) -> None:
        """The certificates of their tips must have been verified."""
        self._keep({"blocks": only_tips_certified(blocks)})

    def add_set_root(self, validator_set: int, root: str) -> None:
        self._keep({"validator_set": validator_set, "root": root})

    def _keep(self, entry: Json) -> None:
        self.store.write(json.dumps(entry).encode() + b"\n")
        self.store.flush()
        os.fsync(self.store.fileno())
        self._apply(entry)

    def _apply(self, entry: Json) -> None:
        if "root" in entry:
            self.set_roots[entry["validator_set"]] = entry["root"]
        for certified in entry.get("blocks", []):
            self._extend(certified)

    def _extend(self, certified: Certified) -> None:
        block, root = certified["block"], digest(certified["block"])
        if root in self.blocks or not self.fits(block):
            return
        self.blocks[root] = block
        self.certified.append(certified)
        self.changes_up_to[root] = self.changes_up_to[block["parent"]] + bool(block["change"])
        if block["slot"] > self.blocks[self.best]["slot"]:
            self.best = root
        if block["slot"] - 1 == self.blocks[block["parent"]]["slot"] > self.final_slot():
            self._finalise(block["parent"])

    def _finalise(self, root: str) -> None:
        path = []
        while self.blocks[root]["slot"] > self.final_slot():
            path.append(root)
            root = self.blocks[root]["parent"]
        if root != self.final[-1]:
            raise RuntimeError("two branches are final, so a third of the stake has broken the rules")
        for root in reversed(path):
            self.final.append(root)
            if change := self.blocks[root]["change"]:
                self.changes[self.blocks[root]["slot"] + DELAY] = change
