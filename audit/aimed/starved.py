"""`--aimed starved`: every node has the least CPU that is promised anything, and some in turn have far less."""

import asyncio
import contextlib
import multiprocessing
import os
import signal
import time
from collections.abc import Sequence
from itertools import count

from world import NODES, ROSTER

from .answers import Questioned
from .cuts import others
from .play import BUILDERS, FIRST_FAULT

TURN = 0.01  # seconds
# A node runs for one turn in so many: the minimum, and an eighth of that, in gaps too short to pass for a pause.
LEAST, TOO_LITTLE = 5, 40


def ration(pids: Sequence[int], one_in: Sequence[int]) -> None:
    """Stops and resumes the nodes, in a process of its own so that a busy client cannot upset it. A pid of 0 is none."""
    running: set[int] = set()
    known: set[int] = set()
    for turn in count():
        due = {pid for node, pid in enumerate(pids) if (turn + node) % one_in[node] == 0}
        now = set(pids)
        for some, how in ((running | now - known) - due, signal.SIGSTOP), (due - running, signal.SIGCONT):
            for pid in some & now - {0}:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, how)
        running, known = due, now
        time.sleep(TURN)


class Starved(Questioned):
    """Each node is held to one core. One that is below the minimum is on record as paused: nothing is owed to it, but
    it must give no wrong answer, and make no other miss."""

    EPISODES = ("too little", "too little", "too little", "own", "old", "empty", "cut")
    slots = FIRST_FAULT + 3 * (len(EPISODES) + 1)

    async def play(self) -> None:
        cores = sorted(os.sched_getaffinity(0))
        for node in NODES:
            self.node(node).command[:0] = ["taskset", "-c", str(cores[node // LEAST % len(cores)])]
        self.pids = multiprocessing.RawArray("i", len(NODES))
        self.one_in = multiprocessing.RawArray("i", [LEAST] * len(NODES))
        rationer = multiprocessing.Process(target=ration, args=(self.pids, self.one_in), daemon=True)
        rationer.start()
        await super().play()
        rationer.kill()

    async def starve(self, node: int, slot: int) -> None:
        self.node(node).note("pause")
        self.one_in[node] = TOO_LITTLE
        await self.until(slot, 2.05)
        self.one_in[node] = LEAST
        await asyncio.sleep(TURN * LEAST)
        self.node(node).note("resume")

    async def come_back(self, node: int, disk: str) -> None:
        self.pids[node] = 0
        await self.restart(f"node-{node}", disk)
        self.pids[node] = self.node(node).child.pid
        await self.question(node)

    async def faults(self) -> None:
        await self.until(1)
        self.pids[:] = [self.node(node).child.pid for node in NODES]
        episodes = [(kind, 0.0, 0.6) for kind in self.rng.sample(self.EPISODES, len(self.EPISODES))]
        # Catching up is judged by votes that all other nodes were seen to hold, so one restart must follow the deadline.
        for slot, (kind, *span) in zip(count(FIRST_FAULT, 3), [*episodes, ("empty", 0.7, 0.75)]):
            victims = [*self.rng.sample(ROSTER, 2), self.rng.choice(BUILDERS)]
            await self.until(slot, phase := self.rng.uniform(*span))
            self.episode(slot, f"{victims}, at {phase:.2f} of it: {kind}")
            if kind == "too little":
                await asyncio.gather(*(self.starve(node, slot) for node in victims))
            elif kind == "cut":
                await self.cut(victims, others(victims))
                await self.until(slot, 1.2)
                await self.heal()
            else:
                await asyncio.gather(*(self.come_back(node, kind) for node in victims))
        await self.until(self.slots)
        self.one_in[:] = [1] * len(NODES)
