# 244. "Upgrade all nodes together" could stop a chain from justifying

**Found by** a reader of the network guide.

**How it showed.** Three nodes with their signers inside ran on an external chain that justifies by their votes, and were all stopped for two slots. No vote was cast in the five epochs that followed. Once each was vouched for,
the chain justified in the next. With the signers apart and left running, it justified again in the first whole epoch (both measured, one run each).

**Cause.** A signer that starts waits for a source that no forgotten vote can exceed, and the chain cannot give one without those signers. That rule is right, and has [no safe exception](no-fix.md#signers-that-all-restart-together). The advice was wrong.

**Fix.** The [guide](../../docs/guides/network.md#upgrading) now says to restart only the nodes together, signers in small groups, and else to vouch straight after the start. The chain team's guide warns of it too.

**Test.** None is new, since no code changed.
