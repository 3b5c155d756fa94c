# 82. One unanswered request about committees stopped all votes for a minute

**Who found it.** A tester of clients and beacon nodes, on real processes.

**How it showed.** One request about duties or committees was never answered, as on a connection that a proxy has dropped. With a healthy spare beside it, 16 to 20 slots of 3 s had no vote (measured), and both beacon nodes were called usable.

**Cause.** Those requests may take 60 s, since a beacon node may have to load a state. They are made one after another, and a node was left only when the reader of heads found fault with it.

**Fix.** After a quarter slot a second read runs beside the first, and whichever succeeds counts. It is begun anew after half a slot, and then after twice as long each time, and goes first to the followed node and to a spare by turns.
A spare may still list only the committees of the block that the followed node has named.

**Tests.** The two `test_82_` stories in `interop/`. The tester's three cases lose no vote.

**Cost.** A read that rightly takes over a quarter slot has one more beside it, never two. So does a start that must read many new validators' keys.

**Attacked.** With keys in the node, duties that hung or were slow lost no vote in 4 of a tester's 4 cases (measured). But this fix let a spare on another fork supply the next epoch ([bug 152](152-a-spares-fork-in-the-next-epoch.md)), and does not reach a signer apart ([bug 155](155-signer-apart-waits-for-duties.md)).
