# 342. One flipped bit in a saved change gave wrong answers for good

**Found by** a tester of the operator's tools, on real processes. It is the kind of [bug 6](06-flipped-bit.md).

**How it showed.** On an external chain, one bit of a stopped node's saved change was flipped, so that another validator exited. The node then answered wrongly who was active and had duties, and its votes reached nobody.
It showed no gap, and refused the true change as "given otherwise before", over every restart (measured).

**Cause.** The feed's files had no checksum, so any damage that left them JSON was believed.

**Fix.** Each file begins with the SHA-256 of the rest. One that does not match is a gap, which the chain fills as it does any.

**Tests.** `a_file_with_any_bit_flipped_is_a_gap_that_the_chain_can_fill`, and `the_files_of_a_release_that_wrote_no_hash_are_read`. In the tester's case the node now shows the gap, and refuses the duties that it does not know (measured).

**Cost.** A new format. Files that an older release wrote are still read, and stay unprotected; delete the folder `chain` and have the chain send them again to change that. An older release takes the new files for gaps.

**Attacked.** By a tester who did not write the fix, on real processes beside made-up beacon nodes (measured). A flipped bit in the first of two saved changes gave a gap and a 503 for duties. Sending both again mended it, also over a kill. The reading of older files was only read.
