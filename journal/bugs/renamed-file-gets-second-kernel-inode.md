# A renamed file got a second kernel inode

**Who found it.** Independent testing of kernels and privileges.

**How it showed.** A process that the daemon may not trace looked up a mapped file, and opened it after another host's rename. The new descriptor
missed the mapping's stores, and an older store overwrote its write.

**Cause.** Two lookups that find one inode may belong to a rename, whose target then needs an alias. An unknown call counted as a rename.

**Fix.** The first OPEN, SETATTR or LINK of such an alias gives ESTALE. The kernel repeats the call, and that lookup finds the usual node.

**Rejected.** No alias for an unknown call: the kernel would report success for a rename whose source is gone.

**Test.** `tests/regressions/access/renamed_file_gets_second_kernel_inode.py`.
