# 1235. The note of the last vote could be old, hidden, or about another signer's key

**Who found it.** The first three were known issues, left by bugs [833](833-only-the-record-knew-the-last-vote.md) and [1151](1151-moved-keystores-lost-their-note.md). A model that tested the signer found the last, by reading.

| how it showed | fix |
| --- | --- |
| After a power cut the note could be half a minute old | It is synced at once, on its own thread. No vote waits for that |
| Keystores that moved without the one key that it names, or whose path others then used, found none | Each path's own folder also lists all keys that have signed there, in 8 bytes each |
| A later note of other keystores at the same path hid ours, and so that the record was lost | Notes of different keys all count |
| With a shared record it could name a key that only the partner has | It names one of this signer's |

**Tests.** The second, the third and the last in `tests/proofs.rs`. No test cuts the power under a note.

**Cost.** Up to six small syncs in each slot, off the votes' path. A start reads the lists of the machine's other paths.

**What is left.** A power cut between a vote and its note's sync loses that one note.
