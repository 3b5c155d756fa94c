# 1042. An import of many different histories stopped all votes

**Who found it.** A model that tested the signer with large inputs.

**How it showed.** A Keymanager import of 20,000 different last votes, as exited validators have, took 12 to 54 s, and the running keys cast no vote meanwhile. `import-history` took 153 s for 40,000 (both measured).

**Cause.** Each distinct last vote visited every mark, on the signer's thread.

**Fix.** One pass over the marks. Two more things could hold up votes, by reading:

- A linear change still takes the signer's thread for microseconds a key. One that may take over a hundredth of a slot now waits until the slot's votes are cast, and for the next slot if too little of this one is left. After two slots it goes ahead.
- A reply was made into JSON on the thread on which a remote signer's votes leave. It is now made on another.

**Measured,** once each, with 64 running keys on three cores of a busy machine. No slot lacked a vote. The times include the waits, and `sealcast-history`.

| histories | signer | slot | `POST` | `DELETE` |
| --- | --- | --- | --- | --- |
| 200,000 | in the node | 1 s | 2.3 s | 3.2 s |
| 200,000 | remote | 1 s | 2.6 s | 2.7 s |
| 1,000,000, near the limit of a request | remote | 4 s | 10.8 s | 17.1 s |

What each of the three changes gains alone was not measured.

**Tests.** `different_last_votes_cost_an_import_...`, `an_import_in_one_pass_...` and `a_large_change_of_keys_waits_...`.

**Not taken.** An import in pieces, with votes between them. The keys and the marks are one row each, so every vote's sync in between would write them whole.
