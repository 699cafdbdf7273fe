# A rename of a file with a second link succeeded without effect

**Who found it.** Independent testing with recorded histories. Version 1.1 had it too.

**How it showed.** Three hosts passed one file between the names `free` and `held`, as a lock. With an unrelated second link, 13,139 of 102,759 successful renames to `held` had changed nothing.

**Cause.** If both lookups of a rename find one inode, the kernel reports success without a request. That is right for two links, so the daemon looked up the source again, and let it happen if that still existed.
Another host could rename the file to the target and back between those three lookups.

**Fix.** `FileSystem::is_same_inode()` reads both names in one transaction. Unless they are links of one inode at that instant, the target gets an alias, and the pool decides.
Callers outside the daemon's PID namespace had the same check, and use the new one too.

**Rejected.** An alias for every such rename: for two true links, the kernel would move its entry and send inotify events.

**Cost.** That check reads two names instead of one; not timed.

**Test.** `operations/rename_of_linked_file_succeeds_without_effect`. It has no case for another PID namespace.
