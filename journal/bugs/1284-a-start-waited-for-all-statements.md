# 1284. A node that had lost its folder checked every stated home before it counted a vote

**Open: a fix was built, and undone.** Found by the benchmark `homes`, on real processes.

**How it showed.** With 10,000 statements its first slot was prepared after 1.7 s on a fast core (measured), so a slow node was not ready in 2 s.

**Cause.** The checks were joint and on all cores already, and each statement can move any later one.

**What failed.** A start took over 512 unchecked statements for true, and checked them afterwards. It then took 0.17 s (measured once). But a model that tested this put one forgery among 15,000, and `/homes` was false for about five slots.
A wrong answer is worse than a slow start, so we undid it.

**Left to try.** Let the boot hash vouch for the verdicts. No test shows the bug: it is a matter of speed, which the benchmark `homes` measures.
