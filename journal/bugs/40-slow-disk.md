# 40. On a slow disk a signer fell behind for good, and the run passed

**How it showed.** With syncs of 1.4 s and slots of 4 s, a signer stopped voting from slot 7 on (measured). The report said `100% of the votes` and `PASSED`.

**Cause.** Seals, memberships and votes each take a sync, and three did not fit in a slot. The checker excused any signer for which three did not fit, and dated a request
from when the signer got to it, so the late votes left `settle_ms` too.

**Fix.** While the latest sync took a quarter of a slot or more, the signer makes no seals and announces no memberships. Its vote is then its only sync, and shows when the disk is quick again.

The checker now allows one sync, or two in the slot in which the disk grows slow, since one for seals may be under way and cannot be called back. A request to a signer that was
running dates from the plan, by that node's clock.

**Tests.** `a_signer_votes_in_every_slot_if_one_sync_fits` runs `scenarios/slow-sync.toml` with syncs of 0.9 to 2.5 s (simulated).
`a_signer_that_gets_to_a_request_too_late_is_caught_unless_its_disk_has_only_just_grown_slow` is the checker's. Two of its tests rested on the old excuse, and were changed.

**Cost.** On such a disk votes go as singles, which cost the network more checks. So do those of the slot after a single slow sync.

**Attacked.** A second reader checked the checker's change. It demands a vote wherever the old rule did, and dates no request later than before, so it is stricter. The two
changed tests are right: one moves its boundary from three syncs to one, and the other keeps its assertions and gives its late request a cause. Leaving out seals and
memberships changes no claim in the record, so it cannot lead to a conflict.
