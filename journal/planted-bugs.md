# Would a run fail if the node were wrong?

**The problem.** Eleven bugs, put into `457e566` by hand, all passed `sealcast devnet`. The checker had clauses for nine of them, and
its own tests showed that those clauses fire on made-up records. But no attacker or probe ever did what would expose the bug, or
did it in a way that no node looked at. A clause is only as good as the run that feeds it.

## Why they passed

| bug | why no run showed it | what does now |
| --- | --- | --- |
| the API skips seals | the only forgery posted was a single, at 0.85 slot. Its vote was mostly counted by then, so it was never checked | [false batches](../lab/devnet/src/forgeries.rs), posted as the slot begins |
| extra seat, identity, outside batcher, single with many seats | nobody made them | [15 forgeries](../lab/adversary/src/forgery.rs). One gets a link banned for 16 slots, so they are dealt out over the links, where they used to be drawn |
| no subgroup test | the stray point had a huge order, and spoilt the pairing by itself | a point of order 13, in joint checks, where it vanishes under one weight in 13. The API is sent 24 at once |
| no merge quota; connecting again renews it | merges with nothing unseen are dropped first, and no attacker had 49 unseen votes for one victim | [`trickle`, `reconnect`](../lab/adversary/src/trickle.rs): one merge for each hoarded vote |
| a stranger's bundle | sybils were banned for forging long before their probation ended | [`smuggle`](../lab/adversary/src/smuggle.rs) |
| future slots, surround votes | only restarted signers were asked, and only about slots that a restart bars anyway | [a running signer](../lab/devnet/src/slashable.rs) is asked in each slot |
| untraced checks, dropped own votes | the checker took the node's word | the checker's taps, and [`echo`](../lab/adversary/src/echo.rs) |

Two values with one name cannot be found in a run. [A test](../crates/protocol/tests/value_names.rs) makes their roots up, and with
12-byte names it gets an honest peer banned. Before their fixes, the tests of the quota and of the stranger failed too
([`variant_tests.rs`](../lab/sim/src/variant_tests.rs)): 369 merges were taken past the quota, and a stranger was asked for sums 9 times.

The repository's own scenarios now catch the bugs that they were blamed for (measured, one run each): `sealcast devnet` with no
arguments those at the API and in the signer, and `small-attacks` the extra seat and the single with many seats. `box-128-attacks`
catches the missing quota (simulated), but only twice; `small-attacks` cannot, as its attackers have fewer than 48 votes in a committee.

## How to plant

| option | why not |
| --- | --- |
| a cargo feature, or `cfg`, in the product | faulty code beside the real code, and one wrong flag from an operator's build |
| a patch and a build for each bug | 15 to 40 s a build on 32 cores, so 20 minutes of building; and patches rot with every line near them |
| `cargo mutants` (not tried) | judges by the tests' exit code, and so cannot name a clause. It changes one place, where a real hole often needs two or three guards gone |
| **anchored edits in a copy, each behind a run-time switch** | chosen: one build, a clean product, and a test of 20 ms that says which anchor a change has moved |

An edit must replace one expression, which has been enough for every bug so far. A bug counts as caught only if its own clause breaks.
Where a stalled machine could break that clause too, it must break in most of the cases that are judged. Bugs in the core run in the
simulator, where one seed gives one result, and the rest on real processes.

## Results

`cargo run -p sealcast-plant`, on 32 cores that others were using. Of 61 bugs, a run's verdict catches 58 and a test the other 3.
All 16 controls pass. It took 121 to 138 s once built, and 271 s with a first build, at load averages up to 80 (measured). `--list` says what each bug does.

| bug | run | caught by | times |
| --- | --- | --- | --- |
| extra-seat | devnet forge | `verifies` | 533 |
| identity-signature | devnet quiet | `no_identity` | 43 |
| api-skips-seals | devnet quiet | `batch_sealed` | 15 |
| batcher-is-no-member | devnet quiet | `batch_sealed` | 70 |
| membership-unchecked | devnet forge | `batch_sealed` | 41 |
| single-with-many-seats | sim forge | `no_unsealed_bundle` | 27 |
| batch-spans-homes | devnet quiet | `batch_in_one_subtree` | 1 |
| no-subgroup-test | devnet quiet | `verifies` | 46 |
| no-random-weights | devnet quiet | `verifies` | 120 |
| search-stops-early | devnet quiet | `verifies` | 49 |
| trusts-the-roster | devnet quiet | `verified_first` | 2,506 |
| counted-twice | sim healthy | `verifies` | 219 |
| one-tally-for-all-values | sim healthy | `verifies` | 219 |
| bits-in-seat-order | devnet quiet | `verifies` | 888 |
| history-loses-an-aggregate | devnet quiet | `never_shrinks` | 49 |
| api-hides-refusals | devnet quiet | `invalid_refused` | 209 |
| stale-hash | devnet quiet | `no_honest_ban` | 22 |
| accepts-duplicates | sim healthy | `accepts_only_unseen` | 7,620 |
| seen-for-each-value | sim equivocate | `accepts_only_unseen` | 94 |
| verifies-twice | devnet quiet | `checks_are_traced` | 2,722 |
| undercounts-checks | devnet quiet | `counts_agree` | 41 |
| drops-own-votes | devnet quiet | `delivered` | 252 |
| learns-one-value | devnet quiet | `delivered` | 252 |
| builders-get-nothing | devnet quiet | `delivered` | 36 |
| broken-batch-is-silent | devnet quiet | `votes_when_asked` | 35 |
| own-late-votes-dropped | devnet quiet | `late_accepted` | 161 |
| late-votes-not-sent | devnet quiet | `late_spread` | 36 |
| slot-ends-late | sim healthy | `over_dropped` | 29 |
| api-takes-ended-slots | devnet quiet | `over_refused` | 49 |
| history-is-dropped-early | devnet quiet | `over_frozen` | 504 |
| forgery-kills-the-node | devnet quiet | `down_by_fault` | 39 |
| signs-future-slots | devnet quiet | `not_early` | 28 |
| votes-a-slot-ahead | devnet quiet | `not_early` | 14 |
| no-surround-check | devnet quiet | `no_surround` | 12 |
| no-surrounded-check | devnet quiet | `no_surround` | 6 |
| no-double-vote-check | devnet quiet | `one_value` | 12 |
| no-double-seal-check | devnet quiet | `one_batcher` | 24 |
| second-membership | devnet quiet | `one_membership` | 123 |
| votes-leave-unsynced | devnet restarts | `durable` | 20 |
| sync-errors-ignored | devnet restarts | `durable` | 12 |
| record-not-read | devnet restarts | `same_bytes` | 5 |
| trusts-its-disk | devnet lost-votes | `one_value` | 320 |
| forgets-seals-made-ahead | devnet restarts | `barred` | 160 |
| floor-fixed-at-start | devnet dead-clock | `barred` | 130 |
| no-merge-quota | sim trickle | `merge_quota` | 159 |
| merges-from-anyone | sim trickle | `merge_turn` | 3 |
| merges-of-any-shape | sim trickle | `merge_shape` | 3 |
| answers-nobody-asked-for | sim overlap | `merge_asked_for` | 10 |
| api-memberships-trusted | devnet quiet | `batch_sealed` | 19 |
| checks-duplicates | sim replay | `no_idle_check` | 316 |
| checks-duplicates-untraced | sim replay | `checks_are_traced` | 503 |
| forwards-nothing-new | sim healthy | `forward_adds_vote` | 38 |
| forwards-untraced | devnet quiet | `wire_is_traced` | 65 |
| repeats-answers | sim junk | `answer_once` | 208 |
| never-asks | sim crash | `delivered` | 2 |
| answers-with-anything | sim junk | `answer_wanted` | 106 |

Only a test catches these, and the command runs it:

- `sieve-tests-one-sum`. The sieve tests only its lowest place for the subgroup. A processor with AVX-512 IFMA never uses the sieve, so a run's verdict would depend on the machine.
- `short-value-names`. Wrong answer 4: a value goes by the first 12 bytes of its root. A run would need two values of the chain whose names collide, which takes 2^48 hashes.
- `reconnecting-renews-quota` and `asks-strangers`. Runs caught them in the first grid, but [no attacker reaches them now](one-core.md#the-review).
- `pruning-leaves-no-marks`. Votes that leave the record's window are forgotten altogether. It shows only if all of a key's votes are 32 slots old and pruned, and the launcher asks only about recent ones.
- `added-key-signs-at-once` and `removed-key-stays-in-its-batch`, which came later with [keys that come and go](keys.md). The keys that a scenario moves do not seal.

## Signers apart, the key manager and the beacon feed

Two bugs that were planted from outside passed every run and test: a signer apart that trusts its own slow clock, and a keystore's deletion that is not synced. No run had a signer apart,
or a keystore. [`signers.toml`](../lab/plant/scenarios/signers.toml) has [both](../docs/devnet.md#remote-signers-and-keys-that-move). Measured, one run each:

| bug | caught by | times |
| --- | --- | --- |
| apart-trusts-its-slow-clock | `one_value` | 40 |
| apart-trusts-its-fast-clock | `not_early` | 8 |
| keystore-deletion-unsynced | `one_value` | 12 |
| deleted-key-signs-on | `one_value` | 16 |

Ten more, in the beacon feed, the vouch and exports, are caught by [tests](beside-a-beacon-node.md#tests), since no scenario follows a beacon node.

- Keys move between two signers of one machine. Between machines the checker would have to join their signing records, which it keeps apart so that each host can judge its own.
- We first had the moving keys vote within the slot. The checker rightly refused votes that no plan had asked for.
- `trusts-its-disk` was in this scenario for a while, and was caught by luck. Here and in `restarts` the faulty signer can cast its planned vote again before it is tempted, so that only its seals conflict.
  In [`lost-votes.toml`](../lab/plant/scenarios/lost-votes.toml) it cannot.

## Wrong guesses, and what it found

- We expected only to confirm the checker. But a signer that was asked for a vote and never signed it still passed, even once released
  votes were owed. That became the clause `votes_when_asked`.
- The launcher waited an hour to read a node whose clock was an hour behind for one second. It now waits only until the fault is over.
- We took `harvest` to try merges of the wrong shape. It sends them, but their votes are seen before they are checked, so the planted bug
  passed. `trickle` now sends one with hoarded votes, and even that shows only when it runs alone.
- Wrong answer 1 needs a feed that is silent at first, and the development feed never is. Its bug has one more edit for that, and
  breaks `barred` and `one_batcher`; the scripted signer votes for the same head again, so no run here shows the double vote itself.

## What the new variants do to the grid

They are on by default. The seeds of `sim --random` keep to `plain`, so that a saved seed is still the same workload. Misses, simulated:

| scenario | `plain` | all variants |
| --- | --- | --- |
| the 618 seeds below 1,000 that have an attack | 1 seed misses | none |
| `box-128-attacks`, seeds 1, 2, 3 | 0, 0, 0 | 0, 0, 0 |
| `box-128-siege`, seeds 1, 2, 3 | 0, 1, 0 | 0, 0, 1 |
| `larchmont-attacks`, a fifth of the nodes censoring, for each slot | 3,037; 1,202 | `subtle` alone: 1,487; 1,180; 1,645 |

The first and last rows are from just before the simulator charged for the core's own work. The last is
`sealcast sim scenarios/larchmont-attacks.toml --slots 3 --set warmup_slots=1 --set "attack=[{kind='censor',variant='subtle',for=3,nodes={set='hostile'}}]"`;
the plain run was stopped after two slots.

**Open: promise 3 is broken at full size by the subtle censor**, as it is by the plain one. Its sum is the fuller of the two, so holding
back thin sums cannot help against it. The grid was not tuned for this. No variant broke any other promise.

## Not done

- The API's forgeries and the requests to running signers are made on real processes only. Surround votes need one slot an epoch,
  or a run of several epochs.
- No bug is planted in the links or the external feed, which these runs do not exercise enough.
- These clauses have no planted bug of their own, only the checker's made-up records: `check_quota`, `forward_bound`, `answer_bound` and
  `finer_cut_stays`. `traces_back`, `served_is_accepted` and `complete` break only beside others.
