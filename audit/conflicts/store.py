"""Three members of etcd, and new disks for them."""

import asyncio
import shutil

from .processes import Processes

MEMBERS = ["m0", "m1", "m2"]
CLIENT_PORTS, PEER_PORTS = ({name: first + at for at, name in enumerate(MEMBERS)} for first in (2370, 2380))
URLS = ",".join(f"http://127.0.0.1:{port}" for port in CLIENT_PORTS.values())
CLUSTER = ",".join(f"{name}=http://127.0.0.1:{port}" for name, port in PEER_PORTS.items())


class Store:
    def __init__(self, processes: Processes) -> None:
        self.processes, self.token = processes, "first"

    def identity(self, name: str) -> list[str]:
        peers = ["--initial-advertise-peer-urls", f"http://127.0.0.1:{PEER_PORTS[name]}"]
        return ["--name", name, "--initial-cluster", CLUSTER, "--initial-cluster-token", self.token, *peers]

    def start(self, members: list[str]) -> None:
        for name in members:
            client, peer = (f"http://127.0.0.1:{ports[name]}" for ports in (CLIENT_PORTS, PEER_PORTS))
            urls = ["--listen-client-urls", client, "--advertise-client-urls", client, "--listen-peer-urls", peer]
            timing = ["--heartbeat-interval", "50", "--election-timeout", "250", "--pre-vote"]
            self.processes.start(name, "etcd", "--data-dir", name, *self.identity(name), *urls, *timing)

    async def ask(self, *words: str, urls: str = URLS) -> str | None:
        done = await self.processes.run("etcdctl", "--endpoints", urls, "--command-timeout", "3s", *words, check=False)
        return done.stdout if done.returncode == 0 else None

    async def snapshot(self) -> bool:
        """Replaces the one that is kept."""
        return await self.ask("snapshot", "save", "snapshot.db", urls=URLS.split(",")[0]) is not None

    async def prepare_restore(self, members: list[str]) -> None:
        """Ahead of the stop, so that the store is away for as short a time as can be."""
        restore = ["etcdctl", "snapshot", "restore", "snapshot.db", "--data-dir"]
        await asyncio.gather(*(self.processes.run(*restore, f"{it}.new", *self.identity(it)) for it in members))

    async def swap_disks(self, members: list[str]) -> None:
        """For the prepared ones, or else empty ones."""
        await self.processes.stop(*members)
        for name in members:
            shutil.rmtree(self.processes.folder / name, ignore_errors=True)
            if (new := self.processes.folder / f"{name}.new").exists():
                new.rename(self.processes.folder / name)
        self.start(members)
