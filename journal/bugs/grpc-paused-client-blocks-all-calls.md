# One paused client blocked the gRPC listener

**Who found it.** Independent testing of the gRPC listener, on a heavily loaded machine.

**How it showed.** A client started 1,100 downloads and got SIGSTOP. Another client's `GetCapabilities` had no answer within 20 s.

**Cause.** A call keeps one of 1,024 threads while it waits for its client, and did so for the whole idle timeout.

**Fix.** A waiting call checks each second whether all threads are taken. It then closes its connection, if it has waited for 5 s without traffic there. The other client now has its answer after 3.2 s.

**Rejected.** A limit for each client address: a proxy or a NAT gives a whole farm one address. Cancelling only the call: the library completes a cancellation only after the pending write, and the connection's queued calls would take the thread. Calls without a thread: every method would become a state machine.

**A client that keeps its connections busy.** Keepalive pings defeated that rule. Traffic now protects no call of an address that has more than 512 calls which have waited for 5 s.
Ignoring the traffic of every address was rejected: 1,024 responses of 256 KiB take 5 s on a link of 52 MB/s, so a busy farm would lose its connections. A farm behind one address still can.
`SaturatedListenerClosesAClientThatSendsOnlyPings` tests it.

**Test.** `GrpcShutdownTest.SaturatedListenerClosesStalledConnections`.
