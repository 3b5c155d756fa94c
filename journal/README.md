# Journal

Why Sealcast is as it is: one page for each decision, with the options tried, their numbers, and our wrong guesses.
Figures are marked measured, simulated, calculated or published. A page describes the code as it was when its figures were
taken; [docs/](../docs) describes it as it is. Every tester, reviewer, developer and second reader in these pages was a model.

## The ten decisions that matter most

Read [ARCHITECTURE.md](../ARCHITECTURE.md) first, for the words, and then these in order. Older pages speak of the *first grid*, an earlier
core that pushed sums over TCP ([one-core](one-core.md)), and call a total a *root*.

1. **Do not gossip sums.** Nodes that add up what they hear soon hold sums that all overlap, and stall at about 40% of the votes on 128 nodes (simulated). So who adds what is fixed in advance. [naive-merging](naive-merging.md)
2. **Give every sum a shape that is sure to merge.** Each validator has a home row, rows' sums cannot overlap, and members are numbered so that a sum's list of signers takes a few bytes. [grid](grid.md)
3. **Let operators batch at the source,** under seals that are signed a slot ahead. This page measures what batches, early seals, two mergers and rows of 64 each cost and buy. [trade-offs](trade-offs.md)
4. **Verify before forwarding, but in bulk.** Checked one by one, a slot's signatures would cost more CPU than a node has. [joint-checking](joint-checking.md), then [node-cpu](node-cpu.md)
5. **Send UDP datagrams under keys that follow from the roster,** with no handshake. Any node reaches any other at once, so repair need not find a way over open links. [transport](transport.md)
6. **Repair with one request, "here is what I hold", put to one merger at a time.** Taking sums from many peers makes the very overlaps that repair must undo. [repair-at-scale](repair-at-scale.md), then [core-rules](core-rules.md) and [owed-first](owed-first.md)
7. **Record a slot's votes for all keys in one write,** and sign once with the sum of their secrets. Then 20,000 keys vote about as fast as 640 (measured). [signing-record](signing-record.md)
8. **Never trust the disk after a restart.** A signer cannot tell an old disk from a current one, so it signs nothing new for any slot that it could have signed before. [restart-horizon](restart-horizon.md)
9. **Run the shipped code in a simulator,** and charge it for its work. That is where 2,500 nodes are tuned and most faults are found; real runs say how far it can be trusted. [simulator](simulator.md), then [real-machines](real-machines.md)
10. **Judge every run from outside,** with code that shares nothing with the node, and plant bugs to show that the judge can fail a run. [checking-from-outside](checking-from-outside.md), then [planted-bugs](planted-bugs.md)

What these have not solved is in [open](open.md). Each bug that was found in the last review has a page in [bugs](bugs/README.md).

## All pages

### The protocol

| page | the question |
| --- | --- |
| [naive-merging](naive-merging.md) | Does adding up what you hear, and gossiping the sum, really stall? |
| [v1](v1.md) | What did the first version, flat gossip, achieve? |
| [flat-repair](flat-repair.md) | How does flat gossip find the votes that gossipsub did not bring? |
| [grid](grid.md) | What travels in the grid, and in what shape? |
| [trade-offs](trade-offs.md) | What do early seals, batches, mergers, rows and homes each cost and buy? |
| [pacing](pacing.md) | When should a merger send, when nobody knows which vote is the last? |
| [fair-rival](fair-rival.md) | How much does the first grid gain from waves on a clock, and from no repair while it is behind? |
| [repair](repair.md) | How is the delivery promise kept when things fail? |
| [repair-at-scale](repair-at-scale.md) | Why did that repair swamp 2,500 nodes, and what replaced it? |
| [one-core](one-core.md) | What left with the first grid, and what became of each of its tests? |
| [core-rules](core-rules.md) | Why are the waves and the repair as they are now? |
| [owed-first](owed-first.md) | Why did a real day miss, and how are censors remembered? |
| [lag](lag.md) | Why did a network that was short of CPU collapse, and what ends that? |
| [takeover](takeover.md) | Who sums a committee whose whole column is lost? |
| [scheduler](scheduler.md) | Why did repair feed on itself after a fault, and how does a network under load notice a split? |
| [waves](waves.md) | Where do a healthy slot's frames go, and which could be spared? |
| [orphans-and-censors](orphans-and-censors.md) | Why did a full network miss in a split, and a censor do more harm in its second slot? |
| [stalled-nodes](stalled-nodes.md) | Why did one slow source make every node miss, and a few forgers double all frames? |
| [late-blocks](late-blocks.md) | Why did a late block cost a fifth of the votes, and what ends that? |
| [attacking-the-core](attacking-the-core.md) | What can a fifth of the nodes do to the core? |
| [three-hops](three-hops.md) | How do owed and late votes share one kind of wave, and what repairs a lost frame without a timeout? |
| [full-size-simulated](full-size-simulated.md) | Which of its goals does the new core meet at 2,500 simulated nodes, and why does it miss the others? |
| [stragglers](stragglers.md) | Why did homes by index, and a burst at 40% of the slot, cost a full network twice the frames? |
| [plan-for-faults](plan-for-faults.md) | How is a split or a mass crash mended without guessing who is left? |
| [smallest-batch](smallest-batch.md) | From what size on is a batch worth its seals? |
| [censors](censors.md) | Why did a censoring fifth make a third of all deadlines miss at full size, and what does the guard against it cost? |
| [overlapping-batches](overlapping-batches.md) | Can the misses of attackers' own validators under overlapping batches be ended? |
| [open-network](open-network.md) | How is a lost column replaced in time among 10,000 nodes, and whom do thousands of members follow? |
| [stated-homes](stated-homes.md) | What do operators gain by stating a home, and what stops them from crowding a row? |

### Transport and joining

| page | the question |
| --- | --- |
| [tcp-links](tcp-links.md) | TCP or QUIC streams, what does a frame cost, and who gets a connection? |
| [transport](transport.md) | How does any node reach any other at once, for a third of the CPU? |
| [strangers](strangers.md) | How did 32 strangers silence a node, and what do any number get now? |
| [hosts-and-lines](hosts-and-lines.md) | How do votes get past a small MTU, a second address, a broken IP family, dead neighbours and a policer? |
| [members](members.md) | How does a node that is on no list prove that it runs a validator, and what does that earn it? |
| [boot](boot.md) | How does a newcomer get the network's files from a node that it cannot trust? |
| [drawn mergers](drawn-mergers.md) | Who merges when the roster outgrows the grid, and how does a node list itself? |
| [roster-edits](roster-edits.md) | How is a roster edited without handing validators to the wrong node, and while the network runs? |
| [upgrades](upgrades.md) | How do nodes move to a new wire one at a time, and what does one that is left behind do? |

### Signing and keys

| page | the question |
| --- | --- |
| [signing-record](signing-record.md) | How do 20,000 keys sign durably in one sync, and what must a restart bar? |
| [restart-horizon](restart-horizon.md) | How was a signer made to vote twice, and what bars that whatever its clock said? |
| [chain-time](chain-time.md) | What can a signer know of the true time, from each source and over each hop? |
| [peers-time](peers-time.md) | What stops a restored machine whose clock and chain are behind alike, and what is left? |
| [begun-record](begun-record.md) | How can a signer that missed genesis vote on a chain that waits for it? |
| [beside-a-beacon-node](beside-a-beacon-node.md) | How did a late block, a spare beacon node and an export each lead to a slashable vote, and what is a vouch? |
| [restart-or-reshuffle](restart-or-reshuffle.md) | How does a reorg that moves duties cost no vote, and why must a restart cost some? |
| [shared-keys](shared-keys.md) | How do two signers that hold some of the same keys stop sending batches that overlap? |
| [shared-record](shared-record.md) | How do signers share a record in etcd with no leader, lease or clock, and why not in PostgreSQL? |
| [store-pages](store-pages.md) | How does the shared record stay small with any number of keys, and beside the last release? |
| [random-operator](random-operator.md) | Does a shared record hold when faults and an operator's commands come in any order? |
| [leavings](leavings.md) | How does a key that has left a shared record stay away, at every signer and through a restore? |
| [keys](keys.md) | How do keys come and go while a signer runs, and how does it start in a second? |
| [history-with-the-keys](history-with-the-keys.md) | Where must imported history and word of an export live, so that losing a data folder loses neither? |
| [users-files](users-files.md) | How are keystores found and text read, as other clients and Windows leave them? |
| [blocks](blocks.md) | How does an operator send sealed batches and still propose blocks? |

### Chains and clients

| page | the question |
| --- | --- |
| [chain-feed](chain-feed.md) | How does a real chain keep all nodes in agreement? |
| [growing-registry](growing-registry.md) | Why did a validator that joined cost 17 kB, and a check at every start? |
| [stake](stake.md) | Where is stake counted, and what must a root commit to so that no quorum can be faked? |
| [own-values](own-values.md) | How does a chain vote on its own 32 bytes, and why does it then outlive a mass restart? |
| [beacon-node](beacon-node.md) | How does a node follow a real beacon chain, and where were votes lost on the way to its blocks? |
| [beside-a-chain](beside-a-chain.md) | How is no vote lost when few of a chain's validators are on Sealcast, and what makes a node green? |
| [left-over-votes](left-over-votes.md) | How does a vote reach a beacon chain if no aggregator publishes it, and under whose committees? |
| [replacing-epochs](replacing-epochs.md) | How does a chain correct an epoch that a node was told wrongly? |
| [mainnet](mainnet.md) | What does a chain of a million active validators cost to follow, and what does Gloas change? |
| [other-clients](other-clients.md) | What must the signer guard under Gloas, and what do other clients and beacon nodes need? |

### What a node answers

| page | the question |
| --- | --- |
| [http-api](http-api.md) | How are readers kept from slowing the network thread? |
| [api-answers](api-answers.md) | What may the API claim, who waits behind whom, and who learns a builder's address? |
| [own-votes](own-votes.md) | How does a node know that its own votes got out, and how often is it wrong? |
| [asking-who-voted](asking-who-voted.md) | How can a node say that a key has not voted, without inferring that from silence? |
| [polling-the-roster](polling-the-roster.md) | How does a node know that two thirds of the roster are in reach? |
| [across-a-restart](across-a-restart.md) | How does what a node confirmed or served outlive it, whose seats does a sum go by, and what can still be lost? |
| [clock-leap](clock-leap.md) | What does a node lose when its clock leaps ahead and comes back? |
| [limits-read-again](limits-read-again.md) | Which arguments for the manual's limits stood, when a second reader tried to break them? |
| [wrong-answers-verdict](wrong-answers-verdict.md) | Did the last fixes of wrong answers hold when somebody else attacked them? |

### CPU and memory

| page | the question |
| --- | --- |
| [joint-checking](joint-checking.md) | How does a fraction of a core check a thousand signatures and sum 400,000 keys in every slot? |
| [node-cpu](node-cpu.md) | Where does a real node's CPU go, and what made checking twice as fast? |
| [preparing-a-slot](preparing-a-slot.md) | Must every node add 400,000 keys in every slot, and how cheap can that be without AVX-512? |
| [keys-by-operator](keys-by-operator.md) | What can a node save between one-third slot and the deadline, and why is each shortcut sound? |
| [cheaper-parts](cheaper-parts.md) | Can cheaper preparation, checks, signing and wakeups halve a node's CPU? |
| [node-memory](node-memory.md) | Why did a node take 168 MB when 35 were in use? |
| [near-the-floor](near-the-floor.md) | What was still to be had outside the core, and how fast are the interfaces? |
| [calendar-and-checks](calendar-and-checks.md) | What did each change to the calendar and the checks gain, and why is half out of reach? |
| [threads-and-idle](threads-and-idle.md) | What do the node's other threads, an idle node and a restart cost, and what does a guided build gain? |

### Measurements

| page | the question |
| --- | --- |
| [yardsticks](yardsticks.md) | How do flat gossip, Ethereum's subnets and the grid compare? |
| [handel](handel.md) | Where do two real implementations of Handel beat Sealcast, and where do they lose? |
| [quiet-box](quiet-box.md) | Do 128 real processes on a quiet machine meet their targets, and how much better than v1 are we? |
| [final-timings](final-timings.md) | How does the final code compare with earlier versions and with subnets, run by run on one machine? |
| [scaling](scaling.md) | How far do the network and a shorter slot go? |
| [real-machines](real-machines.md) | What happened when the whole network ran on 1,000 real cores? |
| [figures-of-0.1.0](figures-of-0.1.0.md) | What did earlier versions cost, and where did they miss? |
| [figures-before-the-new-core](figures-before-the-new-core.md) | What did the core before the present one cost, in all scenarios and on the scorecard? |
| [eight-hundred](eight-hundred.md) | Has the collapse ended on real links, and did the simulator say so? |
| [full-size](full-size.md) | Do 2,500 real nodes keep the promises on 1,000 cores, and why had the simulator too few frames? |
| [full-size-again](full-size-again.md) | Are the causes of that run's misses gone on real machines? |
| [where-the-time-goes](where-the-time-goes.md) | At full size, how much of a slot is distance, work and waiting, and why are the last nodes last? |
| [new-core-on-real-machines](new-core-on-real-machines.md) | Does the new core keep the promises on 125 machines, and on what do real nodes spend more than simulated ones? |
| [thousand-machines](thousand-machines.md) | Does the final core keep the promises on the most machines that we could get, when whole machines fail? |
| [new-core-on-one-machine](new-core-on-one-machine.md) | Against `622ec361` on real processes, what met its goal, and what did not? |

### The simulator

| page | the question |
| --- | --- |
| [simulator](simulator.md) | How far can the simulator be trusted? |
| [simulator-rework](simulator-rework.md) | How does it run the shipped signer and charge the core, and why do the saved seeds pass? |
| [simulator-memory](simulator-memory.md) | What made a full-size slot take 40 GB? |
| [simulator-speed](simulator-speed.md) | Why can the simulator not be made four times as fast from outside the core? |
| [true-prices](true-prices.md) | Which prices predict real machines, and how well? |
| [scorecard](scorecard.md) | How is a change to the core judged by all cases at once, and short of CPU? |
| [mending-the-laboratory](mending-the-laboratory.md) | What did the simulator leave out, how are waits counted, and what is the baseline for a new core? |
| [shortest-slot](shortest-slot.md) | How is the shortest slot found, when runs are dear and passing is not monotone? |
| [moving-saved-seeds](moving-saved-seeds.md) | Why does a small change to the core fail saved seeds, and what did we do about it? |
| [scorecard-after-small-fixes](scorecard-after-small-fixes.md) | Did the fixes 1310 to 1321 make any row worse? |

### Checking the promises

| page | the question |
| --- | --- |
| [checking-from-outside](checking-from-outside.md) | How are the promises judged, and were changes to the tests as strict as before? |
| [not-the-nodes-word](not-the-nodes-word.md) | How could a node that lost votes pass, and what is its own account now held against? |
| [real-process-lab](real-process-lab.md) | How are a wide-area network and its faults made without root? |
| [exact-summaries](exact-summaries.md) | How is a run that goes badly judged exactly from what hosts can hand in? |
| [planted-bugs](planted-bugs.md) | Would a run fail if the node were wrong, and what did the attackers never try? |
| [audit](audit.md) | What did an audit find that had not read the code? |
| [audit-last](audit-last.md) | What still failed after the last fixes, and were the changed tests as strict? |
| [record-of-a812170d](record-of-a812170d.md) | Which promises held in a record of clients' requests under loss, one-way cuts and stalls? |
| [record-after-the-fixes](record-after-the-fixes.md) | Which promises held in such a record once the worst bugs were fixed? |
| [attacking-the-signing-changes](attacking-the-signing-changes.md) | Can the changes since `622ec361` be made to sign something slashable? |
| [checking-the-shared-record](checking-the-shared-record.md) | Do the shared record and a chain's own values hold under 1,000 faults, played by a model that wrote neither? |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What did the fixes since `a812170d` cost? |
| [fuzzing-the-new-decoders](fuzzing-the-new-decoders.md) | Do the decoders that are new since the first release panic? |
| [promise-checks](promise-checks.md) | Which promises held on real processes after each batch of fixes, and how is that check repeated? |
| [changed-tests](changed-tests.md) | Which tests changed while those bugs were mended, and are they as strict? |
| [testing-a1767648](testing-a1767648.md) | What did testers find in that release and in its fixes, and which leads are left? |

### Failures that were traced

| page | the question |
| --- | --- |
| [bugs](bugs/README.md) | How did each bug show, what caused it, and is it fixed? |
| [served-not-accepted](served-not-accepted.md) | Why did a node seem to serve votes that it had never accepted? |
| [three-verdicts](three-verdicts.md) | Was the node, the laboratory or the checker wrong in three runs on many hosts? |
| [two-more-verdicts](two-more-verdicts.md) | Why did a small operator seem not to vote, and a node seem to be read only once? |
| [seeds-traced](seeds-traced.md) | Who was wrong in eight simulated runs that broke other clauses than delivery? |
| [junk-on-real-nodes](junk-on-real-nodes.md) | Why did real nodes miss under forgeries with junk, when simulated ones did not? |
| [hardening](hardening.md) | Which tests failed by chance, and what did floods and fuzzing find? |
| [chance-failures](chance-failures.md) | Which tests failed now and then after those mends, and why? |
| [the-same-mistake-beside-beacon-nodes](the-same-mistake-beside-beacon-nodes.md) | Where else did the first findings beside beacon nodes point, and what became of each place? |

### The repository

| page | the question |
| --- | --- |
| [layout](layout.md) | How are the product and its laboratory kept apart, and what did that cost? |
| [core-parts](core-parts.md) | How was the core cut into parts that own their state, with the same runs, and what is left to cut? |
| [deletions](deletions.md) | Which old special cases of the core still act, what do they gain, and why did none go? |
| [plumbing](plumbing.md) | Which repeated or hand-made plumbing was merged, and which libraries were turned down? |
| [packages](packages.md) | How is the program installed under one name, and what made the README's commands quick? |
| [first-run](first-run.md) | What should `sealcast devnet` show to somebody who has just cloned the repository? |
| [test-times](test-times.md) | How long do the tests and CI take, and what was done about it? |
| [saved-counts](saved-counts.md) | How much may a known bug lose in a test, and how is that kept up to date? |
| [reading](reading.md) | Which folders has somebody read whole, and what did they leave? |
| [callers-memory](callers-memory.md) | How is what callers can make a node hold bounded, with no 503 for those who read? |
| [open](open.md) | What is still missed, weak or unmeasured, and what next? |
