# 863. A node that slept through an epoch bore out the denial of a vote that it had just refused

**Found by** a model that attacked the latest fixes, on real processes.

**How it showed.** A key's operator stood still for a whole epoch, and then refused that epoch's vote as late. Other nodes said `is_live: false`, 3 times of 3.

**Cause.** It noted late names only in epochs that it had run, but answered for the others too. Proofs for such an epoch were dropped as well.

**Fix.** Those names are kept beside the ones from the disk, where they push out no epoch.

**Test.** `a_late_vote_of_an_epoch_that_its_node_slept_through_is_not_denied`.

**Cost.** Up to twice as many sets of names again.

**What it missed.** Those names were not written down, so after a restart the vote was denied again. A model that tested the core found that (`a_late_name_of_an_epoch_that_was_slept_through_is_written_down_once`).
