# 1256. The shared record outgrew one request, and one reply

**Fixed.** Found by a model that tested the signer, and by one that read public reports of other stores.

**How it showed.** From 51,245 keys whose marks all differ, no pruning could be written, and seals failed with it. On etcd 3.4.16 a record of over 4 MiB could never be read again. A signer that had been paused had 250 ms to catch up in one reply.

**Cause.** The marks and the moves were one row each, and every read was one reply.

**Fix.** [Pages](../store-pages.md), and reads of 32 rows at one revision. After eight failures a look has 3 s.

**Tests.** `two_hundred_thousand_marks_that_all_differ_...`, `pages_that_are_replaced_leave_the_store_...` and `a_record_that_lacks_a_page_...`.

**Cost.** Format 2, at which a signer of `a1767648` stops.
