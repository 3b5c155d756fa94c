"""One network's processes, and the packet filter between them. Each has a group id of its own, by which that knows it."""

import asyncio
import os
import signal
import subprocess
from pathlib import Path

GROUPS = range(2000, 2010)


class Processes:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.lines: dict[str, list[str]] = {}
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.env = os.environ | {"XDG_STATE_HOME": str(folder / "state"), "ETCDCTL_API": "3", "GOMAXPROCS": "2"}

    def group(self, name: str) -> int:
        return GROUPS[list(self.lines).index(name)]

    def start(self, name: str, *words: object) -> None:
        """With no words, as it was last started."""
        self.lines[name] = [str(it) for it in words] or self.lines[name]
        with open(self.folder / f"{name}.log", "a") as log:
            self.running[name] = subprocess.Popen(
                self.lines[name], cwd=self.folder, env=self.env, stdout=log, stderr=log, group=self.group(name)
            )

    def send(self, name: str, number: signal.Signals) -> None:
        self.running[name].send_signal(number)

    async def stop(self, *names: str, by: signal.Signals = signal.SIGKILL) -> None:
        ending = [self.running.pop(name) for name in names]
        for process in ending:
            process.send_signal(by)
        while any(process.poll() is None for process in ending):
            await asyncio.sleep(0.005)

    async def run(self, *words: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        line = [str(it) for it in words]
        done = await asyncio.to_thread(
            subprocess.run, line, cwd=self.folder, env=self.env, capture_output=True, text=True
        )
        assert done.returncode == 0 or not check, (line, done.stderr)
        return done

    async def add_table(self, table: str, rules: list[str]) -> None:
        chain = f"add table inet {table}; add chain inet {table} out {{ type filter hook output priority 0; }}"
        await self.run("nft", "; ".join([chain, *(f"add rule inet {table} out {rule}" for rule in rules)]))

    async def mark_connections(self) -> None:
        """With the group that opens them, so that a cut hides their ending too."""
        await self.add_table("marks", [f"meta skgid {it} tcp flags syn / syn,ack ct mark set {it}" for it in GROUPS])

    def between(self, name: str, ports: list[int]) -> list[str]:
        """The rules that match both directions of its connections to these ports."""
        listed = ", ".join(map(str, ports))
        return [f"ct mark {self.group(name)} tcp {end} {{ {listed} }}" for end in ("dport", "sport")]

    async def cut(self, table: str, rules: list[str]) -> None:
        """Drops the packets that match any of these rules, until `heal`."""
        await self.add_table(table, [f"{rule} drop" for rule in rules])

    async def heal(self, table: str) -> None:
        await self.run("nft", f"delete table inet {table}")
