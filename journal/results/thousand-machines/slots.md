# Every slot, and where the misses were

Measured once at `5c0183bd`, with 2,500 nodes on 500 machines of two cores. Costs are for a node and slot. The counts of 2 s are upper bounds, within 291 misses.
A machine's figures are of the slot's middle third. A node's share of a core is what the hypervisor left of its machine, over the machine's nodes.

## The day

| slot | misses | late votes lost | settle p50; p99, ms | samples that never settled | frames | kB | CPU, ms | other clauses |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 220 | 259 | 452; 954 | 10 | 905 | 306 | 484 |  |
| 1 | 713 | 318 | 729; 1,236 | 68 | 951 | 318 | 501 |  |
| 2 | 299 | 318 | 729; 1,139 | 181 | 887 | 304 | 491 |  |
| 3 | 609 | 597 | 521; 1,083 | 270 | 1,228 | 372 | 569 | `late_accepted` 29, `complete` 2 |
| 4 | 1,759 | 399 | 1,138; 1,850 | 146 | 1,029 | 417 | 560 |  |
| 5 | 550 | 342 | 1,169; 1,689 | 237 | 907 | 300 | 479 |  |
| 6 | 203 | 128 | 1,088; 1,350 | 34 | 837 | 280 | 475 |  |
| 7 | 329 | 294 | 1,108; 1,392 | 183 | 816 | 271 | 453 |  |
| 8 | 2,467 | 650 | never; never | 111,705 | 1,011 | 311 | 505 |  |
| 9 | 785 | 759 | 1,036; 1,588 | 368 | 1,171 | 405 | 535 |  |
| 10 | 113 | 0 | 546; 967 | 0 | 740 | 259 | 431 |  |
| 11 | 98 | 0 | 612; 951 | 0 | 709 | 247 | 419 |  |

| | nodes' slots | misses at such nodes | of those, certain | misses whose first vote was from one | late votes lost at them |
| --- | --- | --- | --- | --- | --- |
| 3 nodes on the machine | 180 | 2 | 2 | 0 | 0 |
| 4 nodes on the machine | 288 | 60 | 60 | 1 | 0 |
| 5 nodes on the machine | 27,900 | 5,855 | 5,855 | 8,022 | 2,829 |
| 6 nodes on the machine | 1,728 | 2,228 | 2,228 | 122 | 1,235 |
| all | 30,096 | 8,145 | 8,145 | 8,145 | 4,064 |
| machine lost over 30% | 3,136 | 6,889 | 6,889 | 1,872 | 3,534 |
| machine under 10% idle | 2,755 | 7,348 | 7,348 | 2,216 | 4,047 |
| slow CPU | 1,500 | 1,140 | 1,140 | 456 | 813 |
| under 0.2 core, with a slow CPU counted as half, and less the kernel, the tunnels and the laboratory | 3,274 | 7,426 | 7,426 | 2,287 | 3,924 |
| under 0.2 core, with a slow CPU counted as half | 1,883 | 5,785 | 5,785 | 2,153 | 3,324 |
| under 0.2 core, by the hypervisor's share | 591 | 5,248 | 5,248 | 1,704 | 2,997 |

## The day with faults from outside

| slot | misses | late votes lost | settle p50; p99, ms | samples that never settled | frames | kB | CPU, ms | other clauses |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 2,808 | 6,182 | 788; 1,813 | 217 | 1,746 | 635 | 659 |  |
| 1 | 526 | 1 | 845; 1,473 | 0 | 1,047 | 372 | 493 |  |
| 2 | 633 | 9,132 | 1,925; never | 34,119 | 1,425 | 400 | 606 | `late_spread` 1 |
| 3 | 744 | 556 | 1,165; 1,756 | 206 | 1,074 | 367 | 531 | `complete` 3 |
| 4 | 2,623 | 72 | 1,300; 1,952 | 58 | 989 | 410 | 562 | `complete` 3 |
| 5 | 274 | 0 | 628; 1,074 | 0 | 763 | 284 | 474 | `complete` 3 |
| 6 | 8,536 | 1,724 | 899; 1,804 | 30 | 1,293 | 425 | 590 | `complete` 3 |
| 7 | 14,798 | 45,942 | 894; 2,591 | 1,219 | 1,840 | 679 | 701 | `complete` 3 |
| 8 | 23,390 | 4,417 | 902; never | 2,451 | 1,654 | 491 | 610 | `complete` 3 |
| 9 | 1,400 | 773 | 1,097; 2,440 | 500 | 1,404 | 388 | 526 | `complete` 5 |
| 10 | 9,414 | 1,660 | 861; 1,959 | 339 | 1,632 | 487 | 590 | `complete` 3 |
| 11 | 544 | 0 | 834; 1,234 | 0 | 759 | 267 | 444 | `complete` 3 |

| | nodes' slots | misses at such nodes | of those, certain | misses whose first vote was from one | late votes lost at them |
| --- | --- | --- | --- | --- | --- |
| 3 nodes on the machine | 174 | 147 | 147 | 23 | 241 |
| 4 nodes on the machine | 288 | 496 | 496 | 594 | 341 |
| 5 nodes on the machine | 27,535 | 60,983 | 60,983 | 63,461 | 65,053 |
| 6 nodes on the machine | 1,680 | 4,064 | 4,064 | 1,517 | 4,824 |
| all | 30,096 | 65,690 | 65,690 | 65,690 | 70,459 |
| machine lost over 30% | 4,085 | 24,234 | 24,234 | 39,995 | 23,770 |
| machine struck at some time by partition | 3,024 | 20,469 | 20,469 | 28,331 | 10,257 |
| machine struck at some time by pause | 3,024 | 2,801 | 2,801 | 3,051 | 2,016 |
| machine struck at some time by power-loss | 2,605 | 6,098 | 6,098 | 4,159 | 6,487 |
| machine under 10% idle | 4,056 | 27,606 | 27,606 | 40,553 | 30,184 |
| no counters, for lack of power | 419 | 0 | 0 | 95 | 0 |
| slow CPU | 1,475 | 5,676 | 5,676 | 6,555 | 7,292 |
| under 0.2 core, with a slow CPU counted as half, and less the kernel, the tunnels and the laboratory | 4,023 | 26,553 | 26,553 | 34,566 | 26,445 |
| under 0.2 core, with a slow CPU counted as half | 2,181 | 17,122 | 17,122 | 25,221 | 16,381 |
| under 0.2 core, by the hypervisor's share | 838 | 12,605 | 12,605 | 18,715 | 10,021 |

## Slots of 2 s

| slot | misses | late votes lost | settle p50; p99, ms | samples that never settled | frames | kB | CPU, ms | other clauses |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 158,502 | 158,912 | never; never | 158,912 | 1,322 | 476 | 449 | `late_accepted` 251, `late_spread` 135, `votes_when_asked` 3, `complete` 32 |
| 1 | 137,969 | 158,400 | never; never | 158,400 | 1,327 | 482 | 449 | `late_accepted` 107, `late_spread` 175, `votes_when_asked` 7, `complete` 27 |
| 2 | 154,146 | 158,400 | never; never | 158,400 | 1,335 | 485 | 453 | `late_accepted` 251, `late_spread` 288, `votes_when_asked` 4, `complete` 58 |
| 3 | 158,018 | 157,883 | never; never | 158,400 | 1,344 | 474 | 452 | `late_accepted` 139, `late_spread` 145, `votes_when_asked` 8, `complete` 34 |
| 4 | 148,118 | 158,400 | never; never | 158,400 | 1,296 | 548 | 452 | `late_accepted` 351, `late_spread` 468, `votes_when_asked` 4, `complete` 30 |
| 5 | 141,830 | 158,400 | never; never | 158,400 | 1,318 | 482 | 458 | `late_accepted` 201, `late_spread` 308, `votes_when_asked` 4, `complete` 20 |
| 6 | 130,156 | 157,993 | never; never | 158,016 | 1,337 | 464 | 451 | `late_accepted` 38, `late_spread` 130, `votes_when_asked` 5, `complete` 35 |
| 7 | 139,235 | 158,448 | never; never | 158,528 | 1,314 | 478 | 454 | `late_accepted` 125, `late_spread` 80, `votes_when_asked` 3, `complete` 12 |
| 8 | 144,694 | 158,016 | never; never | 158,528 | 1,325 | 480 | 452 | `late_accepted` 90, `late_spread` 288, `votes_when_asked` 3, `complete` 19 |
| 9 | 115,852 | 158,400 | never; never | 158,400 | 1,301 | 481 | 439 | `late_accepted` 243, `late_spread` 402, `votes_when_asked` 6, `complete` 37 |
| 10 | 123,987 | 158,399 | never; never | 158,400 | 1,327 | 474 | 455 | `late_accepted` 146, `late_spread` 172, `votes_when_asked` 4, `complete` 25 |
| 11 | 146,763 | 157,888 | never; never | 157,888 | 1,318 | 468 | 453 | `late_accepted` 154, `late_spread` 386, `complete` 20 |

| | nodes' slots | misses at such nodes | of those, certain | misses whose first vote was from one | late votes lost at them |
| --- | --- | --- | --- | --- | --- |
| 3 nodes on the machine | 144 | 6,940 | 6,934 | 566 | 9,213 |
| 4 nodes on the machine | 384 | 19,128 | 19,117 | 10,773 | 24,571 |
| 5 nodes on the machine | 27,840 | 1,573,613 | 1,573,348 | 1,650,793 | 1,757,920 |
| 6 nodes on the machine | 1,728 | 99,589 | 99,580 | 37,138 | 107,835 |
| all | 30,096 | 1,699,270 | 1,698,979 | 1,699,270 | 1,899,539 |
| machine lost over 30% | 1,285 | 80,597 | 80,595 | 183,526 | 81,728 |
| machine under 10% idle | 19,363 | 1,129,308 | 1,129,214 | 1,369,320 | 1,225,636 |
| slow CPU | 1,500 | 91,520 | 91,518 | 100,919 | 94,208 |
| under 0.2 core, with a slow CPU counted as half, and less the kernel, the tunnels and the laboratory | 3,582 | 218,206 | 218,201 | 442,732 | 224,127 |
| under 0.2 core, with a slow CPU counted as half | 1,745 | 107,196 | 107,194 | 134,570 | 109,824 |
| under 0.2 core, by the hypervisor's share | 265 | 16,877 | 16,877 | 33,651 | 16,896 |
