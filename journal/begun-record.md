# A record that is begun before its keys can have voted

**The problem.** Three of six operators started 3 s after genesis, on a chain that justifies by their votes. It had 24 of 48 votes for good (measured). The late signers waited for a source of their first epoch, the chain waited for them,
and `keys vouch` refused, since a record without votes looks like a disk that was lost.

| option | why, or why not |
| --- | --- |
| Let any empty record be vouched for | An operator whose disk was wiped sees the same log line, and would follow it into a surround vote |
| A setting that trusts an intact record | It stays in a unit file, and then trusts a restored backup |
| Import a vote with source and target 0 | It needs no new format, but it bars epoch 0 for a signer that is on time, and can be imported at any time |
| **`keys begin-record`,** a mark in the record | Chosen. It says what is true of any key before its activation, is refused later, and is lost with the record |

The mark only lets a key be vouched for. It lifts nothing by itself, since a copy of the begun record is an old disk like any other, and only the operator knows that it is current.

Before genesis the machine's clock decides. After it, a key's absence from the network file or the record shows nothing, so a node must list the validators, and be in the latest epoch that the command's clock, its feed or its peers show.
A clock that is back before genesis gets past the check. A false vouch is then still needed, and the slots before the signer's start stay barred.

The mark follows the other marks in their row, so records from before it read as they did.
