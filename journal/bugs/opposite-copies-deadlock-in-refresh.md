# Two opposite copies waited for each other

**Who found it.** Independent testing of the mount's fixes. b65b642 does not have it.

**How it showed.** After another host had truncated two files, simultaneous copies between them in both directions waited for 60 s, and gave ESTALE.

**Cause.** Each refreshed its source, which is the other's target. The kernel [drops a target's attributes](copy-within-one-file-gives-estale.md).

**Fix.** A copy flags its target, and then omits the refresh if its source is flagged. That breaks a cycle of any length, including a copy
within one file. Linux 6.12.124 splices with direct READs (`fuse_splice_read`), and needs no size. On a kernel that splices through the page
cache, that one copy depends on a short READ for the size, as `sendfile` does, and can copy zeros up to the old size.

**Rejected.** A timeout of 2 s lets timing decide. Copying in the daemon makes the kernel drop concurrent stores to the first and last page.

**Test.** `tests/regressions/mount/queued_opposite_copies_deadlock.py`. The original script nearly always missed: `__fuse_copy_file_range`
locks the source first, so the second copy waited in the kernel. The new one queues both on one lock.
