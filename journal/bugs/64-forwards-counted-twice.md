# 64. The counter of forwards counted every repeat

**Found by** the promise check.

**How it showed.** Twice, `sealcast_forwards_total` rose by more in a slot than there were votes: by 3,022 for 2,757, and by 3,303 for 2,863.
Read as the second promise defines a forward, that is a breach of it.

**Cause.** It was the counter. A forward is one distinct message, to however many peers, but the counter rose each time that one was pushed again, as it is when
peers are silent or have restarted. We ran both seeds with a build that traced each push. In 1,060 slots of nodes, no distinct message lacked a new validator, and
the worst slot had 2,379 pushes of 667 messages (measured). Neither run reached the first figures again.

**Fix.** That series now counts distinct messages, and `sealcast_pushes_total` counts what it did before. The check's clause is unchanged.

**Test.** `a_message_that_is_pushed_again_counts_as_one_forward`.

**Cost.** About 100 bytes for each forward of the running slot. A chart of that series shows less than it did.

**Attacked.** A second reader read it, and ran nothing. The core lets a message be a new forward only if it holds a new validator, so a slot's set has at most one entry
for each seat, and it is dropped when the slot ends or is no longer held. The count is true but for one case. It tells messages apart by committee and signature, and the
core also by seats, so two forwards to which colluders have given one signature count once.

**Mended.** The counter now tells messages apart as the core does, by their seats and form too: `forwards_that_share_a_signature_are_counted_apart`. It keeps each forward's seats until the slot ends.
