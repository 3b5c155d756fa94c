# A signing record that several signers share

**Problem.** The signer was a single point of failure. A model that ran an operator with 5,000 keys found that a `kill -9` or an upgrade cost 4,375 to 5,000 votes, ten seconds down 15,000, and that no standby could take over (measured).

**Decision.** The record may live in etcd. All signers run, each judges its claims by a copy in memory, and a write succeeds only if nobody has written since. [The guide](../docs/guides/two-signers.md) has the commands, and [`record/shared`](../crates/signer/src/record/shared/mod.rs) the code.

## Why it is safe

It assumes that etcd is linearizable for as long as its members keep their disks, that only one cluster is live, and what [the bar after a start](restart-horizon.md) already assumes.

**1. While the store keeps its writes, no two decisions conflict.** Every write is one transaction that replaces the key `head`, on the condition that `head` is the one its writer had read. So the writes form one sequence, and each was judged against the result of all before it, by the same rules as a local record.
A signature leaves only for a decision that most members have shown to be committed. A loser drops its claims, takes in the winner's, and does the step again: it finds the votes decided, and signs those.
No signer leads or holds a lease. A write that is delayed, repeated, or sent by a signer that was paused for an hour either still meets its condition, and is then as good as when it was judged, or does nothing. Every timeout only decides when to try again or to bar more.

**2. A signer writes only to a store that has kept its writes since that signer's bar began.** This is the hard part. Signer B has seen state S. Signer A writes X and signs it. The store is restored to S. Now B may write Y, and nothing in the store can tell it not to: a counter, a chain of hashes, the cluster's id and the revision are all just as B remembers them.
What a restore cannot keep is the members' processes, and so their TCP connections. A *contact* begins once most members have shown the same record. Another connection is trusted once most members have answered requests that were sent after the new one's first reply. Writes travel only on trusted connections, so B's Y is never sent. A member that outlives the others' restore may go on confirming writes, so a record is believed only once most have shown it ([bug 1166](bugs/1166-one-members-word-was-enough.md)). When one closes and leaves no majority of the members trusted, the contact is over, and the next begins with the bar of a start, for all keys.
Changes to a running store show in `head`. Deleting it changes its `create_revision`. Putting an old one back makes etcd's count of its writes differ from its own. Changing a row breaks its digest. Whoever finds one of these writes a new random *era* before it begins a contact, so that the others notice too.

**3. So a lost decision is covered by a bar.** Take two decisions, the earlier one committed at time t. If the later one's writer has a contact from before t, the store kept the earlier one, and (1) applies. Otherwise that writer's bar began after t. The earlier decision was within the ceiling at t, so the bar covers its slot, and the floor for sources covers surrounding it.

**4. A barred signer may sign what is decided during its contact, but not what it found there.** By (3) no two *committed* decisions conflict, so I first thought that any could be signed. That is wrong. A leader that is cut off holds Y in its log, uncommitted. The others elect a leader and commit X, which is signed. Restore all three disks to a moment in between, let the old leader win, and Y is committed after all.
Such an entry commits before the first linearizable read returns. So the slots' rows that a contact's first read finds are never signed by that signer. They lie within its bar anyway. The cost: a lone signer that crashes between its write and its sending does not repeat that slot's votes, as it would from a file.

**5. Pruning** raises the watermark `first_slot`, folds old votes and blocks into marks, and deletes their rows, all in one write. Nothing is signed below the watermark. Long rows are [in pages](store-pages.md). Every 64th write is followed by a compaction, since etcd keeps all old values until it is told.

**6. Keys that leave** are marked in the store before their history is read, so the history is final for every signer. A signer remembers the mark across a restore, [in later lives too](leavings.md), and a running one all the history that it has seen.
A mark in the store always binds. One that is only remembered yields to a [later return](bugs/1165-an-import-was-undone.md), and only there do clocks have a say.

**What is not covered:** two live clusters [that look alike](bugs/1251-two-clusters.md); a write that [an HTTP proxy](bugs/1252-a-proxy-hid-a-restore.md) holds across a restore; one member put on an old disk, which breaks Raft; and members restored with their memory while a signer sent nothing. Only a quorum of signers could cover the last, and two signers have none to spare.

## Options

| option | verdict |
| --- | --- |
| One key for each slot's decision, written if absent | Not enough. Surround votes, votes in two slots of an epoch, blocks, imports and the watermark all span slots. One condition on the whole record covers them with the rules that exist. |
| A leader with a lease, as in Vouch | A paused leader signs after its lease, so a clock would decide safety. A failover also costs the lease's length. |
| Bar when Raft's term changes | Every election would cost an epoch, and a restored snapshot begins again at term 2, which is a healthy cluster's usual term. |
| Bar after a silence of some seconds | A clock would decide safety, and a restore takes under a second. |
| Keep the contact while any one connection lives | The first version. Two restored members can outvote a third that was paused meanwhile. Now a signer that loses its majority is barred, when the store has stopped anyway. |
| Believe one member's reply | The second version, and a round trip quicker. It gave [double votes](bugs/1166-one-members-word-was-enough.md). |
| `reqwest`, with its pool | It opens a new connection in silence, and would send Y to the restored store. `https::Line` is one connection of `hyper`. |
| Memberships of small batches sent ahead | A third write in each slot. With a shared record they go with the votes. |
| The note by which a quick restart keeps its epoch | It says that one life's votes are all in the record, and nothing of another signer's. It is not written. |
| Numbering keys as the store does | Plans and batches hold those numbers, and an emptied store gives others. Rows are renumbered on their way in and out. |
| etcd's users and passwords | Tokens expire, and the gateway cannot take a user from a certificate. Client certificates alone are one mechanism, with no secret in a request. |

**PostgreSQL** (weighed, not built). Web3Signer's users run it already, it has a real client library, and `UPDATE ... WHERE version = $1` would carry the same design. It lost on failover. It needs Patroni or the like, which itself needs etcd and a lease, and by default takes tens of seconds.
Worse, its default replication is asynchronous, so an ordinary failover loses confirmed writes. Even with `synchronous_commit`, a commit whose wait is cancelled is visible on the primary alone. A signer could not tell a sound failover from a lossy one, since both end all its connections, and would have to bar itself at each: an epoch's votes. In etcd a majority's connections outlive a member's death, and every read is of committed data.

## What it costs and gains

All figures are measured, with 5,000 keys, Debian's etcd 3.4.23 and the profile `edit`, on four cores of a machine that was compiling throughout (load 40 to 100 on 32 cores).

**Faults.** `interop/two_signers.py` ran two signers that were shown different heads, three members and three nodes, in 2 s slots. Half of the faults came within 30 ms of the head.

| fault | one slot an epoch | eight |
| --- | --- | --- |
| a signer is killed, paused, wiped or upgraded | no vote lost in 60 | none in 16 |
| a member that is not the leader is killed or paused | none in 30 | none in 8 |
| the leader is killed, with an election timeout of 250 ms | none in 15 | none in 4 |

Two nodes with keys inside lost none in four kills either. After 400 slots a member's database had 2.8 MB.

**A vote's time,** from the call to the last ballot, by `cargo bench -p sealcast-signer --bench shared`. Each row has 1,000 slots, the last 700, and the kinds take turns in each. The figures are p50 / p99 in ms.

| run | a file | one signer | the quicker of two | the slower |
| --- | --- | --- | --- | --- |
| the first version | 10.8 / 15.5 | 11.3 / 18.6 | not timed | 39.0 / 58.7 |
| drafts are kept | 11.1 / 17.4 | 11.4 / 25.1 | 12.2 / 28.9 | 23.6 / 44.6 |
| the same again | 10.1 / 15.4 | 10.8 / 17.0 | 11.2 / 26.7 | 22.2 / 36.2 |
| each signer held to two cores, by a change that is not kept | 10.9 / 14.9 | 11.3 / 18.4 | 11.9 / 22.4 | 23.3 / 36.5 |

- The write runs while the votes are signed, so it adds about 1 ms to the median. With one signer it adds 1.6 to 7.7 ms to the p99. The goal is 10.
- **With two signers on those four cores it adds 11.2 and 11.5 ms, which misses the goal,** and 7.5 with cores of their own. In the slow slots the quicker signer used its usual 10 ms of CPU, and spent the rest in the run queue.
- The slower signer was shown another head, and signs twice. At first it also signed every membership again, since its first try had used up the drafts. Keeping them gained 15 ms. With equal heads, the loser finds that the store is as it would have made it, and does not try again.
- The benchmark first judged the slower signer. It now judges the quicker, whose votes are the ones that the network counts, and prints both.
- From a posted head to a node's quorum (`two_signers.py latency`), the medians of 100 slots were 54 ms with a file, 43 with one signer and 57 with two. The machine's noise was larger than any difference.

These figures are from before bug 1166, whose fix adds a read to each write.

**Wrong guesses.** Tests that start etcd were first among the signer's unit tests, and failed others: a child process holds its parent's folder locks until it has started.
A test of a lost write waited for the refusal `barred`. A signer that has seen the write refuses by what it remembers instead, in 31 of 80 runs under load. The test now shows the bar with a block.

**A signer was called ready for 80 ms too long.** `test_two_signers.py` failed once, and its log showed why. When the store came back, the link had a new contact before the signer had read it and barred itself, and the health went by the last vote meanwhile. That word now ends with its contact.

Ten rules were each taken out in turn, and each fails a test in `crates/signer/tests/shared`. Two did not at first. The tests' second signer took the store's numbers for its keys, so nothing was renumbered; and no test put back a `head` that a signer had seen last.

[A separate check](checking-the-shared-record.md) has random faults, restores and partitions.
