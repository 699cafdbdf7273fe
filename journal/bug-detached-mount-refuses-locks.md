# One file's new size fails every lock request of a detached mount (open)

**Who found it.** A review of the mount's code.

**How it showed.** A daemon that is not root was unmounted lazily, and another host resized a file that it had mapped. Then each lock request on any file gave ESTALE.

**Cause.** A lock first refreshes the size of every mapped file, by a lookup on the daemon's own mount. No path leads there any more.

**Open.** A fix extended the file by a notification, which needs no path, and left a size that was too large after a shrink. It was [undone](bug-waiting-fault-blocks-open-and-locks.md), since such a size misplaces the write after an append.
Ignoring the error was rejected, since the lock may protect that file.

**Test.** `access/detached_mount_refuses_locks`, an expected failure.
