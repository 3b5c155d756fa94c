# 594. The duties that a remote signer skips were counted as missed

**Found by** a model that tested the operator's tools, on real processes.

**How it showed.** A clean restart of a remote signer raised the alert `SealcastMissedDuties`. Its watch counted as missed duties too.

**Cause.** A node knew only why its built-in signer casts no vote.

**Fix.** The signer posts its barred and watched validators to `/sealcast/v1/skipped/{slot}`.

**Test.** `the_duties_that_a_signer_apart_skips_after_its_start_or_in_its_watch_are_not_missed`.

**Cost.** One request for each node in such a slot. A slot in which the signer is not running is still missed.
