# 309. Other posts pushed a missed fee recipient out of the backlog

**Who found it.** A tester of clients and beacon nodes, by reading. A test of the backlog then showed it.

**How it showed.** After 2,048 other posts, or one `register_validator` of over 8 MB, a beacon node that came back was not given the fee recipient that it had missed. It could then have built a block that pays its own default.

**Cause.** All kinds of post shared one bound on number and bytes, and the oldest went first.

**Fix.** Each kind has the bounds to itself, and its newest post always stays.

**Test.** `posts_of_one_kind_push_out_none_of_another`.

**Cost.** A backlog can hold five times as much: 40 MB, or 80 MB if every kind's last post is as large as the API allows (calculated). The backlogs of several beacon nodes share those bytes.

**Attacked,** by a tester who did not write the fix, on real processes (measured). A spare missed two fee recipients, a registration of 9 MB and 2,100 subscriptions. On its return it got both recipients in order, and the registration. The old program gave it none of them.
