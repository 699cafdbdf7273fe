# The HTTP listener

## Problem

At a round trip of 0.39 ms, a ccache hit added 16 ms through the mount of bc2c8dd, and 2.6 ms through nginx. A hit is two
objects: 14 system calls on a mount, or two requests. nginx needs three round trips for them, since each ccache process connects anew. A listener on the
client's machine needs two, so it wins if its own overhead stays well below one round trip.

## The library

[An event loop](http-event-loop.md) has since replaced the choice of this section.

Each candidate served 4 KiB from memory. A client connected, sent two GETs and closed, alternating between the servers with
2 ms pauses. These are the medians of 300 samples in three runs, on loopback at a load average of 28:

| server | µs | verdict |
|---|---|---|
| Boost.Beast 1.74, threads that wait in `accept` | 261, 264, 248 | Fastest. It is a parser: the accept loop, timeouts, keep-alive and `Expect` would be our code. |
| libmicrohttpd 0.9.75, one epoll thread | 270, 269, 261 | A call that waits for the pool would block every connection, or need a hand-over to another thread. |
| nginx 1.22, from a file | 313, 318, 305 | The reference. |
| CivetWeb 1.15 | 329, 324, 306 | A fixed number of threads, which idle clients can occupy. |
| libmicrohttpd, a thread per connection | 330, 337, 315 | Chosen. The 70 µs over Beast are 3% of a hit. |
| cpp-httplib 0.11 | 365, 378, 356 | Slowest, and also a fixed number of threads. |

## Latency

The same client against the daemon on a mapped pool, at a load average of 80. nginx took 405, 316 and 326 µs in these runs.

| step | µs |
|---|---|
| First version | 605, 492, 517 |
| `/proc/sys/kernel/overflowuid` is not read for each connection | 547, 425, 445 |
| Also one shared netlink socket (not kept: it needs a lock) | 530, 401, 435 |
| No identification of the peer at all, as a bound | 504, 393, 411 |

Milliseconds that a hit of ccache 4.14 adds over `file:` storage on tmpfs, on the 0.4 ms link of `bench/compare network`. Each of 120 objects
of 30 kB was compiled against all three caches in random order, at a load average of 58. The host had seen the 256 subdirectories.

| | poolfs | nginx | valkey |
|---|---|---|---|
| first hit | 2.54, 2.12, 2.17 | 2.68, 2.70, 2.39 | 2.76, 2.38, 2.31 |
| repeated hit | 2.31, 1.90, 2.15 | 2.69, 2.40, 2.62 | 2.65, 2.30, 2.52 |

Before the `overflowuid` change, with one system after the other and a load average of 220, the first hit lost to both: 2.44 and 2.19, against
2.37 and 1.77 for nginx.

## Uploads

| option | verdict |
|---|---|
| A temporary name and a rename | Not built. A killed daemon leaves the name. |
| An unnamed file, which is an orphan until it is published | Chosen above 1 MiB. Its hazard slot protects it, and reclamation needed no change. |
| Create, write and publish in one transaction | Chosen up to 1 MiB: one round trip after the lookup. |

MB/s for 35 MB objects on the same link, in three alternating runs:

| | PUT | first GET |
|---|---|---|
| Each MiB is received, then written | 236, 284, 291 | 666, 1,049, 1,116 |
| The next MiB is received during the write (chosen) | 295, 348, 325 | 798, 728, 940 |
| nginx | 831, 1,148, 865 | 1,110, 1,088, 974 |

The two rows have the same code for GET, so they show the noise. A large PUT misses nginx by a factor of three. Each MiB is a transaction that
waits for its reply, and transactions on one inode cannot overlap. Closing the gap takes a write that sends several
MiB into reserved blocks before one commit.

A PUT and a GET of 1 GiB raised the daemon's peak memory from 74 to 83 MB.

## Who a local client is

The kernel reports a socket's user, but neither its process nor its groups.

| option | verdict |
|---|---|
| Search `/proc/*/fd` for the socket | Not built. It takes time in proportion to all open descriptors, for each compilation. |
| No supplementary groups | Not built. A cache that a group shares would not work. |
| The user database | Chosen. The user can get those groups by logging in. |

A process can have further groups, and a mode such as 0604 denies a group what it grants others. So for these callers the "other" bits grant only
what the "group" bits grant too. The token does not change a local client's user: it would otherwise make every build user root in the cache trees.

The first version took a client as remote if it found no owner of its socket. The lookup missed a half-closed socket, and one that is bound to a device,
so any local user with the token could act as the daemon. Now the route table alone says whether a client is local, and a local client without an owner is refused.
Trying to `bind` to the client's address would be simpler, but with `ip_nonlocal_bind` it succeeds for every address. A dump of all sockets would find a
bound one too, but walks the whole hash table, so a failed lookup is repeated for each interface.

## A large GET

It read the first MiB by name, and then opened the inode in a second transaction. If the name was replaced and the inode freed in between, it gave 404.
A retry would also be correct, but can repeat for ever. Now the transaction that finds the name sets the hazard slot, and no `GET` maps ESTALE to 404.

## Framing

libmicrohttpd 0.9.75 uses the first of two `Content-Length` headers, accepts a space before the colon, and appends a folded line to the header's *name*.
Looking for known prefixes in names is not exact, since `Content-: 5` followed by ` Length` becomes a valid header. A folded header is the only one whose name the library has
copied to an address after its value, so the listener tests that. `AmbiguousFramingEndsTheConnection` fails if another version changes this.

## Details of requests in version 1.3

| Method | Effect | Round trips to a memory server |
|---|---|---|
| `GET`, `HEAD` | Returns a regular file, or one `Range` of it, and records the use for [eviction](../../docs/guide/eviction.md) | 1 for a miss, or an object in the host's [content cache](../../docs/guide/mount.md#memory). Otherwise 2 up to 2 MiB, or 1 for a small object that is in the [partition of its name](../../docs/operations/partitions.md#space). The first request after the replacement or removal of an object that the host has read four times takes one more. A hit also commits the use, at most once a second for each object |
| `PUT` | Publishes an immutable file atomically, and creates missing directories. The status is 201, or 200 for Nx's paths, which end in `v1/cache/HASH` | 1 for a new name and 2 for a replacement, up to 2 MiB |
| `DELETE` | Removes a regular file | |
| `MKCOL`, `PROPFIND` with `Depth: 0` | The part of WebDAV that sccache uses | |

A host's first request in a directory takes one more round trip, and its first `PUT` there three more.

An object of up to 2 MiB is read or published in one transaction. Concurrent `PUT`s of one name all succeed, and one of their bodies remains.
Large `PUT`s of the same bytes to one name by one user share one file on all hosts, so they take the space of one. If the name has those bytes already,
the file stays and gets a new modification time. A `PUT` is large if it exceeds both 2 MiB and 1/4,096 of the pool.
A change is dropped if its client has closed the connection before it starts. Once started, it takes effect regardless, and later requests for that path to the same listener
wait for it; calls on the mount do not. A client may shut down only its sending side. On another machine it then needs HTTP/1.1, and may get a `100 Continue`, as may one that pipelines.

An interrupted `PUT` leaves no file, even if the daemon is killed. Directories are created only once the whole body has
arrived. A new directory gets its parent's mode, and a file its directory's read and write bits. If a mutable
file is written during a `GET`, or its mode or owner changes, the connection closes early. A large mutable file is [read twice](../bugs/get-sends-new-bytes-under-old-entity-tag.md).

| Status | Cause, which the body names |
|---|---|
| 400 | `.`, `..`, `%2F` or `%00` in a path. A `PUT` with `Content-Range`, `Content-Encoding` or a [wrong digest](../../docs/guide/http.md#bazel-caches). An unsupported precondition. A change from a half-closed client that uses HTTP/1.0 on another machine |
| 400, and the connection closes | A NUL, a folded or malformed header, `Content-Length` together with `Transfer-Encoding`, a coding other than `chunked`, or a repeated length, coding, `Host` or precondition |
| 401 | A missing, wrong, expired or revoked token |
| 403 | No permission, a token for other trees or only for reading, a read-only listener, or a change outside every cache tree |
| 404 | No such regular file in a cache tree. Symbolic links are never followed |
| 409 | A directory where a file is needed, or the reverse. A `PUT` whose path ends with a slash |
| 412 | A false precondition |
| 413 | The object exceeds half of its tree's [budget](../../docs/guide/eviction.md#limits) |
| 416 | The `Range` starts beyond the object's end |
| 431 | The request line and the headers exceed 32 KiB |
| 503 | The listener is [overloaded](../../docs/guide/http.md#limits-and-metrics), the pool failed, the host was paused beyond its lease during a `PUT`, a half-closed or pipelining client on another machine has acknowledged nothing for 5 s before its change, or the memory server has been unreachable for `--reconnect-timeout` |
| 507 | The pool is full, or an object above 8 MiB exceeds its [free space](../../docs/guide/http.md#limits-and-metrics) |

A `PUT` with `If-None-Match: *` only creates, and one with `If-Match: *` only replaces. The test is atomic with the publish, across all hosts.
With `Expect: 100-continue`, a false precondition is also reported before the body is sent.
`DELETE` obeys both headers too.

Each object has an `ETag`, which is the same on all hosts and changes with the content. `GET` and `HEAD` compare it with `If-Match` and `If-None-Match`.
A client that resumes a download should send it in `If-Range`, and then gets the whole object if that was replaced meanwhile.
`Last-Modified` has a resolution of a second, so `If-Modified-Since` never gives 304. `Cache-Control: no-cache` makes a proxy ask each time, which also records the use.
A change whose precondition names an object's `ETag` is refused. So are a change with `If-Unmodified-Since` or `If`, and a conditional `MKCOL`.

The check of a Bazel action result takes one round trip for each 128 blobs, one more if some of them have not been used in the last second, and one for each 8 output directories.
Uploads with a Turborepo signature share no file. A client is local if its address is, and is refused if no process has its socket open.

Bazel gets no hit from a `--disk_cache` that it cannot write. A read-only listener therefore also serves what trusted jobs store with
`--disk_cache=/mnt/pool/cache/bazel`, at the URL above, for one more round trip in each request. With BLAKE3, append `/blake3` to that URL.
