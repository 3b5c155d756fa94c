"""The network under test and its chain. All of it follows from the seed, so the judge can work it out again."""

import random
from functools import cache
from itertools import accumulate

import eth

SLOT = 4.0
COMMITTEES = 4
ROW_SIZE = 4
# Keys in each roster node's signer. The small ones announce memberships early, and the large ones do not.
SIGNER_KEYS = [24, 640, 320, 480, 32, 256, 128, 400, 28, 200, 32, 160]
CLIENT_KEYS = 64  # further validators of each operator, whose keys only the audit's client uses
WITNESSES = 3  # keys of each embedded signer that the audit asks to sign
ROSTER = list(range(len(SIGNER_KEYS)))
BUILDER = len(ROSTER)
NODES = [*ROSTER, BUILDER]
APART = [10, 11]  # their keys are in a `sealcast signer`
EMBEDDED = [node for node in ROSTER if node not in APART]
STEPPED = [0, 3, 5, 7]  # the nodes whose clocks can be set, as can those of the signers apart
HIJACKED = 1  # a merger with keys enough to exhaust a quota
FLOODED = [2, 8]  # with `--flood`; between them they merge every committee
ROWS = len(ROSTER) // ROW_SIZE
FIRST = [0, *accumulate(keys + CLIENT_KEYS for keys in SIGNER_KEYS)]
VALIDATORS = FIRST[-1]
OPERATOR = [node for node in ROSTER for _ in range(FIRST[node], FIRST[node + 1])]


def at(slot, fraction=0.0):
    """Every time in the audit is in seconds since genesis."""
    return (slot + fraction) * SLOT


def signer_keys(node):
    return range(FIRST[node], FIRST[node] + SIGNER_KEYS[node])


def held_keys(node, sharing):
    """With `sharing`, each signer that runs apart holds the first two thirds of its keys, and the other's last two."""
    own = signer_keys(node)
    if not sharing or node not in APART:
        return list(own)
    other = signer_keys(sum(APART) - node)
    return [*own[: 2 * len(own) // 3], *other[len(other) // 3 :]]


def shared_keys(sharing):
    return set.intersection(*(set(held_keys(node, sharing)) for node in APART))


def mergers(committee):
    first = 2 * (committee % (ROW_SIZE // 2))
    return [node for node in ROSTER if node // ROWS in (first, first + 1)]


def witnesses(node):
    return signer_keys(node)[:WITNESSES] if node in EMBEDDED else []


def sample(node, slot):
    """A few other keys of an embedded signer, which the audit asks again for the vote that they have cast."""
    return random.Random(repr((node, slot))).sample(signer_keys(node)[WITNESSES:], 8)


def is_client(validator):
    return validator not in signer_keys(OPERATOR[validator])


def home(validator):
    return OPERATOR[validator] % ROWS


def signer_of(node):
    """The name of the process that holds this operator's keys."""
    return f"signer-{node}" if node in APART else f"node-{node}"


class Chain:
    def __init__(self, seed, constants):
        self.seed = seed
        self.messages = eth.Messages(constants)
        self.committees = cache(self._committees)
        self.members = cache(self._members)

    def draw(self, *purpose):
        return random.Random(repr((self.seed, *purpose)))

    def root(self, *purpose):
        return eth.to_hex(self.draw(*purpose).randbytes(32))

    def value(self, slot, head, source=None):
        """The chain knows heads 0 and 1."""
        source = max(slot - 1, 0) if source is None else source
        return {
            "slot": str(slot),
            "index": "0",
            "beacon_block_root": self.root("head", slot, head),
            "source": {"epoch": str(source), "root": self.root("checkpoint", source)},
            "target": {"epoch": str(slot), "root": self.root("checkpoint", slot)},
        }

    def head_time(self, slot):
        """The block comes anywhere from the slot's start to just before the first deadline."""
        return at(slot, self.draw("block", slot).uniform(0.01, 0.28))

    def _committees(self, slot):
        order = eth.shuffled(VALIDATORS, eth.from_hex(self.root("seed", slot)))
        return [order[VALIDATORS * c // COMMITTEES : VALIDATORS * (c + 1) // COMMITTEES] for c in range(COMMITTEES)]

    def seating(self, slot, committee):
        """The committee's members in the order of the wire."""
        return sorted(self.committees(slot)[committee], key=lambda v: (home(v), OPERATOR[v], v))

    def committee_of(self, slot, validator):
        return next(c for c, members in enumerate(self.committees(slot)) if validator in members)

    def bits(self, slot, committee, validators):
        members = self.committees(slot)[committee]
        chosen = set(validators)
        return eth.bitlist(sum(1 << place for place, v in enumerate(members) if v in chosen), len(members))

    def _members(self, slot, committee, bits):
        mask, _ = eth.parse_bitlist(bits)
        return frozenset(v for v, bit in zip(self.committees(slot)[committee], bin(mask)[:1:-1]) if bit == "1")

    def single(self, committee, validator, data):
        return {
            "committee_index": str(committee),
            "attester_index": str(validator),
            "data": data,
            "signature": eth.sign([validator], self.messages.vote(data)),
        }

    def batch(self, committee, members, data, batcher=None):
        slot, batcher = int(data["slot"]), members[0] if batcher is None else batcher
        bits = self.bits(slot, committee, members)
        return {
            "committee_index": str(committee),
            "aggregation_bits": bits,
            "data": data,
            "signature": eth.sign(members, self.messages.vote(data)),
            "batcher": str(batcher),
            "batch_seal": eth.sign(members, self.messages.seal(slot, committee, batcher)),
            "batcher_signature": eth.sign([batcher], self.messages.membership(slot, committee, bits)),
        }
