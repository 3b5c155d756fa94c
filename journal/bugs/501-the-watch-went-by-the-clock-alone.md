# 501. Doppelganger protection went by the signer's clock alone

**Who found it.** A model that tested the signer, on real processes.

**How it showed.** With a clock 13 s behind at the start, the watch passed keys that were voting elsewhere, and they voted twice. With one 5 s behind, a lone signer took its own last votes for another's.
With one an hour ahead for a second, it stayed silent (all measured). And by the code, a key that had passed was no longer watched for while it waited for the next epoch or a vouch.

**Cause.** A key's first epoch was read from the clock once, when the key came.

**Fix.** The watch keeps the monotonic moment at which a key came. At each look it works out the first epoch from the latest that the time can be, and forgets quiet epochs from before that.
An epoch counts only once it has ended by the earliest time. A key that has passed is still asked about until it has signed anything, and is withheld if it is seen. A client's aggregate counts too, since beacon nodes call a key live for it.

**Tests.** Those about clocks in `crates/signer/tests/shared/watch.rs`.

**Cost.** No epoch counts before the chain and the peers have told the time. Each epoch in which passed keys still wait takes one more question to the node.

**What it left.** A duty in an epoch's first slot could come before the answer about the epoch that the key had sat out. [Bug 1231](1231-a-key-signed-before-the-answer.md) mends that.
