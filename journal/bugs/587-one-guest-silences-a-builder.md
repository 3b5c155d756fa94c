# 587. One guest's vote kept a builder from saying that anybody did not vote

**Found by** a model that reviewed the security notes.

**How it showed.** A stranger that was first to bring a builder any valid vote made its `liveness` a 503 for every idle key.

**Cause.** A guest that brings votes may be cut off from the roster, with more than fit its share. The builder gave up the whole slot for that.

**Fix.** It doubts only the validators with the same operator as one of those votes, or like it with none. The slot is still not marked witnessed.

**Test.** `a_builder_that_is_given_votes_by_a_fellow_denies_none_of_their_operators_in_that_slot`.

**Cost.** A cut-off guest that also runs another operator's keys, none of whose votes get through, is not noticed. No roster node notices it either.
