# A resize beside a fault zeroed another host's data

**Who found it.** A reading of [an earlier fix](write-back-zeroes-appended-records.md), which had suspected `fallocate`.

**How it showed.** A confirmed write of another host became zeros in the pool, beside an extending `ftruncate` or a hole punch. An extending `fallocate` did not show it.

**Cause.** The kernel zeroes the range in its pages after the reply: a hole always, and on Linux 7.3 also the last page from the old size on. That waits for the page of a READ, which served what another host had written there since. The write-back took the zeros for stores.

**Fix.** Each of the three calls records that range, until the daemon has taken the inode's lock or a request of the same thread proves that it has returned. A READ marks the data in it as zeroable.
So that a later store of zero does not fail, a READ that finds data there first tries to take the inode's lock.

**Test.** `tests/regressions/mount/resize_beside_fault_zeroes_appended_data.py`. `zero_store_after_resize_is_saved.py` checks the opposite mistake.

**Cost.** One more read for a fault in such a range. If it has data and the call is still in progress, the fault [can wait](hole-punch-beside-stores-waits.md) for 0.3 s.
