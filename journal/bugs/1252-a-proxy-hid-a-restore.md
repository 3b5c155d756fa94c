# 1252. A restore behind an HTTP proxy gave double votes

**Fixed.** The author of the shared record had written it down as not covered, and the guide forbade proxies.

**How it showed.** A proxy held one signer's requests while the other voted and the store was put back. The first saw no connection end, was not barred, and voted for another value.

**Cause.** The end of a connection was the only sign of a member's restart.

**Fix.** Every reply on a connection must have the same cluster and member ids, which shows a load balancer. A restart takes time or changes Raft's term. So after 300 ms with no reply, and after each change of term, the member's `/metrics` must show the same process before a write is sent or a reply is believed.

| other option | why not |
| --- | --- |
| Refuse replies with a `Server` or `Via` header | HAProxy adds neither |
| Demand that the address, or the certificate, is the one that the member advertises | It refuses forwarded ports, which are safe, and takes a proxy that is advertised |
| Ask for the process with every request | The metrics have about 100 kB |
| Go by the term alone | A restored snapshot begins at term 2, which is a healthy cluster's usual one |

**Test.** `a_restore_that_a_proxy_hides_bars_the_signer`.

**Cost.** One more request after an election, a pause or a slow reply.

**What is left.** A write that the proxy already holds can still reach the restored store. Its signer signs nothing by it. Another that has begun a new contact in the moment before could, so the guide still says to list the members themselves.
