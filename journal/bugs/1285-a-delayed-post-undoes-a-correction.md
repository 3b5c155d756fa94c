# 1285. A delayed post can undo a correction

**Narrowed, and still a [known issue](../../docs/known-issues.md).** Found by a model that listed the promises.

**How it showed.** By reading. A wrong epoch without changes that arrives after its correction replaces the true one, and the node went on giving its false roots. A delayed `DELETE` drops true changes, and the next epoch gets a 409.

**Cause.** Neither call says when it was made, and a chain may truly turn back.

**Fix.** An epoch that is replaced again just after a correction is listed in `missing_epochs`, until the client has posted the same twice. So a client that follows the guide mends it with its next reply.

**Test.** `a_client_that_sends_what_is_missing_mends_what_a_delayed_post_has_replaced` of the crate `chain`. `known_issue_1285_` shows the moment in between.

**Cost.** One more post after a second correction.

**Not chosen.** To demand a nonce would stop released clients. To refuse what was replaced before would stop a chain that turns back, and would miss a post that the node has never seen.
