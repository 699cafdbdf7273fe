# The memory server's threads, framing and handshake

## Problem

The server must execute batches from about 1,500 connections today (48 hosts with a few dozen each), and must
be able to promise that a given connection will never store again (R10, R11). A stalled peer must delay nobody.

## Decisions

[adaptive-coalescing.md](adaptive-coalescing.md) later replaced the generations, and
[transport-speed.md](../speed/transport-speed.md) the buffering of large writes.

**Event loops, not a thread for each connection.** With blocking threads, ending a handler means joining a
thread that may wait in `recv` or `send`, and every unauthenticated connection holds a stack. Here each
connection belongs to one `epoll` loop, and has a gate: a mutex and a flag. A batch runs with the mutex held,
and does no I/O there. Closing the gate therefore waits for at most one batch, and afterwards it does not
matter what the socket still delivers. Gates are closed under the registry's mutex. Removing the entries first
and closing them afterwards looks equivalent, but lets a second revocation of the same host find nothing and
return while a batch is still running.

**A batch executes only when it has arrived whole.** Streaming a write straight into the pool would save one
copy (0.06 ms for each MiB, against 18 ms on a 54 MiB/s link), but the gate would then be held across waits
for the network, and a frame whose end is malformed would already have changed the pool. Hosts must still
tolerate a prefix, because the server can be killed inside a batch. A proxy that only cuts bytes can no longer
produce that state, so the test proxy also re-encodes each prefix as a complete frame.

**One batch in flight on each connection.** Multiplexing would need request IDs, a reader thread and a second
wake-up for each reply, and one large read would delay the small requests behind it. The price is a handshake of
2.5 round trips for each connection.

**The handshake runs without a token too.** The first sketch skipped it on loopback. But then the recorded bytes
of an old connection, delivered to a restarted server, are a valid session, and a late write lands. With a
fresh nonce in the proof they are refused.

**A generation in the hello.** A client that gives up on a handshake can have its hello delivered after that
of its next attempt. Without a generation the late hello would close the working connection.

**A stall timeout in the client, not TCP keep-alive.** Keep-alive and `TCP_USER_TIMEOUT` see neither a proxy
that drops replies nor a paused server, and after a long partition TCP's doubling retransmission timer adds up
to the partition's own length. Replacing a connection is always safe, so the client does so after 5 s without
progress, and tries to connect afresh at least every 2.25 s. The server uses keep-alive, only to free memory.

**A wrong token after a restart is waited for.** Failing would turn an operator's typing error into EIO for
requests whose outcome is unknown. A pool of another size is final.

## Wire size

Offsets and lengths are varints, and a CAS or comparison that observes its expected word is answered by one byte
instead of 16. With 4 hosts running the main job on small objects, 85,084 batches carried 177 MB, of which 132 MB
were file bytes: about 530 bytes of everything else for each batch. Compressing frames was considered and not
built. It could save at most a quarter of the bytes, and no packets.

With one server thread on loopback, on a loaded machine, 16 clients got 43,000 to 50,000 small batches/s, and 4
clients 1.2 to 1.5 GB/s in reads of 1 MiB. `perf` put 90% of that thread's time on small batches in the kernel and
4% in poolfs, so the decoder was left as it is.

## Found afterwards

- The first proxy test failed with what looked like half a rename. The test was wrong: it listed the directory
  and then read each file, and one of those reads helped the cut transaction to commit. It now helps first.
- A fault run saw one call wait for the whole stall timeout after a server restart. The likely cause is that the
  server speaks first: if its listener closes during the TCP handshake, the client can be left connected to
  nobody, and it sends nothing that would draw a reset. It now sends keep-alive probes until the challenge
  arrives. This is a guess: 1,450 restarts under a storm of reconnections did not reproduce the stall without the
  change.

## Checking the tests

Each of these deliberate defects fails the named test.

| Defect | Test |
|---|---|
| A new generation leaves the old gate open | `BrokenCommitTest.LateBytesAfterReconnection` |
| Revocation leaves the gates open | `BrokenCommitTest.LateBytesAfterHostRestart` |
| The challenge has a constant nonce | `BrokenCommitTest.LateBytesAfterServerRestart` |
| Ranges are checked only during execution | `SeededFuzzTest` |

libFuzzer with AddressSanitizer and UBSan ran 3.76 million inputs in 601 s without a finding.

## SIGTERM during startup

A test of SIGTERM without a server failed about once in 120 runs on a loaded machine. The daemon was not stuck
in its shutdown, as I assumed, but in its startup. It served requests while its main thread still wrote the
mount's description to the pool, and only afterwards did that thread wait for signals. Every wait of the startup
had this defect. A thread now watches for a pending signal until the mount is ready.

## Limits, failures and tests of one server

The manual had these details at 3dff1cef, and now has a summary.

### Trust model

Whoever completes the handshake can read and write every byte of the pool.

- The server listens on `127.0.0.1:7468` by default, and refuses any address but loopback without a token.
- Without a token, the server asks the kernel which user created each client socket. It admits root, the owner
  of the pool file and its own user, who can all open the pool anyway. Other users need a token, also members
  of the file's group. A tunnel or proxy counts as the user who runs it, and only a token lets a client verify
  the server, so use one in both cases.
- A token has 16 to 4,096 bytes, and should be random. White space around it is ignored. Client and server
  each prove that they have it, and it never crosses the network.
- Traffic after the handshake is neither encrypted nor authenticated. On a network where others can read or
  alter packets, use a tunnel such as WireGuard.

| Peer | What it can hold |
|---|---|
| Unauthenticated | A 4 KiB buffer for 10 s. A server keeps at most 2,048 such connections, and closes the oldest |
| Authenticated and idle | At most 256 KiB of buffers |
| Slow, or stalled inside a request | One request and its response: 4 MiB of data, and their operations. No thread waits for it |
| Vanished, or not reading | Its connection is closed after 60 s |
| Sending a malformed frame | Nothing: the connection is closed, and no operation of that frame is executed |

### Failures

| Event | What happens |
|---|---|
| The server stops or restarts | Calls wait, and continue when it is back. After 15 s they [fail with EIO](../../docs/operations/memory-server.md#outages) until then |
| The server is paused | The same. A second server refuses to start until the first has exited, since the first could resume a write |
| A host is cut off | The same for its calls, and the other hosts are not affected. It replaces a connection after 5 s without progress. Beyond the lease it is expired, as on a fabric |
| A host dies | Its next mount on that machine, or `poolfs fence`, has the server close its connections, and then recovers its space |
| The server returns with another token, or without a common protocol version | Hosts log the cause, and treat it as stopped |
| The server returns with another pool, or with an [older copy](../../docs/operations/memory-server.md#lost-changes) | Running mounts log the cause, fail every call with EIO, and write nothing to it. Mount them again |
| The file was in use when it was copied, or was mapped by a mount when its machine lost power | The server exits with the cause. Hosts wait, as for any stopped server, until the right file is back or this one is [accepted](../../docs/operations/maintenance.md#copies-and-power-loss) |
| The file is a sparse copy | The server allocates it at the start, and exits if the space is lacking |
| Connections succeed, but a request keeps failing, as with a wrong MTU | That call fails with EIO after `--reconnect-timeout` |
| The file is overwritten or truncated while it is served | The server logs that, and refuses every client until it is restarted. Running mounts fail with EIO |
| The server is unreachable when a command starts | The command fails with the cause |
| The server stops during `status`, `fsck`, `fence` or `check-fabric` | The command reconnects for 10 s, and then fails with the cause |

A host resends a batch only if a replica has refused it during the [repair of a page](../../docs/operations/replication.md#damaged-pages). After a broken connection it reconnects, which makes the server close the previous connection for good,
and then reads from the pool whether its transaction took effect (rules R10 and R11 of the
[design](../../docs/internals/design.md)).

### Lost changes

The server counts its batches in the pool, separately for each of its runs, and each result carries the count. A
host that reconnects names the last run and count that it has seen. If the pool has less, the host stops for good:
its open files, cached metadata and inode numbers could refer to other files there. Reads count too, so this covers the
commits of other hosts. A host whose every batch is in the pool continues, as after a move of a cleanly stopped
pool to another machine.

The pool keeps the latest 124 runs that admitted a client. A host that is cut off for more of them must be mounted again.

### Tests

`./dev test -L remote` runs these, and the library and mount suites run over TCP as well.

| File in `tests/remote/` | What it checks |
|---|---|
| `connection/broken_commit_test.cc` | A proxy breaks each commit at and inside every operation, loses replies, and delivers bytes late: after a reconnection, a timeout, a killed host and a restarted server |
| `connection/broken_dependent_read_test.cc` | The same for a batch of dependent reads, while its file is replaced |
| `connection/outage_test.cc`, and `tests/fuse/session/outage_test.cc` | Every kind of call times out, can be killed, and leaves no lock or open file |
| `server/server_test.cc`, `server/authentication_test.cc`, `server/local_user_test.cc` | Malformed frames, wrong tokens and users, and slow or stalled peers |
| `connection/reconnection_test.cc`, `mount_test.cc` | Revocation, silent partitions, interruption, and waiting through a restart |
| `coalescing_test.cc` | Batches that share a request fail, reconnect and are revoked as if each had a connection |
| `bulk_transfer_test.cc`, `read_ahead_test.cc` | Order, revocation and slow readers in large transfers, and the requests and bytes of read-ahead |
| `round_trip_test.cc` | The round trips above |
| `server/seeded_fuzz_test.cc` | 100,000 mutated frames. `tests/remote/fuzz/run` runs the same target under libFuzzer for 10 minutes |
