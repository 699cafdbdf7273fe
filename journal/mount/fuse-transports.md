# FUSE transports and their threads

## Problem

A request must cost as little as the kernel allows, and one that waits, for the network or for a lock,
must not delay others. Figures are from the floor daemon under
`poolfs bench --sizes 32K --mix publish=1,hit=1,miss=1`, on a shared 32-core virtual machine with
Linux 7.3, where waking an idle CPU takes about 30 µs. Runs lasted 2 s.

## The limit

| One client, a miss of three requests | p50, µs |
|---|---|
| `/dev/fuse`, blocking read | 219 |
| `/dev/fuse`, [polled](fuse-polling.md) | 86 to 113 |
| `/dev/fuse`, client and daemon bound to one CPU | 31 |
| io_uring, a thread bound to each CPU | 37 |

The cost is the wake-up of another CPU, twice per request. io_uring avoids both, because its queues
are per CPU. What remains is two context switches: in `perf`, they and their wake-ups take 35% of the
CPU, and no function of the daemon's own takes 2%.

Moving the `/dev/fuse` thread to its client's CPU does not work: the reply moves an unbound client to
an idle CPU (174 µs).

## Scheduling class of the io_uring threads

| 8 mounts, loops/s, three runs | | With every CPU busy |
|---|---|---|
| Normal | 18,100, 20,700, 20,000 | 3,520 on 2 mounts |
| `SCHED_BATCH` | 20,500, 20,600, 21,100 | 3,500 |
| `SCHED_IDLE` | 21,600, 22,400, 20,600 | Starved: the run gave no result |

The gains were within the noise. On an idle machine they are [not](fuse-scheduling.md), and that entry
explains the starvation. Registering the ring's descriptor gained
nothing either (11,400 to 13,100 against 10,100 to 12,200 on 4 mounts).

## Requests that block

On a remote host every request blocks. The floor daemon, told to treat every request so, on 4 pinned
mounts:

| Design | loops/s | miss p50, µs |
|---|---|---|
| Nothing blocks, for comparison | 15,100 to 16,200 | 16 |
| The ring thread passes the request to a worker, which passes the reply back through an eventfd (commit cb85e81) | 4,300 to 4,900 | 60 to 66 |
| The worker commits on a ring of its own, and keeps the entry | 12,200 to 12,800 | 18 |

The guess was that two more switches on one CPU would cost 5 µs. They cost 45, probably because the
worker is still runnable when the reply wakes the client, which the scheduler then moves to another
CPU.

The second design leaked threads, which only the 30-minute fault run showed: 92 workers for 2 clients,
and memory growing by up to 5 MB a minute. The reasoning had been that the kernel reuses the latest
entry first, so requests would reach existing workers. But whenever the main thread committed last, or
registered spare entries, the idle workers were buried, and the next blocking request made a new one.
Workers cannot end, since the kernel fails a request that it has just assigned to an ending thread.

The design now has no main thread. Every thread owns one entry, and before it blocks it makes sure that
two others are not blocked, which bounds the threads by the peak of blocked requests plus two. A thread
that is idle for a second released a large buffer ([since replaced](daemon-memory.md)), and the process has 4 malloc arenas, not one per
thread.

| One mount, 2 clients with large objects, plus `ls` and `flock` in a loop; from 10 s to 60 s | Anonymous memory, MiB | Threads |
|---|---|---|
| Mapped pool, before | 16 to 66 | 103 to 116 |
| Mapped pool, after | 6 to 13 | 102 |
| Memory server, before | 68 to 303 | 81 to 129 |
| Memory server, after | 23 to 43 | 107 to 151 |

In a run of 8 minutes on a memory server, memory stayed between 54 and 64 MiB from the second minute on,
and the threads approached 190 as each CPU met its peak. The machine was overloaded throughout.

Registering an entry does not fetch a request that is already queued; only a commit does. A burst of
lock waiters can occupy every entry, with the unlock queued behind them: a deadlock. More spare entries
only move that limit. So before a wait for a lock, and after adding threads, the daemon sends `FUSE_NOTIFY_RETRIEVE` for zero
bytes of the file. The kernel answers with a request on the same queue, and its commit fetches the
next one. `LockTest.BurstOfWaitersDoesNotDelayTheUnlock` covers it.

## FORGET

FORGET comes through `/dev/fuse` even beside io_uring, so each eviction made the client wake a thread on
another CPU. That thread now sleeps for 2 ms after a FORGET, and the kernel batches the next ones.

| 4 pinned mounts that evict, loops/s, alternating | run 1 | run 2 | run 3 |
|---|---|---|---|
| Woken for each | 10,100 | 11,900 | 12,200 |
| Batched | 13,100 | 15,000 | 15,600 |

## Threads and signals in version 1.3

| `--fuse-transport` | Requests arrive through | Threads |
|---|---|---|
| `uring` | One io_uring queue per CPU, served on the CPU of the calling program | One per CPU (three for a memory server), and up to one for each request that has waited for the network at the same time |
| `dev` | `/dev/fuse`. After a request, the daemon polls for up to 80 µs, unless other programs need its CPU or another request waits for a memory server | Four, and more under load |
| `auto` (default) | `uring` if the kernel allows it, otherwise `dev` | |

A kernel with FUSE built in takes `fuse.enable_uring=1` on its command line instead. The io_uring
threads bind themselves to their CPUs, so `taskset` does not confine them; a cpuset does. The transport needs
`/sys/devices/system/cpu/possible`, and the mount fails if the kernel refuses the queue of any CPU in that list.

On a machine with idle CPUs, the kernel can move a program to another CPU at each reply, which costs
two thirds of the throughput on Linux 7.3. The daemon of a mapped pool prevents that by using `SCHED_IDLE`
while CPUs are idle. It does so only as root, and only if it has a scheduling group to itself, where the
policy does not lower its share: an autogroup, as a mount without `--foreground` gets outside any CPU
cgroup, or a cgroup, as `CPUWeight=100` gives a systemd unit. It reaches the policy in about a second, through three
nice values, and so overrides `renice`. Starting it under `chrt --batch 0` turns this off.

A request that waits for the network gets a thread of its own, and one that waits for a lock needs none. Neither delays another
request. The kernel itself runs one create, rename or unlink at a time in each directory of a mount.

If the daemon cannot create a thread, it logs that, and requests wait for the threads that it has. If all of those are waiting for further
requests, such as the write-back of a mapping, these waits fail after a second.

Any signal ends a wait for a lock. Only a signal that kills the program ends another call, as on a local disk.
Calls fail with EIO once a memory server has been [unreachable for 15 s](../../docs/operations/memory-server.md#outages).

SIGTERM unmounts even while files are open; their later calls fail with ENOTCONN. If a daemon is
killed, calls in flight fail with ECONNABORTED, EIO, ECANCELED or EINTR, and may have taken effect. The next
`poolfs mount` on that directory removes the stale mount. The next mount of the same pool on that machine, or
one that is running, removes the daemon's `/dev/shm/poolfs-host-*` file. If the pool is deleted first, that
file (one page) stays until a reboot.
