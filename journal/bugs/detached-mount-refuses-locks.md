# One file's new size fails every lock request of a detached mount

**Who found it.** A review of the mount's code.

**How it showed.** A daemon that is not root was unmounted lazily, and another host resized a file that it had mapped. Then each lock request on any file gave ESTALE.
Independent testing of daemons without privileges found the same for the lock of a resized file that was only open, and with `--default-permissions` for its `open` by name.

**Cause.** A lock first refreshes the size of every mapped file, by a lookup on the daemon's own mount. No path leads there any more.

**Failed attempt.** A fix extended the file by a notification, which needs no path, and left a size that was too large after a shrink. It was [undone](waiting-fault-blocks-open-and-locks.md), since such a size misplaces the write after an append.
Ignoring the error was rejected, since the lock may protect that file.

**First fix.** Without a path, the daemon searches `/proc` for a program's descriptor of the file, opens that link with `O_PATH`, and checks its device and node ID. A forced `statx` of it
takes the place of the lookup, and the rest of the [verified refresh](../mount/cached-size.md#the-verified-refresh) is the same. So the size is exact after a shrink too, and `fstat`, `lseek`
and an open through `/proc/self/fd`, which also gave ESTALE, work. The descriptor is closed when the refresh ends.

**Cost.** One search of `/proc` for each refresh on such a mount. Three processes that resized one file under one lock on two hosts took 210 to 730 locks each in 20 s, on a shared machine. One run on an attached mount had about 1,270.

**Its limit.** The search finds nothing if the file is only mapped, since `/proc/PID/map_files` needs a capability, or if the daemon may not read the descriptors of its process.
A notification could extend such a file, but it is [safe only under the inode's lock](waiting-fault-blocks-open-and-locks.md), which needs a descriptor too.

**Not reproduced.** A report said that `msync` gives EIO on such a mount beside another host's appends. Before the fix, four runs of 20 s with about 3,300 calls each gave none,
with and without local appends and evictions of the page.

**Test.** `access/detached_mount_refuses_locks` and `access/detached_mount_refuses_open_by_name`. `access/detached_mount_refuses_locks_after_close` needs the final fix.

**Final fix.** The search is deleted. The daemon reaches the file through its [private mount](../mount/private-mount.md), also if the file is only mapped.
