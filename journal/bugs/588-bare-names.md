# 588. One hostile roster node can hold up every watch

**Open.** Found by a model that read the limits.

**How it shows.** A node that names every validator in its answers keeps `liveness` at 503, until it is taken off the roster.

**Cause.** A name is a bare word, and is heeded.

**What was tried.** A build heeded a roster node's name only from the key's operator, from the asker itself, or from two nodes. On real processes it called a key idle that had just signed (`a_vote_that_the_api_refuses_is_not_denied`), which lets a second signer start. It was dropped.

**Why it is not fixed.** An honest node of the last release that alone has had a key's vote sends the same bytes as the liar, and can prove nothing. So no rule tells them apart while that release must be heard.
The liar could also offer votes for an unknown value, show false digests, or send one packet with other constants. A fix needs a new version of the wire, with the validator's signature behind each of those.

**Test.** `known_issue_588_a_roster_node_that_names_every_key_holds_up_none`.
