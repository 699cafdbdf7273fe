# Where the mount differs from a local file system

[The mount](../../docs/guide/mount.md#differences-from-a-local-file-system) lists the differences that programs commonly meet. This is the full list for version 1.3, with the reason for each.

Each of these is an error that the program sees:

| Case | Error | Reason |
|---|---|---|
| A fault on a file that is open `O_RDWR`, while the pool is full | SIGBUS; EIO from `sendfile`, and from `copy_file_range` into a file that is open `O_RDWR` | See [Mappings](../../docs/guide/mount.md#mappings) |
| An io_uring read or write at the current position (offset -1), from Linux 6.13 on (or with its change backported) or with `O_DIRECT` | ESPIPE from the next transfer | The kernel does not advance the position. Pass offsets |
| At exactly a size that another host has just outdated: an io_uring truncation, an io_uring write whose submission is overwritten or ambiguous, or either call by a process that the daemon may not trace | EAGAIN; a repeated call succeeds | It looks like an append, or like the kernel's cleanup of a failed write |
| An AIO or io_uring write of such a process, 1 MiB or more beyond a size that another host has just outdated | EAGAIN, until the daemon has refreshed the size within about a second | It looks like a later part of an append |
| A `read` of more than 1 MiB into a mapping, and an AIO or io_uring read of the same bytes by the same thread, while the file changes | EAGAIN from one of them | The daemon cannot tell their requests apart |
| A thread with a shared mapping polls for an asynchronous read without ever sleeping, while the host holds a mapping lock. Only if the daemon is not root and `kernel.perf_event_paranoid` exceeds 2 | EAGAIN after 30 s | Only a perf event proves that the thread is not in a `read` |
| An asynchronous write at an outdated size, the first repeated offset on a descriptor, or a `read` while the host holds a file's mapping lock, if another thread of the process stays blocked in `mmap` or `munmap` | EAGAIN after 30 s; for the first case, 5 s | The daemon must read the process's memory, which Linux locks meanwhile |
| Writing an executable file that runs on another live host | ETXTBSY, as for a local one, but after 2 s | A host reports a program's exit late |
| Starting a program that another live host's mount has created, changed or accessed in a mapping, through a writable descriptor that is still open | ETXTBSY, after 2 s. It starts if that host has sent no heartbeat for 1.5 s, and either a descriptor was closed after its last change or another host has begun to write the file since. A page fault after that `close` counts as a change until the host renames or links the file | A host reports the last `close` late, and a stopped one never |
| A change through a descriptor, if another host has started the program since the `open` | ETXTBSY, after 2 s. A store into a mapping is discarded, and its saving gives that error. A change after `chmod -x` is not refused | An unused descriptor blocks no other host |
| Opening a directory that a daemon [without root](../../docs/guide/installation.md#without-root) can reach neither by a path nor from the caller's working directory or descriptors. On a mapped pool, only if another host has it open | ENOLCK | Its `flock` would exclude no other host |
| Renaming a directory that has a mount at or below it | EBUSY | See [Mounts below the pool](../../docs/guide/mount.md#mounts-below-the-pool) |
| Opening a directory while another host moves it, if the daemon is not root. On a mapped pool, only after a wait of 2 s for a program or a paused host that keeps its `flock` | Rarely ESTALE | The daemon cannot reach the kernel's old inode, whose `flock` would exclude no other host |
| Working directory or `O_PATH` descriptor, once the inode is removed and freed | ESTALE | The kernel does not open them |
| A call relative to a cached directory that another host has moved while this one was paused | ESTALE, for about a second after the pause | It cannot be told from a call that used the old path |
| A user other than 0 relies on a capability, except as [in containers](../../docs/guide/containers.md#user-namespaces) | EPERM or EACCES | Requests carry only a user and a group |
| A process outside the daemon's PID namespace relies on a supplementary group | EACCES | Groups are read from `/proc` |
| Without `--allow-other`: writing to, or following, another user's file or link in a shared sticky directory | EACCES | The daemon applies `fs.protected_*` without knowing the call |

These change no data:

| Case | Behaviour | Reason |
|---|---|---|
| Path resolution | One component at a time, so it can meet a concurrent rename | As on a local file system |
| Another host removes a rename's source and then creates its target, both during the call | EISDIR, ENOTDIR or, with `RENAME_NOREPLACE`, EEXIST instead of ENOENT | The kernel answers from its two lookups |
| A `write` that spans more than 256 pages of memory | Split into several atomic writes | The kernel's limit for one request |
| FIFOs and sockets | Connect processes of one host | They are kernel objects, as on NFS |
| Without `--allow-other`: the mode of a FIFO or socket, and search permission for `.` and `..` | Not checked | Only the user who mounted has access, and can open the whole pool |
| Starting a program whose writer on another host uses the library, has found the pool full, or opened it before a different host's `chmod +x` | It runs the content as it is, and the writer's next change gives ETXTBSY | The pool records no other writers |
| Access time | As with `relatime` and `nodiratime`; see [Time](../../docs/operations/time.md#access-time) | A read never waits for a commit |
| `st_blocks` after `fallocate` or a mapping | Includes [spare blocks](../../docs/reference/limits.md#pools-and-hosts) | Every write copies |
| Times outside the years 1677 to 2262 | Clamped | They are 64-bit nanoseconds |

## Locks

`flock`, `fcntl` and open file description locks on regular files exclude across hosts. They are
released by `close`, by the exit of the process, and when its host is dead or expired. After a lock
was broken, reads and writes through that descriptor fail with EIO. If it is open `O_RDWR`, the host saves no store
into that file until the descriptor and its mappings are closed.

- The kernel reports the last `close` of a descriptor only after the call returns. So a non-blocking
  request that conflicts with a handle that is being closed waits for the outcome, for up to 2 s.
- Waiters for the same range and type are served in order within a mount, and the hosts take turns in the order of their arrival.
  A non-blocking request and a conversion do not queue. On a full pool, and beyond 512 different waiting requests for a file, waiters have no order.
- A waiter delays a later one by at most 250 ms while the lock is free, so a paused or dead host costs the others that time once.
  A shared request also overtakes a blocked exclusive one after 250 ms, since the holder may depend on it. That time doubles
  whenever shared holders have replaced each other.
- A mount polls once for all its waiters, at intervals from 0.1 to 26 ms that follow the time for which the lock is held.
- Taking a lock checks every file of the mount that is open for reading, in one round trip, and releasing it takes one system call for each writable one.
- Deadlocks are not detected (no EDEADLK).
- `F_GETLK` gives the pid 0 for a lock of another host.
- `flock` on a directory excludes across hosts too, but the kernel shows the daemon only that the directory is open.
  Hosts that have it open get time slices of 100 ms or more, in order. So shared locks of two hosts exclude each other, `LOCK_NB` can fail
  while another host merely has the directory open, and a paused host keeps its time slice until its lease ends.
  A host that has been cut off for half a lease grants no more such locks.
  While its daemon is paused, [the kernel still does](../../docs/known-issues.md).
  Each time slice, even that of a listing, starts by checking the mapped files and ends by saving them.
  A lock file has none of these costs. On a sealed directory, `flock` excludes within one host.

## Conformance

These runs precede version 1.3, and their commit was not recorded here.

Both suites ran on a mapped pool over io_uring, and on a memory server over `/dev/fuse`, as root with
`--allow-other`. They are not part of the repository.

| Suite | Command | Result |
|---|---|---|
| pjdfstest (85a8aea) | `prove -r tests` | All 8,798 pass |
| fsx (xfstests 51346b3c), with mapped reads and writes, hole punching and `copy_file_range` | `fsx -N 200000 FILE`, and `-N 50000` with `-U` for io_uring | Passes |

## Races between the kernel and other hosts

The kernel splits a system call into requests, and another host can act between them.
`tests/fuse/requests/kernel_race_test.cc` forces each of these.

| Race | Handling |
|---|---|
| `rename(x, y)` of another host between the two lookups of a local one | The second lookup gets another node ID, so the kernel asks the daemon and gets ENOENT. For a caller outside its PID namespace, the daemon recognizes the rename by the directory's lock |
| The same with `RENAME_NOREPLACE` | The second lookup reports no target, or gives ESTALE so that the kernel repeats both. A caller that the daemon cannot trace gets EEXIST |
| `O_CREAT` loses to another host | CREATE opens that file, and applies `O_TRUNC` |
| The inode is freed between its lookup and its use | ESTALE makes the kernel retry once. The retry's lookups hold their inodes open |
| Another host moves a directory between its lookup and the `rmdir` or `rename` that would remove it | ESTALE makes the kernel retry once, so that it does not mark the moved directory as removed. If the retry loses such a race too, the program gets ESTALE |
| `O_APPEND` with a stale offset | The transaction picks the offset |
| An open with `O_TRUNC` overlaps a write | The kernel truncates under the inode's lock, by the request of `truncate(path, 0)`. So that call too sets the modification time of an empty file, if its caller is outside the daemon's PID namespace or its path needs no lookup |
| RELEASE arrives after the next rename | Nothing is published at RELEASE |
| Another host moves a directory | The daemon resolves the new path on its own mount, which moves the kernel's entry. Where the kernel refuses that, as during a rename across directories, the directory gets another node ID |
| A lookup of a known directory fails with EIO or EINTR | The kernel would detach the mounts below it, so the next request fails instead. If no next request is certain, the lookup [gives ENOMEM](../../docs/operations/memory-server.md#outages). A daemon that is exiting gives ENOTCONN. A host that was fenced or has lost its pool gives EIO, unless a mount is at or below the directory |
| An asynchronous write fails, and the kernel truncates to its cached size | The truncation is ignored |
| A reply with a new size or mode overlaps another request, and the kernel drops it | The daemon repeats a lookup on its own mount, until the kernel has those attributes |
