# 315. A stuck beacon node's useless value kept out a client's right vote

**Who found it.** A tester who attacked the fixes of [304](304-a-stuck-beacon-node-is-no-last-resort.md) and [308](308-a-clients-vote-in-an-outage.md), on real processes.

**How it showed.** The first beacon node was stuck, with its source standing still, and the spare refused some slots' values. A validator client with a sound beacon node of its own had its votes refused in two of those slots (2 of 2, measured).
In one the signer had cast the stuck node's value, which no block can take. In the other the record had refused that too, and nobody voted.

**Cause.** A last resort comes before a client's turn, and counted as the signer's own value whatever its source.

**Fix.** No value is a last resort whose source is below one that the feed has shown in a recent slot.

**Test.** The `test_315_` story in `interop/` fails without the fix. In both of the tester's slots the client's vote is now signed (measured).

**Cost.** There is no last resort while a spare on another fork shows a higher source.

**Not covered.** If the chain justifies in the very slot for which there is only the stuck node's value, nothing shows that its source is old. Since [bug 365](365-a-last-resort-as-the-chain-justifies.md), a client that asks by 0.6 of that slot comes first.

**Attacked.** A tester reran the first case: the client's vote was signed in all five slots in which the stuck node's source was behind. On a chain that did not justify, the last resort was still cast in 4 of 4 slots; a spare on another fork was only read.

A later tester put a stuck first beacon node beside a spare that refused four slots' values, with the source right and with it old. Every slot was voted and aggregated (measured). A client's rival vote was not run again.
