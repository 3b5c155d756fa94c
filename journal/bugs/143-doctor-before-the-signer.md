# 143. `doctor` passed a node whose signer had not started

**Found by** a tester of the operator's tools, who attacked the fix of [bug 103](103-keystores-hold-up-the-node.md), which caused it.

**How it showed.** While 40 keystores opened, or a password pipe was not written, no key signed. `doctor` exited with 0 and did not mention it (measured).

**Cause.** It read the absence of the metric `signer_keys` as a node with no keys.

**Fix.** `/sealcast/v1/node` has `opening_keystores`, and `doctor` fails while that is true.

**Test.** `the_doctor_fails_a_node_until_its_keystores_are_open`. The tester's script passes.

**Cost.** One more field in that reply.

**Attacked.** A tester found no fault. `doctor` failed for as long as nothing was written to the password's pipe, and that failure was gone half a second after the write (measured).
