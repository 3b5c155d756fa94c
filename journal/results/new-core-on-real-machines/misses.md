# Where the misses were

Measured at `c5e2f9ff`. A machine's figures are of the slot's middle third. A *starved* one was under 10% idle then. Where the checker gives only a bound, these are of its upper one.

## `larchmont-day`

| | nodes' slots | misses | late votes lost |
| --- | --- | --- | --- |
| on a machine where a node probed the whole roster | 1,606 | 5,035 | 3,586 |
| all | 12,540 | 6,307 | 7,211 |
| machine lost over 30% | 1,735 | 3,637 | 2,312 |
| machine under 10% idle | 1,266 | 6,067 | 4,853 |
| other machine: came after the deadline |  | 111 |  |
| other machine: came in time, and waited for a check |  | 14 |  |
| other machine: its check began in time, and ended late |  | 66 |  |
| other machine: never counted, or counted in time and not served |  | 49 |  |
| probed the whole roster | 389 | 3,188 | 2,280 |
| slow CPU | 625 | 1,174 | 841 |
| starved machine: came after the deadline |  | 3,394 |  |
| starved machine: came in time, and waited for a check |  | 1,006 |  |
| starved machine: its check began in time, and ended late |  | 1,382 |  |
| starved machine: never counted, or counted in time and not served |  | 285 |  |
| under 0.2 core, with a slow CPU counted as half | 880 | 3,022 | 2,431 |
| troubled before the deadline | 1,804 | 4,627 | 3,610 |
| under 0.2 core, by the hypervisor's share | 282 | 2,233 | 1,794 |

The hypervisor took 6% of the median machine. Of the worst twelve: 38, 38, 40, 40, 40, 41, 42, 42, 44, 49, 49, 58.
The machines with most misses, and what it took of them: 1,087 (49%), 915 (58%), 877 (4%), 735 (6%), 631 (20%), 430 (42%), 329 (40%), 262 (37%).

## `larchmont-day-faults`

| | nodes' slots | misses | late votes lost |
| --- | --- | --- | --- |
| on a machine where a node probed the whole roster | 2,966 | 53,208 | 23,834 |
| all | 15,048 | 91,097 | 63,878 |
| machine lost over 30% | 2,789 | 25,931 | 22,524 |
| machine under 10% idle | 1,592 | 21,170 | 17,715 |
| other machine: came after the deadline |  | 60,729 |  |
| other machine: came in time, and waited for a check |  | 1,775 |  |
| other machine: its check began in time, and ended late |  | 4,570 |  |
| other machine: never counted, or counted in time and not served |  | 2,853 |  |
| probed the whole roster | 368 | 6,612 | 4,663 |
| slow CPU | 750 | 7,012 | 5,641 |
| starved machine: came after the deadline |  | 12,672 |  |
| starved machine: came in time, and waited for a check |  | 3,351 |  |
| starved machine: its check began in time, and ended late |  | 4,106 |  |
| starved machine: never counted, or counted in time and not served |  | 1,041 |  |
| under 0.2 core, with a slow CPU counted as half | 1,017 | 10,199 | 10,375 |
| troubled before the deadline | 7,942 | 89,523 | 33,704 |
| under 0.2 core, by the hypervisor's share | 321 | 3,571 | 4,992 |

The hypervisor took 10% of the median machine. Of the worst twelve: 36, 37, 37, 38, 39, 39, 41, 41, 43, 45, 46, 63.
The machines with most misses, and what it took of them: 2,930 (63%), 1,907 (6%), 1,643 (46%), 1,528 (45%), 1,464 (39%), 1,444 (19%), 1,329 (37%), 1,229 (3%).

## `larchmont-day-2s`

| | nodes' slots | misses | late votes lost |
| --- | --- | --- | --- |
| on a machine where a node probed the whole roster | 4,605 | 291,264 | 291,136 |
| all | 12,540 | 792,512 | 792,000 |
| machine lost over 30% | 1,043 | 66,240 | 66,240 |
| machine under 10% idle | 6,818 | 431,488 | 431,296 |
| other machine: came after the deadline |  | 341,101 |  |
| other machine: came in time, and waited for a check |  | 7,706 |  |
| other machine: its check began in time, and ended late |  | 7,675 |  |
| other machine: never counted, or counted in time and not served |  | 4,542 |  |
| probed the whole roster | 477 | 30,464 | 30,464 |
| slow CPU | 625 | 39,488 | 39,488 |
| starved machine: came after the deadline |  | 313,819 |  |
| starved machine: came in time, and waited for a check |  | 41,260 |  |
| starved machine: its check began in time, and ended late |  | 35,081 |  |
| starved machine: never counted, or counted in time and not served |  | 41,328 |  |
| under 0.2 core, with a slow CPU counted as half | 621 | 39,232 | 39,232 |
| troubled before the deadline | 7,054 | 451,200 | 451,200 |
| under 0.2 core, by the hypervisor's share | 20 | 1,280 | 1,280 |

The hypervisor took 9% of the median machine. Of the worst twelve: 27, 28, 28, 29, 29, 30, 32, 33, 36, 36, 39, 41.
The machines with most misses, and what it took of them: 6,720 (4%), 6,720 (7%), 6,720 (9%), 6,720 (17%), 6,720 (16%), 6,720 (20%), 6,720 (32%), 6,720 (7%).
