# A refused hole punch had destroyed data

**Who found it.** Independent testing of the core and the library.

**How it showed.** On a full pool, punching 3 MiB and 100 bytes of a base file gave ENOSPC, and the first 3 MiB then read as zeros.

**Cause.** The hole was punched 1 MiB at a time, and the partial block at its end, which needs a new block, came last.

**Fix.** The first transaction does everything that takes space: it splits the first extent and zeroes the partial blocks at both ends. The later ones only free blocks, and have emergency priority.

**Wrong guess.** The first version of the library test expected ENOSPC after one large file had filled the pool. An append that fails still leaves a few blocks, so the punch succeeded. The test now takes the rest with small files.

**Test.** `tests/regressions/core/failed_hole_punch_destroys_data.py`; `ReservedBlocksTest.HoleIsPunchedWholeOrNotAtAll`.
