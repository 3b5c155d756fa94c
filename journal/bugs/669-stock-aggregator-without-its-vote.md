# 669. A stock client's aggregator may be given a sum without its own vote

**Fixed.** A model that tested the clients and connectors suspected it, beside [bug 660](660-aggregator-without-its-vote.md).

**How it showed.** A client with keys of its own votes through a node with `--no-hand-over`. The node's sum and its beacon node's overlap in part. The client's aggregator is given the beacon node's, so its vote reaches no block.

**Cause.** Such sums cannot be merged. Sealcast's signer adds its own votes afterwards, and a stock client does not.

**Fix.** The node keeps its clients' votes of three slots, each by itself. It adds those that the chosen sum lacks, after one check of their signatures. That also covers a vote that was handed over and has not reached the beacon node's sum.

**Test.** `test_669_a_stock_aggregator_is_given_its_own_vote`.

**Cost.** About 250 bytes for each such vote (calculated), and one joint check for a request whose sums overlap in part. A vote that came from a peer can still be left out; its own node's aggregators have it.
