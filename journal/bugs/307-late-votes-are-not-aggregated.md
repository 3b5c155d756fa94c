# 307. A vote that was cast after aggregates were due was never aggregated

**Who found it.** A tester of clients and beacon nodes, on real processes.

**How it showed.** The only beacon node stalled until 0.75 of a slot, or the node was paused for as long. The signer then voted, and published no aggregate (8 of 8 cases, measured). Batched votes reached the chain in no form.
A node with keys that was paused from half a slot until after its end published none either (2 of 2).

**Cause.** The aggregators ran once, at two thirds of the slot, and only for the slot that the clock was in. They waited for the signer's votes only in their first slot ([bug 88](88-aggregates-after-a-late-restart.md)).

**Fix.** In every slot they wait until the signer has had a value, or the slot is over, and then until the node holds the votes that it cast, for an eighth of a slot at most. The slot that they were waiting for still has its turn after a pause of up to an epoch.

**Tests.** The three `test_307_` stories in `interop/` fail without the fix. The tester's cases publish all 8 votes (measured).

**Cost.** In a slot for which the signer gets no value, its aggregates of others' votes leave at the slot's end. If the node lacks one of its votes, they leave an eighth of a slot late.

**Attacked.** By a tester who did not write the fix, on real processes beside made-up beacon nodes (measured). Batched votes were aggregated after stalls until 0.68, 0.8, 0.88 and 0.96 of a slot (embedded, apart, and apart with two nodes), after pauses of the signer of up to 3.1 slots, and with the first of two nodes killed or paused. They were not once a client had had one vote signed, nor when a signer apart's only node was paused for 1.8 slots or more. See bug [314](314-aggregators-that-give-up.md).
