# 1230. The watch was blind with a shared record

**Who found it.** Two models that tested the signer, on real processes.

**How it showed.** A signer with `--shared-record` and `--watch-epochs` began to sign beside one that was voting: 80 double votes in 10 slots (measured). It took a new store, an added keystore, or an imported mark that was ahead.
And a signer that was cut off from its store for 4 s took its partner's votes for another's, and withheld all keys until a restart.

**Cause.** The keys that a node had seen were turned into the record's numbers, and those with none were dropped. An imported mark counted as a partner's vote. And the copy in memory was believed, however old.

**Fix.** `watched/judging.rs` begins with the names that were seen, and takes away only those that have signed with this very record. If any is left, the signer first proves its copy current, by a conditional write that changes nothing.
The answer is "unknown" if that fails, if the contact with the store is younger than the epoch, or if an import may have replaced a true vote's mark. That begins the watch again, and raises no alarm.

**Elsewhere.** With a local record too, a key that had passed and waited behind an imported mark was no longer watched for. A vouch could be refused for a partner's vote that the copy lacked, and got no answer if the record could not be read. All are mended.

**Tests.** `crates/signer/tests/shared/watch.rs`, which plays each story of the watch with both kinds of record, and counts real votes.

**Cost.** One write for each look that would raise an alarm.
