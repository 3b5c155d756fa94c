# 270. A watch passed a key that a slow spare beacon node had heard

**Who found it.** A tester who attacked the fix of [165](165-watch-beside-a-beacon-chain.md), on real processes.

**How it showed.** A key voted elsewhere, and only the spare had heard it. The spare took 0.9 s of a 3 s slot over `liveness`. The key passed and signed, **which risks slashing**, and no log said why (3 of 3 runs, measured).

**Cause.** Once any beacon node had answered, the others' failures were dropped. Each had only a quarter slot.

**Fix.** "None" needs the word of every synced beacon node. A timeout, a server's error, a 408, a 429 or an unreadable reply makes it a 503 that names the node, and the watch asks again.
A key that another has seen is still named. A plain refusal (any other 4xx, or 501) is passed over with a warning if another node answers, since some serve the route only when told to. Each now has three quarters of a slot.

**Tests.** The two `test_270_` stories in `interop/`. In the tester's case the key is now seen (measured).

**Cost.** No watched key passes while a beacon node that was synced hangs or fails over `liveness`. That includes a spare whose machine has gone silent, until it is back or the node is restarted. Keys that already sign are not affected.
A spare that refuses connections or is syncing is passed over.

**Attacked** by a tester, on real processes (measured, mostly one run of each case). A twin that only the spare had heard was seen though the spare was slow over `liveness`, hung on all routes for three slots, or said `el_offline`; so was one in a block, beside a hanging spare. Two holes were left: a spare that was unusable just then, which is now asked too ([291](291-unusable-spare-not-asked.md)), and a signer with a second node ([290](290-one-nodes-none.md)).
