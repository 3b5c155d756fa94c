# 810. A guest that had called the whole roster went over its ceiling of datagrams

**Found by** a model that read the code for [the node which sent 14,425 frames](../full-size-again.md#the-first-runs-causes), or 98% of its ceiling, with no partition.

**How it showed.** The core stops at seven eighths, so the transport sent the rest. And 14,425 is 98% only of the ceiling of a node that merges nothing, such as a builder: 14,788.
That run's records are gone, so that this was its cause is inferred.

**Cause.** A node that finds few peers in reach probes the whole roster, and a stall can make it think so. A guest then says two hellos to each node, and keeps each path alive for 4 s.
Only hellos to nodes that had never answered were spaced. On 2,500 nodes that answer, that is 12,436 hellos beside the 2,500 probes. If they then fall silent, it is 35,064 (both in virtual time).

**Fix.** The first 256 nodes that have answered are called as before. Repeats to the others are spaced like those to the unheard, but to 4 s at most, so that no path lapses. A payload with no reply still brings a hello after 250 ms. The two counts are now 5,704 and 8,136.

**Test.** `a_whole_roster_that_has_answered_is_called_about_once_more_and_earlier_paths_as_often_as_ever`, which fails without the fix.

**Cost.** While a guest has over 756 open calls, it finds a restart of one of the later nodes only with its next payload, or after up to 4 s.

**What failed.** It cannot show on one machine: on 73 real nodes, a sixth of them stalled, none passed 5% of its ceiling. The simulator charges nothing for hellos.

**Larger rosters.** The first two hellos and the probe are still three datagrams for each node, which is over the ceiling from about 6,000 on (calculated). But only a node that answers costs more than one, and if many do, the others need no call.
So a node with no inbound port calls 2,560 at a time, and the next lot 400 ms later only if peers are still scarce (`a_guest_calls_all_of_a_huge_roster_only_if_few_answer`). On such a roster it can find a lone peer that much later.
