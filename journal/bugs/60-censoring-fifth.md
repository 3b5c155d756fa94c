# 60. A censoring fifth makes many nodes miss

**Open.** Figures are simulated, at `928011d`.

**How it shows.** A fifth of 2,500 nodes answer as honest ones do, but leave votes out of their sums. In four such slots there were 23,472, 407, 278 and 133 misses, of about 128,000 nodes and duties in each.
That does not count the votes of the censors' own validators, which are [bug 61](61-attackers-honest-validators.md).

**Cause.** A node learns that its supplier censors only by comparing digests, and then asks one merger at a time, of which a fifth again are hostile. Once it has counted a censor's sum, honest sums cross that one and need cutting.
Nodes shun a censor in later slots, which mends most of those, but not the first, nor a censor that leaves out under a third ([attacking-the-core](../attacking-the-core.md)).

**Left to try.** No real attempt has been made on the first slot. Mergers could keep every vote as a piece of its own, so that one honest answer always completes a node, whatever it has counted.
No gossip can be [certain](no-fix.md) against that many, but we calculate that such a design would miss between once in many slots and about a hundred times a slot.

**Test,** which is expected to fail: `known_issue_60_a_censoring_fifth_causes_no_miss`, in `lab/sim/src/known_issues.rs`. It has 250 nodes, since a full-size slot takes over 20 GB. `scenarios/larchmont-censor.toml` is the full case.
