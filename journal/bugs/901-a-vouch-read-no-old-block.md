# 901. A vouch was taken though an older block held the lost vote

**Who found it.** It was left open by [bug 730](730-a-client-hid-a-lost-vote.md), with an expected failure.

**How it showed.** A record was restored, and its node had lost its own aggregates. Two epochs later a vouch was taken, though the chain held a vote that the record lacked. That allows a surround vote.

**Cause.** A node read blocks only for the epochs whose committees its feed still had. And the signer asked only about the epochs before its start and before now.

**Fix.** For an epoch before the last, the node fetches the committees, and the blocks of that epoch and the next. It reads one epoch at a time, so that a beacon node replays one old state at a time.
The signer also asks about eight epochs from its record's last vote, since that is where a restored record stops. It refuses as soon as any answer shows a lost vote.

**Tests.** `test_730_a_lost_vote_that_only_an_old_block_holds_is_found`, which was the expected failure, and `test_901_...`.

**Cost.** A vouch for keys that have been silent for over two epochs can take 12 s longer, and asks the beacon node for up to 24 epochs. Nothing was measured beside a real one.

**Attacked** by a model that had not written it. The longer check let it get a surround vote: a key that was posted meanwhile was covered too. Only the keys that were checked now are (`a_vouch_does_not_cover_...`).
A node also kept back a vote that it had at once, until a remote signer had given up; it now answers with that. And a second vouch was told that no signer answers; it now takes the first one's place.

**Second fix.** An epoch that the beacon node could not give in time was not checked, and the vouch was taken. The argument was that a refusal would let a slow or pruned beacon node silence a true vouch for good. A model that read it again saw that a flag answers that.
A node now says whether it read every block of the epoch, recent ones too, and the signer refuses unless one node has for each key. A node that is down, or of an earlier release, has not. `--allow-unchecked` lifts only that refusal (`a_vouch_that_cannot_be_checked_...`).

A 404 for a block that the beacon node never had still passed for an empty slot, until [bug 1140](1140-a-404-passed-for-an-empty-slot.md) was mended.
