# 1321. A node whose head came late used up its links' answers

**Fixed for a slot's first head.** Found by a model that checked a record of clients' requests, with no fault. On a roster of two, a node that got its head at half slot ended without 1,568 of 2,400 timely singles. In slots of 12 s a builder lost late votes in the same way.

**Cause.** The node kept asking for votes that it could not check. A link has fewer answers than the committee has seats, and a stranger's has 48 however long the slot is. When the head came, the only holder could send nothing more.

**Fix.** From one-third slot on, a node that has been sent votes and knows no value asks for nothing until it learns one. A stranger's 48 answers are for each 4 s.

**Test.** `a_node_with_no_value_asks_for_nothing_until_it_has_one`. Both real cases pass.

**Cost.** Such a node also changes its suppliers only once it has a value.

**What is left.** A node that knows one head, and learns a second late, still asks for that one's votes meanwhile. Nobody has tried whether that loses any.
