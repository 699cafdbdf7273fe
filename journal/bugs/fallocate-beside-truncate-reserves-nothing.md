# `fallocate` beside a truncation succeeded without its blocks

**Who found it.** Independent testing of the core.

**How it showed.** One host reserved 32 MiB while another opened the file with `O_TRUNC`. The size was 32 MiB, but only 20 to 29 MB were reserved.

**Cause.** `fallocate` takes many transactions, and the last set the size without checking that the blocks of the first still existed.

**Fix.** If another call has changed the file meanwhile, the last transaction checks the range, and the call starts again if blocks are missing. Its fourth attempt commits anyway, and then reserves the missing blocks, or [gives ENOSPC](fallocate-succeeds-without-reservation.md). Whatever frees blocks after that commit is ordered after the call.

**Failed first.** Starting the whole call again until the range was complete. Beside a hole punch in each millisecond, 36 of 126 calls used up their 64 attempts, and gave EBUSY. Next, always committing first: the simulator then showed calls that failed with ENOSPC or EINTR, and had changed the size.

**Rejected.** Ordering the call before the truncation, and keeping the size: a hole punch frees blocks too, and then the size must grow.

**Test.** `tests/regressions/core/fallocate_beside_truncate_reserves_nothing.py` and `fallocate_beside_hole_punch_gives_ebusy.py`.
