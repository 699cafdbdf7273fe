# An unreadable sector was never repaired

## The problem

An independent test made one block of file data give EIO on one drive until it was written again, as a pending sector does. The replica gave up its role, caught up, and counted as redundant.
It failed again at each read of that file, and `fsck --data --repair` reported nothing. The catch-up compares stored page sums, which were equal, so it never copied the page.

Requesting the chunk would not have been enough. A store to a private mapping first reads the page, and that read fails too.

## Options

| Option | Verdict |
|---|---|
| Treat the file as damaged | It copies terabytes for one sector, and truncates the second copy of everything else first |
| Map zeros over the page, and repair it while serving | Hosts get EIO until the repair, although the partner could serve them |
| Overwrite the page when the read fails | A transient error would destroy the page of the only current copy |
| Overwrite the page when a join begins (chosen) | The file is incomplete by then, and the primary has the content |

The service keeps the regions whose reads failed across the restart of its server. The target of a join reads them again, and writes zeros only to the pages that still fail.
It gives those pages the sum of the zeros, so the ordinary comparison copies their chunks. A mark in memory would have been forgotten by a restart during the join.
A kill between the write and the flush of the sum leaves a damaged page, which the hosts' checksums and the background pass find.

The first version did not synchronize the zeros. The original test then still failed, since the drive saw no write until the kernel's writeback.

## The only current copy

If the partner was replaced first, each catch-up ended at the unreadable page, and the sole replica restarted about 10 times a second. One sector stopped the whole member.

A sole replica therefore maps anonymous zeros over each page that still fails, and marks it as damaged. Its file does not change, so a transient error loses nothing.
Rule 21 then repairs the page from an older copy that has the expected sum. Otherwise only the page's file gives EIO, until `fsck --repair` removes it.
A checkpoint does not release a substituted page, since an anonymous page would become zeros again.

The target of a join does not use this, because its drive would see no write before the next checkpoint.

## A single server

It exited at the failed read, and again after each restart. It now maps zeros over the page too, but only where hosts have checksums, so that the zeros give EIO and are never returned.
After 64 such pages it exits as before: the whole disk has then probably failed, perhaps only for a moment, and `fsck --repair` would remove intact files.
`tests/regressions/disks/unreadable_block_stops_single_server.py` fails without this.

## Tests

`unreadable_sector_is_never_repaired.py` and `unreadable_sector_of_only_copy_blocks_catch_up.py` in `tests/regressions/servers` both failed without their fix.
