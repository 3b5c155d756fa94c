"""Plays one network, and judges it. Exits 0 if nothing conflicts, 1 if something does, and 3 if the run shows too little."""

import argparse
import asyncio
import json
import sys
from collections import Counter
from pathlib import Path

import aiohttp

from . import plants
from .faults import Faults
from .judge import Verdict
from .processes import Processes
from .stage import SIGNERS, Stage
from .store import MEMBERS, Store

# For a store that has just been swapped to elect, and for the bars to end.
SECONDS_TO_RECOVER = 20


async def play(options: argparse.Namespace) -> tuple[Stage, list[str]]:
    """Also gives what kept the run from being a fair trial."""
    options.out.mkdir(parents=True)
    processes, connector = Processes(options.out), aiohttp.TCPConnector(limit=0)
    async with aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout()) as http:
        stage, store = Stage(processes, http, options), Store(processes)
        try:
            if stage.shared:
                await processes.mark_connections()
                store.start(MEMBERS)
            await stage.start()
            await Faults(stage, store).play(options.faults)
            calm = len(stage.record)
            await asyncio.sleep(SECONDS_TO_RECOVER)
            voters = {it["by"] for it in stage.record[calm:] if it["kind"] == "vote"}
            doubts = [f"{it} has not voted since the faults" for it in ("s0", "s1", "aggregate") if it not in voters]
            doubts += [f"{name} has ended" for name, it in processes.running.items() if it.poll() is not None]
        finally:
            for task in stage.tasks:
                task.cancel()
            await processes.stop(*processes.running)
    doubts += [f"{it} has panicked" for it in SIGNERS if "panicked" in (options.out / f"{it}.log").read_text()]
    return stage, doubts + [repr(it) for it in stage.errors]


def main() -> int:
    parser = argparse.ArgumentParser(prog="audit/run --conflicts", description=__doc__)
    parser.add_argument("--binary", type=Path, required=True)
    parser.add_argument("--out", type=Path, required=True, help="a new folder; etcd is quickest on a tmpfs")
    records = "shared: in etcd. local: a file for each signer. apart: that with the same keys, which must conflict"
    parser.add_argument("--record", choices=["shared", "local", "apart"], default="shared", help=records)
    parser.add_argument("--form", choices=["ethereum", "own", "both"], default="both", help="of the values")
    parser.add_argument("--faults", type=int, default=100)
    parser.add_argument("--outvote", action="store_true", help="play only the faults of bug 1166, which are rare")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--slot-ms", type=int, default=500)
    parser.add_argument("--slots-per-epoch", type=int, default=1)
    options = parser.parse_args()
    options.binary, options.out = options.binary.resolve(), options.out.resolve()

    stage, doubts = asyncio.run(play(options))
    record = stage.record
    (options.out / "record.jsonl").write_text("".join(json.dumps(it) + "\n" for it in record))
    verdict = Verdict(stage.chain, record)
    planted, missed = plants.missed(stage.chain, record)
    doubts += [f"a planted conflict has passed {it}" for it in missed]
    kinds = {it["kind"] for it in record}
    doubts += [f"no {it} was released" for it in ("vote", "seal", "membership", "block") if it not in kinds]
    forms = Counter("own" if "value" in it["data"] else "ethereum" for it in record if it["kind"] == "vote")
    if len(forms) < 1 + (options.form == "both"):
        doubts.append("no vote of some form was released")
    summary = {
        "slots": int(record[-1]["at"]),
        "faults": Counter(it["fault"] for it in record if it["kind"] == "fault"),
        "released": Counter(f"{it['kind']} by {it['by']}" for it in record if "signature" in it),
        "forms": forms,
        "checked": verdict.checked,
        "broken": {clause: len(cases) for clause, cases in verdict.broken.items()},
        "planted": planted,
        "doubts": doubts,
    }
    print(json.dumps(summary))
    for clause, cases in verdict.broken.items():
        print(f"{clause}: {cases[0]}")
    return 1 if verdict.broken else 3 if doubts else 0


sys.exit(main())
