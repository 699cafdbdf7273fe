# fallocate of a written range reserved nothing after a close

**Who found it.** Independent testing of the core and the library.

**How it showed.** After `fallocate` of a written range and any `close`, the first overwrite on a full pool gave ENOSPC.

**Cause.** An overwrite needs the spare blocks, and `close` freed all of them if the file had no unwritten block.

**Fix.** A `fallocate` that covers a written block marks the inode, and a marked file keeps its spare blocks until it is emptied, or closed while immutable. The flags byte has no free bit, so the mark is in the device field, which a regular file did not use.

**Rejected.** Keeping the spare blocks of every allocated file: 64 KiB for each output of a linker that calls `fallocate` first. Keeping them while another handle is open: `fallocate -l` and a later `open` would still fail.

**Cost.** 16 blocks, and one for about every 30, for each such file.

**Test.** `tests/regressions/core/fallocate_of_written_range_reserves_nothing.py`; `ReservedBlocksTest.AllocatedWrittenBlocksStayReservedAfterClose`, which is deterministic.
