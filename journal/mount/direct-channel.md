# The channel between a process and its daemon

Changes and threads are [no longer served](read-only-channel.md). This entry describes 72d6f97.

## Problem

A hit takes 4 µs in the library and 100 µs through the mount. Every user who may not open the pool, every remote host, and
every change by default still needs the daemon, so the channel decides most of what `poolfs run` gains. It must not give a
process more than the kernel would.

## Setting it up

| Option | Why not |
|---|---|
| An ioctl on a directory | OPENDIR, IOCTL and RELEASEDIR, and an open directory takes a turn in the cross-host directory lock |
| `getxattr` | The daemon answers ENOSYS, so that the kernel stops asking before each write. Answering would slow the plain mount |
| `setxattr`, as for `prune`'s write token | Holds the directory's lock, and needs more than an `O_PATH` descriptor |
| A socket named after `st_dev` | Another user can bind it first, and so can an exiting daemon that had the same number |
| **Names of 256 bytes** | Chosen. No file has one, FUSE passes up to 1,024 bytes, and an older daemon gives ENAMETOOLONG |

`stat` of one cached name gives a random socket address, and starts the listener. The socket gives the identity
(`SO_PEERCRED`, `SO_PEERGROUPS`), a sealed memfd and a token. Opening the token's name then proves, in two requests, that
the socket is this mount's, that the process can reach the directory, whether its mount is writable, and that root has its capabilities.

Three things in the first design gave too much:

- Paths start at node IDs, which can be guessed. That bypasses the search permission of the ancestors, so directories are granted.
- A read directly into shared memory shows the process the bytes of failed attempts, which may be another user's (R3). Reads are copied twice.
- A grant covered what another mount hides below the directory. The daemon now reads the thread's mount table, and refuses `no_new_privs`.

## Waiting

Each slot gets a daemon thread until it has been idle for 100 ms. Three ways to wait, with the read-only mapping. These are medians of three rounds of
`DURATION=1s bench/direct/compare-access` at 6e13f19, on an idle virtual machine with 32 CPUs and Linux 6.18:

| | 8 clients, operations/s | CPUs used | 48 clients, small files | hit p50 at the peak, µs |
|---|---|---|---|---|
| futex only | 33,000 | 4.7 | 322,000 | 360 |
| the thread binds itself to the client's CPU, and the client yields ([patch](direct-channel-binding.patch)) | 101,000 | 6.7 | 511,000 | 434 |
| **both poll for 50 µs, and back off after timeouts** | 128,000 | 11.3 | 434,000 | 299 |
| the mount | 24,000 | 6.0 | 154,000 | 852 |

Shared memory alone gains little: the cost of FUSE here is waking an idle CPU, about 70 µs. Binding wins when there are more clients than CPUs, and uses
less CPU. I expected it to win at the peak too, but it lost there, and the peak is what the farm runs.

## Open: start-up

A session with two hits takes 560 to 680 µs on that machine (`poolfs_direct_bench`, `measure_session`), and took 290 µs on a busy one. It wakes a CPU at least six times. The target was
300 µs for a whole ccache hit, so short processes stay on the mount.

## Not shown to gain

Later, the client's polling was extended to 200 µs and to `connect`, so that it covers a wake-up, and an open began to return an immutable file of up to 32 KiB,
which saves one of a hit's three round trips. Together with the routing change in [in-process-calls.md](in-process-calls.md), that was measured only on an overloaded
machine: 243,000 to 247,000 operations/s against 194,000 to 269,000 before.
