# 669. A stock client's aggregator may be given a sum without its own vote

**Open.** A model that tested the clients and connectors suspected it, beside [bug 660](660-aggregator-without-its-vote.md).

**How it shows.** A client with keys of its own votes through a node with `--no-hand-over`. The node's sum and its beacon node's overlap in part. The client's aggregator is given the beacon node's, so its vote reaches no block.

**Cause.** Such sums cannot be merged. Sealcast's signer adds its own votes afterwards, and a stock client does not.

**Left to try.** The node could keep the singles that it took and did not hand over, and add those that the chosen sum lacks, after one check of their signatures. There was no time to build it.

**Test,** which is expected to fail: `test_known_issue_669_a_stock_aggregator_is_given_its_own_vote`.
