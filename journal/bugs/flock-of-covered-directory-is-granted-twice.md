# `flock` of a covered or removed directory was granted twice

**Who found it.** Reading the code, and then a script.

**How it showed.** A process opened `.` after a mount had covered its working directory, an ancestor or the mount point. It got `LOCK_EX` while
another host held it. That needed a daemon that is not root. For a removed directory it showed with any daemon.

**Cause.** The [proxy lock](../mount/node-identity.md#flock-on-a-directory) needs a descriptor, which the daemon opened by the directory's path. Without
one it logged a warning, and the open succeeded with neither lock. Root was safe from a covering mount, since it uses a copy of its own mount.

**Fix.** If the path fails, the daemon starts from the opener's `cwd`, `root` and descriptors in `/proc`, and from their ancestors. Such a link
leads beneath a covering mount. If that fails too, and the host cannot take the lock in the pool, the open gives ENOLCK.

**Rejected.** Waiting in the open for the lock in the pool: a paused host would then stall a listing.

The first version followed those links on the loopback thread. The lock of a process in `execve` would have blocked that thread, so an inspection opens them.

**Test.** `tests/regressions/access/flock_of_covered_directory_is_granted_twice.py`, in which 8 of 14 cases had two holders before.

**Cost.** Such an open by a process that the daemon may not trace fails, also for a listing, while another host has the directory open or the pool
has no free record.

**What remains.** The open of a removed directory that the daemon cannot reach succeeds with neither lock. An error would fail an open that
merely races with a rename onto the directory. On a remote pool, the daemon now [reaches it through its parent](listing-of-removed-directory-gives-estale.md).
