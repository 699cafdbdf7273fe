# Polling /dev/fuse

## Problem

Most kernels have io_uring for FUSE turned off. On `/dev/fuse`, a request wakes the daemon on another
CPU, and the reply wakes the client: 73 µs in all on the test machine. Polling removes the first
wake-up, but hosts need their CPUs for compiling.

Figures are loops/s of the floor daemon under `poolfs bench --sizes 32K --mix publish=1,hit=1,miss=1`,
on a shared 32-core virtual machine with Linux 7.3. "Busy" confines 2 mounts and their clients to 4
CPUs that each run a spinning process.

## Options

| | Idle, 1 mount | Idle, 8 mounts | Busy | Busy, 1,000 operations/s: publish p50, µs |
|---|---|---|---|---|
| Blocking read | 617 | 4,800 | 730 to 820; once 3,480 | 373 |
| Poll for 100 µs | 1,220 | 9,200 | 970 | 647 |
| Poll with `sched_yield` | 1,250 | 9,000 | 26 | 3,932 |
| Poll for 80 µs, suspended by preemption (chosen) | 1,170 to 1,490 | 9,400 | 740 to 1,350 | 442 |

`sched_yield` was meant to be the polite option, and is the worst by far: on a busy CPU each call gives
away a whole time slice, 4 ms per request. Plain polling uses up the daemon's share of a busy CPU, so
it is preempted just when a request arrives. The busy closed-loop figures depend mostly on whether the
scheduler happens to put client and daemon on one CPU; in three alternating pairs, the chosen policy
gave 920, 740 and 1,050, and a blocking read 730, 820 and 760.

Windows of 30, 60 and 200 µs gave 1,500, 1,280 and 1,580 on an idle machine, which is noise: the next
request of a system call comes one wake-up later, or not soon at all.

## Choice

The daemon polls only after a reply, so an idle mount does not poll. An involuntary context switch, or
four polls in a row that find nothing, suspend polling for 1 ms, doubling up to 512 ms while that
repeats. The cost on an idle machine is one CPU per saturated mount instead of half of one.

The suspension later became 16 to 8,192 requests, which needs no clock and wastes fewer polls at a low rate; see [regression-check.md](../testing/regression-check.md#the-remedy).

Only one thread waits on the device. The kernel wakes a sleeping reader for every request, even one
that a polling thread takes, which would bring the wake-up back. A second thread starts when three
requests in a row were already queued. The first version sent that thread straight back to standby,
because another reader existed; letting it stay while requests are queued raised 8 clients on one
mount from 2,780 to 3,540.
