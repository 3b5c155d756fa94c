# 1359. Idle connections closed a builder's event stream

**How it showed.** Found by a model that tested the clients. Off loopback, with 512 idle connections from the builder's address, its stream was the first to be closed.

**Cause.** Every kind of room set or cleared the mark that spares a stream's connection. The room for the request's body was given back after the stream had begun.

**Fix.** Only a room for streams touches the mark. On the boot port, it now stays on any connection that has asked for a file.

**Test.** `a_connection_counts_as_a_stream_s_for_as_long_as_that_lasts`.
