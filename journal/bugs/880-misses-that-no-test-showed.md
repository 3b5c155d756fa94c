# 880. Five known ways to miss the deadline had no expected failure

**The tests are added, and the misses are open.** Found by a model that held the known issues against the tests. All figures are simulated.
Each test plays a control too, so that it fails only for its stated cause. The first four are in `lab/sim/src/deadline_issues.rs`.

| case | it misses | it does not |
| --- | --- | --- |
| stalled machines: 160 nodes with a fifth of a core each | if they lose half their time on average: 3 misses on seed 1, and none on seed 2 | if they lose none |
| the scorecard's `day-2s`, on 160 nodes | with a loss of 1%: on seed 2, and not on seed 1 | with no loss |
| [builders behind one builder](800-no-merge-crossed-a-builder.md), with 12 Mbit/s and three heads | with sixteen: 109 misses, all at builders | with one, or with 25 Mbit/s |
| [halves that only four builders bridge](802-detours-held-up-large-splits.md) | with 520 nodes: 2,086 of 2,096 | with 128 or 256 |
| [a stranger's 4,500 singles](240-a-strangers-many-singles.md), cast at 1,300 ms | 150 ms away: about 400 are late | 2 ms away, or if cast at 100 ms |

**What we had wrong.**
- Halves that only builders bridge do not miss just in the first slot, nor just with over 512 nodes. With 520, the second and third slots had 1,929 and 2,089 misses, and with 512 the first had 2,061. That was not traced.
- At 800 nodes and `951993b7`, seed 81270101 of `day-2s` missed with no loss too, so lost frames were not the only cause there.
- With 0.4 core for each node, six seeds had no miss on machines that lose a fifth of their time.

## Older tests, now seen to fail

Each fix was undone by hand, and `net`'s tests were run.

| undone | what failed |
| --- | --- |
| 240: a counted vote earns nothing | `a_stranger_whose_votes_are_counted_is_not_rationed_and_earns_nothing_for_a_flooder` |
| 800: every detour is dropped | six of the eight in `tests/detours.rs` |
| 800: payloads wait for a cookie | `a_detour_that_brings_no_cookie_holds_back_no_payload` |
| 801: named guests do not ask to meet | `those_who_meet_only_known_guests_meet_if_they_are_named_and_are_never_shown_to_a_stranger` |
| 801: strangers may ask that way too | that one, `by_default_a_members_address_is_told_to_nobody`, and the next |
| 801: any stranger is called back | `a_guest_that_reaches_the_roster_calls_no_stranger_that_it_remembers_or_that_calls_it` |
| 801: a restarted guest is given no fellows | `a_guest_that_restarts_elsewhere_behind_a_cut_meets_the_fellows_that_it_remembers` |

The tests of these bugs in the simulator, in `protocol` and on real processes were not run that way.
