# The first write to a reserved block gave ENOSPC

**Who found it.** Independent testing of the core and the library, on the earlier fixes.

**How it showed.** On a full pool, in three ways: a write of 128 KiB into a reserved range that had data; a write after a descriptor's second `fallocate`; and a write after many overwrites outside the reserved range.

**Cause.** The spare blocks covered only 32 KiB of copies. A second `fallocate` that found no hole added none. Any overwrite of the file may use them, and keeps those that become extent nodes.

**Fix.** A file with reserved overwrites has up to 256 more spare blocks, and each such `fallocate` tops them up. For the third case, a file that has spare blocks gets more as it grows, and keeps them for all of its blocks while one is unwritten. That costs 3% of its size.

**Test.** `tests/regressions/core/large_write_to_reserved_written_range_fails.py` and `tests/regressions/core/second_fallocate_reserves_too_few_spare_blocks.py` and `tests/regressions/core/unreserved_overwrites_consume_reservation.py`.

**Rejected for the first case.** A short write would have cost no space, but a write of up to 1 MiB is promised to be atomic.

**Rejected for the third.** At first I looked only for ways to refuse those overwrites. Refusing the spare blocks to every overwrite fails the second write to a reserved block, which each small sequential write is. Refusing them below a threshold does the same to scattered writes. Telling the two apart needs a bit in each extent, and so a new format.
