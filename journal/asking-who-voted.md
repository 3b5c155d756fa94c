# Asking who voted

**The problem.** A node said "did not vote" when it had heard nothing, and a watch then let a second signer start. Five bugs were ways to hear nothing of a vote that was cast:
its node was cut off ([1](bugs/01-did-not-vote.md)), it came in a slot's last moments ([180](bugs/180-denied-while-behind.md)), the asker was paused beside a beacon chain ([319](bugs/319-liveness-of-slots-not-seen.md)),
word of a fork died with a row's mergers ([335](bugs/335-word-dies-with-its-merger.md)), or later votes hid the gap in a digest ([337](bugs/337-own-late-vote-hides-another.md)).
Each mend had added a kind of word to rule 18, which every node sent in the last third of a slot whether or not anybody was watching.

## Options

| option | why not, or what it costs |
| --- | --- |
| More words in the core | A lost word looks like no word, so it can only make the hole smaller. Words go out when votes are late or overlap, which is when a network is short of CPU |
| Read the chain's blocks | An external chain gives none, and votes on a fork never reach them. Beside a beacon chain the watch reads them as well |
| Ask about the watched keys | A question of 10,000 keys to 2,500 nodes is 100 MB (calculated), and each new list of keys needs a new inquiry, which any reader of `liveness` could cause |
| **Ask each node whose votes entered through it** | Chosen. The question has 12 bytes and is the same for all clients, so the replies are kept, and a node that has answered is not asked again |
| Ask the key's operator alone | It misses a key that runs on a spare, on a fork of its own |

Only the third row was calculated. None but the chosen one was built.

**Cost** (calculated, for 2,500 nodes): 2,500 datagrams each way for each epoch that is asked about, 230 kB out, over half a second. A silent node is sent five, and eight more go to its relays. The answer comes 250 ms after the epoch's end at the soonest,
and about 1.5 s later if any node is silent. With no watch nothing is sent. If every node of that network watches at once, each sends and takes 5,000 datagrams an epoch, behind all of the core's frames.
A builder must first call each node, and holds a stranger's place at each for 12 s. None of this was run on more than eight real nodes.

## The argument for the limit

> A watch cannot see a key that votes only through an unreachable or lying node other than its registered operator's.

*Nothing else is missed.* Let a key vote in an ended epoch through an honest node N, as a signer's, a client's or a guest's vote. N notes the validator's index when it gives its verdict, whatever the value or the committees.
It answers only once its own clock has ended the epoch, and from then on it counts no vote of that epoch. So if N's answer arrives, it names the key, unless N has restarted since the epoch began, and then it says so, names only what is on its disk, and counts as silent.
If N is or was the key's operator, there is no "no" without N's answer. So a wrong "no" needs an N that lies, or one that is silent and is not the operator. Even then the vote must be in none of the asker's aggregates, and no merger that was sent it may answer.

*That much must be missed.* Take two runs. In one, N has crashed. In the other it signs with the key, and all its packets are lost. Every other node is sent the same bytes in both. To refuse in both is to let one dead node of 2,500 stop every watch.
On a roster of up to 100 we do refuse in both ([bug 940](bugs/940-denied-behind-a-cut.md)). For the operator we always do, since that is where a key is likely to be, and its owner can know which run it is: `--stopped-node`. A node that lies sends the bytes of an honest one without the key. A lying *operator* hides its own keys too, but it holds them, and could get them slashed anyway.
A stranger that finds no place at any roster node is unreachable in this sense ([93](bugs/93-votes-that-cannot-be-checked.md)).

Two cases are decided the other way, on purpose:
- **A running epoch.** Its "no" means "not so far". Vero exits on any error, so silence blocks nothing there. The ended slots of that epoch are still asked about, and a name still gives a 503.
- **Beside a beacon chain, with hand-over.** A silent node's votes are on that chain, unless it batches them or hands none over. A stock client must be able to start while Sealcast's roster is out of reach.

## Smaller choices

- **A round is waited out,** though two thirds and the operator have answered. Else a healthy spare that is merely far away would be missed.
- **A name never makes a key live,** since it is a bare word. So a hostile roster node can hold up every watch, as it could with rule 18.
- **Doubts are not passed on.** A first design had nodes name all whom they doubt. One node with a stuck chain doubts every voter for 64 slots, and would have held up all watches for so long. Only proven validators are named that long, since their signatures were checked.
- **A vote that the API refuses is named too,** unchecked, since only those who may write get that far. It is also named in the epoch in which it came: askers keep their answers, so a client that is always a second late would else never show.
  The price is one more epoch's wait after such a vote.
- **A present operator is awaited off the roster too.** It answers as a guest, known by its identity. A former one that has also left is not: the chain has then taken both its keys and its place, and to wait would stop every later watch of those keys for good.
- **Answers come in pages.** To merge runs until they fit would have kept the idle keys between them from ever passing.
- **The node must still have witnessed the slot itself.** That covers a vote which spread before its node died. It has a price now that no word explains a digest: a node that compares with a peer which counts a small fork's votes and ours has not witnessed that slot.
- **`votes/{slot}` heeds names and not silence.** Its `not_seen` is about this node, and is read to find dead operators. The page and the metrics ask nobody, so they can call a duty `missed` whose key voted late at another node, or on its fork.
- **Relays.** As first built, a node behind NAT could answer only those that it was calling, so its keys passed no watch elsewhere, and a network with a third of such nodes passed none at all. To lower the quorum would have traded safety for that.
  To have such a node call the asker does not help an asker that is behind NAT too. So repeated questions also go through the node's row, and those answers are signed, or a relay could speak for an operator.

## What the audit said

Its runs `unseen`, and those of `honest` that ask for plain answers, passed (measured, once each). In `pauses`, `steady_nodes_tell_outcomes` broke in 9 of 331 cases, and no other clause did.
All nine were of slot 13. Those printed lacked one vote, which a node that had been paused cast at 3,963 ms, and which some nodes held. The others said `unknown`, where that clause demands `not_seen`.
We take the clause to be wrong for a vote that another node holds. An independent tester [agreed, and replaced it](promise-checks.md#after-the-fixes-of-wrong-answers).

## Left open

A builder has no id on the roster, so it uses no relay, and must call every node itself. Relays were run only among four real nodes; that the first two by rank are being called in a row of 64 is by reading.
