# The request loop of `/dev/fuse`

## Problem

The default mapped mount should have 1.25 times the throughput of cbeb12d, and the default mount over TCP twice that of MooseFS.
[The request counts](mount-request-counts.md) had explained a part of the gap, and no code had changed.

Figures are from `poolfs bench` with its default mix and sizes, without pins, on a 32-CPU virtual Xeon with Linux 7.3. The bottleneck depends on the other load:

| Condition | Method | What limits a caller |
|---|---|---|
| Idle CPUs | Prototypes: two mounts and runs of 1 s. A *second series* had one mount, and kept the 3 to 5 runs of 0.4 s in which 60% of the machine was idle | Waking halted CPUs |
| Shared CPU, as on a busy build host | One mount and its caller bound to one CPU, at a load average of 50 to 100. Medians of 11 to 21 runs of 0.4 s in random order. Single rounds vary by a third | CPU time |

## Kept

**A remote host polls the device after a reply.** It had not, because "its requests all block". But the wake-up of the reader is one of four in each request, whatever follows it.

| TCP | Before | Polling after every reply | Polling only while no request runs (chosen) |
|---|---|---|---|
| Idle CPUs, operations/s | 2,667, 2,615 | 4,240, 4,266 | |
| Second series, operations/s | 1,470 | | 2,930: a ratio of 1.99 (1.62 to 2.16) |
| The same, hit p99 and CPU time in µs | 1,900; 497 | | 1,570; 356 |
| First series, miss and hit p50 in µs | 252, 680 | 155, 381 | |
| The same, CPU time of daemons and server, µs per operation | 560, 589 | 498, 494 | |
| Shared CPU, ratio | 1 | 1.06 (not bound) | 1.01 |
| 8 mounts on 4 busy CPUs, ratio | 1 | | 0.95 (0.74 to 1.46), with 9% more CPU time |
| 8 callers on 4 busy CPUs, ratio | 1 | 0.86 (0.81 to 0.98) | 0.99, 1.00 |

I had expected preemption to suspend the polling in the last row, and had let only the latest replier poll. That was not enough: its CPU is the one that the server or another caller needs.

**The test for a backlog precedes the reply.** `perf` showed 0.45 `futex` calls in `stand_by` for each operation of a *single* caller. On a shared CPU, the caller preempts the replying thread and sends
its next request. So the queue was never empty, and the daemon kept waking a second reader: 102 to 131 changes of the thread in 1,000 lookups. cbeb12d has as many context switches.
`DeviceTransportTest` counts those changes.

| Mapped, shared CPU | Before | After | cbeb12d |
|---|--:|--:|--:|
| Operations/s | 8,350 | 8,880 | 10,180 |
| Median of the rounds' ratios | 1 | 1.07 (other series: 1.06, 1.16) | 1.22 (1.00, 1.28) |
| Daemon CPU, µs per operation | 79 | 73 | 63 |
| Daemon context switches per operation | 7.2 | 6.5 | 7.2 |
| 3 callers; 8 callers on 4 CPUs, ratio | 1 | 1.02; 0.95 to 0.98 | |

A first version also used that earlier test to decide whether a surplus reader stays. With 8 callers it had 0.87 to 0.92, in two of three series with more context switches, so that test still follows the reply.

**The reader polls after a FORGET too.** It had gone to sleep there, and so once for every four or five operations on idle CPUs. In the prototype with non-blocking reads, 0.22 context switches per operation became 0.04.
The second series shows no gain beyond the noise for both changes of the mapped mount: 1.02 (0.93 to 1.17), where cbeb12d has 1.18.

## Not kept

[device-loop-prototypes.patch](device-loop-prototypes.patch) has most of these, behind environment variables, for commit 2f074756. Ratios are to the unchanged loop.

| Attempt | Idle CPUs, three rounds | Busy CPUs | Why not |
|---|---|---|---|
| Poll with a non-blocking `read`, which saves one system call | 0.95, 0.97, 1.04 | | No gain |
| The same with 10 `pause` instructions between reads, against contention for the queue's lock | 1.02, 1.02, 1.13; second series 1.03 | | Within the noise, and all threads share `O_NONBLOCK` |
| The non-blocking `read`, and a RELEASE runs after the next reply, while the caller wakes | 1.12, 0.99, 1.04 | | Within the noise. It needs a timer, and a lock request waits for that RELEASE |
| A huge page for the payload buffer | 1.06, 1.04, 1.10, with the non-blocking `read` | 3% less CPU time | 2 MiB for each thread |
| Huge pages for the program's code | | 3% less CPU time | I had suspected iTLB misses behind the flat profile. They are not its cause |
| `write` of a contiguous reply instead of `writev` | | 1 to 2% less CPU time | Within the noise |
| TCP: 2 sleeping readers instead of 16 | 1.08, 1.08 times the polling | 0.80 | One caller only, and a loss on busy CPUs |
| TCP: no spare reader, as the bound of any design that avoids its wake-up | Second series: 2.11, against 1.99 | 0.97 | It saves 7 context switches per operation, but arming a standby thread by `epoll_ctl` would add two system calls to each request |
| TCP: also spin on the socket; and in the server | Second series: 1.93; 2.36, against 1.99 | 0.79; 0.44 | These spun without regard to preemption. Only a spinning server gains, and only on a network as fast as loopback |

## Profile and roofline

Mapped pool, before the changes, as shares of the caller's elapsed time:

| Idle CPUs | | Shared CPU | |
|---|--:|---|--:|
| The daemon polls, while the caller wakes and runs | about 50% | The caller, mostly in the kernel | 28% |
| The daemon's `read` and `writev` | 20% | The daemon in the kernel | 30% |
| Copying and checksums in the daemon | 8% | Copying and checksums in the daemon | 10% |
| Its handlers and the library | 17% | Its loop, handlers and the library | 32% |

No function of the handlers or the library has 1%. Reads of `/proc` have at most 0.6%. With one uncached copy and no other work, a daemon would gain about 1.2 times on idle CPUs, and 1.5 times on a shared one.
The mount had 0.81 to 0.88 of cbeb12d on idle CPUs, and 0.78 to 0.82 on a shared one. So **the roofline is 1.0 to 1.2 times cbeb12d, and the target is missed**: the mount now has about 0.87 on a shared CPU, and 0.85 on idle ones.
The floor daemon exceeds that, but has no data to fetch, and its load verifies none. Only fewer requests or the [binding to the caller's CPU](../speed/mount-speed.md#why-the-binding-was-deleted) go beyond that. io_uring was disabled on this machine, and its code is unchanged.

Over TCP, the daemon has 59% of all CPU time. Of that, 30% is `read` and `writev` of the device, 26% the socket calls, and most of the rest the library. LOOKUP has half of the handlers' time.
An operation has about 7 requests, 6 round trips and 21 context switches of daemon and server. Before the changes, 8 mounts on 4 busy CPUs had 1.97 times the rate of MooseFS, and afterwards 1.78 (one round each).
On idle CPUs the ratio had been about 1, so the polling predicts 1.6 to 2, which has not been measured beside MooseFS. `bench/compare` prints both ratios. The two wake-ups of each round trip are what remains, apart from the caller's own.
