# Are the wrong answers of 0.1.0 ended?

A model that had written none of the code attacked the last four fixes that only their authors had tried, and read the limits again. The verdicts are model-labelled.
All runs are **measured** on real processes of the dev profile, once each, on three cores. Three of the four fixes had mended a case and not its kind.

## What was attacked

| fix | attack | at `581055bf` | mended |
| --- | --- | --- | --- |
| A restarted node served half a slot | It gets digests and no packet with votes, after one or two restarts, with its clock 240 ms off | held, 8 readings | held |
| | The same in a slot that it has not resumed, after a pause or on an empty disk, with 0 to 60 new votes of a client | **`ready` without its peers' 50 votes** in 9 of 30 | 0 of 30, and with no loss it served all votes in 4 of 4 |
| `liveness` denied a confirmed vote | The node comes back with its clock 1.2 s off | held | held |
| | The vote was its own signer's, or was refused, or three slots of other votes followed | **denied** in 9 of 9 | 0 of 9 |
| A wrong network file left the registry wrong | A node's record has an address that only one of the two files gives to another node | **the roster stayed wrong** in 2 of 2, though the chain sent the epoch again | 0 of 2 |
| The mark on the latest votes | 39 nodes in 13 rows. A vote comes at 0.80 to 0.99 of the slot, and its node is then killed, paused or wiped | held: no denial in 40. Four of those nodes lacked the vote, and said `witnessed`, as limit 5 now says | not changed. Not tried with wrong clocks |

## The mends

**Catching up.** The node now compares digests by the votes that it has shared whenever it catches up, and not only in a resumed slot. Outside a resumed slot, guests' votes count as shared, since they bring no receipt.
Our first attack missed the fault, and so did a scripted test of the core. After a restart only mergers showed it. We meant to use the core's `may_lack_votes`, but by reading that takes a merger's own votes for shared. So the core still goes by count, and the node has the last word.

**Names.** A node appends each new name to `recent`, unsynced, with a file for each epoch. An earlier reading had declined that as "a write in each slot", but each slot's aggregates are one already.
To write only at a slot's end would lose the slot of a kill, which is the one that matters. The cost was not measured.

**The network file.** A change keeps the file's entries that share an identity or an address with its records, and is taken again if those differ.

| other option | why not |
| --- | --- |
| A digest of the whole roster in each change | Any edit of an address would make the chain send everything again |
| Check all records again at each start | It reads the whole roster for each change, and refused records are not kept |

That changed the bytes of the log, which no release has had, and so the boot hash that a test pins. One case is left: whether the last node may leave depends on all entries, and is not checked again.

**Names in signed records** are now refused. To ignore a name that resolves to a listed address was the other option. But whoever listed a named node's IP address would then cut it off.
A record can still give the IP address of a node that its keeper has listed by name. Packets are sealed to an identity, so that is one more dead node, and some stray traffic.

## The scripts that showed the faults

At `e2e9093a`, given the nonce and `keys begin-record`, these passed: eleven cases of wrong answers, the late launch, the ceiling of checks, 200 readers, 48 home stakers, NAT, 20,000 deposits, and stake.
So did 117 of 119 cases of other clients and their files. The other two are meant to stay: a vote after its slot is refused, and the seal has the EIP's domain.

The binary of 0.1.0 made keystores, an identity, a network file with a change, an import and a data folder, and was killed or stopped. Both releases exported the same history.
The new one served the old slots, and voted with all but the barred key, even after the data folder was then deleted.

The audit's `upgraded` 548173482, `asked` 114637557 and `pauses` 61768633 passed with that binary. `restarts` 322543780 **failed** in `every_node_was_read` only, 1 of 541, under a load of up to 74 on 32 cores.
A head was posted at 0.29 of the slot and answered 268 ms later, after one third. Why it was slow was not traced, and the run was not repeated.

By reading, no code is left that only old programs need. The readers of old data stay.

## The nine limits

| limit | the attempt | verdict |
| --- | --- | --- |
| 1 | Restore a disk with its note of the time. In the same boot the note is true, and in another it is ignored | **Stood** |
| 2 | Put aside a fallback's `Date` that leaps ahead, until it shows a block of that time. But a signer waits out the epoch of its start. So a fallback that is set right in those minutes now prevents every double vote of a restored machine, and would then do so only if it had synced too | **Stood.** Its price is an exception to the promise that votes reach the chain as they would without Sealcast, and the manual now says so |
| 3 | Keep a third copy of the history. A restored image takes all copies | **Stood** |
| 4, what is missed | A node on its own disk need forget no name | **Fell in part, and is mended.** The rest stood |
| 4, a hostile node | Have each name proved. That would not end the wait: a digest with too many votes, or word of an estranged node, gives a 503 too, and honest nodes send both with no proof | **Stood.** Under hand-over it stays **a price:** to ignore names there would pass a live key |
| 5 | Stop being `ready` whenever a digest shows more. One liar would then make any node unready at will | **Stood** |
| 6 | Vote again once the better head is known. That is a double vote | **Stood** |
| 7 | End slots by the clock that counts a suspension too, which answers the last reader's objection. But a clock that leaps because it was behind must end the slot | The leap **stood.** The reorg stays **a price:** no reply names a shuffle, so a second aggregate would be a false one to its readers |
| 8 | Sync before serving. A hung disk would then stop delivery, and with a bounded wait the limit stays | **Stood.** It now covers the names too |
| 9 | Give strangers shares by a proof of work. An attacker outspends a builder | **Stood** |
