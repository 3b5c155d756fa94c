# 308. While its beacon node was down, the signer refused the votes of a client that had a spare

**Who found it.** A tester of clients and beacon nodes, on real processes.

**How it showed.** A validator client signed through Sealcast's signer, and had a spare beacon node of its own. Sealcast's went down. From the next epoch on, every vote got a 412, "its source is ahead of the chain's" (3 of 3, measured). Without Sealcast they would have been cast.

**Cause.** A vote needed a source that the signer's own feed had shown, and a duty that it knew of. Both go out of date in an outage.

**Fix.** On a beacon chain, while the signer has had no value of its own for the running slot or the last, a client's vote for that slot needs neither.

Nothing slashable rests on those two checks there. The record judges the vote as any other. The slot must have come by clock and feed, and the source must be before the target, which is all that the next life's floors assume:
they bar the whole epoch, since a reorg can give any key a duty in any slot, and every source below the epoch before. Keys that a note names still sign nothing new before its slot. On other chains nothing changes, and nor does it for the node's signer endpoints.

**Tests.** The `test_308_` story in `interop/` and `beside_a_beacon_chain_a_clients_vote_is_signed_while_the_signer_has_no_value_of_its_own` fail without the fix. `no_vote_on_a_clients_word_conflicts_with_one_of_an_earlier_life` tries random lives on old disks. In the tester's case every vote is signed (measured).

**Cost.** In such a slot the signer no longer guards a key against its client's beacon node. If that is on a fork that has justified more, the key cannot vote on ours until ours has too, as with any other remote signer.

**Not covered.** A signer whose node has never had the time from a beacon node signs nothing.

**Attacked.** By a tester who did not write the fix, on real processes beside made-up beacon nodes (measured). A client asked for random slots, sources and heads through 72 restarts on own, old and empty disks, with outages and reshuffles, embedded and apart: none of 1,044 signed answers and 639 own votes conflicted. Its votes were signed for 34 slots while the beacon node reset connections, hung, synced or was optimistic, and in two of those with no `Date`. They are still refused while the signer's only node is down, or its only beacon node is stuck and gives old values. It found bugs [313](313-a-clients-vote-by-an-old-time.md) and [315](315-a-last-resort-keeps-out-a-right-vote.md).
