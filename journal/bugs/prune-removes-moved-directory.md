# `prune` removed empty directories that had left the pruned directory

**Who found it.** A review of the leads.

**How it showed.** Another host moved a directory with 3,000 empty subdirectories out while `prune` removed them. It removed 2,858 more.

**Cause.** It called `rmdir` relative to an open parent, after a separate comparison of the inode.

**Fix.** It uses the request that removes entries, whose transaction compares the inode and guards the path from the pruned directory.

**Test.** `regressions/operations/prune_removes_moved_directory`.

**Cost.** Two more requests for each directory: the write token, and a lookup in place of the kernel's check for a mount point. A mount that arrives between that lookup and the removal is detached, as after another host's `rmdir`.
