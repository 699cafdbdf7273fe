# An unreadable sector was never repaired

## The problem

An independent test made one block of file data give EIO on one drive until it was written again, as a pending sector does. The replica gave up its role, caught up, and counted as redundant.
It failed again at each read of that file, and `fsck --data --repair` reported nothing. The catch-up compares stored page sums, which were equal, so it never copied the page.

Requesting the chunk would not have been enough. A store to a private mapping first reads the page, and that read fails too.

## Options

| Option | Verdict |
|---|---|
| Treat the file as damaged | It copies terabytes for one sector, and truncates the second copy of everything else first |
| Map zeros over the page, and repair it while serving | Hosts get EIO until the repair, and a checkpoint's `MADV_DONTNEED` would bring the zeros back |
| Overwrite the page when the read fails | A transient error would destroy the page of the only current copy |
| Overwrite the page when a join begins (chosen) | The file is incomplete by then, and the primary has the content |

The service keeps the regions whose reads failed across the restart of its server. The target of a join reads them again, and writes zeros only to the pages that still fail.
It gives those pages the sum of the zeros, so the ordinary comparison copies their chunks. A mark in memory would have been forgotten by a restart during the join.
A kill between the write and the flush of the sum leaves a damaged page, which the hosts' checksums and the background pass find.

The first version did not synchronize the zeros. The original test then still failed, since the drive saw no write until the kernel's writeback.

## What remains

If the only current copy has the unreadable page, each catch-up of its partner ends there, and that server restarts in a loop.
The fix needs a page that is marked as damaged without being overwritten, and stays so across starts. `unreadable_sector_of_only_copy_blocks_catch_up.py` is the expected failure.

## Tests

`tests/regressions/servers/unreadable_sector_is_never_repaired.py` failed without the fix.
