# How the shared record stays small, however many keys it has

**Problem.** Models that tested the signer found that a row, a request, a reply and etcd's log all grew with the keys, until nobody could start: bugs [1256](bugs/1256-the-record-outgrew-a-request.md) to [1259](bugs/1259-an-import-starved.md).

**Decision.** [Paging](../crates/signer/src/record/shared/snapshot/pages.rs) lies below the meaning of any row. A row of over 64 KiB is cut where its content says, each page is named by its hash, and the row only lists them.
New pages go ahead in writes of 1 MiB, and count for nothing until the one write that replaces the list. So a change is as atomic as before, and [the argument for safety](shared-record.md) stands. A read takes 32 rows at a time, at one revision.
The list still has 16 bytes for each 32 KiB, which is 3 kB for the marks of 200,000 keys (calculated).

| option | verdict |
| --- | --- |
| Cut the marks and the moves by key | Each kind of row needs its own rule, and a pruning would no longer be one write with its marks. |
| Pages of a fixed length | One byte more near the start moves every page, so each pruning would write 6 MB. Now it writes a few pages. |
| Write pages outside the sequence of heads | No signer would be overtaken by them. But a sweep could then delete a page between its write and its use, which needs a second kind of condition. |
| Have readers work out which pages were deleted from the lists alone | A write has 128 steps, and an import can free more pages than that. So a row lists the spare ones. |
| Compress rows | Sorted random numbers of 16 bits have little for a general method to find. A seal needs only the few bits that name its batcher. |
| Believe a gap sooner | A clock that leaps and comes back would then cost all slots up to the leap. Thinning bounds the bytes and risks only batches. |

## At 200,000 keys

Two signers, three members and a node shared four cores of a busy machine, with 1 s slots, 32 to an epoch, on a chain that had long been running. Every key had an imported vote and block of its own. All figures are measured.
The import took 4 s. The record had 15.8 MB after it, and 18.7 MB after 110 slots, while the gap was not yet believed. etcd's file had 22 MB.

In each of two runs, 2 of 108 slots had no vote. In the first, whose logs were read, both were the first of an epoch. One such slot with no write of the marks was 735 ms late too, so most of that time is not the store's.
In the epoch after an import each slot writes the marks, which then added about 300 ms. They now skip the renumbering where it changes nothing; what that gains was not measured by itself.

## Beside the last release

A paged or packed row begins with ten bytes that are no number, and its write makes the head's format 2. `a1767648` stops at that format with its own message. If the head is then deleted by hand, it fails to read such a row, and signs nothing.
To change the format at once would stop the old signer while the upgraded one is still barred. An old signer that loses every race writes nothing, so its presence cannot be seen. A record that is in use therefore stays plain for 4,096 writes of a contact, unless a row passes 1 MiB.

With real processes of both releases, 3,000 keys and three members, no vote was lost in 47 slots: through the upgrade of one signer, its death, and an import that changed the format (measured).
