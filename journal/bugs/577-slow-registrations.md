# 577. Registrations that took a beacon node a slot always failed

**Who found it.** A model, by reading. It was then shown on real processes.

**How it showed.** A beacon node waits for its builders before it answers. The node hung up after three quarters of a slot, gave its client a 503, and posted them again for an epoch. Missed votes waited behind each try.

**Cause.** All posts had one deadline, and a backlog had one queue.

**Fix.** Registrations have three slots. Each kind of post is replayed beside the others.

**Test.** `test_577_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** A beacon node that comes back gets up to seven posts at once. Registrations that it hangs over are tried again later than before.
