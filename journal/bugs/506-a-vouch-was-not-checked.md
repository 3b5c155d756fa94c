# 506. A vouch left out watched keys, and was taken for a record that the node knew to be old

**Who found it.** A model that tested the operator's tools found the first, on real processes. The second was a known limit, as was an export under a slow clock.

**How it showed.** With `--watch-epochs`, a vouch after a restart was refused as if the disk were empty (measured). A vouch for a restored disk was taken, and allowed a surround vote.

**Cause.** A vouch saw only the keys that were signing, and asked nobody.

**Fix.** It covers watched keys too, from the moment at which they pass. Before it is taken, the nodes are asked about the 8 epochs up to the start and the 8 up to now. It is refused if a key voted after the last vote in its record. At first a block that was signed since the start hid those epochs, which a tester found by reading.
A remote signer also keeps its peers' time in `known-time`, as a node does, and an export covers the later of that and the clock.
If the note is over a minute ahead, the export is refused. At first it was not, and a tester got a peer's clock that was a day fast into the history for good.

**Tests.** `a_vouch_covers_a_key_that_is_still_watched_for`, `a_vouch_is_refused_if_a_node_has_seen_a_vote_that_the_record_lacks` and `an_export_under_a_slow_clock_covers_the_time_that_the_signer_was_told`.

**Cost.** A vouch takes up to 2 s longer, and up to 16 inquiries of the roster.

**What failed.** A node that has restarted has only the names of those who voted through it, so an old record is still vouched for (measured). We had such a name refuse the vouch too.
That refused a true one (measured), since a key is also named when an old vote of its is sent again, or one with a false signature. Nothing overrides a refusal, so it was undone.

**Still open.** A vouch is taken if neither a node nor [the keystores](833-only-the-record-knew-the-last-vote.md) can show a later vote, as the test `known_issue_506_` shows. [Bug 730](730-a-client-hid-a-lost-vote.md) mended the cases in which one could.
Nothing closes it. A current disk, and an old one whose later votes no living node has seen, look the same, and a vouch exists to let the first vote.
An export after a reboot [now needs a word on the time](1234-a-restored-lone-signer-believed-its-clock.md). It still ends too early if a later life had a fast clock, and neither the record nor the keystores have its vote (`known_issue_506_an_export_...`). That disk and clock are also those of a signer whose last life never was.
