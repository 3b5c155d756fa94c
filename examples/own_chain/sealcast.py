"""All that a chain's client needs of Sealcast: its node's API, and the certificate checker."""

import json
import os
import shutil
import subprocess
import sys
from collections.abc import Iterator
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

from chain import Json, digest

FOUND = shutil.which(os.environ.get("SEALCAST", "sealcast"))
BINARY = os.path.abspath(FOUND) if FOUND else sys.exit("put `sealcast` on your PATH, or name it in SEALCAST")
HTTP = build_opener(ProxyHandler({}))


class Node:
    """Each call raises OSError if the node is down, or refuses."""

    def __init__(self, url: str, token: str) -> None:
        self.url = f"{url}/sealcast/v1"
        self.headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}

    def call(self, path: str, body: Json | None = None, method: str | None = None) -> Json:
        request = Request(self.url + path, json.dumps(body).encode() if body else None, self.headers, method=method)
        try:
            with HTTP.open(request, timeout=5) as reply:
                return json.load(reply)
        except HTTPError as error:
            raise OSError(f"{path}: {error.code} {error.read().decode()}") from None

    def nonce(self) -> str:
        return self.call("/chain")["data"]["nonce"]

    def tell_slot(self, nonce: str, slot: int, values: list[str]) -> None:
        """The node's validators vote for the first value that it is given. It counts votes for them all."""
        self.call("/chain/slots", {"nonce": nonce, "slot": str(slot), "values": values})

    def tell_epochs(self, slot: int, changes: dict[int, Json]) -> list[int]:
        """Gives it the changes that it lacks, and the running epochs. Returns the older ones that are missing."""
        status = self.call("/chain")["data"]
        for epoch in sorted(changes)[int(status["changes"]) :]:
            if epoch < slot + 3:
                status = self.tell_epoch(epoch, changes)
        for epoch in range(max(slot, int(status["epoch"] or -1) + 1, 0), slot + 3):
            status = self.tell_epoch(epoch, changes)
        return [int(epoch) for epoch in status["missing_epochs"]]

    def tell_epoch(self, epoch: int, changes: dict[int, Json]) -> Json:
        before = sum(other < epoch for other in changes)
        body = {"epoch": str(epoch), "seed": digest(epoch), "changes_before": str(before), **changes.get(epoch, {})}
        return self.call("/chain/epochs", body)["data"]

    def forget_all_but(self, changes: dict[int, Json]) -> None:
        """Drops the changes that it has after these, as when we have lost our disk and it has not."""
        if int(self.call("/chain")["data"]["changes"]) > len(changes):
            self.call(f"/chain/epochs/{max(changes, default=-1) + 1}", method="DELETE")

    def set_root(self, slot: int) -> str:
        return self.call(f"/validator_sets/{slot}")["data"]["set_root"]

    def quorums(self) -> Iterator[Json]:
        """The `slot` and `value` of each, from now on."""
        with HTTP.open(f"{self.url}/events?topics=quorum") as stream:
            yield from (json.loads(line[5:])["data"] for line in stream if line.startswith(b"data:"))

    def certificates(self, slot: int) -> list[Json]:
        return self.call(f"/certificates/{slot}?proofs=true")["data"]


def are_quorums(certificates: list[Json], set_root: str) -> bool:
    """Needs no node, and holds for slots of any age."""
    command = [BINARY, "certificate", "verify", "/dev/stdin", "--root", set_root]
    listed = json.dumps({"data": certificates}).encode()
    checked = subprocess.run(command, input=listed, capture_output=True, check=False)
    return checked.returncode == 0 and all(3 * int(it["stake"]) >= 2 * int(it["total_stake"]) for it in certificates)
