# 674. Two nodes that are each other's fallback keep a wrong time across restarts

**Open.** Found by a model that attacked the fixes of bugs 575 to 670, on real processes.

**How it shows.** One's beacon node was an hour ahead for a slot. After a restart of each in turn, both still gave that slot, and the signer signed nothing (measured). Stopping both at once should end it.

**Cause.** A Sealcast node gives the present slot as its head's, and a node keeps the highest head for good. Each teaches it back to the other, now that [bug 578](578-each-others-fallback.md) lets them.

**Left to try.** Take that slot as a reading of a clock, which lapses, and leave the asker's own word out of the answer. Ignoring it would lower a signer's floor where both machines' clocks are slow. No fix was tried, for want of time.

**Test,** which is expected to fail: `test_known_issue_674_`.
