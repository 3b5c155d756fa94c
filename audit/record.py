"""The record: one JSON object a line, for everything that the audit did, sent or received."""

import asyncio
import json
import threading
import time


class Record:
    def __init__(self, path, genesis):
        self.file, self.genesis = path.open("w"), genesis
        self.lock = threading.Lock()  # the tiny networks' clients have threads

    def now(self):
        return time.time() - self.genesis

    async def until(self, moment):
        while (left := moment - self.now()) > 0:
            await asyncio.sleep(left)

    def add(self, kind, **fields):
        entry = {"kind": kind, "at": self.now(), **fields}
        with self.lock:
            if not self.file.closed:
                self.file.write(json.dumps(entry, separators=(",", ":")) + "\n")
        return entry

    def close(self):
        self.add("end")
        with self.lock:
            self.file.close()


def as_judged(entry: dict) -> dict:
    """A node that holds no vote of a slot, and has not witnessed it, gives a 503. That must excuse no miss, so it is
    judged as an empty reading. `refused` tells the two apart."""
    is_reading = entry["kind"] in ("read", "packed", "holdings")
    if is_reading and entry["status"] == 503 and (entry["reply"] or {}).get("witnessed") is False:
        return entry | {"status": 200, "reply": {"witnessed": False, "data": []}, "refused": True}
    return entry


def load(path):
    with open(path) as file:
        return [json.loads(line) for line in file]
