# Two more verdicts on five hosts

Runs of `96033d9` on real processes broke `votes_when_asked` and `complete`. We had only a sentence on each, and not their records. Both were reproduced with five launchers on
loopback, 20 nodes and 2 s slots. **Neither was the node's.** That the original runs failed in these very ways is inferred. All figures are measured, one run each.

| result | who was wrong | before | after |
| --- | --- | --- | --- |
| a small operator "neither voted nor was right to refuse", after others lost power | the checker | 5 times in 24 slots, at four of the five hosts | 0, at all five |
| the same, for one validator of a node that stalled | the laboratory's probe | 2 of 2 stalls | 0 of 2 |
| "read 1 times after the slot, not twice" | the launcher, and the checker | 10 times in 30 slots | 0 |

## `votes_when_asked`

**To reproduce:** `split_keys = 0.5`, syncs of 30 ms, and `power-loss` for a tenth of a slot, ending 700 to 900 ms before the next slot.

The validators were an operator's split keys, in a second signer at *another* operator's node, which had lost power. A signer bars every slot that begins
within 500 ms of its own start. The checker bounds that start by the first thing that the signer is seen to do, but it kept one such time for the whole node. The node's own signer
answered 580 ms before the slot; the second opened its record after that, and rightly refused. The run's description now lists each signer's keys, and each has its own time.
A node with one signer is judged as before. The simulator could not show it, since it starts all of a node's signers at once.

Our first try, 60 slots of brief power losses on a fast disk, passed: the two starts were too close together.

Our first guess was a different cause, which turned out to be real too. The launcher asks one signer for a wrong vote in the *next* slot, to see it refused. If the node
stalls from then until that slot, it signs, as it should, and must then refuse the planned vote. SIGSTOP for 530 ms shows it.

| option | verdict |
| --- | --- |
| ask for the planned value instead | its source is ahead of the chain's, so it would be refused for that, and a signer that signs early would pass |
| ask only for a key that sits the slot out | small signers seldom have one |
| excuse any refusal after a conflicting vote | would pass a signer that casts a wrong vote by itself |
| **record the request, and excuse just its validators if it came before the slot** | chosen |

## `complete`

**To reproduce:** `clock-skew` of -2,500 ms and of -200 ms that overlap, and `old-disk`, each on 30% of the nodes every two or three slots.

The launcher worked out when a node's clock would pass the slot's end from each skew alone, so with two it read too early. And it read again 0.8 slot after
that, by when a restart might have come. The checker, for its part, asked for two readings even where the node was killed before its clock ever got there.

Now the launcher follows the clock as the plan sets it, and reads once more at once if the usual second reading is far off. With no skew its times are as they were. The checker
waives the readings only if the node did not live through 250 ms with its clock past the end.

The same run broke `late_accepted` once. A vote came to a node's *next* life, whose slow clock still showed the slot, and the checker looked for it in the life before.
It now looks in the life that got it.
