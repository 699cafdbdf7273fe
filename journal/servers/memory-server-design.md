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
