"""Adds one truly signed conflict of each kind to a copy of a record, and demands that the judge finds it."""

from collections.abc import Iterator

import eth

from .judge import Json, Verdict, message_of

OTHER = "0x" + "77" * 32


def rivals(record: list[Json], slots_per_epoch: int) -> Iterator[tuple[str, Json]]:
    """Each with the clause that it breaks. A kind that the record lacks has none."""
    last = {it["kind"]: it for it in record}
    votes = [it for it in record if it["kind"] == "vote"]
    for vote in [it for it in votes if "value" in it["data"]][-1:]:
        slot, point = vote["data"]["slot"], {"epoch": "0", "root": OTHER}
        yield "one_value", vote | {"data": vote["data"] | {"value": OTHER}}
        other_form = {"slot": slot, "index": "0", "beacon_block_root": OTHER, "source": point, "target": point}
        yield "one_value", vote | {"data": other_form}
    for vote in [it for it in votes if "target" in it["data"]][-1:]:
        data, far = vote["data"], 10**6
        yield "one_value", vote | {"data": data | {"beacon_block_root": OTHER}}
        yield "one_target", vote | {"data": data | {"slot": str(far * slots_per_epoch)}}
        ends = {"source": {"epoch": "0", "root": OTHER}, "target": {"epoch": str(far), "root": OTHER}}
        yield "no_surround", vote | {"data": data | ends | {"slot": str(far * slots_per_epoch)}}
    if seal := last.get("seal"):
        yield "one_batcher", seal | {"batcher": seal["batcher"] + 1}
    if membership := last.get("membership"):
        mask, size = eth.parse_bitlist(membership["bits"])
        yield "one_membership", membership | {"bits": eth.bitlist(mask ^ 1, size)}
    if block := last.get("block"):
        yield "one_block", block | {"header": block["header"] | {"body_root": OTHER}}
    if export := last.get("export"):
        yield "export_covers", export | {"spans": {}}


def missed(chain: Json, record: list[Json]) -> tuple[int, list[str]]:
    """How many were planted, and the clauses that let one pass."""
    messages, before = eth.Messages(chain), Verdict(chain, record).broken
    planted, passed = list(rivals(record, chain["slots_per_epoch"])), []
    for clause, rival in planted:
        added = [rival]
        if "signature" in rival:
            added = [rival | {"signature": eth.sign(keys, message_of(messages, rival))} for keys in rival["maybe_by"]]
        if Verdict(chain, record + added).broken[clause] == before[clause]:
            passed.append(clause)
    return len(planted), passed
