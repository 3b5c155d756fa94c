# 100. An export silenced keys that had left long before

**Open, with [no safe fix](no-fix.md#an-export-that-covers-keys-which-have-left).** Our fix risked slashing, and we undid it.

**Found by** a tester of the operator's tools.

**How it showed.** 60 of a signer's 64 keys moved to another by `DELETE` and `POST`. Later the first was stopped and exported, and the last 4 were posted with that
file. Of the 60, 7 voted in that epoch. On a chain that was not justifying none voted again, and a vouch did not help (measured).

**Cause.** An export raises every key that the record has heard of to the present, and an import applies all of it.

**What failed.** The export marked what it only presumed of keys with no keystore, and `POST` passed over that part for keys that were signing there already. Another tester, who attacked
that fix, got a **surrounding vote** from it in two ways, each in 2 of 2 runs (measured):
- The first signer's disk was old, and its keystores had been moved. The second kept only the stale vote of the file, and a vouch then lifted its horizon. It signed 6 to 16 round 9 to 10.
- The keys went back to the first signer for a while, which then came back on a snapshot of before. With no vouch, the second signed 6 to 14 round 10 to 11.

The first could be closed, and the second cannot. The old bug costs only votes, so an import applies the whole file again. Both of the tester's stories now hold.

**What stays.** The export warns when it covers keys that it has no keystore of. The operator, who can know that they never came back, may take their entries out.

**Tests.** `known_issue_100_an_export_costs_no_vote_of_a_key_that_left_long_before` is expected to fail. The two stories are
`a_vouch_after_an_import_surrounds_no_vote_that_the_exporters_disk_has_lost` and `an_import_binds_a_key_that_signs_here_although_the_exporter_had_no_keystore_of_it`, which both failed with the fix.

Another tester ran both stories on the code with the fix undone, and got no surrounding vote (measured).
