# What the API claims, and who waits for whom

A review of `1eafe69` found guesses in replies, a 200 for a post that was dropped, readers that silenced a signer, and builders' addresses given to anyone.

## Guesses

The rule is to report only what was observed.

- **Header and finality.** A node sees no blocks. It inferred a slot and a parent from values, and said that epoch 0 was final. [No inference can be right](bugs/no-fix.md#where-no-node-can-know), and zeros for the unknown are still a made-up header.
  Neither recorded client calls these, so both are gone. Beside a beacon chain they are relayed as before.
- **`left_out`.** No receipt is not the same as no delivery: 26 of 1,728 singles that every node held were called so (measured, [bug 405](bugs/405-a-mergers-own-vote-left-out.md)). They are now `unconfirmed`.
  So is `not_handed_over`, since a beacon node that did not answer may have taken the vote. `not_in_block` stays `left_out`, since the node has read those blocks. The alert is raised as before.
- **`aggregate_and_proofs`.** Refusing every post would fill a stock client's log with errors for an aggregate that it has just fetched from us. Counting one is forbidden. So a 200 says that all its votes are counted already, as it does for a repeated single.
  Of the other posts, subscriptions and fee recipients ask for nothing that does not hold, but took any list, and now check its items. `memberships` says in its reference that a 200 is only about form.

## The mark

A 503 from a cut-off node would withhold votes that it owes. A 206 passes `curl -f` unnoticed, while our own signer takes it for an error. So the 200 stays, and one function (`served.rs`) marks what leaves by any outlet.

A stream has a trap that a reply has not. A builder keeps the last event, and a node that is cut off after sending `true` has no further growth to report. So when a slot ends unwitnessed, those events are sent again.
A new kind of event was the other way, but `examples/builder.py`, like any reader written from the guide, takes each `data:` line for an aggregate. A slot that the node no longer serves at all is not sent again, since no event may show a part of such a slot.

**Why no mark can prove that there are no other votes** (the manual's limit). Take two runs. In one, a validator does not vote. In the other it votes through a node that is cut off, or through one that keeps the vote back and otherwise sends what an honest node would.
Our node is sent the same bytes at the same times as if that node had crashed, or had no vote, so it gives the same mark in both.
If that mark were `false` whenever some node is silent or could be lying, it would be `false` in every slot of a network of any size, and say nothing. The same holds for `ready`, which must come on a network where nobody has voted.
Asking several nodes helps because each aggregate verifies by itself, so the fullest is never false.

## Readers and voters

All who may write had one line for slow questions, and on loopback with no token that is everybody. A reply of `committees` for 400,000 validators took 50 ms to make, for each reader.

| option | what it leaves |
| --- | --- |
| Only keep the reply | Readers of other slots, or of `validators`, still fill the line |
| Only a line for duties, homes and look-ups | Readers of those very endpoints still stop a signer, and readers still wait 15 s |
| More threads | They come out of the votes' CPU, and enough readers fill any number |
| **All of: kept replies, a line for voters' routes, a whole set of lines and rooms for callers that say they are signers, and turns on the HTTP thread** | Chosen |

The header that a signer sends is no secret, and counts only with the right to write. Whoever has that could already submit without limit.
Stock clients cannot send it, so they go by route and by size. Readers of duties for up to 32,768 validators look the same as such a client, and share its line. So only one question of each size, by powers of two, is in that line at a time.
A client then waits for one reader of each other size, and for those that ask as much as it does. To serve the shortest first would let small readers starve a large client.
Turns on the HTTP thread are for `aggregates` and streams, which are made there, and for writing 200 large replies. A kept reply's key is all that it is made from, so nothing has to be invalidated. They take up to 17 MB at full size (calculated).

Measured with one node of 400,000 validators, a signer apart with 100 keys and 200 readers, all on two cores, in the test profile, one run each. The changes were not timed one by one.

| the readers ask for | the signer's votes | the last, into the slot | the slowest reading |
| --- | --- | --- | --- |
| `committees`, once a slot, at `1eafe69` (the review's run) | 0 of 500 | | 15 to 19 s |
| the same, now | 500 of 500 | 48 ms | 0.5 s |
| the same, without a pause | 300 of 300 | 137 ms | 1.1 s |
| `aggregates`, without a pause | 300 of 300 | 130 ms | 1.8 s |
| `duties/attester` of 30,000 validators, without a pause | 300 of 300 | 101 ms | 6.5 s |
| `committees` of 90 different old slots, which no kept reply serves | 300 of 300 | 92 ms | 13.6 s |

1,024 waiting connections with the right to write kept a new one from being accepted. More places would only move that number, and a bound on the lines would miss readers that are slow to take their reply.
So a newcomer now closes the oldest reader beyond the first 512, once that has had 250 ms. Writes, streams, a signer's requests and waits for a slot's value are never closed.

Not mended: each reader of a running slot is one request in the network thread's queue, ahead of a vote that comes after it.

## Addresses of builders

`meet_others` was on, so any stranger could learn a builder's address from a roster node. It is now off. Builders that are cut off together are owed each other's votes, and without it they [miss](bugs/54-builders-carry-nothing.md) those:
7 in one run of the audit (measured then). That takes clients that vote through a builder, whose operator can ask for it. A leak cannot be taken back, and befell every builder.
Meeting only among named guests by default was the other way. It was not built, since one node's operator would then decide for the builder who learns its address.

A guest also took any address from any node, so a node could aim its hellos at the guest's own network. Now an address must be reachable from at least as far as the node that names it.
Refusing all private addresses would have broken networks that lie wholly within one.

**Why unnamed nodes lose what exceeds an allowance** (the manual's limit). An identity costs nothing, and a node that only reads can prove nothing that a made-up one cannot. A node's uplink and CPU are finite, and the roster's votes must pass first.
So all such peers together get a fixed amount, each total has a signature of its own that must be sent, and some number of them asks for more than that. Any rule for sharing it gives an honest one what it gives a made-up one.
The argument does not cover a node that brings valid votes of active validators, since those cannot be made up. [Bug 240](bugs/240-a-strangers-many-singles.md) therefore stays a known issue.

## Edits of the network file

The commands wrote the file anew from its meaning. Keeping a copy would not have put the comments back, and appending text would do for `[[change]]` but not for genesis.
Now the meaning before and after is compared, and only what differs is changed in the text, with `toml_edit`. The result is parsed again, and is written only if it means just what was wanted. No other command rewrites a file that its user edits.
