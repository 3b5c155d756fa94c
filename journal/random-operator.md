# A random operator on a shared record

**The question.** Do the [fixes for keys that leave](leavings.md) hold when faults and an operator's commands come in any order?

## The run

A model that had not written them ran a pair of signers on one etcd member, and a third signer with a local record, all as real processes, with 4 keys and 600 ms slots.
Each signer's node preferred another value, so any two records gave a double vote. Proxies kept what the signers posted. Another BLS library said who had signed, and the checker looked for two values, batchers or memberships in a slot. It caught a planted second signer.

The steps were kills, pauses, clocks that were 200 ms off, restores of the store and of folders, copies, deletions, posts, imports, exports that were killed, moves in and out, watches, starts without the flag, and starts of `a1767648` and `622ec361`.
Both signers ran between a leaving and a restore of the store, which leaves [bug 1201](bugs/1201-a-restore-undid-a-deletion.md) out.

| code (all measured) | runs | steps | trials of `ready` | runs with a conflict |
| --- | --- | --- | --- | --- |
| before bugs 1440 to 1443 were fixed | 9 | 1,543 | 112 | 1, by the script's mistake |
| with all those fixes but 1440 | 3 | 450 | 42 | 0 |
| with all | 4 | 496 | 27 | 0 |

That script posted keys to a local record while they still signed with the shared one.

- **Two trials of `ready` got no vote in the next slot.** In one, the signer's log has the vote, late, on a machine with a load of over 250. In the other, all keys had been exported at the partner under a slot before.
- **In six more, one key did not vote.** The store had it as left, after a restore or before its return was carried out. Health leaves such keys out.
- **Keys were silent at 49 of 229 looks.** About ten were traced, and were refusals that the guides describe, most after a restore. A post of the key ended each, but in one run where the script did not follow a refusal's advice.

## Aimed cases

The random steps found no bug. Aimed cases found [1440](bugs/1440-a-key-that-had-left-set-off-the-watch.md), and three ways to a double vote by clocks that were far off: [1441](bugs/1441-a-slow-clock-dated-a-leaving.md), [1442](bugs/1442-an-old-request-undid-a-later-leaving.md) and [1443](bugs/1443-a-return-by-a-fast-clock.md).

- An export was killed at each sync, rename and removal: 65 kills, and no conflict. After a kill between its two files, the keys need `keys import` or a post, as the next import says.
- A pair was upgraded from `a1767648`, one at a time, with no lost vote, and went back by a move out.
- Local records of `a1767648` and `622ec361` opened, moved in, and kept a deleted key away.

**Not tried:** three members, a beacon chain, blocks, and epochs of more than one slot.
