# Three verdicts that nobody could explain

Runs of `457e566` on real processes over five hosts gave three results that looked like faults of the node. Each was reproduced with five launchers
(`devnet --hosts`) on the loopback addresses of one shared machine. **None was the node's.** All figures are measured unless marked, one run each.

| result | who was wrong | before | after |
| --- | --- | --- | --- |
| `durable` broke 250 ms after the disk filled | the checker | broken 93 times, the first 252 ms after | held; the last release came 312 ms after |
| `no_honest_ban` broke just before an attack | the laboratory | 3 of 25 bans, dated 1 to 9 ms early | 0 of 25 |
| settle was "never", with no miss | the checker | in 4 of 4 slots with a restart | in none, once the excuse in the last paragraph was in too |

## `durable`

**To reproduce:** 600 unsealed keys on one node with `slow-cpu` 3, asked at 1,900 ms, and `full-disk` from 2,000.

The signer was right: it synced once, at 1,909 ms, and then signed single after single for 400 ms. The checker could not see syncs, so it allowed
250 ms for one that was under way, and took every later release for an unsynced one. It had forgotten that signing takes time.

| option | verdict |
| --- | --- |
| a longer allowance | any figure is too short for some number of keys, and each lets more through |
| excuse whatever was asked for before the disk filled | would pass a signer whose sync then failed |
| **record the syncs** | chosen. The lab's disk lies beneath the database, so the signer has no say in it |

Now a sync must lie between each request and its release, with or without a fault. That is stricter: a release with no sync used to pass in the first
250 ms of a full disk, and at all other times. A request made while the disk is full still may not be answered. The simulator records its syncs too.
The test is `signing_may_go_on_after_the_disk_fills_but_only_if_the_request_was_synced`.
A [review](checking-from-outside.md#review-of-changed-tests-second-round) found it looser in one case, a second request for the same thing, and mended that.

## `no_honest_ban`

**To reproduce:** a `junk` attack at 3,000 a second, with the five launchers under libfaketime at +10, -10, +5, -5 and 0 ms.

An attacker opens its window by its own host's clock, and a victim dates the ban by another's. If that one is behind by more than the
frame's journey, the ban seems to come while the attacker was still honest. With one clock the same scenario passed.
We did not have the clocks of the original hosts, so that they were 2 to 17 ms apart is inferred, not shown.

Our first guess was that a node stopped by `slow-cpu` dates a frame by a stale reading of its clock. It does not: it reads the clock for each input.

A tolerance in the checker would have loosened the clause. So the clause is as it was, and on many hosts attackers wait 50 ms longer, which is
how far [the hosts' clocks may differ](../docs/devnet.md#many-hosts). Their windows are as long as before. Hosts that are further apart can still fail a sound run.
The test is `an_attacker_waits_until_its_window_has_opened_on_every_host`.

## Settle "never"

**To reproduce:** ask signers at 380 to 410 ms, and take 30% of the nodes down from 400 to 800 ms by `wipe-disk`, `old-disk`, `power-loss` or `crash`.

A signer is asked, and dies before its sync or loses its disk after it. Its next life is asked again and rightly refuses, since the slot is barred.
Such a refusal leaves the settle time. But the checker asked whether the *first* life was barred, which it was not, and so waited for the votes for ever.
A plain crash shows it too. Now the refusal is judged for the life that made it, and a vote that the first life did get out stays in.
The tests are `a_vote_that_a_restart_bars_leaves_the_settle_time_although_an_earlier_life_was_asked` and `a_vote_that_got_out_before_the_disk_was_lost_stays_in_the_settle_time`.

The run after that fix **failed in another way**: 18 misses in the `wipe-disk` slot, of votes that had reached only their own node's first life. The simulator
showed the same before the fix, in 4 of 10 runs. Real nodes mostly hid it, because SIGKILL takes the last 50 ms of their trace. Nobody can deliver such a vote, and
[the promise](../docs/promises.md#3-delivery) now says that it is not owed. With that excuse in the checker, the real run and all 10 simulated ones pass, and no settle time is "never".
