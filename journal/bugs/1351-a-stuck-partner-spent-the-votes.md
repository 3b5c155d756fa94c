# 1351. A signer with a stuck beacon node spent its healthy partner's votes

**How it showed.** Found by a model that tested the signer. One of two signers of a shared record had a beacon node that got no more blocks. Two epochs later 26 of 64 votes reached no block, and that signer's `/health` said `ready`.

**Cause.** Its old head gave it other committees. It recorded a vote for each key whose false duty came first, and the healthy signer was then refused. Nothing compared its chain with the one that the record showed.

**Fix.** Beside a beacon chain, a signer compares what its feed has given it in this life with the recorded votes of this epoch and the last (`crates/signer/src/lag.rs`).

| the record has | the signer |
| --- | --- |
| a later source than it has ever had, or a new head while its own has stood for a whole epoch | decides nothing new, as `chain_behind`. It still signs what the other decides |
| a new head since its own came | waits an eighth of a slot for the other to decide. After two slots its health says `chain_behind` |

It refuses only votes that no block could hold, since it cannot know whether the other signer lives, or holds the same keys. To refuse whenever the record has a later source than the present one would also stop a healthy signer after a deep reorg. This rule still refused too much, and [1460](1460-a-vote-on-an-orphan-stopped-the-partner.md) narrows it.

**Tests.** `a_signer_whose_chain_is_stuck_spends_no_vote_and_says_so`, `a_signer_on_a_minority_branch_decides_nothing` and `signers_on_a_chain_with_no_blocks_go_on_voting`. The wait has no test of its own. The finder's case now has 64 of 64 in each epoch.

**Cost.** A signer that is a block behind a partner who has died votes an eighth of a slot later, until its next block.

**What is left.** Two live branches with the same source look alike, and so do two seeds of an external chain. Votes that a validator client asks for are not compared.
