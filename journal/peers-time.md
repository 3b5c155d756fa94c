# Asking peers the time

## The problem

A signer bars every slot that had begun when it started, by its own clock and by its chain's. A restored machine has both wrong alike, since the chain's client runs on it.
Four nodes followed an external chain, and one came back with both 14 s slow. All 8 keys voted twice in six slots, on an empty disk and on an old one, while the node logged `ahead_ms=-13999` (measured).
[We had argued](bugs/no-fix.md#posts-that-are-all-late) that peers are no help, since they *may* share the clock. That was a wrong guess about what matters: as a rule they do not.

## What peers may do

| option | why, or why not |
| --- | --- |
| Use the skew that `heard.rs` reads from ordinary packets | It comes after a slot's traffic, so after the first double vote (measured). A replay can move it too |
| The node tells signers no slot while most peers are 500 ms ahead | The first design. One peer with a fast clock would silence the other node of two for as long as that lasts, however long its signer had run. And errors under 500 ms pass unseen |
| Fold the peers' time into the feed's later bound | No new header. But such a bound bars for good, so a peer that was wrong for a moment would need every young signer restarted |
| **A floor of its own,** from the peers' time less the signer's uptime | Chosen. It has no threshold. A signer that has run for longer than the error loses nothing. It falls only when peers answer otherwise, and never below the other floors |

None but the last was built. Peers never move the ceiling, and the other floors never read them. So whatever they say, a signer signs no more than it did without them.

An answer is kept as an offset from the steady clock, so it serves keys that come later and remote signers, and a healthy node asks once: 32 datagrams of 80 bytes and 32 of 48 (calculated).
To ask in every slot, as first planned, would add those to each healthy slot for nothing. With a fifth of a large roster lying, liars are half of a sample once in 7,000, and can then hide a slow clock.
They are over half once in 30,000, and can then bar a signer until the next slot's sample (both calculated).

An answer's stamp is taken as the time at which it *arrived*, which is too early by the way back. Taking it as of the question would be safe against any delay, but a peer that is 250 ms fast and 400 ms away would then cost an owed vote.
So the floor adds 250 ms, an answer that took over 500 ms is taken as of its question, and a node that has stood still asks again. What is left is a restart within 250 ms of a slot's start, after a vote in it, with the whole 500 ms on the way back.

## When nobody answers

At first a signer waited 500 ms and went on. We argued that a network's first node owes its votes, and that a wait would cover only the empty disk. That was a wrong choice: a restored machine whose network
comes up a second after its services is the ordinary case, and it voted twice.

| option | what it leaves |
| --- | --- |
| Go on after 500 ms | A double vote on an empty disk and on an old one |
| Wait only with no record | The old disk, which looks healthy |
| Wait if the record's inode has changed too | A snapshot of the whole disk, which is how machines are restored as a rule |
| Wait at every start | Safe, but a crash during a split costs every vote until it heals |
| Take the kernel's word that the clock is synchronised | It is not set in many containers and virtual machines, and a guest that follows its host's wrong clock has it set |
| **Wait once in each boot** | Chosen. The only one built, beside the first |

The peers' answer is an offset from a clock that cannot be set, so it holds until that clock begins again. The node writes it down with the kernel's boot id. No disk has to be current for that: an old copy from this boot is as true as the last,
and one from another boot is void. So a restart with no peer is now safer than before, since it also sees through a clock that was put back. The operator's word is the same note, so it needs no running node and cannot outlive a restore.

The cost is the votes of a machine that reboots while it reaches no roster peer. On a chain of its own those reach no other roster node anyway. Beside a beacon chain they would have reached blocks, and there we put the signing promise first.
Development keys do not wait, since anyone can get them slashed. A node that is the whole roster has nobody to ask.

The node goes on asking twice a second. Only the ceiling waits: the feed's first report is read at once, since a later one would bar one more slot.
A node has no roster until it has a slot's committees, so until then a signer with peers signs no block either.

## The nonce

A post is only as good as its age is known. `time` in the post would be as late as the post, so the post repeats a number from a reply of the node's. It holds the node's uptime, and nothing is stored.

We first meant to refuse a nonce that is over 500 ms old. A chain's client that is far away, or busy, would then feed nothing, and silence signers that have run for days. So any nonce of this life is taken.
An old one makes the bound on the time looser, unless an earlier post has made it tight, and that costs only signers that start then.
A post that waited for a slow clock now shows its age, so the list of slots that came too early is gone, and [bug 89](bugs/89-a-slot-posted-too-early.md) with it.

## What cannot be mended

**Clock and chain are behind alike, and so is whoever confirms the time.** Take a signer on an empty disk whose node is the whole roster, or whose peers or operator agree with its clock. In one past all is right.
In the other, it all happens k slots later, everything that it hears is k slots slow, and an earlier life has voted in those slots. Disk, clocks and messages are the same in both. A signer that ever votes in the first votes twice in the second,
and the first is how every network begins. A remote signer knows only what its nodes have told it, so [the same holds](bugs/no-fix.md#a-time-that-a-node-has-not-told-yet) of what they have not told yet.
A machine that is resumed with its memory is no start at all: it is a second copy of a running signer.

**Votes that cannot be proved safe.** Each case has a second past, with the same readings, in which the vote is slashable: [a time that was ahead, a slow first answer, silent nodes, an export and a crash](bugs/no-fix.md#votes-that-the-signing-promise-costs).
Peers cannot decide these, since to lift a bar on their word would let a sample of liars, or of machines restored together, cause a double vote. Peers that are ahead are one more such case: they may be the only right clocks.
