"""The marks of docs/frames.md. A holding is a list of seats."""

from functools import reduce
from hashlib import sha256

REPLY, WITH_LATE = 1 << 15, 1 << 14


def mix(a, b):
    multiplier, word = 0x9E3779B97F4A7C15, 2**64
    x = (a ^ b) * multiplier % word
    return (x ^ x >> 32) * multiplier % word


def hashed(seats):
    first = min(seats, default=0)
    bitmap = sum(1 << seat - first for seat in seats)
    data = first.to_bytes(2, "little") + bitmap.to_bytes((bitmap.bit_length() + 7) // 8, "little")
    return int.from_bytes(sha256(data).digest()[:8], "little")


def mark(salt, seats):
    return [len(seats), mix(salt, hashed(seats)) >> 48]


def one_mark(salt, holdings):
    folded = reduce(mix, map(hashed, holdings), salt)
    return [folded >> 32 & 0xFFFF, folded >> 48]
