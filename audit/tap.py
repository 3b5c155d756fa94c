"""Stands between a `sealcast signer` and its node, and records every signature that the signer releases."""

import contextlib
import json
import struct

import aiohttp
from aiohttp import web

import hosts
from client import FAILURES, url
from eth import to_hex
from workload import BATCHES, MEMBERSHIPS, SINGLES

# The fixed part of each SSZ container. A bitlist is an offset here, and its bytes come last.
PROOF = "batcher:Q batch_seal:96s batcher_signature:96s"
FIELDS = {
    SINGLES: "committee_index:Q attester_index:Q data:128s signature:96s",
    BATCHES: f"committee_index:Q aggregation_bits:I data:128s signature:96s {PROOF}",
    MEMBERSHIPS: f"slot:Q committee_index:Q aggregation_bits:I {PROOF}",
}


def decode_value(data):
    slot, index, head, source, source_root, target, target_root = struct.unpack("<QQ32sQ32sQ32s", data)
    return {
        "slot": str(slot),
        "index": str(index),
        "beacon_block_root": to_hex(head),
        "source": {"epoch": str(source), "root": to_hex(source_root)},
        "target": {"epoch": str(target), "root": to_hex(target_root)},
    }


def decode_item(path, data):
    item = {}
    names, formats = zip(*(field.split(":") for field in FIELDS[path].split()))
    for name, form, field in zip(names, formats, struct.unpack_from("<" + "".join(formats), data)):
        decoders = {"Q": str, "I": lambda offset: to_hex(data[offset:]), "128s": decode_value, "96s": to_hex}
        item[name] = decoders[form](field)
    return item


def decode_list(path, body):
    if path == SINGLES:
        starts = list(range(0, len(body), 240))
    else:
        starts = [start for (start,) in struct.iter_unpack("<I", body[: int.from_bytes(body[:4], "little")])]
    return [decode_item(path, body[start:end]) for start, end in zip(starts, [*starts[1:], len(body)])]


def passed_on(answer: aiohttp.ClientResponse) -> web.StreamResponse:
    """A reply with the node's status, and those of its headers that a signer needs."""
    own = {name: value for name, value in answer.headers.items() if name.lower().startswith("sealcast-")}
    return web.StreamResponse(status=answer.status, headers=own | {"Content-Type": answer.content_type})


async def serve(client, node):
    async def relay(request):
        body = await request.read()
        if request.path in FIELDS:
            items = json.loads(body) if "json" in request.content_type else decode_list(request.path, body)
            client.record.add("released", node=node, path=request.path, body=items)
        times, status, reply = {"sent": client.record.now()}, 0, b""
        headers = {k: v for k, v in request.headers.items() if k.lower() not in ("host", "content-length")}
        options = {"data": body or None, "headers": headers, "timeout": aiohttp.ClientTimeout()}
        response = web.StreamResponse(status=503)
        with contextlib.suppress(*FAILURES):
            target = url(node, request.path_qs)
            async with client.http.request(request.method, target, trace_request_ctx=times, **options) as answer:
                response = passed_on(answer)
                if request.path in FIELDS:  # noted first, since the signer may be killed before it hears
                    reply, status = await answer.read(), answer.status
                await response.prepare(request)
                await response.write(reply)
                unread = b""
                async for chunk in answer.content.iter_any():
                    await response.write(chunk)
                    if answer.content_type == "text/event-stream":
                        *events, unread = (unread + chunk).split(b"\n\n")
                        for event in (event for event in events if b"shared_keys" in event):
                            [data] = [line[5:] for line in event.splitlines() if line.startswith(b"data:")]
                            client.record.add("warned", node=node, **json.loads(data))
                status = answer.status
        if request.path in FIELDS:
            result = {"status": status, "reply": json.loads(reply) if reply else None}
            client.record.add("post", node=node, path=request.path, body=items, case="signer", **result, **times)
        if not status and request.transport:
            request.transport.abort()  # as the node's own death would look
        return response

    runner = web.ServerRunner(web.Server(relay, access_log=None))
    await runner.setup()
    await web.TCPSite(runner, hosts.HUB, hosts.TAP_PORT + node).start()
