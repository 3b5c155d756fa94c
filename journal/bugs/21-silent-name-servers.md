# 21. A silent name server stopped the votes

**How it showed.** A node had a healthy beacon node, given by address, and a spare, given by name. When the name server went silent, 59 of 60 slots were lost (measured).
And on a roster of 80 names with every fifth silent, a node that restarted did not find the names behind those for 10 s, so its votes were missed for two slots.

**Cause.** The system's resolver blocks for 10 s, and cannot be called off. The HTTP client made a lookup for each new connection, on the runtime's four blocking threads,
which also decode every submitted vote. The roster's resolver had 16 threads, each with a fixed list that it went through in order.

**Fix.** Every HTTP client now looks up names on threads of its own, one at a time for a name. If a lookup takes over 100 ms, the name's last addresses are used, so a beacon node or a node
that is given by name outlives the outage. A prompt "no such name" is still an error, since the old address may be somebody else's by then.

The roster's names are in one queue, and each lookup has its own thread. 64 run at once, and one that has taken 100 ms no longer counts, up to 512 in all.
A name that was slow last time is tried again only while fewer than 64 lookups run, so silent names cannot fill those 512 a second time.

**Tests.** `a_lookup_needs_none_of_the_runtimes_blocking_threads` and `a_silent_name_server_holds_one_thread_and_the_last_address_stays` in `https`, and
`names_whose_servers_are_silent_hold_up_no_others` in `net`, with 2,500 names of which 500 never answer.

**Cost.** One short-lived thread for each lookup: about 40 a second on a roster of 2,500 names (calculated). If a server has moved and its lookup is slow, one connection goes to the old address first.
Addresses are not kept on disk, so a node that starts while its own name server is silent finds no name until that is back.

**Attacked.** A second reader gave a signer apart its node by name, and restarted the node while the name server failed. With a silent one no vote was lost. With one that
answered SERVFAIL or REFUSED, as a local cache does when its own servers are gone, every vote was lost from then on (measured). Such a failure now keeps the last address too, and no vote
is lost. The test is `a_name_server_that_fails_at_once_leaves_the_last_address_but_no_such_name_does_not`. No existing test was changed.
