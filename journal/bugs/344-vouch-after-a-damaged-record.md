# 344. After a damaged record, the guide's own steps led to surround votes

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** Keys had come with another client's history. One sector of the record went bad, and the start set it aside. The operator imported that history again, as the guide says. The chain was on a fork that had justified less,
so the log asked for a vouch, which was accepted. Each key's next votes **surrounded** its earlier ones (measured).
So they did with no import, after one flipped bit in the last write of a signer that was killed. The record went back one write, and only the log said so.

**Cause.** A vouch is refused for keys of which the record holds no vote. An import of any age counted as one, although the signer knew that it had lost later votes.

**Fix.** A start that goes back a write leaves the file `last-write-lost`. While that or a damaged record is in the folder, no key can be vouched for, neither to a running signer nor in an export. The refusal names the file.

Our own test then found that a bit flipped in the file's header made the database go back without even a log line. So a start checks the header's checksums itself.

**Tests.** `an_old_history_in_the_place_of_a_damaged_record_cannot_be_vouched_for` and `a_record_that_has_lost_its_last_write_cannot_be_vouched_for_in_any_later_life`. In both of the tester's cases the vouch is now refused, and nothing is surrounded (measured).

**Cost.** An operator who has such a file from long ago must move it away before a vouch. A crash in the middle of a write can leave one too, though nothing was released then.

**Not covered.** An old history that is imported onto an empty disk looks like a current one that has come with its keys. There the vouch is the operator's word alone, as the guide says.

**Attacked.** By a tester who did not write the fix, on real processes beside made-up beacon nodes (measured). Both first cases are now refused. Of about 1,700 damaged copies of a killed and a stopped signer's record (header bits, zeroed sectors, cuts), `export-history --vouch` refused or gave the true sources for all but two, each with two wrong bits in the header's byte 9. That, and a start that could not create the note, still led to surround votes. See bug [312](312-going-back-without-a-note.md).
