# An exit released a lock before the stores were saved

**Who found it.** Independent testing of the mount.

**How it showed.** A lock's holder exited during a server's pause of 2 s. The next holder read up to 32 MiB of old bytes.

**Cause.** There were three. The WRITEs of a killed process [were cancelled](killed-reader-loses-mapped-stores.md); that fix alone left the case of `fcntl` locks. The FLUSH of an exiting process is aborted after half a second, and then went on to unlock. And a lock whose last reference is a mapping ends with a RELEASE, without any FLUSH.

**Fix.** An aborted FLUSH and a RELEASE pass the handle to a task, which saves all stores before it releases the locks. The host's later lock requests wait for that task.

**Test.** `tests/regressions/mount/exit_unlocks_before_stores_are_saved.py` and `LockHandoverTest`.

**Cost.** While a host has writable mappings, the last close of a locked file writes them back twice.
