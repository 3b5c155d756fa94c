"""`--stops`: an attack on the orderly stop, after which a signer may go on voting in the same epoch.

Each episode ends with a start at 0.45 of a slot or soon after, and then a reorg that gives keys a second duty."""

import asyncio
import shutil
import signal

from judge.facts import moment
from world import SLOT, at

from . import judge
from .chain import EPISODE, EPOCH, KEYS, VICTIMS, WARM_UP, Chain, signer_of
from .play import Play

# With how long the clock is wrong: after the start if it is slow, and before the stop if it is fast.
KINDS = [("no reorg", 0), ("own disk", 0), ("earlier stop", 0), ("same slot", 0)]
KINDS += [("slow clock", 0.3), ("slow clock", 1.3 * SLOT), ("fast clock", 0.02), ("fast clock", 0.4)]
HALF = 0.45


class StopsChain(Chain):
    def __init__(self, seed):
        super().__init__(seed)
        kinds = self.draw("stops").sample(KINDS, len(KINDS))
        self.episodes = {(WARM_UP + EPISODE * number) * EPOCH: kind for number, kind in enumerate(kinds)}
        self.last_starts = {
            first + 1 + EPOCH * (kind == "fast clock"): kind for first, (kind, _) in self.episodes.items()
        }
        self.reorgs = [slot for slot, kind in self.last_starts.items() if kind != "no reorg"]

    def _block_time(self, slot):
        """Where the stop is to come before the vote, the block waits for it."""
        return at(slot, 0.25) if self.last_starts.get(slot) == "same slot" else super()._block_time(slot)


class StopsPlay(Play):
    async def stop(self, process, moment):
        """Returns a copy of the disk that the stop left."""
        await self.record.until(moment)
        await process.end(signal.SIGTERM)
        return shutil.copytree(process.disk, f"{process.disk}.stopped-{process.life}")

    async def attack(self, node, kind, wrong_for, first):
        process, last = self.processes[signer_of(node)], first + 1
        if kind in ("no reorg", "own disk"):
            await self.stop(process, at(last, HALF))
            return await process.start("own")
        if kind == "fast clock":  # the stop seems to be in the very slot of the last start, an epoch from now
            await self.record.until(at(last, HALF) - wrong_for)
            process.set_clock(EPOCH * SLOT)
            copy, disk, last = await self.stop(process, at(last, HALF)), "empty", last + EPOCH
            process.set_clock(0)
            process.swap_disk(disk, None)
        else:
            copy, disk = await self.stop(process, at(last, 0.02) if kind == "same slot" else at(first, HALF)), "own"
        await process.start(disk)
        if node in VICTIMS[:2]:
            await self.tempt(node, last, HALF - 0.05)
        await self.record.until(at(last, HALF))
        await process.end(signal.SIGTERM if node % 2 else signal.SIGKILL)
        shutil.rmtree(process.disk)
        shutil.copytree(copy, process.disk)
        disk = "stopped in this slot" if kind == "same slot" else "stopped earlier"
        await self.export(node, disk)
        if kind == "slow clock":  # it shows the slot of the stop
            process.set_clock(-SLOT)
        await process.start(disk)
        self.delete_a_voter(node, disk, last)
        if kind == "slow clock":
            await asyncio.sleep(wrong_for)
            process.set_clock(0)

    async def episode(self, kind, slot):
        print(f"slot {slot:3}: {kind}", flush=True)
        self.record.add("episode", fault=kind[0], slot=slot)
        await asyncio.gather(*(self.attack(node, *kind, slot) for node in VICTIMS))


def duties_after_starts(facts):
    """The victims' duties in the rest of each last start's epoch, and whether each key had voted in that epoch."""
    for start, kind in facts.chain.last_starts.items():
        for slot in range(start + 1, start - start % EPOCH + EPOCH):
            duties = (v for committee in facts.chain.committees(slot, at(slot)) for v in committee)
            for validator in (v for v in duties if v // KEYS in VICTIMS):
                slots = {int(data["slot"]) for _, data in facts.votes.get(validator, [])}
                yield kind, slot, validator, any(slot - slot % EPOCH <= s < slot for s in slots), slot in slots


def second_duties_are_refused(facts):
    """Part of `nothing_slashable`, but its count shows how often a second vote was really due."""
    for kind, slot, validator, had_voted, voted in duties_after_starts(facts):
        if had_voted:
            yield f"{kind}: validator {validator} voted again in slot {slot}" if voted else None


def an_earlier_stop_bars_the_epoch(facts):
    for kind, slot, validator, _, voted in duties_after_starts(facts):
        if kind in ("earlier stop", "slow clock", "fast clock"):
            yield f"{kind}: validator {validator} voted in slot {slot}" if voted else None


def a_planned_restart_costs_no_vote(facts):
    deleted = {entry["validator"]: entry["at"] for entry in reversed(facts.of["deleting"])}
    taken = {(v, int(i["data"]["slot"])) for e, v, i in facts.given if e["at"] < at(int(i["data"]["slot"]) + 1)}
    for kind, slot, validator, had_voted, _ in duties_after_starts(facts):
        if kind in ("no reorg", "own disk") and not had_voted and deleted.get(validator, at(slot + 2)) > at(slot + 1):
            yield None if (validator, slot) in taken else f"{kind}: no vote of {validator} by {moment(at(slot + 1))}"


def all_vote(facts):
    duties = [(slot, v) for _, slot, v, _, _ in duties_after_starts(facts)]
    items = [{"attester_index": str(v), "data": facts.chain.value(slot, at(slot))} for slot, v in duties]
    return [(None, {"kind": "given", "at": at(facts.slots), "taken": True, "items": items})]


def none_vote(facts):
    return [(entry, None) for entry in facts.of["given"]]


PLANTS = judge.PLANTS | {
    second_duties_are_refused: [all_vote],
    an_earlier_stop_bars_the_epoch: [all_vote],
    a_planned_restart_costs_no_vote: [none_vote],
}
