# Bugs

A review of `2a7fa1c` found sixty bugs, and mending them found more, which are numbered from 61. Each has one file in this folder, named by its number.

A file says how the bug showed, what caused it, how it was fixed and at what cost, and which test shows it. If a second reader has tried to break the fix, its
last section says what they found. The file of a bug that is still open says so in its first lines, and lists what is left to try.

| numbers | kind |
| --- | --- |
| 1 to 17 | a risk of slashing, wrong answers and lost data |
| 18 to 29 | crashes, hangs and security holes |
| 30 to 45 | votes that a signer or a beacon feed loses |
| 46 to 56 | votes that never arrive |
| 57 to 60 | votes that arrive too late |
| 100 to 119 | the operator's tools: exports, keystores, roster edits and `doctor` |

The open ones are the README's [known issues](../../README.md#known-issues). Each has a test named `known_issue_NN_...`, which runs in CI and is expected to fail.
[no-fix](no-fix.md) has the cases in which no protocol can keep the delivery promise, and those in which no signer can safely vote.
