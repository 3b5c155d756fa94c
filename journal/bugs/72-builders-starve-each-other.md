# 72. Builders that follow many committees at one node starve each other

**Found by** a tester of the core, on real processes.

**How it showed.** One roster node, 64 committees and six builders that it had not named. In every slot about half of them lacked most of the votes, for good, with no fault (measured).

**Cause.** A guest's allowance was 4 KiB, whatever it had to follow. Its 64 requests alone cost 16 KiB. The rest came from the strangers' fund, which each round's repeated requests emptied before any answer was paid for.

**Fix.** A named guest, and each of a slot's first 32 strangers, is also allowed two requests and eight totals for each committee that the node merges. An answer that cannot be paid for is tried again as the fund fills. Strangers are answered after all others.

**Test.** `as_many_builders_as_a_node_has_places_for_all_follow_64_committees_there`.

**Cost.** In a short row, 32 strangers can have a node send them about 3 MB a slot, where 400 kB was the most (calculated). That is within the ceiling and the transport's share. At 2,500 nodes it is 2 kB more for each.
