# The gRPC listener

**Problem.** Bazel with `grpc://` failed its build, compression needs gRPC, and other build tools have no
other protocol. Debian 12 has gRPC 1.51. All numbers here are from a heavily loaded machine.

## Linking

`libgrpc` needs about 50 further shared objects. CPU time of `poolfs --version`, in ms, for three
alternating runs of 100:

| Option | Time | Outcome |
|---|---|---|
| The program alone, through `env` | 8.6, 8.5, 8.3 | |
| Linked with `libgrpc++`, emulated by `LD_PRELOAD` | 15.5, 14.5, 15.1 | Every command, and each `poolfs run`, would pay |
| A second program for the gateway | not built | A mount could not take the option |
| A module that links the file system too | not built | Two copies of its global state, or a program that exports every symbol |
| A module of only the transport | as the first row | Chosen |

The module knows calls as sequences of byte strings, in about 400 lines, and refers to no symbol of the
program. A mount without the option does not map it, so it has no further thread. The methods read and
write messages with protozero, which the program had already. Generated code would need
`libprotobuf` in the program, and copy each blob once more. The tests use generated code, so the two
encodings check each other.

## Threads

| Option | Outcome |
|---|---|
| The synchronous API | It reads a unary request before the token is checked, has no timeout for a stalled client, and refuses calls beyond its threads |
| The callback API | Every access to the pool blocks, so it needs a thread pool anyway |
| The asynchronous API with a completion queue for each call, on threads that start on demand | Chosen. A method is sequential code, each wait has a timeout, and calls beyond 1,024 wait unread |

The program accepts the connections itself, and passes them to the library. That gives the listening
socket to `mount --replace`, and the socket's user to the access check. The library names only the
peer's address of a call, so a connection is refused while an open socket has the same address.

The library's reloading certificate provider reads the files itself. Its older callback for each
handshake can use the checked pair that HTTP has. Debian's build aborts if that callback gives no root
certificates, so it gives the chain.

## Decisions of the protocol

The status codes follow the comments of `remote_execution.proto`. These cases had a choice:

| Case | Choice |
|---|---|
| `QueryWriteStatus` of an unknown upload | 0 bytes. Bazel's uploader takes any error but `UNIMPLEMENTED` as a failed query, and not as offset 0 |
| An upload of an existing blob | Ends early only from 1 MiB on, so that a small upload takes no further round trip |
| An upload without `finish_write` | `CANCELLED`. `OK` with 0 bytes is allowed, but looks like success |
| A blob above half of the budget | `INVALID_ARGUMENT`, as for `max_cas_blob_size_bytes`, since a retry cannot succeed. A [lower limit of a full pool](../bugs/grpc-full-pool-gives-invalid-argument.md) is `RESOURCE_EXHAUSTED` |
| `GetCapabilities` | Checks no path in the pool, since Bazel fails the build after an error |
| gzip of gRPC itself | Refused, so that only the bounded zstd decoder expands input |

## What went wrong

- **`FindMissingBlobs` took a round trip for each missing blob.** `use_files` scanned 128 names in one
  batch, but only present names profited. 10,000 missing digests took 8,219 and 8,953 batches. The scan
  now also reports the names that no slot can hold, and their bucket versions join the read set. That
  gives 91 to 122 batches, or 181 to 329 with two thirds present and their uses stored. 16 threads send
  them, each for 5 groups in turn, and the host merges some of their batches.
- **A stalled client could block the shutdown forever.** The library closes a connection, or cancels a
  call, only after its pending write. The first tests passed without the fix, because the library's client
  has a flow control window below the socket's buffers. A handwritten HTTP/2 client with a window of
  1 GiB made both hang. Now the shutdown ends the sockets itself, and they have `TCP_USER_TIMEOUT`.
- **A process that used the client took 10 s more**, once, in the first test. It ended when the module
  stopped shutting the library down.
- **Invalid resource names leaked memory.** The fuzzer under LeakSanitizer found a `TRY` inside an aggregate
  initializer, whose finished members GCC 12 does not destroy.
- **The fuzzer's oracle was too strict.** `ZSTD_decompress` refuses some damaged frames that the streaming
  decoder accepts. The size and the hash of the output are verified anyway.
- **Debian's Abseil detects deadlocks at run time**, which ThreadSanitizer's reports revealed. Without that, the
  gateway takes 280, 223 and 245 µs of CPU for an operation of `bench`, against 378, 323 and 228.

## Speed

An operation of `bench` is up to two calls over gRPC, and one request over HTTP, which takes 55 to 65 µs.

A warm build of Bazel 9 with 1,000 actions, 16 jobs and all outputs downloaded, through a mount on a
memory server. Seven alternating rounds, at a load average of about 70 on 32 cores:

| Cache | Seconds in each round | CPU of the mount, median |
|---|---|--:|
| gRPC | 2.5, 2.7, 3.1, 5.6, 6.3, 7.0, 5.8 | 650 ms |
| gRPC with zstd | 2.9, 4.0, 5.3, 5.7, 6.9, 7.5, 5.5 | 820 ms |
| HTTP | 2.3, 2.6, 3.4, 5.7, 6.6, 5.6, 3.4 | 340 ms |
| nginx WebDAV | 2.9, 2.7, 4.0, 5.4, 6.7, 6.2, 4.4 | |

The median ratio of a round is 1.06 against HTTP, and 1.02 against nginx. The load varied more than that, so this
shows no large difference, and does not show that gRPC is as fast. It predates the change of Abseil.

`python3 -m comparison.bazel` in `bench/` then ran that build on a quiet machine, in nine alternating rounds:

| Cache | Cold build, one run, in s | Warm build: median, and range |
|---|--:|---|
| gRPC | 5.08 | 3.14, 2.74 to 3.47 |
| HTTP | 5.43 | 3.06, 2.71 to 3.38 |
| nginx WebDAV | 5.61 | 3.07, 2.79 to 3.25 |

The median over gRPC is 3% higher, which is well inside the range of the other two. Bazel's own work dominates all three.

## Limits in version 1.3

It has up to 2,048 connections, and closes further ones at once. It runs 1,024 calls at a time, and further calls wait.
A call that waits for its client ends after `--http-idle-timeout` without traffic on its connection, and after ten times that duration without a whole message.
While 1,024 calls run, a message must take less than one such timeout, and a connection closes once a call has waited on it for 5 s without traffic.
Traffic does not prevent that if more than 512 calls from its address have waited for so long.

Transfers share the [buffers and rules of admission](../../docs/guide/http.md#limits-and-metrics) of HTTP. Beside those, a call holds one request, one response and the state of zstd, and the gRPC library buffers up to 1.5 MiB more for it. The library cancels calls if its buffers reach 5.5 GiB.

The flow control window for uploads is 1.5 MiB. With small messages, as Bazel sends them, a connection uploads 70 to 80 MiB/s at a round trip of 10 ms.
Downloads have no such limit.

After SIGTERM, a gateway asks its clients to reconnect, and waits for their calls. An idle client that does not answer delays the exit by up to 20 s.

The empty blob always exists. A hash of 64 digits is accepted if it is the content's SHA-256 or BLAKE3.

`FindMissingBlobs` looks up 16 groups of 128 digests at a time. A batch upload that decompresses to more than 3 MiB stores one blob at a time. `Write` ends early if a blob of at least 1 MiB exists.

`poolfs bench grpc://HOST:PORT/INSTANCE` stores and verifies an action result and a blob for each object. gRPC cannot remove them, so a long run needs a tree with a budget, and `--external-eviction`.
Each gateway is a separate argument. For `grpcs://`, `SSL_CERT_FILE` selects the trusted certificates.

Bazel 7 and 9 are tested with this recipe, also while entries are evicted, a gateway is restarted, or a replicated pool loses a server. Bazel fails a build if no listener answers at its start.
Buck2 and Pants use the same protocol, but have not been tested.

A warm build of 1,000 actions takes 3.1 s over gRPC, over HTTP and from nginx alike. `python3 -m comparison.bazel`, run as root in `bench/`, measured that on a 32-core AMD EPYC machine.
