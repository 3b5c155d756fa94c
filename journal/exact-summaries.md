# Judging a bad run exactly

**The problem.** On 125 real machines, hosts gave up detail to fit their summaries into 48 MiB. Then every vote that a node held at the deadline counted as
having come in time. In the slot where a split healed, the other side's votes were so taken as owed, and nearly every duty as a miss. One note said so, and no figure did.

## What was done

| step | loses | why |
| --- | --- | --- |
| pool what reached nodes from peers, and their pieces, among a host's nodes that are sure to be connected | which of them had it | it is only ever added up over a group, and faults from outside strike whole hosts |
| name a ballot once, where all its votes are in a set | nothing | a dead or cut-off signer leaves the same hole in 64 committees |
| write runs as gaps and lengths; leave out links under datagrams | nothing | links alone were 3 to 5 MiB of a slot with a split |
| give up detail slot by slot, the largest first, and times before anything that decides a verdict | see [the list](../docs/records.md#many-hosts) | one collapse should not blur the other slots |
| presume only votes from the node's own side | | even the smallest summary then judges a healed split rightly |
| judge both against the nodes and in their favour | | a figure is exact if the two agree, and else is printed as a bound |

We did not leave out all votes whose signer is on the node's side and work them out from the signer's own summary. It would be smaller, but
a host that lost power has no summary, and the other hosts cannot know that.

## Sizes

Simulated nodes, dealt to 125 hosts, and the real packing. MiB for all hosts, for one slot of 2,500 nodes; `larchmont` and `larchmont-heal` at `96033d9`.

| slot | everything | 64 runs of steps | last steps only | and no pieces | and presumed arrivals | misses |
| --- | --- | --- | --- | --- | --- | --- |
| healthy | 4.4 | 4.3 | 2.8 | 1.3 | 1.2 | 0 |
| the same if pieces are not kept | 3.1 | 3.0 | 1.3 | 1.3 | 1.2 | 0 |
| that on 1,000 hosts | 3.7 | 3.6 | 1.7 | 1.7 | 1.4 | 0 |
| a half split begins | 8.6 | 8.3 | 4.7 | 1.8 | 2.3 | 13; without pieces, at most 1,270 |
| it lasts | 9.3 | 7.6 | 6.8 | 2.1 | 2.0 | 0 |
| it heals, and repair collapses | 60.7 | 35.9 | 34.6 | 11.8 | 12.4 | 1,250 at every size |

Pieces used to be kept only once a planned fault had begun, so no overlap was excused after a fault from outside. On many hosts they are now always kept.

Settle times were exact at every size there. Presuming arrivals can make a summary larger, since it cuts up sets that had a short name; a step that saves nothing is not taken.

For those slots and 300 small random scenarios on three hosts, we compared 19 figures of the report at each size with the report from whole summaries. With everything kept they were all equal.
At the other sizes each was equal, or marked as a bound and on the right side of the truth. That was a trial patch in the simulator, and is not among the tests.

## Wrong guesses

- That a few votes of the last step would pin down a settle time. After a heal the last steps hold only the other side's votes, which end no settle time: 700 ms for 60.
  Those votes are now taken out first.
- That the arrivals were the bulk. Once pooled they are the least, and the pieces and steps the most.

Summaries of real runs of that size have not been measured since.
