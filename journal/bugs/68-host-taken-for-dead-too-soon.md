# 68. A devnet blamed a node for a reply that it gave just before its host lost power

**Found by** running the tests over and over under load ([chance-failures](../chance-failures.md)).

**How it showed.** `three_hosts_run_one_network_and_one_carries_on_after_losing_power` failed with `invalid_refused`: node 2 had answered 200 to eight forgeries that were posted 134 ms into a slot.
The same report had that node dead from 61 ms on. A user's run on many hosts could have failed in the same way, or by `served_is_accepted`.

**Cause.** The laboratory was wrong, and not the node. A forgery of a vote that is counted already costs no check and gets a 200. A kill loses the last 50 ms of the node's trace, with such counts in it, so the checker
excuses a request if the node was killed between it and a moment after its reply. But a launcher that carries on dates the kill at its predecessor's last heartbeat, up to 100 ms too soon. That was *before* the request.
The raw records were gone, so this is read from the report's times and the code.

**Fix.** The launcher also beats before it records anything of a node, so no recorded reply is later than the kill. The checker is unchanged, and a later kill excuses less.

**Test.** `a_host_that_loses_power_was_alive_until_its_last_record`, which fails without the fix.

**Cost.** The launcher writes eight more bytes, unsynced, with each record.

**Attacked.** A tester ran three hosts 12 times, and each time killed one launcher at a different point of a slot, from 50 to 1,300 ms, and had it carry on. Told of the fault, `check` passed
every run (measured). The tester did not confirm that any of those kills came just after a reply to a forgery, which is the case that first showed the bug.
