#!/usr/bin/env python3
"""Sorts the owed votes that nodes lacked under `overlap` by cause, from one duty's `trace.txt`, in 4 s slots.

It also says which of them an ideal solver could have had, with no limit on checks or time.
"""

import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable

THIRD, DEADLINE, PRIME = 1333.4, 2666.7, 2**31 - 1
STEP = re.compile(
    r" *([\d.]+) node (\d+) +(?:row (\d+) rank (\d+)|guest) +(arrived|accepted) +from (?:Peer\((\d+)\)|\w+): "
    r"(\w+) of \d+ for \w+ \{(.*?)\}"
)
Seats = frozenset[int]


def seats_of(text: str) -> Seats:
    runs = [[int(end) for end in run.split("-")] for run in text.split(", ")]
    return frozenset(seat for run in runs for seat in range(run[0], run[-1] + 1))


def singles(sums: Iterable[Seats]) -> set[int]:
    """The votes that some linear combination of the sums holds alone."""
    rows: dict[int, dict[int, int]] = {}

    def less(row: dict[int, int], pivot: int) -> dict[int, int]:
        factor, other = row[pivot], rows[pivot]
        rest = {it: (row.get(it, 0) - factor * other.get(it, 0)) % PRIME for it in row.keys() | other.keys()}
        return {it: value for it, value in rest.items() if value}

    for seats in sums:
        row = dict.fromkeys(seats, 1)
        for pivot in seats & rows.keys():
            row = less(row, pivot)
        if row:
            pivot = min(row)
            scale = pow(row[pivot], -1, PRIME)
            rows[pivot] = {it: value * scale % PRIME for it, value in row.items()}
            rows.update({it: less(old, pivot) for it, old in rows.items() if it != pivot and pivot in old})
    return {pivot for pivot, row in rows.items() if len(row) == 1}


def main(path: str) -> None:
    held: dict[int, set[int]] = defaultdict(set)
    mergers: set[int] = set()
    batches: list[tuple[float, int, int, Seats]] = []
    with open(path) as lines:
        for step in filter(None, map(STEP.match, lines)):
            at, node = float(step[1]), int(step[2])
            if step[4] in ("0", "1"):
                mergers.add(node)
            if step[5] == "accepted" and at <= DEADLINE:
                held[node] |= seats_of(step[8])
            elif step[5] == "arrived" and step[7] == "batch" and step[6]:
                batches.append((at, node, int(step[6]), seats_of(step[8])))

    # An attacker is known by its many batches, which all hold its batcher.
    by_sender: dict[int, set[Seats]] = defaultdict(set)
    for _, _, sender, seats in batches:
        by_sender[sender].add(seats)
    tangles: set[int] = set()
    sealed: dict[int, set[int]] = defaultdict(set)
    for sender, its in by_sender.items():
        batcher, count = Counter(seat for it in its for seat in it).most_common(1)[0]
        if count > 2:
            tangles.add(sender)
            sealed[batcher] |= set().union(*(it for it in its if batcher in it))
            held.pop(sender, None)
    seals = Counter(seat for members in sealed.values() for seat in members)
    dishonest = {seat for seat, count in seals.items() if count > 1} | sealed.keys()
    timely = [it for it in batches if it[0] <= THIRD and it[2] in tangles and it[1] in held]
    owed = set().union(*(it[3] for it in timely)) - dishonest
    print(f"{len(held)} nodes, {len(tangles)} tangles, {len(timely)} timely batches in them")
    print(f"{len(seals)} validators in those, of which {len(dishonest)} are dishonest; {len(owed)} owed")

    mergers &= held.keys()
    at_merger: dict[int, set[Seats]] = defaultdict(set)
    for at, node, _, seats in batches:
        if node in mergers and at <= DEADLINE and seats & seals.keys():
            at_merger[node].add(seats)
    by_one = set().union(*map(singles, at_merger.values()))
    by_all = singles({it[3] for it in timely})
    votes: Counter[tuple[str, str]] = Counter()
    lackers: dict[tuple[str, str], set[int]] = defaultdict(set)
    for seat in owed:
        lacking = {node for node, seats in held.items() if seat not in seats}
        where = "no merger counted it" if mergers <= lacking else "some did" if mergers & lacking else "all did"
        who = "one merger" if seat in by_one else "all nodes together" if seat in by_all else "nobody"
        if lacking:
            votes[where, who] += 1
            lackers[where, who] |= lacking
    for (where, who), count in sorted(votes.items()):
        print(f"{count:4} votes, lacked by {len(lackers[where, who]):4} nodes: {where}; {who} could have it apart")


if __name__ == "__main__":
    main(sys.argv[1])
