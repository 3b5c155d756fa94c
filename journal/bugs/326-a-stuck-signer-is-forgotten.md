# 326. With no operators on the roster, a node whose signer was stuck forgot that it had validators

**Found by** a tester of the operator's tools.

**How it showed.** With `--homes index`, a signer's disk was frozen for 80 slots, and 640 votes were lost. Only 8 missed duties were counted, so every alert would clear, and after 64 slots the node listed no validators.
`doctor` on that disk hung, and printed nothing.

**Cause.** Only the signer's own thread entered its duties in the ledger. And `doctor` gave its test of the disk no time limit.

**Fix.** The ledger keeps the signer's last known validators, and their duties are entered as each slot is prepared. `doctor` fails a disk that has not answered in 10 s, and goes on.

**Tests.** `a_signer_that_is_stuck_misses_duties_though_the_roster_names_no_operators` and `a_disk_that_hangs_is_found`.

**Cost.** Four bytes for each key. On a frozen file system `doctor` prints its findings, but the kernel may not let it end before the thaw.

**Attacked.** A tester read the ledger's locking, and ran the finder's script again: 632 duties counted as missed, all 8 validators were still listed after 80 slots, and `doctor` printed that the disk hangs. Keys that are deleted or watched meanwhile were not tried.
