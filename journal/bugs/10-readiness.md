# 10. Readiness was wrong both ways

**Mended as far as it can be.** What is left is [a limit](../../docs/limits.md#aggregates), with [no fix](no-fix.md#where-no-node-can-know). That page names the three tests that show it, which still fail as expected.
The reference now says just what `ready` means: caught up with the peers that were asked. And `health` carries the `witnessed` mark, so a node on the small side of a partition says that it may lack votes.

**How it showed.** A node that no peer heard said `ready` for ever. One that restarted and was then paused said so while it held nothing. And a node that
restarted early in a slot said `is_syncing` until the votes were past (2,840 ms of a 4 s slot, measured), or for ever beside a good beacon node if its peers were down.

**Cause.** One flag answered two questions, and it could only rise. A builder asks whether the node holds what its peers hold. A validator client asks whether its
vote will get anywhere, which needs no catching up.

**Fix.** There are two answers now.
- `health`, `sealcast_ready`, the page and `doctor` give the builder's. It is the core's word, and falls while the node catches up from a stall, or has heard no
  roster peer for three slots. It also lapses if the network thread has not renewed it, so a node that has just been resumed, or whose thread hangs, is not ready.
- `is_syncing` gives the voter's. It is false while the chain is usable and either votes are handed to a beacon node, or a roster peer was heard within three
  slots, or the roster has no other node.

The 503 for a silent chain no longer waits for readiness, which a silent chain now takes away.

The core's word follows rule 16. It used to be "a peer was heard before this slot began", for ever, or else a wait until nearly the deadline. Now a stall
or three slots with no ack take it away. A node that lacks it sends digests at once, and regains it when two peers that are themselves ready have agreed. Nodes that
restart together so do not agree with each other on nothing. In the tests' network a restart before any vote is ready in under 100 ms (simulated). The core's tests are in
`crates/protocol/tests/safety/words.rs`.

**Tests.** `a_node_that_loses_its_peers_is_not_ready_and_says_of_nobody_that_they_did_not_vote` and
`a_node_that_starts_before_the_votes_are_due_takes_them_as_soon_as_it_hears_a_peer`.

**Cost.** A load balancer that goes by `health` now drops a node that is cut off, or has just stood still. A client with no spare and no beacon chain may stop
voting through a node that has had no peer for three slots; those votes reached nobody.

**Attacked, on the core's side.** A second reader restarted a core late in a slot, beside peers that were wrong. One peer whose chain gave it no heads agreed with the empty digest, and the node was ready with no vote in 6 runs of 20.
One hostile peer did that in all 20. So two peers must now agree, and one without a value does not: `a_peer_whose_chain_gives_it_no_heads_makes_no_node_ready` and `one_hostile_peer_that_agrees_with_everything_makes_no_node_ready`.
Two hostile peers could still do it.
With one peer left, or with a committee's mergers dead, a core that stood still may now be ready only when the next slot begins (simulated).

**Attacked (the node's side).** A second reader read it and ran the promise check's restarts, with 47 restarts on own, old and empty disks, pauses and cuts. Its clauses on
readiness held. Since readiness outlasts a cut by three slots, `liveness` no longer rests on it alone ([bug 1](01-did-not-vote.md)).

**Mended again.** Two cases were left, one found by that reader and one by a random seed of the simulator.
- *Two liars.* They won by answering first. A node that is catching up now asks eight peers at once, or all that there are, and waits until all have replied or had 800 ms, which is a handshake and a reply on the longest path.
  One honest reply that shows more keeps it from being ready until repair is calm. A plain wait of 60 ms, which we tried first, passed the old test, and is no guard against liars that are nearer than the honest peers.
- *A lone node* was ready at once after a restart, although its builder may hold a merge of its last life, which it may not take. If it starts after one-third slot, it is now ready when the next slot begins.

The tests are `two_hostile_peers_that_agree_with_everything_make_no_node_ready` and `a_lone_node_is_not_ready_while_its_builder_holds_more`, which were expected to fail,
and `liars_make_no_node_ready_before_one_third_or_by_being_nearer_than_its_honest_peers`.

**What that costs.** Six more digests and probes for each start. One of four real nodes that restarted at 0.45 slot was ready after 354 ms, where it took 239, and with one peer dead after 994 ms, where it took 366.
Restarted at 0.1 slot, after the votes, it took 1,204 ms either way, and with one peer dead 1,424 for 1,202 (medians of 7, measured on a busy machine, a test build against a release build).
A lone node waits up to two thirds of a slot, once; it takes votes meanwhile, and serves them.
At first it also refused that slot's aggregates, which the promise check found: the votes that a signer had sent again were owed (`a_lone_node_that_starts_late_serves_its_votes_and_is_not_ready`).
If all eight that a node asked were liars or dead, it was still fooled: with a fifth hostile, that is 1 start in 400,000 (calculated).

**Attacked under load.** A tester who wrote none of it found real nodes ready when they should be in 516 of 516 cases under faults, and in 1,932 calm ones, and no partial answer after 78 restarts and pauses (measured).
Four times a node was ready and lacked votes that its peers had.

**Traced.** All four are one moment in that record, within 12 ms of a split's healing, at four nodes. No packet had crossed yet, so this has [no fix](no-fix.md#where-no-node-can-know).

**Mended a third time.** Eight are too few if half of the roster is down as well: all are dead or lie in 1 start of 60 (calculated). A node now asks 32, which is all of a small network, and makes that 1 in 13 million.
And it is not ready by agreement or by calm while any reply has shown more than it holds. `a_node_asks_enough_peers_to_find_the_one_honest_among_thirty` fails without that.

**What that costs.** 24 more digests for each start or stall in a large network, and the wait of 800 ms for a dead peer comes more often: with 1 node in 100 down, in 27 starts of 100 where it was 8 (calculated). One liar that claims more
keeps a node from being ready until the next slot begins.

**What is left** has [no fix](no-fix.md#where-no-node-can-know) either: an honest peer outside the sample, and votes that only their source holds while its mergers lie.

**Attacked once more**, by a tester who did not write the fix, on real processes (measured, as a rule one run of each case). In rosters of 2 and 6, a node was killed and restarted at 0.45 of a slot. It was ready by 0.75 of that slot or the next, and stayed ready. One dead peer of six made no other unready. Lying peers were not tried.

**Tried: asking the whole roster.** On 800 nodes short of CPU, of which a fifth pause for 680 ms before one-third slot, it caused no miss on two seeds. Frames rose from 490 to 552 and from 482 to 504, and settle p99 by 60 ms (simulated).
That was in the core, and is not merged.

**Mended a fourth time, outside the core.** A roster node that is catching up now sends every other a digest with no marks, which the last release answers too ([`roll_call`](../../crates/node/src/driver/roll_call/mod.rs)). Only `ready` waits for the replies, and only until the slot ends.
So one liar in 2,500 can delay a load balancer, and no vote. `a_node_finds_the_one_peer_among_a_hundred_that_holds_votes` fails without it. The core's test of that still fails as expected, since the core alone still asks 32.

**What that costs.** Nothing in a healthy slot, or on a roster of up to 33. Otherwise one digest and one reply for each node, at most once in 64 slots. With 2,500 nodes, asking takes 1.25 s, and 0.8 s more if one of the last is down (calculated). The simulator does not charge it.
Guests keep to the sample, since every roster node would check a member's credential. So does a second stall within those 64 slots.
On 48 real nodes, half of them of the last release, a node that restarted at 0.3 of a slot was ready after 649 to 749 ms, against 712 to 1,398 before. With one peer dead it took 853 to 1,835 ms, against 882 to 1,068 (measured, three starts each, in turn, on three crowded cores).
We had expected a reply to come in a frame of its own. Each came with an extension, and the core counted it as out of turn, until it was taken out of the frame.
