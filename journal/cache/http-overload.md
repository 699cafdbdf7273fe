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

## Cheaper refusals when the CPU is the limit

If a refusal costs the fraction *r* of a success, then at three times the capacity (1 − 3*r*) / (1 − *r*) of it succeeds. So 80% needs *r* ≤ 0.09: 15 µs beside a success of 170 µs.
A TCP exchange takes 6 µs with warm caches. A refusal took about 68 µs, because each one ran on another thread, of up to 2,000:

- A refused client sends its next request soon, so its connection counted as busy and got a thread of its own. A 503 now returns the connection to the shared epoll instance.
- Every idle thread waited in `epoll_wait`, so each packet woke another one, although the first had not run yet. Now one thread more than there are CPUs polls, and the others are parked.
  The thread that runs then takes the whole backlog of events.

The gateway had one CPU and one memory server. `poolfs bench` offered the usual mix of medium objects from 2,000 clients for 4 or 6 s, at a load average of 105 to 130.
Compilers shared that CPU, so the values are successes for each second of CPU time, divided by the same figure for 32 clients. They include the first second, in which the threads start.

| Variant | Share of the capacity | p99 of successful publishes, s |
|---|---|---|
| Before | 0.34, 0.34, 0.40, 0.29 | 2.3 to 5.3 |
| A 503 ends a dedicated thread | 0.38 | 2.2 |
| That, and parked threads (chosen) | 0.53, 0.73, 0.50, 0.68, 0.70 | 1.4 to 2.3 |
| That, and a `malloc` that does not trim | 0.49, 0.70 | 1.3, 2.2 |

**The target of 0.8 is still missed on this loaded machine.** A refusal now takes about 26 µs. The run had 30,000 page faults a second, which I took for trimming by `malloc`, but the last row shows no gain.
`perf record` could not attach to that many threads, so there is no final profile. Not reading from a refused connection for a while was rejected: it moves the backlog into the clients, and the excess is then not refused quickly.
