# 759. A restart beside a beacon node with an old fork date dropped true aggregates as false

**Fixed.** Found by a model that attacked the fixes of bugs 676 and 756, on real processes.

**How it showed.** A node that had long followed its spare restarted, and the spare answered a second after the first. Slots that were read meanwhile stayed a 503, and the log blamed whoever can write to `data_dir` (measured).

**Cause.** That of bug 758. A slot that failed its one check was forgotten.

**Fix.** It is set aside, and served again once it verifies under the slot's fork.

**Test.** `test_759_` in `interop/test_faulty_beacon_nodes.py`.

**What that left.** The slot of the restart itself was run again under the wrong fork, so what was served of it stayed withheld. So did a slot whose fork was not back before its committees had gone.

**Second fix.** Each slot's forks are stored beside its votes, as `forks-N` in `recent`. A later life checks and runs the slot under those. So `aggregates` serves it whatever the schedule is, and only what is meant for a block or a certificate waits until the schedule agrees.
Folders of earlier releases have no such files, and go by the first fix. Two more `test_759_` stories failed without this.

**Cost.** One small file is written for each slot. A start prepares no slot until the folder is read, for a second at most. A restart no longer moves the running slot to a better fork, if that slot has votes.

**Other places that went by the live fork** (read, not run)

| place | verdict |
| --- | --- |
| `add_to_earlier` | Wrong: after a turn it could add a signature under the new fork to a sum under the old. It now goes by the slot's. `beacon_lives/turns.rs` fails without that |
| an aggregator's extra votes | Sound. They are added to a beacon node's aggregate, which is under the live fork, and ours is left out if its fork differs |
