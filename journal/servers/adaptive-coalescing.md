# Pooled sockets, and coalescing without an option

## Problem

`--coalesce` tripled the throughput of 48 machines on a network that carries 40,000 exchanges/s
([remote-round-trips.md](../speed/remote-round-trips.md)). It was an option because it doubled the latency on loopback, and
because one stalled connection held up a host for 5 s. Each `PoolConnection` also had a socket of its own, and
a host may now have hundreds of them.

## Sockets

A request borrows a socket for one round trip. Two rules had depended on a connection's own socket.

**R10.** A host learns that it is fenced by loading its host record after a reconnection. A socket that the pool
opens after the revocation would skip that.

| Option | Verdict |
|---|---|
| Confirm each new socket by a request on an old one | Needs an idle socket, just when there is none |
| The server refuses revoked incarnations | It forgets them when it restarts |
| The welcome carries an epoch: a random number of the process, plus the incarnation's revocations | Built. A connection uses only sockets of the epoch in which it loaded its record |

**R11.** A hello closed the previous *generation* of its connection ID. With several members in a broken request, the
second one's reconnection would close the first one's new socket. A hello now names the ID to close. That can be
repeated, and a delayed hello closes nothing new, so generations are gone.

The first version took the most recently used socket. Eight threads of one host then made 138,000 exchanges/s,
against 413,000 as eight hosts. Preferring the socket that the CPU used last gave 248,000, and
preferring the thread's own gave the same. The likely cause is that the scheduler moves a woken thread towards
its waker, which gathers all clients and server threads on a few CPUs. The main job with one client for each
mount showed no difference (5,500 to 5,900 operations/s either way).

## The signal

| Option | Verdict |
|---|---|
| A fixed number of requests in flight | Not built: it delays batches on a long link that has no queue |
| A minimum interval between requests, equal to the queueing delay | Not built: once that delay exceeds the base round trip, each reply arrives just after a request has left |
| A window of `0.5 * round trip / queueing delay` requests, as in TCP Vegas | Built |

The recent round trip is the minimum of the last 16, so late scheduling does not count as a queue. There is no window
below 200 µs of delay, or while a batch meets at most one other on average. The base round trip rises only after
low load: under constant load its minimum includes the queue, and adopting that would add a queue in each interval.
After a change to a longer route, a host that is never idle therefore coalesces without need. That cost 37%
with 32 clients in a closed loop at 4 ms (1,220 against 1,930 operations/s, with the window forced to 1).

A request stops counting after 4 round trips or 100 ms. A stop request of one member breaks the whole request. The others
reconnect, which is rare and far simpler than handing the socket to another thread.

## Measurements

48 machines with 2 cores ran `poolfs bench --sizes small --clients 32 --working-set 2M --duration 8s` in pinned
directories, at 20,000 offered operations/s and a round trip of about 3 ms. The network's speed drifted by a third within minutes, so
only neighbouring runs compare.

| 16 directories, operations/s (publish p50 in ms) | | | |
|---|---|---|---|
| No coalescing | Did not finish | | |
| `--coalesce` | 19,900 (39) | 19,800 (52) | 19,500 (120) |
| Window, first version | 19,700 (47) | 19,600 (80) | 19,600 (56) |

Factors of 0.1 and 1 instead of 0.5 gave 19,700 too. In 4 directories, where the kernel's directory lock makes
latency the limit, that version lost: 16,500 against 19,500. It ended the wait for the threads that a reply had woken as soon as
that many batches had arrived, so new batches could take their places. The wait is now unconditional, and a
longer one was better. These runs also had dependent reads, except those with `--coalesce`:

| 4 directories, operations/s | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| `--coalesce` | Did not finish | 13,900 | 16,400 |
| Window forced to 1, wait of 1/8 round trip | 12,800 | 16,300 | |
| Adaptive window, 1/8 | 12,900 | 13,600 | 17,200 |
| The same with the factor 0.2 | 14,400 | 18,300 | |
| Adaptive window, 1/4 (chosen) | 16,900 | 19,400 | |

On loopback, 8 mounts made 5,500 to 5,800 operations/s with the window, and 5,500 to 5,900 without it.

## Checking the tests

| Defect | Test that fails |
|---|---|
| A revocation keeps the epoch | `ReconnectionTest.NewSocketHidesNoRevocationOrRestart` |
| Members of a group do not learn the broken socket | `BrokenGroupTest.AnyMemberStopsTheDelayedRequest` |

## When batches are coalesced

The manual had these details at 3dff1cef, and now has a summary.

Each round trip is one packet in each direction: about 100,000 per second at a build farm's peak. A VPN in user
space may carry fewer. A host notices that by a lasting rise of the round-trip time, and then coalesces its
concurrent batches into fewer requests, down to one per round trip. There is no option, and the guarantees are the same.

| Condition | Behaviour |
|---|---|
| Less than 0.2 ms of queueing delay, or at most two batches in flight on average | Each batch is sent at once |
| More of both | A batch waits for a reply, and then for a quarter of a round trip, at most 0.8 ms |
| A mount's create, rename or removal, during which the kernel locks the directory | Is sent at once, with the waiting batches, in up to 3 further requests |
| A batch above 256 KiB | Is never coalesced |
| A lost packet or a stalled connection | Holds up the batches of its request. Others wait for at most 4 round trips or 100 ms |

A coalesced request and its result are compressed. The server's metrics count it as one batch.
