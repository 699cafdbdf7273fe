# The event loop of the HTTP listener

## Problem

[The first listener](http-listener.md) used libmicrohttpd with a thread for each connection. A profile of a mapped daemon with medium objects gave that
library and its system calls 40%, and `memmove` 20%. It polled before each receive, and passed a body in small parts to a vector that grew. Its parser also
needed [a check of the raw bytes](../bugs/malformed-request-head-is-accepted.md) afterwards. A prototype without any check had reached 1.7 times the rate with epoll, and 1.4 times with threads.

The prototype's epoll threads blocked in the pool and on their clients. A real listener must not: a write may be throttled for 500 ms, and an outage lasts for seconds.

## The parser

| Option | Verdict |
|---|---|
| llhttp | Debian 12 has it only in a package of Node.js sources |
| http-parser 2.9 | Its maintainers have replaced it by llhttp |
| picohttpparser | Not packaged by itself |
| `basic_parser` of Boost.Beast | Chosen. The HTTP client used it already. It allocates nothing, and returns the body in place |

Beast refuses bare line feeds and two spaces in the request line, which the listener accepted. It accepts folded headers and `Content-Length: 1, 1`, which the listener refused.
The head is therefore copied line by line before it is parsed. That copy is needed anyway, since the headers outlive the input buffer. It takes 1% of the daemon's time.

## The threads

| Option | Verdict |
|---|---|
| A thread for each connection | Not built. Each request has a context switch, and each idle client a thread. [Busy connections got one later](../bugs/shared-epoll-instance-limits-throughput.md) |
| An epoll instance for each core, and workers for requests that block | Not built. The library cannot say in advance that a call will block, and a blocked thread would hold the rest of its batch of events |
| Blocking calls announce themselves | Not built. Each wait in the library, in the user database and in a page fault would need a hook, and a forgotten one stalls everybody |
| One epoll instance, one event for each `epoll_wait`, and a watchdog | Chosen |

On a mapped pool, at most one thread for each CPU polls. If none has polled for 2 ms, the watchdog doubles their number, by at most 32. A thread whose event took that long exits if there is a surplus.
On a remote pool every request sleeps, so the last polling thread always starts another. Surplus threads exit after a second, and the watchdog after 100 ms. An idle listener has one thread.

A connection is a state machine, and is registered once, edge-triggered. A short read counts as an empty socket. So a request takes `epoll_wait`, `recv` and `sendmsg`, and a change one `poll` for [closed clients](../../docs/guide/http.md#requests).
Two threads can get events for one connection. An atomic word gives it one owner, and its slot is never freed, so a late event is harmless. Requests take no lock of the connection table any more.

## Gain

Daemon CPU time for each operation, in µs, with `poolfs gateway` on one CPU and a full pool of 1 GiB. The load was `poolfs bench --mix publish=17,race=3,hit=50,miss=30 --zipf 0.9 --shared-names 2000
--external-eviction --clients 16` for 2 s. The runs alternated, on a machine with a load average of 20 to 70. nginx 1.22 on tmpfs neither evicts nor records uses.

| | nginx | libmicrohttpd | This loop |
|---|---|---|---|
| Mapped, small | 17.9, 18.8, 17.7 | 33.2, 31.3, 37.4 | 28.3, 26.4, 26.9 |
| Again | 15.9, 17.7, 16.4 | 26.7, 23.3, 26.7 | 23.7, 21.3, 22.8 |
| Mapped, medium | 37.3, 37.3, 34.7 | 68.3, 62.9, 67.7 | 52.5, 51.9, 54.9 |
| Again | 30.2, 31.4, 29.7 | 71.9, 48.1, 54.0 | 51.1, 39.8, 46.4 |
| One server, small | | 124, 120, 117 | 111, 135, 117 |

That is 9 to 29% less on a mapped pool, and nothing that these runs resolve on a remote one. It is less than the prototype's 45%. That was measured on four CPUs, where threads that wake each other cost more;
whether this explains the difference is not measured. A miss on a remote pool takes as many system calls as before, with `epoll_wait` in place of `poll`.

A later commit, with tokens, `Last-Modified` and one more fix, took 22.7, 25.2 and 21.8 µs beside the second row, and 51.5, 41.2 and 51.7 beside the fourth.
That fix came from the profile: `std::ranges::copy` of libstdc++ 12 copied the bytes of an upload one at a time, for 3.3% of the daemon's time.

With one server on loopback and objects of 35 MB, a PUT rose from 572, 595 and 615 MB/s to 649, 716 and 692, since its body is now received into the buffer that is written.
A GET had 1,264, 1,612 and 1,435 MB/s before, and 1,486, 1,487 and 1,719 afterwards.

## What limits it now

The mapped daemon has 0.6 to 0.9 of nginx's rate for each core, and the target is 1.25 to 1.5. The roofline is 8 µs for small objects and 22 for medium ones. With small objects:

| Share | Part |
|--:|---|
| 32% | The kernel. That is 7 to 9 µs, and so at the roofline already. nginx has 13 to 15 |
| 13% | The evictor's thread |
| 8% | `memmove` in the requests' threads |
| about 10% | Parsing, headers and the listener's own bookkeeping, in functions of at most 1% each |
| the rest | Lookups and commits, in functions of at most 1.5% each |

So 1.5 times nginx's rate would leave 3 µs for all user code, which now takes 14. No further change of the listener can reach that.

Two further changes were considered, and not built:

- **Several MiB in flight for a PUT.** Each part is a transaction on the same inode, so two cannot overlap. Larger parts save round trips, but the first and the last part overlap with no
  receive, which cancels the gain at 35 MB. The data must go to reserved blocks before its commit, which is a change of the write path.
- **Sending the first 256 KiB of a hit while the rest is read.** With today's reads, that needs an open file and a further round trip for each object above that size. That costs more than the expected 0.3 ms on a link of 0.4 ms.

## TLS

OpenSSL reads and writes through the stream's own socket calls, since its socket BIO raises SIGPIPE. The head shares a record with the start of the body. The probe for a closed client goes through TLS too.
`go-cache` and `bench` use the same stream, because a listener with a certificate serves nothing else.

## Tests

The existing tests passed unchanged. `SocketServerTest` blocks 50 handlers with a concurrency of 1, and has run under ThreadSanitizer. `tests/http/fuzz/run` checks that the parsed requests
do not depend on the packets' boundaries. It found nothing in 198,000 inputs.

## A later profile

One CPU, 16 clients and a full mapped pool of 512 MiB, alternating with nginx at a load average of 98. The values are µs of CPU time for each operation, user + kernel.

| | nginx | poolfs | Ratio | Target |
|---|---|---|---|--:|
| Small | 4.0 + 12.7, 3.4 + 13.9, 3.3 + 12.2 | 21.3 + 5.7, 15.9 + 6.1, 16.7 + 6.3 | 0.62, 0.79, 0.67 | 1.5 |
| Medium | 4.1 + 30.4, 3.7 + 30.8, 2.5 + 28.2 | 25.8 + 16.6, 21.9 + 16.4, 25.2 + 13.9 | 0.81, 0.90, 0.78 | 1.25 |

In the same closed loop, the p99 of publishes and hits was 1.0 to 1.3 times nginx's with small objects, and half of it with medium ones. No p99 at a fixed rate was measured.

**Both targets are missed.** With small objects, the kernel has 27% of the samples, lookups and commits 27%, HTTP 12%, the evictor 10%, `memmove` 8% and `malloc` at most 7%.
No function of poolfs has more than 2.6%. The target is 11 µs, and the kernel takes 6 at its roofline. Without any eviction, HTTP code and allocation, a request would still take 16.
With medium objects the target is 27 µs, and the roofline 22. So no local change can reach either.

The only attempt was [a cheaper sample](automatic-eviction.md#the-cost-of-an-eviction), whose gain seven alternating runs did not resolve on a mapped pool.
Keeping a busy connection's input buffer, and formatting a path once, were estimated at 2% together, which is below that noise, and are not built.
[Several MiB in flight for a PUT](pipelined-uploads.md) has since been built.
