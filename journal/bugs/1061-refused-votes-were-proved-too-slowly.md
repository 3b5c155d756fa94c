# 1061. Many refused votes were proved too slowly, and batches that came late or spanned operators not at all

**Found by** a model that attacked the fix of [bug 944](944-a-batch-with-unknown-members.md) on real processes.

**How it showed.** A guest whose chain was down refused 64 batches, on time. Of their 192 keys, 90 to 96 were called idle, and over 50 still were eight slots later (measured, 4 of 4 runs).
The rests of bugs 944 and [945](945-votes-that-a-guest-never-proved.md) were of the same kind.

**Cause.** A recipient can afford a dozen pairings a second, and each batch by places took one, as did each 47 singles. Places were read only by the views of the last slots, and only from guests.

**Fix.** One rule: all votes of one value that no node will count leave together. Singles and known batches are added up, and batches by places go side by side. A recipient reads places by the epoch's committees, off the network
thread, and from roster nodes too. A guest's counted votes that nobody had shown by the slot's end go the same way.

- **A false signature** would spoil a sum of a thousand. So the sender verifies each sum, and halves one that fails. It cannot verify places, so those also follow one by one, in the form that earlier releases read.
  A recipient that has proven them already spends no pairing on that.
- **Promise 2** kept proofs from holding sums. It still does while a vote's slot runs. A vote that was refused is in no forward, and after the slot nobody takes one.
- A sum has the form of a large batch, so earlier releases read it.

**Not chosen.** A recipient could halve a false proof itself. But then one proof from a stranger costs it a hundred pairings, which is seconds of all senders' share (calculated).

**Cost.** A pairing at the sender for each 1,100 keys, and up to 200 if signatures are false. A proof by places can cost its recipient a shuffle, within the proofs' 2% of a core. A healthy slot has none of this.

**Left.** The promises fix what strangers may cost, so some number is always too many: about 7,000 keys leave at once, and 5,000 a second. Votes for many different values, or with over five false ones among thousands, or batches by places
beside a false one, still go at the old pace. Earlier releases read neither late places nor a roster node's, so those are lost if all six recipients run one.

**Tests.** Those of `splits/refused.rs`, and `thousands_of_late_singles_leave_before_anybody_asks_and_a_false_one_spoils_no_other`.
