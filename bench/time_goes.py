#!/usr/bin/env python3
"""Shows where a slot's time goes in a devnet, on one host or many. See journal/where-the-time-goes.md.

    bench/time_goes.py all DIR scenarios/box-160-day.toml      # on one host: all five steps

    bench/time_goes.py run DIR SCENARIO --hosts ...   # each host: `sealcast devnet --out DIR`, while sampling /proc
    bench/time_goes.py reduce DIR SMALL               # each host: when its nodes finished each phase, into SMALL
    bench/time_goes.py pick picks.json ALL            # once, with all hosts' SMALL under ALL: which votes to trace
    bench/time_goes.py trace DIR SMALL picks.json     # each host: its nodes' part in those votes' ways, into SMALL
    bench/time_goes.py table picks.json ALL           # once, with those under ALL too: prints the tables

A node's *jobs* in a slot are to count a quorum, the owed votes (asked for by one-third slot) and the late ones (by
three quarters). A job begins when the last signer that it needs is asked. Its *limit* is the time for those votes to
go straight to 90% of the nodes, be signed once and be checked once. Nodes that a fault stops in a slot are left out of
it, with their votes. `short when due` counts the nodes' committees that lacked a vote which half of all nodes had in
the end. Unlike a miss, that includes votes whose signers were slow.

A node's *way* is that of the vote which finished the job there, hop by hop, so its parts add up to the node's time:

    not yet asked            the vote's signer was asked after the job had begun
    computing                the signer's or checker's thread ran
    waiting for a core       the signer's thread waited for one; of a check, all time that is not computing
    disk, or stopped         the rest of signing, including time that a fault or the hypervisor took
    held by its sender       from counting the vote to sending it to this peer: timers, or nobody had asked yet
    sent again               from then to the copy that arrived
    distance                 half of the scenario's round trip
    in transit beyond that   jitter, queues, the shaper, the kernel, and waking the receiver
    behind other checks      the receiver's checker was busy
    held before its check    it was not

Needs `zstd`, and bench/slot_time beside it. SEALCAST names the binary.
"""

import sys
from pathlib import Path

from slot_time.phases import reduce
from slot_time.sampling import run
from slot_time.tables import table
from slot_time.ways import follow, pick


def main() -> None:
    match sys.argv[1:]:
        case ["run", folder, *devnet]:
            raise SystemExit(run(Path(folder), devnet))
        case ["reduce", folder, small]:
            reduce(Path(folder), Path(small))
        case ["pick", picks, collected]:
            pick(Path(picks), Path(collected))
        case ["trace", folder, small, picks]:
            follow(Path(folder), Path(small), Path(picks))
        case ["table", picks, collected]:
            table(Path(picks), Path(collected))
        case ["all", folder, *devnet]:
            records = Path(folder)
            verdict, reduced, picked = run(records, devnet), records / "small", records / "picks.json"
            reduce(records, reduced)
            pick(picked, reduced)
            follow(records, reduced, picked)
            table(picked, reduced)
            raise SystemExit(verdict)
        case _:
            raise SystemExit(__doc__)


if __name__ == "__main__":
    main()
