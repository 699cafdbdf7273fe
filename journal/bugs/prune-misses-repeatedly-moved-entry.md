# `prune --created-*` left an entry that was moved during each scan

**Who found it.** Independent testing of [the previous fix](prune-misses-entry-renamed-during-scan.md), in 25 of 70 runs.

**How it showed.** Another host kept moving five entries between the directories of a tree. `prune` left them, and exited with 0.

**Cause.** A move from a directory that a scan has not listed into one that it has leaves no trace in the scan. No number of scans proves that nothing is left.

**Fix.** An inode never leaves its table slot. After its first scan, `prune` asks the daemon for the change times of the matching files, and of the directories, in the whole table.
It scans and evicts again, and repeats the request. A file is verified if it is gone, if the scan saw that it is no entry, or if neither it nor a directory below the root has changed.
The set of unverified files only shrinks. If it is not empty after 8 scans, the exit status is 1.

**Tests.** `PruneMoveTest`, which moves a file or its directory after each listing, and `regressions/operations/prune_misses_repeatedly_moved_entry`.

**Cost.** At least two table scans for a directory with subdirectories, with one pool operation for each directory and matching file of the pool.
Beside `poolfs bench --rate 10000`, with 100,000 matching files elsewhere in a pool of 4 GiB, six runs each took 0.55 to 1.05 s mapped (before: 0.13 to 0.42 s), and 2.5 to 4.2 s over TCP (0.8 to 1.1 s), on a busy machine.
The status is also 1 if a matching file elsewhere is renamed or linked during each of the 8 scans, or if [directories below the root move](prune-fails-beside-unrelated-directory-rename.md) during each while such a file exists.

## Limits

For whole cache trees, [the tree index](../cache/prune-by-tree-index.md) has removed both.

- The table scan shows a user other than root only the own inodes, since it bypasses the permissions of directories. For the others, there are two scans as before.
- A write changes the same times as a rename. So that a log elsewhere does not fail each run, a file that was written during three scans and found by none counts as verified,
  unless it is in a cache tree whose root the scan covers. Another entry that is both moved and written during each of three scans is missed.

## Rejected

- Export's method alone, which walks until each inode has a name: it needs the whole pool. A file's record has no parent, so `prune` cannot tell from it whether the file is below its directory.
- Comparing change times with the start of the scan: a commit can follow its timestamp by any delay.
- Comparing the versions of directories: a publisher's temporary names change them all the time.
