# 84. A signer apart lost a slot's aggregates with its first node

**Who found it.** A tester of clients and beacon nodes, on real processes.

**How it showed.** With `--batches` and two nodes, the first was paused at 0.55 to 0.64 of an epoch's last slot. None of that slot's votes reached a beacon node, though the spare held them all (measured).

**Cause.** The aggregators waited a whole slot for the hung node, and were ended with its connection just before that. The spare's had already passed the slot over, since it was not their turn.
A node that was killed while they worked lost the slot in the same way.

**Fix.** The next node is asked too once the last has taken an eighth of a slot. And the spare's aggregators do a slot's work if their turn comes at any time before it ends.

**Tests.** The two `test_84_` stories in `interop/`, one for each cause. The tester's three cases have 8 of 8.

**Cost.** If the first node is lost in the last third of a slot, that slot's aggregates may be published twice. The chain ignores the second, and the log may warn of that.

**Attacked.** In a tester's runs, 111 faults over 240 slots lost no vote or aggregate, and 52 switches between forks gave no double or surrounding vote (measured). A first node that is stuck was not left: [bug 151](151-first-node-stuck.md).
