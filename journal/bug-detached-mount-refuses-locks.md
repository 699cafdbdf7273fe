# One file's new size failed every lock request of a detached mount

**Who found it.** A review of the mount's code.

**How it showed.** A daemon that is not root was unmounted lazily, and another host resized a file that it had mapped. Then each lock request on any file gave ESTALE.

**Cause.** A lock first refreshes the size of every mapped file, by a lookup on the daemon's own mount. No path leads there any more.

**Fix.** Such a file grows by the [notification](bug-waiting-fault-blocks-open-and-locks.md) that needs no path. If it has shrunk, a lock on another file only drops its outdated pages: a size that is too large gives no false end of the file, and loses no store.
Ignoring the error was rejected, since the lock may protect that file.

**Cost.** The daemon cannot read the size back, so each later lock drops the pages from the old end on again. A lock on the shortened file itself still gives ESTALE. A refresh that fails after its 60 s still fails every lock request.

**Test.** `access/detached_mount_refuses_locks`.
