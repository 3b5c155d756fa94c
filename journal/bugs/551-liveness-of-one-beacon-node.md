# 551. `liveness` denied a live key after the first beacon node restarted

**Who found it.** A model that tested a node beside made-up beacon nodes, on real processes.

**How it showed.** Both beacon nodes heard a key vote, and the first restarted. A client's doppelganger check got `is_live: false` (measured).

**Cause.** The request was relayed to one beacon node. Bugs 165 and 270 had been mended only for the signer's watch.

**Fix.** A client's request goes to all beacon nodes, by the watch's own function. While one that may know has not answered, only live validators are listed, and with none it is a 503. A reply must name exactly those asked for.

**Test.** `test_551_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** A fallback that is out of reach holds up a client's check, as it does a watch. One that refuses connections does not.

**Attacked** by a model that did not write the fix, on real processes. The largest epoch caused a panic, and now gets a 400. A reply that left out some validators hid the live ones, which now count.
