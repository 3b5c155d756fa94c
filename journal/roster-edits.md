# Editing the roster

**The problem.** A node's id was its position in the network file, and validators name their operator by id. In a trial,
deleting one `[[node]]` gave its validators to the next node, and moved every later node's, with no error. Two nodes could have
one address. And only a chain with an external feed could change the roster without restarting every node at once.
These choices were reasoned, not measured.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| what names a node | `id = N` in each entry, with no gaps, and never used again | peer ids in `operators`: 52 characters for each run, and the ids that set rows and ranks would still shift. Gaps: a deletion by mistake would look like a removal |
| files without ids | refused, with the fix | reading them by position keeps the fault for just those who have it |
| how a change is written | a `[[change]]` with an epoch, kept for good | a whole new roster with one `from_epoch`: a node that restarts before that epoch would lack the old one |
| how a node hears of it | it looks at the file twice a second | SIGHUP is one more step for each of 2,500 operators to forget. An API call needs a token, and leaves the file to disagree after a restart |
| a file that comes late | taken at once, with a warning | refusing it would leave that node apart from the others until its next restart |
| a file that rewrites the past | refused by a running node | taking it would change rows at a different slot on every node |
| where changes are applied | in the calendar, over whatever the feed says | a `Feed` that wraps the others was the first plan. It would have to pass on every method that a feed gains, and one gained a method that same hour |
| an edit with no `--from-epoch` | refused once the genesis time has passed and the roster has a node, unless `--before-start` is given, which keeps the old file as `.previous` | it used to rewrite genesis and exit 0, and a repeat with the flag wrote an empty change. The time alone cannot decide: genesis is "now" by default, and years ago beside a beacon chain. A mark that a node leaves at its start is on the wrong machine. Calling the roster's nodes takes a firewall's silence for "not started" |
| a port in use | exit code 75 | 2 means that another start cannot help. The code alone would not have done: systemd gives up after five starts in ten seconds, which at 200 ms is one second, so the unit lifts that limit |
| a genesis that was edited since a node's last run | the node refuses to start, by a note in its data folder of the constants that peers compare. `--accept-genesis` takes the new digest | the file's whole digest: names, addresses and later changes may differ. A plain switch: it would stay in a service's settings. A note from the first start: a test showed that a node whose first file was wrong could then not be mended. So it is written once genesis has passed and a peer is heard |

**Left open.** The commands do not keep a file's comments. A node whose own port changes needs a restart.
