# `prune --created-*` failed beside the rename of an unrelated directory

**Who found it.** Independent testing of [an earlier fix](prune-fails-beside-touched-directory.md). No release had it.

**How it showed.** A matching file is outside the tree. Another host keeps setting the times of a directory in the tree, and renaming one outside it. 10 of 10 runs exited with status 1, although they left no matching entry.

**Cause.** The count of directory moves is that of the whole pool. Once it changes, each new change time of a directory in the tree counts as a move.

**Rejected.** Comparing each directory's parent: a directory that moves away and back has the same one, so a poisoned entry could remain with exit status 0.

**Wrong guess.** That a fix needs a count of moves for each directory, which the format lacks. Whether a directory has moved is irrelevant if the scan has listed it.

**Fix.** A changed directory is ignored if the scan has listed it, and the scan is complete: each name of a directory opened the inode of its listing, and no unverified entry that the scan found still exists.
An unchanged file is in each listing of its directory, and so is an unchanged subdirectory. So a complete scan can only have missed a file below a changed directory that it has not listed, and that still causes another scan.
An incomplete scan is judged as before.

**Cost.** With `--created-*`, one `fstat` for each directory, and for each 512 files of a larger one.

**Limits.** The status is still 1 if a matching file is elsewhere, and each of the 8 scans meets a moved or removed directory of the tree, or a mount point, while one of its directories changes and any is renamed.
By reading, a directory that is created during a table scan counts as new, so an entry that moves into it during that scan is missed if the directory moves during the next directory scan. That is older than this fix.

**Measured.** Beside random exchanges and moves of the tree's directories, none of 189 runs exited with 0 and left an entry. 13 exited with 1 and left none (before: 41 of 189).

**Tests.** `PruneMoveTest.SucceedsBesideTouchedDirectoryAndUnrelatedRename`, and `regressions/operations/prune_by_origin_fails_beside_unrelated_directory_rename`.
`PruneMoveTest.ReportsEntryWhoseDirectoryIsExchanged*` cover the two conditions of a complete scan.
