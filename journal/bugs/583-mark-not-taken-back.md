# 583. After a pause, a stream's last event still said `witnessed: true`

**Found by** a model that tested the event streams.

**How it showed.** A node was paused from early in a slot until after it. Its builder's last event had half of the votes and the mark `true`, for good.

**Cause.** The event that takes the mark back was made only of a slot that is served, and a missed one is not.

**Fix.** The duties that had the mark are sent again in any case.

**Test.** `a_duty_that_was_called_witnessed_is_told_again_if_its_slot_does_not_end_so`. It cost nothing.
