"""Plays a recording of a real beacon node at port 9596, with its genesis moved so that it begins when first asked for that.

A question gets the answer that the beacon node gave at that point of the recording. Aggregates are taken only if they are,
byte for byte, ones that it took. This needs only Python itself.
"""

import functools
import json
import sys
import time

import tap

AGGREGATES = "/eth/v2/validator/aggregate_and_proofs"
JSON = {"Content-Type": "application/json"}


class RecordedChain(tap.Server):
    def __init__(self, port):
        super().__init__(port)
        chain, lines = tap.load("beacon-node")
        self.slot_seconds = chain["slot_seconds"]
        self.begins, self.ends = lines[0]["at"], lines[-1]["at"]
        self.events = [line for line in lines if "event" in line]
        self.exchanges = [line for line in lines if "path" in line]

    @functools.cached_property
    def genesis_time(self):
        return round(time.time() - self.begins * self.slot_seconds)

    def now(self):
        return (time.time() - self.genesis_time) / self.slot_seconds

    def answer(self, request):
        if request.path.startswith("/eth/v1/events"):
            return self.play_events(request)
        asked = (request.command, request.path, json.loads(request.body or "null"))
        same = [line for line in self.exchanges if (line["method"], line["path"], line["body"]) == asked]
        if request.path == AGGREGATES:
            fork = request.headers["Eth-Consensus-Version"]
            same = [line for line in same if line["headers"]["eth-consensus-version"] == fork]
        if not same:
            print(f"not in the recording: {request.command} {request.path}", file=sys.stderr)
            return request.reply(400, JSON, b'{"code": 400, "message": "that is not in the recording"}')
        # What a beacon node says changes only with its head or the slot.
        now = self.begins if request.path == "/eth/v1/node/version" else self.now()
        changes_at = min([event["at"] for event in self.events if event["at"] > now] + [now // 1 + 1])
        line = ([same[0]] + [line for line in same if line["at"] < changes_at])[-1]
        reply = line["reply"]
        if request.path == "/eth/v1/beacon/genesis":
            reply = {"data": reply["data"] | {"genesis_time": str(self.genesis_time)}}
        request.reply(line["status"], line["reply_headers"], tap.encode(reply))

    def play_events(self, request):
        request.reply(200, {"Content-Type": tap.EVENT_STREAM})
        for event in self.events:
            if (wait := event["at"] - self.now()) > 0:
                time.sleep(wait * self.slot_seconds)
                request.wfile.write(f"event: {event['event']}\ndata: {json.dumps(event['data'])}\n\n".encode())
        time.sleep(max(0, self.ends + 1 - self.now()) * self.slot_seconds)


if __name__ == "__main__":
    RecordedChain(9596).serve_forever()
