# 759. A restart beside a beacon node with an old fork date dropped true aggregates as false

**Fixed for slots that had ended.** Found by a model that attacked the fixes of bugs 676 and 756, on real processes.

**How it showed.** A node that had long followed its spare restarted, and the spare answered a second after the first. Slots that were read meanwhile stayed a 503, and the log blamed whoever can write to `data_dir` (measured).

**Cause.** That of bug 758. A slot that failed its one check was forgotten.

**Fix.** It is set aside, and served again once it verifies under the slot's fork.

**Test.** `test_759_` in `interop/test_faulty_beacon_nodes.py`.

**Still open.** The slot of the restart itself is run again under the wrong fork, and keeps that fork, so what was served of it stays withheld. So does a slot that is next read only once the chain no longer gives its committees. Neither has a test.
