# Keeping a program on its CPU

## Problem

On Linux 7.3, a profile of the main job over io_uring showed CPUs that were 70% idle. `perf stat`
counted 15,419 migrations in 15,542 context switches of the client. Bound to one CPU, it ran 8,900
operations per second instead of 1,800.

The reply wakes the program from inside the daemon's `io_uring_enter`. Its CPU is busy at that moment,
so the scheduler wakes another, and the next request goes to the cold queue of that CPU. Earlier
figures had hidden this: they came from a loaded machine, which has no idle CPU to move to, and from a
Linux 6.18 machine, which shows no such loss.

## Options

| Option | Outcome |
|---|---|
| `SCHED_BATCH` for the daemon | No change: 12,493 migrations |
| Not counting the wait as I/O wait | No change. Kept, because an idle mount showed 100% I/O wait on every CPU |
| `SCHED_IDLE` | 19 migrations and 9,000 operations per second. The scheduler treats a CPU that runs only such threads as idle |

[An earlier trial](fuse-transports.md) had rejected `SCHED_IDLE`, because the daemon starved beside
spinning processes. I was about to design a watchdog against that, but could not reproduce it. The
policy lowers a weight only within a scheduling group, and a real mount calls `setsid`, which gives it
an autogroup. The floor daemon of that trial does not.

So the daemon uses the policy if it is alone in its autogroup or CPU cgroup. It applies it to all its
threads, since a group's weight is divided among CPUs by the weight of the threads there.

## Figures

Two pinned mounts on 8 CPUs, Linux 7.3, operations per second in alternating runs. "Busy" adds 12
compile jobs.

| | `SCHED_OTHER` | `SCHED_IDLE` |
|---|---|---|
| Idle | 6,490, 7,780, 6,750 | 20,130, 18,310, 17,740 |
| Idle, hit p99 in µs | 1,260, 1,130, 1,280 | 550, 560, 560 |
| Busy | 17,460, 18,160, 18,350 | 19,030, 16,310, 16,770 |
| Busy, on 8 CPUs of a loaded machine | 9,650, 14,560, 15,720 | 8,920, 8,760, 8,370 |
| Linux 6.18, 8 mounts on 32 idle CPUs | 55,360, 52,150, 60,030 | 58,050, 58,440, 59,540 |
| The same, floor daemon | 74,150, 67,130, 75,640 | 69,990, 70,000, 74,450 |

Spinning processes had shown no cost, and real compile jobs did. The daemon therefore reads the
machine's idle time four times a second, and uses the policy from 25% idle until it falls below 10%.
With that, the busy runs gave 20,580, 18,440 and 20,280, against 18,340, 19,670 and 17,730.

The floor got a session of its own in the same change. It lost about as much as poolfs gained on Linux
6.18, so half of the better ratio to the floor there is not a gain of poolfs.

## Limits

A remote host keeps `SCHED_OTHER`: an idle-policy thread does not preempt a compiler when its network
reply arrives. The cgroup v2 conditions were tested against imitated files only.

The check for idle CPUs covers the whole machine, so the policy can be on where only some CPUs are overloaded.

## A stall of seconds

Two 30-minute fault runs on 16 overloaded CPUs of 32 had a longest call of 3 s, one before the check for idle
CPUs and one with it, against 0.4 s without the policy ([daemon-memory.md](daemon-memory.md)). The first
attempts did not reproduce that:

| Longest call in ms | With the policy | Without |
|---|---|---|
| 32 busy processes on 8 of 32 CPUs, eight alternating runs of 17 s | 400 | 560 |
| 2 s bursts of compile jobs, six runs | 78 | 82 |
| 60 s of `random-faults` beside spinning processes | 25 | 17 |

### Reproduction

Eight mounts ran on 10 CPUs under Linux 7.3, with 32 clients that open, write, read and close a file, and 100
spinning processes. Each process had its own session. A file mounted over `/proc/uptime`, in a private mount
namespace, set the idle time that the daemons saw, and so separated the policy from the load.

| Longest operation in 12 s, in ms | Never on | Always on | Switched about every second |
|---|---|---|---|
| 30 spinning processes | 106 | 63 | 139 |
| 100 | 52 | 420 | 5,136 |

In the last run, `schedstat` showed a ring thread waiting 5,155 ms in a run queue. The stall was therefore not
a mutex or a blocked thread, and it needed no mount, unmount or fault.

Two guesses were wrong. One was that the thread which restores the policy starves. But with a switch every 4 s,
35 operations above 500 ms began within 1.5 s of reporting idle CPUs, none later, and none after reporting busy
ones. The other was that a daemon stays half switched. No two consecutive samples of that run, 100 ms apart, showed
both policies.

So the stall comes from *entering* the policy. `calc_group_shares` gives a group, on each CPU, its weight times
its load there, divided by its load average on all CPUs. The switch lowers a thread's weight from 1,024 to 3 at
once, while the average halves only every 32 ms. For a quarter of a second the daemon has as little as 1/341 of its
share, and a thread that runs then is charged accordingly: 1 ms beside ten other processes costs up to 3.4 s of waiting.
I read this in the sources of older kernels, and did not trace it on 7.3. It predicts that smaller steps remove the
stall, and they do.

Teardown showed no stall under the same load, although an exiting thread leaves its autogroup. Sixteen daemons,
half of them serving requests, exited within 0.16 s of SIGKILL or SIGTERM with the policy, and sixteen within 0.87 s
without. One more run of each is left out, because its script finished only after the load had ended.

### Options

| Option | Outcome |
|---|---|
| Count only the idle time of the daemon's affinity mask | Not built. The mask confines neither the ring threads nor the programs, and load can still arrive just after a switch |
| Keep the switching thread at `SCHED_OTHER` | Not built. It would make the ratio of 341 permanent |
| Nice 7, 14 and 19, then `SCHED_IDLE`, 250 ms apart (chosen) | No step divides the weight by more than 5. The way back is still one step |

| Longest operation in ms, alternating runs | Direct switch | Steps | Never on |
|---|---|---|---|
| Constant overload, switched every 2 s, 16 s | 2,272, 2,157, 2,012 | 72, 112, 234 | 73, 89, 171 |
| The same with `random-faults`: 12 mounts, 80 spinning processes, 25 s | 1,133, 1,989, 147 | 218, 381, 362 | Not run |
| True idle time of the 10 CPUs, bursts and pauses of 0.2 to 2 s | 1,168, 1,256, 1,158 | 810, 852, 1,535 | 1,249, 541, 1,452 |
| The same, 2 s each | 2,021, 399, 1,616 | 611, 1,131, 524 | 712, 2,029, 316 |

When 100 processes start spinning at once, an operation can take 2 s whatever the policy. That time is also spent
in run queues; I did not find out why.

The steps cost 0.75 s more without the policy, after mounting and after each busy period. Two unpinned mounts on
idle CPUs, in operations per second:

| | Direct switch | Steps |
|---|---|---|
| 8 s, at once after mounting | 13,570, 14,370, 12,630 | 13,890, 12,230, 11,910 |
| 6 s, from 1.5 s after mounting | 12,880, 11,310, 13,470, 12,560 | 13,740, 12,460, 12,950, 14,120 |

The 30-minute runs did not record the policy, so it is an inference that their stalls had this cause.
