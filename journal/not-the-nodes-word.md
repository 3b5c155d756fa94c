# Not taking a node's word

## The problem
A review planted a bug that drops a quarter of a node's own votes before its core sees them. The run passed, with
`slot_end_coverage` 1.0. The checker learnt what was owed from the node's trace, so a node that lost a vote early enough
also lost the evidence. A node that checked duplicates and did not trace them passed for the same reason, and the
report's bytes, frames and signatures were the node's own counters.

The rule now: whatever a node says of itself is held against something that it does not control.
[records.md](../docs/records.md#what-a-nodes-own-account-is-held-against) has the table, and what is still taken on trust.

## What is owed
Signers' releases were already on record, for the signing promise. They now make a vote owed too, as does a
submission that got no reply. That leaves votes from peers, which matter only if the sender then dies or is cut off.

| option | why, or why not |
| --- | --- |
| The sender's trace, plus a bound on the time in flight | Not built. Most votes leave in the last 400 ms before one-third slot, which the bound would leave out, and a datagram may be lost |
| Compare the sender's trace with the receiver's | Not built. Hosts hand in 48 kB each, which cannot hold every message |
| **Read the frames where they come in** | Exact, whatever the transport. Needed only before one-third slot in a slot with a fault, and only for seats that are new |

Owing more exposed the one loss that nothing can mend: a vote that was only in processes which have ended, and whose
signer's disk is gone. It is now excused by name, and only if no process anywhere had it at one-third slot. With
signers that are back before one-third slot, one simulated run went from 18 misses to none and 99 excused votes.

## Checks, frames and counters
- **The tap is inside the verifier,** and not where claims leave the core, so that it also sees a check that the
  driver makes by itself. It works both ways: each check must be in the trace, and all that is accepted must have been
  checked or released by the node's own signer. So a node that skips a check fails even if nobody sends it a forgery.
- **Sent frames are decoded again in one slot of four.** All nodes run the same code, so a sample finds a bug.
  The listening peers alone never ask for anything, and so had never seen an answer.
- **Counters must agree exactly.** A tolerance would have to allow for a whole job in flight, which is more than a small
  network checks in a slot. Instead both totals are read every 50 ms, and the slot's closest pair counts.

## Does it work?
Each bug was planted by hand, and run under `small-faults`: 7 slots on real processes, and all 24 in the simulator.

| planted bug | real processes (measured) | simulated |
| --- | --- | --- |
| drops a quarter of its signer's votes | 289 misses, coverage 82% | 1,080 misses, coverage 79% |
| drops every submission that is in time, and never replies | **passed**: in those slots every such vote also came through its own node | 12 misses |
| the core checks each message twice, and traces one | `checks_are_traced` | `checks_are_traced` |
| the driver checks one claim of each job again | `checks_are_traced`, `counts_agree` | has no driver |
| counts 99% of the bytes that it sends | `counts_agree` | has no counters |
| leaves its answers out of the trace | `wire_is_traced` | `wire_is_traced` |

The new clause that merges come only from the roster needed no planted bug. The grid took them from builders, in 60 of
the first 300 random simulations and in both small scenarios on real processes, with no attacker involved.

## What it costs
On a 32-core machine that was busy with other work, old and new in turn.

| | before | after |
| --- | --- | --- |
| `bench-32`, CPU ms for a node and slot, recording included (measured) | 109, 109, 111 | 114, 109, 112 |
| its records, MB for 5 scored slots (measured) | 85 | 86 |
| its frames for a node and slot (measured) | 124, 125, 125 | 177, 177, 177 |
| simulating `larchmont` for 2 slots, core-seconds (measured) | 346, 338 | 352, 361 |
| its peak memory, GB (measured) | 3.9 | 4.1 |

The nodes send what they sent before. The old figure counted frames as the core queued them; the new one counts writes to
the socket, the multiplexer's own included, once for each 1,280 bytes begun. Earlier pages' real frame counts are of the old kind.

## Wrong guesses
- That a trace shows each message from the node's own signer as it arrives. One with no unseen vote is not shown, and
  may still become evidence, so 3 of 2,000 seeds raised a false alarm. The signer's own record is the better witness anyway.
- That owing what was released covers the signer. One that is asked and stays silent released nothing, and passed with
  a settle time of "never". That now breaks `votes_when_asked`.
- That a signer bars 500 ms ahead of true time. It adds them to its own clock, so seed 1029, with clocks 240 ms fast,
  broke the new clause for refusals that were right. The allowance is now by the signer's clock.
- That a signer's record marks the moment of release. The simulator's model recorded hundreds of singles before it had
  signed them, which broke `late_accepted` 46 times in `box-128-thin`. With the real signer there, it holds.
- That "held" meant tested. `blame` was shown as held in every run in which nobody was banned. It is now *not tried*.
