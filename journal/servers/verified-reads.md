# Verified reads: only the primary declares data lost

**The problem.** Hosts verify records and data blocks, so [a primary skips those pages](page-repair.md) when it serves a read. A wrong checksum on a host thus says only that *one* replica is damaged.
Version 1.3.0 took it for a loss: [reads gave EIO](../bugs/damaged-block-of-primary-gives-eio.md), and [`fsck --repair` removed files](../bugs/repair-removes-file-that-a-replica-has-intact.md).

| Option | Result |
|---|---|
| The primary verifies every read | Rejected when page sums were added: it costs a page sum for each 4 KiB of every hit |
| A new request, "verify these pages" | Needs a level, so it would not work with the servers of 1.3.0 |
| A stricter guard between the verification and the repair | Any guard is a check at one instant, and the roles can change after it |
| Verify only the pages of a file before its removal | The repair also drops names and records, and frees what they referred to |
| **Precede each read with a load of one word of each page** | Chosen. A primary verifies and repairs the page of every load already, so no server changes |

**The same primary.** The loads and the read are separate batches, since a full batch has no room for the loads. Nothing reconnects between them, and a failover changes the epoch, so a read on another primary fails, and both are repeated.
A dependent read has no known range beforehand. Any backend may skip one, so the connection reports each as skipped.

**A page without an intact copy** means different things to the two users. A sole primary refuses it too, although its stopped partner may be intact.

- The repair stops with EAGAIN. It goes on only after the primary has accepted the page, which needs a running backup.
- A host reads once more without verification. Otherwise one damaged record would make the intact records of its page unreadable.

**Where a host repeats.** The first plan put the repetition into `Volume::run_operation`. That has three gaps:

- Eviction and the usage records call `run_transaction` directly, so the repetition is there.
- Six callers discard the error inside their transaction, and some then replace the record. All read it through `read_slot`, which now requests the repetition itself.
- The metadata cache keeps the damaged copy for as long as its slot is unchanged, and a page repair does not change the slot. So the repetition bypasses that cache, and replaces the copy.

A listing repeats its scan, and a scan of the table passes a damaged record to a transaction.
