# 44. A late second roster edit cut a node off until it restarted

**How it showed.** The roster's guide gives two commands for one epoch. A node got the file after the first in time, and the file after the second too late. It refused
that file and all later ones, and held 0 of 8 votes from then on. Its log said to put the old change back, which was the wrong advice.

**Cause.** The commands merged all edits of an epoch into one `[[change]]`. To the node, the second file then altered a change that had taken effect, which it refuses so that
an old file cannot undo the roster by accident.

**Fix.** Each edit is now a change of its own, and an epoch may have several, which apply in order. A node takes a file if, for each epoch that has begun, the changes
that it holds are the first of that file's. So a file that the commands made from an earlier one is always taken. A change that is deleted by hand, and reaches a node too
late, is still refused, as the node cannot tell that file from an old one. The log now says to restart in that case, and the guide says to call a change off by the opposite edit.

**Tests.** `a_node_that_has_the_first_edit_of_an_epoch_takes_the_second_however_late` and `a_change_that_is_added_to_an_epoch_is_taken_however_late`. The first reproduction passes.
`each_mistake_in_a_change_is_named` took two changes of one epoch for a mistake, and now has two that are out of order.

**Cost.** The format is wider. Every old file loads, with the same digest. An older program refuses a file with two changes for one epoch, so upgrade the nodes before the next such edit.

**Attacked.** A second reader made three edits for one epoch, of which one called off another, and gave two running nodes different earlier versions of the file. They were apart
from that epoch on, and held all votes again from the slot in which the last got the last file, five slots late. The case that `each_mistake_in_a_change_is_named` lost is now
valid on purpose, and its replacement checks the rule that is left as strictly.
