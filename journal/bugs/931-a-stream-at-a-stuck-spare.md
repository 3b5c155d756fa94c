# 931. A client's stream of heads stayed at a stuck spare

**Fixed.** Found by a model that tested nodes beside a made-up chain with a real tree of blocks, on real processes.

**How it showed.** The first beacon node refused one request for events, so the spare served it. The spare later got stuck, and the client heard of no head again (measured).

**Cause.** A stream ended only when another node came to be asked first.

**Fix.** A spare's stream also ends when that spare's standing falls, and after an epoch in any case, since a spare on another branch stays usable. The client then opens it again.

**Test.** Both `test_931_` in `interop/test_faulty_beacon_nodes.py` failed without the fix.

**Cost.** While the first refuses events, a client opens its stream once an epoch. Until then it can hear another branch's heads.
