# 1205. `622ec361` signed beside a shared record

**Fixed.** Found by models that tested the signer and the operator's commands.

**How it showed.** One signer of a pair went back to that release, began a local record, and voted twice in each slot.

**Cause.** That release does not read the marker.

**Fix.** While keys are shared, both copies of `sealcast-history` have version 3, which all earlier releases refuse. An export writes version 2 again.

**Test.** `test_1205_` in `interop/test_leavings.py`. The testers' cases ran the real `622ec361`, which exits with 2.

**Cost.** `a1767648` refuses those folders too; [the decision](../leavings.md) says why. Read-only keystores on a new data folder stop no old release.
