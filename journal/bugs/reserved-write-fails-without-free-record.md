# A write into reserved blocks failed without a free record

**Who found it.** Independent testing of the core and the library.

**How it showed.** With all records used and 98% of the data heap free, 4 of 16 first writes to allocated blocks gave ENOSPC.

**Cause.** An extent node of up to 12 entries is stored in the record heap, and spare blocks supply only blocks.

**Fix.** Such a node takes a block when no record is free.

**Test.** `tests/regressions/core/reserved_write_fails_without_free_record.py`.
