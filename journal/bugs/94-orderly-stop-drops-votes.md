# 94. An orderly stop threw away votes that had got a 200

**Found by** a tester of the core.

**How it showed.** A client voted a little after one-third slot, and the node got a SIGTERM up to a second later, and was not back within the slot. The votes were in no aggregate, in 4 of 4 cases.

**Cause.** Late votes wait at their source for a wave, and the node stopped at once.

**Fix.** A node that is told to stop ends its signer, answers further votes with a 503, and goes on until a roster peer has confirmed each vote that it took. It gives up at the slot's end, after 5 s or a third of a slot, whichever is longer, or if it is cut off, and
then logs how many were left. Beside a beacon chain it does not wait for votes that a beacon node has taken, nor for its own signer's singles if those are handed over, since that signer must be back within the slot ([bug 402](402-late-votes-miss-the-aggregators.md)).
It also hands on what it has gathered for others ([bug 400](400-orderly-stops-of-both-mergers.md)).
We did not send the wave early: where the node merges its own votes, they would wait again as a sum.

**Test.** `a_late_vote_that_was_confirmed_outlives_an_orderly_stop`. The tester's script now finds all 16 votes at every other node in each case.

**Cost.** A stop may take until the next wave, which is 1.1 s at most in a slot of 4 s (calculated).

**Attacked.** A tester of the node found that the fix made a stop hang until the slot's end, if a client had sent its votes to a builder first. Those get no receipt ([bug 97](97-false-left-out.md)). The next life then began a slot later, and
its signer did 0 of the epoch's 235 remaining duties (measured). A stop no longer waits for votes that a guest brought first, since they entered the network there. The test is `a_stop_does_not_wait_for_a_vote_that_a_guest_brought_first`.
The tester's script now has every duty done. The same tester lost votes with slots of 24 s, where the next wave is over 5 s away, so the wait now grows with the slot. That test is `an_orderly_stop_waits_for_the_next_wave_of_a_long_slot`.
With slots of 4 s and 12 s, 122 orderly stops lost no vote.

A tester of the later mends lost no vote in 16 stops after a builder had brought the votes first, or in 2 with slots of 24 s (measured).

## After a crash

After `kill -9` such a vote was safe on the disk, but spread only if the node was back within the slot.

**Fix.** The 200 for a vote that comes after one-third slot now waits until a roster peer has it. So that this is quick, a client's late vote no longer waits for a wave: it goes to its mergers at once, still marked as late.
Only a network of twelve rows or more holds it until its wave, before the deadline, since there late traffic can cost owed votes. A timely vote leaves at once, unless the node is its only merger ([bug 324](324-a-stop-drops-early-votes.md)), and its reply is as it was.

**Tests.** `a_late_vote_that_was_confirmed_outlives_a_kill` on real nodes, and `late_votes_that_were_confirmed_outlive_a_kill_of_their_source` on whole cores, small and large. The second replaces the expected failure.

**Cost.** A late vote's reply takes a round trip, and in a large network up to 1.1 s of a 4 s slot (calculated). Clients' late votes can make a wave of cells and totals in each round, where they made four in a slot.
With 2,560 clients' singles, of which 30% trickle in late, a node among 128 sends 115 kB in the slot for 50, and one among nine 220 kB for 183 (simulated).
If the peers have just been lost, one reply waits until 500 ms after the deadline, or after it came. A node that no peer answers still confirms by its disk alone, as it does on a roster of one.
The embedded signer's late votes wait as before: nobody is told that they are saved. Only they still need an orderly stop's wait, so no test of real nodes now fails without that wait.
If their node is killed before their wave and stays down, they are lost. No promise owes them, since that node is connected to none, and no test has that case.

**Attacked again.** A new tester killed a node as soon as it had confirmed late votes, 25 times, in small networks and one of twelve rows. Every other node ended with them. Replies took under 20 ms, and up to 0.67 s in the large one (measured).
