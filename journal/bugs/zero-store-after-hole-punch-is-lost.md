# A store of zero into a refilled hole was lost

**Who found it.** Independent testing of truncations. It came with [an earlier fix](resize-beside-fault-zeroes-appended-data.md), and was in no release.

**How it showed.** One process punched a hole and stayed idle. Another refilled it, wrote from its mapping of that page to the same file, and stored zeros there. `msync` gave EIO, and the old bytes stayed.

**Cause.** The fault ran inside a write that held the inode's lock, so the daemon could not take that lock to prove that the punch had returned. It marked the page's data as zeroable.

**Fix.** Two more proofs clear the range: a WRITE that is known to be synchronous, and a punching thread that is blocked in a call such as `poll` or `futex`.

**Failed attempt.** The first proof alone. From Linux 6.13 on, any WRITE may be asynchronous, and then holds no lock.

**Cost.** One read of `/proc/TID/syscall` for a fault on data in such a range.

**What remains.** By reading: the EIO, and 200 ms for each such fault, if the punching thread is running, in another call, gone or untraceable, and no synchronous WRITE is known.

**Test.** `tests/regressions/mount/zero_store_after_write_from_mapping_is_lost.py`.
