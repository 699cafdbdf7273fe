# Admission of HTTP requests

## Problem

Each connection has a thread, and each thread entered the library. 2,000 simultaneous `PUT`s to one directory of a remote pool blocked the
whole mount for minutes. Of the commits on one directory shard, one succeeds in each round, and the others send their bodies again. The threads
without a worker poll for one, so the mount's request was one poller among 2,000.

## Options

| option | verdict |
|---|---|
| Fewer connections | Not built. An idle or slow client would hold one |
| 503 above a limit | Not built. Tools drop the object, or retry and add load |
| A semaphore around a whole request | Not built. A slow uploader would hold a slot, and `std::counting_semaphore` has no order |
| A FIFO queue around each use of the pool | Chosen. Reads have their own, since a hit must not wait behind uploads |

`PUT`s per second, and their p99 in ms, from 512 clients in a closed loop with objects of 11 kB on average. One host reached its server through a proxy that adds 2 ms.
The runs alternated, at a load average between 80 and 135.

| slots for changes | 4 directories | p99 | 256 directories | p99 |
|---|---|---|---|---|
| 4 | 618, 686, 635 | 1,015 to 1,191 | 582, 619, 591 | 1,275 to 1,392 |
| 8 | 830, 838, 860 | 822 to 864 | 955, 1,002, 1,017 | 662 to 838 |
| 16 | 966, 801, 832 | 796 to 1,040 | 1,844, 1,365, 1,552 | 369 to 1,124 |
| **32** | 994, 870, 865 | 872 to 1,174 | 2,624, 1,537 | 249 to 805 |
| no limit | 650, 408 | 3,791 to 4,563 | 3,042, 1,273 | 1,644 to 2,315 |

The first guess was 16, twice a host's own workers. It limits many directories and gains nothing in few, where the conflicts are the limit.

With 32 slots and 4 directories, 32 clients got 617, 688 and 659 per second, and 1,024 clients 732, 754 and 811. Creating and writing a file through the
mount meanwhile took 13 to 21 ms and 24 to 29 ms. The burst of 2,000 takes 0.9 s on four CPUs over loopback.

The 64 slots for reads are not measured. At a round trip of 2.3 ms they allow 28,000 hits per second on each host.

## Oversized uploads

`prune --watch` frees whatever an upload takes, so one `PUT` larger than the pool evicted every entry before it failed.

| option | verdict |
|---|---|
| Refuse more than the pool's size | A `PUT` of 95% of it does the same harm, and a chunked one declares no size |
| A fraction of the pool, as an option | Refuses objects that fit into an empty pool, and needs tuning |
| Refuse more than was free when the upload began | Chosen. `--min-free` already is that setting |

Loading the free space reads 200 kB, so only objects above 8 MiB do it. Orphans count as used, so the listener reclaims them before it refuses.
Concurrent uploads are each compared with the same free space.

## Limits in version 1.3

Each listener runs 64 reads and 32 changes at a time. Further requests wait in arrival order, and reads never wait for changes. A large transfer queues
again after at most 2 MiB, and takes no slot while it waits for its client.

A queue is *overloaded* once its waits have exceeded `--http-max-queue-delay` (250 ms) for half a second in which it has not shrunk. A request that would wait longer
then gets 503 with `Retry-After: 1` at once, and the others proceed at the full rate. An outage is no overload. Nx's requests always wait, since a refusal fails its build.

In a tree with a [budget](../../docs/guide/eviction.md#limits), an object above half of that gets 413. In any other tree, an object above 8 MiB must fit into the space that is free when its headers arrive, or for a chunked body after 8 MiB. So an upload cannot make
`prune --watch` empty the cache. Keep `--min-free` above the largest object.

A transfer takes up to 10 MiB of buffers, whatever the object's size. All downloads of a process share 256 MiB, and so do all uploads.
Beyond that, or beside 32 other downloads above 2 MiB, a transfer proceeds in parts of 64 KiB. A lookup in `ac/` also reads its action result and its trees whole, each of up to 64 MiB. Only two lookups at a time read more than 2 MiB.

A busy connection has a thread of its own, and gives it up after a pause of 100 ms or a 503. A connection closes after `--http-idle-timeout` (120 s) without traffic. With 2,048
connections open, a new one displaces one that has sent no valid request, or an idle one. It ends a transfer only if no connection is idle.
