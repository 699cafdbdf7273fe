# A running program could be overwritten after `chmod -x`

**Who found it.** Independent testing of the mount.

**How it showed.** Another host's `open(O_WRONLY)` and `truncate` succeeded instead of giving ETXTBSY.

**Cause.** `check_not_running()` skipped the file's locks if the mode had no execute bit.

**Fix.** The shortcut is deleted. Each open of an existing file for writing now looks up its lock record, which costs a remote host one round trip.

**Test.** `tests/regressions/mount/running_program_is_overwritten_after_chmod.py`.

**Rejected.** A bit "was executable" in the inode would have kept the shortcut, for a change of the format.
