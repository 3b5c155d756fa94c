# Tests that failed by chance

One test that fails now and then can refuse all other work. So we ran those with real processes or real time over and over, as [once before](hardening.md), and read them for races.
All figures are measured, on six cores of a 32-core machine whose load from other work was 45 to 110. Each run had a network namespace of its own. CI gives one network eight cores, and these ran 10 to 17 at once.

## What failed

| test | odds | cause | cure |
| --- | --- | --- | --- |
| `three_hosts_run_one_network_...` | 1 of 5; none of 45 since | The launcher dated a loss of power before a reply that it had recorded | [Bug 68](bugs/68-host-taken-for-dead-too-soon.md) |
| `on_a_chain_that_is_not_justifying_...` | 1 of 19; none of 45 since | The test read of a slot's end, and had 50 ms to stop the chain justifying before the next vote. When late, it took back a source that had been voted on, and the signer rightly refused that for ever | It stops at the running slot |
| `a_key_that_moves_to_and_fro_...` | not counted; none of 60 since | It demands a seal from each node, but removed the key as soon as it had voted, which is just before its first seal | It waits for those seals |
| `validators_and_nodes_join_leave_and_move_...` | 1 of 26 | With 16 other runs on its cores, the votes of slot 0 came 1.4 s into a slot of 1.5 s at every node | None. A machine that stalls for a second fails any test of a deadline |

CI now also calls `sync` between its builds and its tests, so that no vote waits for gigabytes of builds to reach the disk. That is a precaution: no failure was traced to it.
