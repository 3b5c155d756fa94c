# The limits, read again

A model that wrote none of them tried to break the argument for each sentence of [the limits](../docs/limits.md), by reasoning and by reading the code. Nothing was run for this.
The page said that no release could mend any of them. Four are prices that we have declined, and it now allows for that.

| limit | verdict |
| --- | --- |
| [A second vote under a slow clock and chain](peers-time.md#what-cannot-be-mended) | **Stood,** and the code takes the lower median as it says. The list of cases lacked two that the journal had: answers that are held up, and a machine that is resumed with its memory |
| [Votes that cannot be proved safe](bugs/no-fix.md#votes-that-the-signing-promise-costs), all five | **Stood.** Each has its two pasts |
| [Lost history, a copy of the keystores, a vouch](history-with-the-keys.md#what-is-left) | **Stood** |
| [What a watch must miss](asking-who-voted.md#the-argument-for-the-limit) | **Stood** |
| That it misses nothing else | **Fell.** The API refuses a vote that is too late, or has no seat, before the core gives a verdict, so its key is not noted. An operator that is off the roster is not awaited. The manual also lacked a lying operator and a running epoch. A test on real nodes found a hole that this reading had missed: a node that restarted under a slow clock took itself to have run for the whole epoch |
| A hostile node holds up any watch | True, but **a choice.** A node that names a key had its signature, and could be made to show it, as strangers are |
| `--stopped-node`, and hand-over | True, and **a choice,** as its journal says |
| [No mark proves that there are no other votes](api-answers.md#the-mark) | **Stood.** The advice did not: in a split, the fullest answer lacks the other side's votes |
| [A lone stuck beacon node, and a leap of the clock](across-a-restart.md#the-limits) | **Stood** |
| A reorg of the running slot's committees | True, but **a choice.** It follows from one aggregate for a duty and value, and a second could be listed beside the first, as after a restart |
| A disk that is full or hangs | **Stood.** So does one that takes over 100 ms for a write, and the manual now says so |
| A power cut | True, but **a choice.** The argument is that a sync could hang, yet a reader could wait 100 ms for a sync as it does for a write. That would cover a healthy disk, for a sync's time in each reading |
| Two aggregates that overlap in part | **Stood** |
| [The strangers' allowance](api-answers.md#addresses-of-builders) | **Stood** for those that only read. For votes of active validators the manual calls it a fault, and [an older page](bugs/no-fix.md#more-singles-than-the-strangers-share-holds) says that it has no fix. The manual is right, since such votes cannot be made up |

## What became of them

The sentence that fell is mended: [refused votes are named, and an operator off the roster is awaited](asking-who-voted.md#smaller-choices). The first limit hid a fifth choice, to go on when no peer answers, and [that is mended too](peers-time.md#when-nobody-answers).
The four choices stay, for these reasons. None of their alternatives was built.

**A hostile node holds up any watch.** To demand a signature with each name would also drop names that honest nodes cannot prove. A merger that is sent a vote for a value that it does not know has only the value's root, which hides the slot,
so the signature could be of any age. Under other committees it cannot even tell whose key to try. Those names are all that is left of a fork whose own node has fallen silent. So the choice is between a watch that waits and one that passes a live key.
The wait harms nobody's stake, needs a place on the roster, and as a rule its message names the node.

**`--stopped-node`, and hand-over.** A dead operator and one that is cut off send the same bytes. Without the owner's word, no key could ever leave a dead machine under a watch. Beside a beacon chain no operators are recorded, so there is none to wait for,
and to wait for two thirds of the roster would keep a stock client from starting where it would have started without Sealcast, which a promise forbids.

**A reorg of the running slot's committees.** Two lives' aggregates can stand side by side because their bits are of one committee. Two shuffles' cannot: no reply names a shuffle, so a reader would check one of them against the wrong keys, and the counting promise would break for it.
A new field could carry the second, but the core would then have to gather both at once. That would gain one slot after a reorg deeper than an epoch, whose votes already reach the chain as singles.

**A power cut.** An append of 8 kB took 0.07 to 0.08 ms at the median, and under 0.2 ms at p99. With a sync it took 1.0 to 1.3 ms, and 8 to 14 ms (measured, three runs of 200 each in turn, on a shared disk).
A stream reads every 10 ms, so that is up to 100 syncs a second, on the disk for which every vote waits, and a sync's time on each reading of a builder. What was only served was never confirmed as saved, and peers hold it too.
So it is data that can be gathered again, and the node carries on without it.

## Those four arguments, read by another

These verdicts are model-labelled, and by reading alone.

| argument | verdict |
| --- | --- |
| A hostile node holds up any watch | **Fell in part.** There is a third way: if an original brought its value and its validators to the first hop, each name could be proved. Its price is not known. And the wait does harm: a key that cannot start loses rewards. Under hand-over a name still gives `liveness` a 503, so one roster node can hold up a stock client's doppelganger check, which the promise in the next argument forbids |
| `--stopped-node`, and hand-over | **Stood** |
| A reorg of the running slot's committees | **Stood,** as a price that was declined |
| A power cut | **Stood,** since nothing was confirmed as saved. But peers need not hold it: the node may be alone or cut off. A sync once a slot, for which no reader waits, would bound the loss and was not weighed |

The rows that stood above stand. The first limit's "whole roster" is the roster that the node knows: one that is restored to a time when it was alone asks nobody.

## The nine that are left

The page had grown to 1,100 words, most of them behaviour, which is now in the guides. A third model, which wrote none of the arguments, tried to break each that is left. The verdicts are model-labelled.

| limit and argument | the attempt | verdict |
| --- | --- | --- |
| 1. [A second vote](peers-time.md#what-cannot-be-mended) | Ask peers for the key's last vote, and not the time. But peers that are behind alike have refused those votes as too early. Have a roster of one wait for `confirm-time` too: that stops it after every reboot, and still rests on the operator | **Stood** |
| 2. [Skipped votes](bugs/no-fix.md#votes-that-the-signing-promise-costs) | Let a majority of clocks overrule one that is ahead. Then the one right clock among restored machines no longer prevents limit 1 | **Stood** |
| 3. [Copies and lost history](history-with-the-keys.md#what-is-left) | Keep the history inside each keystore. A rollback of that folder takes it just the same. A lease from peers would stop a copy, and also the only signer whenever it is cut off, where its votes are owed | **Stood** |
| 4. [What a watch misses](asking-who-voted.md#the-argument-for-the-limit) | It also excused a node that "has restarted since". But such a node has its confirmed votes on its disk, and answers | **Fell in part, and is mended.** Three of three nodes denied such a vote (measured). A node now names what `recent` holds, which is the last three slots in which clients voted through it. Older votes, and as a rule its own signer's, were still forgotten. [That too is now mended](wrong-answers-verdict.md#the-mends) |
| 4. A hostile node holds up a watch, or `liveness` | Heed no bare name under hand-over. But a node that batches, or hands nothing over, may be the only one to have seen a key's votes on a fork, and the answer would be a false "not live" | **A price, and no impossibility.** Names could be proved if the first hop carried each vote's value, which was not built. Until then two promises conflict, and we keep the one whose breach is slashable. A stock client can ask its beacon node directly |
| 5. [No proof that there are no others](bugs/no-fix.md#where-no-node-can-know) | A node on the small side of a partition does know that it lacks most of the roster, and `health` said only `ready`. Asking all peers and not 32 would find one honest peer among 98 liars, for 2,500 digests each way at each start (calculated) | **Fell in part, and is mended:** `health` has the `witnessed` mark. The rest **stood,** since even all peers can lie or be cut off |
| 6. [A lone stuck beacon node](across-a-restart.md#the-limits) | Vote for the value that most peers' votes name. A node knows only its root, and would sign for a chain that nobody of its own has checked | **Stood** |
| 7. [A leap, or a reorg](across-a-restart.md#the-limits) | End slots by the monotonic clock. That stands still in a suspended machine, which would then take votes after the end. For the reorg, see above | The leap **stood.** The reorg is **a price** |
| 8. [A power cut, or a full or hung disk](across-a-restart.md#the-limits) | Sync once a slot, with no reader waiting. Linux writes back after 30 s by default, so that saves about six slots of eight (calculated), all older than a reboot takes, and never the running one. It adds a sync to the disk for which votes wait | **Stood.** The node then refuses those slots, and gives no wrong answer. A disk that takes over a second to be read at a start can also let a rival take a confirmed batch's place there |
| 9. [The strangers' allowance](bugs/no-fix.md#more-singles-than-the-strangers-share-holds) | Give each stranger a share of its own. Identities and addresses cost nothing, so that has no bound | **Stood.** That it also delays valid votes is a known issue |
