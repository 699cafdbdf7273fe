# A refused `fallocate` of a file in use kept the free space

**Who found it.** Independent testing of the core and the library, on the earlier fixes.

**How it showed.** A program with a mapping of its 4 KiB file asked for nearly all free space, got ENOSPC, and left 1 of 461 MiB free.

**Cause.** The early check forgot the spare blocks, so the call filled the pool before it failed. The [rollback](failed-fallocate-frees-blocks-of-another.md) then gave up for any mapping or change of the file.

**Fix.** The check counts the spare blocks, so such a call takes nothing. A mapping no longer protects blocks beyond the size.

**Test.** `tests/regressions/core/refused_fallocate_of_used_file_fills_pool.py`.

**Limit.** If another host takes the space during the call, and somebody also changes the file, the blocks stay: that change may have been another `fallocate`, which relies on them.
