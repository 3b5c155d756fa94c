# 904. A watch passed a key on the quiet epochs between its doubts

**Who found it.** A model that tested the node, once, on real processes.

**How it showed.** A node said that it may have had the key's vote in epochs 9 and 10. The key passed a watch of three epochs on 6, 7 and 11.

**Cause.** An epoch with a doubt only did not count.

**Fix.** If an epoch's last answer is a doubt, every watch begins again. An epoch that a node plainly could not see, or in which it was down, is still only skipped.

**Test.** `a_doubt_begins_the_watch_again_and_an_epoch_that_was_not_seen_does_not`.

**Cost.** None on a healthy network. Beside a node or beacon node that fails for a whole epoch more often than a watch lasts, no key passes, where it used to pass late.
