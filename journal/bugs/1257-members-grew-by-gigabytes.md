# 1257. etcd's members grew by gigabytes

**Fixed.** Found by a model that tested the signer.

**How it showed.** With two signers of 5,000 keys, each Raft entry took 25 kB of a member's memory (measured). etcd 3.4 keeps 100,000 by default.

**Cause.** A slot wrote two bytes for each key's seal, and two for its place in a membership. The loser's write enters the log too.

**Fix.** Memberships are written as runs, or as the steps between positions. A seal takes only the bits that name its batcher. An entry now takes 6 kB (measured), which comes to 630 MB with etcd's defaults, and to 36 MB with the `--snapshot-count 1000` that the guide now gives.

**Tests.** `seals_take_under_a_byte_a_key_...` and `a_packed_row_is_shorter_and_comes_back_whole_...`.

**What is left.** A slot's write still has those bits for each key that is on duty, since the record must say which batcher each has sealed.
