# 20. A log could kill or hang the process, and a task could die unnoticed

**How it showed.** With the guide's own `2> node.log`, a node exited with 101 six seconds after its disk filled. A signer apart did the same when its log's reader
went away. When the reader only stalled, votes stopped, the API hung and SIGTERM did nothing. When the reader was away for three slots, the node lived on and said
that it was well, but never logged a slot or set its coverage again.

**Cause.** Each thread wrote its own lines, and so waited for the reader. The logging library reports a failed write with `eprintln!`, which panics if it fails too.
And nobody watched the node's tasks, so that panic ended one of them in silence.

**Fix.** One thread writes standard error, behind a queue of 1 MiB that drops lines when it is full. Reports of panics and the last error go the same way. It says how
many lines were lost once it can, and a process that ends waits a second at most for it. Signals have a thread of their own, which ends the process with code 1 if an
orderly stop takes over 10 s. It also catches SIGXFSZ, so a log that reaches `ulimit -f` is only a full disk. Every task of a node that nobody waits for is started through
`Handle::spawn`, and its panic ends the node with code 1, as a panic on the main thread of a node or a signer now does too. The thread that looks up the roster's names is watched by the network thread.

A task that serves one request, or sends one post to a beacon node, is left out on purpose. Its panic is logged and its caller gets an error. Otherwise any such bug would
let a stranger end the node.

**Tests.** All in `crates/operator/tests/it/process.rs`: a node and a signer apart must vote and obey SIGTERM with a full, a closed and a stalled log; a process that is
stuck must end; and a panic that is planted in a task must end each. The first reproductions pass.

**Cost.** Two more threads, and up to 1 MiB. `kill -9` can lose the lines that are still queued, as a rule none. A stop that would have taken over 10 s is now a crash,
which is safe, but can cost the rest of an epoch's votes.

**Attacked.** A second reader ran nodes with standard error closed, and with a log that reached `ulimit -f`. Both counted every vote, and stopped in order. But a command still
panicked if its *output* was closed, so `keys new --count 2 | true` stopped between two keys. Commands now finish their job. Output that is lost for another reason than a reader that has gone
gives code 2 (`a_command_finishes_its_job_whatever_becomes_of_its_output`). A panic while the network file is read again was left as it is: it is logged, the node goes on as with any bad file,
and ending it would end all nodes at once. No existing test was changed.
