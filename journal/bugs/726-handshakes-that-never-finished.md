# 726. Readers a little over their share got no answer, and kept a signer out

**Found by** a model that tested the API. Our fix of [bug 642](642-strangers-kept-the-api-busy.md) caused it.

**How it showed.** With an RSA-4096 key, 100 clients with no token each opened a new connection every 4 s. After 24 s none was answered. A remote signer at their address never connected, and lost every vote (measured).

**Cause.** Each step of a handshake went to the back of one line. Once that was long, every handshake paid for its signature, and was given up before its last step.

**Fix.** Handshakes have a share of their own, in which the newest goes first among addresses that have used about as much. So what is paid for is finished, and a signer's every try has a fair chance.

**Test.** `in_a_long_line_of_handshakes_a_new_one_is_finished_before_many_are_begun`.

**What failed.** At first all that had used under 200 ms were alike, so readers at 100 other addresses kept a signer out. A model that attacked the fix found that. The classes are finer now, and a handshake keeps the one that it began in.

**Cost.** Strangers can take a tenth of a core, where they had a twentieth. Under a flood from its own address, a signer's first connection may still take several tries.

**What is left.** A signer at the readers' own address connected at once in one run, and after three slots in another. The readers get about 45 answers in 12 s, which is their share on a busy machine, and their other 70 tries time out (measured). The tester's case wants most answered, and still fails.

**Streams** without the token fall behind for the same reason. Off loopback, with 64 committees in 1 s slots, 16 of them were 12 slots behind after 30 s, and 48 were 25 behind. On loopback 48 kept up (measured).
Their events come to about two and seven times the strangers' eighth of the uplink. `known_issue_726_many_streams_without_the_token_keep_up` shows it.

**What was tried.** We [compressed those streams](../../experiments/wider-bounds/README.md). Events became 4.8 times smaller, but after 20 slots 48 streams were 14 behind in place of 16, and took 17 MB more (measured once, on a busy machine).
We infer that the strangers' share of CPU binds next. It would also help only clients that ask for it.

**No fix.** The promises give all strangers together a fixed share, so some number of them cannot all be served. To send the newest slot first would still miss each deadline, and skip slots. To refuse the later readers would let one squatter keep out all others.
