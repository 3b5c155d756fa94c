# 325. A node inside another program started before its keys were open

**Found by** a tester of clients.

**How it showed.** `Node::start` succeeded with a wrong password, and the node then said that it had crashed. A `stop` soon after a start left the folder locked, so that the next start failed.

**Cause.** Since bug 103, keystores are opened on another thread. The node said that it had started without waiting for that.

**Fix.** It says so once they are open. It still runs and gathers votes meanwhile.

**Test.** `a_start_waits_for_the_keystores_and_fails_if_they_do_not_open`.

**Cost.** `Node::start` takes as long as the keystores do, as its guide says.

**Attacked.** By reading only. Opening the keys does not wait for the feed, so a start cannot hang on a caller that feeds the node only afterwards; nothing was found.
