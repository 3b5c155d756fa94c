# 404. Votes were lost in a lost merger's cells, although those could be taken apart

**Who found it.** The simulator, in seeds 4001483, 4002570 and 4003357 of 10,000 fresh small networks. It was listed under [bug 59](59-slow-repair.md). All figures are simulated.

**How it showed.** Keys were in two signers, and a row's mergers were cut off or crashed near one-third slot. Votes that their cells had brought to the rest by then were never counted there. No attacker was needed.

**Cause.** A merger counts a batch that has a rival, pushes it as a piece of its own, and later sums the rival's rest into its cell. That cell then cuts across the piece, and only its lost sender can mend that.
But the receiver had enough. The difference of two successive cells fitted. In one seed an earlier cell fitted by itself, and had been dropped from the queue for the later one. In the same seed a live signer had the single that would cut the piece, and was never asked.

**Fix.** Rule 4: a node keeps each roster peer's last 16 merges that it did not count. If one cuts across a piece and its sender is lost, or if it is a cell and the last call has come, each of that sender's sums that fits now is checked, and each difference of two that does.
All are one sender's, so a false result is rightly laid on it. Rule 11: in a small network, a merger asks its own row for the parts of a small piece that is in the way, if its giver is lost too.

**Tests.** The five in `column/tests/remnants.rs`, and `a_lost_mergers_cells_are_taken_apart` with the three seeds. Of 3,000 fresh networks that were drawn to show it, with up to 40% of keys in two signers, 7 missed before and none does.

**Cost.** Up to 256 unchecked sums are kept for each duty, and up to 16 more checks are made for each sender and duty. Nothing is checked or sent while all sums fit.

**What failed.** At first a live sender's answers were given up at the last call too. Under a censor that cost checks of padded totals, and one seed missed. And a part of an answer was counted although it held no vote that had been asked for, which the checker refused.

**Attacked,** by a tester who did not write the fix, on real processes (measured). Batches overlapped while a row's mergers were killed, stopped, restarted or cut off near one-third slot. In 87 such slots nobody was banned, and no aggregate was false.
It cannot be seen from outside whether the new rule ran. Hostile peers were not tried.
