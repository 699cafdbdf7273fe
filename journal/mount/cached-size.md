# The size that the kernel caches

## Problem

With direct I/O, `read` and `write` always reach the daemon. But the kernel still uses its cached size, which another host's append
does not update. The worst case truncated a log of 1 MiB to 0.

## What the kernel sends

Function names are from Linux 6.12.

| Call | Kernel | Request |
|---|---|---|
| AIO or io_uring read at or beyond the cached size | `fuse_direct_IO` returns 0 at once | None |
| `copy_file_range` | `generic_copy_file_checks` shortens the length to the source's cached size | None, if that leaves 0 bytes |
| `sendfile`, `splice`, a load from a mapping | Use cached pages | None |
| An append | `generic_write_checks_count` sets the position to the cached size, and the reply has only a count | WRITE at that offset |
| `RWF_APPEND`, `RWF_NOAPPEND` | `fuse_write_flags` sends the descriptor's flags, not the call's | The WRITE of a plain `pwrite` |
| A failed asynchronous write beyond the cached size | `fuse_do_truncate` | The SETATTR of `ftruncate` to the cached size |
| `futimens`, `fchmod` with `default_permissions` | `setattr_prepare` checks the cached owner | None, if it refuses |

The first three rows, the last one and the position after an append can only be made current beforehand: at `open`, `fstat` and a lock,
and by the housekeeping within about a second. The others destroy data, so they must be right always.

## Giving the kernel a size

| Option | Outcome |
|---|---|
| Report a huge size, so that every read is sent and every append has a recognizable offset | `stat` takes its size from the same reply, and a mapping needs the true one |
| `FUSE_NOTIFY_INVAL_INODE` | Marks the attributes as old, but none of the calls above asks again |
| `FUSE_NOTIFY_STORE` at the new end | Only grows the size, and locks a page. It is used only [for a file whose fault waits](../bugs/waiting-fault-blocks-open-and-locks.md) |
| The daemon makes a lookup on its own mount (chosen) | Works on every kernel. It needs a thread outside the request threads, and [care at shutdown](daemon-self-waits.md) |

The kernel drops the attributes of a reply that overlapped another request on the file, and does not say so. The first
version tracked one size and was wrong after such a race; `CachedSize` tracks an interval.

The housekeeping first passed on every size. It once caught a file in the middle of another host's rewrite, and `copy_file_range`
then stopped at that size. A smaller size now has to last for three rounds.

## The kernel's rules

From the source of 6.12; 6.1 has the same test in `fuse_change_attributes`. The source of 7.3 was not available, so its rows are observations.

| Rule | Function |
|---|---|
| A LOOKUP or GETATTR reply is dropped if the inode's `attr_version` has risen since the request began, or while `FUSE_I_SIZE_UNSTABLE` is set | `fuse_change_attributes_i` |
| Each applied reply, write, unlink and invalidation raises that version | `fuse_change_attributes_common`, `fuse_write_update_attr`, `fuse_aio_complete`, `fuse_entry_unlinked`, `fuse_reverse_inval_inode` |
| LINK and CREATE replies have the version 0, and so are never too old. A SETATTR reply always sets the size | `create_new_entry`, `fuse_create_open`, `fuse_do_setattr` |
| `lseek` and permission checks use the cached values, even after a dropped reply | `fuse_file_llseek`, `fuse_permission` |
| Any new size truncates the pages at that size | `fuse_change_attributes_i` |
| An append or an extending write holds the inode's lock until its last reply. An asynchronous write within the size holds none, and its thread goes on | `fuse_dio_wr_exclusive_lock`, `fuse_direct_IO` |
| An unlink decrements the cached link count after its reply | `fuse_entry_unlinked` |
| 7.3: `stat` returns the cached size during a local extension, and `fallocate` zeroes the page at the old end | |

## The verified refresh

The daemon first guessed which replies the kernel had applied, and nine bugs came from that. A refresh now looks the node up and
reads the result back with `AT_STATX_DONT_SYNC`, while the node's other replies wait. If the kernel has other values, a second thread
takes the inode's lock with a `removexattr` whose reply the daemon holds, which keeps writers out, and the lookup is repeated. The refresh
never waits for that lock, since its own requester may hold it. Each refresh has its own thread, so a blocked one delays no other file.
`tests/regressions/mount/refresh_fails_beside_other_calls.py` runs it beside eleven kinds of call.

## Requests that look alike

A write at a possible cached size first runs as an append that requires that size. If the size is current, both meanings are the
same, so one host alone never goes further. Otherwise:

| Option | Outcome |
|---|---|
| Always append, or never | Each destroys data for one of the two calls |
| Infer the call from the pattern of its retries | Different on each kernel, and wrong for some programs |
| Read the thread's system call from `/proc`, and fail with EAGAIN if it cannot be read (chosen) | Exact for `pwritev2` and AIO. For io_uring the rings' recent submissions decide, or the call fails |

The truncation after a failed write is decided in the same way. Unlike the [earlier use of `/proc`](fuse-permissions.md), this never grants a permission.

## io_uring

Without `FUSE_ASYNC_DIO`, io_uring continued a short read at its old offset, and returned a file's bytes several times. With
it, the parts of a large write arrive in any order, so the parts of an append wait for their predecessors.

That order first assumed that the kernel's size stays the same during the call. A concurrent `stat` or the housekeeping changes it, and
the later parts then looked like writes inside the file, and overwrote another host's data: once in an emulated guest, and then in
31 of 32 runs of a test made for it. The end of each moved part now stays a possible size.

The kernel does not advance the file position after an io_uring transfer at the offset -1: with `O_DIRECT`, and from 6.13 on for
every direct-I/O file. No reply can set a position. The next transfer would repeat or overwrite, so it gets ESPIPE.
