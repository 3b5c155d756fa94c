# Two ways to lose a vote that a stock client would have cast

**The problem.** Beside another chain, a vote is to reach a block whenever it would have without Sealcast. Two cases fell short, both only for keys in our own signer.
A stock client behind a node reads its duties from the beacon node, and its votes are handed over whatever the core makes of them.

## A reshuffle

Committees were looked at twice a slot, and a signer's duties stood once it had sealed them, at 0.72 of the slot before. After a later reorg it voted by the old duties.
That is worse than silence: the vote is invalid, and its validator may not vote again in that epoch. `interop/test_beside_chain.py` now has a reorg at 0.95 of the slot before, and one that
comes with the slot's own block. Before the change, validators whose duties they moved lost that epoch's vote (measured).

| question | chosen | not chosen, and why |
| --- | --- | --- |
| how the node hears of it | from the two dependent roots in a head event. Its signer then waits for the new committees, at most until votes are due | asking before every vote adds a round trip to each. Asking more often only narrows the gap, and a reorg usually comes with the very block that is to be voted for |
| how a signer apart hears of it | from a header on the value that it is about to sign | the same round trip. It used to ask once a slot, and now does not |
| which slots the core starts afresh | any that has counted no vote | only those that have not begun: that misses the reorg that comes with the block. All: an aggregate would lose votes |
| a sealed slot | goes as singles | a second seal for the slot is a conflict |
| the embedded signer's votes in such a slot | are checked, like a client's | one made under the old seats could still be on its way, and would be counted for another validator |

A slot that has counted a vote keeps its committees. Votes under the new ones then go only to the beacon node, which by default is enough; with `--no-hand-over` they are lost.
Nodes that end up with different committees for a slot take each other's votes for forgeries, as they did before. All this has run only on a made-up chain: a real one
reshuffles only after a reorg of more than an epoch.

## A restart

The signing promise says that no disk, old or empty, may lead to a slashable vote, whatever reorg there was. The other says that the vote is cast. **They cannot both hold.**

Let a signer start in slot `H` of epoch `E`, on a disk that was last written before `H` began. Validator `v` has a duty in a later slot `s` of `E`. There are two pasts:

- **A.** The disk is current. `v` has not voted in `E`, and a stock client would vote in `s`.
- **B.** The last life ran on into `H`, behind a fork whose committees gave `v` a duty there, and voted. Then its disk was put back, and the beacon node changed to the present fork.

The disk, the clock and all that the beacon node says can be the same in both; a vote for a dead fork need have reached nobody. So the signer acts alike in both. If it votes in `s`, then in B that is a
second vote for target `E`. If not, then in A a vote is lost. We keep the signing promise, and lose that one vote: half a vote for each validator and start, on average (calculated).

| way round | why not |
| --- | --- |
| vote if the chain has justified `E − 1`, which fixes the committees | in B the old fork had not. To rule B out, no signer could ever vote on a chain that is not justifying |
| ask the beacon node whether `v` was live | its "no" proves nothing about B |
| let a vouch lift this too | not the default, and one for each upgrade would end up in a script that also runs after a restore |

The same argument, with a fork that justified more, forces the wait [on a chain that is not justifying](beside-a-beacon-node.md#which-source-is-safe).

**What it leaves.** It needs a slot of `E` to have begun since the disk's last word. So a signer that stops in order now notes the slot, and the keys whose votes of that epoch its record holds in full.
One that finds the note and began in that same slot votes from the next. Any life in between began and ended in that slot too, and signed nothing new.

| not done | why |
| --- | --- |
| a note in every slot, for crashes | the signer would have to swear off the rest of each slot, in which a client may still ask for a vote, and sync once more |
| a note that also gives up the next slot, for slower starts | two such notes can be valid at once, and then a life on the older votes in a slot that the newer has given up |

Keys outside the node are not concerned when only the node restarts, if they have a spare to vote through. `interop/real_restarts.py` has [the figures](beside-a-chain.md#on-quiet-cores).

**Our wrong guess** was that the whole loss was forced, since "an old disk looks like a current one". It does, but a disk from this very slot cannot be old enough to matter.
