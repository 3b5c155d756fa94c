# What a signer can know of the true time

A signer was made to vote twice by a late report ([150](bugs/150-first-report-read-late.md)), and again one hop further up ([200](bugs/200-beacon-nodes-late-answer.md)).
Both times a *guess* at the slot was taken for knowledge. The guess leans on our own clock wherever a beacon node's answer leaves room, so it is no witness against that clock.
This page says what is known, and what the [restart horizon](restart-horizon.md) rests on.

## The invariant

Beside its slot, a feed gives two times, `earliest` and `latest`. **No wall clock of ours goes into a beacon feed's, and every delay widens them.**

1. **Ceiling.** A signer signs for a slot only once `earliest` is within 250 ms of its start. (A seal goes by the slot before.)
2. **Floor.** `latest`, less the uptime at which it was *asked for*, bounds the time at which this life began. Nothing new is signed for a slot that had begun 250 ms after that.

If both bounds are true, an earlier life signed only slots that began less than 250 ms after it ended, and this one signs none of those. Neither life's clock comes into that.
Votes, seals, memberships, blocks, added keys, exports and the note of a stop all go by this one horizon.

The older floors stay, by the clock and by the feed's slots, and the highest counts. So a right clock is still enough on its own: at the moment of signing for the floor, and in the earlier life for the ceiling.

## Each source

| source | `earliest` | `latest` | true if |
| --- | --- | --- | --- |
| a beacon node's `Date` | that second, as the answer arrives | its end, as the question left | its clock is right, and so is the header |
| its `sync_distance`, with no `Date` | that slot's start, likewise | its end, likewise | its clock is right |
| with neither, a new block | the block's slot | that slot's end, as the last question left whose answer lacked the block | the block reached it less than a slot late |
| several beacon nodes | the highest of the usable ones | the highest, of slow answers, refusals and unusable nodes too | for `earliest`, none is ahead. For `latest`, one that has answered is right |
| an external chain | the start of the last slot posted | the node's clock, but at least that start plus the post's age, and at most a slot more | for `latest`, the post came as its slot began; or it came within its slot, and the node's clock is right |
| the development chain | none: it is the machine's clock | none | that clock is right |
| a feed that embeds the node | its own, if it gives any | its own | it keeps [the guide's rule](../docs/guides/embedding.md) |

One beacon node's readings are carried forward by the monotonic clock, widened by 0.05% for drift, and narrow each other. Other clocks can [give that allowance back](bugs/673-blocks-fade-in-an-outage.md). One that contradicts the others starts afresh, unless it is under a second behind them: some servers write their `Date` only once a second. The guess is [not put back](bugs/368-a-kept-date-holds-back-the-slot.md) by such a `Date` either.

## Each hop

| where a report can be late | what covers it |
| --- | --- |
| the question to a beacon node, its answer, or a pause of the node | `latest` is dated by the question, and `earliest` by the answer |
| a block's event | it is dated by the last question that did not show the block |
| the time since the feed last heard anything | both are carried forward, and an external post has an age |
| a signer apart's question or answer, or a pause of any signer | the signer dates `latest` by its own question. `earliest` is not carried forward |
| a node holds the question for the head open | after 100 ms of that, the signer asks the time again before it votes |
| one of a signer's nodes answers before another | each is asked eight times a slot, its last word is kept, and the highest counts |
| a key is added | it is told only what was asked after it came, and every node is asked at once |
| **an external chain's post** | **nothing**, if every post so far was late and the clocks are slow by as much. We thought that [no signer can tell](bugs/no-fix.md#posts-that-are-all-late). A post now has [a nonce](peers-time.md#the-nonce), which bounds its delay |

The floor by `latest` falls again as that becomes tighter, since the new bound is as true as the old. But it also falls when the one right beacon node has been silent for two slots, and is forgotten.
So every bound counts for good too, less a second. Only in that case, and within that second, does the floor rest on the other clocks.

Nothing covers a start at which every clock that has been heard is slow alike, or a machine that was suspended, so that its monotonic clock stood still, until the next answer comes.

## What it costs

- **An ordinary start: nothing.** At 600 moments of a 12 s slot the floor was the same with and without the bounds (simulated, 10 ms round trip).
  That needs `latest` within 250 ms, and a `Date` has whole seconds. So a node whose bound is over 200 ms loose asks once more, 150 ms before or after the next slot's start. Drift makes that one request in about 100 s (calculated).
- **A slow link,** to any beacon node or from a signer apart: a start that comes within about that delay and a second of a slot's end may sit out one more slot. Where that crosses an epoch's start, it is that epoch's vote.
  After a restart within a slot it is the rest of the epoch, even if the slow answer is a spare's and comes when the signer is already voting ([bug 282](bugs/282-a-spares-slow-answer.md)).
  A slot opens as much later as the way back takes, beyond 250 ms.
- **No `Date`:** a start usually sits out one more slot, and two if there is no `sync_distance` either. Then, too, a slot opens only as early as a block has come in any, less 250 ms, so a proposer's signature waits.
- **A header,** `Sealcast-Time-Bounds`. A signer apart or a node that does not know it works as before, without this protection.

## Tests

`beacon/src/time_bounds/tests.rs` runs the real feed and real signers through 3,000 lives on empty disks. Slots, beacon nodes, delays on both hops, clock errors, steps and restarts are drawn from 100 fixed seeds.
No slot's block and no epoch's vote may be signed in two lives, none over 250 ms early, and none for a slot that began within 250 ms of the life's start, or before. The pages of bugs [230](bugs/230-a-slow-clock-inside-a-reading.md) to [233](bugs/233-an-overdue-post.md) name the others.
