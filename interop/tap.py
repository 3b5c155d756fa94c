"""An HTTP proxy that writes down what passes through it, and the recordings that it makes.

A recording is a file of JSON lines. The first has the chain's `genesis_time` and `slot_seconds`, and each other is one
exchange or one server-sent event, with `at` in slots since genesis. A body that is not JSON is kept as `0x` hex.
"""

import contextlib
import http.client
import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

RECORDINGS = Path(__file__).parent / "recordings"
EVENT_STREAM = "text/event-stream"


def meaningful(headers):
    """Those that the Beacon API gives a meaning."""
    wanted = lambda name: name in ("accept", "content-type") or name.startswith("eth-")
    return {name.lower(): value for name, value in headers.items() if wanted(name.lower())}


def decode(body, headers):
    if not body:
        return None
    return json.loads(body) if "json" in headers.get("content-type", "") else "0x" + body.hex()


def encode(body):
    if isinstance(body, str):
        return bytes.fromhex(body[2:])
    return b"" if body is None else json.dumps(body).encode()


def load(name):
    """A recording's first line, and its others."""
    chain, *lines = map(json.loads, (RECORDINGS / f"{name}.jsonl").read_text().splitlines())
    return chain, lines


class Server(ThreadingHTTPServer):
    """Serves on loopback from a thread of its own, by calling `answer`. Use it in a `with`."""

    request_queue_size = 128

    def __init__(self, port=0):
        super().__init__(("127.0.0.1", port), Request)
        self.url = f"http://127.0.0.1:{self.server_port}"

    def __enter__(self):
        threading.Thread(target=self.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


class Request(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self):
        self.body = self.read_body()
        try:
            self.server.answer(self)
        except (OSError, http.client.HTTPException):
            # One side has gone, so the other is hung up on.
            self.close_connection = True

    do_POST = do_GET

    def read_body(self):
        if self.headers.get("Transfer-Encoding") != "chunked":
            return self.rfile.read(int(self.headers.get("Content-Length", 0)))
        body = b""
        while size := int(self.rfile.readline(), 16):
            body += self.rfile.read(size + 2)[:size]
        self.rfile.readline()
        return body

    def handle(self):
        with contextlib.suppress(ConnectionError):
            super().handle()

    def reply(self, status, headers, body=None):
        """Without a body, the reply lasts until the connection is closed."""
        self.send_response(status)
        length = {"Connection": "close"} if body is None else {"Content-Length": len(body)}
        for name, value in (headers | length).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body or b"")

    def log_message(self, *_):
        pass


class Tap(Server):
    """Passes requests on to the port `target`. `before(method, path)` may hold one up."""

    def __init__(self, target, genesis_time, slot_seconds, port=0):
        super().__init__(port)
        self.target, self.genesis_time, self.slot_seconds = target, genesis_time, slot_seconds
        self.lines, self.before = [], lambda method, path: None

    def now(self):
        return round((time.time() - self.genesis_time) / self.slot_seconds, 3)

    def answer(self, request):
        self.before(request.command, request.path)
        asked = meaningful(request.headers)
        line = {"at": self.now(), "method": request.command, "path": request.path, "headers": asked}
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.target)) as connection:
            connection.request(request.command, request.path, request.body or None, asked)
            reply = connection.getresponse()
            headers = meaningful(reply.headers)
            line |= {"body": decode(request.body, asked), "status": reply.status, "reply_headers": headers}
            if headers.get("content-type", "").startswith(EVENT_STREAM):
                self.lines.append(line | {"reply": None})
                request.reply(reply.status, headers)
                return self.pass_events(reply, request.wfile)
            body = reply.read()
            self.lines.append(line | {"reply": decode(body, headers), "took": round(self.now() - line["at"], 3)})
            request.reply(reply.status, headers, body)

    def pass_events(self, source, sink):
        name = None
        for text in source:
            sink.write(text)
            field, _, value = text.decode().partition(":")
            if field == "event":
                name = value.strip()
            elif field == "data":
                self.lines.append({"at": self.now(), "event": name, "data": json.loads(value)})

    def exchanges(self, path):
        return [line for line in self.lines if line.get("path", "").startswith(path)]

    def save(self, name, until, **facts):
        first = {"genesis_time": self.genesis_time, "slot_seconds": self.slot_seconds} | facts
        lines = sorted((line for line in self.lines if line["at"] < until), key=lambda line: line["at"])
        text = "".join(json.dumps(line, separators=(",", ":")) + "\n" for line in [first, *lines])
        (RECORDINGS / f"{name}.jsonl").write_text(text)
