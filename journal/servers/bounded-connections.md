# A stall opened a connection for each waiting request

## Problem

A request borrowed a socket, and opened one if none was idle. During a 3 s pause of one server, every thread of every host ended up
waiting, each on a socket of its own, and those then stayed idle for 60 s. With a limit of 50 descriptors for each host, the servers
could accept nobody, and calls failed long after the pause (`servers/failover_exhausts_server_descriptors`).

A host also had three threads for each replicated member: two status pollers and a probe thread. That is 192 for 64 members.

## Options

| Option | Verdict |
|---|---|
| Pipeline all requests on one socket | Not built. One lost packet, one held reply or one 4 MiB transfer would delay every batch of the host, and a killed caller would break all of them (R11 closes whole connections). The backup's answers would need request IDs. It remains the way to save context switches |
| A semaphore around the sockets | Deadlocks. A striped batch starts requests on several members before it finishes any, so it holds a socket of one member while it waits for another |
| The same, and a waiter receives the reply of another thread's started request | Correct, but a request would need a state machine with several owners |
| **Permits of three kinds, and batches that gather while they wait** | Chosen |

There are 8 permits. `start_batch()` never waits for one: without a permit, it leaves the batch to `finish_batch()`. Started requests get
at most 6, and those and large requests together at most 7. So a thread that waits for another server can never hold the last
permit of either kind, and a heartbeat never waits behind file data. Small batches that find no permit join the coalescer's next
request, so the limit costs them at most one round trip, however many they are.

Why 8: a machine with two replicas then has at most about 18 connections for each host, and 1,000 hosts fit 20,000 descriptors.
Read-ahead had up to 8 MiB in flight for one reader, and now has 7.

Three further sources of sockets had to be closed:

- After an outage, every thread made its own handshake, because `SingleFlight` only delays the others for 1 s. Now two handshakes run at a
  time. A thread needs none if the server has already closed its broken socket for another member of its group.
- The first guess for idle sockets was a shorter idle timeout. That closes nothing under light load: a request prefers the socket
  that last ran on its CPU, so sequential requests keep several sockets young. `SurplusTracker` uses the minimum of the idle count instead.
- A host kept two spare sockets to each backup. It now opens one only after a request has found none.

A server at its limit closes the connections that were not used during the last 200 ms, except one for each host. For the host that
is a broken connection like any other. A server without a token needs a second descriptor to identify the peer. It used to
refuse the peer as a wrong user then, and now retries.

## Threads

All members of a pool share one `TaskScheduler`. Its one worker runs the polls, and a watchdog adds a worker when a task starts 5 ms
late, because another waits for a silent server. Non-blocking polls on one thread would have needed a second implementation of the
handshake, and name resolution blocks anyway.

## Measurements

On a loaded machine, with 8 hosts of 96 clients each and a pause of 3 s, the fullest server had 165 descriptors and no call failed.
Before, it reached its limit of 400, and calls failed after the reconnect timeout.

## Batches behind a full group

With 128 HTTP clients, a host had only 0.6 to 0.8 of the rate of 19255a7. A group is full after about 14 lookups with content. While it waited for its permit, every further batch
did not fit, and queued for a permit of its own. So most requests had one batch just when sharing mattered, and each took a further context switch.

Now a full group that waits for a permit is closed, and the next batch starts another. More permits would also help, but the servers' descriptors bound those.
A group that waits for the congestion window is not closed, so the window works as before.

Operations/s and the host's user + kernel µs for [the mix](word-cache.md#gain), with one host, one server and the clients on four CPUs of a machine with a load average of 150:

| 19255a7 | Before | After |
|---|---|---|
| 33,700; 59.9 + 24.2 | 20,000; 76.7 + 38.0 | 30,200; 63.4 + 28.1 |
| 31,200; 65.6 + 25.0 | 24,700; 66.2 + 36.6 | 25,300; 70.6 + 30.4 |
| 30,200; 66.6 + 28.5 | 18,400; 88.2 + 42.9 | 26,400; 70.9 + 34.9 |
| 38,400; 51.1 + 22.8 | 20,100; 76.9 + 43.8 | 33,400; 58.0 + 26.5 |
| 38,200; 53.2 + 21.6 | 28,100; 63.1 + 33.0 | 33,400; 56.6 + 28.1 |

That is still 0.8 to 0.9 of 19255a7, which sends each batch on a socket of its own. Compressing and assembling the groups has about 5% of the profile. With 16 clients, the ratio was 0.9 before this change, and was not measured again.

## The limits of connections and transfers

The manual had these details at 3dff1cef, and now has a summary.

A host has at most 8 requests in flight to a server, each on a TCP connection of its own. Further batches wait, and small ones then share a request.
Large transfers never take the last connection, so they cannot delay a heartbeat. A host closes the connections that it has not needed for 10 to 20 s, except one.

| Connections of one host | Light load | At most, as in a stall |
|---|--:|--:|
| To an unreplicated server | 1 | 8 |
| To a primary or a backup, with the one for status requests | 2 | 9 |

If 9 connections of every host would exceed a replica's share of its server's descriptor limit, the hosts lower their 8 requests, down to 3.
In a [partitioned](../../docs/operations/partitions.md) pool this applies to each member. A reconnection briefly adds up to two.
A server that runs out of descriptors closes the idle connections of each host except one, and the hosts reconnect as needed.

Reads and writes of 16 KiB or more move directly between the socket and the pool. A host fetches up to 8 MiB ahead of
a sequential reader of an immutable file, and 32 MiB in all. A write returns only after its reply, and each read of
a mutable file asks the server, so one such stream transfers at most 1 MiB per round trip. Through a mount, a
write of 1 MiB takes two round trips unless its buffer is aligned to a page.

`build/release/poolfs_network_bench poolfs --write 1m` measures the transport alone, and `tcp` in place of `poolfs`
gives plain TCP.
