# link of an existing file gave ENOENT

**Who found it.** Independent testing of the mount.

**How it showed.** 1% of the calls failed while other names of the file were removed.

**Cause.** A reply between an UNLINK's commit and its processing gave the kernel the count 1. `fuse_entry_unlinked` made it 0, which `vfs_link` refuses.

**Fix.** From such an unlink or rename until its thread's next request on the file, or the next SETATTR or LINK, a lookup reports one link more. A GETATTR has the true count, and the kernel is made to discard it.

**Test.** `tests/regressions/mount/link_of_existing_file_gives_enoent.py`.

**Failed attempt.** Raising only a count of 1 left 1.6% of the calls failing: 3 became 2 too early, and two unlinks then made it 0.

**Rejected.** A count of 2 in every lookup: the kernel would never see a file's removal, and so send no `IN_DELETE_SELF`.

**Limit.** It covers regular files. Hard links of symbolic links and special files keep the race.
