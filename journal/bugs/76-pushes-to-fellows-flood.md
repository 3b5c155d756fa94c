# 76. Builders that were cut off together flooded each other, and then the roster

**Found by** a tester of the fix of [bug 54](54-builders-carry-nothing.md), which brought it in. All figures are measured, on 3 roster nodes with 4 s slots, two slots each.

**How it showed.** A cut-off builder was given singles early in the slot. Of 1,000, three other builders lacked 307 to 418 for good, though they fitted the strangers' share, and a heavier slot also lost 3 of 10 votes of the next.
If the cut healed just before one-third slot, **the roster missed** up to 156 of 1,500 beside ten builders, and about 1,300 of 4,000 beside 15 strangers that had only said hello.

**Cause.** Every original went into the outbox at once, for each of 16 fellows, five times in quick succession. The transport dropped what was over the share, and nothing was sent again later. The copies for the roster waited behind all that.

**Fix.** Rule 19. What cannot leave waits outside the outbox. Fellows take turns, strangers within their share, and each has only so many unacknowledged. What is lost is sent again until the slot ends, and nothing goes back to its sender.

**What failed.** With only that, the roster missed about 500 of 1,500 after a heal: the nine fellows now had more of the votes, and their copies used up the share that they have with the source. So a builder that was cut off too now leaves another's original to its source while sums go on showing such votes.

**Tests.** Those in `crates/protocol/src/column/tests/fellows.rs`. In the tester's cases the roster now misses nothing, four builders share 1,000 in time, and no later slot suffers. Once two of ten builders got up to 7 of the 1,500 late.

**Cost.** If a builder dies, or stays cut off, as a cut heals for its fellows, they bring its votes to the roster about half a second after one-third slot, and not at once. With short slots or long round trips that can be too late.

**Attacked.** At first every builder waited so. A tester cut off only the source, and the roster then missed where it had not before: in 1 s slots with round trips of 80 ms, and in 6 of 6 slots of 4 s with 900 singles and 200 ms.
A builder that still reaches the roster now carries them at once, which is `a_builder_that_reaches_the_roster_carries_a_fellows_original_at_once`. And a stranger that acknowledges may have more under way.
The short slots are then whole. With 900 singles 2 of 360 readings still missed, for 22 of 180, and with slots of 2 s and 300 ms one did, for 8 (measured, on a busy machine). Those votes have four hops and a repair to make.
Another tester read this second form, and ran it on 3 roster nodes. With only the source cut off, nobody missed in 15 slots of 1 s, in 8 with a trickle of votes, or in 2 with 700 singles and six builders. Nor did anyone in 4 slots with a heal, or in 4 in which the source died.
With 1,500 singles and eight builders, which is over the share, the roster lacked about 470 to 620 of them, with either form (all measured, on a busy machine).

**What is left** does not fit the share ([bug 240](240-a-strangers-many-singles.md)): of 2,000 singles, seven unnamed builders each end the slot without 700 to 900, for 1,670 before.
