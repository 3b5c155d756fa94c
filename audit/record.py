"""The record: one JSON object a line, for everything that the audit did, sent or received."""

import asyncio
import json
import time


class Record:
    def __init__(self, path, genesis):
        self.file, self.genesis = path.open("w"), genesis

    def now(self):
        return time.time() - self.genesis

    async def until(self, moment):
        while (left := moment - self.now()) > 0:
            await asyncio.sleep(left)

    def add(self, kind, **fields):
        entry = {"kind": kind, "at": self.now(), **fields}
        self.file.write(json.dumps(entry, separators=(",", ":")) + "\n")
        return entry

    def close(self):
        self.add("end")
        self.file.close()


def load(path):
    with open(path) as file:
        return [json.loads(line) for line in file]
