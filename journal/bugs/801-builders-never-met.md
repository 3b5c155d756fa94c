# 801. Builders never met by default, and forgot each other at a restart

**Mended for named guests.** It is part of [bug 54](54-builders-carry-nothing.md). A model that reviewed the known bugs proposed the fix.

**How it showed.** Two real guests with eight keys each were cut off from the roster together. Each held only its own votes in every slot, whether they were named or members (measured).

**Cause.** Meeting was [turned off](../api-answers.md#addresses-of-builders) because any stranger could learn a builder's address. And only a roster node could name a fellow, so a guest that restarted behind a cut knew nobody.

**Fix.** By default a guest asks to be made known only if the node names it, and only to the others that it names. The request is a new kind of packet, since an older node would take a flag in the old one for consent to meet strangers.
A guest saves the fellows that nodes have named, and calls them if its next start finds no node. They call back, so its own port may have changed.

**Tests.** `a_named_builder_that_restarts_behind_a_cut_gets_the_votes_through_one_that_it_has_met` on real processes, `by_default_a_members_address_is_told_to_nobody`, and those in `net`'s `tests/fellows.rs`.

**Cost.** A named guest learns the addresses of the others that a node names, unless they set `hide_address`.
Each guest sends each node that it calls 32 bytes every 4 s, and each fellow a hello a second.

**Attacked** by a model that tested the fix. At first a guest called back any stranger, saved it, and called it from each new address. The test is `a_guest_that_reaches_the_roster_calls_no_stranger_that_it_remembers_or_that_calls_it`.

**Tried and undone.** Members met each other in the same way, and real ones then missed nothing. But anyone with one validator key could collect the addresses of those who stake at home.

**What is left.**
- Members and unnamed builders still need `--meet-others`. No node can tell them from someone who only collects addresses. `known_issue_801_members_and_unnamed_builders_that_are_cut_off_share_their_votes` shows it.
- Each node introduces only 17 named guests.
- Two that both restart behind a cut, each on a new port, do not meet.
- A guest that no node welcomes within a second of its start calls its former fellows, even one that is no longer named.
