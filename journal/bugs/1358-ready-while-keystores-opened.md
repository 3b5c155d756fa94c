# 1358. A node said `ready` while its keystores were still opening

**How it showed.** Found by a model that tested the signer. On a first start with many keystores, `node/health` said `ready` for minutes in which no key could vote.

**Cause.** Health went by what the signer reported, and there was no signer yet.

**Fix.** It says `not signing`, with the reason `opening_keystores`. The status stays 200, since other signers can vote through the node.

**Test.** `the_doctor_fails_a_node_until_its_keystores_are_open`.
