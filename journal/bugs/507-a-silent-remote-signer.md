# 507. A remote signer with a wrong clock cast no vote, and nothing said so

**Who found it.** A model that tested the operator's tools, with a real Prometheus.

**How it showed.** With a clock 30 s slow there was no vote, no warning and no alert (measured).

**Cause.** The signer reported only on slots for which it had duties and a head. It had neither for the slots that its clock showed.

**Fix.** From the third such slot in a row it warns, and counts a slot's share of its keys in `votes_not_signed`, as `no_head`. That also covers a chain that gives no heads.

**Test.** `slots_that_pass_with_no_duties_or_head_are_reported_from_the_third_on`.

**Cost.** None.
