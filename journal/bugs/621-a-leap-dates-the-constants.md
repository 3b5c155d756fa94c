# 621. A clock's leap over a roster change cut its node off

**Fixed.** Found by a model that tested the open network.

**How it showed.** One node's clock was an hour ahead for three slots, across a change of the roster. Once it was right again, the node got no votes, and said that its peers' network files differed. That would have lasted the hour.

**Cause.** New constants hold from the slot that is being prepared when they are first seen, which was an hour ahead. When the clock came back they were the same, so the socket was not told again, and it used the old ones until that hour.

**Fix.** The follower keeps the slot from which it dated them, and tells the socket again when an earlier one is prepared. Forks and new wire versions take the same path.

**Test.** `constants_that_a_fast_clock_has_dated_are_dated_again_when_it_comes_back`.

**Cost.** None.
