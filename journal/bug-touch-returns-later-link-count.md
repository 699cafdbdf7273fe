# A change of times returns a later link count

**Status.** Open.

**Who found it.** A review of the simulator's model, which accepted a link count of 0 from any `set_attributes` beside any removal.

**How it showed.** Without that exception, 6 of about 37,000 seeds had no linearization. Host A sets a file's times, B's `stat` returns the new times with one link, C unlinks the file, and A's call returns the new times with no link. The pool's state is right. Only the attributes in A's result are from two instants, which breaks P2.

**Cause.** The commit does not include the inode's slot, and the last `unlink` does not include the change time, so nothing orders the two. `set_inode_attributes` loads the slot after its commit, and cannot tell whether the removal came before or after.

**Fixes that were not tried.** `drop_link` could update the change time of an orphan too, or the touch could add the slot to its write set. Either makes `load_after_commit` unnecessary. The first makes each replacement of a popular file conflict with its hits, and the second makes each hit invalidate the other hosts' cached slot.

**Test.** The model now orders the link count as a second read within the same call, so that very file must have lost its last name before the call returned. Making `may_show_later_removal` return false shows the bug.
