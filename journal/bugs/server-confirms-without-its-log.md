# A server confirmed changes into a removed log

## The problem

An independent test removed `.NAME.log` under a running server. The server kept writing to the unlinked inode, and a kill then lost 50 of 50 confirmed files.
After `cp -al`, the next start refused the log for its second link, and its error said "remove it", with the same loss.

## Options

| Option | Verdict |
|---|---|
| Check the log every 100 ms, like the image | It confirms for up to 100 ms into a file that no recovery finds |
| Check after each flush | A write to the ring's last block gives a truncated log its size again |
| Check before each group's write, and every 100 ms (chosen) | No change that was requested after the removal is confirmed. It costs one `statx` for each group, beside a write and a flush. That cost was not measured |
| Create a new log while serving | It needs a checkpoint without a log beside running changes |

The check compares the inode number and the size of the name in the directory, so it also sees a replacement. The link count of the open file would miss a rename.

Failing like a disk was not enough: the changes that were confirmed *before* the removal are then only in memory, and the exit would have lost them.
So changes keep marking their pages after a failure, and the close of the log writes those pages to the image. The memory is between two changes then, which SIGKILL could also leave.
The trailer is first advanced beyond the log's end, so that a log that is put back cannot be replayed over a partly written image.

The refusal of a second link stays, because another user can create such a link in a shared directory. Its error now advises a copy.

A log that is overwritten in place at its full size is noticed only by the next recovery.

## Tests

`server_confirms_without_its_log.py` and `error_advises_removal_of_linked_log.py` in `tests/regressions/servers` both failed without the fix.
