"""A clause of `--aimed hostile` that needs no attacker: a reorg that reaches one node's beacon node late."""

import asyncio
import threading
import time

from beside import chain as made_up
from beside.beacon import Beacon
from world import SLOT, at

from .net import Net

REORG = 9  # at 0.7 of this slot, which is in epoch 2


class OneReorg(made_up.Chain):
    """Every block is on time. The reorg is heard of `lag` seconds late."""

    def __init__(self, seed, lag):
        super().__init__(seed)
        self.lag, self.reorgs = lag, [REORG]

    def _block_time(self, slot):
        return at(slot, 0.05) if slot else -10 * SLOT

    def branch(self, time):
        return super().branch(time - self.lag)


class Beside(Net):
    """Its beacon nodes have the ports `port + 40`, and `port + 41` for the one that lags."""

    def make_file(self, _validators, _more):
        self.genesis = self.record.genesis = int(time.time()) + 2
        self.chains = [OneReorg(self.rng.getstate()[1][1], lag) for lag in (0, 0.9 * SLOT)]
        loop = asyncio.new_event_loop()
        self.beacons = [Beacon(chain, self.record, self.port + 40 + place) for place, chain in enumerate(self.chains)]
        for beacon in self.beacons:
            loop.run_until_complete(beacon.serve())
        threading.Thread(target=loop.run_forever, daemon=True).start()
        self.run(f"network new network.toml --beacon-node http://127.0.0.1:{self.port + 40}")


def a_reorg_costs_no_later_slot(make):
    """One merger of each committee votes in the next slot by the old committees. From the next epoch on, all agree."""
    keys = [f"{made_up.keys(node)[0]}-{made_up.keys(node)[-1]}" for node in made_up.NODES]
    net = make(keys, slot_ms=int(SLOT * 1000), kind=Beside)
    for node in made_up.NODES:
        net.node(node, f"--interop-keys {keys[node]} --beacon-node http://127.0.0.1:{net.port + 40 + (node in (0, 2))}")
    for slot in [REORG - 1, *range(REORG + 3, REORG + 7)]:
        net.until(slot + 2 / 3)
        owed = {v for committee in net.chains[0].committees(slot, at(slot)) for v in committee}
        for node in made_up.NODES:
            lack = len(owed - net.voters(node, slot))
            yield (
                f"node {node} lacks {lack} of {len(owed)} votes in slot {slot - REORG:+} of the reorg" if lack else None
            )
    for node in made_up.NODES:
        bans = net.metric(node, "bans_total")
        yield f"node {node} banned {bans:.0f} honest peers" if bans else None
