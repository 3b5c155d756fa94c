"""A made-up beacon chain with late and missed blocks and deep reorgs. All of it follows from the seed."""

import random
from functools import cache

import eth
from world import SLOT, at

EPOCH, COMMITTEES = 4, 2
NODES, KEYS = list(range(6)), 32
APART, VICTIMS = [4, 5], [0, 1, 4, 5]
VALIDATORS = len(NODES) * KEYS
WARM_UP, EPISODE = 2, 3  # in epochs
KINDS = ["late block", "reorg", "justified less", "missed blocks", "slow clock", "reorg", "justified less", "pause"]
EPOCHS = WARM_UP + EPISODE * len(KINDS)
FORK_VERSION = "0x05000000"
CONSTANTS = {
    "fork_version": FORK_VERSION,
    "genesis_validators_root": "0x" + "a7" * 32,
    "max_validators_per_committee": 2048,
}


def keys(node):
    return range(node * KEYS, (node + 1) * KEYS)


def signer_of(node):
    return f"signer-{node}" if node in APART else f"node-{node}"


@cache
def public_key(validator):
    return eth.to_hex(eth.public_key(validator).to_compressed_bytes())


class Chain:
    def __init__(self, seed):
        self.seed, self.messages, self.shuffled = seed, eth.Messages(CONSTANTS), cache(eth.shuffled)
        kinds = self.draw("episodes").sample(KINDS, len(KINDS))
        # Each begins in the second slot of an epoch, so that some keys have voted in it and others have not.
        self.episodes = {(WARM_UP + EPISODE * number) * EPOCH + 1: kind for number, kind in enumerate(kinds)}
        self.reorgs = [slot for slot, kind in self.episodes.items() if kind == "reorg"]
        self.block_time = cache(self._block_time)

    def draw(self, *purpose):
        return random.Random(repr((self.seed, *purpose)))

    def _block_time(self, slot):
        """None if it is missed."""
        rng = self.draw("block", slot)
        timely, late = at(slot, rng.uniform(0.02, 0.25)), at(slot, rng.uniform(0.4, 0.95))
        if slot == 0:
            return -SLOT * 10
        if any(self.episodes.get(slot - back) == "missed blocks" for back in range(EPOCH + 1)):
            return None
        if slot in self.episodes:
            return late if self.episodes[slot] in ("late block", "slow clock") else timely
        return rng.choice([timely] * 4 + [late, None])

    def head(self, time, limit=None):
        """The slot of the last block that had come by then."""
        last = max(int(time // SLOT), 0) if limit is None else max(limit, 0)
        return next(s for s in range(last, -1, -1) if s == 0 or (self.block_time(s) or time + 1) <= time)

    def branch(self, time):
        return sum(at(slot, 0.7) <= time for slot in self.reorgs)

    def root(self, slot, time):
        """Of the last block up to this slot. A reorg goes deep enough to change its own epoch's committees."""
        block = self.head(time, slot)
        forks = [self.head(at(s), (s // EPOCH - 1) * EPOCH - 1) for s in self.reorgs[: self.branch(time)]]
        return eth.to_hex(self.draw("root", block, sum(fork <= block for fork in forks)).randbytes(32))

    def dependent_root(self, epoch, time):
        return self.root((epoch - 1) * EPOCH - 1, time)

    def committees(self, slot, time):
        order = self.shuffled(
            VALIDATORS, eth.digest(f"{slot // EPOCH}{self.dependent_root(slot // EPOCH, time)}".encode())
        )
        size, first = VALIDATORS // (EPOCH * COMMITTEES), slot % EPOCH * COMMITTEES
        return [order[size * number : size * (number + 1)] for number in range(first, first + COMMITTEES)]

    def checkpoint(self, epoch, time):
        return {"epoch": str(epoch), "root": self.root(epoch * EPOCH, time)}

    def value(self, slot, time, source=None):
        source = max(slot // EPOCH - 1, 0) if source is None else source
        ends = {"source": self.checkpoint(source, time), "target": self.checkpoint(slot // EPOCH, time)}
        return {"slot": str(slot), "index": "0", "beacon_block_root": self.root(slot, time), **ends}
