# 554. A vote got a 200 though no beacon node took it

**Who found it.** A model that tested a node beside made-up beacon nodes, on real processes.

**How it showed.** The first refused votes. The fallback was behind a 301, or was a JSON-RPC server by mistake. The client got a 200 (measured).

**Cause.** A 301 turned the post into a `GET` of the pool. And any 200 counted, from whatever server.

**Fix.** All our HTTP clients follow only 307 and 308. A reply to a post counts only from a node that is known to be on our chain, and a 200 with a web page or an `error` is no success.

**Test.** `test_554_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** An address behind a 301, 302 or 303 must be replaced. A vote that a node takes before its constants are read is called `not_handed_over`, and is posted again.
