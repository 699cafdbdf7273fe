# With `--allow-other`, each sealed path sends a GETATTR for the root

## Problem

One cold build sent 675,870 such requests, and took 2.2 to 3.1 times as long on a replicated pool. The manual said that sealed lookups never reach poolfs.

With `default_permissions`, `fuse_permission()` refreshes each directory of a path whose attributes have expired. The root and the other ancestors of a
seal are pinned, so their mode and owner are fixed. But their times and link counts change, and the kernel has one timeout for all attributes.

## The kernel forces the request

| Option | Outcome |
|---|---|
| A long timeout in the reply to a permission check | A `stat` of the directory would use it too, and miss another host's `mkdir` |
| That timeout, with only the access time invalid, which `stat` requests and a permission check does not | Each reply clears the whole invalid mask, and only a later READDIR sets that bit. A `stat` in between is stale |
| Tell the two by the request | Both come from `fuse_do_getattr()`, without a flag |
| No `default_permissions` | The kernel would check no FIFO, socket, `.` or `..` |
| A bind mount of the sealed directory (documented) | The path never meets an unsealed directory, so it sends no request |

## Making it cheaper

A remote host already answers a pinned directory's permission check without a round trip, if the caller's kernel stack shows `fuse_permission`.
I expected the wait for the caller to sleep to dominate. It did not occur in a trace. The profile had 26% in the reads of `/proc`, most of it the kernel's
symbol lookups, and 19% in the futex calls that hand the inspection to [another thread](../mount/caller-inspection.md).

| Option | Outcome |
|---|---|
| Decide by the system call number alone | A guess: a stacked file system can request attributes during `open` |
| Skip the read of `/proc/TID/syscall` | At most 9% of the profile, but that read proves that the thread sleeps, and so that its stack is stable |
| Inspect on the request's thread (chosen) | Saves two thread switches |

The other thread exists because both files are behind the caller's `exec_update_lock`. Only `exec_mmap()` takes that lock for writing, and `de_thread()` has
ended all other threads by then. A thread cannot exit while the daemon has its request. So only the caller itself could hold the lock, and between
`exec_mmap()` and `setup_new_exec()` it accesses no directory. The FLUSH that once deadlocked the mount is in that interval, so every other inspection keeps its thread.

| Median µs for `stat` of a sealed file one directory deep, `/dev/fuse`, load average 26 on 32 cores | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Memory server, 19255a7 | 41 | 60 | 61 |
| Memory server, inspection on the request's thread | 32 | 40 | 41 |
| Mapped pool, unchanged | 13 | | |
| Either pool, through a bind mount | 1.0 | | |

So the change saves a quarter to a third, and only the bind mount reaches the speed of a local file system. The io_uring transport was not measured.
