# The HTTP API and the live pages

## The problem
The API shares a process, and at Larchmont 0.4 of a core, with a network thread that has deadlines. Its readers need no
token. And a devnet reads every node's aggregates several times a slot, so a dear read would show in the CPU figures
that the run is there to measure.

## What a read costs
The network thread only hands over seats and points. Turning seats into the chain's bit order, compressing points and
writing JSON happen on the API's thread; decoding bodies, shuffling and packing on a blocking thread.

Measured once: a builder holding 400,000 validators' 64 complete aggregates, dev profile, on a machine at load 55. CPU
time for each request, from the kernel's figure for each thread, as the mean of 100 requests (30 for the packed form).

| request | reply | API threads | network thread |
| --- | --- | --- | --- |
| `aggregates/{slot}`, running slot, JSON | 137 kB | 0.77 ms | 0.06 ms |
| the same as SSZ | 65 kB | 0.19 ms | 0.04 ms |
| ended slot, JSON | 137 kB | 0.67 ms | under 0.01 ms |
| `attestations/{slot}`, packed | 101 kB | 7.2 ms | 0.06 ms |
| `status` | 5 kB | 0.36 ms | 0.09 ms |

Three JSON reads are about 2 ms of a budget of 450 ms a slot, so there is no cache of encoded replies. Absent validators
add a little each, since a bitlist is made from all ones by clearing them; that was not measured. Packing decompresses 64
points and sets 400,000 bits one by one. It could be far cheaper, but only a builder asks, once a slot.

## Decisions
- **A submission is answered after its check**, not on arrival. A 200 then means "counted", and a client learns of an
  overlap while it can still send singles. The price: a list that holds a value unknown to the chain is answered only when
  the core stops waiting for that value. The list's other votes are counted at once.
- **Event streams are pulled, not queued.** A stream remembers which duties have grown, and reads their totals when its
  client can take more. A slow client costs no memory, and cannot be left with a stale total.
- **`head` comes a twentieth into the slot**, even when the value is known earlier. A stock client that gets no head event
  votes just after one-third slot, outside the delivery promise; we expect one that gets it before its own slot has begun
  to ignore it. That last part is reasoning, and was not tried with a whole client.
- **`config/spec` has only the constants that the node acts on**, since a client stops on any that differs from its own.
- **Without a token, a request with an `Origin` header cannot write.** Loopback is reachable from any web page that the
  operator opens.
- **The network's page is served by the launcher**, which reads the nodes only when a browser asks. Served by a node, it
  would go down in just the runs that are worth watching.

## Wrong guesses
- Room for bodies was first reserved by `Content-Length`. Four strangers who announced 4 MiB and sent nothing would then have
  kept a separate signer from its duties, ten seconds at a time. Room is now taken as bytes arrive. For the same reason, `head`
  and `split` streams have places apart from pages and builders. Both were found while writing the test for stalled clients.
- The network's page first showed a committee green when it had every member. With 0.2% of validators absent, a perfect
  `bench-32` run showed every node and half the committees as unfinished. Green there now means that all nodes hold as many votes.
- The guides' test used the machine's ports, and hung when another program held 9000. It now runs in a network namespace where it
  may, and the guides' waits are bounded.

## Still weak
- Off loopback, strangers can use up the readers' room by really sending bytes, and queue slow questions ahead of a remote signer's
  for its duties. That cannot stall the network thread. There is no TLS: use a firewall or a proxy. They can no longer hold the
  connections or a signer's event streams ([hardening](hardening.md)).
- No whole stock validator client is run, because none for Electra installs from a package registry. Lodestar's API library
  (1.48, types 1.50) makes the requests that its client 1.39 is known to make.
- Committees and signing roots agree with the Python specs up to 8,200 validators and a committee of 6,250. Python is too slow to
  shuffle 400,000 in a test.
- The dependency check covers licences, bans and sources. It does not look up advisories, which needs a database from outside.
