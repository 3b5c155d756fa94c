# 770. Peers with no head bore out that a slot was empty

**Found by** a model that tested the open network, on real processes.

**How it showed.** The roster's chain clients were down, and a member's and a builder's were well. The member voted. The builder served each ended slot as empty and `witnessed`.

**Cause.** A node that does not know a value counts no vote for it, and takes no member's or stranger's word that there is one. When it was asked to compare the slot, it agreed that there were none.

**Fix.** The question names the asker's head, and the answer says if its sender did not know that. If most did not, the slot is not witnessed, and nor is the next while it runs. Older nodes pass over both additions.

**Test.** `peers_bear_out_nothing_if_most_did_not_know_our_head`.

**Cost.** Three bytes a question. A node on a head that few know says of no key that it did not vote.

**Not chosen.** To count each such peer as out of reach: one headless node of three would then stop `liveness` at the others. To take a member's word for votes that nobody can check: one key could then put all others in doubt.

**The first such slot** was still called witnessed while it ran, since it went by the slot before. Asking in mid-slot would cost every slot 32 datagrams.
Instead, from one third on a roster node [lists the values that it knows](../../docs/frames.md#the-values-that-a-node-knows) in a frame that it sends anyway. That costs about 6 bytes a peer and slot, and older nodes pass over it. A peer whose list is lost counts as knowing the head.
At first only nodes with no vote did so. A model that attacked this found that one vote for the empty slot's value then turned it off.
The tests are `a_running_slot_is_not_witnessed_once_most_of_the_roster_has_lost_its_head` and `..._knows_only_another_head`. Where most heads come after one third, a running slot can say `false` until those peers are heard again.

The same reading found that a comparison left out the values which a node knew before the slot was prepared, but for its own head. It now has them all.
