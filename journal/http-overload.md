# Refusing the excess under overload

## Problem

Requests wait in [two FIFO queues](http-admission.md) without a limit. At three times the capacity, every request soon waits for longer than its client's timeout,
and the backlog outlasts the burst. The queues had no limit on purpose: a burst of 2,000 uploads, and the requests that wait for a failover, must all succeed.

## Options

| Option | Verdict |
|---|---|
| A fixed length | Not built. The capacity of a host ranges from 250 to 40,000 requests/s |
| A timeout for each wait | Not built. It is no quick refusal, fails requests during an outage, and cuts off transfers that have done half of their work |
| Refuse on arrival while the waits exceed a limit and do not shrink | The first version. While a single burst drains, each request has waited longer than the one before, so a simulated queue refused 229 requests at a fifth of its capacity |
| The same, but the queue's *length* must not shrink | Chosen |

Once a queue is overloaded, it admits as many waiters as leave it within the limit, estimated from the last grant's position and wait. So every slot stays busy.
Nothing is granted during an outage, and the queue shrinks afterwards, so neither causes a refusal.

The limit is 250 ms. A write may then be throttled for 500 ms, and still meet a timeout of 1 s. A lower limit would refuse clients that only have many connections: Bazel opens 100.
The status is 503, so `/.miss-on-outage` turns a refused read into a miss. Nx fails its build for any refusal, so its paths always wait.

A closed loop with very many clients cannot be told from overload, and gets refusals too. That was missed at first: the set-up of `poolfs bench --clients 1000` failed, and now repeats such stores.

## Measurement

One gateway published objects of 100 KiB to a full pool of 256 MiB, through a proxy that limited it to 30 MB/s. `poolfs bench --clients 1000` offered half of the capacity,
and three times for 7 s. The machine's load average was 40 to 70. A second benchmark briefly used the listener of the second run.

| | Capacity/s | Successes/s in the burst | p99 of the second that starts 2 s after the burst | The same 1 s after |
|---|--:|--:|---|---|
| `--http-max-queue-delay 0s` | 251 | 251 | Never started: the backlog exceeded the run | |
| Default | 258 | 252 | 18 ms | 36 ms |
| | 255 | 249 | 30 ms | 688 ms |
| | 253 | 251 | 14 ms | 19 ms |

Before the burst, the p99 was 13 to 52 ms. In the burst, the p99 of the successes was still 0.5 to 2.3 s, and up to 4 s in the first second, before the detection.
The tail beyond 250 ms is probably commits that conflict in the four directories and send their bodies again; that was not traced. These clients had no timeout.

**If the host's own CPU is the limit, the target is missed.** With the gateway on one CPU, the usual mix and 2,000 clients, 38 to 59% of the capacity of 4,109/s succeeded in the burst, in one run during
which the load average rose to 190. A refusal still costs a wake-up, two system calls and the discarded body, and there are two for each success. The p99 was normal 1 s after the burst.
With 1,000 clients or fewer, the waits of reads stayed below the limit, the full rate succeeded, and the backlog formed in the generator.

`OverloadDetectorTest` has the bursts and outages in simulated time, and `OverloadRefusesTheExcessAndEnds` a real listener.
