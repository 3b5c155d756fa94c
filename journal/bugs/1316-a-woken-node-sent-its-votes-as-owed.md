# 1316. A woken node sent its votes as owed

**Fixed.** Found, and its fix written, by a model that traced delivery when a tenth of the nodes fail.

**Cause.** A vote was marked by when its signer was asked. A node that woke after one-third slot had been asked in time, but none of its votes could be owed. They trickled in, and each set off cells and totals again, which slow nodes could not check by the deadline.

**Fix.** A node that joins a slot over 250 ms after one-third of it marks its votes late. A restart is treated as before, since an earlier life may have released them in time.

**Test.** `a_node_that_wakes_after_one_third_slot_sends_its_votes_as_late`.

**Gain.** In the slot in which a tenth of 1,000 nodes wake, three seeds had 99, 78 and 6 misses, and then 61, 14 and 0. Frames fell from 1,044 to 762 (simulated, with this change alone). Those votes now wait for a late wave.

**What failed.** Those figures are of a first form, which went by one-third slot on the node's own clock. A model that tested the fix woke nodes whose clocks were 240 ms ahead, and their owed votes went as late ones.
