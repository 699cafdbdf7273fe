# Stores reappeared after an open with `O_TRUNC`

**Who found it.** Independent testing on several kernels.

**How it showed.** On Linux 6.12, a program stored into a mapping, unmapped it, truncated the file by an open, and extended it. The file had the old stores in place of zeros.

**Cause.** Before Linux 6.16, neither `munmap` nor that open waits for a queued WRITE. It arrived after the extension.

**Fix.** The OPEN first saves the stores and [waits for their WRITEs](saved-stores-are-reported-lost-after-rename.md). A later WRITE has no changed byte.

**Test.** `tests/regressions/access/truncated_stores_reappear.py`, which shows the bug only before Linux 6.16: `tests/guest/run 6.12 -- python3 SCRIPT BINARY`. A GoogleTest version, which kept the mapped descriptors open, passed without the fix and was dropped.

**Cost.** The open saves data that it then discards.

**Superseded.** The kernel now [truncates by a SETATTR](append-beside-truncating-open-overwrites-data.md), before which it waits for those WRITEs itself.
