# Keys that leave a shared record

**The problem.** Models that tested the signer and the operator's commands found six ways to a double vote, and eight lesser faults, around keys that are deleted or exported at one signer of a pair.
The store knew which keys had left, but only votes, seals and blocks asked it. Exports and imports went by their own folder, which knew nothing of the other signer. And a restore of the store erased the only copy.

## The choices

**One word.** `Record::left` is what the store says, together with what this signer has ever seen. Every kind of signature, the choice of batcher, exports and imports ask it.

**The floor of a leaving is its time.** A file brings a key back only if it reaches the slot in which the key left, and then by the [rule of a local record](history-with-the-keys.md).

| option | why not |
| --- | --- |
| The key's last vote in the record | A key that has not voted since its move in has just the floor of the old file, which is the file that must be refused. |
| A new row with each export's floor | `a1767648` would write leavings without it, and must be able to share a store during an upgrade. Its leavings have a time already. |

The cost: a file that was made in the same slot as the leaving passes for its own. If another signer's clock was ahead, a true file is refused, and the key needs `keys import`.

**Each signer notes what it sees, in a file of its own.** `.sealcast-moves` is written in the step that learns of a move, in the data folder, beside the keystores and in their folder of notes. So a `DELETE` has noted it before it answers.
I first meant to retire such keys in `sealcast-history`. But a retirement ends only by a command at that folder, while a key that is posted at one signer must come back in all. So a leaving becomes a retirement only at an export, which is the only way to a local record.

**A return without the store is a request.** `keys import` has no network file and no address. It notes the leaving that it knows of in `.sealcast-returns`, and the next signer that holds the key writes the return, unless the key has moved since.
Flags for `keys import` would have left the guide's own step broken. A post to a signer with a watch uses the same request, so the others wait for that watch.

**A failed export is told from another signer's by its time.** It notes that beside the keystores before it stops any key. Without this, the advice to export again would have given a file that brings no key back.

**Earlier releases are refused by `sealcast-history` of version 3.** I looked for something that `622ec361` rejects and `a1767648` takes. They read keystores alike.
The one difference is a dangling link in place of the local record. That covers no new data folder, leaves the old release running, and breaks backup tools. So both are refused. `a1767648` would also forget the noted leavings.

## What it costs

- Going back to an earlier release needs a move out, which stops the keys in every signer for a moment.
- Each move costs a synced write in up to four places, on the signer's thread. It was not timed.
- An exit and a stated home need a write to the store, so neither is signed without it.
- A leaving outlasts an emptied store. So does a return that a signer has missed: import the key again.
- On one machine, keystores of a shared record begin no local one at any path, until their keys have left or the note is removed.
