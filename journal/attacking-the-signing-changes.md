# Can the changes since `622ec361` be made to sign something slashable?

A model that wrote none of them read the changes to the signer and to epochs, and then attacked real processes through their commands, files and APIs. All counts are measured.

**Result.** No attack got a slashable signature that `622ec361` would have refused. One fix had a gap, now mended: [bug 1120](bugs/1120-a-link-led-away-from-the-note.md). Three known limits were confirmed, and [are listed below](#what-still-breaks).

## The judge

A script with its own BLS code saw all that a remote signer posted, through a proxy, and all that the signing endpoints, the aggregates and a made-up beacon node gave. It traced a signature to its keys by signing again, and not by the index that came with it, since a replaced epoch can renumber validators.
It looked for two votes with one target, surrounds, two blocks or seals in a slot, and two memberships for a duty. An embedded signer's own seals and memberships leave only for peers, so those were judged for the remote signer alone.

As a control, one set of keys ran in two signers. The judge found dozens of conflicts in 40 slots.

## What held

| change | attack | size | outcome |
| --- | --- | --- | --- |
| Replacing an epoch | Two nodes, at times told differently, with an embedded and a remote signer. Seeds, exits, homes and the order of deposits were replaced at any moment of a slot, and put back. Epochs had 1, 2 or 4 slots. Meanwhile came kills, old and empty disks, lost notes, clocks 3 s behind or 2 s ahead, lives of `622ec361`'s signer, and a client that asked for rivals | 840 slots, 650 replacements, 323 restarts; 4,798 votes, 5,015 seals, 511 memberships | no conflict |
| Seals that wait for a late vote | The same, with heads as late as 0.8 of a slot | 300 slots; 1,802 votes, 2,147 seals, 199 memberships | no conflict |
| Handing over, and bug 926 | A beacon chain with reorgs of up to 7 blocks, stuck beacon nodes, kills, pauses, and old and empty disks, with and without `--batches` and `--no-hand-over`. A client asked for rival votes and blocks up to 40 slots back, since the record is now pruned later | 600 slots in the first four runs; 2,702 votes, 2,975 blocks | no conflict |
| One sync to open the record | Lives that die at any disk operation. `kill -9` keeps the kernel's cache, and a power cut keeps any subset of the unsynced writes. A row counts as released once it has been read | 3,000 records of 20 lives | none lost. Without the first sync it fails at the tenth record. It is now `power_cuts.rs` |
| The same | `strace` of a restart, with each `fdatasync` delayed by 400 ms | one restart | the recorded vote left 6 ms after the sync ended, and nothing before |
| Imports in one pass | Random histories with repeated keys and sources above targets, imported by either release or both in turn | 362 files, 7,531 entries | the same exports, none below the files' highest |
| Imports and deletions that wait | Eight keys went back and forth between two signers, in requests padded to 12,000, while a client asked both for rivals | 31 moves, 26 kills, 2,720 votes, 2,808 seals | no conflict |
| The note, and `confirm-time` | A roster of one, whose clock and chain both go back 7 slots. Keystores were read-only, restored or moved, and disks old or empty, across upgrades and rollbacks, with a false `confirm-time` too | 18 cases | bug 1120, and the limits below. `622ec361` voted twice with read-only keystores, and this release did not |
| The vouch | A restored disk whose lost votes were only in old blocks. The beacon node served them, gave 500s, hung, or lacked the old states. Embedded, remote, and through a node of `622ec361` | 9 false vouches, 2 true | all false ones refused, both true ones taken |
| Folders of `622ec361` | Written for 41 slots with two changes of validators, ended by `SIGKILL` or `SIGTERM`, and then opened by each release in turn | 103 reads after each start | the same aggregates, certificates, boot hash and signatures, until the record's usual pruning |

## What still breaks

Each needs a wrong clock with no peer, or a false vouch, and none is new.

| case | outcome |
| --- | --- |
| Read-only keystores move to another path, the record is lost, and clock and chain are behind | 24 double votes. No note is found, so it looks like a first start |
| The same with an old record at the first start after the upgrade | 24 double votes. `622ec361` could write no note there |
| A false vouch, beside a beacon node that gives 404 for old blocks and yet serves their committees | 72 conflicting pairs. Since mended, as [bug 1140](bugs/1140-a-404-passed-for-an-empty-slot.md) |

## Explained later

In three of the first four runs beside a beacon chain, on a loaded machine, the beacon node got 11, 12 and 80 invalid votes or aggregates. Those are not slashable, but they are what [bug 926](bugs/926-bits-by-the-new-seats.md) was about, and their details were not kept.
Fourteen later runs had none, where `622ec361` had dozens in each of two. The check of a vote's branch lets it go when it times out, but headers that were 120 ms late did not show that. Late values and committees did: see [bug 1141](bugs/1141-seats-and-branch-from-two-moments.md).

## Wrong guesses

- That a replaced epoch would get a second membership out of a batcher whose committee changed size. The record keeps the size, and the votes go as singles.
- That a remote signer which keeps a dropped index would sign twice with one key. The record goes by keys, so it only signs votes that do not verify.
- That a commit after the quick open could overwrite pages that an older header on the disk still needs. No subset of the writes showed that.

**Not played.** A real power cut, systemd, and a real beacon node. Of two notes only the later counts, so by the code a folder of other keystores that is put at a used path can have its note hidden.

## Stated homes

Another model that did not write them read [their](stated-homes.md) code, and attacked real processes of `b0f96032` with statements that it made from the guide, with another BLS library. All counts are measured.

**No attack got a slashable signature, a secret, a false statement taken, or two nodes with different homes.** Three lesser faults are [below](#what-the-statements-do-not-keep). `audit/run --aimed homes` repeats the first five rows.

| question | what was tried | outcome |
| --- | --- | --- |
| Is its signature anything else? | It was shown as a vote, a batch's votes, seals and membership, a credential and a deposit's proof. The signing API was asked for its root | All were refused. The command's line equals the guide's, byte for byte, so its domain is no block's either |
| Is anything else a statement? | 21 forgeries, in an epoch and to `network admit`: the signatures of a vote, seal, membership and deposit; the same content under seven other domains, a block's among them; the identity point; a changed number, kind or set of validators; and a consent that was absent, another node's or another statement's | All were refused, and a true one was taken by both |
| Another network? | The same keys under another name, and with another genesis time | refused |
| After a withdrawal? | The old line was admitted again, and then written into the file by hand with a forgery, while two nodes restarted on their own and an empty disk | It moved nobody, and all six nodes agreed |
| A second seal or vote? | A remote signer's homes were taken back and told otherwise three times in each slot, around its seals and its vote, and the head changed. It was killed 48 times in 96 slots, onto its own or an empty disk | No conflict in 13,408 singles and 100 batches. With a second signer that lags, as a control, 17 of 46 cases broke |
| Malformed lines? | Every flipped bit and every truncation of a true line, and runs that overflow or pass the registry's end | 1,220 of 1,220 refused |
| Other homes from damaged verdicts? | Two nodes restarted with junk in `checked-homes` | All four agreed |
| Do keys leak? | The line, the log and the data folder were searched for two keys, their sum and the identity, in both byte orders and in hex. The signer's request file was given junk, unknown fields and a megabyte | Nothing was found. Each got an error, and the signer went on voting |

### What the statements do not keep

| fault | seen | who can do it |
| --- | --- | --- |
| A later statement can move an earlier one's validators, which the guide denied. Room is counted after all stated validators have left their rows by index, so a withdrawal takes room back | 300 validators fitted the row that they had stated, and 80 of them were moved when 100 others withdrew | An operator whose home by index is a full row. All nodes still agree |
| A statement with the highest sequence number is final | After `--after 18446744073709551614`, a withdrawal was refused with the advice to give a number that the command does not take | Whoever has ever held the keys, such as a former host |
| The request file follows links, as that of a vouch does by the code | Run as root, `keys state-home` overwrote the file that `signer/state-home.draft` led to. A request that led to a file which begins with digits had those in its answer | Whoever can write the data folder, whose mode is 700. So run `keys` as the signer's user, as the guide says |

The request's draft is now always a new file, though a link in place of its whole folder is still followed. The guide gives the other two.

Two networks with the same keys, name and genesis time have the same domains, whatever else differs. They take each other's statements, and by the same token each other's votes.

### Wrong guesses about them

- That a verdict in `checked-homes` could outlive a correction that gives a validator's index to another key, so that one node takes what the others refuse. A chain's epoch is checked without those verdicts, and its network file may hold no statement.
- That a validator with no key in the registry could be named without signing, since the sum passes over such. The statement is refused before that.
- That two signers on one node would do as a control. They saw the same and signed the same, so one had to be paused.

**Not played.** A real beacon node, statements for validators that joined later, a signer with over 32,768 keys, a shared record, and side channels.
