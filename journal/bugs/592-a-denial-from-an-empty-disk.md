# 592. An operator on an empty disk bore out "did not vote"

**Found by** a model that checked a record of clients' requests under faults, on real processes.

**How it showed.** An operator confirmed a vote that reached nobody else, and came back on an empty disk. For the rest of the epoch its peers said `is_live: false`.

**Cause.** In a running epoch any answer counted, since a restarted node names what it wrote down.

**Fix.** A node speaks only for the slots that its process has run. Its answer says how many those are, and counts for a key only if they include the key's duty. The names on its disk still raise doubts, but their absence shows nothing.

**Tests.** `an_operator_that_has_restarted_bears_out_a_denial_only_for_the_duties_since`, on real processes, and `a_node_that_has_restarted_speaks_only_for_the_slots_that_it_has_run_since`.

**Cost.** After any restart of its operator, or of a third of the roster, an idle key whose duty came before that gets a 503 for the running epoch. It got one anyway from the restarted node, and from all once the epoch had ended.
With over 64 slots an epoch, a sixty-fourth of it after the restart can be refused too.
A restarted node of the last release counts for no duty of that epoch. Nothing changes where votes are handed over to a beacon chain.

**What failed.** We first tried to tell a current disk from an old one, to spare a healthy restart those 503s. Testers or readers beat each form:

| the disk counted as current if | it was beaten by |
| --- | --- |
| it had a slot of this epoch or the last | a second restart |
| it had a slot of the last epoch | a fresh backup |
| its oldest file had not been put there later, by `ctime` | [a restore in place](775-a-restore-in-place.md) |
| nothing in the folder had changed after the last write | a restore with new dates, a second restart, and a snapshot of the file system |

A rolled-back snapshot is just what a crash leaves, so no such rule can be right. All of them are deleted.
