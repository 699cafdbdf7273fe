# The FUSE interface

## Problem

A program's system call becomes several FUSE requests, and each costs far more than the file system
work behind it. The kernel also answers some calls from its own cache, which other hosts cannot
invalidate. The mount must send few requests, and stay linearizable.

Figures are from `poolfs bench --sizes 32K --mix publish=1,hit=1,miss=1` on the floor daemon
(`bench/floor`), on a shared 32-core virtual machine with Linux 7.3. One loop is one of each.

## The protocol, not libfuse

Debian 12's libfuse 3.14 cannot negotiate parallel lookups (29,000 against 203,000 misses/s in one
directory, in the probes before the design), shared mappings of direct-I/O files, or io_uring. The
protocol needed about 60 lines of declarations beyond the 7.38 header.

## No leases

With zero timeouts, each directory of a path is a LOOKUP. A lease would remove them, but a daemon
that is paused just before its reply extends the lease by the pause. So only immutable things are
cached, and `pin` makes a path immutable. With two directories pinned, 8 mounts went from 20,400 to
29,600 loops/s on io_uring, and from 9,400 to 15,500 on `/dev/fuse`.

## Node IDs

| Option | Outcome |
|---|---|
| The inode number | Wrong. If another host renames x to y between the two lookups of a local `rename(x, y)`, the kernel sees one inode twice and reports success without asking |
| A hash of parent, name and inode, with no table | A local rename changes the ID, so the kernel drops the entry, and `getcwd` fails in every directory below |
| A table of name bindings (chosen) | An ID is the address of its node, so only LOOKUP and the like take a lock, one of 32 |

The table made two hard links two kernel inodes, and [was replaced](node-identity.md).

Sealed inodes cannot be renamed, so their ID encodes the inode number. A base image of 2 million
files then costs the daemon no memory.

"Bounded by FORGET" was a wrong assumption. The kernel keeps an expired entry until memory is short,
and never learns that another host evicted the file, so a cache with ever new names grows the table
without limit. `FUSE_NOTIFY_INVAL_ENTRY` also unhashes entries that are in use. `FUSE_NOTIFY_PRUNE`
(Linux 6.18) drops only unused ones, so the daemon sends it for nodes that were not looked up during
the last 8,192 insertions.

Reading the kernel's `fuse_rmdir` showed one race beyond the design's six. The kernel marks the inode
that it looked up as dead, although the daemon may have removed a different one. If the first one
comes back under its old name, it must get a new node, so UNLINK and RMDIR end the binding.

## The path of a directory that was just looked up

A GETATTR or OPENDIR checks the kernel's path of its directory. That was skipped if the thread's previous request was the LOOKUP of that directory, as in `stat`.
But an open with `O_PATH` and a later `fstat` send the same two requests, and `..` then stayed outdated.

| Option | Outcome |
|---|---|
| Inspect the caller | Not built. A path can lead through `/proc/self/fd` too |
| Always check | Exact. But any running repair made every check a repair, so during continuous renames an unrelated directory got 6,800 `stat` calls in 4 s instead of 95,000 |
| Always check, and let a running repair concern only directories that have lost a name (chosen) | 69,000 (one run each, at a load above 100) |

GETATTR loads the rename version in its own batch. With a memory server, opening a directory that is not pinned takes one more round trip.
While another host renames an ancestor 18,000 times a second, `stat("child")` now repairs the path each time, as `stat(".")` did: 785 calls instead of 132,000.

## FLUSH

A `close` releases the process's `fcntl` locks, and the daemon hears of it only through FLUSH.
`FOPEN_NOFLUSH` must be chosen at `open`, before any lock exists.

| 4 pinned mounts, io_uring, p50 of three runs | publish, µs | hit, µs |
|---|---|---|
| FLUSH on every descriptor | 110 to 115 | 77 to 80 |
| No FLUSH | 101 to 106 | 69 to 73 |

Omitting it everywhere would break `fcntl` locks, and stores through a mapping would not be saved at
`close`. The first choice (commit 309d66d has it): only `O_RDONLY` and `O_WRONLY | O_EXCL` descriptors omit it, unless the file has
a lock, and the mount stops omitting it for good once a program locks through such a descriptor. What
remains is that a lock can last until the last `close` instead of the first. Exclusion is never lost.

That was still a wrong answer: a program that locks its new PID file, forks and exits leaves a lock that
its child cannot take. No request tells the daemon of that `close`, so the trade-off was measured again,
on the real file system with the main job's sizes (`poolfs bench`, 8 mounts, io_uring, Linux 6.18, three
alternating rounds; latencies at 20,000 operations/s):

| | Operations/s | Publish p50 / p99, µs | Hit p50 / p99, µs |
|---|---|---|---|
| Pinned, FLUSH omitted | 52,800–59,600 | 307–327 / 1,196–1,245 | 266–286 / 1,392–1,556 |
| Pinned, FLUSH | 51,400–55,100 | 319–340 / 1,130–1,359 | 282–307 / 1,376–1,720 |
| Not pinned, FLUSH omitted | 43,400–46,100 | 405–458 / 1,327–1,458 | 299–335 / 1,490–1,638 |
| Not pinned, FLUSH | 40,400–41,600 | 446–479 / 1,392–1,523 | 340–356 / 1,572–1,720 |

It costs 3 to 10% of the throughput, and the ranges of the p99 overlap. Every mutable file now gets FLUSH.
Sealed files still omit it, since they cannot be opened for writing and so have no conflicting lock.

RELEASE, which ends a `flock`, arrives after `close` has returned, so another host's `LOCK_NB` failed 20 times in 20 over a
network. One retry after 2 ms had only hidden that on a mapped pool. FLUSH cannot release the lock, since it comes for every `close` of
a duplicated descriptor too. It now marks the lock as closing, and a conflicting request waits until the lock or the mark is gone.

## Permissions

The library checks permissions, since `default_permissions` adds a GETATTR for each check: with it, the
p50 of a publish on 4 real mounts rose from 219 to 463 µs, and of a miss from 45 to 89 (one run, on a
loaded machine). That leaves [FIFOs and sockets](fuse-permissions.md), which the kernel opens itself.
They were the only finding of pjdfstest, and fsx found none.

## Interrupts

The kernel sends INTERRUPT for any handled signal, SIGCHLD included, and does not restart a `stat` or
`read` that fails with EINTR. Passing each one to the library would make build tools fail at random on
a remote host. So only a wait for a lock stops at once, and other requests after half a second.

The half second was a wrong guess: listing 400,000 entries over a 4 ms round trip takes longer, and SIGCHLD made a
shell's `dir/*` match nothing. No timeout is right, so such a request now ends only for a signal that kills the program.

Over io_uring, the kernel sends no INTERRUPT if the signal came before the daemon fetched the request.
The process then cannot even be killed until it gets the lock. The daemon looks once in `/proc` for a
pending signal of each request that is still waiting at its next tick.

The first shutdown code stopped waiting requests as an interrupt does. The kernel turns the EINTR of a
lock request into ERESTARTSYS, and with no signal pending, `fcntl` returned errno 512 to the program.
The SIGTERM test found it. Such requests now get ENOTCONN.

## Rule R12 in full

The manual had these details at 3dff1cef, and now has a summary.

The [base image](../../docs/guide/base-image.md) is immutable. An overlay entry shadows a base entry, and a whiteout hides
it. A freed base inode leaves a permanent whiteout, so that a stale handle cannot restore it.

**R12. The kernel caches only what cannot change meanwhile:** sealed subtrees, the content of immutable files, and
the names of pinned directories. A pin is removed only while one host is joined, after its kernel has forgotten the directory.
No result depends on the answer to an earlier request:
the daemon presumes the outcome of a lookup only if the create or rename that follows checks the same name. See [mount.md](../../docs/guide/mount.md).

The kernel keeps a size, pages and a directory's parent regardless, and offers no request that could refuse their use. So the
daemon tracks a bound on each, lets no write depend on them, and corrects them by system calls on its own mount. Two hosts' page
caches cannot be kept equal, so a writable mapping takes a third kind of file lock, the *mapping lock*, and writes back only the bytes that
differ from the page as it was served. The holder drops its pages and hands that lock over when another host requests it.

Some requests lack a fact that their answer needs, such as whether a write appends. The daemon then reads the calling process. That
can block for as long as the process does, so it runs on another thread, and the request waits for it with a timeout.
