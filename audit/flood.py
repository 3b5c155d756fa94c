"""Strangers who send well-formed junk, at five times the share of them all. It runs in a process of its own."""

import asyncio
import random
import secrets
import time

import eth
import hosts
from link import Link, public_key
from peer import DIGEST, FINE, FOLLOW, MERGE, OFFER, ONLY, PROBE, REST, SINGLE, VALUE, WANT, header, number, short
from world import COMMITTEES, FLOODED, SLOT, VALIDATORS

IDENTITIES, FRAMES_A_SECOND = 12, 100
SIGNATURE = eth.from_hex(eth.sign([0], b"junk"))


def junk(start, root, committees=COMMITTEES, size=VALIDATORS // COMMITTEES):
    """Singles for values that no chain will give, and claims and requests about a real one. None earns a ban."""

    def run_of_seats(longest):
        return number(2) + number(random.randrange(size - longest)) + number(random.randint(1, longest))

    frame = start + bytes([VALUE]) + root + bytes([VALUE]) + random.randbytes(32)
    while len(frame) < 1050:
        committee, salt = number(random.randrange(committees)), short(random.getrandbits(15))
        frame += random.choice(
            [
                bytes([SINGLE]) + number(1) + committee + run_of_seats(1) + SIGNATURE,
                bytes([MERGE]) + number(1) + committee + run_of_seats(100) + SIGNATURE,
                bytes([OFFER]) + number(0) + committee + run_of_seats(100),
                bytes([WANT | random.choice([FOLLOW, REST, ONLY, FINE])]) + committee + run_of_seats(800) + number(0),
                bytes([DIGEST]) + salt + number(1) + number(7) + salt + bytes([PROBE]) + salt,
            ]
        )
    return frame


async def pester(chain, folder, genesis, node):
    link = Link(secrets.token_bytes(32), public_key(hosts.secret(folder, node)), (hosts.address(node), hosts.PEER_PORT))
    while True:
        slot = max(int((time.time() - genesis) // SLOT), 0)
        start, root = header(chain, slot), eth.value_root(chain.value(slot, 0))
        for _ in range(FRAMES_A_SECOND // 10):
            link.send(junk(start, root))
        while not link.frames.empty():
            link.frames.get_nowait()
        await asyncio.sleep(0.1)


def flood(chain, folder, genesis):
    async def everyone():
        await asyncio.gather(*(pester(chain, folder, genesis, node) for node in FLOODED * IDENTITIES))

    asyncio.run(everyone())
