# Bugs

A review of `2a7fa1c` found bugs 1 to 60. Those from 61 on were found while these were mended and tested, and each one's file says by whom. Each bug has one file in this folder, named by its number.
From 68 on, each area was given a block of numbers, so that they could be worked on at once. A number with no file was never used.

A file says how the bug showed, what caused it, how it was fixed and at what cost, and which test shows it. If a second reader has tried to break the fix, its
last section says what they found. The file of a bug that is still open says so in its first lines, and lists what is left to try.
A page that was mended in steps names the expected failures of its day. Those became the plain tests that its first lines or its "Outcome" name.

| numbers | kind |
| --- | --- |
| 1 to 17 | a risk of slashing, wrong answers and lost data |
| 18 to 29 | crashes, hangs and security holes |
| 30 to 45 | votes that a signer or a beacon feed loses |
| 46 to 56 | votes that never arrive |
| 57 to 60 | votes that arrive too late |
| 61 to 79 | the core, the node and the laboratory |
| 80 to 89 | signers, beacon nodes and chain feeds |
| 90 to 99 | what a node answers and confirms |
| 100 to 149 | mostly the operator's tools: exports, keystores, roster edits and `doctor` |
| 150 | a risk of slashing: a first report of the time that is read late |
| 151 to 159 | found by attacking the fixes for signers and beacon nodes |
| 160 to 179 | beacon nodes, and the Beacon API that a node serves |
| 180 to 199 | what a node answers, again |
| 200 to 219 | found by attacking those fixes, and the operator's tools again |
| 230 to 233 | risks of slashing: a wrong clock that the feed bore out. [chain-time](../chain-time.md) has the invariant |
| 240 to 259 | spare nodes, moves, exports and upgrades |
| 270 to 273 | found by attacking the fixes of 161 and 165; 270 is a risk of slashing |
| 280 to 282 | found by attacking the fixes of 230 to 233 and of 203; 280 and 281 are risks of slashing |
| 290 to 292 | found by attacking the fixes of 270 to 273; 290 and 291 are risks of slashing |
| 300 to 304 | found by attacking the fixes of 290 to 292; 300 and 301 are risks of slashing |
| 305 to 309 | the signer: a record that is removed or whose disk is full, late aggregates, and a client's votes in an outage; 309 is a missed fee recipient |
| 310 to 319 | found by attacking the fixes of 300 to 308, 340 and 344; 310 to 313 and 319 are risks of slashing; 317 to 319 came from a test beside faulty beacon nodes |
| 320 to 339 | what a node answers and keeps across a stop or a restart, streams behind a proxy, and `doctor` |
| 340 to 359 | signers apart, external feeds and vouches; 340 and 344 are risks of slashing; 346 to 349 are of builders and bridges, and 355 to 359 of what a node keeps and answers |
| 360 to 369 | the operator's commands, and how a signer apart posts its votes and stops; 365 to 369 are votes that are lost or late beside a beacon chain |
| 375 to 380 | imports, passwords, an empty record and slow aggregates; 375 and 378 are risks of slashing |
| 400 to 405 | votes that mergers lose, delay or call left out, and the slots that a restart keeps |
| 500 to 519 | the signer's time, its watch, and remote signers; 500 and 501 are risks of slashing |
| 520 to 549 | retired keys, imported history, passwords, commands and credentials; most are risks of slashing |
| 550 to 579 | beacon nodes: balances, failing over, the backlog of votes, and forks |
| 580 to 599 | when a slot is witnessed, and when a key is said not to have voted |
| 600 to 619 | quorums, recent slots and a chain's epochs across a restart |
| 620 to 639 | ports, the roster and the core |
| 640 to 659 | what strangers can cost a node |
| 660 to 679 | aggregators, embedding, booting, network files, and blocks at a fork or in an outage |
| 720 | checks of the audit that could not fail |
| 721 to 729 | votes that only one node had, late votes, and handshakes |
| 730 to 749 | vouches, older nodes' time, read-only keystores and deleted keys; 730 to 733 are risks of slashing |
| 750 to 769 | beacon nodes: a stop, heads from a pause, and forks |
| 770 to 799 | when a slot is witnessed or a vote left out, and restarts |
| 800 to 809 | builders as the only link |
| 810 to 819 | stalls, and checks that could not fail |
| 820 to 829 | delivery: overlapping batches, late copies, and attacks |
| 830 to 844 | restored keystores and deleted keys; most are risks of slashing |
| 845 to 859 | beacon nodes that differ on a fork |
| 860 to 879 | paused nodes, and one-way cuts |
| 880 to 889 | misses that no test showed |
| 900 to 919 | vouches, notes beside the keystores, and keys that had left; most are risks of slashing |
| 920 to 939 | reorgs, stuck beacon nodes and restarts |
| 940 to 959 | votes that were denied, and nodes that join or leave |
| 960 to 969 | the audit and the checks |
| 970 to 979 | delivery with fast clocks or keys that vote twice |
| 1000 to 1019 | the laboratory's verdicts |
| 1020 to 1039 | votes that never reached a beacon chain, and reorgs |
| 1040 to 1059 | the signer: a slow restart, the note of the last vote, large imports, exports and `health`; 1041 and 1043 are risks of slashing |
| 1060 to 1079 | keys that vote and were called idle |
| 1080 to 1099 | epochs that could not be corrected, and quorums that were passed over |
| 1100 to 1119 | faults of a host and its line |
| 1120 to 1139 | found by attacking the changes to signing; 1120 is a risk of slashing |
| 1140 to 1149 | what the review of signing left; 1140 is a risk of slashing |
| 1150 to 1159 | the rest of those: vouches, notes, `liveness` and reorgs; 1150 and 1151 are risks of slashing, and 1152 is only narrowed |
| 1160 to 1169 | the shared record; 1162 to 1164 and 1166 are risks of slashing |
| 1200 to 1229 | keys that have left a shared record, and its marker; most are risks of slashing |
| 1230 to 1249 | the watch, a signer's health, and signers with no proof of the time; most are risks of slashing |
| 1250 to 1269 | the shared record's store: who it is, its size and its faults; 1250 to 1252 are risks of slashing |
| 1270 to 1289 | corrections of epochs, and stated homes |
| 1290 to 1309 | what callers can make a node hold, votes that were never handed over, and a dead source address |
| 1310 to 1329 | votes that the core lost, its ceilings, and a signer that is short of time |
| 1330 to 1349 | `witnessed` and "did not vote", where somebody had not answered |
| 1350 to 1379 | votes that rested or were spent by a stuck partner, the key cache, crowded boot nodes, and faults of a line |
| 1400 to 1419 | found by attacking the fixes to corrections of epochs and stated homes |
| 1420 to 1439 | what the review of the watch and of health found; 1420 is a risk of slashing |
| 1440 to 1459 | found by attacking the fixes for keys that leave a shared record; 1441 to 1443 are risks of slashing |
| 1460 | found by attacking the fix of 1351 |
| 1462 | `witnessed` on a roster where many nodes have no inbound port; it is open |
| 1380 to 1399 | checks that hid bugs; 1381 is open |

The open ones are the [known issues](../../docs/known-issues.md). Each has a test named `known_issue_NN_...`, which runs in CI and is expected to fail, but for the few that are listed there as having none.
[no-fix](no-fix.md) has the cases in which no protocol can keep the delivery promise, those in which no node can know the answer, and those in which no signer can safely vote.
