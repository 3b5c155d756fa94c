"""Random faults of signers and of the store. They overlap, unless they need the same process."""

import asyncio
import json
import random
import shutil
import signal
from collections.abc import Awaitable, Callable

from .stage import NODES, SIGNERS, VALIDATORS, Stage, name_of
from .store import CLIENT_PORTS, MEMBERS, PEER_PORTS, Store

Fault = Callable[..., Awaitable[None]]
# The mean pause between two, in slots.
EVERY = 2.0


class Faults:
    def __init__(self, stage: Stage, store: Store) -> None:
        self.stage, self.store, self.processes = stage, store, stage.processes
        self.draw = random.Random(f"faults {stage.options.seed}")
        self.busy: set[str] = set()

    def choose(self) -> tuple[Fault, list[str]]:
        """A fault, and the processes that it needs to itself."""
        signer, member = self.draw.choice(SIGNERS), self.draw.choice(MEMBERS)
        of_one: list[Fault] = [self.kill, self.stop, self.pause, self.wipe, self.old_disk]
        if self.stage.options.outvote:
            return self.outvote_unseen, [signer, *MEMBERS]
        all_: list[tuple[Fault, list[str]]] = [(it, [signer]) for it in of_one] + [(self.kill, SIGNERS)]
        if self.stage.options.record != "apart":
            all_.append((self.export_and_import, [signer]))
        if self.stage.shared:
            all_ += [(self.cut_from_store, [signer])] * 2
            all_ += [(it, [member]) for it in (self.kill, self.pause, self.isolate)]
            all_ += [(it, MEMBERS) for it in (self.kill, self.pause, self.restore, self.empty, self.replace)]
            all_ += [(self.delete_rows, MEMBERS), (self.restore_most, MEMBERS), (self.split, [signer, member])]
            all_ += [(self.restore_unseen, [signer, *MEMBERS])] * 2
        return self.draw.choice(all_)

    async def play(self, count: int) -> None:
        async def do(fault: Fault, names: list[str]) -> None:
            await fault(*names)
            self.busy.difference_update(names)

        await self.stage.wait(2 * self.stage.epoch + 2 - self.stage.now())
        for name in SIGNERS:
            self.back_up(name)
        assert not self.stage.shared or await self.store.snapshot()
        while count and not self.stage.errors:
            await self.stage.wait(self.draw.expovariate(1 / EVERY))
            fault, names = self.choose()
            while self.busy.intersection(names) and not self.stage.errors:
                await self.stage.wait(0.1)
            self.busy.update(names)
            self.stage.note("fault", "+".join(names), fault=fault.__name__)
            self.stage.go(do(fault, names))
            count -= 1
        while self.busy and not self.stage.errors:
            await self.stage.wait(0.1)

    async def a_while(self) -> None:
        await self.stage.wait(self.draw.choice([0, 1, 1, 3, 6]) * self.draw.random())

    def back_up(self, name: str) -> None:
        folder = self.processes.folder
        shutil.rmtree(folder / f"{name}.old", ignore_errors=True)
        shutil.copytree(folder / name / "signer", folder / f"{name}.old")

    async def start_again(self, *names: str) -> None:
        """A signer apart comes back at any node, and so may be shown another head and other duties in the same slot."""
        await self.a_while()
        for name in names:
            if name in self.stage.tapped:
                self.stage.tapped[name] = self.draw.randrange(len(NODES))
            self.processes.start(name)
        # A signal before its handlers are set would only be another kill.
        await asyncio.sleep(0.1)

    async def kill(self, *names: str) -> None:
        await self.processes.stop(*names)
        await self.start_again(*names)

    async def stop(self, name: str) -> None:
        await self.processes.stop(name, by=signal.SIGTERM)
        if (self.processes.folder / name / "signer").exists():
            self.back_up(name)
        await self.start_again(name)

    async def pause(self, *names: str) -> None:
        for name in names:
            self.processes.send(name, signal.SIGSTOP)
        await self.a_while()
        for name in names:
            self.processes.send(name, signal.SIGCONT)

    async def wipe(self, name: str) -> None:
        await self.processes.stop(name)
        shutil.rmtree(self.processes.folder / name, ignore_errors=True)
        await self.start_again(name)

    async def old_disk(self, name: str) -> None:
        await self.processes.stop(name)
        shutil.rmtree(record := self.processes.folder / name / "signer", ignore_errors=True)
        shutil.copytree(self.processes.folder / f"{name}.old", record)
        await self.start_again(name)

    async def export_and_import(self, name: str) -> None:
        """Onto an empty disk. Either command may fail, as while the store is away. An import is then tried again."""
        await self.processes.stop(name, by=self.draw.choice([signal.SIGKILL, signal.SIGTERM]))
        file = self.processes.folder / f"{name}-{len(self.stage.record)}.json"
        keys = [self.stage.options.binary, "keys"]
        flags = [file, "--data-dir", name, "--keystores", f"{name}-keystores", *self.stage.shared]
        (self.processes.folder / f"{name}-keystores").mkdir(exist_ok=True)
        done = await self.processes.run(*keys, "export-history", *flags, check=False)
        if done.returncode == 0:
            indices = {name_of(key): str(key) for key in range(VALIDATORS)}
            spans = {
                indices[it["pubkey"]]: [
                    [int(vote["source_epoch"]), int(vote["target_epoch"])] for vote in it["signed_attestations"]
                ]
                for it in json.loads(file.read_text())["data"]
            }
            self.stage.note("export", name, keys=[int(it) for it in spans], spans=spans)
            await self.a_while()
            shutil.rmtree(self.processes.folder / name)
            for _ in range(10):
                if (done := await self.processes.run(*keys, "import-history", *flags, check=False)).returncode == 0:
                    break
        if done.returncode:
            self.stage.note("refusal", name, message=done.stderr)
        await self.start_again(name)

    def from_members(self, signer: str, members: list[str]) -> list[str]:
        return self.processes.between(signer, [CLIENT_PORTS[it] for it in members])

    def from_other_members(self, member: str) -> list[str]:
        port = PEER_PORTS[member]
        return [f"tcp dport {port}", f"tcp sport {port}", *self.processes.between(member, list(PEER_PORTS.values()))]

    async def cut(self, name: str, rules: list[str]) -> None:
        await self.processes.cut(name, rules)
        await self.stage.wait(self.draw.uniform(0.5, 8))
        await self.processes.heal(name)

    async def cut_from_store(self, signer: str) -> None:
        """What it has sent meanwhile arrives afterwards, as TCP sends that again."""
        await self.cut(signer, self.from_members(signer, self.draw.sample(MEMBERS, self.draw.choice([1, 2, 3, 3]))))

    async def isolate(self, member: str) -> None:
        await self.cut(member, self.from_other_members(member))

    async def split(self, signer: str, member: str) -> None:
        """Those two are on one side."""
        others = [it for it in MEMBERS if it != member]
        rules = [rule for it in SIGNERS for rule in self.from_members(it, others if it == signer else [member])]
        await self.cut(member, rules + self.from_other_members(member))

    async def restore(self, *_: str) -> None:
        await self.store.prepare_restore(MEMBERS)
        await self.store.swap_disks(MEMBERS)

    async def restore_most(self, *_: str) -> None:
        """Two are restored while the third is paused. It wakes, which can break etcd itself, so all then get empty disks."""
        paused, *others = self.draw.sample(MEMBERS, len(MEMBERS))
        await self.store.prepare_restore(others)
        self.processes.send(paused, signal.SIGSTOP)
        await self.store.swap_disks(others)
        await self.stage.wait(self.draw.uniform(1, 8))
        self.processes.send(paused, signal.SIGCONT)
        await self.stage.wait(self.draw.uniform(1, 4))
        await self.empty()

    async def outvote_unseen(self, signer: str, *_: str) -> None:
        """A signer reaches only the leader, which is paused while the others are restored and elect one in the same term."""
        await self.restore()
        await self.stage.wait(2 * self.stage.epoch + 2)
        states = (await self.store.ask("endpoint", "status") or "").splitlines()
        leader = next((name for name, state in zip(MEMBERS, states, strict=False) if ", true, " in state), MEMBERS[0])
        others = [it for it in MEMBERS if it != leader]
        await self.store.prepare_restore(others)
        await self.processes.cut(signer, self.from_members(signer, others))
        self.processes.send(leader, signal.SIGSTOP)
        await self.store.swap_disks(others)
        await self.stage.wait(self.draw.uniform(4, 10))
        self.processes.send(leader, signal.SIGCONT)
        await self.stage.wait(3)
        await self.empty()
        await self.processes.heal(signer)

    async def empty(self, *_: str) -> None:
        """It keeps its cluster's id."""
        await self.store.swap_disks(MEMBERS)

    async def replace(self, *_: str) -> None:
        self.store.token = f"{self.draw.random()}"
        await self.store.swap_disks(MEMBERS)

    async def delete_rows(self, *_: str) -> None:
        """All, or the last few, with the members running."""
        names = (await self.store.ask("get", "--prefix", "--keys-only", "sealcast/") or "").split()
        for name in self.draw.choice([["sealcast/"], [it for it in names if "/slots/" in it][-3:]]):
            await self.store.ask("del", "--prefix", name)

    async def restore_unseen(self, signer: str, *_: str) -> None:
        """To just what one signer last saw, which is paused or cut off while the others write on."""
        is_paused = self.draw.random() < 0.5
        if is_paused:
            self.processes.send(signer, signal.SIGSTOP)
        else:
            await self.processes.cut(signer, self.from_members(signer, MEMBERS))
        await self.store.snapshot()
        await self.stage.wait(self.draw.uniform(0, 2 * self.stage.epoch))
        await self.restore()
        await self.a_while()
        if is_paused:
            self.processes.send(signer, signal.SIGCONT)
        else:
            await self.processes.heal(signer)
