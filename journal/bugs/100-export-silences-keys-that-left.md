# 100. An export silenced keys that had left long before

**Found by** a tester of the operator's tools.

**How it showed.** 60 of a signer's 64 keys moved to another by `DELETE` and `POST`. Later the first was stopped and exported, and the last 4 were posted with that
file. Of the 60, 7 voted in that epoch. On a chain that was not justifying none voted again, and a vouch did not help (measured).

**Cause.** An export raises every key that the record has heard of to the present, and an import applied all of it.

**Fix.** The export covers as much as before. For a key with no keystore in the folder, it marks what goes beyond the record with a signing root of its own, and
lists the recorded part beside it. `POST` passes over the marked part for a key that is signing there already and is not in the request. That key's own horizon
covers all that it can have signed before it came. What was recorded still binds it, and so does everything if the exporter had its keystore.

**Test.** `what_an_export_presumes_of_a_key_that_had_left_binds_it_unless_it_signs_here`. In the tester's two scripts all 60 now vote (measured).

**Cost.** Such a key has up to two votes and two blocks in the file, the first with a `signing_root`. It is still plain EIP-3076.

**Not taken.** To give those keys as recorded, or to note their departure: an old disk cannot prove that a key did not come back, and another client would trust the
file. For the same reason other clients, and `keys import-history`, which cannot know what is signing, apply it all. The export says so when it holds such keys.

**Attacked.** Not yet by anybody but its author.
