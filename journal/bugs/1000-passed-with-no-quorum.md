# 1000. The report said PASSED and "100% of the votes" of a run with no quorum

**Mended.** Found by a model that tried the simulator as a user would. All figures are simulated.

**How it showed.** With slots of 600 ms, and votes cast between 100 and 1,200 ms, nodes ended each slot with 37% of the validators, and none reached a quorum. The report printed `100% of the votes` and `PASSED`.
With all votes cast after one-third slot, it said that delivery had held in 1,920 checks, and gave a settle time of 0 ms.

**Cause.** The 100% was of the votes cast by three-quarters slot, and its label did not say so. And a node that was owed no vote counted as a check of delivery.

**Fix.** Both shares are printed, each with its name, and that of all validators comes first. A missing quorum, and a delivery that was not tried, are named beside the verdict, in the text, the page and `caveats`.
Delivery is checked only where a vote was owed. Such a run broke no promise, so it still exits with 0; `"quorum_ms.p99"` under `[expect]` makes it fail.

**Tests.** Both in `lab/sim/src/report_tests.rs`.
