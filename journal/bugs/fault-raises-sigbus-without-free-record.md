# A fault in a reserved range raised SIGBUS without a free record

**Who found it.** Independent testing with recorded histories.

**How it showed.** Empty files had used up the records, and blocks were free. In a range of `fallocate`, `pwrite` succeeded and a page fault raised SIGBUS.

**Cause.** The fault needs the file's mapping lock, whose record `fallocate` does not reserve.

**Fix.** The lock's record [takes a block](directory-flock-hangs-on-full-pool.md).

**Test.** `tests/regressions/mount/fault_raises_sigbus_without_free_record.py`.

**What remains.** With neither a free record nor a free block, the first fault of a file still raises SIGBUS.
