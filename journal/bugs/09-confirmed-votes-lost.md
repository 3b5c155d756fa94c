# 9. A vote that got a 200 was lost when its node restarted

**How it showed.** A node confirmed a vote, was killed, and started again at once on its own disk. In 14 of 22 such cases the vote was in no node's final
aggregate. A stock client never sends a vote again.

**Cause.** The 200 left as soon as the vote was counted in memory. Its only copy could still be waiting for a wave of late votes, or for a cut to heal.

**Fix.** Before the reply, what the API has counted is appended to a file for its slot in `data_dir/recent`. At a start the node submits the running slot's votes
again, as soon as it has that slot's committees and value, and they are verified like any client's. It is not ready before that, unless the disk or the chain
keeps it waiting. Each line has a checksum, so a torn one spoils no other. Repeats are not written, a file ends at 32 MiB, and three files are kept.

At first the append was not synced, and a reply waited for it 250 ms at most, so that no vote would wait for a disk that may be failing. That was half a fix: see "Mended again".

**Tests.** `a_vote_that_was_confirmed_outlives_a_kill` and `votes_count_though_nothing_can_be_written` run a real node. The tests of `recent` cover batches, torn
lines, the bounds and a disk that hangs.

**Cost.** One open and one write for each request, which delays its reply and not its votes. A node with no keys now has a `data_dir` too.

**Attacked.** A second reader found two new faults. Nodes without keys may share a `data_dir`, as they do by default in one working folder, and they wrote over each
other's votes. Each identity now has a folder of its own (`two_nodes_on_one_folder_do_not_write_over_each_other`). And a hung
disk held every reply for 250 ms, so a client that sends one vote after another got four through in a second. Once a write has hung for 500 ms, replies no longer wait
(`no_reply_waits_for_a_disk_that_has_hung_for_long`). At a first start the new folders are synced, and a vote that came while a slow disk was at that was confirmed
unwritten. The two tests that kill a node could fail by that, and now wait for its first file.

**Mended again.** A third reader found no new fault, but three cases were left: a kill beside a slow disk, a power cut, and builders with no identity on one `data_dir`.
- A 200 now means that the vote is synced, or that a roster peer has acknowledged it, whichever comes first. Only the reply waits: the vote is counted and sent on at once. Syncs have a thread of their own, and one serves all who wait.
  After a failed sync the lines are written again, since the system may have dropped them. If neither disk nor peer takes a vote, the item fails with `not_saved`, so that a client can turn to another node.
  That is at once on a roster of one whose disk fails, at the slot's end if there are peers, and after 10 s beside a disk that hangs.
- A builder with no identity locks the first free folder of `builder`, `builder-1` and so on, and at its start reads them all, since it cannot know which was its own.

The two tests that were expected to fail now pass: `a_vote_that_is_confirmed_beside_a_slow_disk_outlives_a_kill` and `two_builders_with_no_identity_do_not_write_over_each_other`. `a_vote_that_is_confirmed_outlives_a_power_cut`
has a disk that keeps only what was synced. We also ran a lone node on ext4 in a loop device, and copied that device straight after each 200: 0 of 10 votes came back before, and 10 of 10 now (measured).
`votes_count_though_nothing_can_be_written` used to require a 200 of a lone node with no disk, which is this bug. It now requires `not_saved`, and still that the vote counts. The two tests of a hung disk now have a peer that has the vote.

**What that costs.** On a roster of one, a reply took 7.9 ms where it took 2.5 (medians of 300, measured on a busy machine, and a test build against a release build). With peers it waits for the sync or a round trip, whichever is shorter.
Beside a failed disk, a late vote's reply waits for its wave. A node that has neither a disk nor a peer gives errors, for votes that it counts and serves. A vote that only a peer has is as safe as that peer: one that lies, or loses its power at the same moment, loses it.

**Attacked under load.** A tester who wrote none of it made a node's folder unwritable, and killed the node straight after the 200. Every other node had the votes in 14 of 14 cases. Under load, confirmed votes outlived their node in 37 of 37 (measured).
