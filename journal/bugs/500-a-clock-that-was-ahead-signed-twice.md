# 500. A machine whose clock was ahead signed twice once the clock was right

**Who found it.** A model that tested the signer, on real processes. Another found the smaller gaps by reading.

**How it showed.** One machine of three ran 12 s fast, and signed for slots that had not come. With the right time and an old or empty disk it then gave second votes, blocks and seals.
Keys that left it by `DELETE` and `POST` sealed twice with no disk lost (all measured).

**Cause.** Every floor assumes that no earlier life signed past the true time. But the ceiling went by clock and feed alone, which on one machine are one clock. Peers could only raise a floor.

**Fix.** `Horizon::time` gives the earliest and the latest that the time can be. The ceiling, the floors, exports and [the watch](501-the-watch-went-by-the-clock-alone.md) all go by it.

- The earliest is within 250 ms of what over half of the peers' answers allow. A node asks again while its clock is ahead of them.
- The feed's ceiling is that of its last report. It had been the highest ever.
- Half of the peers must answer before keystores sign. One had been enough, so two machines that were restored together confirmed each other.
- Neither a lone node's own clock nor a few peers overwrite the note `known-time`.
- For the floor, every answer is dated as of its question. Where peers are over 500 ms ahead of our clock, they get its margin of 500 ms.
- Imported history bars seals up to the slot after its last epoch.

**Tests.** `no_clock_and_feed_that_are_behind_or_ahead_end_in_a_conflict_while_the_peers_are_right` draws lives at random. `restored.rs` runs both kinds of signer.
The others are at the ends of `late_reports.rs` and `time_poll.rs`.

**Cost.** A majority of answers that is behind now silences a signer, as one that is ahead always could. For keystores that can be one peer, unless the node was told a time earlier in this boot that its clock bears out.
After a reboot on the small side of a split, keystores need `keys confirm-time`. A healthy node sends no more datagrams.

**Still open.** With no peer, nothing shows that clock and feed are wrong alike. `known_issue_500_a_signer_with_no_peer_whose_clock_and_feed_were_ahead_votes_once` shows it.
No rule can mend that. Take a lone signer on an empty disk in slot 11, with a right clock. In one past it has never run. In the other an earlier life, five slots fast and just as alone, voted in slot 15.
That life saw exactly what it would have seen in a true slot 15, so it had to vote, and this life sees the same in both pasts. Only something that outlives the disk could tell them apart, and a peer is that.
So is [a note beside the keystores](833-only-the-record-knew-the-last-vote.md), or [in a folder of its own](1041-the-unit-turned-the-note-off.md), unless that is lost or restored too.

**What failed.** At first a built-in signer remembered for good that its node had once been alone. Every node seems so until its transport starts, so keystores that opened quickly could skip the wait. That was by reading, and no test can show it: a node makes its transport before its signer.

**Attacked.** A model that had not written the fix found five new ways to silence a signer, on real processes. All are mended.

| what silenced it | now |
| --- | --- |
| Over half of the roster had no inbound port, and so could never answer | They are asked last, and [one confirmed peer will do](508-whose-word-confirms-the-time.md) |
| An older node's one figure served as the ceiling, and was one slow peer's | Such a node sets no ceiling |
| One slow peer answered and died, and `confirm-time` was not read | The note is read all the time |
| A lone node took an old note for its ceiling | There it is only a floor |
| A dead spare's low ceiling stayed | It lapses while another node gives one |

**What was not taken.** None of these was built.

| option | why not |
| --- | --- |
| In a tie, take the later time | One fast node of three would silence both others after each restart |
| Make a roster of one wait for `confirm-time` | Each reboot of a healthy network would need its operator. It now does so [on an emptied disk](1041-the-unit-turned-the-note-off.md), and [after a reboot](1234-a-restored-lone-signer-believed-its-clock.md) |
| Give peers the margin of 500 ms always | A peer 70 ms fast would bar a slot that is owed. So a gap of up to 250 ms is left if our clock and the peers' have all fallen behind since the last life, ours by 250 to 750 ms. [Since taken](1236-three-gaps-in-the-bar.md) |
