# The signing record, and what a restart bars

**The problem.** No signature may leave before its record is synced, and `settle_ms` starts when the signer is asked. So
the record and the signing are on the critical path of every vote. The usual slashing database has a row for each key
and vote, and Larchmont's larger operators have thousands of keys that all vote in every slot.

All figures are **measured**, with `cargo bench -p sealcast-signer`, on a shared 32-core machine that was busy with other
work (load near 80). Its disk syncs in under 1 ms, which flatters every option that syncs often.

## What a slot's votes cost, in ms

| way | 640 keys | 20,000 keys |
| --- | --- | --- |
| record: a row and a sync for each key | 573 | 5,567 |
| record: a row for each key, one sync | 8.0 | 33 |
| **record: a row for each step, keys as a set** | **0.7** | **0.6** |
| signing: a signature for each key | 139 | 4,076 |
| **signing: secrets summed a slot ahead, one signature for each committee** | **13.4** | **13.3** |

The first line's figures are not in proportion, probably because the machine's load changed between them. The losing ways
are in `crates/signer/benches/alternatives.rs`. The last line includes the sync, which runs on another thread while the
first committees are signed.

| keys | seal (slot before) | memberships (slot start) | asked to first vote | asked to last vote | whole slot | worst slot | file |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 160 | 19.2 | 19.5 | 0.9 | 12.5 | 51.2 | 65.7 | 0.3 MB |
| 640 | 27.0 | 27.2 | 0.9 | 13.4 | 67.6 | 79.9 | 0.6 MB |
| 20,000 | 31.5 | 28.7 | 0.9 | 13.3 | 73.6 | 91.0 | 8.7 MB |

Medians of 97 slots. **20,000 keys take 1.09 times as long as 640**; the target was at most 2. An earlier run, of the
development build, gave 1.10, with worst slots of 101 and 111 ms.

What is left is blst: 0.2 ms for each signature, and as much for each hash.

## One absentee

At first every membership was released at the slot's start, for the mergers to check while idle. A batcher signs only one,
so a member that then did not vote turned its whole batch into singles. The benchmark had no absentees, and hid this.
With 0.2% absent, from being asked to the last vote, in ms (measured, 97 slots, load 40 to 70):

| keys | all announced: median | p90 | **announced up to 9: median** | p90 | nobody absent |
| --- | --- | --- | --- | --- | --- |
| 640 | 15.9 | 21.5 | **15.1** | 22.4 | 13.6 |
| 2,400 | 56.9 | 90.6 | **17.8** | 27.4 | not run |
| 20,000 | 2,070 | 2,717 | **36.2** | 90.3 | 14.9 |

- **Only small batches are announced** (`announce_up_to`). They are most of the batches, so most of the checking stays off
  the critical path, and they seldom break and are cheap when they do. A large batch's seals are now checked with its vote.
- **A large batch's membership is drafted:** signed at the slot's start for all members, and held in memory. With the vote, the
  membership of those present is recorded as ever; the draft is used if it is that one, and is dropped otherwise. Nothing
  unrecorded leaves, so the signing promise is unchanged. A batch with an absentee costs two more signatures and a hash.
- **Whole batches leave first.** An absent *batcher* still costs singles, which is the p90 above. If there are over 16, the
  batches are handed to the node before those are signed.
- **Large groups are not cut into batches of 64** (calculated, not built). A 20,000-key signer would lose 13 ms and not 63 to an absent
  batcher, but five times as often, and would sign 320 batches and not 64: 52 ms more in every slot, to save 50 in one of eight.

## Decisions

- **redb**, not SQLite (which was not measured): it needs no C, and its storage is a trait, so tests and the lab can put a
  disk beneath it that is slow, full, or drops unsynced writes at any single operation.
- **A slot is three rows,** each in its own table so that a vote copies no page of seals or keys. Sets are Roaring bitmaps.
  Checking a vote is a few set operations for each of the last 16 to 32 slots. Older slots fold into EIP-3076 marks. Marks
  alone would be simpler, but would refuse a late vote for slot N once N + 1 is signed, and could not sign anything again.
- **A failed sync leaves its claims standing.** Rolling them back looks natural, since nothing was released. But the write
  may have landed: sign another value, restore that disk later, and the first one is "already recorded" and gets signed too.
- **A missing or damaged record does not stop the signer,** though it stops most clients. An old disk looks like a current
  one, so the signer has to be safe with no record anyway; stopping would add downtime and no safety. What is lost is
  imported history, which matters only if it reaches into the future.
- **The horizon is the slot that begins within 500 ms of the start,** or the feed's if that is later. 250 ms is not enough:
  one life's clock may be that fast and the next one's that slow.
- **Barring slots does not prevent a surround vote.** A wiped signer in slot 9 could sign 0 → 9 around its forgotten 6 → 7. So a
  source may never be above the feed's, and after a start never below the feed's first past the horizon. (That was [not enough](beside-a-beacon-node.md).)
- **A vote needs a duty in its slot.** Otherwise, with 32-slot epochs, a restart would have to bar the rest of the epoch. On a real chain [it must anyway](restart-horizon.md#a-duty-that-moves).
- **Ballots go to the node together,** not committee by committee as first built. That delays the first by 12 ms and the last
  not at all, and lets the node send each merger one frame. The gain was reasoned, not measured.
- **A separate signer sends to all its nodes** by default. A node that is cut off looks healthy for longer than a slot, and a
  repeated vote costs the mergers no check. `--fail-over` is the other side. It keeps no "current node" to get wrong: each
  later node is sent whatever no earlier one has taken in time.

## Can the tests fail?

Each safeguard was taken out, to see.

| taken out | tests that failed |
| --- | --- |
| the restart horizon | 5 of the crate's 24, and the real binary's kill test ("life 2 signed twice") |
| half of the clock margin | 1 |
| the floor on sources | 2 |
| waiting for the sync | 2, among them the sweep that cuts the power at every disk operation |
| splitting; sending again to a restarted node | the real binary's test of each |
| a CRC of our own on each row | none |

The last was a wrong guess. redb verifies checksums only after a crash, so rows had their own; but its check on opening,
which was also on, catches the same damage. The CRC is gone, and 4,000 damaged files (bits flipped, pages overwritten,
ends cut off) were then each set aside or read safely. The test keeps 150.

## Still open
- A wiped signer relies on its clock *or* its feed being right. (That was not enough: see [restart-horizon](restart-horizon.md).) The
  development feed is the machine's clock, so there the two are one.
- Keys are read at the start. A keystore added later needs a restart, and each takes about a second to open.
