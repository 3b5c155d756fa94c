# 63. A vote that a caller got before the node had its value was never counted

**Found by** the promise check.

**How it showed.** The promise check asked a node's signer for three votes 25 ms into a slot, through `/signer/vote`, and got them. The chain told the node
that slot's values 0.9 s later. The three votes were in no aggregate. That was 12 of 1,647 such votes in one run, and `2a7fa1c` does the same.

**Cause.** The node submits whatever its signer releases. The core keeps a vote for a value that it does not know for 750 ms, since a client may be waiting for
the verdict, and then refuses it. Nothing submitted it again, unless the signer's own turn was for the same value.

**Fix.** The signer's votes that are refused for that reason wait for their value until the slot's end, and are then submitted once more. Nothing is signed anew.
A vote cannot likewise come before the committees, since the signer refuses one for which it knows no duty.

**Test.** `votes_that_a_caller_gets_before_the_node_has_their_value_are_counted_once_it_has`. With the seed that showed it, the clause now holds for all 534 votes
of a shorter run.

**Cost.** Such votes stay in memory for the rest of their slot, and count twice in `sealcast_own_votes_total`.

**Attacked.** A second reader read it, and ran nothing. The wait is one task for each submission, ends with the slot and after two slots at most, and submits once more.
It holds neither the signer's thread nor a shutdown. If a reorg gives the slot other committees meanwhile, the driver has the votes checked like a client's, so on other
seats they are refused, and lost. One hole was found by reading: the driver forgot that a slot has new committees when it took that slot again because the clock had come
back. A vote that waited through both a reorg and a leap of the clock past the slot's end and back would have been counted unchecked, on its old seats.
It now remembers (`a_slot_that_is_taken_again_still_has_new_committees`).

Another reader attacked that mend, by following every way in which a slot gets its committees. It missed one: the mark lived with the slot, and a leap of the clock can make the driver forget
a slot that was prepared early. If the slot was then prepared afresh, with a reorg's committees, a vote that still waited was again taken unchecked. That needs three steps of the clock, and was shown only in the
driver's own test (`a_slot_that_was_forgotten_has_new_committees_if_it_comes_back_with_others`). The driver now keeps the last 32 seatings apart from their slots, and distrusts a slot that has had two.
The same reading found [bug 67](67-reorg-while-the-clock-is-wrong.md).
