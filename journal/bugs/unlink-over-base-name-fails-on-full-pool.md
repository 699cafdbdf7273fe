# unlink of a file over a base name failed on a full pool

**Who found it.** Independent testing of the core and the library.

**How it showed.** Without a free record, 20 of 20 unlinks of files that had been renamed onto names of the base image gave ENOSPC.

**Cause.** Such a name becomes a whiteout, whose record was allocated with normal priority, although it replaces a record.

**Fix.** It has the removal's emergency priority. The first version left the replaced record in the removal log, which [used up the reserve](whiteouts-exhaust-emergency-reserve.md).

**Test.** `tests/regressions/core/unlink_over_base_name_fails_on_full_pool.py`.
