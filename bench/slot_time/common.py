"""What the steps share: the jobs, their phases, and the files between them."""

import collections
import json
import lzma
import math
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Json = Any

PHASES = ("signed", "originals at mergers", "cells in the column", "totals at everybody", "checked")
# Each job needs this share of the votes that are asked for between these shares of the slot.
Job = collections.namedtuple("Job", "share after by due")
JOBS = {
    "quorum": Job(2 / 3, -math.inf, math.inf, 1),
    "99% of owed": Job(0.99, -math.inf, 1 / 3, 2 / 3),
    "all owed": Job(1, -math.inf, 1 / 3, 2 / 3),
    "99% of late": Job(0.99, 1 / 3, 3 / 4, 1),
    "all late": Job(1, 1 / 3, 3 / 4, 1),
}


def save(path: Path, value: Json) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(lzma.compress(json.dumps(value, separators=(",", ":")).encode(), preset=2))


def load(path: Path) -> Json:
    return json.loads(lzma.decompress(path.read_bytes()))


def collected(folder: Path, name: str, step: str) -> list[Json]:
    """The hosts' files of this name, each once."""
    if not (paths := {path.name: path for path in sorted(folder.rglob(name))}):
        raise SystemExit(f"{folder} holds no {name}; copy there what `{step}` wrote on each host")
    return [load(path) for path in paths.values()]


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, math.ceil(share * len(ordered)) - 1)]


def reaching(counts: Iterable[tuple[Any, int]], wanted: float) -> Any:
    """The first thing with which the counts add up to so many, if they do."""
    return next((thing for thing, count in counts if (wanted := wanted - count) <= 0), None)
