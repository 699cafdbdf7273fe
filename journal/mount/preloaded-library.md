# Intercepting a program's calls

Changes and threads are [no longer served](read-only-channel.md), and neither are [descriptors](kernel-descriptors.md). This entry describes 72d6f97.

## Problem

A hit takes 4 µs in the library and 100 µs through the mount. `poolfs run` must serve unmodified programs without FUSE, but a
descriptor that the kernel has not opened is wrong for every call that is not served. Opening it on the mount too would cost the requests
that were to be saved.

## What others did

| System | Design | What went wrong | Taken from it |
|---|---|---|---|
| DAOS pil4dfs | Descriptor numbers above the kernel's | It needed special cases for `dup2` in shells and a second "compatible mode" (pull requests 13519, 13294). It reopens by path, which a reviewer noted can give another file | Kernel-allocated numbers; reopening by identity; no shared open file descriptions |
| SplitFS | Wrappers of chosen libc functions | It missed `pread`, `fallocate` and `O_CLOEXEC` (31), crashed on pjdfstest's invalid paths (23), and began a move to rewriting system calls (32) | A test of the function list against libc's headers; a probe before reading a path |
| 3FS USRBIO | Its own API on descriptors opened through FUSE | Shared memory leaks when a client is killed (334). Opens are no faster | The mount stays the reference for everything unusual |

## Mechanisms

Only the last row was built.

| Mechanism | Sees | Cost or flaw |
|---|---|---|
| Exported symbols | Calls into libc | Misses stdio and inline system calls |
| Rewriting libc's system calls | Everything in libc | 526 sites in glibc 2.36, of which 90 do not follow a 5-byte `mov`. It needs a disassembler and copied pages in each process, and misses inline calls |
| Syscall User Dispatch for all code | Everything | A signal for each call. glibc blocks SIGSYS around thread creation, and a trap then kills the process |
| A pre-opened FUSE file that the daemon rebinds | Everything | Reusing it needs proof that no duplicate exists, and a mistake is silent |
| Symbols, stdio's function tables, and dispatch for the code *outside* libc | Everything | One signal in a process's life, after which it uses the mount |

A direct descriptor is materialized before it can get a second reference, so offsets and flags are never shared or handed to another program.

The placeholder is the path's start directory. A duplicate of one fixed descriptor costs 0.6 µs instead of 2.7, but does not keep `umount` from
succeeding, and gives no way back to the mount after `chroot`.

## Asking the kernel at each call

Tracking `chdir`, `close` and `mount` in the library would be free, but another process can mount or rename too, and a stale entry gives a silent wrong
answer. So a call on a path makes three system calls: the probe of the path's page (0.27 µs), `poll` on the mount table (0.41), and `name_to_handle_at`
on the start directory. A process with signal handlers also blocks them (0.66). That rules out a miss in 2 µs, and was accepted.

## Wrong guesses

- **Detaching at every change of the mount table.** Tests that count served calls failed whenever other tests mounted something, as containers
  do all day. A reload now keeps descriptors and connections.
- **Attaching at the first call.** With 71 mounts on a busy machine, attaching took 500 to 620 µs and connecting 220 to 360. A ccache hit has 8 calls on
  paths, and took 2.3 ms more than on tmpfs, against 0.7 for the plain mount. A process now attaches at its 13th call.
- **`realpath` by one `readlink` for each component.** That was most of the 1,300 served calls of `cc1` for three headers. It is now one lookup that declines at links.
- **Leaving a declined call to the kernel after a failed materialization.** `random-faults` got the placeholder's EBADF instead of ENOTCONN or ESTALE.
- **Passing tests as coverage.** The tmpfs comparison used `setfsuid` and paths through `/proc`, which are not served. fsx made 3 served calls in 20,000 operations,
  since any `ftruncate` or `mmap` materializes its only descriptor. Bazel passed with no served call, since its client removes `LD_PRELOAD`.

## Results

`bench/compare_run.py`, three rounds on an idle machine with 32 cores, Linux 6.18 and `/dev/fuse`, at f783697. Times are in µs.

| | tmpfs | Mount | `poolfs run` | Target |
|---|---|---|---|---|
| Main job, thousand operations/s | 129, 134, 140 | 19, 22, 23 | 138, 146, 157 | 1.5 times tmpfs: missed |
| 48 hosts at the peak, p99 of publish | 1,114, 795, 1,040 | 3,703, 2,359, 2,327 | 1,163, 1,081, 1,098 | tmpfs: missed |
| p99 of hit | 836, 918, 844 | 4,784, 2,785, 2,753 | 1,343, 1,180, 1,311 | missed |
| p99 of miss | 254, 356, 248 | 1,622, 786, 901 | 418, 471, 410 | missed |
| 48 hosts, small files, thousand operations/s | 233, 245, 260 | 149, 147, 152 | 395, 405, 443 | 1,000: missed |
| Miss, one client | 3.4, 3.3, 3.3 | 43, 40, 32 | 5.0, 4.9, 4.9 | 2: missed |
| Hit of 4 KiB | 7.2, 6.9, 6.7 | 197, 184, 156 | 18.9, 14.7, 16.6 | 8: missed |
| ccache hit | 4,105, 3,683, 3,322 | +616, +667, +469 | +969, +1,036, +760 | +300: missed |
| Start of `true` | 850, 658, 636 | | +102, +86, +86 | +150: met |
| Compile outside the pool, ms | 33.6, 25.6, 24.9 | | +3.2, +0.9, +0.9 | 1%: missed |
| Compile from an unsealed toolchain, ms | 34, 28, 27 | 313, 306, 290 | 103, 94, 86 | 1.05 times tmpfs: missed |

Loading the library and connecting already exceed the target of a ccache hit, so it needs a connection that processes inherit. The compile starts three
processes, and the library adds about 600 system calls to their 2,300.

pjdfstest passes all 8,798 cases under `poolfs run` with `POOLFS_RUN_THRESHOLD=0`, with about 5,500 served calls. fsx passes, and with
`-N 30000 -L -R -W -E -F -H -z -Y -C -I -J -B -0 -T -a -u -K` its 25,718 transfers are served. Both ran on a mapped pool and on a memory server.

## Limits in version 1.3

The path must begin with the mount point, or be relative to an unsealed directory on the mount. A symbolic link that leads into the mount does not count,
and one that leads above its own directory is left to the mount.

A process sends its first 12 calls on paths to the mount, since connecting costs about as much. The variable `POOLFS_RUN_THRESHOLD` sets that number.
A mount that is newer than `poolfs run` is noticed within 256 calls and a second.

These use only the mount.

`poolfs run` prints a warning if it is started under one of the first three rows. It does not see a sandbox that the program enters later.

| | Case |
|---|---|
| Sandboxes | seccomp (so most containers), `no_new_privs`, a user namespace, an AppArmor or SELinux domain, a tracer |
| Credentials | Different real and effective IDs, root without its file capabilities, or another user with any |
| libc | Another version of glibc than the library was built for |
| Programs | Static, Go, setuid, sanitized or under Valgrind |
| A process, until it executes another program | After it has created a thread; a system call that bypasses libc, as in liburing and rustix; `dlsym` of a file function, as in fakeroot; `unshare`, `setns`, `setfsuid`, `capset`, POSIX AIO, `timer_create`, `swapcontext` or a handler for SIGSYS |
| A process, meanwhile | While it blocks SIGSYS |
| A process that cannot connect | In another network namespace than the daemon's, or in a Landlock domain that does not let it read the whole mount |
| Mounts | A bind mount of a subdirectory, and one with another mount below it, or with `noatime`, `nosymfollow` or an ID mapping |

One user can have 1,024 connected processes on a mount, with 256 calls in progress. Further calls wait, and further processes
use the mount. A connection is like a descriptor: a process that bypasses the library can still look up paths after it has changed its user or entered a sandbox.

| Metric of the mount | Meaning |
|---|---|
| `poolfs_run_calls_total{call, route}` | `route` is `channel`, or `declined` for a call that the daemon has left to the mount. `statx` counts as `open` |
| `poolfs_run_sessions` | The connected processes of all users |
