# What is still missed, weak or unmeasured

The promises that are known to break are the [known issues](../docs/known-issues.md), and what cannot be mended is in the [limits](../docs/limits.md). This page has the rest.

## Missed

- **Delivery on 125 real machines.** [All four judged runs of the new core missed](new-core-on-real-machines.md#the-answer), mostly on stalled machines, and slots of 2 s collapsed. The mends that followed have only been simulated.
- **The goals for cost and speed.** `box-160-day` [does not pass](../docs/performance.md#real-processes), takes 441 frames where 300 were the goal, and nearly as much CPU as at `622ec361` where 0.55 of that was. No slot of `box-96-rounds` settles within the goal of 400 ms (all measured).
- **Overload is gentle only from its second slot.** In the first, a tenth of a core [raises frames](figures-before-the-new-core.md#too-little-cpu) by two thirds, where a quarter was the goal.
- **The core [has not shrunk](scheduler.md#what-is-not-done).**
- **The simulator** predicts frames and bytes, but [not misses](full-size.md#the-simulator-against-them).
- **Leads that nobody traced,** all from single random runs beside made-up beacon nodes: lost client votes, mostly under `--no-hand-over`; missing quorums; and one `is_live: false` for an outside vote that a reorg had just orphaned. With 1,200 singles at a member, an idle key gets a 503 in half of the slots.
- **Fixes that nobody has attacked:** the last forms of 907, 921, 923, 924, 929, 940, 946 and 970, and all of 930, 931, 972 and 944's proof by bits. That proof has not been fuzzed either.

## Weak

In the node:

- `cargo bench -p sealcast-operator --bench restart` [fails](bugs/774-slow-to-be-ready.md): with nearly all peers down, a node took up to 2.4 s to be ready, where 2 s is the aim.
- Builders offer detours to nodes of `a812170d`, which drop them.
- A secret that equals a name or a number in a relayed reply's `data` [passes](bugs/574-key-in-a-success.md) there, and a short one gets only a warning. Under Gloas a beacon node is called slow only after a quarter of a slot.
- With a third of the roster behind NAT, guests may witness no slot.
- Release 0.1.0 signs with retired development keys. Those wait for `import-history` if a data folder that was moved is then lost.
- `export-history` refuses a torn copy of a record.
- Homes by index count exited validators, so on a real chain the rows would be uneven.

In the checks:

- The laboratory's attackers [overlook followers whose requests stand](censors.md#the-laboratorys-censor-has-become-weaker), unless a scenario sets [`knows_followers`](bugs/1381-censors-who-know-their-followers.md). So in the older scenarios they are weaker against this core than against `622ec361`.
- `outlives_restart` is not tried in simulations, or after a script's kill. The simulator charges nothing for hellos.
- `late_delivered` owes a second value that an attacker's key signs in a second signer on an honest node, though that validator is dishonest.
- Random seed 156, the day under `withhold`, the tidy day under attack, the cut-off tenth of 2,500 nodes and the long tests of overload pass with little to spare, so any change to the core may flip them.
- The checker takes the ceiling of frames, bytes and signatures from the core that it judges.
- A real node's syncs are on record only if a disk fault is planned for it, so `durable` judges the others only by what they reproduce after a restart.
- The excuse for overlaps is wide: one doubled key beyond a cut cost two nodes 107 votes ([audit](audit.md), finding 3).
- `settle_ms` leaves out a vote that its signer refuses because it has signed another, which its definition does not name ([two-more-verdicts](two-more-verdicts.md)).
- No test of real nodes needs an orderly stop's wait for the built-in signer's late votes ([bug 94](bugs/94-orderly-stop-drops-votes.md)).
- The audit's made-up reboot leaves `signed-in-boot` as it is, so `the_whole_roster_waits_for_nobody` still demands the rule from before [bug 1234](bugs/1234-a-restored-lone-signer-believed-its-clock.md).
- The audit hears the pushes of only two mergers, and its peers were ported by a model that had read the node ([one-core](one-core.md)).
- The audit once saw six checks of repeated messages, which must cost none. The cause was never found ([audit](audit.md), finding 13).

## Unmeasured

- **On real machines at full size:** delivery under attack, a fifth of a core, slots under 2 s, a million validators, and machines of one core.
- **Detours through a builder** on over 24 real nodes.
- **`larchmont-open`** has been [simulated](open-network.md#full-size) only for one slot, and only with stated homes.
- **The attacks `outbid`, `wave` and `turns`** [won on an older core](attacking-the-core.md), and have no figures for this one.
- **Other clients:** Gloas with a real client, any beacon node but Lodestar, and Prysm, Teku and Nimbus. In [the last runs](other-clients.md), `real_chain.py` passed through its failovers with unchanged Lodestar, three times of three. `real_restarts.py` has [passed whole](bugs/755-real-restarts-overloaded-its-client.md) once, with slots of 8 s. With its own 3 s it failed on three busy cores.
- **Promises** that the latest check did not play are marked in [the audit's list](../audit/checklist.md). It [does not play](promise-checks.md#what-the-audit-does-not-play) the faults behind bugs 76 to 79 and most from 300 on.
- **The dashboard** was never loaded into Grafana, nor the container image built. The older fuzz targets ran for a minute or two, and [the newer](fuzzing-the-new-decoders.md) for ten.

## The changes most likely to shorten the slot

1. **Send a first total before one-third slot,** so that most keys are summed while nodes are idle, and a partition strands only the last votes. It costs a wave.
2. **Send fewer frames beside the three hops,** which are only 135 of the 515.
3. **Prepare less.** That is 94 of a real node's 317 ms of CPU in a tidy slot ([measured](full-size.md#the-answers)).
