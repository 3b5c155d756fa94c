# Three more ways to a slashable vote

**The problem.** A test from outside found all three at `96033d9`. Each takes a lower bound for an upper one: the latest block for the present, one
beacon node's source for the highest that was ever signed, and the record for all that was signed.

| | story | reproduced by |
| --- | --- | --- |
| double vote | An epoch's first block is 5.5 s late. The signer votes, and restarts on an old or empty disk with its clock 6 s slow | `beacon_lives/orders.rs`: 99 → 100 twice |
| surround vote | It restarts on an empty disk, and has only a spare beacon node that has justified less | the same: 97 → 101 around 98 → 99 |
| stale export | It restarts on an old disk, and `DELETE` gives that disk's history | `signer/src/tests/moves.rs`: target 1 for a key that had voted in 5 |

## What time is it on the chain?

| witness | why not, or at what price |
| --- | --- |
| the latest block, as before | late and missed blocks |
| an answer about our clock's slot, as before | beacon nodes answer for past slots, and some for the next. With a fast clock that let a signer vote *early*, for an epoch that its next life did not bar |
| `head_slot + sync_distance` | Lodestar says 0 whenever it is synced (in our recording) |
| wait for a new block | assumes that it is less than a slot late, and a chain without blocks gets no votes |
| always bar one more epoch | covers only clocks that are less than an epoch slow, and triples the votes that a restart loses (calculated) |
| **the reply's `Date` header** | whole seconds only. Chosen, with the third and fourth for a beacon node that sends none |

A reading is a range, and is carried forward by the monotonic clock, so a signer apart or an added key is never told a stale slot. The node's own clock
is used while it lies in that range, so a right clock loses no time. A signer apart also asks its node afresh when it gets a key: what it had heard last was as old as its clock was slow.

A beacon node on the same machine has the same clock, and then nothing can tell.

## Which source is safe?

A forgotten vote's target is at most E, the epoch of the start. Its source is at most E − 1. A new vote has a later target, so it surrounds the old one exactly if its source is lower.

| floor | why not, or at what price |
| --- | --- |
| the feed's first source, as before | another fork may have justified more |
| the highest of all our beacon nodes | the one that was followed may be the one that is down |
| the record's | an old disk looks like a current one |
| E | if a third of all validators restart in E, as for an upgrade, E is not justified and none of them ever votes again |
| **E − 1** | chosen. The signer now refuses a source that equals its target, which no beacon chain gives. An external chain may, so there the floor is E |

On a chain that has stopped justifying this silences every signer that restarts, so an operator may vouch that the disk is current.

| form of the vouch | why not |
| --- | --- |
| a flag or a setting | it stays in the unit file, and vouches for the next restored backup |
| a flag that names the time, or a marker on the disk that is used up | a snapshot from just before brings back the unused marker, within the time |
| **a command to the running signer, kept only in its memory** | chosen. It also saves a second restart, and that restart's epoch |

It covers only keys of which the record holds a vote. "The disk is not empty" would not do: a life on an empty disk writes keys and seals, and the next start would find those.

## Exports

A key's entry is raised to E − 1 → E and to a block in the slot of the start, for the life and for the key's arrival. Raising it to the present was simpler, but on a chain that is not
justifying it would bar every moved key, even from a signer that has run since before the trouble. A stopped signer's export has no life to go by, so it does use the present.

## Tests

`orders.rs` plays 216 stories through the real feed, over HTTP, in about 2 s (measured): late, missed and replaced blocks; three ways of telling the time; slow and fast clocks in either life; three disks; and a failover.
Each must end with a vote. `real_time.rs` does the first story to a whole node and a signer apart, and the vouch to the real binary.
