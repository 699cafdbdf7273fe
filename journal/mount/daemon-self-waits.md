# Waits of the daemon for its own mount

The daemon invalidates pages and makes system calls on its own mount. A review with a stress test
(two hosts; mappings, SQLite, directory moves and appends on a nearly full pool; SIGTERM, SIGKILL and
SIGSTOP every 0.4 s) found what that broke. Timings are single runs on a machine with a load of 60 to 100.

## An invalidation loses a read() into a mapping

`read(input, mapping, size)` pins the pages of the mapping. If an invalidation removes them from the
page cache meanwhile, the data arrives in pages that nothing writes back. Every unlock on the host, and
every lookup of the file, invalidated it in order to save its stores.

| | bc2c8dd | invalidation | `fdatasync` |
|---|---|---|---|
| Corrupt copies of 8 MiB while another process locks another file (io_uring, `/dev/fuse`) | 0, 0 of 10 | 7, 10 | 0, 0 |
| 100 times: lock, 200 loads from a 32 MiB mapping, unlock (io_uring) | 0.05 s | 2.77 s | 0.11 s |
| SQLite WAL, 200 inserts and queries (io_uring) | 0.05 s | 0.21 s | 0.10 s |

An unlock or `stat` now calls `fdatasync` on a descriptor of the daemon's own, which drops nothing.
Local writes and truncations advance the known content version, so that they do not look like another
host's. The memory limit drops only the older half of the pages.

Rejected without a trial: `syncfs`, which does not wait for the WRITEs, and FUSE_NOTIFY_RETRIEVE, which
copies clean pages too and races with write-back.

Under load the test still lost pages in about 2% of its runs over TCP. The first guess, a late invalidation by the daemon, was
possible and is closed, but changed nothing (23 of 720), nor did `FUSE_EXPLICIT_INVAL_DATA` (9 of 480). Without the `stat` it
never failed (0 of 224). A `stat` that overlaps an `open` with `O_TRUNC` can be the first to give the kernel the size 0, and its
thread then truncates the page cache while the opener already fills it. The daemon now makes the kernel discard such a reply: 0 of 336.

That guard first lasted 2 s, in which `fstat` did not pass on another host's size 0. It now applies only during the OPEN, and
while the kernel's size is 0 anyway: 0 of 360. It was deleted when the truncation [moved into a SETATTR](../bugs/append-beside-truncating-open-overwrites-data.md), during which the kernel drops such replies.

The other calls that dropped pages are in [a direct read into a mapping](pinned-pages.md).

## A daemon that does not end

| Case | Cause | Fix |
|---|---|---|
| SIGTERM | A lock request waited for an invalidation, with a token that stopped only after the request threads had been joined | It uses the session's token |
| SIGTERM, again | A request waited for a mutex that the housekeeping held across an invalidation | It polls the mutex, with its token |
| SIGKILL to the process group | It killed the watchdog too | The watchdog has its own session |
| SIGSTOP, then SIGKILL, over io_uring | A request that is assigned to a ring ends only with that ring, even after an abort. The ring's mapping lived as long as the thread that waited for the request | `IORING_SETUP_NO_MMAP` |

The last cause is inferred from the thread's stack and the kernel's log of the entries that it could
not release. After the fixes, the stress test ran about 500 kills and terminations without a hang,
and each of its 8 pools passed `fsck`.

## EBUSY from umount

The descriptor behind a directory's barrier outlived the program's `close`, so `umount` failed 38 times
in 40 while another host had the directory open. Root's daemon now opens its descriptors in a detached
copy of the mount: 0 times in 40. Other users cannot make that copy, and keep the short window.
