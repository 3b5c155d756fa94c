# 1140. A vouch took a block that the beacon node lacked for an empty slot

**Who found it.** It was left open by [bug 901](901-a-vouch-read-no-old-block.md), and a model that [attacked the changes to signing](../attacking-the-signing-changes.md) played it.

**How it showed.** A beacon node served an old epoch's committees, and gave 404 for its blocks. A vouch for a restored record was taken, and 16 keys cast 72 surrounding pairs of votes (measured on a made-up chain).

**Cause.** The API has one answer for an empty slot and for a block that was pruned or never fetched.

**Fix.** A slot with a 404 counts as empty only if the next block's parent is earlier, or the head is. Otherwise the epoch is unchecked, and the vouch needs `--allow-unchecked`. The same attack is now refused.

| other option | verdict |
| --- | --- |
| Walk the parents back from the head, as for recent epochs | A record that stopped a month ago would need 200,000 requests in a row (calculated) |
| Refuse on any 404 | With 1% of slots empty, nearly half of all epochs have one in their 63 slots (calculated) |

**Test.** `test_1140_...` in `interop/test_vouches.py`.

**Cost.** Three requests for each run of empty slots. A true vouch needs the flag if the next block is over 64 slots later, or the headers take over 3 s. No real beacon node was run with this.

**Read by a second model, and left.** A head that is no later than a missing block counts as proof that its slot was empty. So a lone beacon node that is stuck, says that it is synced and still serves the committees lets a false vouch pass. Demanding a later block would end that.
And a read that is incomplete is no error, so a first beacon node that lacks the blocks hides a spare that has them. Both are now mended, as [bug 1150](1150-a-stuck-head-passed-for-empty-slots.md).
