# 961. One follower got an overlapping batch's votes after the deadline

**Open, and not traced.** Found by a model that played the audit's `shared-keys` on real processes.

**How it showed.** Two signers with common keys gave overlapping batches to mergers of two rows, at 1.12 and 1.23 s. The second signer was killed at 1.44 s, and the first split its batches by 1.56 s.
Twelve nodes had the second's 11 other votes by 2.0 s. One follower of its row lacked just those at the deadline, while it went on counting others, and had them at 3.64 s (measured).

**It is not short CPU.** Seed 261968455 missed 11 such votes at one node both at `49c3eb68` and at `c305bc52`. The second time, that node used 180 ms of CPU in the slot, and nothing else missed in 4,480 cases.

**What failed.** Three models of that slot on whole cores never missed, in 1,600 seeds. In a slower build that logged the slot's messages, the same seed did not miss there.

**Test.** `SEED=261968455 audit/all shared-keys`, in slot 81. No expected failure shows it, since it depends on the timing of real processes.
