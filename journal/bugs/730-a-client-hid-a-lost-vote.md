# 730. A validator client's use of a key hid its lost vote from a vouch

**Who found it.** A model that attacked the fix of [bug 506](506-a-vouch-was-not-checked.md), on real processes. The rest of [bug 512](512-own-aggregates-taken-for-anothers.md) has the same cause.

**How it showed.** A vouch for a restored record was taken once a client had asked for a selection proof, though the node held the lost vote. That allows a surround vote. And after a restart, a client's aggregate had a true vouch refused.

**Cause.** A node gave one answer for a vote and for a beacon node's "live", which may mean a block or an aggregate. So the signer left out every key that a client had used, in memory and for all epochs since the start.
A model that tested the signer beside a beacon chain found more: the check saw only the previous epoch there.
Nor did it see the running epoch on any chain, or aggregates from before the node's restart, and one node or beacon node that hung voided the others' answers.

**Fix.** One rule, in `Signer::unexplained`: nothing explains a vote that the record lacks, and only a block, an aggregate or a payload attestation of that very epoch explains "live".
The record has a new row for those epochs, which earlier releases pass over. `/sealcast/v1/seen/{epoch}` says which sign a node has, in any slot that it keeps, and waits 2 s at most. The watch goes by the same rule, so a key that a client uses is watched for until it votes.

**Tests.** `interop/test_vouches.py`, with both kinds of signer, and `a_block_or_an_aggregate_explains_...`.

**Cost.** One sync for a client's aggregate or payload attestation, if the key has not voted in that epoch. A vouch no longer asks the roster.
Beside a beacon chain, a node of the previous release cannot tell the two signs apart, so there a block or an aggregate still hides a vote of its own epoch.

**Attacked.** A model got a false vouch taken after the node had crashed in the lost vote's slot. The votes that it had confirmed or served there now count too.

**What is left.** A node of the previous release shows no vote from before its restart. A beacon chain's older blocks [are now read too](901-a-vouch-read-no-old-block.md).

**What was not taken.** To note the uses alone would leave that gap at every node. To refuse a waiting key's aggregates would leave it for blocks.
