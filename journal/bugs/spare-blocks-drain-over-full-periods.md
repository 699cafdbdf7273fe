# A file's spare blocks drained when the pool was full several times

**Who found it.** Independent testing of the core.

**How it showed.** Random writes on a full pool alternated with sequential ones on a pool with space. The spare blocks went from 152 to 80, 10 and 2, and a reserved write then gave ENOSPC.

**Cause.** Spare blocks become extent nodes. When a later write merged the extents, those nodes went to the pool.

**Fix.** A write or a write-back that frees more nodes than it allocates adds the missing spare blocks.

**Rejected.** Checking at every overwrite: a fragmented file without a reservation would pay a round trip for it.

**Test.** `tests/regressions/core/spare_blocks_drain_over_full_periods.py`.
