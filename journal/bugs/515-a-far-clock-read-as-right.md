# 515. A node whose clock was far out often reported no skew

**Who found it.** A model that tested the operator's tools, on real processes.

**How it showed.** On a node that was 60 s ahead, `sealcast_clock_skew_seconds` was 0 in many readings, and in one run in all (measured). Each 0 began the alert's minute anew.

**Cause.** The gauge went by the stamps of three peers' packets in each slot, and such a node is sent few.

**Fix.** Where stamps give no reading, the peers' answers on the time do, if they put our clock over 750 ms out.

**Test.** `a_node_whose_clock_is_far_out_reports_that_though_too_few_peers_send_it_packets`.

**Cost.** None.
