# `fstat` of a moved directory gave ESTALE beside many directory opens

**Who found it.** Independent testing of [the fix for those opens](concurrent-directory-opens-time-out.md). The last release has it too.

**How it showed.** While 256 threads of a remote host opened deep directories that another host had open, `fstat` of an unrelated moved directory gave ESTALE after 2 s, and its `..` stayed stale.

**Cause.** The repair of the directory's path waits in the same queue as the opens, and its timeout counted that wait as a deadlock.

**Fix.** The repair too times out only after 2 s in which no task of the queue has finished. One thread runs the queue in order, so a deadlock stops all progress, and is still detected.
The lookups that follow an unpin use the same call.

**Test.** `tests/regressions/mount/fstat_beside_directory_opens_gives_estale.py`.

**Cost.** The call waits for the whole queue. By reading, if its caller holds a directory's lock unknown to the daemon, and a queued task needs that lock, the deadlock
now ends 2 to 4 s after the last finished task, in place of at most 2 s, and other queued calls can time out with it.
