# 1275. A slot that had just begun kept the homes and roster of a replaced epoch

**Fixed.** Found by a model that tested the core, on real processes.

**How it showed.** A node that was corrected 60 ms into a slot ended it with only its own 8 votes of 48 (measured). The same model saw that a node which had run alone by a wrong roster went on calling those slots witnessed.

**Cause.** Only committees were compared once a slot had begun, though homes decide the seats.

**Fix.** Nodes, operators and stated homes are compared too, and stakes where mergers are drawn. A slot that is prepared again also updates the links. One that keeps other homes or nodes is served, and is not witnessed.

**Test.** `a_slot_that_has_begun_with_no_vote_takes_the_homes_of_a_correction` and `a_slot_that_ran_without_one_of_the_chains_nodes_is_not_witnessed` in `own_chain/replaced/midway.rs` of the operator.

**Cost.** `liveness` says of no key that it was idle in such a slot.

**What is left.** A slot is stored without its roster. So its mark is taken back only by the life that ran it.
