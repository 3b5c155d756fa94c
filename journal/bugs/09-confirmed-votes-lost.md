# 9. A vote that got a 200 was lost when its node restarted

**How it showed.** A node confirmed a vote, was killed, and started again at once on its own disk. In 14 of 22 such cases the vote was in no node's final
aggregate. A stock client never sends a vote again.

**Cause.** The 200 left as soon as the vote was counted in memory. Its only copy could still be waiting for a wave of late votes, or for a cut to heal.

**Fix.** Before the reply, what the API has counted is appended to a file for its slot in `data_dir/recent`. At a start the node submits the running slot's votes
again, as soon as it has that slot's committees and value, and they are verified like any client's. It is not ready before that, unless the disk or the chain
keeps it waiting. Each line has a checksum, so a torn one spoils no other. Repeats are not written, a file ends at 32 MiB, and three files are kept.

The append is not synced. It survives `kill -9`, and a machine that loses its power is seldom back within the slot. A sync would also have made every vote wait for
a disk that may be failing. For the same reason a thread of its own does the writing, and a reply waits for it 250 ms at most. If the disk is full, gone or hung,
the vote is still counted, forwarded and confirmed, and the log says what a restart would now lose.

**Tests.** `a_vote_that_was_confirmed_outlives_a_kill` and `votes_count_though_nothing_can_be_written` run a real node. The tests of `recent` cover batches, torn
lines, the bounds and a disk that hangs.

**Cost.** One open and one write for each request, which delays its reply and not its votes. A node with no keys now has a `data_dir` too.

**Attacked.** A second reader found two new faults. Nodes without keys may share a `data_dir`, as they do by default in one working folder, and they wrote over each
other's votes. Each identity now has a folder of its own (`two_nodes_on_one_folder_do_not_write_over_each_other`); builders with no identity still share one. And a hung
disk held every reply for 250 ms, so a client that sends one vote after another got four through in a second. Once a write has hung for 500 ms, replies no longer wait
(`no_reply_waits_for_a_disk_that_has_hung_for_long`). At a first start the new folders are synced, and a vote that comes while a slow disk is at that is confirmed
unwritten. The two tests that kill a node could fail by that, and now wait for its first file.

**Still open.** A third reader read both mends and found no new fault. What they leave has two tests, which are expected to fail:
`known_issue_09_two_builders_with_no_identity_do_not_write_over_each_other` and `known_issue_09_a_vote_that_is_confirmed_beside_a_slow_disk_outlives_a_kill`.
A loss of power before the append reaches the disk has no test.
