# 508. One slow peer confirmed the time, and healthy nodes got no confirmation

**Who found it.** A model that attacked the fix of [bug 500](500-a-clock-that-was-ahead-signed-twice.md), on real processes.

**How it showed.** Three of five roster nodes were listed with no port, and the other two were restored 12 s slow: a signer voted twice in nine slots.
If four of five were behind NAT and not listed so, their keystores never voted. Nor did a lone node's, after a restart with a new peer that was absent (all measured).

**Cause.** The rule counted answers. But one answer of four is all that a healthy node behind NAT gets, and also all that one of two restored machines gets. No count tells them apart.

**Fix.** A time is confirmed only if it goes back to half of the roster's other nodes, or to an operator. An answer now says whether its clock agrees with such a time, and one that does is enough.

- A confirmed answer stands only for its own time, and breaks a tie. A tie confirms no clock.
- Unconfirmed peers that are behind outweigh a node's clock and its note only if they are most of the roster.
- A roster node with no port calls a peer that is unconfirmed, which can then ask it.
- A lone node is its whole roster, so it notes its own clock. That note replaces no other, and counts only once there are peers and until they confirm a time.

**Tests.** In `restored.rs`: `one_peer_of_four_...`, `nodes_behind_nat_...` and `a_lone_node_still_votes_...`. The rule's own are in `time_poll.rs`.

**Cost.** No datagram grows: an answer says it in place of its network, which nobody read. A node with too few answers asks twice a second.
The previous release's answers are enough too, though they break no tie. So beside one that is restored and slow, a node is no safer than that release was.
A machine that ran alone with a slow clock and an old network file keeps that time when it gets a roster of silent peers. It looks just like the lone node above.

**What failed.** At first confirmed answers also stood in for the silent peers. A model that attacked that got a double vote from one fast peer of three, and silenced three right nodes with one older node's wrong clock.
It also had two restored machines of five overturn a confirmed node (all measured). So the result now stays between the two middle answers.

**What still waits.** If under half of a roster is up, and none of those has had the time since its boot, one of them needs `keys confirm-time`. The previous release voted there.
Two new nodes of five, and two that were restored together and are cut off, have the same disks, clocks and messages. We chose not to vote twice.

**A hole in the fix.** A later tester restored three of seven nodes 12 s slow, and a signer voted twice (measured): a right node's answer made up the half, though it disagreed.
Now only the answers that give the time count (`an_answer_that_disagrees_...`), so a peer with a wrong clock helps no more than an absent one. Two assertions of `a_confirmed_peer_breaks_a_tie_...` had expected the wrong count, and now expect `Few`.
