# One epoll instance limited a listener's throughput

## Problem

On a quiet machine with 32 cores, 8 mapped hosts with 4 clients each made 168,000 to 173,000 operations a second with [the event loop](../cache/http-event-loop.md), and 378,000 to 419,000 with libmicrohttpd.
The p99 of a publish had doubled. The event loop had been measured on one CPU only, and by CPU time for each operation, which does not show this.

## Cause

Wrong guess: the listener serves everything on one thread. With 4 clients it had 7 threads, and 6 of them had run for 287 to 328 ms each.

With a thread for each connection, a client and its thread take turns on one CPU, and share nothing with other pairs. With one epoll instance, a request wakes whichever thread polled last, usually on another CPU.
All these wake-ups pass through the instance's locks. On four loaded CPUs, the daemon's CPU time for each operation was equal, and its rate a third lower.
How the loss divides between the locks and the wake-ups of other CPUs is not measured.

## Options

| Option | Verdict |
|---|---|
| An epoll instance for each CPU | Not built. A blocked handler would stall its instance's other connections, and two busy connections could share one |
| Threads only for as many busy connections as there are CPUs | Not built. The other connections would get a smaller share, and still pass through the shared instance |
| A thread for each busy connection | Chosen |

A connection is busy after 8 consecutive waits of less than 100 ms. Its thread then removes it from the epoll instance, and waits for it with `poll`. After a pause of 100 ms it returns to the instance.
A request still takes three system calls. A connection with few requests takes no further call, and an idle listener has one thread.
The listener keeps the shared instance on a single CPU, where no wake-up crosses CPUs, and if it cannot start another thread.

## Numbers

One mapped host, `bench --sizes small --external-eviction` for 1 s, daemon and clients on four CPUs, at a load average of 175. Thousands of operations a second in three alternating runs, and the range of the publish p99 in ms:

| Clients | libmicrohttpd | Shared instance | Thread for each busy connection |
|--:|---|---|---|
| 1 | 28, 23, 31 (0.17-0.35) | 23, 30, 25 (0.18-0.20) | 25, 29, 29 (0.22-0.25) |
| 4 | 81, 69, 79 (0.27-0.30) | 51, 46, 54 (0.37-0.48) | 79, 97, 75 (0.21-0.28) |
| 16 | 82, 82, 87 (1.0-1.1) | 54, 57, 70 (0.6-1.0) | 100, 98, 100 (0.8-0.9) |
| 256 | 63, 67, 68 (46-68) | 46, 55, 60 (7-10) | 73, 77, 69 (28-39) |

The price is the p99 with many more clients than CPUs: the shared instance served them in arrival order, and the scheduler does not.

With one memory server, 256 clients first made 18, 16 and 18 thousand operations a second, against 24, 22 and 22 with libmicrohttpd. A profile of the context switches put the additional ones
into `RequestLimiter::acquire_permit()`, below the listener. A later commit, with other changes of the remote path and a load average of 45, gave:

| Clients | libmicrohttpd | Thread for each busy connection |
|--:|---|---|
| 1 | 11, 12, 11 (0.36-0.49) | 14, 12, 14 (0.32-0.34) |
| 16 | 34, 31, 39 (6.0-8.4) | 28, 33, 42 (5.6-7.5) |
| 256 | 30, 26, 22 (54-123) | 27, 22, 30 (40-75) |

At 200 operations a second from 4 clients, the whole mapped daemon took 177, 190 and 160 µs for each with libmicrohttpd, 209, 243 and 300 with the shared instance, and 193, 219 and 218 now.
These figures include its background threads, which differ between the commits.
