# Outages of a memory server

## Problem

A call waited for an unreachable server without limit, and two kinds of wait ignored even SIGKILL: the wait for a commit's outcome,
and every cleanup without a stop token. `opendir` and `df` hit both, because an open writes a hazard slot and a failed open clears it.

One mount with default options; ccache 4.7.5 with `file:` remote storage; `ls`, `df` and a `write` killed 1.5 s into the outage. The cut
is `pfifo limit 0` on the loopback device of a private network namespace. One run each.

| | Before, server killed | Killed | Paused | Cut off |
|---|---|---|---|---|
| From SIGKILL until none of the three is in state D | Two remained | 0.76 s | 0.74 s | 0.74 s |
| First compilation | Killed after 25 s | 15.05 s | 15.28 s | 15.07 s |
| Next compilation | Killed after 5 s | 0.04 s | 0.04 s | 0.03 s |
| From the server's return until `ls` succeeds | 0.01 s | 0.20 s | 0.10 s | 0.08 s |

The last row is a cost: a new call used to connect by itself, and now waits for the next probe, up to 250 ms.

## A commit in flight

| Option | Why not |
|---|---|
| End the incarnation and join again, as after a fence | Breaks every file lock. And the old commit can be completed by its recoverer after a later call |
| Keep the worker locked, and resolve it on a thread | A host without threads cannot, and later calls need a gate anyway |
| Revoke the host's own incarnation | Breaks every healthy connection, and cannot be interrupted |
| **Queue "close that connection, then settle that worker", and gate every batch on an empty queue** | Chosen |

Settling is what a recoverer does for a dead worker, so `specs/transaction.pml` covers it. It needs no state of the worker and
no lock on it, and any channel of any incarnation can run it. A commit without a mark vanishes, and one with a mark is completed or rolled
back. The worker reloads its reservation at its next use. The gate is one atomic load for each batch.

Closing the connection alone is not enough. After a server crash inside the batch, the marks may be only on reservation words. A later call of the
host does not meet them, and `fsck` or a recoverer then completes the commit. Both halves have a defect patch.

`settle_worker` took a round trip for each entry. Loading all entries in one batch is wrong: a concurrent helper can mark entry 5 after it was
loaded, and clean entry 0 before this host resolves it. So entry 0 is resolved first, after which no new mark can appear.

## Who decides on the timeout

A deadline for each call makes each of ccache's calls wait again, and 40 calls behind the kernel's directory lock wait 40 times. So the timeout
belongs to the outage, and a thread probes the server. If calls probed, each would wait for a handshake with a paused server.

- 15 s is three stall timeouts, and exceeds the longest restart of the fault runs (9 s).
- A pause of the host counts for at most one stall timeout, so a resumed host fails no call for a server that is back.
- At the timeout all sockets are shut down, or each idle one would cost a call another stall timeout.
- Only the probe resolves the server's name, since `getaddrinfo` cannot be interrupted.

## Killing

| Option | Why not |
|---|---|
| Let the stop token end a commit | Any handled signal stops a lock wait, and EINTR must mean "no effect" |
| A second token in `Caller` | Destructors and mutexes have no `Caller`, and most call sites build a new one |
| Reply for the handler, and let it run on | Leaks the lookup counts and handles of its reply, and io_uring replies belong to one thread |
| **A thread-local `AbortScope` around each request, which stops two ticks after the kill** | Chosen. With a healthy server the request has ended by then |

The kernel sends no interrupt for asynchronous I/O, nor for the FLUSH of a process that has already taken its signal, and it discards
signals for an exiting process. So the dispatcher also reads the `PF_SIGNALED` and `PF_EXITING` flags of each request's thread after one tick.

Two waits are inside the kernel and uninterruptible: for an inode's `i_rwsem`, and for the write-back of a mapping. The daemon gets no request
that names the waiter, and could end them only by failing another program's call or by discarding stores. They end with the timeout.

## Wrong guesses

- **EIO makes ccache compile.** It failed with "Failed to create temporary file". A failed lookup of a known directory is confirmed
  (node-identity.md), so `mkdir` returned EEXIST without a request, and ccache went on to `mkstemp`, whose failure is fatal. That
  lookup now fails with ENOMEM. EIO would detach the mounts below the directory, and programs retry EINTR. With `CCACHE_DIR` in the pool, ccache still fails.
- **A failed open holds nothing.** It reaches its hazard slot on hints alone, so each one queued a cleanup and kept a slot. It now checks the connection first.
- **A failed write-back changed nothing.** If it had committed, a store that restored the old byte counted as no change, and `msync` succeeded. Those bytes now count as changed.

## The simulator

A remote host can lose its connections at any access, with the rest of the batch delayed. The checker orders a timed-out call before every
later successful call of its host, or nowhere. Its rule that an order can start with any accepted read had to exclude such reads. 100,000 seeds pass.
They found one defect: `reclaim_space` returned the internal ETIMEDOUT.

## Slow joins

`HostFailureTest.KilledPublisher*` took 50 s because each of its 25 children waited 2 s for a clock tick of hosts whose manual clock stood
still. One of them now ticks meanwhile: 0.6 s mapped, and 2.4 s over TCP.

A restart of a killed remote mount that takes 5 s was not reproduced: 57 to 113 ms with four loaded hosts on loopback. The restart is a chain of round
trips, 141 to 152 batches before and 97 to 101 now, and it starts about 100 io_uring threads one after the other on 32 CPUs. Either would
explain seconds with a congested network or saturated CPUs.

## Errors and waits of each call

The manual had these details at 3dff1cef, and now has a summary.

An outage of any server, whether it is stopped, paused or cut off, first only delays calls. After `--reconnect-timeout`
(15 s), they fail with EIO, and later calls fail at once, so that a build compiles instead of waiting for its cache. With
`--reconnect-timeout never` they wait indefinitely, which suits a work tree. The mount logs the start, the timeout and
the end, and [exports them](../../docs/operations/maintenance.md#metrics). It resumes by itself, with its open files and, within the lease, its locks.
Its attempts to reconnect are up to 250 ms apart, and calls fail until one of them has succeeded.

| Call that timed out or was killed | Outcome |
|---|---|
| A change | It takes effect whole or not at all, and before any later call of that host succeeds. A `write` above 1 MiB is several changes, and the part after a short count may have been written |
| `close` or an unlock | It takes effect when the server is back. Only an unlock that could not save the stores of a mapping must be repeated |
| Taking a lock | The lock may be held until it is released or the file is closed |
| `fallocate` | The range may be partly reserved |
| A page fault | SIGBUS |
| Saving the stores of a mapping | The daemon [keeps the stores](../../docs/guide/mount.md#mappings), and saves them when the server is back |

In an outage, `close` waits only if it releases `fcntl` locks of its process or its own file has unsaved stores, so a program that holds a lock file can start others.
After the last `close`, other hosts find its `flock` or open file description lock free once the host has reconnected.

Some calls through a directory that this host has seen give ENOMEM instead of EIO, since the kernel would detach the mounts below that directory at any other error.
Creating, opening, renaming and removing a file by a plain path give EIO.

| Gives ENOMEM | Exceptions, which give EIO |
|---|---|
| A call on the directory's own name | `stat`, `statfs`, `access`, `chdir`, `chmod`, `chown`, `utimes`, `listxattr`, `rmdir` and a plain `open` for reading. A rename of the directory, unless its target is such a directory too and either has another parent or the call has `RENAME_NOREPLACE` |
| A path that reaches the directory through a symbolic link, or continues with `..` or only with `.` | |
| An uncommon call, such as `bind` or `mount` | |
| Any call of a program that the daemon may not trace, or that is outside its PID namespace | |
| A call that outlasts the outage, if another host has moved a directory of its path | |

A killed program exits within a second. The kernel has two waits that no signal ends, and that last until the timeout:
the wait for another program's call that holds the lock of the same directory or file, and the wait for the write-back of a mapping.
