# Writable mappings on several hosts

## Problem

Format 1's mount left mappings to the kernel's page cache. Two hosts that each committed 300 rows to one
SQLite database in WAL mode kept 300 rows. A write-back of a whole page undid 155 of 30,000 concurrent
`pwrite` calls, and on a full pool mold exited with 0 and left a corrupt program.

## What the kernel sends

Function names are from Linux 6.12, `fs/fuse/file.c`.

| Event | Request |
|---|---|
| `mmap` | None. `fuse_file_mmap` only drops the cached pages of a direct-I/O file |
| A fault on an absent page | READ, without a lock owner, and the same for a load and a store |
| The first store to a present page | None. `fuse_page_mkwrite` updates the cached times and waits for write-back |
| Write-back | WRITE of whole pages, with `FUSE_WRITE_CACHE`, at a time that no program waits for |

So the READ is the last request whose failure reaches the program, and the daemon must treat every page that is
read while the file is open `O_RDWR` as written.

## Two hosts

| Option | Outcome |
|---|---|
| Write back and invalidate at each lock and unlock | Not enough. SQLite reads its shared index without a lock |
| Refuse `MAP_SHARED` | Breaks mold and SQLite on one host |
| A claim at the first fault, held as a third kind of file lock (chosen) | The second host gets SIGBUS before it confirms anything. Leases, recovery and `fsck` needed no change |

The claim ends [when no page is mapped](mapping-costs.md), or with the last RELEASE, which arrives after `close` has returned. So a fault waits up to 2 s for it.
The price is a false conflict: a load through an `O_RDWR` descriptor also claims, and also needs space, so it can raise SIGBUS on a
full pool. The faulting process's `/proc/PID/maps` would show a read-only mapping, but the page then stays in the cache, where
another process can store into it without a request. An error was preferred to a lost store.

## Write-back

The daemon keeps a copy of each page as it served it, and one transaction writes the bytes that differ. It never
changes the size. A page of zeros needs no copy, which is the whole output of a linker.

Wrong guesses:

- **The copy can go when the page is invalidated.** Before Linux 6.16 an invalidation does not wait for a write-back that has
  started. The late WRITE then had no copy, and undid another host's write on 6.12. Copies now go only when a READ shows that the page is gone.
- **Only the locked file needs saving at an unlock.** A lock file usually protects other files, so every mapped file of the mount is saved.
- **An invalidation is a harmless way to start write-back.** It loses a concurrent `read` into the mapping: see
  [the waits of the daemon](daemon-self-waits.md).
- **An mtime that another host sets can be kept, as a local one is.** Commit 1284a6a did so. The daemon cannot tell whether a
  store into a cached page came before that call, so a later store kept the old time, in 15 of 120 random searches
  against tmpfs. A time that is too new makes `make` rebuild, and one that is too old makes it skip a change. So write-back advances it.

Before Linux 6.6 the kernel refuses `MAP_SHARED` on a direct-I/O file with ENODEV. Cached I/O would allow it, but `read` would
then return stale pages, which breaks P2. The README names the kernel instead.

## Space

A write never stores into a file's own blocks (R1), so "reserved" cannot mean "already mapped".

| Option | Outcome |
|---|---|
| Write zeros at `fallocate` | The later write still needs a new block |
| A count of promised blocks in a global word | Not built: a hot word that every allocation would have to list |
| Keep the blocks in a worker's reservation | Not built: it has 704 words, and ends with its host |
| Unwritten extents, which a write on a full pool frees into its reservation (chosen) | R7 holds unchanged, and a pool that is not full takes the ordinary path |

A write also needs extent nodes, and an overwrite a block for its copy. The file's 16 or more spare blocks cover those.
A `fallocate` that cannot fit is refused before it fills the pool, and one that fails later frees what it took.

Another host's truncation frees the reservation of a mapping's pages. If the file then grows again and the pool is
full, the write-back fails, and `msync` and `close` report that.

A fault first ran three or four transactions: for the size, the blocks, the spare blocks and the data. One now reads the data and checks
the reservation. Batches at the server, for 1,000 faults of one page each:

| | Before | After |
|---|---|---|
| A page with data | 5.1 each | 2.1 |
| A hole | 6.7 | 3.7 |
| 100 times: another host writes a byte, `fstat`, loads from 1 MiB | 47, and 15 once [only the changed page is dropped](pinned-pages.md) | 9 |

### Reservations that failed

At 72d6f97, three things took away the spare blocks that a reserved write needs.

| Cause | Now |
|---|---|
| They lie beyond the size, so a truncation freed them | Only a truncation to 0 does. Another one trims them to what the unwritten blocks need |
| Each write borrows up to 10, so 32 threads found none: 427 to 452 of 2,048 writes failed | A write that finds too few retries, until no write to the file has succeeded for 2 s: 0 failed |
| A write outside the reservation used them up | It gets ENOSPC |

The retry alone failed 5 of 32 runs. The inferred cause: a loan that emptied an extent node gave that block to the pool, and the split at another loan's return took
a spare block. A loan now returns up to 8 blocks more than it has borrowed, and 0 of 51 runs failed.

A mutex for each file would have covered only one host, and a lock in the pool needs a record, which a full pool may lack.
**Open.** The blocks that a host has borrowed when it dies return to the pool, not to the file.

## Exact rules in version 1.3

Writable mappings of a file are coherent across hosts, because one host at a time has their pages. A page fault while any process of the host
has the file open `O_RDWR` waits for the file's *mapping lock*. Its holder then saves and drops all pages of the file, which takes about 250 ms plus
the write-back. So hosts that use one mapping at the same time, as with SQLite in WAL mode, are correct but slow.
Like any other lock, taking it makes the sizes and pages of the mount's other open files current. A fault waits up to 2 s for that.
A process-shared mutex or semaphore in a mapping [never wakes a waiter of another host](../../docs/known-issues.md#mappings). LMDB uses such a mutex, so its writers on several hosts need a lock file.

The mapping lock blocks no `read`, `write` or lock. It also ends with the host's last such descriptor and mapping, or when the host is dead or expired.
So a fault waits up to a lease for a paused host, and so does a call that needs the same page. A fatal signal ends the wait.
A truncation that shortens the file on that host waits for the fault. If another host shortens the file meanwhile, its `open` and that host's lock requests [can wait too](../../docs/known-issues.md).

The kernel reports neither `mmap` nor a store, and all mappings of a host share their pages. So a load, `sendfile`, and even a
fault through a read-only descriptor need the mapping lock while that host has the file open `O_RDWR`. A host that only reads avoids it with
`O_RDONLY`, and one that also uses `write`, with `O_WRONLY` for that.

Stores are saved at `msync`, `fsync` and `close`, at any unlock on the mount, and when the file's path is given to `stat`, `rename`
or `link`. `munmap` starts saving them, and waits for that from Linux 6.16 on. Saving sets the modification time, unless this host has set it since the store.

Only the changed bytes are written, so a `write` to other bytes of the page stays. But a store of the value that the page already has
leaves no trace, and neither does a store beyond the kernel's cached size. So if **another host** has written to a page, or has extended the file within it, between its fault and the saving of its stores, the changed bytes are
saved, and the saving counts as failed with EIO. For a page beyond the [limit on copies](../../docs/guide/mount.md#memory), none is saved. Take a lock that covers whole pages, or the file.
Rarely, a fault that overlaps this host's own extension of its page gives that error too, since a stored zero then looks like the kernel's padding.

In an outage beyond the timeout, the calls that save stores fail with EIO. The daemon keeps up to 256 MiB of such pages, and saves them when the server is back,
before any later call on their file. It discards them if a `close` releases a lock meanwhile, or at an unmount.

A host loses its mapping lock if it is fenced, or if another host takes the lock after its lease. Its stores are still saved if the file has not changed since,
and no other host has or has requested the lock. Otherwise they are discarded with EIO.

After a failure other than an outage, the mapping shows the file's content again. The next `msync` or `fsync` of each open descriptor returns the error, and until then
every `close` of an `O_RDWR` one does, and the first `rename` or `link` of the file on that host. An unlock of that file takes effect, and reports discarded stores too.
So does the first `stat` of its path, or with `--allow-other` the first permission check.

A `read` from the same mount into a mapping is safe, if the daemon may trace the process, it is a 64-bit one, and the kernel has
`CONFIG_TASK_IO_ACCOUNTING`, as Debian's has. Other direct reads into
a mapping (AIO, io_uring, `O_DIRECT` on another file system, or another FUSE mount) must not overlap an `mmap` or `truncate` of the
mapped file, a write to the same page, or another host's request for the mapping lock. The kernel then drops the pages that the read is still filling, and reports no error.
The daemon watches up to 64 recently saved pages (before Linux 6.16, only unchanged ones), and counts a loss in one of them as a failed saving.
