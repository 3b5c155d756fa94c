# 1360. Strangers used up the echoes that a member needed

**How it showed.** Found by a model that tested the transport. Eight strangers sent small probes, within their share. A member behind an MTU of 600 never found that, and lacked half of the votes.

**Cause.** All peers shared one quota of 96 echoes a second.

**Fix.** The roster with its named guests, the members, and other strangers have one each.

**Test.** `strangers_cannot_use_up_a_member_s_echoes`.

**Cost.** Members and strangers together can have twice as many echoes. Those are still paid from their shares.

**What is left.** Members can use up each other's echoes.
