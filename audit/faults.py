"""The faults. Each episode lasts three slots, and their first moments are spread evenly over the slot."""

import asyncio
import signal
import time
from itertools import count, product

import hosts
from world import APART, BUILDER, EMBEDDED, HIJACKED, NODES, ROSTER, ROWS, SLOT, STEPPED, at, signer_of

WARM_UP, EPISODE = 3, 3
KINDS = ["crash"] * 5 + ["pause"] * 3 + ["split", "split", "one way", "one way", "cut off", "bridged"]
KINDS += ["row lost", "power loss", "split and crash", "builder", "calm", "calm"]
DISKS = ["own", "old", "empty", "own", "old", "empty", "damaged"]
# Seconds ahead, where None is 1970; and for how long.
CLOCKS = list(product([None, -SLOT, SLOT, 3600], [0.3, 1.3 * SLOT]))
# These follow the drawn episodes in every run. Over them, each kind of signer meets each clock on each lost disk.
LAST_KINDS = ["wrong clocks"] * len(CLOCKS) + ["hijack"] * 2


def plan(chain, episodes):
    """Returns (kind, first slot, first moment) for each episode."""
    rng = chain.draw("episodes")
    kinds = [kind for _ in range(0, episodes, len(KINDS)) for kind in rng.sample(KINDS, len(KINDS))]
    phases = rng.sample(range(episodes), episodes)
    slots = range(WARM_UP, WARM_UP + EPISODE * episodes, EPISODE)
    drawn = [
        (kind, slot, at(slot, (phase + rng.random()) / episodes)) for kind, slot, phase in zip(kinds, slots, phases)
    ]
    slots = (WARM_UP + EPISODE * number for number in count(episodes))
    return drawn + [(kind, slot, at(slot)) for kind, slot in zip(LAST_KINDS, slots)]


class Faults:
    def __init__(self, chain, record, processes):
        self.chain, self.record, self.processes = chain, record, processes
        self.rng = chain.draw("faults")
        self.clocks = iter(chain.draw("clocks").sample(CLOCKS, len(CLOCKS)))

    def length(self):
        """Half of all faults are over within a second."""
        return self.rng.uniform(*self.rng.choice([(0.02, 1), (1, 1.7 * SLOT)]))

    def peak(self, slot):
        """A moment at which signers are at work and votes in flight."""
        return self.chain.head_time(slot) + self.rng.uniform(0, 0.15)

    async def crash(self, name, start, length, disk):
        process = self.processes[name]
        await self.record.until(start)
        await process.end(signal.SIGKILL)
        process.swap_disk(disk, self.chain.draw("disk", start))
        await self.record.until(start + length)
        await process.start(disk)

    def crashes(self, nodes, start, length=None):
        return [self.crash(f"node-{n}", start, length or self.length(), self.rng.choice(DISKS)) for n in nodes]

    async def pause(self, node, start, length):
        await self.record.until(start)
        self.processes[f"node-{node}"].pause()
        await self.record.until(start + length)
        self.processes[f"node-{node}"].resume()

    async def split(self, senders, receivers, start, length, both_ways=True):
        await self.record.until(start)
        self.record.add("cut", senders=senders, receivers=receivers, both_ways=both_ways)
        await hosts.cut(senders, receivers, both_ways)
        await self.record.until(start + length)
        await hosts.heal()
        self.record.add("healed")

    async def broken_disk(self, name, start, calls, error):
        await self.record.until(start)
        tracer = await self.processes[name].break_disk(calls, error)
        await self.record.until(start + 1.7 * SLOT)
        self.processes[name].note("disk may work")
        tracer.terminate()
        await tracer.wait()
        self.processes[name].note("disk works")

    async def step_clock(self, name, start, ahead, length):
        process = self.processes[name]
        await self.record.until(start)
        process.set_clock(60 - time.time() if ahead is None else ahead)
        await self.record.until(start + length)
        process.set_clock(0)

    async def restart_with_clock(self, name, start, disk, ahead, length, late_feed):
        """Kills a signer that has signed, and starts it on a lost disk with a wrong clock."""
        process = self.processes[name]
        await self.record.until(start)
        await process.end(signal.SIGKILL)
        process.swap_disk(disk, self.chain.draw("disk", start))
        process.fed_from = start + length + 0.1 if late_feed else start
        await asyncio.gather(self.step_clock(name, start, ahead, length), process.start(disk))
        if ahead and ahead > SLOT:  # it may rightly sit out many slots, and would be no use in the next episode
            await self.crash(name, self.record.now() + 0.7, 0.02, "own")

    def wrong_clocks(self, slot):
        """Two embedded signers and the two apart restart, after the vote or after the next seal. One node runs on."""
        rng, clock = self.rng, next(self.clocks)
        running, *restarted = rng.sample(STEPPED, 3)
        faults = [self.step_clock(f"node-{running}", at(slot, rng.random()), *clock)]
        for nodes in restarted, APART:
            for node, disk in zip(nodes, rng.sample(["empty", "old"], 2)):
                start, late_feed = at(slot, rng.choice([0.36, 0.76])), rng.random() < 0.3
                faults.append(self.restart_with_clock(signer_of(node), start, disk, *clock, late_feed))
        return faults

    def network_faults(self, kind, slot, start):
        rng, order = self.rng, self.rng.sample(NODES, len(NODES))
        side, long = rng.randint(2, 6), rng.uniform(1.0, 1.8) * SLOT
        few, rest = order[:side], order[side:]
        match kind:
            case "crash":
                a, b, *others = rng.sample(ROSTER, rng.randint(3, 5))
                return self.crashes(others, start) + self.crashes([a, b], self.peak(slot), rng.uniform(0.02, 0.5))
            case "pause":
                others = [self.pause(node, start, self.length()) for node in order[1 : rng.randint(2, 4)]]
                return [self.pause(order[0], self.peak(slot), self.length()), *others]
            case "split":
                return [self.split(few, rest, start, long)]
            case "one way":
                return [self.split(*rng.sample([few, rest], 2), start, long, both_ways=False)]
            case "cut off":
                return [self.split(order[:1], order[1:], start, long)]
            case "bridged":
                bridge = rng.choice([node for node in rest if node != BUILDER])
                return [self.split(few, [node for node in rest if node != bridge], start, long)]
            case "row lost":
                return self.crashes(ROSTER[rng.randrange(ROWS) :: ROWS], start, long)
            case "power loss":  # the peers' connections stay silent
                lost = rng.sample(EMBEDDED, 3)
                silence = self.split(lost, [node for node in NODES if node not in lost], start, long - 0.2)
                return [silence, *self.crashes(lost, start + 0.1, long)]
            case "split and crash":
                return [self.split(few, rest, start, long), *self.crashes([few[0], rest[0]], self.peak(slot + 1), 0.3)]
            case "builder":
                return self.crashes([BUILDER], start)
        return []

    def signer_faults(self, number, slot, start):
        """Beside every episode, one of the signers that run apart is crashed, or its disk fails."""
        name, rng = f"signer-{APART[number % 2]}", self.rng
        if number % 5 == 4:
            how = [("fsync,fdatasync", "EIO"), ("pwrite64,ftruncate", "ENOSPC")][number // 5 % 2]
            return self.broken_disk(name, start, *how)
        return self.crash(name, rng.choice([start, self.peak(slot)]), rng.uniform(0.02, 0.6), rng.choice(DISKS))

    async def play(self, episodes):
        for number, (kind, slot, start) in enumerate(episodes):
            await self.record.until(at(slot, -0.05))
            if number % 4 == 0:
                for process in self.processes.values():
                    process.back_up()
            print(f"slot {slot:3}: {kind}, from {start / SLOT - slot:.2f} of the slot", flush=True)
            self.record.add("episode", fault=kind, slot=slot, start=start)
            if kind == "wrong clocks":
                await asyncio.gather(*self.wrong_clocks(slot))
            elif kind == "hijack":  # it is down for the whole slot, and so signs nothing that its hijacker does
                await self.crash(f"node-{HIJACKED}", start - 0.1, 1.1 * SLOT, "own")
            elif kind != "calm":
                await asyncio.gather(*self.network_faults(kind, slot, start), self.signer_faults(number, slot, start))
