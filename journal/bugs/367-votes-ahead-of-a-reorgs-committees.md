# 367. Votes by a reorg's duties were refused for good while the node read its committees

**Who found it.** A tester of the API and beacon nodes, on real processes.

**How it showed.** A slot's block changed its committees, and the beacon node took 0.55 s to list them. A signer apart, or a stock client, had its new duties sooner and voted. The node said `malformed`, and counted none (3 of 3, measured). With `--no-hand-over` the chain got none either.

**Cause.** The node judged the votes by committees that it knew to be in doubt, and nobody sends a malformed vote again.

**Fix.** While the running slot's committees are in doubt, a list of singles of which one does not fit them waits for the new ones, until nine tenths of the slot. It is handed to the chain at once, as before. A list that fits does not wait.

**Test.** The `test_367_` story in `interop/` fails without the fix. In the tester's case all votes are counted, a signer's and a client's (measured).

**Cost.** Good votes in a list with a wrong one wait too. A list that fits the old committees by chance still makes the slot keep them, as in [bug 30](30-bans-after-a-reorg.md).

**Attacked,** by a tester who did not write the fix, on real processes (measured). The first cases count all 8 votes. While `committees` keeps failing, a stock client's post is answered only at 0.90 of the slot, for 0.31 before, though its votes are handed over at once.
And the fix mended singles only. A signer apart's batch by the new duties was still refused as `malformed`, and its votes reached nobody, even with hand-over on (5 of 5, measured). The signer now sends the members of a batch that is refused so as singles, which repeat its record. They are handed over at once, and wait for the committees as above. A second `test_367_` story fails without this. The cost: all the signer's nodes get those singles, even if another has counted the batch. With `--no-hand-over`, votes are still lost if the node has no committees for the whole slot: the `test_known_issue_367_` story shows that, and is expected to fail.

**Attacked** after the last mend, by a tester who did not write it (measured). A signer's batches were split for a node that lacked the new committees, while its other node had them and counted the batch, with hand-over and without, and with either node listed first. Nobody voted twice, every signature that reached the chain was valid, the chain had all 8 votes of each slot, and no ban or conflict was logged.

**Outcome.** Fixed. A single that the node cannot seat goes to the beacon nodes in any case. The expected failure is now a plain story. See [across-a-restart](../across-a-restart.md).
