# 1296. Late votes that a Sealcast fallback had handed over were posted again

**Fixed.** Found by a model that read the code.

**How it showed.** A node whose fallback is another Sealcast node offered it the same late votes again and again, and waited for them at a stop.

**Cause.** The fallback refuses a late vote with `slot_over`, and said only in words that a beacon node had taken it.

**Fix.** Such a failure has `handed_over: true`, and a node counts the vote as taken. An older fallback does not say so, and is treated as before.

**Test.** `test_1296_` in `interop/test_left_over.py`.
