# The speed of a plain mount

## Problem

In a cache tree on a mapped pool, the main job should run twice as fast as on version 1.0 with pins. It ran equally fast,
and `/dev/fuse` at half the rate of io_uring.

Figures are thousands of operations per second of `poolfs bench --duration 2s` on 8 mounts, in three rounds of random order.
The machine was an otherwise idle 32-core virtual one with Linux 6.18. Its scheduler is not the mainline one: it has a parameter
`sched_vcpu_pack`. Each table, and each letter, is from another such machine.

## Roofline

[Leases](../mount/name-leases.md) remove the same requests as pins. A miss is then 1 request, a hit 6, a create 5, a publish 8 and an eviction 2.

| Request of a hit | Why it stays, even for immutable content |
|---|---|
| LOOKUP | Another host can replace or remove the name |
| OPEN and RELEASE | They keep a removed file readable (R9) |
| READ, or with cached pages a GETATTR | The kernel checks the size at the end of the file. An attribute timeout would also serve an old mtime to `fstat` |
| SETATTR | The touch |
| FLUSH | A read-only descriptor can hold a lock, which [must end at `close`](../mount/fuse-interface.md#flush) |

A profile of clients and daemons over io_uring (4 mounts, a busy Linux 7.3) has 78% in the kernel, 6% in the load generator,
4% in the daemon's C library, mostly copying, and 9% in all code of poolfs. So a daemon that did no work would gain about 15%, as the
[floor](roofline-and-missed-targets.md) does, and twice the rate is out of reach over io_uring. No function of the daemon's own has 1%, so I left
the [corrections' instructions](cost-of-correctness.md) alone. `perf record -p` showed 48% in `finish_task_switch`, and `-a` 14%: use the latter.

## The page cache for immutable files

| io_uring | `minimal` | `ccache` | `bazel` | Daemon CPU of `minimal`, µs per operation |
|---|---|---|---|---|
| Version 1.0, pinned | 50.7–54.8 | | | 93–100 |
| Always (kept) | 48.3–53.0 | 18.4–19.3 | 14.5–15.4 | 81–89 |
| Never | 48.7–51.7 | 19.8–20.1 | 13.1–14.2 | 100–107 |
| Above 16 KiB | 48.5–51.7 | | | 82–88 |
| Above 16 KiB, from the second open on | 49.7–50.5 | | | 93–95 |

I had expected direct I/O to win clearly for files that are read once. It gains 5% for ccache and loses 7% for Bazel.

## `/dev/fuse` on the caller's CPU

Each request wakes an idle CPU twice. [Binding the reader to the caller's CPU had failed](../mount/fuse-transports.md#the-limit), because
the reply moved the caller away. But that trial preceded [`SCHED_IDLE`](../mount/fuse-scheduling.md), which prevents the move.

A request does not name its CPU, and the reader must not read `/proc/TID/stat`: `execve` holds that file's lock while it sends FLUSH.
So a monitor thread reads it, after 32 consecutive requests of one thread.

| Machine | Design | Rate | Daemon CPU, µs per operation |
|---|---|---|---|
| A, B, C | Version 1.0, pinned | 21.5–27.6 | 168–246 |
| A, B, C | No binding | 22.6–26.7 | 145–228 |
| A | Binding without `SCHED_IDLE` | 16.4–17.3 | 234–248 |
| B | All threads have `SCHED_IDLE`; the monitor sleeps 1,000 µs | 32.1–34.5 | 119–127 |
| B | 500 µs | 33.9–37.8 | 118–130 |
| B | 150 µs | 42.9–45.3 | 121–123 |
| C | 150 µs, and one thread's requests never start a second reader | 29.6–41.3, against 38.1–43.0 | 130–167 |
| D | Only the bound reader has `SCHED_IDLE`; 150 µs | 36.1–43.2 | 128–146 |
| D | Likewise, but the monitor may run on the caller's CPU | 21.4–37.8 | 146–196 |
| D | 60 µs (chosen) | 41.7–50.5 | 125–151 |

That is 1.7 times version 1.0. Other tenants disturbed machine D. The interval matters because the scheduler still moved the
caller about every 3 ms. The monitor takes up to a third of a CPU during a burst, but replaces the reader's polling.

With the 150 µs design, `bazel` went from 6.2–7.0 to 8.5–10.9, and `ccache` from 7.6–8.4 to 6.7–11.1. Concurrent callers are never bound: with
4 clients on each mount, 43.6–48.5 became 44.6–46.7. The kernel has one queue, and cannot wake the reader of a given CPU.

### The cost for other programs

One process alternated 100 misses with 5 ms of computation, and a second timed a miss about every 3 ms:

| The second process, µs | p50 | p99 |
|---|---|---|
| No binding | 42–116 | 380–5,400, median 1,280 |
| First design | 121–454 | 5,100–7,500 |
| Unbinding first excludes the CPU, since a larger mask moves no runnable thread | 188–212 | 3,400–3,900 |
| `SCHED_IDLE` for all threads, without any binding | 65–76 | 2,600–3,700 |
| Only the bound reader has it, and the others nice 19 | 153–206 | 3,100–4,300 |

So a second caller that meets a bound reader now suspends binding for 250 ms, which limits such delays to four a second. That last change was
timed only on a busy machine, where no difference exceeded the noise. With it, the reader of the main job was bound in 199 of 200 samples.

### Why the binding was deleted

An independent load, in three alternating runs on Linux 6.18:

| | With the binding | Without it |
|---|---|---|
| Publish p99 of 48 mounts at the peak | 7.5–8.3 ms | 4.5–5.0 ms |
| A closed loop on idle CPUs | 33,000/s | 18,000/s |

With busy CPUs it changed no latency, and on Linux 7.3 the p99 was no worse than that of version 1.0. The p99 matters more than a lone caller's
rate. The table below had missed the loss: it timed the first design, not the chosen one. Commit 69ef084 added `ReaderAffinity`, and 72d6f97
is the last release that has it. Over `/dev/fuse`, the daemon again keeps its nice value.

## 48 mounts at the peak

| Publish, µs | p50 | p99 |
|---|---|---|
| `/dev/fuse`, no binding | 885–1,032 | 2,100–2,790 |
| Also no polling | 877–983 | 1,970–3,280 |
| First design, with `SCHED_IDLE` for all threads | 811–868 | 1,900–2,160 |
| io_uring | 401–451 | 1,540–3,570 |

An operation is too short for a burst. The p99 is that of pinned directories; without pins it had been 5 to 7 ms.

## A killed mount

Survivors had shown 1.2, 1.4 and 2.7 times the publish p99 of the preceding run. As a control, 16 mounts ran the peak three
times for 2 s, and one was killed 0.5 s into the third run, which leaves time for its recovery. The pool was a tenth full.

| Ratio of the publish p99 | io_uring | `/dev/fuse` |
|---|---|---|
| Second run to first, no fault | 1.11, 0.84, 1.60 | 0.89, 0.85 |
| Third run to second | 1.05, 1.10, 0.73 | 1.04, 1.03 |

The kill changes less than a repetition does. In one more round over `/dev/fuse`, the hypervisor withheld the CPUs, and the ratios were 109 and 0.70.
