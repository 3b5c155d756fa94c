# 590. A node that carried a live key's votes had no place, while another held it

**Found by** a model that tested [bug 529](529-a-credential-followed-the-wrong-key.md)'s fix on real processes, where roster nodes took no strangers.

| how it showed | cause |
| --- | --- |
| A watched key that had moved stayed silent | Its old node went on showing its credential |
| A vote was late when a member's second signer moved away | The same, and a node held only one credential |
| A signer with one key lost all votes with the link to its spare | The spare had the later credential |
| An import under `--fail-over` made a slot's votes late | Keys were dealt to the nodes anew, so one unseated the other |
| One of a signer's nodes was a stranger for good | All the keys that were dealt to it had exited |
| With the first fix, a signer that watched for a key at the node that it voted through cost that node its place | Its credential replaced the voter's. The voter now sees the date, and gives its own again |

**Fix.** A credential's date [says how much its node needs the place](../../docs/datagrams.md#members): voting, spare, watching or idle. A signer gives the idle one along with the other, and keeps in touch.
After a second of silence the node shows another signer's, or else the idle one. A node keeps its key while it can, and may have any that no earlier node of its signer has. Roster nodes and the wire are unchanged.

**Not chosen.** Several places for a key need no timing, but break the promise that one key makes one member. Showing no credential frees no place, and would cut a node off while its signer restarts.

**Tests.** One for each row, in `crates/operator/tests/it/members/places.rs`.

**Cost.** A signer asks each node ten times a second, where it was once a slot. Roster nodes check a member's credential each hour, and once more when its signer goes.
A node whose signer is gone stays a member for three to five hours, where it was 12 to 24. A node of the last release still keeps a place until it stops.
