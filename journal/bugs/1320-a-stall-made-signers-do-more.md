# 1320. After a stall, signers did more work, and kept the network down

**Fixed, but for the slot of singles after a restart.** Found by a model that tested the limits. Twelve nodes got a few percent of a core for some slots, and then held 2% to 52% of the votes for six more, with their CPU back.

**Cause.** Two missed votes switched a signer to singles for eight slots ([bug 510](510-batches-left-no-time-to-vote.md)), and so did one slow sync. Singles are cheaper only for small groups: they cost 3 times as much for 2,048 keys, and 18 times for 50,000.
The signer also signed on past the slot's end, so that the next slot's votes were late too.

**Fix.**

- The fallback is chosen for each group. One of ten keys or more is still sealed.
- A slow disk stops seals only if the singles would take less time than a sync, and than half of the slot.
- Signing stops at the slot's end, and the rest is reported as missed. Beside a beacon chain it goes on, since blocks still take those votes.

We did not end the fallback early. It can no longer cost the signer more, and each try at a batch that fails costs a slot.

**Tests.** The three in `crates/signer/src/tests/short_of_time.rs`.

**Cost.** A large signer on a slow disk waits for two syncs in a slot, and not one.

**What is left.** A restarted signer must send a slot of singles. 12,000 take 2.6 s on half a core (calculated from the simulator's prices), so a late head leaves no time for them.
One table for the whole slot would save an eighth. Adding in affine form, with one inversion for many keys, should halve the rest; that is new arithmetic on secrets, and was not built.
